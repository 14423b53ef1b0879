import json
import stat

import pytest
from msgspec.structs import force_setattr

from exactmerge import Admin, ExactMergeError, Refused, Site, Unavailable
from exactmerge.client import files
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, prune, restore, restoring, snapshots, verify
from tests.client.federation import Federation, contents
from tests.client.roles import as_auditor, auditor
from tests.common.unseen_files import failing
from tests.ops.common.backup import admin_of, push, replace_with_backup
from tests.ops.tools import logs_of, recorded_sites, until


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16)


def test_a_restored_cluster_has_the_same_hashes_and_finishes_the_open_round(federation, start_cluster, command):
    model, folder = federation.model, federation.folder / "backup"
    federation.advance(3)
    federation.admin.pin(model, 1)
    federation.site("gone")
    federation.admin.revoke_token(model, "gone")
    push(federation, "zz", "a", "mmm")
    logged = [line.hash for line in federation.admin.log()]
    taken = command(federation.cluster, "backup", "--out", folder, "--json", *as_auditor(federation.admin))
    assert stat.S_IMODE(folder.stat().st_mode) == 0o700
    assert "Nothing is wrong" in command(None, "restore", "--from", folder, "--check")

    cluster = start_cluster(nodes=3, ledger="etcd", tls=True)
    admin = admin_of(cluster)
    assert (
        command(cluster, "restore", "--accept-exposure", "--from", folder, "--json")["manifests"] == taken["manifests"]
    )
    assert command(cluster, "restore", "--accept-exposure", "--from", folder, "--json")["moved_bytes"] == 0

    def versions(of):
        return [(item.version, item.manifest, item.pinned) for item in of.model_status(model).versions]

    assert versions(admin) == versions(federation.admin)
    assert len(logged) > 8 and [line.hash for line in admin.log() if line.hash in logged] == logged
    assert admin.verify_log().lines > len(logged)
    with pytest.raises(ExactMergeError, match="all hashes hold"):
        admin.verify_log(logged[-1])
    admin.confirm_sites(model)
    assert recorded_sites(admin, model) == recorded_sites(federation.admin, model)
    with pytest.raises(Refused):
        Site(cluster.url, federation.tokens["gone"], ca=cluster.ca).whoami()
    assert federation.close() == admin.close_round(model, wait=True, timeout=120)
    assert versions(admin) == versions(federation.admin)
    assert audit(auditor(admin), model).verdict == "passed"
    site = Site(cluster.url, federation.tokens["a"], federation.folder / "a", ca=cluster.ca)
    assert site.push(federation.train(site.pull(rank=4)), examples=1).round == 5
    admin.export(model, federation.folder / "restored")
    assert (
        len({contents(out)["model.safetensors"] for out in (federation.folder / "restored", federation.export())}) == 1
    )
    until(lambda: not admin.status().blobs_short_of_copies, "every copy")
    assert "Traceback" not in logs_of(cluster)


def test_sites_are_locked_after_a_restore_on_empty_disks_until_the_admin_confirms(federation, start_cluster, command):
    model, folder, cluster = federation.model, federation.folder / "backup", start_cluster(nodes=1)
    for name in ("known", "unknown", "kept"):
        federation.site(name)
    trained = federation.train(federation.site("kept").pull(rank=4))
    first = back_up(auditor(federation.admin), folder).snapshot
    federation.admin.revoke_token(model, "known")
    back_up(auditor(federation.admin), folder)
    federation.admin.revoke_token(model, "unknown")

    def pull(name, code):
        options = ("--out", federation.folder / name, "--patience", "0.1s", "--token", federation.tokens[name])
        return command(cluster, "pull", *options, code=code)

    way_out = f"exactmerge site confirm {model}"
    assert way_out in command(cluster, "restore", "--from", folder, "--snapshot", first)
    assert way_out in command(cluster, "status")
    assert way_out in pull("unknown", 4) and way_out in pull("kept", 4)
    command(cluster, "site", "confirm", model, "--patience", "0.1s", "--token", federation.tokens["kept"], code=4)
    kept = Site(cluster.url, federation.tokens["kept"], federation.folder / "kept", patience_s=1)
    with pytest.raises(Unavailable, match=way_out):
        kept.push(trained, examples=1)
    assert not admin_of(cluster).model_status(model).accepted
    command(cluster, "site", "revoke", model, "unknown")
    assert command(cluster, "site", "confirm", model, "--json")["sites"] == 1
    assert way_out not in command(cluster, "status")
    assert kept.push(trained, examples=1).round == 1
    pull("known", 3), pull("unknown", 3), pull("kept", 0)


def test_a_later_backup_copies_only_what_is_new(federation):
    folder = federation.folder / "backup"
    push(federation, "a")
    first = back_up(auditor(federation.admin), folder)
    assert first.moved_bytes == first.bytes
    assert back_up(auditor(federation.admin), folder).moved_bytes == 0
    federation.close()
    second = back_up(auditor(federation.admin), folder)
    assert 0 < second.moved_bytes < second.bytes


def test_each_snapshot_can_be_restored_until_it_is_pruned(federation, command):
    cluster, model, folder = federation.cluster, federation.model, federation.folder / "backup"
    push(federation, "a")
    upload = federation.admin.sites(model)[0].receipt.upload
    back_up(auditor(federation.admin), folder)
    federation.close()
    back_up(auditor(federation.admin), folder)
    first, second = command(None, "snapshot", "list", "--from", folder, "--json")
    assert [(each["versions"][model], each["newest"]) for each in (first, second)] == [(0, False), (1, True)]
    federation.admin.delete_model(model, federation.admin.model_status(model).id)
    assert "no snapshot 'x'" in command(cluster, "restore", "--from", folder, "--snapshot", "x", code=3)
    command(cluster, "restore", "--from", folder, "--snapshot", first["id"])
    status = admin_of(cluster).model_status(model)
    assert (status.version, status.accepted, status.lost, status.locked) == (0, 1, [], False)

    command(None, "snapshot", "prune", "--from", folder, "--keep", 0, code=3)
    command(None, "snapshot", "prune", "--from", folder, "--drop", first["id"], "--drop", "../backup", code=3)
    assert command(None, "snapshot", "prune", "--from", folder, "--keep", 1, "--json")["dropped"] == [first["id"]]
    assert not list(folder.glob(f"blobs/*.{upload}"))
    assert second["id"] in command(None, "snapshot", "verify", "--from", folder)


@pytest.mark.parametrize("url", ["gs://bucket/x", "https://example.org/x", "file:///x"])
def test_a_url_is_not_taken_for_a_folder(cluster, command, tmp_path, monkeypatch, url):
    monkeypatch.chdir(tmp_path)
    before = set(tmp_path.iterdir())
    assert "is a URL" in command(cluster, "backup", "--out", url, code=3)
    assert "is a URL" in command(cluster, "restore", "--from", url, code=3)
    assert set(tmp_path.iterdir()) == before


def test_a_version_that_expires_during_the_backup_is_left_out(federation, monkeypatch):
    federation.admin.set_policy(federation.model, keep_versions=1, keep_uploads=0)
    federation.advance()
    need_space = files.need_space

    def rounds_go_on(folder, size, job):
        if job == "the backup":
            monkeypatch.setattr(files, "need_space", need_space)
            federation.advance()
            until(lambda: federation.admin.latest(federation.model).kept == [0, 2], "version 1 to expire")

    monkeypatch.setattr(files, "need_space", rounds_go_on)
    back_up(auditor(federation.admin), federation.folder / "backup")
    assert verify(federation.folder / "backup").versions == {federation.model: 2}


@pytest.mark.parametrize("then", ["the same backup", "a newer backup", "a new model"])
def test_after_a_restore_that_was_cut(federation, start_cluster, monkeypatch, then):
    model, folder, cluster = federation.model, federation.folder / "backup", start_cluster(nodes=3)
    admin, send = admin_of(cluster), restoring._send
    federation.advance()
    push(federation, "a")
    back_up(auditor(federation.admin), folder)

    async def half(transport, folder, model, blobs, progress):
        await send(transport, folder, model, blobs[::2], progress)

    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="run the restore again"):
        patch.setattr(restoring, "_send", half)
        restore(Admin(cluster.url, cluster.admin_token, patience_s=0.1), folder, accept_exposure=True)
    with pytest.raises(Refused):
        admin.latest(model)

    if then == "a new model":
        status = admin.create_model(model, federation.base)
        assert (status.version, status.accepted, status.sites, len(status.versions)) == (0, 0, 0, 1)
    else:
        if then == "a newer backup":
            push(federation, "b")
            back_up(auditor(federation.admin), folder)
        restored = restore(admin, folder, accept_exposure=True)
        assert (restored.moved_bytes < restored.bytes) == (then == "the same backup")
        assert admin.close_round(model, wait=True, timeout=120) == federation.close()
        assert admin.latest(model).manifest == federation.admin.latest(model).manifest
    until(lambda: not admin.status().blobs_short_of_copies, "every copy")
    assert "Traceback" not in logs_of(cluster)


def test_nothing_is_overwritten(federation, start_cluster):
    folder, other = federation.folder / "backup", admin_of(start_cluster(nodes=1))
    taken = back_up(auditor(federation.admin), folder)
    back_up(other, folder)  # A nightly job meets the empty cluster that is to be restored.
    assert taken.snapshot in prune(folder, keep=1).kept
    with pytest.raises(Refused, match="holds other files"):
        back_up(auditor(federation.admin), federation.base)
    other.create_model(federation.model, federation.base)
    with pytest.raises(Refused, match="already has another model"):
        restore(other, folder)
    assert verify(folder).versions == {federation.model: 0}


def test_a_snapshot_that_cannot_be_read_is_never_passed_over_and_stops_no_other(federation):
    folder = federation.folder / "backup"
    good = back_up(auditor(federation.admin), folder).snapshot
    federation.advance()
    bad = back_up(auditor(federation.admin), folder).snapshot
    text = (path := folder / f"snapshots/{bad}.json").read_text()
    for spoilt, cause in (
        (text.replace('"min_sites":1', '"min_sites":2'), "does not match its hash"),
        (json.dumps(json.loads(text) | {"format": 2}), "upgrade exactmerge"),
    ):
        path.write_text(spoilt)
        for job in (verify, lambda _: restore(federation.admin, folder), lambda _: prune(folder, keep=1)):
            with pytest.raises(Refused, match=cause):
                job(folder)
    last = back_up(auditor(federation.admin), folder).snapshot
    replace_with_backup(federation, folder, good)
    assert prune(folder, drop=[bad]).kept == [each.id for each in snapshots(folder)] == [good, last]
    (folder / "backup.json").write_text('{"format": 3}')
    with pytest.raises(Refused, match="upgrade exactmerge"):
        back_up(auditor(federation.admin), folder)


def test_a_restore_whose_model_the_nodes_refuse_leaves_none_of_its_lines_in_the_log(
    federation, start_cluster, monkeypatch
):
    folder, other = federation.folder / "backup", admin_of(start_cluster(nodes=1))
    back_up(auditor(federation.admin), folder)
    ((_, saved),) = snapshots(folder)
    force_setattr(saved.models[0], "format", saved.models[0].NEWEST + 1)
    monkeypatch.setattr(restoring, "_with_later_sites", lambda *_: saved.models)
    monkeypatch.setattr(restoring, "replace", lambda model, **_: model)  # which would check the format here
    with pytest.raises(Refused, match="upgrade exactmerge"):
        restore(other, folder)
    assert saved.log and not [
        line for line in other.log() if line.action not in ("read_facts", "refused", "without_quorum")
    ]


def test_an_index_that_cannot_be_looked_at_is_not_taken_for_none(federation):
    folder = federation.folder / "backup"
    back_up(auditor(federation.admin), folder)
    with failing("stat", folder / "backup.json"), pytest.raises(ExactMergeError, match="Input/output"):
        back_up(auditor(federation.admin), folder)
