"""Backups, restores and older ledgers never lose or revive anything without a word."""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from exactmerge import Refused, Unavailable
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore, verify
from exactmerge.deploy.local import down, up
from exactmerge.formats.documents import decode
from exactmerge.rounds.backup import Backup
from tests.client.federation import Federation, contents
from tests.ops.test_backup import admin_of, push
from tests.ops.tools import logs_of, until


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16, min_sites=1)


def copy_ledger(federation):
    ledger = Path(federation.cluster.dir, "ledger/ledger.db")
    with closing(sqlite3.connect(ledger)) as source, closing(sqlite3.connect(federation.folder / "copy.db")) as copy:
        source.backup(copy)


def put_ledger_back(federation):
    """Once every node has noted how things stand."""
    cluster, admin = federation.cluster, federation.admin

    def facts(models):
        return [(model.round.number, model.versions, model.sites) for model in models]

    def noted(node):
        path = Path(node.dir, "data/models.json")
        return path.exists() and facts(decode(path.read_bytes().split(b"\n")[0], Backup, "it").models)

    def is_noted():
        now = facts(admin.run(admin.transport.get("/v1/backup", Backup)).models)
        witness = Path(cluster.nodes[0].dir, "data/witness.json").read_text()
        return all(noted(node) == now for node in cluster.nodes) and admin.log()[-1].action in witness

    until(is_noted, "the nodes' notes")
    down(cluster.dir)
    for path in Path(cluster.dir, "ledger").glob("ledger.db*"):
        path.unlink()
    shutil.copy(federation.folder / "copy.db", Path(cluster.dir, "ledger/ledger.db"))


def replace_with_backup(federation, folder):
    federation.admin.delete_model(federation.model, federation.admin.model_status(federation.model).id)
    restore(federation.admin, folder)
    shutil.rmtree(federation.folder / "other", ignore_errors=True)
    federation.admin = admin_of(federation.cluster)


def test_a_backup_keeps_an_upload_that_the_cluster_lost_and_fails_for_one_that_it_never_had(
    federation, start_cluster, command
):
    folder, node = federation.folder / "backup", federation.cluster.nodes[0]
    push(federation, "a")
    back_up(federation.admin, folder)
    push(federation, "b")
    down(federation.cluster.dir)
    for upload in Path(node.dir, "data/blobs").glob("*.1.*"):
        upload.unlink()
    up(federation.cluster.dir)
    assert federation.admin.model_status(federation.model).lost == ["a", "b"]
    assert command(federation.cluster, "backup", "--out", folder, "--json", code=4)["lost"] == {federation.model: ["b"]}
    other = admin_of(start_cluster(nodes=1))
    restore(other, folder)
    assert other.model_status(federation.model).lost == ["b"]


def test_a_deleted_model_stays_in_the_backup_and_is_restored_beside_one_that_has_moved_on(federation, command):
    cluster, admin, folder = federation.cluster, federation.admin, federation.folder / "backup"
    admin.set_policy(federation.model, keep_versions=1, keep_uploads=0)
    federation.advance()
    spare = admin.create_model("spare", federation.base)
    back_up(admin, folder)
    admin.delete_model("spare", spare.id)
    federation.advance(2)
    until(lambda: 1 not in admin.latest(federation.model).kept, "version 1 to expire")
    assert restore(admin, folder).restored == ("spare",)
    assert "Nothing was restored" in command(cluster, "restore", "--from", folder)

    admin.delete_model("spare", spare.id)
    for _ in range(2):
        assert spare.id in command(cluster, "backup", "--out", folder)
    assert restore(admin, folder).restored == ()
    with pytest.raises(Refused, match="no deleted model"):
        back_up(admin, folder, forget=[admin.model_status(federation.model).id])
    with pytest.raises(Refused, match="has no model 'spar'"):
        restore(admin, folder, ["spar"])
    assert "Restored spare" in command(cluster, "restore", "--from", folder, "--model", "spare")
    assert admin.latest("spare").manifest == spare.versions[0].manifest
    assert back_up(admin, folder).versions == {federation.model: 3, "spare": 0}


@pytest.mark.parametrize("since", ["an upload", "the end of a token", "version 1"])
def test_a_cluster_that_went_back_does_not_overwrite_a_newer_backup(federation, since):
    older, newer = federation.folder / "older", federation.folder / "newer"
    federation.admin.set_policy(federation.model, keep_versions=1, keep_uploads=0)
    federation.site("a"), federation.site("other")
    back_up(federation.admin, older)
    if since == "the end of a token":
        federation.admin.rotate_token(federation.model, "a")
    else:
        push(federation, "a")
    if since == "version 1":
        federation.close()
    back_up(federation.admin, newer)
    held = (newer / "backup.json").read_bytes()
    replace_with_backup(federation, older)
    if since == "version 1":  # It is made anew, and let go, so no hash is left to compare.
        federation.advance(2)
        until(lambda: 1 not in federation.admin.latest(federation.model).kept, "version 1 to expire")
    with pytest.raises(Refused, match=f"holds {since}"):
        back_up(federation.admin, newer)
    assert (newer / "backup.json").read_bytes() == held and verify(newer)
    federation.admin.rotate_token(federation.model, "a")
    back_up(federation.admin, older)


def test_another_history_that_has_gone_further_is_not_taken_for_a_backups_own(federation):
    older, own, further = (federation.folder / name for name in ("older", "own", "further"))
    federation.admin.set_policy(federation.model, keep_versions=1, keep_uploads=0)
    federation.site("other")
    back_up(federation.admin, older)
    federation.advance(2)
    until(lambda: 1 not in federation.admin.latest(federation.model).kept, "version 1 to expire")
    back_up(federation.admin, further)
    replace_with_backup(federation, older)
    federation.advance()
    back_up(federation.admin, own)
    replace_with_backup(federation, further)
    with pytest.raises(Refused, match="holds version 1"):
        back_up(federation.admin, own)
    with pytest.raises(Refused, match="without the backup's version 1"):
        restore(federation.admin, own)
    assert restore(federation.admin, older).restored == ()


def test_a_ledger_from_before_a_revocation_is_refused_and_once_accepted_still_shuts_the_token_out(federation):
    sites = {name: federation.site(name) for name in ("revoked", "rotated", "kept")}
    copy_ledger(federation)
    federation.admin.rotate_token(federation.model, "rotated")
    federation.admin.revoke_token(federation.model, "revoked")
    back_up(federation.admin, federation.folder / "backup")
    put_ledger_back(federation)
    with pytest.raises(Unavailable, match="lacks the admin's action revoke_token"):
        up(federation.cluster.dir)
    up(federation.cluster.dir, accept_ledger=True)
    assert sites.pop("kept").whoami()
    for site in sites.values():
        with pytest.raises(Refused):
            site.whoami()
    with pytest.raises(Refused, match="holds the admin's action"):
        back_up(federation.admin, federation.folder / "backup")


def test_a_ledger_older_than_the_kept_versions_resumes_from_the_newest(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=3), tmp_path, min_sites=1, keep_versions=2, keep_uploads=0)
    admin, model, site = federation.admin, federation.model, federation.site("other")
    federation.advance()
    copy_ledger(federation)
    federation.advance()
    admin.pin(model, 2)
    federation.advance(3)
    until(lambda: not list(Path(federation.cluster.dir).glob("node*/data/blobs/*.[13].*")), "versions to be erased")
    before, exported = site.latest(), contents(federation.export())["model.safetensors"]
    put_ledger_back(federation)
    up(federation.cluster.dir, accept_ledger=True)
    after = site.latest()
    assert (after.manifest, after.receipt, after.kept) == (before.manifest, before.receipt, [0, 2, 4, 5])
    assert contents(federation.export())["model.safetensors"] == exported
    admin.set_policy(model, keep_uploads=1)  # Or the audit would race their deletion.
    federation.advance()
    assert audit(admin, model).verdict == "passed"
    until(lambda: not admin.status().blobs_short_of_copies, "every copy")
    assert "Traceback" not in logs_of(federation.cluster)


def test_a_site_is_never_given_other_weights_under_a_number_that_it_has_seen(federation, caplog):
    folder, sites = federation.folder / "backup", [federation.site(name) for name in "abc"]
    federation.advance()
    back_up(federation.admin, folder)
    federation.advance()
    held = [contents(site.pull(rank=4).adapter) for site in sites]
    replace_with_backup(federation, folder)
    federation.advance()
    for attempt in (sites[0].latest, sites[0].pull, sites[0].fetch):
        with pytest.raises(Refused) as refusal:
            attempt()
        assert refusal.value.code == "restored"
    assert contents(sites[0].workspace.adapter) == held[0]
    for site in sites[1:]:
        federation.advance()
        caplog.clear()
        start, fresh = site.pull(rank=4), federation.site(site.name, folder=f"new-{site.name}").pull(rank=4)
        assert "does not build on the version 2" in caplog.text
        assert contents(start.base) == contents(fresh.base)


def test_a_site_is_told_of_a_restore_that_undid_its_version_however_long_ago(federation, caplog):
    admin, folder = federation.admin, federation.folder / "backup"
    admin.set_policy(federation.model, keep_versions=1, keep_uploads=0)
    before, undone, after = (federation.site(name) for name in "abc")
    federation.advance()
    back_up(admin, folder)
    before.latest()
    federation.advance()
    undone.latest()
    replace_with_backup(federation, folder)
    federation.advance()
    after.latest()
    federation.advance(3)
    until(lambda: not {1, 2} & set(federation.admin.latest(federation.model).kept), "versions to expire")
    for site in (before, undone, after, undone):
        site.latest()
    assert caplog.text.count("does not build on") == 1 and "does not build on the version 2" in caplog.text
    caplog.clear()
    federation.advance(3)
    for site in (before, undone, after):
        site.latest()
    assert "does not build on" not in caplog.text


def test_status_gives_the_way_out_when_no_disk_has_the_newest_version(federation):
    federation.advance()
    back_up(federation.admin, federation.folder / "backup")
    down(federation.cluster.dir)
    for blob in Path(federation.cluster.dir).glob("node*/data/blobs/*.1.*"):
        blob.unlink()
    up(federation.cluster.dir)
    assert "restore --model" in federation.admin.model_status(federation.model).waiting_for
    replace_with_backup(federation, federation.folder / "backup")
    federation.advance()
