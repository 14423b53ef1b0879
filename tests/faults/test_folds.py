"""Real nodes that are killed, or lose their disks, at each step of a fold."""

import shutil

import pytest

from tests.drivers.folded import DEFERRABLE, STEPS, Folded
from tests.drivers.programs import wait_until
from tests.faults.cluster import Cluster
from tests.faults.workload import DEADLINE_S


@pytest.mark.parametrize("loses_disk", [False, True])
@pytest.mark.parametrize("steps", [STEPS[:5], STEPS[5:]], ids=["of a shard", "of its end"])
def test_a_crash_at_each_step_keeps_the_start_and_the_exact_weights(tmp_path, steps, loses_disk):
    """Every node that reaches the step dies there. Only one of them loses its disk."""
    with Cluster(tmp_path, patch="fold_small_matrices") as cluster:
        model = Folded(cluster.urls, cluster.token, tmp_path, keep_versions=1, keep_uploads=0)
        for step in steps:
            for node in cluster.nodes:
                node.order("trap", f"{step} 1 kill")
            model.push()
            model.close(wait=False)
            model.expect()
            assert wait_until(lambda: any(node.sprung for node in cluster.nodes), DEADLINE_S), step
            if loses_disk:
                (victim := next(node for node in cluster.nodes if node.sprung)).kill()
                shutil.rmtree(victim.data)
            cluster.disarm()
            start = model.start()
            model.check_export()
            assert sum(result.deferred for result in model.manifest().shards) == DEFERRABLE
            assert model.start() == start, step
            assert wait_until(lambda: not model.admin.status().blobs_short_of_copies, DEADLINE_S), step
        assert not cluster.logged("Traceback")
