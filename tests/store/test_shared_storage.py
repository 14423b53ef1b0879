"""Nodes that share a file system."""

from contextlib import closing

import pytest

from exactmerge.errors import Unavailable
from exactmerge.limits import MIB
from exactmerge.rounds.cluster.disk_room import Reserve
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.files import Files
from exactmerge.server.host import Threads
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meter


class SmallVolume(Files):
    """64 MiB, for a node's folder and those beside it."""

    def total_bytes(self, folder):
        return 64 * MIB

    def free_bytes(self, folder):
        return 64 * MIB - sum(path.stat().st_size for path in folder.parent.rglob("*"))


@pytest.fixture
def neighbours(tmp_path):
    threads = Threads(2, "disk")
    with closing(SmallVolume()) as one, closing(SmallVolume()) as other:
        yield [
            Disk(tmp_path / name, None, Meter(), files, threads, threads) for name, files in (("a", one), ("b", other))
        ]


async def admitted(disks, size, reserve):
    for disk in disks:
        await disk.check_room(size, reserve)
    return [disk.begin(BlobId("m", 0, "blob"), size, reserve) for disk in disks]


@pytest.mark.parametrize(("size", "reserved"), [(30 * MIB, 0), (20 * MIB, 20 * MIB)], ids=["ledger", "next version"])
async def test_nodes_on_one_volume_leave_the_room_of_what_is_more_needed(neighbours, size, reserved):
    first, second = await admitted(neighbours, size, Reserve(0, reserved))
    await first.extend([bytes(size)])
    with pytest.raises(Unavailable, match="too full"):
        await second.extend([bytes(size)])
    assert neighbours[0].files.free_bytes(neighbours[0].folder) >= 8 * MIB + reserved


def test_two_nodes_that_write_at_the_same_moment_do_not_both_keep_the_last_room(neighbours):
    one, other = neighbours
    with pytest.raises(Unavailable, match="too full"), one.taking(30 * MIB, Reserve()):
        with other.taking(30 * MIB, Reserve()):
            (other.folder / "piece").write_bytes(bytes(30 * MIB))
        (one.folder / "piece").write_bytes(bytes(30 * MIB))
