"""Keeps sites to their share of a node's open files, and of its loop."""

from collections import defaultdict
from collections.abc import Callable, Hashable

from aiohttp import web

from exactmerge import limits
from exactmerge.errors import Unavailable
from exactmerge.flow.constants import (
    ANSWERS_PER_S,
    FETCH_TIMES,
    LONGEST_TURN_WAIT_S,
    POLLS_PER_S,
    RETURNS_PER_S,
    SHORTEST_HELD_S,
)
from exactmerge.flow.files import FilePlan
from exactmerge.flow.retrying import Returns
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Budget
from exactmerge.server.gateway.overload.long_polls import LongPolls
from exactmerge.server.gateway.overload.request_queue import Turns


class Crowd:
    """`accepted` gives the number of connections that the node has accepted and not yet closed.

    `bookings` gives the number of sites to book for each that should return.
    """

    def __init__(self, files: FilePlan, accepted: Callable[[], int], bookings: Callable[[], int] = lambda: 1) -> None:
        self._files, self._accepted, self._bookings = files, accepted, bookings
        self.requests = Budget(files.sites, "requests")
        self.waits = Budget(files.waits, "sites that wait")
        self.turns = Turns()
        self.long_polls = LongPolls(self.turns)
        # A line for each route, so that no upload waits behind other requests.
        self._by_route = defaultdict[str, Returns](lambda: Returns(RETURNS_PER_S))
        self._for_a_place, self._after_a_fault = Returns(ANSWERS_PER_S), Returns(ANSWERS_PER_S)
        self._gone: set[Hashable] = set()  # sites that hung up on a held poll

    async def enter(self) -> None:
        """Before any work for a site's request. One that would wait so long that its site probed is turned away."""
        if self.turns.delay_s > LONGEST_TURN_WAIT_S:
            raise Unavailable("the node has more requests than it can answer just now", "busy")
        await self.turns.take()

    def note_served(self, site: Hashable, route: str) -> None:
        self._by_route[route].note_served(host.now(), site)

    def has_a_place_in_line(self, length: int) -> bool:
        """Each upload will want a place for its poll. Once those are gone, a short line still keeps the node busy."""
        files, callers = self._files, length + self.requests.lent
        return callers < (files.sites if length < files.uploads else files.waits)

    def pause_s(self, site: Hashable, route: str, is_busy: bool, is_poll: bool, line_s: float = 0.0) -> int:
        """For which a site that is turned away should stay away. News would reach a poll only after those that wait."""
        if not is_busy:
            return self._after_a_fault.pause_s(host.now(), site)
        if is_poll:
            ahead = self.waits.lent + self._for_a_place.away
            return self._for_a_place.pause_s(host.now(), site, FETCH_TIMES * ahead / ANSWERS_PER_S)
        return self._by_route[route].pause_s(host.now(), site, line_s, self._bookings())

    @property
    def poll_s(self) -> float:
        """No longer than needed, since a site cannot tell a paused node from a quiet one in less."""
        return min(limits.LONGEST_WAIT_S, self.waits.lent // POLLS_PER_S)

    def holds(self, site: Hashable, wait_s: float) -> bool:
        """Whether to keep this poll past its time. A site that hung up on its last may have a proxy that buffers."""
        was_gone = site in self._gone
        self._gone.discard(site)
        return not was_gone and SHORTEST_HELD_S <= wait_s < self.waits.lent / POLLS_PER_S

    def note_gone(self, site: Hashable) -> None:
        self._gone.add(site)

    def keeps_idle_connections(self) -> bool:
        return self._accepted() <= self._files.sites


CROWD = web.AppKey("crowd", Crowd)
