"""Ways to corrupt a true record of the governed model, and the verdict that must notice each."""

import numpy as np

from tests.independent import decisions, judge, oracle, rounding, tensors
from tests.independent.evidence import Evidence

KEY, EXTRA = f"{next(iter(tensors.MODULES))}.weight", "classifier.weight"


def find(events, kind, **facts):
    wanted = {"kind": kind, "outcome": "done", **facts}.items()
    return next(e for e in events if all(e.get(key) == value for key, value in wanted))


def counted(events, version):
    return find(events, "receipts", version=version)["counted"]


def add(events, kind, at=0.0, **facts):
    events.append({"kind": kind, "outcome": "done", "who": "made up", "began": at, "ended": at, **facts})


def rounded_version(events, alone=False):
    """Its number, and the receipt of a site that rounded."""
    for version, receipts in Evidence(events).merges().items():
        rounded = [r for r in receipts if r["rounding_error"]]
        if len(rounded) == 1 or (rounded and not alone):
            return version, rounded[0]
    raise LookupError


def shift(events, version, key, change):
    weights = find(events, "export", version=version)["tensors"]
    weights[key] = weights[key] + change(Evidence(events).step(version)[key])


def an_exclusion(events):
    """The version, and the receipt."""
    return next(
        (e["version"], e["dropped"][0]) for e in Evidence(events).done("receipts") if e["dropped"] and e["counted"]
    )


def round_beyond_the_tolerance(events):
    shift(events, rounded_version(events)[0], KEY, lambda step: 2 * step)


def round_an_extra(events):
    shift(events, rounded_version(events)[0], EXTRA, lambda step: 2e-6 * step)


def round_though_the_site_declined(events):
    examples = rounded_version(events)[1]["examples"]
    next(e for e in events if e["kind"] == "push" and e["examples"] == examples)["exact"] = True


def understate_a_sites_error(events):
    rounded_version(events, alone=True)[1]["rounding_error"] *= 0.99


def admit_half_the_error(events):
    rounded_version(events, alone=True)[1]["rounding_error"] /= 2


def hide_a_merge_error_under_the_rounding(events):
    noise = np.random.default_rng(0).normal
    shift(events, rounded_version(events, alone=True)[0], KEY, lambda step: noise(0, 2e-6 * step.std(), step.shape))


def understate_a_versions_error(events):
    find(events, "report", version=rounded_version(events)[0])["rounding_error"] *= 0.8


def round_towards_zero(events):
    seen = Evidence(events)
    steps, lost = {version: seen.step(version) for version in seen.merges()}, dict.fromkeys(seen.exports[0], 0)
    for version in range(1, len(seen.exact)):
        for key in lost:
            if version in steps:
                mean = oracle.mean_update(seen.sent(seen.counted[version]), key)
                lost[key] += mean * oracle.norm([steps[version][key] - mean]) / (oracle.norm([mean]) or 1) / 2
            seen.exports[version][key] = seen.exports[version][key] - lost[key]


def report_of_a_merge(events):
    return find(events, "report", version=min(Evidence(events).merges()))


def misreport_a_share(events):
    report_of_a_merge(events)["rows"][0]["share"] += 1e-6


def misreport_a_norm(events):
    report_of_a_merge(events)["rows"][0]["update_norm"] *= 2


def misreport_the_loss(events):
    report_of_a_merge(events)["means"]["loss"] = 0.5


def fail_an_audit(events):
    add(events, "audit", version=1, verdict="mismatch", output="", problems=[])


def fail_an_audit_beside_an_emptied_folder(events, problem="the merge is off", began=0.0):
    add(events, "fault", name="emptied folder of a (held)", began=began, ended=9e9, outage=False, tolerated=False)
    problems = ["the copy of blob 0f on a.example.org was damaged", problem]
    add(events, "audit", version=1, verdict="failed", output="", problems=problems, began=1.0, ended=2.0)


def blame_another_hosts_copy(events):
    fail_an_audit_beside_an_emptied_folder(events, "the copy of blob 0f on b.example.org was damaged")


def blame_a_copy_too_early(events):
    fail_an_audit_beside_an_emptied_folder(events, "the copy of blob 1f on a.example.org was damaged", began=3.0)


def count_the_excluded(events):
    version, receipt = an_exclusion(events)
    counted(events, version).append(receipt)


def set_aside_unasked(events):
    version = min(Evidence(events).merges())
    find(events, "receipts", version=version)["dropped"].append(counted(events, version).pop())


def forget_who_was_set_aside(events):
    find(events, "receipts", version=an_exclusion(events)[0])["dropped"].clear()


def leave_it_out_of_the_log(events):
    find(events, "log")["lines"] = []


def do_not_tell_the_site(events):
    version, receipt = an_exclusion(events)
    add(events, "standing", version=version, examples=receipt["examples"], set_aside=False)


def give_the_old_receipt(events):
    add(events, "push", 1e6, receipt=(receipt := an_exclusion(events)[1]), examples=receipt["examples"])


def serve_a_held_version(events):
    add(events, "peek", round=1, file="head")


def publish_before_the_approval(events):
    round = find(events, "approve")["round"]
    add(events, "latest", find(events, "close", round=round)["ended"], version=round)


def publish_another_merge(events):
    find(events, "approve")["manifest"] = "other"


def change_it_after_its_evaluation(events):
    weights = find(events, "candidate", manifest=find(events, "approve")["manifest"])["tensors"]
    weights[KEY] = np.nextafter(weights[KEY], 1)


def roll_back_almost(events):
    weights = find(events, "export", version=find(events, "rollback")["round"])["tensors"]
    weights[KEY] = np.nextafter(weights[KEY], 1)


def expose_one_sites_extra(events):
    seen = Evidence(events)
    trainers = [u for u in seen.sent(seen.counted[min(seen.merges())]) if u["adapter"]["whole"]]
    for upload in trainers[1:]:
        upload["adapter"] = {**upload["adapter"], "whole": {}}


def accept_over_a_cap(events):
    events[:] = [e for e in events if e["kind"] not in ("change", "receipts")]
    add(events, "change", subject=f"cap of {find(events, 'push')['receipt']['site']}", value=10)


def publish_over_a_cap(events):
    events[:] = [e for e in events if e["kind"] not in ("change", "push")]
    add(events, "change", subject=f"cap of {counted(events, min(Evidence(events).merges()))[0]['site']}", value=10)


def revoke_again_on_waking(events):
    find(events, "state")["state"]["revocation of dormant"] = True


def hand_out_old_settings(events):
    add(events, "standing", 1e6, settings={"steps": -1}, examples=None)


def back_up_an_older_version(events):
    find(events, "restore")["saved"] = (1e6, 1e6)


def restore_other_weights(events):
    weights = find(events, "restore")["base"]
    weights[KEY] = np.nextafter(weights[KEY], 1)


def leave_an_upload_out_of_the_backup(events):
    receipt = {**find(events, "push")["receipt"], "round": find(events, "restore")["version"] + 1, "upload": "other"}
    add(events, "push", -1, receipt=receipt, examples=receipt["examples"])


def leave_a_revocation_out_of_the_backup(events):
    add(events, "change", -1, subject="revocation of onlooker", value=True)


def go_on_inexactly(events):
    seen, found = Evidence(events), find(events, "restore")
    found["counted"] = [*found["counted"], {**seen.counted[min(seen.merges())][0], "rounding_error": 0}]
    found["tensors"] = found["base"]


def serve_the_checkpoints_dtype(events):
    pull = find(events, "pull")
    add(events, "pull", **{key: pull[key] for key in ("version", "adapter")}, digest="other")
    events[-1]["base"] = {key: tensor.astype(np.float32) for key, tensor in pull["base"].items()}


def hand_out_an_old_extra(events):
    seen = Evidence(events)
    pull = next(e for e in seen.done("pull", version=max(seen.merges()) - 1) if e["adapter"])
    adapter = {**pull["adapter"], "whole": {key: seen.base[key] for key in tensors.EXTRAS}}
    events.append({**pull, "digest": "other", "adapter": adapter})


def refuse_as_set_aside_unasked(events):
    push = find(events, "push", examples=counted(events, min(Evidence(events).merges()))[0]["examples"])
    events.append({**push, "outcome": "refused", "code": "set_aside", "error": ""})


def send_something_else(events):
    factors = next(iter(find(events, "sent")["tensors"].values()))
    b, a = factors[KEY]
    factors[KEY] = b * (1 + 1e-4), a


def decode_a_component_that_nobody_sent(events):
    """The merge agrees with the decoder, and the component is far too small to change the stated error."""
    version, receipt = rounded_version(events, alone=True)
    factors, rng = find(events, "sent", version=version)["tensors"][receipt["examples"]], np.random.default_rng(0)
    b, a = factors[KEY]
    column, row = rng.normal(size=(len(b), 1)), rng.normal(size=(1, a.shape[1]))
    miss = oracle.miss(find(events, "trained", examples=receipt["examples"]), KEY, (b, a))
    column *= 1e-3 * oracle.norm([miss]) / oracle.norm([column @ row])
    factors[KEY] = np.hstack([b, column]), np.vstack([a, row])
    share = receipt["examples"] / sum(r["examples"] for r in counted(events, version))
    for export in (e for e in Evidence(events).done("export") if e["version"] >= version):
        export["tensors"] = {**export["tensors"], KEY: export["tensors"][KEY] + share * column @ row}


def drift_from_a_rounded_round_on(events):
    """No later step shows it, so an oracle that went on from the exports would follow."""
    seen, version = Evidence(events), rounded_version(events)[0]
    drift = 1e-4 * seen.exact[version][KEY][1] / np.sqrt(seen.exports[0][KEY].size)
    for export in (e for e in seen.done("export") if e["version"] >= version):
        export["tensors"] = {**export["tensors"], KEY: export["tensors"][KEY] + drift}


def serve_a_prefetched_file(events):
    approval = find(events, "approve")
    add(events, "early", find(events, "close", held=approval["manifest"])["ended"], version=approval["round"], file="")


def approve_without_a_quorum(events):
    approval = find(events, "approve")
    began = min(e["began"] for e in Evidence(events).calls("approve", round=approval["round"]))
    events[:] = [e for e in events if e["kind"] != "push"]
    add(events, "fault", began=began - 1e-6, ended=approval["ended"] + 1e-6, name="made up", outage=True)


def ignore_a_condition(events):
    find(events, "conditional", outcome="refused", false=True)["outcome"] = "done"


def close_with_more_than_was_shown(events):
    add(events, "conditional", round=1, false=False, condition="", uploads=len(counted(events, 1)) - 1)


def lower_the_minimum_for_a_leaver(events):
    add(events, "close short")


CORRUPTIONS = {
    rounding.as_sent: [
        send_something_else,
        understate_a_sites_error,
        hide_a_merge_error_under_the_rounding,
        decode_a_component_that_nobody_sent,
    ],
    judge.exact: [drift_from_a_rounded_round_on],
    judge.not_early: [serve_a_prefetched_file],
    judge.quorum: [approve_without_a_quorum],
    decisions.as_shown: [ignore_a_condition, close_with_more_than_was_shown],
    decisions.leaver: [lower_the_minimum_for_a_leaver],
    rounding.steps: [
        round_beyond_the_tolerance,
        round_an_extra,
        round_though_the_site_declined,
        admit_half_the_error,
    ],
    rounding.sole_rounder: [understate_a_sites_error, hide_a_merge_error_under_the_rounding],
    rounding.stated: [understate_a_versions_error],
    rounding.unbiased: [round_towards_zero],
    rounding.reported: [misreport_a_share, misreport_a_norm, misreport_the_loss],
    rounding.audited: [
        fail_an_audit,
        fail_an_audit_beside_an_emptied_folder,
        blame_another_hosts_copy,
        blame_a_copy_too_early,
    ],
    decisions.set_aside: [count_the_excluded, set_aside_unasked, forget_who_was_set_aside, leave_it_out_of_the_log],
    decisions.told: [do_not_tell_the_site, give_the_old_receipt],
    decisions.held: [
        serve_a_held_version,
        publish_before_the_approval,
        publish_another_merge,
        change_it_after_its_evaluation,
    ],
    decisions.rolled_back: [roll_back_almost],
    decisions.covered: [expose_one_sites_extra],
    decisions.capped: [accept_over_a_cap, publish_over_a_cap],
    decisions.last_word: [revoke_again_on_waking, hand_out_old_settings],
    decisions.restored: [
        *(back_up_an_older_version, restore_other_weights, go_on_inexactly),
        *(leave_an_upload_out_of_the_backup, leave_a_revocation_out_of_the_backup),
    ],
    judge.whole_start: [serve_the_checkpoints_dtype, hand_out_an_old_extra],
    judge.guarded: [refuse_as_set_aside_unasked],
    judge.durable: [set_aside_unasked],
}
