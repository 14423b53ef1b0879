"""What every handler can reach."""

import asyncio
import sys
import time
from collections import Counter
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, TypeVar

import psutil
from aiohttp import web

from exactmerge.errors import Unavailable
from exactmerge.formats.api import Usage
from exactmerge.rounds.view import View
from exactmerge.server.gateway.heads import Heads
from exactmerge.server.gateway.staging import Staging
from exactmerge.server.gateway.timings import Timings
from exactmerge.server.store import turns
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.catalog import Catalog
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.waiting import Budget, Threads, all_of, spawn

T = TypeVar("T")

CURRENT_FOR_S = 30.0  # A node that has been out of touch for longer may have missed a revoked token.


@dataclass
class Services:
    store: Store
    catalog: Catalog
    threads: Threads
    admin_token_hash: str
    peer_secret_hash: str
    uploads: Budget  # of memory
    bulk: Budget  # of memory, for the admin's large requests
    stopping: bool = False
    fast_uploads: Budget = field(default_factory=lambda: Budget(turns.PLACES, "uploads"))
    large_copies: Budget = field(default_factory=lambda: Budget(turns.LARGE_COPIES, "copies"))
    under_way: Counter[tuple[str, str, str]] = field(default_factory=Counter)  # by model, site and route
    pending: dict[str, asyncio.Task[web.StreamResponse]] = field(default_factory=dict)  # slow requests, by ticket
    heads: Heads = field(default_factory=Heads)
    timings: Timings = field(default_factory=Timings)

    @cached_property
    def staging(self) -> Staging:
        return Staging(self.store)

    @property
    def mirror(self) -> Mirror:
        return self.store.mirror

    @property
    def view(self) -> View:
        return self.store.mirror.view

    def problem(self) -> str | None:
        """Why this node cannot take part in a round just now."""
        if self.stopping:
            return "the node is stopping"
        if self.mirror.problem:
            return self.mirror.problem
        if not self.store.incarnation or self.store.node not in self.view.live:
            return "the node has not joined the cluster yet"
        if time.monotonic() - self.mirror.confirmed_at > 5:
            return "the node cannot reach a quorum of the ledger"
        if len(self.view.live) < self.view.quorum:
            return f"no storage quorum: fewer than {self.view.quorum} nodes are up"
        return None

    def down(self) -> tuple[str, ...]:
        """The URLs that sites should keep away from."""
        view = self.view
        return tuple(view.members[node].url for node in view.members if node not in view.live or view.is_aside(node))

    def check_serving(self) -> None:
        if self.stopping or not self.store.incarnation or time.monotonic() - self.mirror.confirmed_at > CURRENT_FOR_S:
            raise Unavailable(f"node {self.store.node} is not ready: {self.problem()}", "not_ready")

    def check_not_aside(self) -> None:
        if self.store.is_aside():
            raise Unavailable(f"node {self.store.node} is slow just now; another will be quicker", "busy")

    async def unless_aside(self, work: Coroutine[Any, Any, T]) -> T:
        """For work that waits on this node's disk or link, which may be why it steps aside."""
        task = asyncio.create_task(work)
        try:
            while not (await asyncio.wait([task], timeout=0.25))[0]:
                self.check_not_aside()
            return task.result()
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)

    async def make_way_for_merging(self, behind_bytes: Callable[[], float], steps: int) -> None:
        """Leave some of the uploads to other nodes for as long as this node's merge is so many steps behind."""

        def is_behind() -> bool:
            return len(self.view.fit) > self.view.quorum and behind_bytes() > steps * turns.BEHIND_BYTES

        async def hold(budget: Budget, amount: int) -> None:
            async with budget.claim(amount, None, priority=sys.maxsize):
                await asyncio.Event().wait()

        if is_behind():
            holding = spawn(
                all_of(hold(self.fast_uploads, turns.BEHIND_PLACES), hold(self.large_copies, turns.BEHIND_COPIES))
            )
            try:
                while is_behind():
                    await asyncio.sleep(turns.LOOK_S)
            finally:
                holding.cancel()

    def usage(self) -> Usage:
        process, meters, disk = psutil.Process(), self.store.meters, self.store.disk
        with open("/proc/self/status") as status:  # Unlike getrusage, it does not inherit the parent's peak.
            peak_kib = next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))
        return Usage(
            memory_bytes=process.memory_info().rss,
            peak_memory_bytes=peak_kib << 10,
            cpu_s=time.process_time(),
            disk_bytes=disk.used_bytes,
            disk_free_bytes=disk.free_bytes,
            received_bytes=meters.received.bytes,
            sent_bytes=meters.sent.bytes,
            written_bytes=meters.written.bytes,
        )
