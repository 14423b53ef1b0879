"""Named admins and the log through recoveries."""

import pytest

from exactmerge import Admin, Refused


def test_one_that_may_have_lost_a_revocation_ends_every_admins_token_and_the_log_goes_on(one_machine):
    scene = one_machine()
    tokens = {name: scene.admin.add_admin(name, "owner") for name in ("leaver", "stayer")}
    head, copy = scene.admin.verify_log().head, scene.copy_ledger("before.db")
    scene.admin.revoke_admin("leaver")
    scene.choose_copy(copy)
    for token in tokens.values():
        with pytest.raises(Refused, match="revoked"):
            Admin(scene.urls, token).whoami()
    stayer = Admin(scene.urls, scene.admin.rotate_admin("stayer"))
    assert stayer.verify_log(head)
    assert [line.action for line in stayer.log() if line.actor == "(recovery)"] == [*["revoke_admin"] * 2, "recover"]
