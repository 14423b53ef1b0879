"""Joining the cluster, and staying in it."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.documents import encode
from exactmerge.rounds import admin
from exactmerge.rounds.archive.witness import RECOVERY_HAS_BEGUN
from exactmerge.rounds.review.obstacles import listed
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Cluster, Member
from exactmerge.rounds.state.ledger import Delete, Is, Ledger, Put, Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import persist
from exactmerge.server.host import Aside
from exactmerge.server.node.config import NodeConfig
from exactmerge.server.node.seats import Seats
from exactmerge.server.store.blobs import Store

LEASE_S = 3
BEAT_S = 0.5
OVERDUE_S = 1.0  # since the last renewal, after which the loop beside the node's own takes over
WEDGED_S = 15.0  # A node whose own loop has begun no beat for this long is as good as dead, and may lose its lease.
_WAITING = "this node waits until those of an older release have stopped; upgrade {} too"

log = logging.getLogger(__name__)


class Membership:
    def __init__(self, config: NodeConfig, store: Store, memory_bytes: int, aside: Aside, seats: Seats | None) -> None:
        self._seats = seats
        self._memory_bytes, self._joined_as = memory_bytes, 0
        self._config, self._store, self._mirror, self._name = config, store, store.mirror, config.name
        self._lease: int | None = None
        self._aside, self._is_staying = aside, False
        self._beat_at = self._renewed_at = 0.0

    async def take_up(self, tell: Callable[[str | None], None]) -> None:
        """Before this node writes any fact, so that no earlier release goes on with a ledger of the new format.

        `tell` is told what the node waits for meanwhile.
        """
        mirror, new = self._mirror, Cluster(host.token(8), self._config.copies)
        rule, told = partial(admin.take_up, new=new, own=self._name), list[str]()
        await self._wait_for_facts(tell)
        while True:
            await persist(lambda: mirror.transact(rule), "reading the ledger")
            if mirror.view.cluster and mirror.view.cluster.format == Cluster.NEWEST:
                await persist(mirror.ask_others, "asking the other nodes what they have seen")
                return tell(None)
            while older := admin.older_nodes(mirror.view, self._name):
                if older != told:
                    told, reason = older, _WAITING.format(listed(older))
                    log.warning("%s", reason)
                    tell(reason)
                await mirror.milestone.wait(LEASE_S)

    async def _wait_for_facts(self, tell: Callable[[str], None]) -> None:
        """An empty ledger is a new cluster's, unless a recovery has founded it."""
        mirror, is_awaited = self._mirror, False
        while self._seats and not mirror.view.cluster:
            if not mirror.problem:
                if not (is_awaited := is_awaited or await self._seats.await_a_recovery()):
                    return
                tell(RECOVERY_HAS_BEGUN)
            await mirror.milestone.wait(LEASE_S)

    async def join(self) -> None:
        """Take a new incarnation, then own up to what the disk has lost. Only then does this node count."""
        config = self._config
        member = Member(config.url.rstrip("/"), config.zone or config.name, self._memory_bytes, host.wall())

        def start(view: View) -> Transaction:
            if self._joined_as:
                self._check_member(view)
            return admin.start_node(view, self._name, member)

        await persist(lambda: self._mirror.transact(start), "joining")
        incarnation = self._mirror.view.incarnation(self._name)
        await persist(self._mend_folder, "opening the data folder")
        await persist(self._store.holdings.disown_missing, "comparing the disk")
        self._store.holdings.incarnation = self._joined_as = incarnation

    def _check_member(self, view: View) -> None:
        if self._name not in view.members:
            raise Refused(f"node {self._name} was removed from the cluster; a new start adds it again", "removed")

    async def _mend_folder(self) -> None:
        disk = self._store.disk
        await disk.run(disk.make_folders)
        await disk.forget_missing()

    async def watch_folder(self) -> None:
        """A node that has lost files stops counting at once, and joins again as if it had been restarted."""
        disk = self._store.disk
        if self._store.holdings.incarnation and not await disk.seems_whole() and await disk.forget_missing():
            self._store.holdings.incarnation = 0
            with suppress(Unavailable):  # A save that met the removal has failed, and is in its pause.
                await self._store.memory.save_witness()
            log.error("files are missing from %s, so this node joins again without them", disk.folder)

    async def stay(self) -> None:
        """Raises Refused once this node has been removed, or another process has taken its name."""
        self._is_staying = True
        self._aside(self._keep_lease)
        try:
            await self._keep_beating()
        finally:
            self._is_staying = False

    async def _keep_lease(self, ledger: Ledger) -> None:
        """On another thread, so that load cannot cost the lease. That would move work, and load the others too."""
        while self._is_staying:
            now, lease = host.now(), None if self._mirror.is_refusing else self._lease
            if lease and now - self._renewed_at > OVERDUE_S and now - self._beat_at < WEDGED_S:
                with suppress(Unavailable):
                    await ledger.renew(lease)
            await asyncio.sleep(BEAT_S)

    async def _keep_beating(self) -> None:
        while True:
            self._check_member(self._mirror.view)
            if self._mirror.view.incarnation(self._name) != self._joined_as:
                raise Refused(f"another process has joined the cluster as node {self._name}")
            if not self._store.holdings.incarnation:
                await self.join()
            try:
                if not self._mirror.is_refusing:  # A ledger that was rolled back may still have its lease.
                    await self._beat()
                await asyncio.sleep(BEAT_S)
            except Unavailable as error:
                log.warning("no heartbeat: %s", error)
                await asyncio.sleep(BEAT_S / 2)

    async def _beat(self) -> None:
        mirror, started = self._mirror, host.now()
        self._beat_at = started
        revision = await mirror.ledger.renew(self._lease) if self._lease else None
        if revision is None:
            self._lease = await mirror.ledger.grant(LEASE_S)
        self._renewed_at = started
        health, told = self._store.health, mirror.view.presence.get(self._name)
        capacity = health.capacity if told is None or health.capacity.differs_from(told.capacity) else told.capacity
        presence = health.presence(self._store.holdings.incarnation, capacity)
        if revision is None or told != presence:
            alive = Put(key_of.alive(self._name), encode(presence), self._lease or 0)
            await mirror.commit(Transaction((Is(key_of.node(self._name), self._store.holdings.incarnation),), (alive,)))
        if revision is None:
            mirror.sync_soon()

    async def leave(self) -> None:
        """Lets the others take over at once, rather than when the lease ends."""
        guard = Is(key_of.node(self._name), self._store.holdings.incarnation)
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(1):
                await self._mirror.ledger.commit(Transaction((guard,), (Delete(key_of.alive(self._name)),)))
