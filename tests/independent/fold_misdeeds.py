"""Corruptions of a true record of folds, by the promise that each breaks."""

from tests.independent import judge
from tests.independent.evidence import RECOVERY_S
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


def never_pull_in_a_fold(events):
    events[:] = [e for e in events if e["kind"] != "pull"]


def never_pull_again(events):
    events[:] = [e for e in events if e["kind"] != "pull again"]


def lack_a_third_copy(events):
    find(events, "repair")["copies"].pop()


def read_a_copy_twice(events):
    copies = find(events, "repair")["copies"]
    copies[:] = [{**copy, "node": copies[0]["node"]} for copy in copies]


def repair_with_a_damaged_copy(events):
    copies = find(events, "repair")["copies"]
    copies[0] = {**copies[0], "state": "damaged"}


def read_no_copy(events):
    find(events, "repair")["copies"].clear()


def stop_rounds_for_a_repair(events):
    find(events, "repair").update(began=1e6, ended=1e6 + RECOVERY_S + 1)


CORRUPTIONS = {
    judge.folds: (
        *(change_a_start_in_its_fold, fold_twice, undo_a_fold),
        *(never_spill, never_pull_in_a_fold, never_pull_again),
    ),
    judge.repaired_under_load: (
        *(lack_a_third_copy, read_a_copy_twice, repair_with_a_damaged_copy),
        *(read_no_copy, stop_rounds_for_a_repair),
    ),
}
