"""Threads for the work on tiles and matrices, as many as the machine's cores and memory allow."""

import asyncio
import contextlib
import functools
import math
import sys
import threading
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from typing import Any, TypeVar

import numpy as np

from exactmerge import machine
from exactmerge.arithmetic.types import Array
from exactmerge.client.threads import Threads
from exactmerge.formats.layout import Layout

MEMORY_SHARE = 1 / 8  # of the machine's. The rest is for a trainer, and for the page cache.
RUN_THREADS = 8  # for items whose size is not known
# Rebuilding a matrix takes some fifty short calls, and work that grows with its entries. More threads than one for
# so many entries would only queue for the interpreter's lock.
ENTRIES_PER_THREAD, LEAST_THREADS = 1 << 18, 3
RUNS_PER_THREAD = 8

T = TypeVar("T")
R = TypeVar("R")


class Scratch(threading.local):
    """Memory that each thread uses for one tile after another. Fresh pages cost more than the work done in them."""

    def __init__(self) -> None:
        self._held: dict[np.dtype[Any], Array] = {}

    def empty(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Array:
        """Like `np.empty`, but the thread's last array of this dtype may have the same memory."""
        size = math.prod(shape)
        if dtype not in self._held or len(self._held[dtype]) < size:
            self._held[dtype] = np.empty(size, dtype)
        return self._held[dtype][:size].reshape(shape)


@functools.cache
def memory_bytes() -> int:
    return int(MEMORY_SHARE * machine.memory_limit())


def jobs_at_once(bytes_per_job: int, per_core: int = 1) -> int:
    return max(1, min(per_core * machine.cores(), memory_bytes() // bytes_per_job))


def useful_threads(layout: Layout) -> int:
    entries = sum(spec.rows * spec.columns for spec in layout.matrices)
    return max(LEAST_THREADS, entries // (len(layout.matrices) * ENTRIES_PER_THREAD))


def shard_threads(layout: Layout, per_core: int = 1) -> int:
    """For work that holds a shard's base, its grids and what is made of them."""
    return min(useful_threads(layout), jobs_at_once(4 * max(map(layout.base_bytes, layout.shards)), per_core))


@contextlib.contextmanager
def in_runs(most: int = RUN_THREADS) -> Iterator[Callable[..., Iterable[Any]]]:
    """A `map` on threads that hands them runs of items, since handing one over can cost more than its work."""
    threads = min(most, jobs_at_once(1))

    def spread(function: Callable[[T], R], items: Iterable[T]) -> list[R]:
        listed = list(items)
        length = max(1, len(listed) // (threads * RUNS_PER_THREAD))
        runs = (listed[first : first + length] for first in range(0, len(listed), length))
        return [result for results in pool.map(lambda run: list(map(function, run)), runs) for result in results]

    with Threads(threads, "code") as pool:
        yield spread


@contextlib.asynccontextmanager
async def workers(bytes_per_job: int, most: int = sys.maxsize, per_core: int = 1) -> AsyncIterator[Threads]:
    """On leaving, no job is running any more, so their files can be removed."""
    pool = Threads(min(most, jobs_at_once(bytes_per_job, per_core)), "matrix")
    try:
        yield pool
    finally:
        await asyncio.to_thread(pool.shutdown, cancel_futures=True)


class Budget:
    """Lets up to `most` tasks go ahead, in turn, while their memory fits. One that never fits goes alone."""

    def __init__(self, most: int) -> None:
        self._whole = self._left = memory_bytes()
        self._least, self._turn, self._freed = self._whole // most, asyncio.Lock(), asyncio.Event()

    @contextlib.asynccontextmanager
    async def claim(self, size: int) -> AsyncIterator[None]:
        size = min(max(size, self._least), self._whole)
        async with self._turn:
            while size > self._left:
                self._freed.clear()
                await self._freed.wait()
            self._left -= size
        try:
            yield
        finally:
            self._left += size
            self._freed.set()
