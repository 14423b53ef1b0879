"""A crash just before and just after each durable step loses nothing and doubles nothing."""

from itertools import product

import pytest

from tests.drivers.programs import wait_until
from tests.faults.checker import Traffic, check
from tests.faults.cluster import Cluster
from tests.faults.launcher import STEPS
from tests.faults.nemesis import repeating
from tests.faults.workload import DEADLINE_S, Shape, Target, Workload

MERGE_STEPS = [step for step in STEPS if step.endswith(("result", "record"))]


@pytest.mark.parametrize(("step", "shards"), [*product(STEPS, [False]), *product(MERGE_STEPS, [True])])
def test_a_crash_at_a_step_keeps_every_promise(tmp_path, step, shards):
    """The first node to reach the step dies there, and so does any other that reaches it within a moment."""
    shape = Shape(seed=STEPS.index(step), sites=4, layers=1, think_s=0.05, policy={"keep_uploads": 0})
    shape = shape.in_shards() if shards else shape
    with Cluster(tmp_path) as cluster, Workload(Target(cluster.urls, cluster.token), tmp_path, shape) as load:
        assert wait_until(lambda: load.newest >= 1, DEADLINE_S)
        for node in cluster.nodes:
            node.order("trap", f"{step} 1 kill")
        assert wait_until(lambda: any(node.sprung for node in cluster.nodes), DEADLINE_S), "no node reached the step"
        wait_until(lambda: all(node.sprung for node in cluster.nodes), 0.3)
        cluster.disarm()
        assert check(load.finish(), Traffic()) == []


def test_a_model_is_created_whole_though_nodes_crash_on_the_way(tmp_path, script):
    with Cluster(tmp_path) as cluster:
        for node, step in zip(
            cluster.nodes, ("after_record 2", "after_blob_sync 3", "before_blob_sync 9"), strict=True
        ):
            node.order("trap", f"{step} kill")
        with repeating(cluster.revive, 0.5):
            run = script(cluster)
        assert len(cluster.logged("joined the cluster")) > len(cluster.nodes)
        cluster.disarm()
        run.round(1)
        assert run.violations() == []


def test_a_merger_killed_after_100_of_224_matrices_is_replaced(tmp_path, script):
    with Cluster(tmp_path, patch="one_merger") as cluster:
        merger, *others = cluster.nodes
        run = script(cluster, layers=56, width=24)
        for node in others:
            node.order("trap", "before_result 1 hold")
        merger.order("trap", "after_record 100 kill")
        run.upload()
        run.admin.close_round(run.model, 1)
        assert wait_until(lambda: merger.sprung, DEADLINE_S)
        assert [len(cluster.ledger_sizes(table)) for table in ("result/", "version/")] == [100, 1]
        for node in others:
            node.order("trap", None)
        while run.sites[0].start.version == 0:  # Each of these pulls must give version 0 or version 1, whole.
            run.insist(run.sites[0].pull)
            assert len(run.load.record.starts) < 1000
        run.publish(1)
        assert not merger.running
        assert run.violations() == []


def test_a_merger_killed_part_way_while_heirs_cover_its_matrices_is_replaced(tmp_path, script):
    """The heirs go on answering and summing, but store no result before the crash. The simulator lets them race."""
    with Cluster(tmp_path, patch="first_node_lags") as cluster:
        merger, *heirs = cluster.nodes
        run = script(cluster, layers=14, width=24)
        for node in heirs:
            node.order("trap", "before_result 1 stall")
        merger.order("trap", "after_record 5 kill")
        run.upload()
        assert wait_until(lambda: cluster.logged("repeating shards"), DEADLINE_S)
        run.admin.close_round(run.model, 1)
        assert wait_until(lambda: merger.sprung, DEADLINE_S)
        results, versions = (len(cluster.ledger_sizes(table)) for table in ("result/", "version/"))
        assert 5 <= results < 56
        assert versions == 1
        for node in heirs:
            node.order("trap", None)
        run.publish(1)
        run.round(2)
        assert not merger.running
        assert run.violations() == []
