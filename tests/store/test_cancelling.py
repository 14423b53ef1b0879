"""A thread outlives the cancelled task that started it. No file may come of that which the disk does not know of."""

import asyncio
import threading

import pytest

from exactmerge.rounds.cluster.disk_room import Reserve
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.files import Files
from exactmerge.server.host import Threads
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meters


@pytest.mark.parametrize("step", ["append", "commit"])
async def test_a_cancelled_write_leaves_no_unknown_file(tmp_path, monkeypatch, step):
    files, threads = Files(), Threads(4, "disk")
    disk, reached, go_on = (
        Disk(tmp_path, None, Meters().written, files, threads, threads),
        threading.Event(),
        threading.Event(),
    )
    partial = disk.begin(BlobId("m", 1, "hash"), 4, Reserve())

    def hold(*_):
        reached.set()
        go_on.wait(30)
        return [b"data"]

    async def write():
        try:
            await partial.append(hold if step == "append" else lambda: [b"data"])
            await partial.commit()
        finally:
            partial.abandon(keep=False)

    monkeypatch.setattr(files, "sync_folder", hold)
    writing = asyncio.create_task(write())
    await asyncio.to_thread(reached.wait, 30)
    writing.cancel()
    await asyncio.sleep(0.1)
    go_on.set()
    await asyncio.to_thread(threads.shutdown)
    await asyncio.sleep(0.1)
    files.close()
    assert {path.name for path in tmp_path.glob("*/*")} == set(map(str, disk.blobs))
