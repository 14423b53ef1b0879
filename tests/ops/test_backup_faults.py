"""A backup saves all that it can, destroys nothing, and gets over faults of its own folder."""

import errno
from pathlib import Path

import pytest

from exactmerge import Admin, Refused, Unavailable
from exactmerge.client.admin import backup
from exactmerge.client.admin.backup import back_up, restore, verify
from exactmerge.rounds.backup import Backup
from tests.client.federation import Federation
from tests.ops.test_backup import admin_of, push
from tests.ops.test_going_back import replace_with_backup


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16)


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "backup"


def spoil(path):
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


def copies(federation, pattern):
    return sorted(Path(federation.cluster.dir).glob(f"node*/data/blobs/{pattern}"), key=lambda p: p.stat().st_size)


def hasty(federation):
    return Admin(federation.urls, federation.cluster.admin_token, patience_s=1)


def test_an_upload_that_no_version_has_is_not_deleted_once_its_round_is_over(federation, folder):
    push(federation, "a")
    federation.site("b")
    back_up(federation.admin, federation.folder / "early")
    push(federation, "b")
    back_up(federation.admin, folder)
    replace_with_backup(federation, federation.folder / "early")
    federation.close()
    with pytest.raises(Refused, match="an upload of site 'b'"):
        back_up(federation.admin, folder)
    assert verify(folder).versions == {federation.model: 0}


def test_a_revoked_token_stays_dead_when_its_model_is_restored_in_place(federation, folder, caplog):
    gone, kept = federation.site("gone"), federation.site("kept")
    back_up(federation.admin, folder)
    federation.admin.revoke_token(federation.model, "gone")
    replace_with_backup(federation, folder)
    with pytest.raises(Refused):
        gone.whoami()
    assert kept.whoami() and "stay dead" in caplog.text
    back_up(federation.admin, folder)


def test_a_restore_adds_no_log_lines_of_a_model_that_it_leaves_alone(federation, folder, start_cluster):
    admin, other = federation.admin, admin_of(start_cluster(nodes=1))
    back_up(admin, federation.folder / "early")
    admin.create_model("spare", federation.base)
    admin.set_policy(federation.model, hold=True)
    back_up(admin, folder)
    restore(other, federation.folder / "early")
    assert restore(other, folder).restored == ("spare",)
    with pytest.raises(Refused, match="another hold"):
        back_up(other, folder)


def test_a_faulty_snapshot_does_not_replace_the_last_backup(federation, folder, monkeypatch):
    federation.advance()
    back_up(federation.admin, folder)
    get = federation.admin.transport.get

    async def without_version_0(path, kind):
        found = await get(path, kind)
        if kind is Backup:
            del found.models[0].versions[0]
        return found

    monkeypatch.setattr(federation.admin.transport, "get", without_version_0)
    with pytest.raises(Refused, match="not complete"):
        back_up(federation.admin, folder)
    assert verify(folder).versions == {federation.model: 1}


def test_all_else_is_saved_if_an_upload_is_lost_during_the_run_or_in_both_places(federation, folder):
    push(federation, "a")
    back_up(federation.admin, folder)
    push(federation, "b", "c")
    a, b, _ = (site.receipt.upload for site in federation.admin.sites(federation.model))
    for path in (*copies(federation, f"*.{a}"), *folder.glob(f"blobs/*.{a}"), *copies(federation, f"*.{b}")):
        spoil(path)
    assert back_up(hasty(federation), folder).lost == {federation.model: ["a", "b"]}
    assert verify(folder).lost == {federation.model: ["a", "b"]}
    assert list(backup._read_index(folder).models[0].uploads) == ["a", "b", "c"]


@pytest.mark.parametrize("version", [1, 2])
def test_a_lost_version_does_not_keep_the_rest_from_being_saved(federation, folder, version):
    admin, model = federation.admin, federation.model
    push(federation, "a")
    back_up(admin, folder)
    admin.rotate_token(model, "a")
    federation.advance(2)
    admin.create_model("spare", federation.base)
    (saved,) = (saved for saved in admin.run(admin.transport.get("/v1/backup", Backup)).models if saved.name == model)
    spoil(*copies(federation, f"*.{saved.versions[version].blob}"))
    for _ in range(2):
        with pytest.raises(Unavailable, match=f"lacks version {version} of model {model}"):
            back_up(hasty(federation), folder)
        assert verify(folder).versions == {model: 2 if version == 1 else 0, "spare": 0}


def test_what_a_cut_run_left_is_deleted_before_room_is_asked_for(federation, folder, monkeypatch):
    back_up(federation.admin, folder)
    held, left = set(folder.glob("blobs/*")), [folder / "blobs" / name for name in ("0.draft", f"a.1.{'0' * 64}")]
    for path in left:
        path.write_bytes(b"left")
    found = []
    monkeypatch.setattr(backup.files, "need_space", lambda *_: found.append(set(folder.glob("blobs/*"))))
    back_up(federation.admin, folder)
    assert found == [held]


def test_a_file_with_a_bad_sector_is_fetched_again(federation, folder, monkeypatch):
    back_up(federation.admin, folder)
    victim, open_path = next(folder.glob("blobs/*")), Path.open

    def failing(path, *args, **options):
        if path == victim:
            raise OSError(errno.EIO, "Input/output error")
        return open_path(path, *args, **options)

    monkeypatch.setattr(Path, "open", failing)
    assert back_up(federation.admin, folder).moved_bytes == victim.stat().st_size


@pytest.mark.parametrize("reader", ["check", "restore"])
def test_a_backup_waits_for_whoever_reads_the_folder(federation, folder, monkeypatch, reader):
    back_up(federation.admin, folder)
    check_blobs, tried = backup._check_blobs, []

    def meanwhile(*args):
        with pytest.raises(BlockingIOError), backup.files.locked(folder / backup.LOCK, wait=False):
            pass
        tried.append(check_blobs(*args))

    monkeypatch.setattr(backup, "_check_blobs", meanwhile)
    verify(folder) if reader == "check" else restore(federation.admin, folder)
    assert tried
