"""A model is deleted while a node is away, or stands still in the middle of a round's step."""

import pytest

from tests.drivers.programs import wait_until
from tests.faults.cluster import Cluster
from tests.faults.workload import DEADLINE_S

TABLES = ("model", "policy", "site", "entry", "result", "version", "pin", "blob", "history")


def delete(run):
    run.admin.delete_model(run.model, run.admin.model_status(run.model).id)


def assert_nothing_is_left(cluster):
    cluster.wait_until_ready()
    assert wait_until(lambda: not cluster.blob_names(), DEADLINE_S)
    assert [table for table in TABLES if cluster.ledger_sizes(f"{table}/")] == []
    assert cluster.logged("Traceback") == cluster.logged("is behind what") == []


def test_a_node_that_was_down_takes_the_ledger_and_erases_its_share(tmp_path, script):
    with Cluster(tmp_path) as cluster:
        run, away = script(cluster), cluster.nodes[0]
        run.round(1)
        run.upload()
        assert wait_until(lambda: away.has_saved(lambda model: len(model.accepted) == 3), DEADLINE_S)
        away.kill()
        delete(run)
        assert away.blobs()
        away.start()
        assert_nothing_is_left(cluster)


@pytest.mark.parametrize("step", ["before_result", "before_record", "before_manifest", "before_publish"])
def test_a_merge_that_goes_on_after_the_deletion_leaves_nothing(tmp_path, script, step):
    with Cluster(tmp_path, patch="one_merger") as cluster:
        run, merger = script(cluster), cluster.nodes[0]
        run.upload()
        model_id = run.admin.model_status(run.model).id
        merger.order("trap", f"{step} 1 hold")
        run.admin.close_round(run.model, 1)
        assert wait_until(lambda: merger.sprung, DEADLINE_S)
        run.admin.delete_model(run.model, model_id)
        merger.order("trap", None)
        assert_nothing_is_left(cluster)
