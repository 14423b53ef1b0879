import json
import stat

import pytest
from msgspec.structs import force_setattr

from exactmerge import Admin, ExactMergeError, Refused, Site, Unavailable
from exactmerge.client.admin import backup
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore, verify
from tests.client.federation import Federation, contents
from tests.ops.tools import logs_of, until
from tests.test_unseen_files import failing


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16)


def admin_of(cluster):
    return Admin([node.url for node in cluster.nodes], cluster.admin_token, ca=cluster.ca)


def push(federation, *names):
    for name in names:
        site = federation.site(name)
        site.push(federation.train(site.pull(rank=4)), examples=len(name))


def test_a_restored_cluster_has_the_same_hashes_and_finishes_the_open_round(federation, start_cluster, command):
    model, folder = federation.model, federation.folder / "backup"
    federation.advance(3)
    federation.admin.pin(model, 1)
    federation.site("gone")
    federation.admin.revoke_token(model, "gone")
    push(federation, "zz", "a", "mmm")
    taken = command(federation.cluster, "backup", "--out", folder, "--json")
    assert stat.S_IMODE(folder.stat().st_mode) == 0o700
    assert "Nothing is wrong" in command(None, "restore", "--from", folder, "--check")

    cluster = start_cluster(nodes=3, ledger="etcd", tls=True)
    admin = admin_of(cluster)
    assert command(cluster, "restore", "--from", folder, "--json")["manifests"] == taken["manifests"]
    assert command(cluster, "restore", "--from", folder, "--json")["moved_bytes"] == 0

    def versions(of):
        return [(item.version, item.manifest, item.pinned) for item in of.model_status(model).versions]

    assert versions(admin) == versions(federation.admin)
    assert admin.sites(model) == federation.admin.sites(model)
    assert admin.log()[:-1] == federation.admin.log()
    with pytest.raises(Refused):
        Site(cluster.url, federation.tokens["gone"], ca=cluster.ca).whoami()
    assert federation.close() == admin.close_round(model, wait=True, timeout=120)
    assert versions(admin) == versions(federation.admin)
    assert audit(admin, model).verdict == "passed"
    site = Site(cluster.url, federation.tokens["a"], federation.folder / "a", ca=cluster.ca)
    assert site.push(federation.train(site.pull(rank=4)), examples=1).round == 5
    admin.export(model, federation.folder / "restored")
    assert (
        len({contents(out)["model.safetensors"] for out in (federation.folder / "restored", federation.export())}) == 1
    )
    until(lambda: not admin.status().blobs_short_of_copies, "every copy")
    assert "Traceback" not in logs_of(cluster)


def test_a_later_backup_copies_only_what_is_new_or_damaged_and_drops_merged_uploads(federation):
    folder = federation.folder / "backup"
    push(federation, "a")
    upload = federation.admin.sites(federation.model)[0].receipt.upload
    first = back_up(federation.admin, folder)
    assert first.moved_bytes == first.bytes
    assert list(folder.glob(f"blobs/*.{upload}"))
    assert back_up(federation.admin, folder).moved_bytes == 0
    federation.close()
    second = back_up(federation.admin, folder)
    assert 0 < second.moved_bytes < second.bytes
    assert not list(folder.glob(f"blobs/*.{upload}"))

    victim = max(folder.glob("blobs/*"), key=lambda path: path.stat().st_size)
    victim.write_bytes(victim.read_bytes()[:-9] + b"corrupted")
    with pytest.raises(Refused, match=victim.name):
        verify(folder)
    assert back_up(federation.admin, folder).moved_bytes == victim.stat().st_size
    assert verify(folder).versions == {federation.model: 1}


def test_a_version_that_expires_during_the_backup_is_left_out(federation, monkeypatch):
    federation.admin.set_policy(federation.model, keep_versions=1, keep_uploads=0)
    federation.advance()
    need_space = backup.files.need_space

    def rounds_go_on(folder, size, job):
        if job == "the backup":
            monkeypatch.setattr(backup.files, "need_space", need_space)
            federation.advance()
            until(lambda: federation.admin.latest(federation.model).kept == [0, 2], "version 1 to expire")

    monkeypatch.setattr(backup.files, "need_space", rounds_go_on)
    back_up(federation.admin, federation.folder / "backup")
    assert verify(federation.folder / "backup").versions == {federation.model: 2}


@pytest.mark.parametrize("then", ["the same backup", "a newer backup", "a new model"])
def test_after_a_restore_that_was_cut(federation, start_cluster, monkeypatch, then):
    model, folder, cluster = federation.model, federation.folder / "backup", start_cluster(nodes=3)
    admin, send = admin_of(cluster), backup._send
    federation.advance()
    push(federation, "a")
    back_up(federation.admin, folder)

    async def half(transport, folder, model, blobs, progress):
        await send(transport, folder, model, blobs[::2], progress)

    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="run the restore again"):
        patch.setattr(backup, "_send", half)
        restore(Admin(cluster.url, cluster.admin_token, patience_s=0.1), folder)
    with pytest.raises(Refused):
        admin.latest(model)

    if then == "a new model":
        status = admin.create_model(model, federation.base)
        assert (status.version, status.accepted, status.sites, len(status.versions)) == (0, 0, 0, 1)
    else:
        if then == "a newer backup":
            push(federation, "b")
            back_up(federation.admin, folder)
        restored = restore(admin, folder)
        assert (restored.moved_bytes < restored.bytes) == (then == "the same backup")
        assert admin.close_round(model, wait=True, timeout=120) == federation.close()
        assert admin.latest(model).manifest == federation.admin.latest(model).manifest
    until(lambda: not admin.status().blobs_short_of_copies, "every copy")
    assert "Traceback" not in logs_of(cluster)


def test_nothing_is_overwritten(federation, start_cluster):
    folder, other = federation.folder / "backup", admin_of(start_cluster(nodes=1))
    back_up(federation.admin, folder)
    with pytest.raises(Refused, match="which this cluster lacks"):
        back_up(other, folder)
    with pytest.raises(Refused, match="holds other files"):
        back_up(federation.admin, federation.base)
    other.create_model(federation.model, federation.base)
    with pytest.raises(Refused, match="already has another model"):
        restore(other, folder)
    assert verify(folder).versions == {federation.model: 0}

    index = (folder / "backup.json").read_text()
    (folder / "backup.json").write_text(index.replace('"min_sites":1', '"min_sites":2'))
    with pytest.raises(Refused, match="does not match its hash"):
        verify(folder)
    (folder / "backup.json").write_text(json.dumps(json.loads(index) | {"format": 2}))
    with pytest.raises(Refused, match="upgrade exactmerge"):
        verify(folder)


def test_a_restore_whose_model_the_nodes_refuse_leaves_no_line_in_the_log(federation, start_cluster, monkeypatch):
    folder, other = federation.folder / "backup", admin_of(start_cluster(nodes=1))
    back_up(federation.admin, folder)
    saved = backup._read_index(folder)
    force_setattr(saved.models[0], "format", saved.models[0].NEWEST + 1)
    monkeypatch.setattr(backup, "_read_index", lambda _: saved)
    with pytest.raises(Refused, match="upgrade exactmerge"):
        restore(other, folder)
    assert saved.log and not other.log()


def test_an_index_that_cannot_be_looked_at_is_not_taken_for_none(federation):
    folder = federation.folder / "backup"
    back_up(federation.admin, folder)
    with failing("stat", folder / "backup.json"), pytest.raises(ExactMergeError, match="Input/output"):
        back_up(federation.admin, folder)
