"""Many small reads and hashes go to a worker process. It finds what a thread finds."""

import os
from contextlib import closing

import pytest

from exactmerge.errors import Damaged
from exactmerge.formats.pack import Checker, Header
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.files import Files
from exactmerge.server.host import Threads
from exactmerge.server.store.disk import MANY_BLOBS, MANY_CALLS, MOST_COPIED_BYTES, SHORT_BYTES, Disk
from exactmerge.server.store.meter import Meter
from exactmerge.server.store.slices import _unpack
from exactmerge.server.workers import Workers

ASKED = [1, 2, 3, 7]


@pytest.fixture
def workers():
    with closing(Workers(1)) as started:
        yield started


@pytest.fixture
def disk(tmp_path, workers):
    with closing(Files()) as files:
        yield Disk(tmp_path, None, Meter(), files, *[Threads(1, "disk")] * 2, workers)


def some_parts():
    return [os.urandom(size) for size in (5, 0, 70_000, 3000, 0, 90_000, 1, 100_000, *[20_000] * MANY_CALLS, 0)]


def flipped(data, position):
    return data[:position] + bytes([data[position] ^ 1]) + data[position + 1 :]


def stored(disk):
    packs = {}
    for _ in range(MANY_BLOBS):
        header = Header.of(parts := some_parts())
        packs[blob := BlobId("m", 1, header.name)] = parts
        disk.path(blob).write_bytes(b"".join([header.raw, *parts]))
    return packs


@pytest.mark.parametrize(
    ("calls", "size", "goes"),
    [
        (MANY_CALLS, MANY_CALLS * SHORT_BYTES, True),
        (MANY_CALLS - 1, 0, False),
        (MANY_CALLS, MANY_CALLS * SHORT_BYTES + 1, False),
        (4096, MOST_COPIED_BYTES + 1, False),
    ],
)
def test_only_many_short_calls_are_worth_a_trip(disk, calls, size, goes):
    assert (disk.in_short_calls(os.getpid, calls, size) != os.getpid()) == goes


@pytest.mark.parametrize("step", [80_000, 1 << 20])
def test_a_flipped_byte_is_found_in_every_part_of_a_stream(disk, workers, step):
    header = Header.of(parts := some_parts())

    def check(data):
        checker = Checker(header, disk.digests)
        for offset in range(0, len(data), step):
            checker.feed(data[offset : offset + step])

    check(whole := b"".join(parts))
    for part in (part for part, data in enumerate(parts) if data):
        with pytest.raises(Damaged, match=f"part {part} of"):
            check(flipped(whole, header.offsets[part + 1] - header.offsets[0] - 1))
    assert workers.cpu_s() or step < len(whole)


def test_slices_come_back_whole_or_not_at_all(disk, workers):
    blobs = list(packs := stored(disk))
    data = bytes(disk.read_slices(blobs, ASKED))
    assert workers.cpu_s()
    assert _unpack(disk, data, blobs, ASKED) == [[parts[part] for part in ASKED] for parts in packs.values()]
    for damaged in (data[:-1], *(flipped(data, at) for at in (20, len(data) // 2 - 1, len(data) // 2, len(data) - 1))):
        with pytest.raises(Damaged):
            _unpack(disk, damaged, blobs, ASKED)


def test_a_lost_file_fails_as_it_would_on_a_thread(disk):
    blobs = list(stored(disk))
    disk.path(blobs[-1]).unlink()
    with pytest.raises(FileNotFoundError):
        disk.read_slices(blobs, ASKED)


async def test_slices_that_are_in_memory_need_no_file_whatever_is_asked_with_them(disk):
    blobs = list(stored(disk))
    expected = bytes(disk.read_slices(blobs, ASKED))
    for blob in blobs[1:3]:
        disk.fresh.add(blob, disk.path(blob).read_bytes())
        disk.path(blob).unlink()
    assert await disk.slices(blobs, ASKED) == expected
