"""A node's own folder, among other programs and on disks that fill up, come and go."""

import errno
import os
import shutil
from contextlib import closing

import pytest

from exactmerge import Unavailable
from exactmerge.limits import MIB
from exactmerge.rounds.cluster.disk_room import Reserve
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.files import Files
from exactmerge.server.host import Threads
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meter
from exactmerge.server.store.witness.ledger_checkpoint import load_witness
from tests.store.common.folder import BLOB, disk_in, with_a_blob


@pytest.fixture
def files():
    with closing(Files()) as opened:
        yield opened


@pytest.mark.parametrize("name", [f".{BLOB}.Qx3f9a", f"{BLOB}.bak", "m.01.hash", "notes.tar.gz", "a.b.c.d"])
@pytest.mark.parametrize("folder", ["blobs", "partial"])
def test_the_files_of_other_programs_are_left_alone(tmp_path, files, folder, name):
    (stray := with_a_blob(tmp_path) / folder / name).write_bytes(b"other")
    assert disk_in(tmp_path, files).blobs == {BLOB: 4}
    assert stray.exists()


@pytest.mark.parametrize("has_forms", [True, False])
async def test_a_node_starts_on_a_disk_with_no_room_for_a_folder(tmp_path, files, monkeypatch, has_forms):
    def make_folder(folder):
        if not folder.exists():
            raise OSError(errno.ENOSPC, "No space left on device")

    (with_a_blob(tmp_path) / "forms/left").mkdir()
    if not has_forms:
        shutil.rmtree(tmp_path / "forms")
    with monkeypatch.context() as patch:
        patch.setattr(files, "make_folder", make_folder)
        disk = disk_in(tmp_path, files)
        assert disk.blobs == {BLOB: 4} and await disk.seems_whole() and disk.takes_writes()
    assert disk.takes_writes() and not list((tmp_path / "forms").iterdir())


async def test_a_disk_that_is_mounted_late_is_listed(tmp_path, files):
    disk = disk_in(tmp_path / "data", files)
    (with_a_blob(tmp_path / "late") / "lock").touch()
    (tmp_path / "data").rename(tmp_path / "covered")
    (tmp_path / "late").rename(tmp_path / "data")
    assert not await disk.seems_whole() and await disk.forget_missing()
    disk.make_folders()
    assert not await disk.forget_missing()
    assert (disk.blobs, disk.used_bytes) == ({BLOB: 4}, 4)


@pytest.mark.parametrize(("total_mib", "kept_mib"), [(64, 8), (1 << 20, 512)])
async def test_blobs_leave_room_for_the_ledger(tmp_path, files, monkeypatch, total_mib, kept_mib):
    monkeypatch.setattr(files, "total_bytes", lambda _: total_mib * MIB)
    monkeypatch.setattr(files, "free_bytes", lambda _: (kept_mib + 1) * MIB)
    disk = disk_in(tmp_path, files)
    await disk.check_room(MIB, Reserve())
    with pytest.raises(Unavailable, match="too full"):
        await disk.check_room(MIB + 1, Reserve())


def test_a_limit_of_the_nodes_own_keeps_no_room_for_its_neighbours(tmp_path, files):
    assert disk_in(tmp_path, files, limit=10).room_beside(Reserve(own_bytes=3, volume_bytes=6)) == 7


def test_nodes_on_one_file_system_know_it(tmp_path, files):
    assert disk_in(tmp_path / "a", files).volume == disk_in(tmp_path / "b", files).volume


async def test_a_disk_that_has_gone_has_no_room_and_raises_nothing(tmp_path, files):
    disk = disk_in(tmp_path / "data", files)
    shutil.rmtree(tmp_path / "data")
    assert not await disk.seems_whole() and disk.free_bytes == 0


def fail(*_):
    raise OSError(errno.EIO, "Input/output error")


def stored_bytes(folder):
    return sum(path.stat().st_size for name in ("blobs", "partial") for path in (folder / name).iterdir())


async def written(disk):
    partial = disk.begin(BLOB, 4, Reserve())
    await partial.extend([b"data"])
    return partial


@pytest.mark.parametrize("keep", [False, True])
async def test_a_file_whose_removal_failed_is_counted_until_it_is_gone(tmp_path, files, monkeypatch, keep):
    disk = Disk(tmp_path, None, Meter(), files, *[Threads(1, "disk")] * 2)
    partial = await written(disk)
    with monkeypatch.context() as patch:
        patch.setattr(files, "remove", fail)
        partial.abandon(keep)
        await disk.discard_cut(lambda _: True)
        await disk.wait_for(bool)
        assert disk.used_bytes == stored_bytes(tmp_path) == 4
    await disk.discard_litter()
    assert disk.used_bytes == stored_bytes(tmp_path) == 0


async def test_a_blob_whose_name_could_not_be_synced_takes_room_and_is_no_copy(tmp_path, files, monkeypatch):
    partial = await written(disk := disk_in(tmp_path, files))
    monkeypatch.setattr(files, "sync_folder", fail)
    with pytest.raises(Unavailable):
        await partial.commit()
    partial.abandon(keep=False)
    assert not disk.blobs and disk.used_bytes == stored_bytes(tmp_path) == 4
    await disk.delete(BLOB)
    assert disk.used_bytes == stored_bytes(tmp_path) == 0


def test_the_trial_of_a_disk_reads_from_it_and_does_not_fail_of_a_read_error(tmp_path, files, monkeypatch):
    disk, reads = disk_in(tmp_path, files), []
    monkeypatch.setattr(os, "pread", lambda *args: reads.append(args) or fail())
    assert disk.takes_writes() and reads


def test_a_witness_that_cannot_be_read_stops_the_start_and_is_named(tmp_path, files, monkeypatch):
    disk = disk_in(tmp_path, files)
    monkeypatch.setattr(files, "read_whole", fail)
    with pytest.raises(Unavailable, match=r"cannot read .*witness.json \(Input/output error\)"):
        load_witness(disk)


async def test_a_disk_keeps_only_a_blobs_longest_start_and_none_goes_for_a_write_that_cannot_fit(tmp_path, files):
    disk = Disk(tmp_path, 100, Meter(), files, *[Threads(1, "disk")] * 2)
    for size in (10, 30, 20):
        partial = disk.begin(BLOB, 60, Reserve())
        await partial.extend([bytes(size)])
        partial.abandon(keep=True)
    with pytest.raises(Unavailable, match="too full"):
        await disk.check_room(101, Reserve())
    await disk.wait_for(bool)
    assert disk.longest_start(BLOB)[0] == disk.used_bytes == stored_bytes(tmp_path) == 30


async def test_a_start_whose_sync_has_failed_is_not_kept(tmp_path, files, monkeypatch):
    partial = await written(disk := disk_in(tmp_path, files))
    monkeypatch.setattr(os, "fdatasync", fail)
    with pytest.raises(Unavailable):
        await partial.commit()
    partial.abandon(keep=True)
    assert disk.longest_start(BLOB) == (0, None)


async def test_a_tight_disk_gives_up_only_the_cut_starts_that_it_must_and_the_resumed_one_last(tmp_path, files):
    disk = disk_in(tmp_path, files, limit=100)
    for name, size in {"resumed": 10, "long": 50, "short": 20}.items():
        partial = disk.begin(BlobId("m", 1, name), 60, Reserve())
        await partial.extend([bytes(size)])
        partial.abandon(keep=True)
    await disk.check_room(30, Reserve(), name="resumed")
    assert sorted(blob.hash for blob, _ in disk.cut.values()) == ["long", "resumed"]
