"""An open bug in moving sums. See journal/bugs/slow-move-loses-its-sums.md."""

import asyncio
import time

import pytest

from exactmerge.flow import sharing
from exactmerge.server.merger import moving
from tests.simulation import substitutes, timing
from tests.simulation.runner import Run, simulate_each
from tests.simulation.world import Hardware

PAUSES = 8


def moves_from_a_busy_giver(cluster, pause_s):
    """How many moves began, and how many ended. The giver pauses before each piece."""
    substitutes.MERGE_SHARE /= 120
    sharing.LEAST_STEP = 1  # Each upload stands for many.
    nodes, pack, unpack = cluster.add_nodes(4, Hardware(cores=1, memory_bytes=32 << 30)), moving.pack, moving.unpack
    began, ended = [], []

    async def packed(*args):
        began.append(True)
        data = b"".join([bytes(piece) async for piece in pack(*args)])
        for at in range(PAUSES):
            await asyncio.sleep(pause_s)
            yield data[len(data) * at // PAUSES : len(data) * (at + 1) // PAUSES]

    async def unpacked(*args):
        await unpack(*args)
        ended.append(True)

    moving.pack, moving.unpack = packed, unpacked
    model = timing.Federation(cluster, 12, 8, timing.RUSH, [64])
    model.round(at_start=lambda: time.sleep(0.5) or nodes[0].throttle(0.5), rest_s=3)
    return len(began), len(ended)


@pytest.mark.parametrize(
    "pause_s",
    [0, pytest.param(1.2, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="its time runs out"))],
)
def test_sums_that_keep_arriving_are_not_thrown_away(pause_s):
    ((began, ended),) = simulate_each([Run(moves_from_a_busy_giver, (pause_s,), scale=1024)], 1)
    assert ended == began > 0
