"""A node's parts, put together on a host."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, cast

from aiohttp import web

from exactmerge import limits
from exactmerge.errors import Unavailable
from exactmerge.flow.constants import LEAST_SLOT_BYTES, TICK_S
from exactmerge.flow.files import FilePlan
from exactmerge.flow.memory import plan_for
from exactmerge.formats.names import token_hash
from exactmerge.rounds import participation
from exactmerge.rounds.archive import going_back, migration
from exactmerge.rounds.state import audit_log
from exactmerge.rounds.state.facts import Generation
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Budget, all_of, cancel_spawned, forever, persist, spawn
from exactmerge.server.gateway import renewing
from exactmerge.server.gateway.app import build_app
from exactmerge.server.gateway.overload.admission import Admission
from exactmerge.server.gateway.overload.fair_share import Crowd
from exactmerge.server.gateway.overload.load_shedding import LoadShedder
from exactmerge.server.gateway.reporter import Reporter
from exactmerge.server.gateway.routes.dashboard import keep_history
from exactmerge.server.gateway.scores.ranker import Ranker
from exactmerge.server.gateway.services import Services
from exactmerge.server.gateway.warming import HeadReader, warm, warm_early
from exactmerge.server.host import Host
from exactmerge.server.merger.folder import fold
from exactmerge.server.merger.publishing import Driver
from exactmerge.server.merger.scheduler import schedule
from exactmerge.server.merger.timekeeping import learn_age
from exactmerge.server.merger.tools import Tools
from exactmerge.server.node.config import NodeConfig
from exactmerge.server.node.membership import Membership
from exactmerge.server.node.openings import keep_openings, load_openings
from exactmerge.server.node.saved_traffic import SAVE_TRAFFIC_S, SavedTraffic
from exactmerge.server.node.seats import Seats
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.care.upkeep import Upkeep
from exactmerge.server.store.catalog import Catalog
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.peers import Peers
from exactmerge.server.store.witness.ledger_checkpoint import load_witness

STOP_S = 3.0  # for requests under way to finish; a cut upload resumes elsewhere
WAITING_THREADS = 48  # Many, because most of them are waiting for a sync.
# For reading, writing and hashing. Each one more that wants the interpreter makes the loop wait longer for its turns.
FEWEST_MOVERS, MOST_MOVERS = 4, 8
MOST_CHECKERS = 8  # More would only queue for the interpreter's lock. See journal/checks-in-workers.md.
CHECK_NICENESS = 2  # Below the loop and the sockets, and above the products, which no site waits for yet.
CONVERT_NICENESS = 5  # Like the products: bases, forms and archives are in no round's way.

log = logging.getLogger(__name__)


class Node:
    """Make it, `start` it, hand connections to what that returns, and `run` it. All within one task."""

    def __init__(self, config: NodeConfig, host: Host, seats: Seats | None = None) -> None:
        host.enter()
        self._seats = seats
        self._host, meters = host, Meters()
        movers = host.threads(max(FEWEST_MOVERS, min(MOST_MOVERS, config.threads or host.cores)), "disk", 0)
        waiters = host.threads(WAITING_THREADS, "sync", 0)
        disk = Disk(config.dir, config.disk_bytes, meters.written, host.files, movers, waiters, host.workers)
        mirror = Mirror(host.ledger, config.name, load_witness(disk))
        self.store = Store(
            config.name, mirror, disk, Peers(config.name, mirror, config.peer_secret, host.connector), meters
        )
        mirror.openings = load_openings(self.store)
        self._traffic = SavedTraffic(self.store)
        memory = plan_for(min(host.memory_bytes, config.memory_bytes or host.memory_bytes), config.cache_bytes)
        catalog = Catalog(self.store, config.cache_bytes or memory.cache, memory.documents, memory.merging)
        self._tools = Tools(self.store, catalog, config.threads or host.cores, memory, host.threads, host.workers)
        self._membership = Membership(config, self.store, memory.total, host.aside, seats)
        self.store.health.merge_backlog = self._tools.backlog_bytes
        self.store.health.merge_waits = self._tools.waits
        self.store.health.is_finishing = lambda: self._tools.finishing.lent > 0
        checkers = host.threads(min(self._tools.cores, MOST_CHECKERS), "check", CHECK_NICENESS)
        files = self.files = FilePlan.of(host.open_files, memory.total)
        window_bytes = min(memory.transfers, files.uploads * LEAST_SLOT_BYTES)
        admission = Admission(window_bytes, mirror, meters, self.store.health, checkers)
        self.services = Services(
            self.store,
            catalog,
            host.threads(self._tools.cores, "convert", CONVERT_NICENESS),
            admin_token_hash=config.admin_token_hash,
            peer_secret_hash=token_hash(config.peer_secret),
            other_peer_secret_hash=config.other_peer_secret and token_hash(config.other_peer_secret),
            credentials=host.credentials,
            admission=admission,
            bulk=Budget(memory.transfers * 7 // 8, "large requests", 1000, spare=memory.transfers // 8),
            archives=Budget(memory.archives, "archives", 1000),
            forms=Budget(memory.forms, "forms"),
            heads=self._tools.heads,
            summed=self._tools.summed,
            effort=self._tools.effort,
            giving=self._tools.giving,
            workers=host.workers,
            reporter=Reporter(mirror, host.threads(1, "report", 0)),
        )
        self._crowd = Crowd(files, host.accepted, self.services.bookings)
        self._runner = web.AppRunner(
            build_app(self.services, self._crowd),
            access_log=None,
            auto_decompress=False,
            keepalive_timeout=limits.IDLE_S,
            shutdown_timeout=STOP_S / 2,
            max_line_size=limits.HTTP_LINE_BYTES,
            max_field_size=limits.HTTP_LINE_BYTES,
            max_headers=limits.HTTP_HEADERS,
        )

    async def start(self) -> Callable[[], asyncio.Protocol]:
        """Returns the factory of a protocol for each connection."""
        await self._runner.setup()
        return LoadShedder(cast(web.Server, self._runner.server), self.services, self._crowd)

    def _each_core_s(self) -> float:
        return (self._host.cpu_s() + self._host.workers.cpu_s()) / self._tools.cores

    async def _watch_cores(self, _: object) -> None:
        while not self.services.stopping:
            self.store.health.watch_cores(self._each_core_s())
            await asyncio.sleep(TICK_S)

    def _measure(self) -> None:
        """Once a tick, in one callback. A slow node's loop can take half a second for each further turn."""
        store, self._measuring = self.store, asyncio.get_running_loop().call_later(TICK_S, self._measure)
        store.meters.tick()
        store.health.learn_busy_s(self._each_core_s())
        if store.health.is_working():  # Idle cores are quicker than busy ones, and it is the busy that count.
            store.health.learn_flops(self._host.core_flops(), self._tools.cores)
        store.health.judge()

    async def run(self, stop: "asyncio.Future[Any]", stop_listening: Callable[[], object]) -> None:
        """Until `stop` is done. Raises Refused if the node may not go on."""
        mirror, services = self.store.mirror, self.services
        history = forever(lambda: keep_history(services), 0, "keeping the figures of rounds")
        work = _work(self._membership, self._tools, services, self._traffic)
        following = [self._seats.follow(mirror)] if self._seats else []
        listening = forever(self.store.hearing.listen, 0, "asking the other nodes what they have seen")
        warning = forever(self.store.hearing.warn, TICK_S, "telling the other nodes what this one has seen")
        mirroring = asyncio.ensure_future(mirror.run())
        working = asyncio.ensure_future(all_of(work, history, listening, warning, *following))
        self._measure()
        self._host.aside(self._watch_cores)
        try:
            await asyncio.wait([mirroring, working, stop], return_when=asyncio.FIRST_COMPLETED)
            for task in (mirroring, working):
                if task.done():
                    task.result()
        finally:
            self._measuring.cancel()
            services.stopping = True
            mirror.wake_all()
            await self._membership.leave()
            stop_listening()
            await self._runner.cleanup()
            working.cancel()
            try:
                await asyncio.wait([working])
                await cancel_spawned()
                await mirror.catch_up(STOP_S)  # so that the note has every write that this node has confirmed
            finally:
                mirroring.cancel()
            await asyncio.wait([mirroring])
            with suppress(Unavailable, TimeoutError):
                await asyncio.wait_for(self.store.memory.save_last(), STOP_S)
                await asyncio.wait_for(services.audit_writer.save_last(), STOP_S)
                await asyncio.wait_for(services.presence.save(), STOP_S)
                await asyncio.wait_for(self._traffic.save(), STOP_S)
            await self.store.peers.close()


async def _work(membership: Membership, tools: Tools, services: Services, traffic: SavedTraffic) -> None:
    await membership.take_up(services.hold_back)
    await persist(partial(tools.store.memory.take_up, services.hold_back), "reading this node's notes")
    for rule in (migration.next_write, audit_log.chain_loose_lines):
        while rule(tools.store.mirror.view):
            await persist(partial(tools.store.mirror.transact, rule), "migrating the ledger")
    for plan in (participation.numbering, partial(going_back.upgrade, now=host.wall())):
        for step in plan(tools.store.mirror.view):
            await persist(partial(tools.store.mirror.transact, step), "migrating the ledger")
    await services.presence.load()
    await traffic.load()
    await membership.join()
    log.info("joined the cluster as incarnation %d", tools.store.holdings.incarnation)
    await all_of(
        membership.stay(),
        forever(tools.store.mirror.confirm, 0, "confirming this node's view of the ledger"),
        forever(membership.watch_folder, 0.5, "looking through the data folder"),
        forever(tools.store.health.probe, TICK_S, "probing peers"),
        forever(services.admission.pace_a_burst, 0, "pacing uploads"),
        forever(tools.store.memory.keep_witness, 1, "saving what this node has seen"),
        forever(tools.store.memory.keep_note, 0, "saving this node's note of the ledger"),
        forever(lambda: keep_openings(tools.store), 1, "noting when the rounds opened"),
        forever(traffic.save, SAVE_TRAFFIC_S, "saving the rounds' counts of bytes"),
        forever(tools.store.writer.disk_cache.make_way, 1, "tidying the cache on disk"),
        forever(lambda: renewing.note_seen(services), renewing.NOTE_EVERY_S, "noting renewals of tokens"),
        forever(services.presence.keep, 0, "keeping the sites' presence"),
        forever(services.audit_writer.flush, 1, "logging refused calls"),
        Upkeep(tools.store).run(),
        _tend_models(tools, services),
    )


async def _tend_models(tools: Tools, services: Services) -> None:
    """Gives each model its scheduler and driver, and fills the cache with each new version."""
    store, catalog, heads, versions = tools.store, tools.catalog, tools.heads, dict[str, int]()
    tended: dict[tuple[str, Generation], list[asyncio.Task[None]]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            view = store.mirror.view
            current = {(name, view.generation(model)) for name, model in view.models.items()}
            for name, generation in tended.keys() - current:
                for task in tended.pop((name, generation)):
                    task.cancel()
                del versions[name]
                services.timings.forget(name)
                store.peers.traffic.by_round.pop(generation.model_id, None)
                catalog.updates.forget(lambda blob: blob not in view.blobs)  # noqa: B023
            for name, model in view.models.items():
                if name not in versions and model.version >= 0:
                    tended[name, view.generation(model)] = [
                        tasks.create_task(forever(partial(schedule, tools, name), 0, "scheduling the merge")),
                        tasks.create_task(forever(partial(fold, tools, name), 0, "folding a version")),
                        tasks.create_task(forever(Driver(store, catalog, name).step, 0, "moving the round on")),
                        tasks.create_task(forever(partial(learn_age, store, name), 0, "learning the round's age")),
                        tasks.create_task(forever(partial(warm_early, store, catalog, name), 0, "reading results")),
                        tasks.create_task(forever(HeadReader(store, catalog, heads, name).step, 0, "reading heads")),
                        tasks.create_task(forever(Ranker(services, name).step, 0, "ranking the versions")),
                    ]
                elif model.version > versions.get(name, 0) and not store.health.is_degraded():
                    newest = model.versions[model.version]
                    store.health.expect_downloads(newest.download_bytes * newest.sites / max(1, len(view.fit)))
                    spawn(warm(catalog, model))
                if model.version >= 0:
                    versions[name] = model.version
            catalog.bases.forget(lambda blob: blob not in view.blobs)  # noqa: B023
            await store.mirror.milestone.wait(5)
