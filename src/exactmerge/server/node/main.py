"""Runs a node as a process of a real machine."""

import asyncio
import faulthandler
import logging
import os
import resource
import signal
import sys
import threading
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from pathlib import Path

import threadpoolctl

from exactmerge.errors import Refused
from exactmerge.flow.constants import LANES
from exactmerge.flow.files import check_enough
from exactmerge.flow.memory import MemoryPlan
from exactmerge.loops import new_loop
from exactmerge.machine import memory_limit
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state.ledger import Ledger
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.files import Files
from exactmerge.server.host import Host
from exactmerge.server.ledger.sqlite import SqliteLedger
from exactmerge.server.node.aside import AsideLoops
from exactmerge.server.node.config import NodeConfig, load_config
from exactmerge.server.node.credentials import SiteCertificate, loaded
from exactmerge.server.node.logs import log_to_stderr
from exactmerge.server.node.node import Node
from exactmerge.server.node.seats import Seats
from exactmerge.server.node.tuning import IS_FREE_THREADED, give_memory_back, tune_process, tune_worker
from exactmerge.server.replica.mirror import NEW_LEDGER
from exactmerge.server.workers import Workers
from exactmerge.wire.connector import Loop, connector
from exactmerge.wire.listener import Listener
from exactmerge.wire.pumps import Pumps

LINGER_S = 5.0  # for threads to end, once the node has stopped

log = logging.getLogger(__name__)


def run(config_path: Path) -> None:
    """Returns once the node is told to stop. The process then ends soon, whatever its threads do."""
    config = load_config(config_path)
    log_to_stderr(config.name)
    faulthandler.enable()  # A fatal signal leaves its name and the threads' stacks in the log.
    tune_process()
    check_enough(resource.getrlimit(resource.RLIMIT_NOFILE)[0])
    status = 1
    try:
        _run(config)
        status = 0
        log.info("the node has stopped in order")
    except Refused as refusal:
        if refusal.code == NEW_LEDGER:
            log.warning("starting afresh: %s", refusal)
            os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
        log.error("the node has stopped: %s", refusal)
        raise
    except BaseException:
        log.exception("the node has stopped on an error")
        raise
    finally:  # Python would wait for ever for a thread on which a file hangs.
        timer = threading.Timer(LINGER_S, os._exit, [status])
        timer.daemon = True
        timer.start()


def _run(config: NodeConfig) -> None:
    # The merger has threads of its own, and BLAS gives the same bytes only for the same number of threads.
    with (
        threadpoolctl.threadpool_limits(1),
        closing(Workers(_worker_count(config), give_memory_back, tune_worker)) as workers,
        closing(Files()) as files,
        asyncio.Runner(loop_factory=lambda: new_loop(Loop)) as runner,
    ):
        files.lock(config.dir)
        runner.run(_serve(config, files, workers))


def _worker_count(config: NodeConfig) -> int:
    threads = config.threads or len(os.sched_getaffinity(0))
    if threads == 1 or IS_FREE_THREADED:  # Nobody would hand the lock around.
        return 0
    return min(threads, LANES, MemoryPlan(min(memory_limit(), config.memory_bytes or sys.maxsize)).workers)


async def _serve(config: NodeConfig, files: Files, workers: Workers) -> None:
    pumps = Pumps((config.tls.ca, config.tls.certificate, config.tls.key) if config.tls else None)
    tls = config.tls.client_context() if config.tls else None
    credentials = loaded(config)
    for_sites = SiteCertificate(config.site_tls, pumps, credentials) if config.site_tls else None
    seats = Seats(config.etcd, tls, config.dir)
    ledger = SqliteLedger(config.sqlite) if config.sqlite else seats.ledger()

    @asynccontextmanager
    async def ledger_aside() -> AsyncIterator[Ledger]:
        if config.sqlite:  # It works on threads of its own, for any loop.
            yield ledger
            return
        try:
            yield (own := seats.ledger())
        finally:
            await own.close()

    aside = AsideLoops(ledger_aside)
    host = Host(
        ledger=ledger,
        aside=aside.start,
        connector=connector(pumps),
        files=files,
        cores=len(os.sched_getaffinity(0)),
        memory_bytes=memory_limit(),
        open_files=resource.getrlimit(resource.RLIMIT_NOFILE)[0],
        accepted=pumps.accepted,
        workers=workers,
        credentials=credentials,
    )
    node, stop = Node(config, host, seats), asyncio.get_running_loop().create_future()
    log_to_stderr(config.name, lambda text: erasure.is_a_name(node.services.view, text))

    def stop_on(number: signal.Signals) -> None:
        log.info("stopping on %s", number.name)
        stop.cancel()

    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop_on, number)
    listener = Listener(config.host, config.port, pumps, await node.start(), node.files.connections, node.files.sites)
    if for_sites:
        spawn(for_sites.keep_current())
    try:
        await node.run(stop, listener.close)
    finally:
        await aside.close()
        await pumps.close()
        await host.ledger.close()
        await seats.close()
