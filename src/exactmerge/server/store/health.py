"""Measures this node for the machines of flow/, and gives their verdicts to the node's other parts."""

import asyncio
import logging
import math
from collections.abc import Callable

from exactmerge.errors import Unavailable
from exactmerge.flow import background
from exactmerge.flow.capacity import Backlog, Capacity, Channel, Load, OwnCapacity
from exactmerge.flow.constants import DEGRADED_S, DOWNLOADS_FIRST_S, PROBE_BYTES, TICK_S, TRIFLE_BYTES
from exactmerge.flow.fitness import Fitness, Retiming, SelfCheck, Standing
from exactmerge.flow.probes import Probes
from exactmerge.flow.rates import Rate
from exactmerge.flow.soundness import Soundness
from exactmerge.flow.troubles import Troubles
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.reports.status import round_key, trouble_key, trouble_keys, wait_key
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import BlobId, Presence
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store import stopwatch
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.peers import Peers

log = logging.getLogger(__name__)


def _standing(view: View, node: str) -> Standing:
    serving = (view.live | {node}) - view.draining
    told_at = {other: view.revision_of(key_of.alive(other)) for other in (serving - view.fit) & view.live}
    behind = sum(revision > told_at[node] for revision in told_at.values()) if node in told_at else 0
    return Standing(len(serving), len(view.fit - {node}), behind, view.copies, view.quorum)


class Health:
    def __init__(self, node: str, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters) -> None:
        self._node, self._mirror, self._disk, self._peers, self._meters = node, mirror, disk, peers, meters
        self.has_queue = False  # of uploads
        self.uploads = Backlog(0, 0.0, 0.0)
        self.holds_up_a_publish = False  # by its merge, at the last tick
        self.in_line: Callable[[], int] = int  # for a place in that queue
        self.merge_backlog: Callable[[], float] = float  # in bytes
        self.merge_waits: Callable[[], dict[str, str]] = dict  # by model: what it lacks that other models have
        self.is_finishing: Callable[[], bool] = bool  # results, which moves no bytes until they are made
        self.evict: Callable[[], object] = bool  # the uploads under way
        self.hang_up: Callable[[], object] = bool  # on them, from any thread
        self._downloads_by, self._is_aside = 0.0, False
        self._working_as: Standing | None = None  # while it has work to be slow at
        self._retiming, self._soundness, self._troubles = Retiming(), Soundness(), Troubles()
        self._waits = Troubles()
        self._silent = self._unreached = frozenset[str]()  # at the last look for peers, and at the last two
        self._capacity, self._busy, self._probes, self._check = OwnCapacity(), Rate(), Probes(), SelfCheck()

    @property
    def weight(self) -> float:
        return self._mirror.view.weights.get(self._node, 1.0)

    @property
    def capacity(self) -> Capacity:
        return self._capacity.at(host.now())

    @property
    def queueing_s(self) -> float:
        return self._probes.queueing_s(host.now())

    @property
    def waits_for_disk(self) -> bool:
        """The page cache takes any number of uploads at once, which must not pass for room."""
        return self._disk.sets_the_pace

    def learn_intake(self, bytes_per_s: float | None) -> None:
        self._capacity.learn_intake(host.now(), bytes_per_s)

    def learn_busy_s(self, each_core_s: float) -> None:
        self._busy.observe(host.now(), each_core_s)

    def learn_flops(self, core_flops: float, cores: int) -> None:
        self._capacity.learn_flops(core_flops, cores)

    def is_failing(self) -> bool:
        """This node's own verdict, which it tells the ledger."""
        return self._check.is_degraded(host.now()) or self._probes.is_cut_off

    def presence(self, incarnation: int, capacity: Capacity) -> Presence:
        disk, is_failed = self._disk, self._soundness.has_failed(host.now())
        view, is_hung, is_stuck = self._mirror.view, self._soundness.is_hung(host.now()), self._soundness.is_stuck
        sound = sum(not view.presence[node].hangs for node in placement.serving(view) if node != self._node)
        # Its other files serve, and if every node stepped aside for one, a balancer would reach none.
        is_relieved = is_stuck and sound > 0
        # Copies that it will not read must be made again. But it can still store, if the quorum needs it.
        is_failed |= disk.reads.too_many_hang and sound >= view.quorum
        return Presence(
            incarnation,
            slow=self.is_failing() or is_failed or is_hung or is_relieved,
            capacity=capacity,
            full=disk.is_full and not is_failed,
            tight=disk.is_tight and not is_failed,
            failed=is_failed,
            volume=disk.volume,
            cut_off=self._probes.is_cut_off,
            unreached=tuple(sorted(self._unreached)),
            troubles=self._troubles.told(trouble_keys(view)) | self._lasting_waits(),
            hangs=is_hung or is_stuck or disk.reads.too_many_hang,
        )

    def _lasting_waits(self) -> dict[str, str]:
        """Of closed rounds."""
        models = ((self._mirror.view.models.get(name), lack) for name, lack in self.merge_waits().items())
        waits = {wait_key(model): lack for model, lack in models if model and not model.round.open}
        for key, lack in waits.items():
            self._waits.note(host.now(), key, lack)
        return self._waits.told(waits)

    def note_trouble(self, model_id: str, number: int, cause: str) -> None:
        """Of work on this round that has failed, and will be tried again."""
        self._troubles.note(host.now(), round_key(model_id, number), cause)

    def note_unstored(self, upload: BlobId, cause: str) -> None:
        for model in self._mirror.view.models.values():
            if model.round.open and model.blob(upload.hash) == upload:
                self._troubles.note(host.now(), trouble_key(model), cause)

    async def look_for_peers(self) -> None:
        """A drain must have others read their copies, and a lease does not show that they can be asked."""
        view = self._mirror.view
        is_leaving = self._node in view.draining and not placement.is_drained(view, self._node)
        asked = frozenset(placement.serving(view) if is_leaving else ())
        silent = asked.difference(await self._peers.ask_all("GET", "load?padding=0", Load, asked))
        self._silent, self._unreached = silent, silent & self._silent

    async def look_at_calls(self) -> None:
        for path in sorted({str(read.path) for read in self._disk.look_for_hangs() if not read.is_replaced}):
            log.warning("%s hangs, so other copies are read in its place", path)
        was_stuck = self._soundness.is_stuck
        self._soundness.see_calls(host.now(), [*self._disk.calls.copy(), *self._disk.reads.under_way.copy()])
        if self._soundness.is_stuck and not was_stuck:
            log.error("a file in %s hangs, so this node steps aside if it can; check its disk", self._disk.folder)
        elif was_stuck and not self._soundness.is_stuck:
            log.warning("no file in %s hangs any more", self._disk.folder)

    async def try_disk(self) -> None:
        had_failed = self._soundness.has_failed(host.now())
        self._soundness.begin(host.now(), self._disk.calls.copy())
        is_written = await self._disk.apart.run(self._disk.takes_writes)
        self._soundness.end(host.now(), is_written)
        if self._soundness.has_failed(host.now()) and not had_failed:
            log.error("the disk of %s cannot be written, so this node's copies no longer count", self._disk.folder)
        elif had_failed and is_written:
            log.warning("the disk of %s can be written again", self._disk.folder)

    def is_degraded(self) -> bool:
        """By its own verdict too: a slow link may carry no word to or from the ledger until it is relieved."""
        view = self._mirror.view
        knows_it = self._check.is_degraded(host.now()) and len(view.fit - {self._node}) >= view.quorum
        return knows_it or view.is_degraded(self._node)

    def degraded(self) -> Unavailable:
        return Unavailable(f"node {self._node} is slow just now; another will be quicker", "busy")

    def check_not_degraded(self) -> None:
        if self.is_degraded():
            raise self.degraded()

    def expect_downloads(self, size: float) -> None:
        """Of about so many bytes from this node."""
        if size > TRIFLE_BYTES:
            self._downloads_by = host.now() + DOWNLOADS_FIRST_S

    def _keeps_uploads_waiting(self) -> bool:
        return self.has_queue or self.in_line() > 0

    def has_room(self) -> bool:
        """For work that no site waits for."""
        meter = self._meters.for_sites
        rate = meter.rate.so_far(meter.bytes)
        is_behind = background.is_moving(rate, self._busy.per_s) and self.merge_backlog() > TRIFLE_BYTES
        expects_sites = host.now() < self._downloads_by
        return background.has_room(rate, meter.rate.peak, self._keeps_uploads_waiting() or is_behind or expects_sites)

    async def wait_for_room(self, is_due: Callable[[], object] = bool) -> None:
        while not (is_due() or self.has_room()):
            await asyncio.sleep(TICK_S)

    def _is_active(self) -> bool:
        return bool(self._meters.for_sites.rate.per_s or self._disk.arriving or self.is_finishing())

    def is_working(self) -> bool:
        return self._is_active() or (bool(self.merge_backlog()) and self._can_merge())

    def _can_merge(self) -> bool:
        """A backlog that waits for lost inputs is no work to be slow at."""
        view = self._mirror.view
        return any(model.accepted and not placement.unreachable_inputs(view, model) for model in view.models.values())

    def load(self) -> Load:
        received, sent, written = self._meters.received.rate, self._meters.sent.rate, self._meters.written
        # Socket buffers take bytes faster than the link does, so only what was received shows its peak.
        link = Channel(max(received.per_s, sent.per_s), received.peak, self._probes.delay_s(host.now()))
        disk = Channel(written.rate.per_s, written.rate.peak, written.delays.median_s(host.now()))
        backlog_bytes = self._disk.awaited_bytes + self.merge_backlog()
        core_flops = self._capacity.core_flops and min(self._capacity.core_flops, self._retiming.core_flops)
        has_queue = self._keeps_uploads_waiting()
        return Load(link, disk, backlog_bytes, core_flops, self._busy.per_s, has_queue, self.uploads)

    def peers_loads(self) -> list[Load]:
        """Of those that this node last asked, and that take uploads."""
        loads = self._probes.poll.loads if self._probes.poll else {}
        return [load for node, load in loads.items() if node in self._mirror.view.fit]

    def knows_a_peer_without_a_queue(self) -> bool:
        return any(not load.has_queue for load in self.peers_loads())

    async def probe(self) -> None:
        await self._poll()
        if self._check.is_suspect:  # Or one hiccup would stand as the latest word for two more ticks.
            await self._poll()

    async def _poll(self) -> None:
        view = self._mirror.view
        others = view.fit - {self._node} or view.live - {self._node}
        if not others or not (self._probes.is_due or self.is_working() or self._peers.is_avoiding_any()):
            self._probes.rest()
            return
        if not (self._is_active() or self._check.is_suspect) and self._probes.is_fresh(host.now()):
            return
        self._probes.begin(poll := self._peers.new_poll(others))
        await self._peers.conduct(poll, PROBE_BYTES)
        sent = self._meters.sent.rate  # A crowd's downloads can fill the node's own queue, which then drops its probes.
        is_link_free = background.has_room(sent.per_s, sent.peak, has_queue=False)
        self._probes.end(host.now(), is_link_free and self._peers.is_unheard(poll))

    def watch_cores(self, each_core_s: float) -> None:
        """Once a tick, from beside the node's loop. When a node is throttled, that takes seconds for each turn."""
        now, standing = host.now(), self._working_as
        if self._retiming.should_begin(now, each_core_s, standing is not None) and standing:
            self._disk.waiters.submit(self._time_a_core, now, standing)

    def _time_a_core(self, now: float, standing: Standing) -> None:
        fitness, timings = Fitness.SUSPECT, list[float]()
        try:
            while fitness is Fitness.SUSPECT:
                timings.append(stopwatch.wall_flops())
                fitness = self._check.observe_timings(now, timings, standing)
                if fitness is not Fitness.FIT:
                    stopwatch.distrust()
            if fitness is Fitness.DEGRADED:
                self._working_as = None
                self.hang_up()
        finally:
            self._retiming.end(max(timings, default=math.inf))

    def judge(self) -> None:
        """Once a tick, and apart from the probes: a slow node's take seconds."""
        view, poll = self._mirror.view, self._probes.poll
        is_awaited = any(not (model.round.open or model.held) for model in view.models.values())
        self.holds_up_a_publish = is_awaited and (
            self.is_finishing() or bool(self.merge_backlog() and self._can_merge())
        )
        own, standing = self.load() if poll and self._node not in view.draining else None, _standing(view, self._node)
        fitness = self._check.observe(host.now(), own, poll.loads.values() if poll else (), standing)
        was_aside, self._is_aside = self._is_aside, fitness is Fitness.DEGRADED
        self._working_as = standing if own and not self._is_aside else None
        if self._is_aside and not was_aside:
            log.warning("degraded for %.0f s, as this node is slow: %s against %s", DEGRADED_S, own, self._check.usual)
            self.evict()
        elif was_aside and not self._is_aside:
            log.warning("no longer degraded")
        if self._is_aside != was_aside:
            self._mirror.wake_all()
