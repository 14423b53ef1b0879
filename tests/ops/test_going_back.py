"""Backups, restores and older ledgers never lose or revive anything without a word."""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from exactmerge import Refused, Unavailable
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up
from exactmerge.deploy.local import down, up
from exactmerge.formats.documents import decode
from exactmerge.rounds.backup import Backup
from tests.client.federation import Federation, contents
from tests.ops.test_backup import replace_with_backup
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
