"""All that a node takes from the machine under it. A simulation gives it another `Host`, and runs the same code.

The clock and randomness are wanted everywhere, so they follow the task: see `Host.enter`. The rest is handed on.
"""

import asyncio
import os
import secrets
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any, ParamSpec, TypeVar

import aiohttp
import numpy as np
import psutil

from exactmerge.flow.constants import TICK_S
from exactmerge.rounds.state.ledger import Ledger
from exactmerge.server.files import Files
from exactmerge.server.workers import Workers

P = ParamSpec("P")
T = TypeVar("T")


def _be_nice(niceness: int) -> None:
    """On Linux this concerns only the calling thread. It may have inherited as much from the one that started it."""
    if (more := niceness - os.nice(0)) > 0:
        os.nice(more)


class Threads(ThreadPoolExecutor):
    """A node uses `count`, `run`, `another` for a like pool, `submit` for what nobody waits for, and `map` from
    within another thread's work.
    """

    def __init__(self, count: int, name: str, niceness: int = 0) -> None:
        super().__init__(count, name, partial(_be_nice, niceness) if niceness else None)
        self.count = count
        self.another = partial(Threads, count, name, niceness)

    def run(self, function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> "asyncio.Future[T]":
        return asyncio.get_running_loop().run_in_executor(self, partial(function, *args, **kwargs))


Pool = Callable[[int, str, int], Threads]  # from a count, a name and a niceness
Aside = Callable[[Callable[[Ledger], Awaitable[None]]], None]  # starts work on another loop, with its own ledger


class CoreMeter:
    """What one core does just now, from about a millisecond of work."""

    def __init__(self) -> None:
        self._times = psutil.cpu_times()
        self._square = np.ones((320, 320), np.float32)
        self._product = self._square.copy()  # It is kept, so that no timing pays for fresh pages.

    def __call__(self) -> float:
        square, started = self._square, time.thread_time()
        np.matmul(square, square, out=self._product)
        return 2 * len(square) ** 3 / max(1e-6, time.thread_time() - started) * self._granted_share()

    def _granted_share(self) -> float:
        """Of the time that this machine wanted since the last call. A thread's own clock misses what a host steals."""
        before, now = self._times, psutil.cpu_times()
        self._times = now
        ran_s = max(TICK_S, now.user + now.nice + now.system - before.user - before.nice - before.system)
        return float(ran_s / (ran_s + max(0.0, now.steal - before.steal)))


@dataclass(frozen=True)
class Credentials:
    """What a node runs with, whatever its files hold by now."""

    fingerprint: str = ""  # of the cluster's certificates and peer secrets
    ends: dict[str, float] = field(default_factory=dict)  # when each certificate expires


@dataclass(frozen=True)
class Ambient:
    monotonic: Callable[[], float] = time.monotonic
    wall: Callable[[], float] = lambda: time.time()
    random: Random = field(default_factory=Random)
    token: Callable[[int], str] = secrets.token_hex
    tasks: dict["asyncio.Task[Any]", None] = field(default_factory=dict)  # in the background, oldest first


_ambient = ContextVar("ambient", default=Ambient())  # noqa: B039 - for code that runs outside any node


@dataclass(frozen=True, kw_only=True)
class Host:
    ledger: Ledger
    aside: Aside
    connector: aiohttp.BaseConnector  # to peers
    files: Files
    cores: int
    memory_bytes: int
    open_files: int = 1 << 20  # the most that the process may have
    accepted: Callable[[], int] = lambda: 0  # how many accepted connections are open
    threads: Pool = Threads
    credentials: Credentials = field(default_factory=Credentials)
    workers: Workers = field(default_factory=Workers)
    core_flops: Callable[[], float] = field(default_factory=CoreMeter)
    cpu_s: Callable[[], float] = time.process_time
    ambient: Ambient = field(default_factory=Ambient)

    def enter(self) -> None:
        """From here on the calling task, and every task and connection that it starts, runs on this host."""
        _ambient.set(self.ambient)


def now() -> float:
    """Seconds that only go forward."""
    return _ambient.get().monotonic()


def wall() -> float:
    """The time of day, which may be wrong."""
    return _ambient.get().wall()


def random() -> Random:
    return _ambient.get().random


def token(size: int) -> str:
    """So many random bytes, in hex."""
    return _ambient.get().token(size)


def tasks() -> dict["asyncio.Task[Any]", None]:
    return _ambient.get().tasks
