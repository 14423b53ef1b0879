"""Named admins, the log and erasures through recoveries."""

import pytest

from exactmerge import Admin, Refused
from exactmerge.client.admin.backup.taking import back_up, facts_of
from tests.ops.tools import until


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


def test_one_from_before_an_erasure_keeps_the_erased_upload_set_aside(one_machine):
    scene = one_machine(hold=True)
    scene.push("leaver"), scene.push("stayer"), scene.close()
    copy = scene.copy_ledger("before.db")
    scene.admin.erase_site(scene.model, "leaver")
    scene.choose_copy(copy)
    scene.unlock()
    assert scene.admin.site_history(scene.model, "leaver").set_aside == [1]
    scene.admin.set_policy(scene.model, hold=False)
    until(lambda: scene.admin.latest(scene.model).version, "the version")
    assert scene.admin.model_status(scene.model).versions[-1].sites == 1
    assert any("without the erased 'leaver'" in line.detail for line in scene.admin.log())
    scene.admin.erase_site(scene.model, "leaver")
    assert not any("leaver" in line.detail for line in scene.admin.log())


def test_one_from_an_older_copy_keeps_the_lines_and_versions_whose_files_were_written_anew(one_machine):
    def erase(site):
        """That moves all but the newest line of the log into its volume."""
        before = scene.blobs(1) | scene.blobs(2)
        scene.admin.erase_site(scene.model, site)
        listed = {str(blob) for blob in facts_of(scene.admin).sizes}
        until(lambda: (scene.blobs(1) | scene.blobs(2)) & before <= listed, "the earlier files to go")

    scene = one_machine()
    scene.push("first"), scene.push("second"), scene.push("stayer"), scene.close()
    erase("first")
    head, state, copy = scene.admin.verify_log().head, scene.state(), scene.copy_ledger("before.db")
    erase("second")
    assert "own files" not in str(scene.choose_copy(copy)["gave_up"])
    scene.unlock()
    assert scene.admin.verify_log(head) and scene.state()[:4] == state[:4]
    assert sum(line.action == "erase_site" for line in scene.admin.log()) == 1
    assert len(scene.admin.round_report(scene.model, 1).sites) == 3
    scene.admin.erase_site(scene.model, "second")
    scene.advance()
    assert not back_up(scene.admin, scene.folder / "backup").gaps and scene.admin.verify_log(head)
