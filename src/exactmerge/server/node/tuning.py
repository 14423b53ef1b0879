"""Settings of the process itself, for a program that moves gigabytes through many threads."""

import ctypes
import gc
import os
import platform
import resource
import signal
import sys
from pathlib import Path

import psutil

from exactmerge.limits import MIB

IS_GLIBC = platform.libc_ver()[0] == "glibc"
M_TRIM_THRESHOLD, M_TOP_PAD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -2, -3, -8  # from glibc's malloc.h
# By default each thread has a heap of its own, whose free space no other can use, and large buffers go back to the
# kernel at once. Mapping and clearing them again is done under the interpreter's lock.
MALLOC = {M_ARENA_MAX: 1, M_MMAP_THRESHOLD: 32 * MIB, M_TOP_PAD: 16 * MIB, M_TRIM_THRESHOLD: 1024 * MIB}
# Small blocks that a thread has cached keep their free neighbours from joining, so the heap would grow with the rounds.
NO_THREAD_CACHE = "glibc.malloc.tcache_count=0"
CGROUP_LIMITS = {"": "/sys/fs/cgroup{}/memory.max", "memory": "/sys/fs/cgroup/memory{}/memory.limit_in_bytes"}  # v2, v1


def memory_limit() -> int:
    """The least of the machine's memory, the process's limits, and those of its control groups, as in a container."""
    sizes: list[int] = [psutil.virtual_memory().total]
    sizes += [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_DATA, resource.RLIMIT_AS)]
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, name = line.split(":", 2)
        for group in (Path(name), *Path(name).parents) if controllers in CGROUP_LIMITS else ():
            file = Path(CGROUP_LIMITS[controllers].format(group))
            if file.exists() and (text := file.read_text().strip()).isdigit():
                sizes.append(int(text))
    return min(size for size in sizes if size > 0)


def exec_with_tunables() -> None:
    """Starts this program over, since glibc reads its tunables only then. Call it before the slow imports."""
    tunables = os.environ.get("GLIBC_TUNABLES", "")
    if NO_THREAD_CACHE not in tunables:
        merged = f"{NO_THREAD_CACHE}:{tunables}".rstrip(":")  # The operator's own come last, and so win.
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | {"GLIBC_TUNABLES": merged})


def tune_process() -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # If the parent ignored this, a dead worker's id would be free for another process while the node still uses it.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # Until the loop takes it. A fork's hooks swallow a KeyboardInterrupt.
    gc.set_threshold(20_000, 20, 50)
    gc.freeze()  # What is imported stays, so no collection need look through it again.
    if IS_GLIBC:
        for setting, value in MALLOC.items():
            ctypes.CDLL(None).mallopt(setting, value)


def give_memory_back() -> None:
    """What is free goes to the kernel, which `MALLOC` otherwise prevents."""
    if IS_GLIBC:
        ctypes.CDLL(None).malloc_trim(0)
