"""Joining the cluster, and staying in it."""

import asyncio
import logging
import statistics
from collections.abc import Collection, Sequence
from contextlib import suppress

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.documents import encode
from exactmerge.rounds import admin
from exactmerge.rounds.facts import Cluster, Member, Presence
from exactmerge.rounds.ledger import Delete, Is, Put, Transaction
from exactmerge.server import host
from exactmerge.server.node.config import NodeConfig
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.meter import Pace, Paces
from exactmerge.server.store.waiting import persist

LEASE_S = 3
BEAT_S = 0.5
LISTED_BLOBS_PER_S = 20_000  # A large folder is looked through less often.
SLOW_FOR_S = 60.0
SLOW_AFTER_LOOKS = 3
PEERS_COMPARED = 5
# The others' peak is only what the round asks of them, which can be far less than their disks could do.
DISK_LESS, DISK_SLOWER = 2, 32
BRISK_BYTES_PER_S = 100e6  # While the others move less than this, no node is holding the round up.

log = logging.getLogger(__name__)


def lags(own: Pace, others: Sequence[Pace], less: int = 4, slower: int = 4) -> bool:
    """Whether this node's transfers crawl while it moves far less than the others. A busy node has only the first."""
    speeds = [pace.each for pace in others if pace.each]
    if own.each is None or len(speeds) < 2:
        return False
    usual_peak = statistics.median(pace.peak for pace in others)
    moves_less = usual_peak > BRISK_BYTES_PER_S and own.total < usual_peak / less
    return moves_less and own.each < statistics.median(speeds) / slower


def is_slow(own: Paces, others: Collection[Paces]) -> bool:
    links, disks = [pace.link for pace in others], [pace.disk for pace in others]
    # While the others' links are full their transfers crawl too, so a smaller gap tells.
    just_now = [Pace(pace.total, pace.total, pace.each) for pace in links]
    return lags(own.link, links) or lags(own.link, just_now, slower=2) or lags(own.disk, disks, DISK_LESS, DISK_SLOWER)


class Membership:
    def __init__(self, config: NodeConfig, store: Store, memory_bytes: int) -> None:
        self._memory_bytes, self._joined_as = memory_bytes, 0
        self._config, self._store, self._mirror, self._name = config, store, store.mirror, config.name
        self._lease: int | None = None
        self._slow_looks = self._unheard_looks = 0
        self._behind = 0  # a revision that the ledger had at the last beat and the view had not

    async def join(self) -> None:
        """Take a new incarnation, then own up to what the disk has lost. Only then does this node count."""
        config, key = self._config, f"node/{self._name}"
        new = Cluster(host.token(8), config.copies)
        await persist(lambda: self._mirror.transact(lambda view: admin.take_up(view, new)), "reading the ledger")
        member = Put(key, encode(Member(config.url.rstrip("/"), config.zone or config.name, self._memory_bytes)))
        await persist(
            lambda: self._mirror.transact(lambda view: Transaction((view.unchanged(key),), (member,))), "joining"
        )
        incarnation = self._mirror.view.incarnation(self._name)
        await persist(self._mend_folder, "opening the data folder")
        await persist(self._store.holdings.disown_missing, "comparing the disk")
        self._store.holdings.incarnation = self._joined_as = incarnation

    async def _mend_folder(self) -> None:
        disk = self._store.disk
        await disk.run(disk.make_folders)
        await disk.forget_missing()

    async def watch_folder(self) -> None:
        """A node that has lost files stops counting at once, and joins again as if it had been restarted."""
        disk = self._store.disk
        if self._store.holdings.incarnation and await disk.forget_missing():
            log.error("files are missing from %s, so this node joins again without them", disk.folder)
            self._store.holdings.incarnation = 0
        await asyncio.sleep(len(disk.blobs) / LISTED_BLOBS_PER_S)

    async def stay(self) -> None:
        """Raises Refused once this node has been removed, or another process has taken its name."""
        while True:
            if self._mirror.view.incarnation(self._name) != self._joined_as:
                raise Refused(f"node {self._name} was removed from the cluster, or another process has its name")
            if not self._store.holdings.incarnation:
                await self.join()
            try:
                await self._beat()
                await asyncio.sleep(BEAT_S)
            except Unavailable as error:
                log.warning("no heartbeat: %s", error)
                await asyncio.sleep(BEAT_S / 2)

    async def _beat(self) -> None:
        mirror, started = self._mirror, host.now()
        revision = await mirror.ledger.renew(self._lease) if self._lease else None
        if revision is None:
            self._lease = await mirror.ledger.grant(LEASE_S)
        presence = Presence(
            self._store.holdings.incarnation, started < self._store.health.slow_until or self._unheard_looks >= 2
        )
        if revision is None or mirror.view.presence.get(self._name) != presence:
            alive = Put(f"alive/{self._name}", encode(presence), self._lease or 0)
            await mirror.ledger.commit(
                Transaction((Is(f"node/{self._name}", self._store.holdings.incarnation),), (alive,))
            )
        if revision is None or mirror.view.revision < self._behind:
            mirror.sync_soon()  # It also finds a watch that is stuck.
        elif not mirror.problem:
            mirror.confirmed_at = max(mirror.confirmed_at, started - BEAT_S)
        self._behind = revision or 0

    async def leave(self) -> None:
        """Lets the others take over at once, rather than when the lease ends."""
        guard = Is(f"node/{self._name}", self._store.holdings.incarnation)
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(1):
                await self._mirror.ledger.commit(Transaction((guard,), (Delete(f"alive/{self._name}"),)))

    async def check_reach(self) -> None:
        """A node that reaches the ledger but hardly any peer steps aside, for just as long as that lasts."""
        peers, others = self._store.peers, sorted(self._mirror.view.live - {self._name})
        asked = host.random().sample(others, min(PEERS_COMPARED, len(others)))
        in_doubt = self._unheard_looks or peers.is_avoiding_any()
        unheard = in_doubt and 2 * len(await peers.ask_all("GET", "paces", Paces, asked)) < len(asked)
        self._unheard_looks = self._unheard_looks + 1 if unheard else 0

    async def compare_pace(self) -> None:
        """A node that finds itself far slower than the others steps aside for a while, if they can spare it."""
        own, view = self._store.meters.paces(), self._mirror.view
        others = sorted(view.fit - {self._name})
        can_be_spared = len(others) >= max(view.copies, 0.75 * len(view.live))
        if not can_be_spared or not (own.link.each or own.disk.each) or host.now() < self._store.health.slow_until:
            self._slow_looks = 0
            return
        compared = host.random().sample(others, min(PEERS_COMPARED, len(others)))
        paces = (await self._store.peers.ask_all("GET", "paces", Paces, compared)).values()
        self._slow_looks = self._slow_looks + 1 if is_slow(own, paces) else 0
        if self._slow_looks >= SLOW_AFTER_LOOKS:
            log.warning(
                "stepping aside for %.0f s, since this node is slow: %s against %s", SLOW_FOR_S, own, list(paces)
            )
            self._store.health.slow_until = host.now() + SLOW_FOR_S
