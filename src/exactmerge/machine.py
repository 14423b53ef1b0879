"""How much of the machine this process may use."""

import os
import resource
import sys
from pathlib import Path

import psutil

CGROUP_LIMITS = {"": "/sys/fs/cgroup{}/memory.max", "memory": "/sys/fs/cgroup/memory{}/memory.limit_in_bytes"}  # v2, v1


def memory_limit() -> int:
    """The least of the machine's memory, the process's limits, and those of its control groups, as in a container."""
    sizes: list[int] = [psutil.virtual_memory().total]
    sizes += [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_DATA, resource.RLIMIT_AS)]
    for line in Path("/proc/self/cgroup").read_text().splitlines() if sys.platform == "linux" else ():
        _, controllers, name = line.split(":", 2)
        for group in (Path(name), *Path(name).parents) if controllers in CGROUP_LIMITS else ():
            file = Path(CGROUP_LIMITS[controllers].format(group))
            if file.exists() and (text := file.read_text().strip()).isdigit():
                sizes.append(int(text))
    return min(size for size in sizes if size > 0)


def spare_memory() -> int:
    """What neither this process nor others have taken by now."""
    spare: int = min(psutil.virtual_memory().available, memory_limit() - psutil.Process().memory_info().rss)
    return spare


def cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
