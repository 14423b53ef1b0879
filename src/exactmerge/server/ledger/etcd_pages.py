"""The one way to read all of etcd's keys: in pages, each at a revision that is recent when it is read.

So no read must end before a compaction, and no page is read twice. See journal/reading-the-ledger.md.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from itertools import pairwise

from exactmerge.rounds.state.tables import TABLES
from exactmerge.server.asyncio_tools import all_of
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd_gateway import CallFailed

PAGE_KEYS, MOST_PAGE_KEYS = 2000, 16_000
# For each page etcd walks all keys up to the end of its range. So each table is a range, and pages grow.
EDGES = (*sorted(wire.ROOT + table.encode() for table in TABLES), wire.END)
LEAST_WAIT_S, LEAST_RETRIES_S, RETRY_PAUSE_S = 10.0, 1.0, 0.1

Step = Callable[[bytes, bytes, int], Awaitable[bytes | None]]  # reads up to so many keys of a range; gives the last


async def walk(step: Step, ranges_at_once: int) -> None:
    """Has `step` read every key once. It returns None for a range that it has read to its end."""
    slots = asyncio.Semaphore(ranges_at_once)

    async def walk_range(start: bytes, end: bytes) -> None:
        limit = PAGE_KEYS
        async with slots:
            while last := await step(start, end, limit):
                start, limit = last + b"\0", min(2 * limit, MOST_PAGE_KEYS)

    if last := await step(wire.ROOT, wire.END, PAGE_KEYS):
        edges = [last + b"\0", *(edge for edge in EDGES if edge > last + b"\0")]
        await all_of(*(walk_range(*each) for each in pairwise(edges)))


def last_key(page: wire.Page) -> bytes | None:
    """Of a page that leaves some of its range."""
    return page.kvs[-1].key if page.more else None


class Patience:
    """A member is waited for, and asked again, for as long as it would take to read everything so far anew."""

    def __init__(self) -> None:
        self._began = time.monotonic()

    async def read(self, url: str, call: Callable[[], Awaitable[wire.Page]]) -> wire.Page:
        asked_at = time.monotonic()
        spent_s = asked_at - self._began
        try:
            async with asyncio.timeout(max(LEAST_WAIT_S, spent_s)):
                while True:
                    try:
                        return await call()
                    except CallFailed:
                        if time.monotonic() > asked_at + max(LEAST_RETRIES_S, spent_s):
                            raise
                    await asyncio.sleep(RETRY_PAUSE_S)
        except TimeoutError:
            raise CallFailed(url, "it does not answer") from None
