"""What stays in the ledger that a recovery has replaced."""

from pathlib import Path

import pytest

from exactmerge.deploy.local import down
from exactmerge.recovery import sqlite


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is kept whole for the undo, until a prune")
def test_a_deletion_after_a_recovery_leaves_the_names_of_its_sites_in_no_ledger(one_machine):
    scene = one_machine()
    scene.site("clinic")
    scene.choose_copy(scene.copy_ledger())
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
    down(scene.cluster.dir)
    ledgers = {path: sqlite.read(path) for path in Path(scene.cluster.dir).rglob("*.db")}
    assert not [path for path, view in ledgers.items() if any("clinic" in each.sites for each in view.models.values())]
