"""Gathers what the flow policy needs to know of this node, and keeps its verdicts."""

import asyncio
import logging
import math
import statistics
from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from exactmerge.errors import Unavailable
from exactmerge.flow import background, capacity
from exactmerge.flow.capacity import Capacity, Channel, Load
from exactmerge.flow.constants import (
    DEGRADED_S,
    FEWEST_SAMPLES,
    MEMORY_S,
    PROBE_BYTES,
    SAMPLES,
    SLOW_TICKS,
    SPARE_SHARE,
    TICK_S,
    UNHEARD_TICKS,
)
from exactmerge.flow.rates import Rate
from exactmerge.server import host
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.peers import Peers

log = logging.getLogger(__name__)


class Health:
    def __init__(self, node: str, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters) -> None:
        self._node, self._mirror, self._disk, self._peers, self._meters = node, mirror, disk, peers, meters
        self.has_queue = False  # of uploads
        self.merge_backlog: Callable[[], float] = float  # in bytes
        self.is_finishing: Callable[[], bool] = bool  # results, which moves no bytes until they are made
        self.degraded_until = 0.0
        self._capacity, self._intake_until = Capacity(), 0.0
        self._flops: deque[float] = deque(maxlen=SAMPLES)
        self._busy = Rate()
        self._probe_s: float | None = None
        self._best_probe_s = math.inf
        self._slow_ticks = self._unheard_ticks = 0

    @property
    def weight(self) -> float:
        return self._mirror.view.weights.get(self._node, 1.0)

    @property
    def capacity(self) -> Capacity:
        return self._capacity if host.now() < self._intake_until else replace(self._capacity, intake=None)

    @property
    def queueing_s(self) -> float:
        return 0.0 if self._probe_s is None else max(0.0, self._probe_s - self._best_probe_s)

    def learn_intake(self, bytes_per_s: float | None) -> None:
        self._capacity, self._intake_until = replace(self._capacity, intake=bytes_per_s), host.now() + MEMORY_S

    def learn_busy_s(self, each_core_s: float) -> None:
        self._busy.observe(host.now(), each_core_s)

    def learn_flops(self, core_flops: float, cores: int) -> None:
        self._flops.append(core_flops)
        if len(self._flops) >= FEWEST_SAMPLES:
            self._capacity = replace(self._capacity, flops=cores * statistics.median(self._flops))

    def is_failing(self) -> bool:
        """This node's own verdict, which it tells the ledger."""
        return host.now() < self.degraded_until or self._unheard_ticks >= UNHEARD_TICKS

    def is_degraded(self) -> bool:
        """By its own verdict too: a slow link may carry no word to or from the ledger until it is relieved."""
        view = self._mirror.view
        knows_it = host.now() < self.degraded_until and len(view.fit - {self._node}) >= view.quorum
        return knows_it or view.is_degraded(self._node)

    def degraded(self) -> Unavailable:
        return Unavailable(f"node {self._node} is slow just now; another will be quicker", "busy")

    def check_not_degraded(self) -> None:
        if self.is_degraded():
            raise self.degraded()

    def has_room(self) -> bool:
        """For work that no site waits for."""
        meter = self._meters.for_sites
        rate = meter.rate.so_far(meter.bytes)
        # Rounded uploads fill the cores long before the link. But a merge that waits for lost data may never catch up.
        is_behind = (rate > 0 or self._busy.per_s > SPARE_SHARE) and self.merge_backlog() > 0
        return background.has_room(rate, meter.rate.peak, self.has_queue or is_behind)

    async def wait_for_room(self, is_due: Callable[[], object] = bool) -> None:
        while not (is_due() or self.has_room()):
            await asyncio.sleep(TICK_S)

    def is_working(self) -> bool:
        return bool(
            self._meters.for_sites.rate.per_s or self._disk.arriving or self.is_finishing() or self.merge_backlog()
        )

    def load(self) -> Load:
        received, sent, written = self._meters.received.rate, self._meters.sent.rate, self._meters.written
        # Socket buffers take bytes faster than the link does, so only what was received shows its peak.
        link = Channel(max(received.per_s, sent.per_s), received.peak, self._probe_s)
        disk = Channel(written.rate.per_s, written.rate.peak, written.delays.median_s(host.now()))
        core_flops = self._flops[-1] if self._flops else None
        return Load(link, disk, self._disk.awaited_bytes + self.merge_backlog(), core_flops, self._busy.per_s)

    async def compare(self) -> None:
        """With a few peers. Only the node itself can do this: a site cannot tell it from its own slow link."""
        view = self._mirror.view
        others = view.fit - {self._node} or view.live - {self._node}
        is_new = self._best_probe_s == math.inf  # The best time is to be had before there is any work.
        if not others or not (is_new or self.is_working() or self._unheard_ticks or self._peers.is_avoiding_any()):
            self._probe_s, self._slow_ticks, self._unheard_ticks = None, 0, 0
            return
        can_be_spared = capacity.can_spare_one(
            len(view.fit - {self._node}), len(view.live - view.draining), view.copies
        )
        poll = await self._peers.poll(others, PROBE_BYTES)
        self._unheard_ticks = self._unheard_ticks + 1 if poll.is_cut_off else 0
        self._probe_s = statistics.median(poll.delays_s) if poll.delays_s else None
        self._best_probe_s = min(self._best_probe_s, math.inf if self._probe_s is None else self._probe_s)
        own = self.load()
        is_slow = can_be_spared and self._node in view.fit and capacity.is_slow(own, poll.loads.values())
        self._slow_ticks = self._slow_ticks + 1 if is_slow else 0
        if self._slow_ticks >= SLOW_TICKS and host.now() >= self.degraded_until:
            log.warning("degraded for %.0f s, since this node is slow: %s against %s", DEGRADED_S, own, poll.loads)
            self.degraded_until = host.now() + DEGRADED_S
            self._mirror.wake_all()
