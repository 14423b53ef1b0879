"""Which cores each process of a benchmark may use, so that those on one machine do not take each other's."""

import math
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle, islice
from typing import NamedTuple

import psutil

from exactmerge.errors import Refused

Cores = Sequence[int]  # None at all means any.


class Seating(NamedTuple):
    nodes: list[Cores]
    ledger: Cores
    real_sites: list[Cores]
    load: Cores


def own_cores() -> list[int]:
    if not hasattr(os, "sched_getaffinity"):
        raise Refused("only Linux can hold processes to cores; give --node-cores 0 and --site-cores 0")
    return sorted(os.sched_getaffinity(0))


def deal_cores(cores: Cores, nodes: int, node_cores: int, has_ledger: bool, sites: int, site_cores: float) -> Seating:
    """Nodes never share a core. The ledger, the real sites and the load share only if the rest are too few."""
    held = nodes * node_cores
    if held and held >= len(cores):
        raise Refused(
            f"{nodes} nodes of {node_cores} cores leave none of this machine's {len(cores)} for the sites; "
            "make a slice with --layers, or give fewer --nodes or --node-cores"
        )
    rest = cores[held:]
    ledger = rest[: len(rest) // 8] if held and has_ledger else []
    rest = rest[len(ledger) :]
    turns = cycle(reversed(rest))
    real_sites: list[Cores] = [sorted(set(islice(turns, math.ceil(site_cores)))) for _ in range(sites)]
    load = sorted(set(rest).difference(*real_sites)) or rest
    return Seating([cores[node * node_cores :][:node_cores] for node in range(nodes)], ledger or load, real_sites, load)


def pin(process: psutil.Process, cores: Cores) -> None:
    """Every thread of the process. One that starts later inherits the cores of the thread that starts it."""
    pinned: set[int] = set()
    with suppress(psutil.NoSuchProcess):
        while cores and (threads := {thread.id for thread in process.threads()} - pinned):
            for thread in threads:
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread, cores)
            pinned |= threads


@contextmanager
def held_to(cores: Cores, worth: float = math.inf) -> Iterator[None]:
    """Run this process on these cores, and for only so much of the time that they are `worth` so many."""
    with ExitStack() as stack:
        if worth < len(cores):
            command = [sys.executable, "-m", "exactmerge.bench.throttle", str(os.getpid()), str(worth / len(cores))]
            throttle = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            if not (throttle.stdout and throttle.stdout.readline()):
                raise Refused("a real site cannot be held to part of a core here; give --site-cores 0")
        if cores:
            stack.callback(pin, psutil.Process(), own_cores())
            pin(psutil.Process(), cores)
        yield
