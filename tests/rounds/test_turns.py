"""Models share a node's memory and cores fairly, and a core that is idle helps."""

import asyncio
import threading
from contextlib import AsyncExitStack

import pytest

from exactmerge.flow.queueing import awaited
from exactmerge.server.asyncio_tools import Budget
from exactmerge.server.host import Threads
from exactmerge.server.merger.cores import Cores
from exactmerge.server.merger.reserving import SumMemory, Work


async def test_the_party_that_holds_least_goes_first():
    budget, order = Budget(2, "things"), []

    async def claim(party):
        async with budget.claim(1, None, party=party):
            order.append(party)

    async with budget.claim(1, None, party="large"):
        async with budget.claim(1, None, party="large"):
            tasks = [asyncio.create_task(claim(party)) for party in ("large", "large", "small", "small")]
            await asyncio.sleep(0)
        await asyncio.gather(*tasks)
    assert order == ["small", "small", "large", "large"] and (budget.lent, budget.waiting) == (0, 0)


@pytest.mark.parametrize("priority", [0, 1])
async def test_only_a_party_that_wants_little_gets_the_spare(priority):
    budget = Budget(10, "things", spare=2)
    async with AsyncExitStack() as stack:
        large = await stack.enter_async_context(budget.claim(10, 0, party="large"))
        further = asyncio.create_task(stack.enter_async_context(budget.claim(1, None, priority, "large")))
        await asyncio.sleep(0)
        await stack.enter_async_context(budget.claim(2, 0, party="small"))
        assert (budget.lent, budget.waiting) == (12, 1)
        budget.shrink(large, 3)
        await further
        assert budget.lent == 6
    assert not budget.lent


async def test_a_small_sum_does_not_wait_for_large_ones():
    memory = SumMemory(100, spare=5)

    async def small():
        async with memory.reserve(5, Work("small", awaited)):
            return memory.free

    async with memory.reserve(100, Work("large", awaited)):
        assert await asyncio.wait_for(asyncio.create_task(small()), 30) == -5


async def test_a_model_gets_a_core_while_another_keeps_all_of_them():
    cores, release = Cores(Threads, 4, "test", 0), threading.Event()
    large = asyncio.gather(*(cores.run("large", release.wait) for _ in range(20)))
    await asyncio.sleep(0)
    try:
        assert await asyncio.wait_for(cores.run("small", lambda: 7), 30) == 7
    finally:
        release.set()
    await large


async def test_idle_cores_join_work_that_is_spread_within_spread_work():
    cores, all_at_once = Cores(Threads, 4, "test", 0), threading.Barrier(4)

    def inner(item):
        all_at_once.wait(30)
        return 2 * item

    def work():
        return cores.spread(lambda items: cores.spread(inner, items), [(1, 2), (3, 4)])

    assert await cores.run("m", work) == [[2, 4], [6, 8]]


async def test_work_is_not_spread_while_no_core_is_idle():
    cores = Cores(Threads, 1, "test", 0)
    assert len(set(await cores.run("m", lambda: cores.spread(lambda _: threading.get_ident(), range(50))))) == 1


@pytest.mark.parametrize("failing", [0, 1])
async def test_a_failure_reaches_the_caller_from_any_core(failing):
    cores, both = Cores(Threads, 2, "test", 0), threading.Barrier(2)

    def work(item):
        both.wait(30)
        return 1 / (item - failing)

    with pytest.raises(ZeroDivisionError):
        await cores.run("m", lambda: cores.spread(work, range(2)))
