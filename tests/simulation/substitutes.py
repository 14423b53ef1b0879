"""Puts the world in place of the clock, randomness, sockets and threads. None of it is undone, so see `runner`."""

import contextlib
import logging
import math
import os
import random
import shutil
import socket
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from types import SimpleNamespace

import aiohttp
from aiohttp.http_writer import StreamWriter
from greenlet import getcurrent
from msgspec.structs import replace

from exactmerge import limits, machine
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.sums.counts import Counts
from exactmerge.client import blas, files
from exactmerge.client.http import blocking, download, outflow, transport
from exactmerge.client.site.pull.ahead import Ahead
from exactmerge.client.threads import Threads
from exactmerge.formats.upload import Coded
from exactmerge.server.gateway import app
from exactmerge.server.gateway.services import Services
from exactmerge.server.gateway.upload import validation
from exactmerge.server.merger import deferring, results
from exactmerge.server.merger.cores import Cores
from exactmerge.server.store import stopwatch
from tests.simulation.network import Connector, Network, Socket
from tests.simulation.world import EPOCH_S, World

CORE_FLOPS = 220e9
SITE_CORES, SITE_MEMORY_BYTES = 4, 64 << 30
MERGE_SHARE = 0.75  # of a core's large product, which a merge reaches
DECODE_S_PER_VALUE, CHECK_S_PER_VALUE = 4e-9, 2e-9  # of an upload's floats
# The rest was timed in a full-size round, on nodes whose four cores gave 484 GFLOPS.
TIMED_SPEED = 484e9 / (4 * CORE_FLOPS)
COUNTED_DECODE_S_PER_VALUE, COUNTED_CHECK_S_PER_VALUE = 2.5e-9 * TIMED_SPEED, 3e-9 * TIMED_SPEED
COUNTED_S_PER_OPERATION = 7.5 / 3.7e12 * TIMED_SPEED  # a node's products in that round
FINISH_S_PER_ENTRY = 1.3 / 4096**2 * TIMED_SPEED  # from a sum to a head, a residual, a grid and their patches
DEFER_SHARE, BASELINE_SHARE = 0.2, 0.1  # of that, for a head with a spill, and for what the next spill is checked by
SCALED = ("exactmerge.flow", "exactmerge.server", "exactmerge.client.http", "exactmerge.client.admin.creating")
UNSCALED = ("exactmerge.server.ledger", "PROBLEM_BYTES", "FACTS_BYTES")  # They are about JSON.


def substitute(world: World, network: Network) -> None:
    time.monotonic, time.sleep = lambda: world.running.time(), world.sleep
    aiohttp.connector.monotonic = time.monotonic  # It took its own reference, and ends idle connections by it.
    time.time = lambda: EPOCH_S + world.now + world.running.machine.skew_s
    time.thread_time = time.process_time = lambda: world.running.spent_s
    random.seed(f"{world.seed} shared")
    os.urandom = random._urandom = world.random_for("secrets").randbytes
    sys.set_asyncgen_hooks(finalizer=lambda generator: world.running.create_task(generator.aclose()))

    socket.socket.connect = socket.socket.connect_ex = _no_sockets
    app.Transport = Socket
    transport.Connector = lambda *_: Connector(network)
    outflow.unsent_bytes = Socket.get_write_buffer_size

    def close(transports: dict) -> None:
        for one in transports.values():
            if one._session:
                one._session._loop.create_task(one.close())

    blocking._loop, blocking._close = lambda: None, close
    blocking.run = world.wait_for
    blocking.Client.run = staticmethod(world.wait_for)
    Ahead._is_ours = lambda _: getcurrent() is not world.hub  # Loops have no thread of their own here.
    files.syncing = lambda _: contextlib.nullcontext()  # A site's own disk is real, and never loses power.
    ThreadPoolExecutor.map = Threads.map = Cores.spread = staticmethod(map)
    Threads.submit = staticmethod(_run_at_once)
    files.freed_afterwards = lambda _: contextlib.nullcontext()
    threading.Thread.start = _no_threads
    machine.cores = lambda: SITE_CORES  # They set how many jobs a client begins at once.
    machine.memory_limit = machine.spare_memory = lambda: SITE_MEMORY_BYTES
    blas.threadpool_limits = lambda *_: contextlib.nullcontext()  # It has one thread already.
    os.fsync = lambda _: None
    shutil.disk_usage = lambda _: SimpleNamespace(free=1 << 40)

    usage = Services.usage  # The real memory would set the length of an answer, and so its time.
    Services.usage = lambda self: replace(
        usage(self), memory_bytes=0, peak_memory_bytes=0, idle_s=0, stolen_s=0, core_s={}
    )

    _charge_for_arithmetic(world)
    if world.scale > 1:
        _scale_sizes(world.scale)
    logging.getLogger().handlers = [_Log(world)]


def _no_sockets(*_: object) -> None:
    raise RuntimeError("the simulation tried to use a real socket")


def _no_threads(thread: threading.Thread) -> None:
    raise RuntimeError(f"the simulation tried to start the real thread {thread.name}, whose end no seed fixes")


def _run_at_once(job, /, *args: object, **options: object) -> Future:
    future = Future()
    try:
        future.set_result(job(*args, **options))
    except Exception as error:
        future.set_exception(error)
    return future


def _charge_for_arithmetic(world: World) -> None:
    """A real matrix stands for one whose sides and ranks are each larger by the root of the scale."""
    add, judge = Accumulator.add_all, validation.decode_to_judge

    def values(factors) -> float:
        return (factors.a.size + factors.b.size) * world.scale

    def charged_add(self, sites, *args):
        for factors, _ in sites:
            operations = 2 * factors.b.size * factors.a.shape[1] * world.scale**1.5
            if isinstance(factors, Counts):
                world.compute(COUNTED_S_PER_OPERATION * operations + COUNTED_DECODE_S_PER_VALUE * values(factors))
            else:
                world.compute(operations / (MERGE_SHARE * CORE_FLOPS) + DECODE_S_PER_VALUE * values(factors))
        return add(self, sites, *args)

    def charged_judge(run, layout):
        decoded = judge(run, layout)
        for (record, *_), factors in zip(run, decoded, strict=True):
            if isinstance(record, Coded) and record.units:
                world.compute((COUNTED_DECODE_S_PER_VALUE + COUNTED_CHECK_S_PER_VALUE) * values(factors))
            else:
                world.compute((DECODE_S_PER_VALUE + CHECK_S_PER_VALUE) * values(factors))
        return decoded

    def charged(work, share: float):
        def call(earlier, *args, **options):
            world.compute(share * FINISH_S_PER_ENTRY * earlier.shard.weights * world.scale)
            return work(earlier, *args, **options)

        return call

    def wall_flops() -> float:
        """Checks and sums are nicer than its thread, so it gets a whole core."""
        own, operations = world.running.machine, 2 * stopwatch.SIDE**3
        flops = CORE_FLOPS * own.hardware.speed
        own.computed_s += operations / CORE_FLOPS
        world.sleep(operations / flops)
        return flops

    stopwatch.wall_flops = wall_flops
    Accumulator.add_all, validation.decode_to_judge = charged_add, charged_judge
    results.make, results.fold = charged(results.make, 1), charged(results.fold, 1)
    deferring.make = charged(deferring.make, DEFER_SHARE)
    deferring.baselines = charged(deferring.baselines, BASELINE_SHARE)


def _scale_sizes(scale: int) -> None:
    """Every constant with BYTES in its name, and aiohttp's buffers, shrink as the data has."""
    for name, module in list(sys.modules.items()):
        if name.startswith(SCALED) and not name.startswith(UNSCALED):
            for constant, value in list(vars(module).items()):
                if "BYTES" in constant and constant not in UNSCALED and isinstance(value, int | float):
                    setattr(module, constant, max(1, value // scale) if isinstance(value, int) else value / scale)
    download.coalesce.__defaults__ = (download.RUN_BYTES,)
    limits.PROGRESS_BYTES = max(1, limits.PROGRESS_BYTES // scale)
    limits.RANK //= math.isqrt(scale)
    StreamWriter.write.__kwdefaults__["LIMIT"] //= scale
    make_reader = aiohttp.StreamReader.__init__

    def make_small_reader(self, protocol, limit, **options):
        make_reader(self, protocol, max(1, limit // scale), **options)

    aiohttp.StreamReader.__init__ = make_small_reader


class _Log(logging.Handler):
    """A failure with a traceback is kept as an error. With SIMULATION_LOG=INFO or WARNING, lines are printed."""

    def __init__(self, world: World) -> None:
        super().__init__()
        self._world, self._shown = world, os.environ.get("SIMULATION_LOG")
        logging.getLogger().setLevel(self._shown or logging.ERROR)

    def emit(self, record: logging.LogRecord) -> None:
        line = f"{self._world.now:.3f} {self._world.running.machine.name}: {self.format(record)}"
        if record.exc_info:
            self._world.errors.append(line)
        if self._shown:
            print(line, flush=True)
