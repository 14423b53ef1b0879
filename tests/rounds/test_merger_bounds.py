"""What a merger holds, reads and works out stays within bounds, however its jobs come and go."""

import asyncio
import gc
import weakref

import pytest

from exactmerge import limits
from exactmerge.flow.memory import MemoryPlan
from exactmerge.flow.queueing import awaited
from exactmerge.formats.layout import Layout
from exactmerge.rounds.cluster import placement
from exactmerge.server.merger import job, scheduler, summing
from exactmerge.server.merger.job import Job
from exactmerge.server.merger.reserving import SumMemory, Work
from exactmerge.server.merger.tools import Tools
from tests.rounds.common.job import Node
from tests.rounds.toy import LAYOUT, Toy


def tools_of(toy):
    node = Node(toy)
    return Tools(node, node, 1, MemoryPlan(1 << 30))


async def test_a_cancelled_job_keeps_no_sum(monkeypatch, request):
    toy, made, is_summing, accumulator = Toy(), [], asyncio.Event(), summing.Accumulator
    assert toy.commit(toy.accepting("x", "upload"))

    async def follow(*_):
        is_summing.set()
        yield await asyncio.Event().wait()

    def noting(*arguments):
        made.append(weakref.ref(total := accumulator(*arguments)))
        return total

    monkeypatch.setattr(job, "follow", follow)
    monkeypatch.setattr(summing, "Accumulator", noting)
    gc.disable()
    request.addfinalizer(gc.enable)
    task = asyncio.create_task(Job(tools_of(toy), toy.model(), LAYOUT, [0]).run())
    await asyncio.wait_for(is_summing.wait(), 30)
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled() and [total() for total in made] == [None]


async def test_jobs_that_wait_for_room_share_one_walk_over_the_blobs(monkeypatch):
    toy, walks = Toy(), []
    assert toy.commit(toy.accepting("x", "upload"))
    assert toy.commit(toy.closing())
    tools = tools_of(toy)
    tools.sums = SumMemory(tools.memory.sums)  # without a spare
    monkeypatch.setattr(Node, "view", toy.view())
    monkeypatch.setattr(placement, "_unreachable_inputs", lambda *_: walks.append(1) or [])

    async def wait_for_room():
        async with Job(tools, toy.model(), LAYOUT, [0])._room(is_dense=True):
            pass

    async with tools.sums.reserve(tools.memory.sums, Work("other", awaited)):
        waiting = [asyncio.create_task(wait_for_room()) for _ in range(50)]
        while not walks:
            await asyncio.sleep(0)
        assert tools.sums.waiting == 50 and len(walks) == 1
    await asyncio.gather(*waiting)


@pytest.mark.parametrize(("changes", "matrix", "share"), [(b"\x80", 0, 1), (b"\xc0", 0, 0.5), (None, 1, 0.5)])
async def test_the_bytes_of_a_slice_follow_the_matrices_that_its_upload_changes(changes, matrix, share):
    toy = Toy()
    assert toy.commit(toy.accepting("x", "upload", changes=changes))
    assert Job(tools_of(toy), toy.model(), LAYOUT, [matrix]).backlog_bytes() == share


def test_a_job_names_its_matrices_within_a_request_line():
    layout = Layout((), (), LAYOUT.matrices[:1] * limits.MATRICES)
    groups = list(scheduler.groups(layout, set(range(limits.MATRICES)), MemoryPlan(1 << 34)))
    assert sorted(matrix for group in groups for matrix in group) == list(range(limits.MATRICES))
    assert max(len(",".join(map(str, group))) for group in groups) < limits.HTTP_LINE_BYTES / 2
