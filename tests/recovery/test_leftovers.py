"""Open bugs: commands that overlook the history that a recovery left."""

from pathlib import Path

import pytest

from exactmerge.deploy.local import up
from tests.ops.conftest import command  # noqa: F401
from tests.ops.tools import until


def open_bug(name):
    """Only `pytest.fail` is expected, so a failed assertion in the set-up still counts."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"journal/bugs/{name}.md")


def give_up_a_round(scene):
    copy = scene.copy_ledger()
    upload = scene.push("a").upload
    scene.close()
    scene.choose_copy(copy)
    assert list(scene.data().glob(f"left/*/*{upload}"))
    return upload


@open_bug("drain-leaves-undo-behind")
def test_a_drain_moves_or_names_the_history_that_a_recovery_left(one_machine, command):  # noqa: F811
    upload = give_up_a_round(scene := one_machine(keep_uploads=2))
    scene.cluster = up(Path(scene.cluster.dir), nodes=2)
    said = command(scene.cluster, "nodes", "drain", "node0")
    until(lambda: "drained" in command(scene.cluster, "status"), "the drain")
    said += command(scene.cluster, "status")
    if not list(scene.data(1).rglob(f"*{upload}")) and "--prune" not in said and "left/" not in said:
        pytest.fail("the drained node has the only files that can undo the recovery, and nothing says so")


@open_bug("deleted-model-stays-under-left")
def test_a_deletion_removes_or_names_the_uploads_that_a_recovery_left(one_machine, command):  # noqa: F811
    upload = give_up_a_round(scene := one_machine(keep_uploads=2))
    model_id = scene.admin.model_status(scene.model).id
    said = command(scene.cluster, "model", "delete", scene.model, "--id", model_id)
    until(lambda: not list(scene.data().glob(f"blobs/{model_id}.*")), "the sweep")
    said += command(scene.cluster, "status")
    if list(scene.data().glob(f"left/*/*{upload}")) and "--prune" not in said:
        pytest.fail("the deleted model's upload is still on the disk, and nothing says so")
