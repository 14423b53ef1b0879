"""What test_mirror.py shares with other tests."""

import asyncio
from contextlib import asynccontextmanager

from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.server.replica.mirror import Mirror


def put(key, value=b"1"):
    return Transaction((), (Put(key, value),))


@asynccontextmanager
async def following(ledger):
    mirror = Mirror(ledger, "a", Witness())
    running = asyncio.create_task(mirror.run())
    try:
        assert await mirror.changed.until(lambda: not mirror.problem, 60)
        yield mirror
    finally:
        running.cancel()
        await asyncio.wait([running])


async def problem_of(mirror, words):
    async with asyncio.timeout(60):
        while words not in (mirror.problem or ""):
            await asyncio.sleep(0.02)
    return mirror.problem
