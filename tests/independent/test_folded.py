"""A true record of folds passes, and each way of corrupting it breaks their verdict."""

import json

import pytest

from tests.independent import judge
from tests.independent.evidence import Evidence
from tests.independent.folded import Folded
from tests.independent.hosts import EXACTMERGE, run
from tests.independent.misdeeds import find


def change_a_start_in_its_fold(events):
    """A node may have ended the fold before it was asked, so one is made to say otherwise."""
    pull = find(events, "pull again", version=1)
    events[:] = [e for e in events if "fold" not in e]
    events.append({**pull, "kind": "pull", "digest": "other", "began": 0, "ended": 1})
    events.append({**pull, "kind": "look", "fold": None, "began": 2, "ended": 3})


def fold_twice(events):
    events.append({**next(e for e in events if e.get("fold")), "fold": "other"})


def undo_a_fold(events):
    events.append({**next(e for e in events if e.get("fold")), "fold": None, "began": 1e6, "ended": 1e6})


def never_spill(events):
    events[:] = [{**e, "spills": 0} if "spills" in e else e for e in events]


@pytest.mark.long
def test_a_true_record_of_folds_passes_and_each_corruption_of_it_is_caught(tmp_path):
    cluster = json.loads(run(*EXACTMERGE, "up", "--dir", tmp_path / "cluster", "--nodes", 3, "--json"))
    try:
        load = Folded(tmp_path / "load", [node["url"] for node in cluster["nodes"]], cluster["admin_token"], None, 3, 1)
        load.start()
        record = load.finish()
    finally:
        run(*EXACTMERGE, "down", "--dir", tmp_path / "cluster")
    broken = {promise: verdict for promise, verdict in judge.judge(record).items() if verdict[0]}
    assert not broken, "\n".join(judge.lines(broken))
    for corrupt in (change_a_start_in_its_fold, fold_twice, undo_a_fold, never_spill):
        events = [e for e in record if e["kind"] != "receipts"]  # Then no weights are worked out.
        assert not judge.folds(Evidence(events))[0]
        corrupt(events)
        assert judge.folds(Evidence(events))[0], corrupt.__name__
