"""Verdicts on the loads of crowded.py. No I/O."""

from collections import Counter

ROWS_A_SITE, STEP_NORM = 8192, 0.01
TRACE = 1e-3  # of a step. Less is float32's rounding.


def _parts(seen):
    """How much of each step a round holds, by version and row."""
    sites = {e["row"]: e["site"] for e in seen.done("step")}
    return {
        (e["version"], row): moved * sum(e["examples"].values()) / e["examples"].get(sites.get(row), 1e-9)
        for e in seen.done("learners' version")
        for row, moved in e["moved"].items()
    }


def steps_once(seen):
    """No step of a Learner is in two uploads that count, or more than once in one"""
    parts, steps = _parts(seen), {e["row"]: e for e in seen.done("step")}
    faults = [f"step {row} is in {n} rounds" for row, n in Counter(row for _, row in parts).items() if n > 1]
    faults += [f"round {v} has step {row} {part:.3g} times" for (v, row), part in parts.items() if not part < 1 + TRACE]
    counted = [(version, steps[row]) for version, row in parts if row in steps]
    ahead, late = sum(step["ahead"] for _, step in counted), sum(step["round"] < version for version, step in counted)
    return faults, len(parts), f"of {len(steps)} steps counted, {ahead} taken ahead, {late} after a missed close"


def steps_kept(seen):
    """A Learner's acknowledged upload counts, with the whole of each step that it took on that round's version"""
    parts, examples = _parts(seen), {e["version"]: e["examples"] for e in seen.done("learners' version")}
    faults, receipts = [], [e for e in seen.done("learner's receipt") if e["round"] in examples]
    for e in receipts:
        lost = [row for row in e["rows"] if not parts.get((e["round"], row), 0) > 1 - TRACE]
        if lost or examples[e["round"]].get(e["site"]) != e["examples"]:
            faults.append(f"round {e['round']} lacks the upload of {e['site']}, or its steps {lost}")
    if seen.calls("learners' close") and not any(e["ahead"] for e in seen.done("step")):
        faults.append("no Learner trained ahead")
    return faults, len(receipts), f"receipts in {len(examples)} rounds"


def in_use(seen):
    """A crowd's matrices were cut into tiles, and its uploads copied in batches"""
    versions, batches = seen.done("shards"), sum(e["count"] for e in seen.done("batches"))
    faults = [f"version {e['version']} has no tiles" for e in versions if e["shards"] <= e["matrices"]]
    if versions and not batches:
        faults.append("no node was sent a batch")
    return faults, batches, f"batches, {max((e['shards'] for e in versions), default=0)} shards"


PROMISES = [steps_once, steps_kept, in_use]
