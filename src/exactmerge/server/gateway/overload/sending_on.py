"""Sends uploads on to other nodes, by flow/lateness.py. Their sites resume there, from the start that is stored."""

import asyncio
import logging
import math
import statistics
from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass

from exactmerge.flow.admission import Stream
from exactmerge.flow.capacity import Backlog, Load
from exactmerge.flow.constants import HEDGE_S, LATE_S, SLACK_SHARE, STAYING_SHARE, WARY_S
from exactmerge.flow.lateness import (
    Comparison,
    Pace,
    Throughput,
    Watch,
    backlog_of,
    crowding_s,
    usual_backlog,
    with_turns,
)
from exactmerge.server import host
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store.health import Health

log = logging.getLogger(__name__)


@dataclass(eq=False)
class Admitted:
    """An upload in the window."""

    model: str
    site: Hashable
    size: int
    eviction: asyncio.Timeout
    is_resumed: bool
    age_s: float  # since its first try at any node, when it came
    came_at: float
    link_s: float  # the most that its link has seemed to need
    watch: Watch | None = None  # until all of it is checked

    def may_move(self, now: float) -> bool:
        return bool(self.site) and now >= self.came_at + STAYING_SHARE * self.age_s


class SendingOn:
    def __init__(self, checkers: int, mirror: Mirror, health: Health) -> None:
        self._checkers, self._mirror, self._health = checkers, mirror, health
        self._throughput, self._ticked_at = Throughput(checkers), 0.0
        self._s_per_byte = 0.0  # of a usual site's link
        self._peers: list[Load] = []  # A node that is very slow hears from none.
        self._usual_per_s = 0.0  # their pace when it was last late. An idle node does not ask them.
        self._late_since, self._wary_until = math.inf, -math.inf
        self._turned_away = set[Hashable]()  # sites. One that comes back has nowhere else to go.

    def begin(self) -> None:
        self._ticked_at = host.now()

    def turns_away(self, site: Hashable, size: int) -> bool:
        """A new upload, for a while after the node was late. It has made room, but may be as slow as before."""
        if host.now() > self._wary_until:
            self._turned_away.clear()
            return False
        own, peers = self._health.uploads, self._health.peers_loads()
        usual = usual_backlog(peers, own) if peers else Backlog(0, self._usual_per_s, 0.0)
        if not (site and usual and Comparison(own, usual, self._checkers, HEDGE_S).would_be_late(size)):
            return False
        is_first = site not in self._turned_away
        self._turned_away.add(site)
        return is_first

    def watch(self, upload: Admitted, stream: Stream) -> None:
        """A stored start hides the link's speed."""
        upload.watch = Watch(host.now(), stream, upload.size, self._s_per_byte * upload.is_resumed)

    def note_checked(self, upload: Admitted, size: int, unchecked_bytes: int) -> None:
        if watch := upload.watch:
            self._throughput.note(size, watch.take_held_s(host.now()))
            watch.unchecked_bytes, upload.watch = unchecked_bytes, watch if unchecked_bytes else None

    def tick(self, admitted: Collection[Admitted]) -> None:
        now, self._peers = host.now(), self._health.peers_loads() or self._peers
        paces = self._observe(now, admitted, crowding_s(self._health.queueing_s, self._peers))
        self._health.uploads = backlog_of(paces.values(), self._throughput.per_s)
        held = {each: pace for each, pace in paces.items() if pace.is_held}
        age_s = max((each.age_s + now - each.came_at for each in held), default=0.0)
        for upload in self._choose(now, age_s, {each: pace for each, pace in held.items() if each.may_move(now)}):
            self._turned_away.add(upload.site)
            upload.eviction.reschedule(0)

    def _choose(self, now: float, age_s: float, movable: Mapping[Admitted, Pace]) -> list[Admitted]:
        own = self._health.uploads
        usual = usual_backlog(self._peers, own)
        comparison = Comparison(own, usual, self._checkers, HEDGE_S + SLACK_SHARE * age_s) if usual else None
        if not (comparison and any(map(comparison.is_late, movable.values()))):
            self._late_since = math.inf
            return []
        self._late_since = min(now, self._late_since)
        if now < self._late_since + LATE_S:
            return []
        self._wary_until, self._usual_per_s = now + WARY_S, comparison.usual.bytes_per_s
        chosen = comparison.to_send_on(movable, max(1, len(self._mirror.view.fit) - 1))
        log.info("sending %d late uploads on: %s against %s", len(chosen), own, usual)
        return chosen

    def _observe(self, now: float, admitted: Collection[Admitted], crowded_s: float) -> dict[Admitted, Pace]:
        watches = {each: each.watch for each in admitted if each.watch and not each.eviction.expired()}
        paces = {each: watch.observe(now, crowded_s) for each, watch in watches.items()}
        self._throughput.note(0, sum(watch.take_held_s(now) for watch in watches.values()))
        self._throughput.observe(now - self._ticked_at, any(pace.is_crowded for pace in paces.values()))
        links = [pace.link_s / pace.unchecked_bytes for pace in paces.values() if pace.link_s]
        self._s_per_byte, self._ticked_at = statistics.median(links or [self._s_per_byte]), now
        return with_turns(paces, self._throughput.per_s or math.inf)

    def end(self) -> None:
        self._peers, self._late_since = [], math.inf
        self._health.uploads = Backlog(0, self._throughput.per_s, 0.0)
