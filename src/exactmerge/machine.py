"""How much of the machine this process may use."""

import os
import resource
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

CGROUPS = Path("/proc/self/cgroup")
CGROUP_LIMITS = {"": "/sys/fs/cgroup{}/memory.max", "memory": "/sys/fs/cgroup/memory{}/memory.limit_in_bytes"}  # v2, v1
TAKEN = {"memory.max": ("anon", "shmem"), "memory.limit_in_bytes": ("total_rss", "total_shmem")}  # Caches give way.


def memory_limit() -> int:
    """The least of the machine's memory, the process's limits, and those of its control groups, as in a container."""
    sizes: list[int] = [psutil.virtual_memory().total]
    sizes += [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_DATA, resource.RLIMIT_AS)]
    sizes += [limit for _, limit in _group_limits()]
    return min(size for size in sizes if size > 0)


def spare_memory() -> int:
    """What neither this process nor others have taken by now, on the machine or in its container."""
    sizes: list[int] = [psutil.virtual_memory().available, memory_limit() - psutil.Process().memory_info().rss]
    for file, limit in _group_limits():
        if (statistics := file.with_name("memory.stat")).exists():
            rows = map(str.split, statistics.read_text().splitlines())
            sizes.append(limit - sum(int(size) for name, size in rows if name in TAKEN[file.name]))
    return min(sizes)


def _group_limits() -> Iterator[tuple[Path, int]]:
    for line in CGROUPS.read_text().splitlines() if sys.platform == "linux" else ():
        _, controllers, name = line.split(":", 2)
        for group in (Path(name), *Path(name).parents) if controllers in CGROUP_LIMITS else ():
            file = Path(CGROUP_LIMITS[controllers].format(group))
            if file.exists() and (text := file.read_text().strip()).isdigit():
                yield file, int(text)


def cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
