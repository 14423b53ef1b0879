"""What every handler can reach."""

import asyncio
import os
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property

import psutil
from aiohttp import web

from exactmerge.errors import Unavailable
from exactmerge.flow.constants import HUNG_FOR_GOOD_S, NODES_TRIED, RETURN_S
from exactmerge.flow.speculation import Effort
from exactmerge.formats.api import Usage
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.names import SiteName
from exactmerge.formats.renewals import Renewal
from exactmerge.rounds import folding
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.view import Model, View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Budget, spawn
from exactmerge.server.gateway.audit_writer import AuditWriter
from exactmerge.server.gateway.clock import Clock
from exactmerge.server.gateway.overload.admission import Admission
from exactmerge.server.gateway.presence import Presence
from exactmerge.server.gateway.reporter import Reporter
from exactmerge.server.gateway.scores.desk import Desk
from exactmerge.server.gateway.scores.standings import Standings
from exactmerge.server.gateway.timings import Timings
from exactmerge.server.gateway.upload.staging import Staging
from exactmerge.server.gateway.upload.upload_batches import UploadBatches
from exactmerge.server.host import Credentials, Threads
from exactmerge.server.merger.tools import Giving
from exactmerge.server.replica.mirror import CURRENT_FOR_S, Mirror
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.catalog import Catalog
from exactmerge.server.store.heads import Heads
from exactmerge.server.workers import Workers, memory_of

# For the witness to be saved. An admin must be able to drain a node whose disk hangs, and sites to read from it.
ANSWER_WAITS_S = 2.0
CHANGE_WAITS_S = 5.0  # the same, before a revocation or a withdrawal is said to be unconfirmed
ALONE = "no other node has answered, so this one cannot tell whether the ledger was rolled back while it was away"


def _core_times() -> dict[str, float]:
    allowed = os.sched_getaffinity(0)
    cores = [times for core, times in enumerate(psutil.cpu_times(percpu=True)) if core in allowed]
    return {
        "computing": sum(core.user + core.nice for core in cores),
        "in the kernel": sum(core.system + core.irq + core.softirq for core in cores),
        "stolen": sum(core.steal for core in cores),
        "waiting for the disk": sum(core.iowait for core in cores),
        "idle": sum(core.idle for core in cores),
    }


@dataclass
class Services:
    store: Store
    catalog: Catalog
    threads: Threads
    admin_token_hash: str
    peer_secret_hash: str
    other_peer_secret_hash: str | None  # during a rotation
    credentials: Credentials
    admission: Admission
    bulk: Budget  # of memory, for large requests
    archives: Budget  # of memory, for `pull.tar`
    forms: Budget  # of memory, for making uploads of forms
    heads: Heads
    summed: Callable[[str, int], dict[int, int]]  # uploads by shard, for a model and a round
    effort: Callable[[str, int], Effort]  # likewise
    giving: Callable[[str, int], Giving]
    workers: Workers
    reporter: Reporter
    stopping: bool = False
    held_back: str | None = None  # why the node does not join the cluster yet
    under_way: Counter[tuple[str, str, str]] = field(default_factory=Counter)  # by model, site and route
    pending: dict[str, asyncio.Task[web.StreamResponse]] = field(default_factory=dict)  # slow requests, by ticket
    renewals_seen: dict[SiteName, Renewal] = field(default_factory=dict)  # not yet noted; see renewing.py
    suspects: dict[str, tuple[str, int]] = field(default_factory=dict)  # by model, with a manifest; see metrics.py
    timings: Timings = field(default_factory=Timings)

    @cached_property
    def audit_writer(self) -> AuditWriter:
        return AuditWriter(self.store)

    @cached_property
    def clock(self) -> Clock:
        return Clock(self.store)

    @cached_property
    def staging(self) -> Staging:
        return Staging(self.store)

    @cached_property
    def upload_batches(self) -> UploadBatches:
        return UploadBatches(self.store, self.admission)

    @cached_property
    def desk(self) -> Desk:
        return Desk(self.store.mirror)

    @cached_property
    def standings(self) -> Standings:
        return Standings(self)

    @cached_property
    def presence(self) -> Presence:
        return Presence(self.store)

    @property
    def mirror(self) -> Mirror:
        return self.store.mirror

    @property
    def view(self) -> View:
        return self.store.mirror.view

    def hold_back(self, reason: str | None) -> None:
        self.held_back = reason

    def has_ledger(self) -> bool:
        return not self.mirror.problem and host.now() - self.mirror.confirmed_at <= 5

    async def confirm_version(self, model: Model) -> None:
        """Before it is told of. Sites may read from a last node too."""
        published = self.view.revision_of(key_of.version(model.name, model.version))
        await self.store.confirmer.try_to_confirm(published, ANSWER_WAITS_S)

    async def confirm_receipt(self, receipt: Receipt) -> None:
        """A slow disk is waited for, as it is for the upload, unless the other nodes can do without this one."""
        view, revision = self.view, self.mirror.position.revision
        if (model := view.models.get(receipt.model)) and receipt.round <= model.version:
            return await self.confirm_version(model)
        if model and model.receipt(receipt.site) == receipt:
            revision = view.revision_of(key_of.entry(model.name, receipt.site))  # A repeat needs no further save.
        patience_s = ANSWER_WAITS_S if self.store.health.is_degraded() else 2 * HUNG_FOR_GOOD_S  # file and folder
        confirming = asyncio.create_task(self.store.confirmer.confirm(revision, patience_s))
        try:
            while not (await asyncio.wait([confirming], timeout=ANSWER_WAITS_S))[0]:
                if patience_s > ANSWER_WAITS_S:  # The node may have stepped aside meanwhile.
                    self.store.health.check_not_degraded()
            confirming.result()
        except Unavailable as error:
            raise Unavailable(f"the receipt is not safe yet, since {error}") from error
        finally:
            confirming.cancel()

    async def confirm_change(self, what: str) -> None:
        """For a change that protects a site, which an old copy of the ledger must not undo.

        No site is sure to send it again, as it would an upload. So a recovery must find it after a power cut too.
        """
        try:
            await self.store.confirmer.confirm(revision := self.mirror.position.revision, CHANGE_WAITS_S)
            if not await self.store.memory.has_noted(revision, CHANGE_WAITS_S):
                raise Unavailable(f"node {self.store.node} has not saved its copy of the ledger", "disk_full")
        except Unavailable as error:
            raise Unavailable(
                f"{what}, but an old copy of the ledger could undo that, since {error}. Then repeat this", error.code
            ) from error

    def problem(self) -> str | None:
        """Why this node cannot take part in a round just now. Anyone may be told, so it names no model or site."""
        if self.stopping:
            return "the node is stopping"
        if self.mirror.problem:
            return self.mirror.problem
        if not self.store.holdings.incarnation or self.store.node not in self.view.live:
            return self.held_back or "the node has not joined the cluster yet"
        if not self.has_ledger():
            return "the node cannot reach a quorum of the ledger"
        if lack := placement.lack_of_quorum(self.view, placement.serving(self.view)):
            return f"{lack}; {ALONE}" if self.mirror.is_alone else lack
        if self.mirror.is_alone:
            return ALONE
        if unsaved := self.store.memory.unsaved:
            return f"the node cannot save {min(unsaved)}, so it could not tell an old ledger from the newest"
        return None

    def down(self) -> tuple[str, ...]:
        """The URLs that sites should keep away from."""
        view = self.view
        return tuple(view.members[node].url for node in view.members if node not in view.live or view.is_degraded(node))

    def hurry_fold(self, model: Model) -> None:
        """Tells every node, once, that an admin waits for the fold under way. One that misses it only begins later."""
        if (manifest := folding.under_way(model)) and self.catalog.urgent_folds.get(model.name) != manifest:
            self.catalog.urgent_folds[model.name] = manifest
            spawn(self.store.peers.ask_all("PUT", f"urgent/{model.name}/{manifest}", bool))

    def just_left(self) -> set[str]:
        """The nodes that are down, and for so short a time that they may be back in a moment."""
        return {node for node in self.view.members if self.mirror.just_left([node], RETURN_S)}

    def bookings(self) -> int:
        """A refused site is booked at each node that it tries. That matters only to batches, which run out of uploads.

        Large uploads are slower than the least rate of returns, so more returns would only be more refusals.
        """
        return min(NODES_TRIED, max(1, len(self.view.fit))) if self.upload_batches.has_a_crowd else 1

    def check_serving(self) -> None:
        if (
            self.stopping
            or not self.store.holdings.incarnation
            or self.mirror.is_alone
            or self.mirror.heard
            or host.now() - self.mirror.confirmed_at > CURRENT_FOR_S
        ):
            raise Unavailable(f"node {self.store.node} is not ready: {self.problem()}", "not_ready")

    def usage(self) -> Usage:
        meters, disk, own, workers = self.store.meters, self.store.disk, memory_of(), self.workers.memory()
        times = psutil.cpu_times()
        return Usage(
            memory_bytes=own.now + workers.now,
            peak_memory_bytes=own.peak + workers.peak,
            cpu_s=time.process_time() + self.workers.cpu_s(),
            disk_bytes=disk.used_bytes,
            disk_free_bytes=disk.free_bytes,
            received_bytes=meters.received.bytes,
            sent_bytes=meters.sent.bytes,
            written_bytes=meters.written.bytes,
            idle_s=times.idle + times.iowait,
            stolen_s=times.steal,
            ended_at=dict(meters.ended_at),
            time=host.wall(),
            core_s=_core_times(),
            site_bytes=self.store.peers.traffic.site_bytes,
            cross_zone_bytes=self.store.peers.traffic.cross_zone_bytes.total(),
        )
