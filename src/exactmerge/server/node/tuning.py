"""Settings of the process itself, for a program that moves gigabytes through many threads."""

import ctypes
import gc
import os
import platform
import resource
import signal
import sys
import sysconfig
import threading
import time

import psutil
import threadpoolctl

from exactmerge.limits import MIB

IS_FREE_THREADED = bool(sysconfig.get_config_var("Py_GIL_DISABLED"))
IS_GLIBC = platform.libc_ver()[0] == "glibc"
M_TRIM_THRESHOLD, M_TOP_PAD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -2, -3, -8  # from glibc's malloc.h
# By default each thread has a heap of its own, whose free space no other can use, and large buffers go back to the
# kernel at once. Mapping and clearing them again is done under the interpreter's lock.
MALLOC = {M_ARENA_MAX: 1, M_MMAP_THRESHOLD: 32 * MIB, M_TOP_PAD: 16 * MIB, M_TRIM_THRESHOLD: 1024 * MIB}
# A free-threaded Python keeps its objects in a heap of its own, which cannot use what is free in this one.
FREE_THREADED_MALLOC = {M_ARENA_MAX: 1, M_MMAP_THRESHOLD: MIB, M_TOP_PAD: MIB, M_TRIM_THRESHOLD: 8 * MIB}
NO_PURGE_DELAY = {"MIMALLOC_PURGE_DELAY": "0"}  # and that heap gives back at once what is free in it
GROWTH_BYTES, LOOK_EVERY_S, COLLECTING_SHARE = 16 * MIB, 0.05, 0.1
# Small blocks that a thread has cached keep their free neighbours from joining, so the heap would grow with the rounds.
NO_THREAD_CACHE = "glibc.malloc.tcache_count=0"


def exec_with_tunables() -> None:
    """Starts this program over, since glibc reads its tunables only then. Call it before the slow imports."""
    tunables = os.environ.get("GLIBC_TUNABLES", "")
    if NO_THREAD_CACHE not in tunables:
        merged = f"{NO_THREAD_CACHE}:{tunables}".rstrip(":")  # The operator's own come last, and so win.
        environment = (NO_PURGE_DELAY if IS_FREE_THREADED else {}) | os.environ | {"GLIBC_TUNABLES": merged}
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)


def tune_process() -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # If the parent ignored this, a dead worker's id would be free for another process while the node still uses it.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # Until the loop takes it. A fork's hooks swallow a KeyboardInterrupt.
    gc.set_threshold(20_000, 20, 50)
    gc.freeze()  # What is imported stays, so no collection need look through it again.
    if IS_GLIBC:
        for setting, value in (FREE_THREADED_MALLOC if IS_FREE_THREADED else MALLOC).items():
            ctypes.CDLL(None).mallopt(setting, value)
    if IS_FREE_THREADED:
        threading.Thread(target=_keep_collecting, name="collect", daemon=True).start()


def tune_worker() -> None:
    """For one that is no fork of its node."""
    tune_process()
    threadpoolctl.threadpool_limits(1)


def _keep_collecting() -> None:
    """Without the lock, an array that one thread made and another dropped stays until its maker next runs.

    A pool's thread may idle for a round, and the plan has lent that memory again. A collection frees it at once.
    """
    process = psutil.Process()
    least_bytes = process.memory_info().rss
    while True:
        started, resident_bytes = time.monotonic(), process.memory_info().rss
        if resident_bytes > least_bytes + GROWTH_BYTES:
            gc.collect()
            least_bytes = process.memory_info().rss
        least_bytes = min(least_bytes, resident_bytes)
        time.sleep(max(LOOK_EVERY_S, (time.monotonic() - started) / COLLECTING_SHARE))


def give_memory_back() -> None:
    """What is free goes to the kernel, which `MALLOC` otherwise prevents."""
    if IS_GLIBC:
        ctypes.CDLL(None).malloc_trim(0)
