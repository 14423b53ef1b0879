"""A node whose merge is behind leaves uploads to the others."""

import asyncio
from contextlib import AsyncExitStack, suppress
from types import SimpleNamespace

import pytest

from exactmerge.errors import Unavailable
from exactmerge.server.gateway.services import Services
from exactmerge.server.store import turns
from tests.rounds.toy import Toy


async def free_places(budget):
    await asyncio.sleep(0.1)
    count = 0
    async with AsyncExitStack() as stack:
        with suppress(Unavailable):
            while True:
                await stack.enter_async_context(budget.claim(1, 0))
                count += 1
    return count


@pytest.mark.parametrize("stopped, places", [("", (4, 3)), ("c", (12, 7))])
async def test_some_places_are_held_while_others_can_take_over_and_all_come_back(monkeypatch, stopped, places):
    monkeypatch.setattr(turns, "LOOK_S", 0.001)
    toy, behind = Toy(), [100 * turns.BEHIND_BYTES]
    for node in stopped:
        toy.stop(node)
    services = Services(SimpleNamespace(mirror=SimpleNamespace(view=toy.view())), None, None, "", "", None, None)
    steps = range(1, turns.BEHIND_STEPS + 1)
    making_way = asyncio.gather(*(services.make_way_for_merging(lambda: behind[0], step) for step in steps))
    assert (await free_places(services.fast_uploads), await free_places(services.large_copies)) == places
    behind[0] = 0
    await making_way
    assert (await free_places(services.fast_uploads), await free_places(services.large_copies)) == (12, 7)
