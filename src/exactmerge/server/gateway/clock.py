"""The time of day by the median of the nodes' clocks, for what must be dated. See journal/dating-tokens.md."""

import asyncio
from collections.abc import Collection
from statistics import median_high, median_low
from typing import NamedTuple

from exactmerge.errors import Unavailable
from exactmerge.formats.api import Usage
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.store.blobs import Store

AGREE_S = 60.0  # Clocks that differ by no more count as one.
FRESH_S = 1.0  # for which callers share a reading


class Reading(NamedTuple):
    """The two medians, which are far apart only if half of the clocks are wrong."""

    earliest: float
    latest: float

    @property
    def is_agreed(self) -> bool:
        return self.latest - self.earliest <= AGREE_S

    def agreed(self) -> float:
        if not self.is_agreed:
            raise Unavailable(
                f"the nodes' clocks differ by {self.latest - self.earliest:,.0f} s, and none has a majority; "
                "set them right, or start another node",
                "clock",
            )
        return self.earliest


class Clock:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._asking: asyncio.Task[Reading | None] | None = None
        self._asked_at = self._asked_time = 0.0  # by the steady clock, and by the time of day

    async def read(self) -> Reading:
        is_old = host.now() - self._asked_at > FRESH_S or abs(host.wall() - self._asked_time) > AGREE_S
        if self._asking is None or (is_old and self._asking.done()):
            self._asking, self._asked_at, self._asked_time = spawn(self._ask()), host.now(), host.wall()
        if (reading := await asyncio.shield(self._asking)) is None:
            raise Unavailable("too few nodes answer to tell the time of day", "no_quorum")
        return reading

    async def best_guess(self) -> float:
        """For what is only shown."""
        try:
            reading = await self.read()
        except Unavailable:
            return host.wall()
        own = host.wall()
        return own if reading.earliest - AGREE_S <= own <= reading.latest + AGREE_S else reading.earliest

    async def _ask(self) -> Reading | None:
        view = self._store.mirror.view
        others = view.live - {self._store.node}
        needed = max(view.quorum, (len(others) + 1) // 2 + 1)

        def times(answers: Collection[Usage]) -> list[float]:
            return sorted([host.wall(), *(answer.time or host.wall() for answer in answers)])

        def enough_agree(answers: Collection[Usage]) -> bool:
            found = times(answers)
            return any(last - first <= AGREE_S for first, last in zip(found, found[needed - 1 :], strict=False))

        found = times((await self._store.peers.ask_all("GET", "usage", Usage, others, enough_agree)).values())
        return Reading(median_low(found), median_high(found)) if len(found) >= view.quorum else None
