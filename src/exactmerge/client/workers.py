"""Threads for the work on whole matrices, as many as the cores and a memory budget allow."""

import asyncio
import contextlib
import math
import os
import threading
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from exactmerge.arithmetic.types import Array
from exactmerge.limits import MIB

MEMORY_BYTES = 1024 * MIB
MOST_THREADS = 8


class Scratch(threading.local):
    """Memory that each thread uses for one matrix after another. Fresh pages cost more than the work done in them."""

    def __init__(self) -> None:
        self._held: dict[np.dtype[Any], Array] = {}

    def empty(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Array:
        """Like `np.empty`, but the thread's last array of this dtype may have the same memory."""
        size = math.prod(shape)
        if dtype not in self._held or len(self._held[dtype]) < size:
            self._held[dtype] = np.empty(size, dtype)
        return self._held[dtype][:size].reshape(shape)


def jobs_at_once(bytes_per_job: int) -> int:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return max(1, min(cores, MOST_THREADS, MEMORY_BYTES // bytes_per_job))


@contextlib.asynccontextmanager
async def workers(bytes_per_job: int, most: int = MOST_THREADS) -> AsyncIterator[ThreadPoolExecutor]:
    """On leaving, no job is running any more, so their files can be removed."""
    pool = ThreadPoolExecutor(min(most, jobs_at_once(bytes_per_job)), "matrix")
    try:
        yield pool
    finally:
        await asyncio.to_thread(pool.shutdown, cancel_futures=True)
