"""Named admins, the log and erasures through recoveries."""

import itertools

import pytest

from exactmerge import Admin, Refused
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import restore
from exactmerge.client.admin.backup.taking import back_up, facts_of
from exactmerge.deploy.local import down, up
from exactmerge.recovery import sqlite
from exactmerge.rounds.state import books
from tests.client.federation import contents
from tests.client.roles import auditor
from tests.ops.tools import until
from tests.recovery.scenes import recover, running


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
    assert scene.admin.approve(scene.model, accept_exposure=True).sites == 1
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


@pytest.mark.parametrize("is_backup_later", [True, False])
def test_one_from_before_a_deletion_and_a_restore_keeps_its_scores_or_names_their_file(one_machine, is_backup_later):
    def volumes():
        return {str(blob) for blob, copies in sqlite.read(scene.ledger).blobs.items() if copies.kind == "records"}

    def score(count):
        before = volumes()
        for _ in range(count):
            site.report(0, {"loss": next(losses)}, 10)
        until(lambda: volumes() - before, "a volume to be written")

    scene, losses = one_machine(), itertools.count(1)
    site, backup = scene.site("a"), scene.folder / "backup"
    scene.site("b").report(0, {"loss": 0.5}, 10)
    back_up(scene.admin, backup)
    score(books.LOOSE_ROWS + 1)
    scores, copy = scene.admin.scores(scene.model), scene.copy_ledger()
    score(books.AT_ONCE + 1)
    if is_backup_later:
        back_up(scene.admin, backup)
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
    until(lambda: not scene.blobs(1), "its files to go")
    restore(scene.admin, backup, [scene.model])
    if not is_backup_later:  # The volume in its place then has other rows.
        score(books.LOOSE_ROWS + 1)
    assert ("own files" in str(scene.choose_copy(copy)["gave_up"])) != is_backup_later
    if is_backup_later:
        assert scene.admin.scores(scene.model) == scores
        assert not back_up(scene.admin, scene.folder / "another").gaps


def test_one_from_before_an_erasure_does_not_list_the_erased_upload_to_a_published_round_again(one_machine):
    scene = one_machine(keep_uploads=2)
    erased, kept = scene.push("leaver").upload, scene.push("stayer").upload
    scene.close()
    (path,) = scene.data().glob(f"blobs/*{erased}")
    data, copy = path.read_bytes(), scene.copy_ledger("before.db")
    scene.admin.erase_site(scene.model, "leaver")
    down(scene.cluster.dir)
    path.write_bytes(data)  # as on a node that was away meanwhile
    scene.choose_copy(copy)
    listed = {blob.hash for blob in sqlite.read(scene.copy_ledger()).blobs}
    assert kept in listed and erased not in listed
    until(lambda: not path.exists(), "the upload to go")
    assert "erased" in audit(auditor(scene.admin), scene.model, 1).not_recomputed
    scene.admin.erase_site(scene.model, "leaver")
    found = audit(auditor(scene.admin), scene.model, 1)
    assert "erased" in found.not_recomputed and not found.problems and not scene.admin.status().blobs_unreachable


@pytest.mark.parametrize("way_back", ["copy", "snapshot", "snapshot on a new cluster", "deletion", "namesake"])
def test_going_back_to_a_round_leaves_the_upload_of_a_site_that_was_erased_after_it_to_the_admin(
    one_machine, start_cluster, way_back
):
    scene = one_machine(keep_uploads=2)
    folder = scene.folder / "backup"
    if way_back == "namesake":
        scene.admin.add_site(scene.model, "leaver"), scene.admin.erase_site(scene.model, "leaver")
    scene.push("leaver"), scene.push("stayer")
    copy, name = scene.copy_ledger(), back_up(auditor(scene.admin), folder).snapshot
    scene.close()
    (scene.admin.revoke_token if way_back == "namesake" else scene.admin.erase_site)(scene.model, "leaver")
    if way_back == "copy":
        scene.choose_copy(copy)
    else:
        if "cluster" in way_back:
            back_up(scene.admin, folder)
            scene.admin = Admin((cluster := start_cluster(nodes=1)).url, cluster.admin_token)
        elif way_back == "deletion":
            scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
        else:
            scene.recover("--backup", folder, "--from", f"snapshot:{name}")
        restore(scene.admin, folder, snapshot=name)
    scene.admin.confirm_sites(scene.model)
    assert scene.admin.model_status(scene.model).missing.count("leaver") == (way_back != "namesake")
    assert not scene.close().published
    with pytest.raises(Refused, match="--accept-exposure"):
        scene.admin.approve(scene.model)
    assert scene.admin.approve(scene.model, accept_exposure=True).sites == 1 + (way_back == "namesake")


def test_a_held_version_that_comes_back_with_an_erased_sites_upload_is_given_up(one_machine):
    scene = one_machine(hold=True)
    scene.push("leaver"), scene.push("stayer"), scene.close()
    copy = scene.copy_ledger()
    scene.admin.approve(scene.model)
    scene.admin.erase_site(scene.model, "leaver")
    scene.choose_copy(copy)
    scene.unlock()
    assert scene.admin.model_status(scene.model).excluded == ("leaver",)
    with pytest.raises(Refused, match="--accept-exposure"):
        scene.admin.approve(scene.model)
    scene.admin.discard_round(scene.model)
    until(lambda: scene.admin.latest(scene.model).version, "the version")
    assert scene.admin.model_status(scene.model).versions[-1].sites == 0
    scene.admin.erase_site(scene.model, "leaver")


def test_one_from_before_a_restore_and_an_erasure_keeps_the_version_that_the_erased_site_was_in(one_machine):
    scene = one_machine(keep_uploads=2)
    erased = scene.push("leaver").upload
    scene.push("stayer"), scene.close()
    back_up(scene.admin, scene.folder / "backup")
    copy, before = scene.copy_ledger(), scene.state()
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
    restore(scene.admin, scene.folder / "backup")
    receipts = sqlite.read(copy).models[scene.model].versions[1].blob
    scene.admin.erase_site(scene.model, "leaver")
    until(lambda: not any(receipts in name for name in scene.blobs(1)), "the old receipts to go")
    assert "files" not in str(scene.choose_copy(copy)["gave_up"])
    assert scene.state()[:4] == before[:4]
    assert erased not in {blob.hash for blob in sqlite.read(scene.copy_ledger()).blobs}
    scene.unlock()
    scene.advance()
    assert not back_up(scene.admin, scene.folder / "later").gaps


def test_a_version_that_has_expired_since_a_copy_stays_if_a_node_that_may_have_it_does_not_answer(one_machine):
    scene = one_machine(nodes=3, keep_versions=3)
    scene.advance(3)
    until(lambda: {path.name for path in scene.data(2).glob("blobs/*.1.*")} == scene.blobs(1), "a third copy")
    copy, version = scene.copy_ledger(), contents(scene.export(version=1))["model.safetensors"]
    configs = [scene.data(number).parent / "node.toml" for number in range(2)]
    down(scene.cluster.dir)
    with running(scene.node(0)), running(scene.node(1)):
        scene.admin.set_policy(scene.model, keep_versions=2)
        until(lambda: not any(any(scene.data(n).glob("blobs/*.1.*")) for n in range(2)), "version 1 to expire")
    recover("--config", *configs, "--copy", copy, "--from", "copy:copy.db")
    up(scene.cluster.dir)
    assert list(scene.admin.latest(scene.model).kept) == [0, 1, 2, 3]
    assert contents(scene.export(version=1))["model.safetensors"] == version


def test_what_has_expired_since_a_copy_does_not_count_as_lost_after_a_recovery_from_it(one_machine):
    scene = one_machine(keep_versions=3, keep_uploads=2)
    scene.advance(3)
    copy, expiring = scene.copy_ledger(), scene.blobs(1)
    scene.advance()
    until(lambda: expiring and not scene.blobs(1), "version 1 to expire")
    assert f"version 1 of {scene.model}, which" in str(scene.choose_copy(copy)["gave_up"])
    assert list(scene.admin.latest(scene.model).kept) == [0, 2, 3]
    reader = auditor(scene.admin)
    older, newest = (audit(reader, scene.model, number) for number in (2, 3))
    assert older.not_recomputed and "erased" not in older.not_recomputed and not older.problems
    assert not (newest.not_recomputed or newest.problems or scene.admin.status().blobs_unreachable)


def test_nor_does_a_version_that_only_might_have_become_the_best(one_machine):
    def advance(*losses):
        for loss in losses:
            version = scene.push("a").round
            scene.close()
            scene.site("a").report(version, {"loss": loss}, 100)
            until(lambda version=version: scene.admin.model_status(scene.model).best == version, "its rank")

    scene = one_machine(keep_versions=3, best="loss")
    advance(0.9, 0.8, 0.7)
    copy = scene.copy_ledger()
    advance(0.6, 0.5)
    until(lambda: not scene.blobs(1), "version 1 to expire")
    scene.choose_copy(copy)
    assert 1 not in scene.admin.latest(scene.model).kept and scene.admin.model_status(scene.model).best == 3
    assert not back_up(scene.admin, scene.folder / "backup").gaps


def test_changes_that_an_erasure_has_moved_out_of_the_ledger_are_named_as_given_up(one_machine):
    scene = one_machine()
    scene.site("first"), scene.site("second"), scene.push("poisoned")
    scene.admin.erase_site(scene.model, "first")
    copy = scene.copy_ledger()
    scene.admin.exclude(scene.model, ["poisoned"])
    scene.admin.set_policy(scene.model, seal_uploads=True)
    scene.admin.erase_site(scene.model, "second")
    from_running_node = scene.candidates("--copy", copy)["copy:copy.db"]["gives_up"]
    from_folder = scene.choose_copy(copy)["gave_up"]
    for said in map(str, (from_running_node, from_folder, scene.recover("--prune", code=3)["message"])):
        assert "admin's exclude" in said and "seal_uploads" in said
        assert "create_model" not in said and "add_site" not in said and "admin's actions" not in said


def test_a_restore_after_one_keeps_a_token_that_was_rotated_at_a_later_heir_before_the_snapshot(one_machine):
    def delete(*models):
        for model in models:
            scene.admin.delete_model(model, scene.admin.model_status(model).id)

    scene = one_machine()
    model, folder = scene.model, scene.folder / "backup"
    scene.admin.add_site(model, "a")
    back_up(scene.admin, folder)
    delete(model)
    restore(scene.admin, folder, [model])
    scene.admin.rotate_token(model, "a")
    scene.admin.create_model("new", scene.base)
    scene.admin.take_over_sites("new", model)
    back_up(scene.admin, folder)
    scene.choose_copy(scene.copy_ledger())
    scene.admin.confirm_sites("new"), scene.unlock()
    scene.admin.take_over_sites(model, "new", accept_differences=True)
    delete("new", model)
    restore(scene.admin, folder, ["new"])
    assert [site.revoked for site in scene.admin.sites("new") if site.name == "a"] == [False]
