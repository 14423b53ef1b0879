"""A true record of folds passes, and each way of corrupting it breaks their verdict."""

import pytest

from tests.faults.cluster import Cluster
from tests.independent import judge
from tests.independent.evidence import RECOVERY_S, Evidence
from tests.independent.fold_misdeeds import CORRUPTIONS
from tests.independent.folded import Folded
from tests.independent.misdeeds import add, find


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
