"""Files that hang, under real threads. To open a pipe that nobody writes to hangs in the kernel."""

import asyncio
import os
from contextlib import closing
from functools import partial

import pytest

from exactmerge.errors import Unavailable
from exactmerge.flow.constants import HANG_LOOK_S, HUNG_S, LONGEST_READ_BYTES, MOST_HUNG_READS, SLOWEST_BYTES_PER_S
from exactmerge.flow.hangs import Hangs, Read
from exactmerge.formats.pack import Header
from exactmerge.rounds.cluster.disk_room import Reserve
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.files import Files
from exactmerge.server.host import Threads
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meter

THREADS = 2
HEADER = Header.of([b"data"])


@pytest.fixture
def disk(tmp_path):
    with closing(Files()) as files:
        disk = Disk(tmp_path, None, Meter(), files, Threads(THREADS, "disk"), Threads(THREADS, "sync"))
        yield disk
    for pipe in tmp_path.glob("pipe*"):
        release(pipe)


def release(pipe):
    os.close(os.open(pipe, os.O_RDWR))


def hanging(disk, number):
    blob = BlobId("m", number, HEADER.name)
    os.mkfifo(disk.path(blob))
    os.link(disk.path(blob), disk.folder / f"pipe{number}")
    return blob


async def write(disk, blob):
    arriving = disk.begin(blob, HEADER.total_size, Reserve())
    await arriving.extend([HEADER.raw, b"data"])
    await arriving.commit()


async def read(disk, blob):
    return (await disk.read([disk.path(blob)], partial(disk.read_parts, blob, [0])))[1]


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.001)


async def give_up(disk, blob):
    """Every thread hangs on it, and more reads of it wait for one."""
    stuck = len(disk.reads.under_way) + THREADS
    reads = asyncio.gather(*(read(disk, blob) for _ in range(3 * THREADS)), return_exceptions=True)
    await until(lambda: len(disk.reads.under_way) == stuck)
    ran = []
    queued = asyncio.ensure_future(disk.run(lambda: ran.append("once")))
    await asyncio.sleep(0)
    while not disk.look_for_hangs():
        pass
    await asyncio.wait_for(queued, 30)
    assert all(isinstance(error, Unavailable) for error in await asyncio.wait_for(reads, 30))
    assert len(disk.reads.under_way) == stuck
    return ran


async def test_work_that_waited_behind_a_hung_file_is_done_once(disk):
    ran = await give_up(disk, hanging(disk, 1))
    release(disk.folder / "pipe1")
    await until(lambda: not disk.calls)
    await write(disk, sound := BlobId("m", 0, HEADER.name))
    assert (ran, await read(disk, sound)) == (["once"], [b"data"])


async def test_a_new_copy_is_read_while_the_old_still_hangs(disk):
    await give_up(disk, blob := hanging(disk, 1))
    with pytest.raises(Unavailable, match="the file hangs"):
        await read(disk, blob)
    await write(disk, blob)
    disk.look_for_hangs()
    assert await read(disk, blob) == [b"data"]


async def test_a_caller_is_freed_though_its_file_was_replaced_before_it_was_found_hung(disk):
    reading = asyncio.ensure_future(read(disk, blob := hanging(disk, 1)))
    await until(lambda: disk.reads.under_way)
    await write(disk, blob)
    while not disk.look_for_hangs():
        pass
    with pytest.raises(Unavailable, match="the file hangs"):
        await asyncio.wait_for(reading, 30)
    assert await read(disk, blob) == [b"data"]


async def test_hung_files_keep_a_bounded_number_of_threads_and_the_disk_still_stores(disk):
    (arriving := disk.folder / "arriving").write_bytes(b"data")
    passed_on = disk.reads.open(arriving)
    for number in range(MOST_HUNG_READS // THREADS):
        await give_up(disk, hanging(disk, number))
    with pytest.raises(Unavailable, match="too many files hang"):
        await read(disk, hanging(disk, 1000))
    assert passed_on.read(0, 4) == b"data"
    await write(disk, sound := BlobId("m", 1001, HEADER.name))
    release(disk.folder / "pipe0")
    await until(lambda: len(disk.reads.under_way) == MOST_HUNG_READS - THREADS)
    disk.look_for_hangs()
    assert await read(disk, sound) == [b"data"]


@pytest.mark.parametrize("reading_s", [0, 100])
def test_a_large_read_has_time_for_its_bytes(tmp_path, reading_s):
    hangs, slow = Hangs(), Read(tmp_path, reading_s * SLOWEST_BYTES_PER_S)
    assert not any(hangs.look([slow]) for _ in range(int((HUNG_S + reading_s) / HANG_LOOK_S)))
    assert (hangs.look([slow]), hangs.look([slow]), tmp_path in hangs) == ([slow], [], True)
    assert (hangs.look([]), tmp_path in hangs) == ([], False)


def test_a_large_read_is_made_in_steps_and_ends_with_the_file(disk, monkeypatch):
    (path := disk.folder / "large").write_bytes(data := os.urandom(2 * LONGEST_READ_BYTES + 9))
    sizes, pread = [], os.pread
    monkeypatch.setattr(os, "pread", lambda fd, size, offset: sizes.append(size) or pread(fd, size, offset))
    assert disk.reads.open(path).read(5, 1 << 40) == data[5:]
    assert sizes == [LONGEST_READ_BYTES] * 3


@pytest.mark.parametrize("readers", [8, 64])
def test_reads_that_share_the_slowest_sound_disk_do_not_hang(readers):
    hangs, reads = Hangs(), [Read(number, LONGEST_READ_BYTES) for number in range(readers)]
    looks = int(readers * LONGEST_READ_BYTES / SLOWEST_BYTES_PER_S / HANG_LOOK_S)
    assert not any(hangs.look(reads) for _ in range(looks))
    assert [read for _ in range(int(HUNG_S / HANG_LOOK_S) + 1) for read in hangs.look(reads)] == reads


def test_no_read_hangs_while_the_slow_ones_before_it_go_on_ending():
    """As behind writes, or another program's reads."""
    hangs, queue = Hangs(), [Read(number, 1) for number in range(20)]
    while queue:
        assert not any(hangs.look(queue) for _ in range(int(HUNG_S / HANG_LOOK_S)))
        queue.pop(0)


def test_quick_reads_beside_it_do_not_excuse_one_that_hangs():
    hangs, stuck = Hangs(), Read("stuck", 1)
    looks = range(int(HUNG_S / HANG_LOOK_S) + 1)
    assert [read for number in looks for read in hangs.look([stuck, Read(number, 1)])] == [stuck]
