"""A true record passes, and each way of corrupting it breaks the promise that it should."""

import copy
import json

import numpy as np
import pytest

from tests.drivers.programs import wait_until
from tests.independent import decisions, fold_misdeeds, judge, misdeeds, overlap
from tests.independent.evidence import Evidence
from tests.independent.governed import Governed
from tests.independent.hosts import EXACTMERGE, run
from tests.independent.load import Load
from tests.independent.misdeeds import KEY, counted, find


def has_every_case(load):
    """But those of faults, and those that are gathered at the end."""
    seen = Evidence(list(load.events))
    promises = set(misdeeds.CORRUPTIONS) - {decisions.restored, judge.quorum}
    return seen.done("approve") and all(promise(seen)[1] for promise in promises)


@pytest.fixture(scope="module")
def true_records(tmp_path_factory):
    folder = tmp_path_factory.mktemp("independent")
    cluster = json.loads(run(*EXACTMERGE, "up", "--dir", folder / "cluster", "--nodes", 3, "--json"))
    try:
        urls = [node["url"] for node in cluster["nodes"]]
        plain, governed = (
            kind(folder / kind.name, urls, cluster["admin_token"], None, 8, 1) for kind in (Load, Governed)
        )
        plain.start()
        assert plain.until(lambda: plain.newest >= 1 and any(e.get("flaw") for e in plain.events), 120)
        records = {"plain": plain.finish()}
        governed.start()
        assert wait_until(lambda: has_every_case(governed), 300, 1)
        return records | {"governed": governed.finish()}
    finally:
        run(*EXACTMERGE, "down", "--dir", folder / "cluster")


def first_push(events):
    return find(events, "push", examples=counted(events, 1)[0]["examples"])


def fault(began, ended, outage=False, tolerated=False):
    times = {"began": began, "ended": ended}
    return {"kind": "fault", "outcome": "done", "name": "made up", "outage": outage, "tolerated": tolerated, **times}


def lose_an_upload(events):
    counted(events, 1).pop(0)


def count_in_two_rounds(events):
    counted(events, 2).append(counted(events, 1)[0])


def count_in_the_wrong_round(events):
    counted(events, 2).append(counted(events, 1).pop(0))


def count_what_nobody_sent(events):
    counted(events, 1).append({**counted(events, 1)[0], "site": "nobody", "examples": 1})


def refuse_what_counts(events):
    events.append({**first_push(events), "outcome": "refused", "code": "round_closed", "error": "", "crashed": False})


def give_another_receipt(events):
    events.append({**first_push(events), "receipt": {**first_push(events)["receipt"], "upload": "other"}})


def go_back(events):
    later = find(events, "latest", version=2)["ended"] + 0.001
    events.append({**find(events, "latest", version=1), "began": later, "ended": later})


def forget_a_version_whose_file_was_served(events):
    early = {**find(events, "latest", version=1), "kind": "early", "version": 2, "began": 0, "ended": 0}
    events.append(early)


def fork(events):
    find(events, "manifest", version=2)["parent"] = "other"


def miss_by_two_millionths(events):
    weights = find(events, "export", version=1)["tensors"]
    weights[KEY] = weights[KEY] + 2e-6 * (weights[KEY] - find(events, "model")["base"][KEY].astype(np.float64))


def export_nan(events):
    weights = find(events, "export", version=1)["tensors"]
    weights[KEY] = weights[KEY] * np.nan


def export_one_old_matrix(events):
    find(events, "export", version=2)["tensors"][KEY] = find(events, "export", version=1)["tensors"][KEY]


def merge_at_half_the_scale(events):
    upload = find(events, "trained", examples=counted(events, 1)[0]["examples"])
    upload["adapter"]["config"] = {**upload["adapter"]["config"]}
    upload["adapter"]["config"]["lora_alpha"] *= 2


def accept_after_the_close(events):
    examples = first_push(events)["examples"]
    for push in (e for e in events if e["kind"] == "push" and e["examples"] == examples):
        push["began"] = find(events, "close", round=1)["ended"] + 1


def acknowledge_without_a_quorum(events):
    events.append(fault(first_push(events)["began"] - 1e-6, first_push(events)["ended"] + 1e-6, outage=True))


def publish_without_a_quorum(events):
    events[:] = [e for e in events if e["kind"] != "push"]
    events.append(fault(0, find(events, "latest", version=1)["ended"] + 1, outage=True))


def serve_other_bytes(events):
    events.append({**find(events, "file", file="base"), "digest": "other"})


def hold_other_bytes(events):
    events.append({**find(events, "pull"), "digest": "other"})


def pull_one_old_matrix(events):
    """At the highest rank the adapter has nearly all of two rounds, and the old matrix would be a right start."""
    pulls = Evidence(events).done("pull", version=2)
    pull = min(pulls, key=lambda e: e["adapter"]["config"]["r"] if e["adapter"] else 0)
    events.append({**pull, "digest": "torn", "base": {**pull["base"], KEY: find(events, "model")["base"][KEY]}})


def accept_a_bad_upload(events):
    find(events, "trained", examples=first_push(events)["examples"])["flaw"] = "nan"


def refuse_a_good_upload(events, code, after_s):
    upload = {**find(events, "trained", examples=first_push(events)["examples"]), "site": "newcomer", "examples": 1}
    refusal = {"outcome": "refused", "code": code, "error": "", "ended": upload["began"] + after_s}
    events += [upload, {**first_push(events), "examples": 1, **refusal}]


def call_an_open_round_closed(events):
    refuse_a_good_upload(events, "round_closed", 0)


def call_a_first_upload_a_duplicate(events):
    refuse_a_good_upload(events, "duplicate", 1e6)


def refuse_a_pull(events):
    events.append({**find(events, "pull"), "outcome": "refused", "code": "not_found", "error": "", "crashed": False})


def never_recover(events):
    events.append(fault(1e6, 1e6 + 1))


def stall_around_one_failure(events):
    events.append(fault(0, 1e-6, tolerated=True))


def shut_a_site_out(events):
    for push in (e for e in events if e["kind"] == "push" and e["who"] == "worker-3"):
        push["outcome"] = "unknown"


def damage_a_copy(events):
    find(events, "copies")["copies"][0]["state"] = "damaged"


CORRUPTIONS = {
    judge.durable: [lose_an_upload],
    judge.once: [count_in_two_rounds, count_in_the_wrong_round, count_what_nobody_sent],
    judge.refusals: [refuse_what_counts, give_another_receipt],
    judge.forward: [go_back, forget_a_version_whose_file_was_served],
    judge.one_chain: [fork],
    judge.exact: [miss_by_two_millionths, export_nan, export_one_old_matrix, merge_at_half_the_scale],
    judge.closed: [accept_after_the_close, lose_an_upload],
    judge.quorum: [acknowledge_without_a_quorum, publish_without_a_quorum],
    judge.identical: [serve_other_bytes, hold_other_bytes],
    judge.whole_start: [pull_one_old_matrix],
    judge.repaired: [damage_a_copy],
    judge.guarded: [accept_a_bad_upload, call_an_open_round_closed, call_a_first_upload_a_duplicate],
    judge.honest_errors: [refuse_a_pull],
    judge.live: [never_recover, stall_around_one_failure, shut_a_site_out],
}


@pytest.mark.long
def test_a_true_record_passes_and_each_corruption_of_it_is_caught(true_records):
    # One test, so that parallel workers do not each start a cluster.
    of_folds = fold_misdeeds.CORRUPTIONS
    assert {*CORRUPTIONS, *misdeeds.CORRUPTIONS, *overlap.PROMISES, *of_folds} == set(judge.PROMISES)
    for name, corruptions in (("plain", CORRUPTIONS), ("governed", misdeeds.CORRUPTIONS)):
        verdicts = judge.judge(true_records[name])
        broken = {promise: verdict for promise, verdict in verdicts.items() if verdict[0]}
        assert not broken, "\n".join(judge.lines(broken))
        for promise, ways in corruptions.items():
            for corrupt in ways:
                events = copy.deepcopy(true_records[name])
                corrupt(events)
                faults, _, _ = promise(Evidence(events))
                assert faults, f"{promise.__name__} did not notice {corrupt.__name__}"
    unread = [e for e in true_records["plain"] if (e["kind"], e.get("version")) != ("receipts", 1)]
    (fault,), _, _ = judge.durable(Evidence(unread))
    assert "could not be checked" in fault and "lost" not in fault
