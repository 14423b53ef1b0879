"""Verdicts on what an admin decides: exclusions, holds, rollbacks, caps, tokens, policies and backups. No I/O."""

import numpy as np

from tests.independent import oracle, rounding
from tests.independent.evidence import MIN_SITES


def _same(one, other):
    return one.keys() <= other.keys() and all(np.array_equal(one[key], other[key]) for key in one)


def _caps(seen, upload, began, ended):
    return [cap or np.inf for cap in seen.values(f"cap of {upload['site']}", began, ended)]


def explains(seen, push):
    """Whether a decision accounts for the refusal of a sound upload."""
    upload, times = seen.uploads[push["examples"]], (seen.first_push[push["examples"]], push["ended"])
    if push["code"] == "set_aside":
        return seen.was_set_aside(upload["site"], upload["round"])
    if push["code"] == "tolerance":
        return len(set(seen.values("upload_tolerance", *times, 0))) > 1
    if push["code"] == "unauthorized":
        return True in seen.values(f"revocation of {upload['site']}", *times)
    return push["code"] == "invalid" and min(_caps(seen, upload, *times)) < push["examples"]


def set_aside(seen):
    """2 Only an admin's logged action sets an upload aside, and then it does not count"""
    faults, log = [], [line for e in seen.done("log") for line in e["lines"]]
    for version, counted in seen.counted.items():
        faults += [f"counted though set aside: {r}" for r in counted if seen.was_set_aside(r["site"], version)]
        faults += [f"nobody set aside {r}" for r in seen.dropped[version] if not seen.was_set_aside(r["site"], version)]
    for receipt in {e["examples"]: e["receipt"] for e in seen.done("push")}.values():
        if receipt not in seen.counted.get(receipt["round"], []) + seen.dropped.get(receipt["round"], []):
            faults.append(f"no version's receipts have {receipt}")
    for site, round in seen.excluded:
        if not any(action == "exclude" and f"round {round} " in text and repr(site) in text for action, text in log):
            faults.append(f"the log lacks the exclusion of {site} from round {round}")
    for round, to in seen.restores.items():
        if not any(f"version {round} restores {to}," in f"{text}," for _, text in log):
            faults.append(f"the log lacks the rollback in round {round}")
    return faults, sum(map(len, seen.dropped.values())), "uploads set aside"


def told(seen):
    """2 A site is told whether its upload was set aside, and a repeat of one that was gets no receipt"""
    faults, cases = [], 0
    for answer in (e for e in seen.done("standing") if e["examples"] in seen.uploads):
        upload = seen.uploads[answer["examples"]]
        if upload["round"] <= answer["version"]:
            cases += answer["set_aside"]
            if answer["set_aside"] == bool(seen.counts[answer["examples"]]):
                faults.append(f"{answer['who']} was told set_aside={answer['set_aside']} of round {upload['round']}")
    for receipt, began in ((e["receipt"], e["began"]) for e in seen.done("push")):
        round = receipt["round"]
        decided = seen.done("exclude", site=receipt["site"], round=round) + seen.done("rollback", round=round)
        if any(e["ended"] < began for e in decided):
            faults.append(f"a receipt was given at {began:.2f} for an upload that was set aside: {receipt}")
    return faults, cases, "answers that one was"


def held(seen):
    """3 No site gets a held version before its approval, and then it is the merge that was approved"""
    faults = [f"a site fetched {e['file']} of the held version {e['round']}" for e in seen.done("peek")]
    rounds = {e["round"] for e in seen.done("close") if e["held"]}
    for round in rounds:
        releases = seen.calls("approve", round=round, current=True) + seen.calls("rollback", round=round)
        if seen.newest_by(min((e["began"] for e in releases), default=np.inf)) >= round:
            faults.append(f"version {round} was out before its approval")
    for approval in seen.done("approve"):
        round, manifest = approval["round"], approval["manifest"]
        if not approval["current"] or not seen.done("export", version=round, manifest=manifest):
            faults.append(f"round {round} was approved as {manifest}, which is not its version")
        tried = seen.done("candidate", manifest=manifest)
        if round in seen.exports and not all(_same(e["tensors"], seen.exports[round]) for e in tried):
            faults.append(f"version {round} differs from its export while it was held")
    return faults, len(rounds), "held versions"


def rolled_back(seen):
    """A rollback or a discard publishes the very weights of the version that it names"""
    known = {round: to for round, to in seen.restores.items() if round in seen.exports and to in seen.exports}
    wrong = [round for round, to in known.items() if not _same(seen.exports[to], seen.exports[round])]
    return [f"version {round} is not version {known[round]}" for round in wrong], len(known), "versions"


def covered(seen):
    """Each tensor that a round changes has `min_sites` sites behind it"""
    faults, merges = [], seen.merges()
    for version, receipts in merges.items():
        for key in seen.exports[0]:
            sites = sum(bool(oracle.update(upload, key).any()) for upload in seen.sent(receipts))
            if 0 < sites < MIN_SITES:
                faults.append(f"only {sites} sites changed {key} in round {version}")
    return faults, len(merges), "rounds"


def capped(seen):
    """A cap refuses a larger claim, and keeps a round from publishing one that was accepted before"""
    faults = []
    for receipt, ended in ((e["receipt"], e["ended"]) for e in seen.done("push")):
        upload = seen.uploads[receipt["examples"]]
        if max(_caps(seen, upload, seen.first_push[upload["examples"]], ended)) < upload["examples"]:
            faults.append(f"accepted over its cap: {receipt}")
    for version, receipts in seen.merges().items():
        asked = seen.calls("approve", round=version) or seen.calls("close", round=version)
        began = min((e["began"] for e in asked if e["outcome"] != "refused"), default=0)
        ended = min((e["ended"] for e in seen.done("receipts", version=version)), default=np.inf)
        over = [u for u in seen.sent(receipts) if max(_caps(seen, u, began, ended)) < u["examples"]]
        faults += [f"round {version} counted {upload['site']} over its cap" for upload in over]
    return faults, sum(e["subject"].startswith("cap") and bool(e["value"]) for e in seen.done("change")), "caps"


def as_shown(seen):
    """An action is refused if what its sender was shown no longer holds"""
    calls = seen.calls("conditional")
    faults = [f"round {e['round']}: done despite {e['condition']}" for e in seen.done("conditional", false=True)]
    for close in seen.done("conditional", false=False):
        uploads = len(seen.counted.get(close["round"], []) + seen.dropped.get(close["round"], []))
        if close["round"] in seen.counted and uploads != close["uploads"]:
            faults.append(f"round {close['round']} closed with {uploads} uploads, {close['condition']}")
    return faults, len(calls), f"conditional actions, {len(seen.done('conditional'))} done"


def leaver(seen):
    """Revoking a site that has pulled does not lower the default `min_sites`"""
    faults = [f"a round closed with 2 of 3 sites at {e['ended']:.2f}" for e in seen.done("close short")]
    return faults, len(seen.calls("close short", outcome="refused")), "refused closes"


def _strays(seen, state, began, ended):
    """What differs from the admin's latest changes."""
    subjects = {e["subject"] for e in seen.done("change") if e["ended"] < began}
    wrong = [key for key in subjects if state.get(key, "missing") not in seen.values(key, began, ended)]
    return [f"the {key} is {state.get(key, 'missing')} at {began:.2f}" for key in wrong]


def last_word(seen):
    """The admin's latest change to a policy, cap or token holds, whatever a frozen node does with an earlier one"""
    faults = [fault for e in seen.done("state") for fault in _strays(seen, e["state"], e["began"], e["ended"])]
    for answer in seen.done("standing"):
        if (answer["settings"] or {}) not in seen.values("settings", answer["began"], answer["ended"], {}):
            faults.append(f"{answer['who']} was handed the settings {answer['settings']} at {answer['began']:.2f}")
    stranded = sum(e["outcome"] == "unknown" for e in seen.calls("change", abandoned=True))
    return faults, len(seen.done("change")), f"changes, and {stranded} left with a frozen node"


def restored(seen):
    """A backup holds one moment, with all that came before it, and its round goes on exactly after a restore"""
    faults, tolerance = [], rounding.tolerance_of(seen)
    for found in seen.done("restore"):
        version, began, problems = found["version"], found["saved"][0], []
        known = {e["manifest"] for e in seen.sightings + seen.done("export") if e["version"] == version}
        if version < seen.newest_by(began) or known != {found["manifest"]}:
            problems.append("it is not the newest version")
        if not _same(seen.exports[version], found["base"]):
            problems.append("it has other weights")
        problems += _strays(seen, found["state"], *found["saved"])
        owed = [e["receipt"] for e in seen.done("push") if e["ended"] < began and e["receipt"]["round"] > version]
        problems += [f"it lacks {r}" for r in owed if r not in found["counted"] + found["dropped"]]
        gone = {e["site"] for e in seen.done("exclude", round=version + 1) if e["ended"] < began}
        problems += [f"it counts the excluded {r}" for r in found["counted"] if r["site"] in gone]
        if found.get("rolled_back"):
            to = seen.restores.get(version + 1)
            if to is None or found["counted"] or not _same(seen.exports[to], found["tensors"]):
                problems.append("its round was rolled back, and not as the admin asked")
        if found["counted"]:
            step = {key: found["tensors"][key] - found["base"][key] for key in seen.exports[0]}
            problems += rounding.step_faults(seen.sent(found["counted"]), found["counted"], step, tolerance)
        faults += [f"the backup of version {version}: {problem}" for problem in problems]
    failed = [e for e in seen.done("backup") if e["status"] not in (0, 4)]
    faults += [f"a backup at {e['began']:.2f} exited with {e['status']}: {e['output']}" for e in failed]
    going = sum(bool(e["counted"]) for e in seen.done("restore"))
    return faults, len(seen.done("restore")), f"restores, {going} with a round under way"


PROMISES = [set_aside, told, held, rolled_back, covered, capped, as_shown, leaver, last_word, restored]
