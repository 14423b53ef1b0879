"""Open bugs of nodes whose storage is slow or shared."""

from contextlib import closing, suppress

import pytest

from exactmerge.errors import Unavailable
from exactmerge.flow.hedging import Verdict, judge
from exactmerge.limits import MIB
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.room import Reserve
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/slow-syncs-stop-uploads.md")
def test_a_copy_is_not_given_up_during_two_syncs_that_are_as_slow_on_every_node():
    syncs_s = 2 * 8.0
    assert judge(syncs_s, syncs_s, [syncs_s] * 20, is_live=True, is_degraded=False) is not Verdict.LOST


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/neighbours-take-the-same-room.md")
async def test_nodes_on_one_volume_leave_an_eighth_of_it_free(tmp_path):
    size, threads = 30 * MIB, Threads(1, "disk")
    with closing(SmallVolume()) as one, closing(SmallVolume()) as other:
        disks = []
        for name, files in (("a", one), ("b", other)):
            (tmp_path / name).mkdir()
            disks.append(disk := Disk(tmp_path / name, None, Meter(), files, threads, threads))
            with suppress(Unavailable):
                await disk.check_room(size, Reserve(0, 0))
                disk.begin(BlobId("m", 0, name), size)
        assert sum(disk.awaited_bytes for disk in disks) / MIB == 30  # Two would leave 4 MiB of the promised 8.
