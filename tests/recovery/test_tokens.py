"""A token that any candidate has ended stays ended, whichever model it had there."""

import pytest

from exactmerge.client.admin.backup import back_up, restore
from tests.client.federation import make_base
from tests.ops.tools import request


@pytest.mark.parametrize("between", ["take-over", "restore"])
def test_a_recovery_from_an_earlier_copy_revives_no_revoked_token(one_machine, tmp_path, between):
    scene = one_machine()
    admin, model = scene.admin, scene.model
    tokens = admin.add_sites(model, ["leaver", "stayer"])
    back_up(admin, tmp_path / "saved")
    tokens["leaver"] = admin.rotate_token(model, "leaver")
    copy = scene.copy_ledger("before.db")
    if between == "restore":
        admin.delete_model(model, admin.model_status(model).id)
        restore(admin, tmp_path / "saved")
    else:
        admin.create_model(model := "heir", base=make_base(tmp_path / "heir", 16))
        admin.take_over_sites(model, scene.model)
    admin.revoke_token(model, "leaver")
    scene.choose_copy(copy)
    scene.unlock()
    assert [request(scene.urls[0], "GET", "/v1/me", token).status for token in tokens.values()] == [401, 200]
