"""Keeps sites to their share of a node's open files, and of its loop."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from aiohttp import web

from exactmerge import limits
from exactmerge.flow.constants import POLLS_PER_S
from exactmerge.flow.files import FilePlan
from exactmerge.flow.retrying import Returns
from exactmerge.server.store.waiting import Budget

TOLD_A_TURN = 32  # of the loop


class Crowd:
    """`accepted` gives the number of connections that the node has accepted and not yet closed."""

    def __init__(self, files: FilePlan, accepted: Callable[[], int]) -> None:
        self._files, self._accepted = files, accepted
        self.requests = Budget(files.sites, "requests")
        self.waits = Budget(files.waits, "sites that wait")
        self.returns = defaultdict[str, Returns](Returns)  # by route, so that no upload waits behind polls
        self._telling = asyncio.Semaphore(TOLD_A_TURN)

    @property
    def poll_s(self) -> float:
        """No longer than needed, since a site cannot tell a paused node from a quiet one until its poll ends."""
        return min(limits.LONGEST_WAIT_S, self.waits.lent // POLLS_PER_S)

    async def turn_to_be_told(self, timeout_s: float) -> None:
        """Thousands that heard of a version at once would then all wait so long for its files that they probed."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s), self._telling:
                await asyncio.sleep(0)

    def keeps_idle_connections(self) -> bool:
        return self._accepted() <= self._files.sites


CROWD = web.AppKey("crowd", Crowd)
