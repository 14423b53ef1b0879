"""Lets uploads in by the window of flow/admission.py. It paces them, and has no say in whether they are accepted."""

import asyncio
import math
import socket
import struct
from collections.abc import AsyncIterator, Callable, Hashable, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, suppress
from typing import TypeVar

from exactmerge import limits
from exactmerge.errors import Unavailable
from exactmerge.flow.admission import IntakeMeter, Reading, Stream, Window, redirect_after_s, self_paced
from exactmerge.flow.constants import (
    AHEAD_STEPS_PER_S,
    LATELY_S,
    LEAST_SLOT_BYTES,
    LONGEST_TURN_WAIT_S,
    MOST_QUEUED,
    TICK_S,
)
from exactmerge.flow.retrying import Allowance
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Budget, Signal
from exactmerge.server.gateway.overload.sending_on import Admitted, SendingOn
from exactmerge.server.host import Threads
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store.disk import STEP_BYTES
from exactmerge.server.store.health import Health
from exactmerge.server.store.meter import Meters

T = TypeVar("T")

RESUMED_S = 3600.0  # A resumed upload goes first, since its stored start hides its link's speed.


class Admission:
    def __init__(self, memory_bytes: int, mirror: Mirror, meters: Meters, health: Health, checkers: Threads) -> None:
        self._checkers, self._intake = checkers, IntakeMeter(checkers.count)
        self._checking = Budget(2 * checkers.count, "checks")  # Each thread has its next one at hand.
        self._mirror, self._meters, self._health = mirror, meters, health
        self._window = Window(memory_bytes)
        self._budget = Budget(self._window.size, "uploads", MOST_QUEUED, spare=LEAST_SLOT_BYTES)
        self._under_way: dict[asyncio.Timeout, socket.socket | None] = {}
        self._began, self._expected = Signal(), dict[Hashable, float]()
        self.moved = Signal()  # when an upload ends
        self._ahead = Allowance(AHEAD_STEPS_PER_S * checkers.count, 0, AHEAD_STEPS_PER_S * checkers.count)
        self._streams: dict[Stream, int] = {}  # with their buffers' bytes
        self._admitted: dict[object, Admitted] = {}  # by their tasks
        self._sending_on, self._behind_until = SendingOn(checkers.count, mirror, health), 0.0
        health.evict, health.hang_up = self._evict, self._hang_up

    def has_enough_waiting(self, further_on: int = 0) -> bool:
        """To keep the node busy. The rest of the queue is for those that pass no load shedder."""
        while self._expected and self._expected[oldest := next(iter(self._expected))] < host.now():
            del self._expected[oldest]  # Its request has ended on the way.
        return 2 * (self._budget.waiting + len(self._expected) + further_on) >= MOST_QUEUED

    @property
    def is_behind(self) -> bool:
        """Whether a round waits for this node: its uploads for a place or a core, or its publish for the merge."""
        return host.now() < self._behind_until or self._health.holds_up_a_publish

    def has_a_step_ahead(self) -> bool:
        """For a site that fetches ahead. A few such sites are never held back, and a crowd always gets on."""
        return not self.is_behind or self._ahead.spend(host.now())

    def expect(self, site: Hashable) -> None:
        """Counts an upload that is on its way to `slot`. Thousands can pass the shedder in one turn of the loop."""
        self._expected.setdefault(site, host.now() + LONGEST_TURN_WAIT_S)

    @asynccontextmanager
    async def slot(
        self,
        size: int,
        buffer_bytes: int,
        sender: asyncio.BaseTransport | None = None,
        site: Hashable = None,
        is_resumed: bool = False,
        model: str = "",
        age_s: float = 0.0,
    ) -> AsyncIterator[None]:
        """Raises Unavailable if the site is better off with another node, even halfway through its upload."""
        self._expected.pop(site, None)
        self._health.check_not_degraded()
        if self._sending_on.turns_away(site, size):
            raise self._health.degraded()
        buffer_bytes = max(buffer_bytes, LEAST_SLOT_BYTES)
        try:
            async with asyncio.timeout(None) as eviction, AsyncExitStack() as stack:
                self._under_way[eviction] = sender.get_extra_info("socket") if sender else None
                stack.callback(self._under_way.pop, eviction)
                stack.callback(self.moved.fire)
                self._began.fire()
                await self._wait(stack, model, math.inf if is_resumed else size, buffer_bytes)
                self._intake.hold(host.now(), buffer_bytes)
                stack.callback(lambda: self._intake.hold(host.now(), -buffer_bytes))
                task, link_s = asyncio.current_task(), RESUMED_S * is_resumed
                self._admitted[task] = Admitted(model, site, size, eviction, is_resumed, age_s, host.now(), link_s)
                stack.callback(self._admitted.pop, task)
                yield
        except TimeoutError:
            if eviction.expired():
                raise self._health.degraded() from None
            raise

    @contextmanager
    def streaming(self, stream: Stream, buffer_bytes: int) -> Iterator[None]:
        """Within a `slot`, for an upload that is long enough to show its link's speed."""
        self._streams[stream] = max(buffer_bytes, LEAST_SLOT_BYTES)
        if upload := self._admitted.get(asyncio.current_task()):
            self._sending_on.watch(upload, stream)
        try:
            yield
        finally:
            del self._streams[stream]

    def note_checked(self, size: int, unchecked_bytes: int) -> None:
        """Within a `slot`: so many more of its upload's bytes have passed, and so many are left."""
        if upload := self._admitted.get(asyncio.current_task()):
            self._sending_on.note_checked(upload, size, unchecked_bytes)

    async def compute(self, left_s: float, work: Callable[[], T]) -> T:
        """Checks take a thread a core, however many uploads are in. More would starve the loop, and cost the lease.

        A model's upload whose link needs longest goes first: it cannot make up for a wait, and the round ends with it.
        It keeps that place to its end. Otherwise all would end together, and the sums could begin only then.
        """
        self._intake.count_checks(1)
        if upload := self._admitted.get(asyncio.current_task()):
            left_s = upload.link_s = max(upload.link_s, left_s)
        try:
            async with self._checking.claim(1, None, int(1e6 * left_s), upload.model if upload else ""):
                return await self._checkers.run(work)
        finally:
            self._intake.count_checks(-1)

    async def _wait(self, stack: AsyncExitStack, model: str, size: float, buffer_bytes: int) -> None:
        """A model's largest go first. One that began last would keep the round open after the links had fallen idle."""
        until = host.now() + limits.QUEUE_S
        wait_s = redirect_after_s(self._budget.waiting, len(self._mirror.view.fit))
        while True:
            try:
                await stack.enter_async_context(self._budget.claim(buffer_bytes, wait_s, size, model))
                return
            except Unavailable:
                wait_s = TICK_S
                if not self._window.is_growing or host.now() > until or self._budget.waiting >= MOST_QUEUED:
                    raise

    def _evict(self) -> None:
        if self._health.is_degraded():
            for eviction in [eviction for eviction in self._under_way if not eviction.expired()]:
                eviction.reschedule(0)

    def _hang_up(self) -> None:
        """Sends the sites away without the loop. They take it for a cut, and resume elsewhere."""
        for connection in filter(None, list(self._under_way.values())):
            with suppress(OSError):
                # Only a reset reaches a sender whose window is shut, once the rest has been read and thrown away.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.shutdown(socket.SHUT_RDWR)

    def _reading(self) -> Reading:
        return Reading(host.now(), self._meters.uploads.bytes, self._meters.received.bytes)

    async def pace_a_burst(self) -> None:
        """From the next upload until none is left."""
        await self._began.until(lambda: self._under_way, None)
        health = self._health
        self._sending_on.begin()
        self._intake.begin_tick(self._reading())
        while self._under_way:
            await asyncio.sleep(TICK_S)
            health.has_queue = self._budget.waiting > 0
            sample = self._intake.end_tick(self._reading(), health.has_queue, health.queueing_s)
            sample = sample._replace(waits_for_disk=health.waits_for_disk)
            if sample.has_queue or sample.waits_for_cores:
                self._behind_until = host.now() + LATELY_S
            if health.is_degraded():
                self._evict()
                continue
            self._window.observe(sample, health.weight)
            slow = self_paced(self._streams, self._meters.received.rate)
            self._budget.resize(self._window.size_beside(slow, STEP_BYTES))
            self._sending_on.tick(self._admitted.values())
            if sample.has_queue or not self._window.capacity:
                health.learn_intake(self._window.capacity)
        self._behind_until = 0.0
        self._sending_on.end()
        self._window.settle(health.weight)
        self._budget.resize(self._window.size)
