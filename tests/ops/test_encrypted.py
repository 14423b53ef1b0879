"""Encrypted backups, in a folder. test_bucket.py restores a cluster from one."""

import secrets
import shutil

import pytest

from exactmerge.client.admin.backup import back_up, prune, restore, snapshots, verify
from exactmerge.client.admin.backup.archive import Archive
from exactmerge.client.admin.backup.encrypted import Encrypted, read_key
from exactmerge.client.admin.backup.store import Folder
from exactmerge.errors import Damaged, ExactMergeError, Refused
from tests.client.federation import Federation
from tests.ops.common.backup import admin_of, push
from tests.ops.common.encrypted import flip, new_key


def stored(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.fixture
def store(tmp_path):
    return Encrypted(Folder(tmp_path), bytes(range(32)))


@pytest.fixture(scope="module")
def federation(cluster, tmp_path_factory):
    federation = Federation(cluster, tmp_path_factory.mktemp("federation"))
    push(federation, "saint-elsewhere")
    federation.close()
    return federation


@pytest.mark.parametrize("size", [0, 1, 16383, 16384, 16385, 32768, 1_000_000])
def test_an_object_comes_back_and_is_listed_with_its_own_size(store, size):
    store.put("blobs/a", data := secrets.token_bytes(size))
    assert (store.get("blobs/a"), store.list("blobs/")) == (data, {"a": size})
    store.delete("blobs/a")
    assert (store.get("blobs/a"), store.list("blobs/")) == (None, {})


def test_the_stored_form_does_not_change(store, tmp_path):
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs/vl56zux2piwoo7gbfm6hcr5bya5q.encrypted").write_bytes(
        bytes.fromhex(
            "adf83396017d3f551672625422f07c9d4b77b7fd4decc3e8342bc4ab3a730f53cf4e279e3ad2e8"
            "b4297b761dfef669be2e6c0269b7cd2f742a4c1153eaeedff6c4b3f159fc188732d3b5345d80"
        )
    )
    assert (store.list("blobs/"), store.get("blobs/a")) == ({"a": 5}, b"exact")


def test_any_change_to_an_object_is_noticed(store, tmp_path):
    store.put("blobs/a", bytes(40_000))
    ((path, whole),) = stored(tmp_path).items()
    store.put("blobs/b", bytes(40_000))
    (other,) = set(stored(tmp_path).values()) - {whole}
    flipped = [whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :] for at in (0, 30, 20_000, len(whole) - 1)]
    for changed in (*flipped, b"", whole[:56], whole[: 56 + 16400], whole[:-1], whole + b"\0", other):
        path.write_bytes(changed)
        with pytest.raises(Damaged, match=f"{path.name}, which holds blobs/a, has been changed"):
            store.get("blobs/a")


def test_only_what_the_key_wrote_is_listed_and_the_drafts_of_cut_writes(store, tmp_path):
    store.put("blobs/a.json", b""), store.put("snapshots/a", b"")
    (moved,), (own,) = tmp_path.glob("blobs/*"), tmp_path.glob("snapshots/*")
    respelt = own.stem[:-1] + chr(ord(own.stem[-1]) + 1) + own.suffix
    for name in (moved.name, respelt, "planted.json", "a" * 33 + ".encrypted", "cut.draft"):
        (own.parent / name).write_bytes(b"xy")
    own.unlink()
    assert store.list("snapshots/") == {"cut.draft": 2}
    store.delete("snapshots/cut.draft")
    assert not store.list("snapshots/")


def test_a_key_file_is_read_as_editors_save_it_and_never_shown(tmp_path):
    (path := tmp_path / "key").write_text("\ufeff" + "Ab" * 32 + "\r\n")
    assert read_key(path) == b"\xab" * 32
    for text in (b"", b"abab horse", b"ab" * 31, b"ab" * 33, b"\xab" * 32):
        path.write_bytes(text)
        with pytest.raises(Refused, match="openssl rand") as refusal:
            read_key(path)
        assert "abab" not in str(refusal.value)
    for name in ("ab" * 32, ""):  # The key in its file's place, and a shell variable that was not set.
        with pytest.raises(Refused, match="cannot read") as refusal:
            snapshots(tmp_path, key_file=name)
        assert "abab" not in str(refusal.value)


def test_no_name_or_hash_shows(federation, tmp_path):
    plain = back_up(federation.admin, tmp_path / "plain")
    back_up(federation.admin, tmp_path / "hidden", key_file=new_key(tmp_path / "key"))
    backup = snapshots(plain.folder)[0].backup
    words = {"saint-elsewhere", "q_proj", federation.model, backup.models[0].id, *(blob.hash for blob in backup.sizes)}

    def shown(folder):
        everything = b"".join(bytes(path) + data for path, data in stored(folder).items())
        return {word for word in words if word.encode() in everything}

    assert (shown(tmp_path / "plain"), shown(tmp_path / "hidden")) == (words, set())


def test_a_wrong_or_missing_key_is_named_and_changes_nothing(federation, tmp_path, command, monkeypatch):
    key, other, cluster = new_key(tmp_path / "key"), new_key(tmp_path / "other"), federation.cluster
    back_up(federation.admin, tmp_path / "plain")
    taken = back_up(federation.admin, tmp_path / "hidden", key_file=key)
    before = stored(tmp_path)
    for name, option, cause in (
        ("hidden", ["--key-file", other], "is encrypted with another key"),
        ("hidden", [], "is encrypted; give its key"),
        ("plain", ["--key-file", key], "is not encrypted"),
    ):
        assert cause in command(cluster, "backup", "--out", tmp_path / name, *option, code=3)
        assert cause in command(cluster, "restore", "--from", tmp_path / name, *option, code=3)
        for job in ("list", "verify", "prune"):
            assert cause in command(None, "snapshot", job, "--from", tmp_path / name, *option, code=3)
    assert "holds other files" in command(cluster, "backup", "--out", tmp_path, "--key-file", key, code=3)
    assert stored(tmp_path) == before
    monkeypatch.setenv("EXACTMERGE_BACKUP_KEY_FILE", str(key))
    assert taken.snapshot in command(None, "recover", "--dir", cluster.dir, "--list", "--backup", taken.folder)


@pytest.mark.parametrize("step", [(Archive, "claim"), (Folder, "put")])
@pytest.mark.parametrize("keys", [(None, "key"), ("key", None), ("key", "other")])
def test_of_two_first_backups_with_and_without_a_key_only_one_goes_on(federation, tmp_path, monkeypatch, step, keys):
    folder, (loser, winner) = tmp_path / "backup", (name and new_key(tmp_path / name) for name in keys)
    real, left = getattr(*step), {}

    def overtaken(*arguments):
        monkeypatch.setattr(*step, real)
        back_up(federation.admin, folder, key_file=winner)
        left.update(stored(folder))
        return real(*arguments)

    monkeypatch.setattr(*step, overtaken)
    with pytest.raises(Refused):
        back_up(federation.admin, folder, key_file=loser)
    assert stored(folder) == left
    verify(folder, key_file=winner)


def test_a_prune_that_was_cut_after_it_dropped_the_last_snapshot_can_be_finished(federation, tmp_path, monkeypatch):
    folder, key = tmp_path / "backup", new_key(tmp_path / "key")
    taken = back_up(federation.admin, folder, key_file=key)
    with monkeypatch.context() as patched, pytest.raises(ZeroDivisionError):
        patched.setattr(Archive, "sweep", lambda _: 1 / 0)
        prune(folder, drop=[taken.snapshot], key_file=key)
    assert prune(folder, key_file=key).freed_bytes == taken.bytes


def test_a_changed_blob_is_found_and_copied_again_and_a_changed_snapshot_can_be_dropped(federation, tmp_path):
    folder, key = tmp_path / "backup", new_key(tmp_path / "key")
    first = back_up(federation.admin, folder, key_file=key)
    (snapshot,) = folder.glob("snapshots/*")
    flip(max(folder.glob("blobs/*"), key=lambda path: path.stat().st_size))
    with pytest.raises(Refused, match="1 missing or damaged blob"):
        verify(folder, key_file=key)
    assert 0 < back_up(federation.admin, folder, key_file=key).moved_bytes < first.bytes
    verify(shutil.copytree(folder, tmp_path / "copy"), key_file=key)
    flip(snapshot)
    with pytest.raises(Refused, match=f"{first.snapshot}.json, has been changed or damaged"):
        verify(folder, key_file=key)
    assert prune(folder, drop=[first.snapshot], key_file=key).dropped == [first.snapshot]
    verify(folder, key_file=key)
    flip(label := next(folder.glob("*.encrypted")))
    flipped = label.read_bytes()
    back_up(federation.admin, folder, key_file=key)
    assert label.read_bytes() != flipped
    label.unlink()
    back_up(federation.admin, folder, key_file=key)
    assert label.exists()


def test_the_cluster_tells_a_storage_that_was_put_back_from_a_prune_and_from_another_disk(start_cluster, tmp_path):
    admin, folder = Federation(start_cluster(nodes=1), tmp_path, width=16).admin, tmp_path / "backup"
    key = {"key_file": new_key(tmp_path / "key")}
    first = back_up(admin, folder, **key).snapshot
    early = shutil.copytree(folder, tmp_path / "early")
    prune(folder, drop=[back_up(admin, folder, **key).snapshot], **key)
    lost = back_up(admin, folder, **key).snapshot
    shutil.rmtree(folder)
    back_up(admin, folder, **key)
    shutil.rmtree(folder)
    early.rename(folder)
    with pytest.raises(Refused, match=f"lacks snapshot {lost}"):
        restore(admin, folder, **key)
    assert restore(admin, folder, snapshot=first, **key)
    with pytest.raises(ExactMergeError, match=f"lacks snapshot {lost}"):
        back_up(admin, folder, **key)
    assert [line.detail for line in admin.log() if line.action == "backup_lost"] == [f"snapshot {lost}"]
    assert restore(admin, folder, **key).snapshot != first and back_up(admin, folder, **key)


def test_a_new_cluster_takes_a_storage_that_was_put_back_only_if_told_to(federation, start_cluster, tmp_path):
    folder, key = tmp_path / "backup", {"key_file": new_key(tmp_path / "key")}
    first = back_up(federation.admin, folder, **key).snapshot
    put_back = shutil.copytree(folder, tmp_path / "put back")
    lost, admin = back_up(federation.admin, folder, **key).snapshot, admin_of(start_cluster(nodes=1))
    with pytest.raises(Refused, match=f"lacks snapshot {lost}.* --snapshot {first}"):
        restore(admin, put_back, [federation.model], **key)
    assert restore(admin, put_back, [federation.model], snapshot=first, **key).restored


@pytest.mark.xfail(strict=True, reason="the storage then holds, byte for byte, what it held before the last backup")
def test_the_loss_of_the_newest_snapshot_is_noticed_without_its_cluster(federation, tmp_path):
    folder, key = tmp_path / "backup", new_key(tmp_path / "key")
    back_up(federation.admin, folder, key_file=key)
    put_back = shutil.copytree(folder, tmp_path / "put back")
    back_up(federation.admin, folder, key_file=key)
    with pytest.raises(Refused):
        verify(put_back, key_file=key)
