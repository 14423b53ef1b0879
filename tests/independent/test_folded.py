"""A true record of folds passes, and each way of corrupting it breaks their verdict."""

import pytest

from tests.faults.cluster import Cluster
from tests.independent import judge
from tests.independent.evidence import RECOVERY_S, Evidence
from tests.independent.folded import Folded
from tests.independent.misdeeds import add, find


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


def without_weights(record):
    return [e for e in record if e["kind"] != "receipts"]


@pytest.mark.long
def test_a_true_record_of_folds_passes_and_each_corruption_of_it_is_caught(tmp_path):
    """The first fold cannot end until a site has pulled its version, so no luck decides whether one has."""
    with Cluster(tmp_path / "cluster") as cluster:
        for node in cluster.nodes:
            node.order("trap", "before_exact_manifest 1 stall")
        load = Folded(tmp_path / "load", cluster.urls, cluster.token, None, 3, 1)
        load.start()
        load.until(lambda: judge.early_pulls(Evidence(without_weights(list(load.events)))), RECOVERY_S)
        cluster.disarm()
        record = load.finish()
    broken = {promise: verdict for promise, verdict in judge.judge(record).items() if verdict[0]}
    assert not broken, "\n".join(judge.lines(broken))
    for promise, corruptions in CORRUPTIONS.items():
        for corrupt in corruptions:
            events = without_weights(record)
            add(events, "repair", copies=list(find(events, "copies")["copies"]))  # A true one may take two minutes.
            assert not promise(Evidence(events))[0]
            corrupt(events)
            assert promise(Evidence(events))[0], corrupt.__name__
