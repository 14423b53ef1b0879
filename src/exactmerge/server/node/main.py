"""Starts a node's four parts, and stops them."""

import asyncio
import logging
import signal
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import cast

import threadpoolctl
from aiohttp import web

from exactmerge import limits
from exactmerge.flow.memory import MemoryPlan
from exactmerge.formats.names import token_hash
from exactmerge.loops import new_loop
from exactmerge.rounds.facts import Life
from exactmerge.rounds.ledger import Ledger
from exactmerge.rounds.witness import Witness
from exactmerge.server.gateway.app import build_app
from exactmerge.server.gateway.dashboard import keep_history
from exactmerge.server.gateway.downloads import warm
from exactmerge.server.gateway.services import Services
from exactmerge.server.ledger.etcd import EtcdLedger
from exactmerge.server.ledger.sqlite import SqliteLedger
from exactmerge.server.merger.job import Tools
from exactmerge.server.merger.publishing import Driver
from exactmerge.server.merger.scheduler import Scheduler
from exactmerge.server.node.config import NodeConfig, load_config
from exactmerge.server.node.folder import FolderLock, keep_models, keep_witness, load_witness, mend_ledger
from exactmerge.server.node.logs import log_to_stderr
from exactmerge.server.node.membership import Membership
from exactmerge.server.node.tuning import memory_limit, tune_process
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.catalog import Catalog
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.peers import Peers
from exactmerge.server.store.turns import BEHIND_STEPS, LOOK_S
from exactmerge.server.store.upkeep import Upkeep
from exactmerge.server.store.waiting import Budget, all_of, cancel_spawned, forever, persist, spawn
from exactmerge.wire.listener import Listener
from exactmerge.wire.pumps import Pumps

STOP_S = 3.0  # for requests under way to finish; a cut upload resumes elsewhere

log = logging.getLogger(__name__)


def run(config_path: Path, accept_ledger: bool = False) -> None:
    """Returns once the node is told to stop."""
    config = load_config(config_path)
    log_to_stderr(config.name)
    tune_process()
    # The merger has threads of its own, and BLAS gives the same bytes only for the same number of threads.
    with (
        closing(FolderLock(config.dir)) as lock,
        threadpoolctl.threadpool_limits(1),
        asyncio.Runner(loop_factory=new_loop) as runner,
    ):
        runner.run(_serve(config, accept_ledger, lock))


async def _serve(config: NodeConfig, accept_ledger: bool, lock: FolderLock) -> None:
    witness = Witness() if accept_ledger else load_witness(config.dir)
    pumps = Pumps((config.tls.ca, config.tls.certificate, config.tls.key) if config.tls else None)
    tls = config.tls.client_context() if config.tls else None
    ledger: Ledger = SqliteLedger(config.sqlite) if config.sqlite else EtcdLedger(config.etcd, tls)
    mirror, meters = Mirror(ledger, config.name, witness), Meters()
    peers = Peers(config.name, mirror, config.peer_secret, pumps)
    store = Store(config.name, mirror, Disk(config.dir, config.disk_bytes, meters.written), peers, meters)
    memory = MemoryPlan(min(memory_limit(), config.memory_bytes or 1 << 62))
    catalog = Catalog(store, config.cache_bytes or memory.cache, memory.sums + memory.finishing)
    tools, membership = (
        Tools.create(store, catalog, config.threads, memory),
        Membership(config, store, memory.total, lock),
    )
    uploads, bulk = Budget(memory.transfers, "uploads"), Budget(memory.transfers, "large requests", 1000)
    services = Services(
        store, catalog, tools.threads, config.admin_token_hash, token_hash(config.peer_secret), uploads, bulk
    )
    listener, runner = await _listen(config, pumps, services)
    history = forever(lambda: keep_history(services), 0, "keeping the figures of rounds")
    working = asyncio.ensure_future(all_of(mirror.run(), _work(membership, tools, services, accept_ledger), history))
    stop = asyncio.get_running_loop().create_future()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.cancel)
    try:
        await asyncio.wait([working, stop], return_when=asyncio.FIRST_COMPLETED)
        if working.done():
            working.result()
    finally:
        services.stopping = True
        mirror.milestone.fire()
        await membership.leave()
        listener.close()
        await runner.cleanup()
        working.cancel()
        await asyncio.wait([working])
        await cancel_spawned()
        await peers.close()
        await pumps.close()
        await ledger.close()


async def _listen(config: NodeConfig, pumps: Pumps, services: Services) -> tuple[Listener, web.AppRunner]:
    runner = web.AppRunner(
        build_app(services),
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=limits.IDLE_S,
        shutdown_timeout=STOP_S / 2,
        max_line_size=limits.HTTP_LINE_BYTES,
        max_field_size=limits.HTTP_LINE_BYTES,
        max_headers=limits.HTTP_HEADERS,
    )
    await runner.setup()
    listener = Listener(config.host, config.port, pumps, cast(web.Server, runner.server))
    return listener, runner


async def _work(membership: Membership, tools: Tools, services: Services, accept_ledger: bool) -> None:
    if accept_ledger:
        await persist(lambda: mend_ledger(tools.store), "mending the ledger")
    await membership.join()
    log.info("joined the cluster as incarnation %d", tools.store.incarnation)
    await all_of(
        membership.stay(),
        forever(membership.watch_folder, 0.5, "looking through the data folder"),
        forever(membership.check_reach, 0.25, "checking this node's reach"),
        forever(membership.compare_pace, 0.5, "comparing this node's pace"),
        forever(lambda: keep_witness(tools.store), 1, "saving what this node has seen"),
        forever(lambda: keep_models(tools.store), 1, "saving this node's note of the models"),
        *(
            forever(partial(services.make_way_for_merging, tools.behind_bytes, steps), LOOK_S, "making way for merging")
            for steps in range(1, BEHIND_STEPS + 1)
        ),
        Upkeep(tools.store).run(),
        _tend_models(tools, services),
    )


async def _tend_models(tools: Tools, services: Services) -> None:
    """Gives each model its scheduler and driver, and fills the cache with each new version."""
    store, catalog, versions = tools.store, tools.catalog, dict[str, int]()
    tended: dict[tuple[str, Life], list[asyncio.Task[None]]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            view = store.mirror.view
            for name, life in tended.keys() - {(name, view.life(model)) for name, model in view.models.items()}:
                for task in tended.pop((name, life)):
                    task.cancel()
                del versions[name]
                services.timings.forget(name)
                catalog.updates.forget(lambda blob: blob not in view.blobs)  # noqa: B023
            for name, model in view.models.items():
                if name not in versions and model.version >= 0:
                    tended[name, view.life(model)] = [
                        tasks.create_task(Scheduler(tools, name).run()),
                        tasks.create_task(forever(Driver(store, catalog, name).step, 0, "moving the round on")),
                    ]
                elif model.version > versions.get(name, 0) and not store.is_aside():
                    spawn(warm(catalog, model))
                if model.version >= 0:
                    versions[name] = model.version
            catalog.bases.forget(lambda blob: blob not in view.blobs)  # noqa: B023
            await store.mirror.milestone.wait(5)
