"""Holds a record against the promises that every model makes. No I/O."""

from collections import Counter

import numpy as np

from tests.independent import decisions, oracle, overlap, rounding
from tests.independent.evidence import MIN_SITES, RECOVERY_S, Evidence, disagreements, short_of_copies, unanswered
from tests.independent.tensors import FIXED

CLOSES = ("close", "conditional", "rollback")


def durable(seen):
    """1 An acknowledged upload is never lost"""
    receipts = {e["examples"]: e["receipt"] for e in seen.done("push")}
    owed = [r for r in receipts.values() if not seen.was_set_aside(r["site"], r["round"])]
    unread = sorted({r["round"] for r in owed} - seen.counted.keys())  # as when a run is stuck
    lost = [f"lost: {r}" for r in owed if r["round"] not in unread and r not in seen.counted[r["round"]]]
    unchecked = [f"round {round} could not be checked, since its receipts were never read" for round in unread]
    return lost + unchecked, len(receipts), "acknowledged uploads, none sent again before its version"


def once(seen):
    """2 Each upload counts once, in its own round, and each site once a round"""
    faults = [f"upload {key} counted {n} times" for key, n in seen.counts.items() if n > 1]
    for version, receipts in seen.counted.items():
        sites = Counter(r["site"] for r in receipts)
        faults += [f"{site} counted {n} times in round {version}" for site, n in sites.items() if n > 1]
        if len(sites) < MIN_SITES and version not in seen.restores:
            faults.append(f"round {version} closed with {len(sites)} sites")
        for receipt in receipts:
            upload = seen.uploads.get(receipt["examples"])
            if upload is None or (upload["site"], upload["round"]) != (receipt["site"], version):
                faults.append(f"round {version} counted what was not sent for it: {receipt}")
    return faults, len(seen.counts), "counted uploads"


def refusals(seen):
    """2 A refused upload never counts, and a repeat gets the same receipt"""
    refused = {e["examples"]: e for e in seen.pushes if e["outcome"] == "refused"}
    faults = [f"upload {key} counted, yet was refused: {e['error']}" for key, e in refused.items() if seen.counts[key]]
    faults += disagreements((e["examples"], str(e["receipt"])) for e in seen.done("push"))
    codes = dict(Counter(e["code"] for e in refused.values()))
    return faults, len(refused), f"refused uploads {codes}"


def forward(seen):
    """3 Once any client has a version, no later call gives an older one"""
    faults, newest = [], 0
    ended = sorted(seen.sightings + seen.proofs, key=lambda e: e["ended"], reverse=True)
    for event in sorted(seen.sightings, key=lambda e: e["began"]):
        while ended and ended[-1]["ended"] < event["began"]:
            newest = max(newest, ended.pop()["version"])
        if event["version"] < newest:
            faults.append(f"{event['who']} got version {event['version']} after {newest}, at {event['began']:.2f}")
    return faults, len(seen.sightings), f"answers, {len(seen.done('latest', waited=True))} to long polls"


def not_early(seen):
    """3 A site gets nothing of a version before it is closed and, if it is held, approved"""
    faults, held = [], {e["round"] for e in seen.done("close") if e["held"]}
    for event in seen.done("early"):
        round = event["version"]
        kinds = ["rollback", *(["approve"] if round in held else ["close", "conditional"])]
        releases = [e for kind in kinds for e in seen.calls(kind, round=round) if e["outcome"] != "refused"]
        if not any(e["began"] < event["ended"] for e in releases):
            faults.append(f"{event['who']} served {event['file']} of version {round} at {event['ended']:.2f}")
    return faults, len(seen.calls("early")), f"requests for the next version, {len(seen.done('early'))} served"


def one_chain(seen):
    """3 All clients see one chain of manifests"""
    names = [(e["version"], e["manifest"]) for e in seen.sightings + seen.done("export")]
    parents = [(e["version"] - 1, e["parent"]) for e in seen.done("manifest") if e["version"]]
    return disagreements(names + parents), len(parents), "links"


def exact(seen):
    """4 Each float64 export is within 1e-6 of the exact merge"""
    exports = {e["version"]: e["tensors"] for e in seen.done("export")}
    versions = range(1, seen.newest_by(np.inf) + 1)
    errors = {
        v: oracle.export_error(seen.exact[v], exports[v]) for v in versions if v in exports and v < len(seen.exact)
    }
    faults = [f"version {v} could not be checked" for v in versions if v not in errors]
    faults += [f"version {v} is off by {error:.2g}" for v, error in errors.items() if not error <= oracle.TOLERANCE]
    return faults, len(errors), f"versions, worst {max(errors.values(), default=0):.2g}"


def closed(seen):
    """5 A close freezes the accepted set"""
    faults = []
    for close in seen.done("close"):
        counted = seen.counted.get(close["round"], [])
        receipts = counted + seen.dropped.get(close["round"], [])
        if not len(counted) <= close["sites"] <= len(receipts):
            faults.append(f"round {close['round']} closed with {close['sites']} sites and counted {len(counted)}")
        faults += [f"late: {r}" for r in receipts if seen.first_push.get(r["examples"], 0) > close["ended"]]
    return faults, len(seen.done("close")), "closes"


def quorum(seen):
    """5 Without a quorum nothing new is acknowledged, closed or approved"""
    faults, tried = [], 0
    for fault in (e for e in seen.done("fault") if e["outage"]):
        start, end = fault["began"], fault["ended"]
        fresh = {key for key, began in seen.first_push.items() if start < began < end}
        tried += len(fresh)
        acknowledged = [e for e in seen.done("push") if e["examples"] in fresh and e["ended"] < end]
        faults += [f"{fault['name']}: acknowledged {e['receipt']}" for e in acknowledged]
        closes = [e for e in seen.events if e["kind"] in CLOSES and e["outcome"] != "refused" and not e.get("false")]
        asked = [e["round"] for e in closes if e["began"] < start]
        for round in {e["round"] for e in seen.calls("approve")}:
            if start < min(e["began"] for e in seen.calls("approve", round=round)) < end:
                tried += 1
                if seen.newest_by(end) >= round or any(e["ended"] < end for e in seen.done("approve", round=round)):
                    faults.append(f"{fault['name']}: round {round} was approved")
        if seen.newest_by(end) > max(asked, default=0):
            faults.append(f"{fault['name']}: version {seen.newest_by(end)} was closed and published")
    return faults, tried, "uploads and approvals begun without a quorum"


def identical(seen):
    """6 Nodes and sites hold identical bytes"""
    files = [((e["version"], e["file"]), e["digest"]) for e in seen.done("file") + seen.done("early")]
    pulls = [((e["version"], e["settings"]), e["digest"]) for e in seen.starts]
    repeats = len(files + pulls) - len(dict(files + pulls))
    return disagreements(files + pulls), repeats, "comparisons"


def early_pulls(seen):
    """Those that had ended when a node still said that their version's fold was under way."""
    unfolded = sorted((e["began"], e["version"]) for e in seen.sightings if e.get("fold", "") is None)
    under_way = {version: began for began, version in unfolded}
    return [e for e in seen.done("pull") if e["ended"] < under_way.get(e["version"], 0)]


def folds(seen):
    """6 A version has one fold, which stays ended, and its start has the same bytes before and after that"""
    told = [e for e in seen.sightings if "fold" in e]
    faults, ended, under_way = disagreements((e["version"], e["fold"]) for e in told if e["fold"]), {}, {}
    for event in sorted(told, key=lambda e: e["ended"]):
        version = event["version"]
        if event["fold"]:
            ended.setdefault(version, event["ended"])
        else:
            under_way[version] = max(event["began"], under_way.get(version, 0))
    faults += [f"version {v} was unfolded again" for v, began in under_way.items() if began > ended.get(v, np.inf)]
    after = {(e["version"], e["settings"]): e["digest"] for e in seen.done("pull again")}
    pairs = [(e, after[key]) for e in early_pulls(seen) if (key := (e["version"], e["settings"])) in after]
    faults += [f"the fold of version {e['version']} changed the start" for e, later in pairs if e["digest"] != later]
    manifests = [e for e in seen.done("file") if "spills" in e]
    deferred, spills, guides = (sum(bool(e[key]) for e in manifests) for key in ("deferred", "spills", "guides"))
    if manifests and not spills:
        faults.append("no version had a spill")
    spilt = {e["version"] for e in manifests if e["spills"]}
    if spilt and not any(e["version"] in spilt for e, _ in pairs):
        faults.append("no start with a spill was read both before and after its fold")
    versions = f"{deferred} versions deferred, {spills} with spills, {guides} with guided patches"
    return faults, len(pairs), f"starts from before a fold; {versions}"


def whole_start(seen):
    """3, 6 A site starts within one unit in the last place of the whole version"""
    faults, errors = [], []
    for pull in {(e["version"], e["digest"]): e for e in seen.starts}.values():
        if pull["version"] < len(seen.exact):
            base, dtype, exact = pull["base"], seen.site_dtype, seen.exact[pull["version"]]
            merged = [oracle.first(seen.exports[pull["version"]])] if pull["version"] in seen.exports else []
            # A unit of float32 can be less than what promise 4 allows between the merged weights and the exact ones.
            against = merged if merged and dtype == np.float32 else [exact, *merged]
            errors.append(np.max([oracle.start_error(weights, base, pull["adapter"], dtype) for weights in against]))
            cast = all(tensor.dtype == dtype for tensor in base.values())
            if not (errors[-1] <= 1 and cast and base[FIXED].tobytes() == seen.base[FIXED].astype(dtype).tobytes()):
                faults.append(f"{pull['who']} holds a wrong version {pull['version']}: {errors[-1]:.2f} units")
    return faults, len(errors), f"distinct pulls, worst {max(errors, default=0):.2f}"


def _was_too_late(seen, push):
    """Whether the round can have been closed by then, or can have had another upload of that site."""
    upload = seen.uploads[push["examples"]]
    round = upload["round"]
    receipts = seen.counted.get(round, []) + seen.dropped.get(round, [])
    accepted = seen.sent(r for r in receipts if r["examples"] in seen.uploads)
    if push["code"] == "round_closed":
        closes = (e for kind in CLOSES for e in seen.calls(kind, round=round) if e["outcome"] != "refused")
        is_final = all(other["began"] < push["ended"] for other in accepted)
        return is_final and any(e["began"] < push["ended"] for e in closes)
    rivals = accepted if round in seen.counted else seen.done("trained", round=round)
    return push["code"] == "duplicate" and any(
        other["site"] == upload["site"] and other is not upload and other["began"] < push["ended"] for other in rivals
    )


def guarded(seen):
    """Bad uploads are never accepted, and good ones are refused only as late, as duplicate or by an admin's rule"""
    bad = {key: e["flaw"] for key, e in seen.uploads.items() if e["flaw"]}
    taken = {e["examples"] for e in seen.done("push")} | set(seen.counts)
    faults = [f"accepted upload {key}: {flaw}" for key, flaw in bad.items() if key in taken]
    for push in seen.pushes:
        is_good = push["outcome"] == "refused" and push["examples"] not in bad
        if is_good and not _was_too_late(seen, push) and not decisions.explains(seen, push):
            faults.append(f"{push['who']} was refused: {push['error']}")
    return faults, len(bad), f"bad uploads {dict(Counter(bad.values()))}"


def honest_errors(seen):
    """A fault shows as Unavailable, never as a refusal or a crash"""
    failed = [e for e in seen.events if e["outcome"] != "done"]
    refused = [e for e in failed if e["outcome"] == "refused" and e["kind"] != "push"]
    wrong = [e for e in failed if e["crashed"]] + [e for e in refused if e["code"] not in e.get("may", ())]
    return [f"{e['who']} {e['kind']} at {e['began']:.2f}: {e['error']}" for e in wrong], len(failed), "failed calls"


def live(seen):
    """7 Rounds go on around one failure, and within 90 s of each healing, however many nodes were away"""
    faults = [e["why"] for e in seen.done("stuck")]
    for at, event in enumerate(seen.events):
        if event["kind"] == "roll call":
            faults += [f"{who} is shut out" for who in unanswered(event["workers"], seen.events[at:])]
    for fault in seen.done("fault"):
        if seen.newest_by(fault["ended"] + RECOVERY_S) < seen.newest_by(fault["ended"]) + 2:
            faults.append(f"no whole round after {fault['name']}")
        if fault["tolerated"] and seen.newest_by(fault["ended"]) < seen.newest_by(fault["began"]) + 2:
            faults.append(f"no whole round during {fault['name']}")
    return faults, len(seen.counted), f"rounds, {len(seen.done('fault'))} known faults"


def repaired(seen):
    """6 In the end every blob has all its copies, and the newest version's are sound"""
    faults, copies = [], 0
    for end in seen.done("copies"):
        copies += len(end["copies"])
        faults += [f"{copy}" for copy in end["copies"] if copy["state"] != "good"]
        if end["short"]:
            faults.append(f"{end['short']} blobs are short of copies")
    return faults, copies, "copies read"


def repaired_under_load(seen):
    """6 Blobs that are kept get all their copies while rounds go on"""
    faults, versions = [], 0
    for repair in (repairs := seen.done("repair")):
        faults += [f"blob {blob} stayed short of copies" for blob in short_of_copies(repair["copies"])]
        versions += (published := seen.newest_by(repair["ended"]) - seen.newest_by(repair["began"]))
        if not repair["copies"]:
            faults.append("no copy was read")
        if published < 2 and repair["ended"] - repair["began"] > RECOVERY_S:
            faults.append("no whole round during a repair")
    seconds = sum(repair["ended"] - repair["began"] for repair in repairs)
    return faults, len(repairs), f"repairs, of {seconds:.0f} s and beside {versions} versions"


PROMISES = [
    *(durable, once, refusals, forward, not_early, one_chain, exact, closed, quorum, identical, whole_start, repaired),
    *(repaired_under_load, folds, guarded, honest_errors, live),
    *rounding.PROMISES,
    *decisions.PROMISES,
    *overlap.PROMISES,
]


def judge(events):
    """Each promise's (faults, number of cases, what the cases are)."""
    seen = Evidence(events)
    return {promise: promise(seen) for promise in PROMISES}


def lines(verdicts):
    for promise, (faults, cases, what) in verdicts.items():
        yield f"{'BROKEN' if faults else 'held' if cases else 'untried':8}{promise.__doc__}: {cases} {what}"
        yield from (f"          {fault}" for fault in faults[:6])
