"""Each way of doctoring a record of Learners and crowds breaks its verdict."""

from types import SimpleNamespace

import pytest

from tests.independent import overlap


def record():
    return {
        "step": [{"site": "a", "row": row, "ahead": row == 1, "round": 1 + row} for row in (0, 1)],
        "learner's receipt": [{"site": "a", "round": 1, "examples": 100, "rows": [0]}],
        "learners' close": [{}],
        "learners' version": [
            {"version": 1, "examples": {"a": 100, "b": 300}, "moved": {0: 0.25}},
            {"version": 2, "examples": {"a": 100}, "moved": {1: 0.5}},
        ],
        "shards": [{"version": 1, "shards": 14, "matrices": 8}],
        "batches": [{"count": 3}],
    }


def broken(events):
    seen = SimpleNamespace(done=events.get, calls=events.get)
    return [promise for promise in overlap.PROMISES if promise(seen)[0]]


@pytest.mark.parametrize(
    ("kind", "at", "change", "promise"),
    [
        ("learners' version", 1, {"moved": {0: 0.5, 1: 0.5}}, overlap.steps_once),
        ("learners' version", 1, {"moved": {1: 1.5}}, overlap.steps_once),
        ("learners' version", 1, {"moved": {7: 0.5}}, overlap.steps_once),
        ("learners' version", 0, {"moved": {0: 0.125}}, overlap.steps_kept),
        ("learner's receipt", 0, {"examples": 200}, overlap.steps_kept),
        ("step", 1, {"ahead": False}, overlap.steps_kept),
        ("shards", 0, {"shards": 8}, overlap.in_use),
        ("batches", 0, {"count": 0}, overlap.in_use),
    ],
)
def test_a_doctored_record_is_caught(kind, at, change, promise):
    events = record()
    assert not broken(events)
    events[kind][at] |= change
    assert broken(events) == [promise]
