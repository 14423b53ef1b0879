"""Copies of a node's process, for work in so many short calls that threads would only hand the lock around.

A worker is given copies of all that it needs and keeps nothing, so the node can repeat whatever one fails to do.
journal/finishing.md has the figures.
"""

import logging
import multiprocessing
import select
import signal
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from exactmerge.server import parcels

T = TypeVar("T")

SILENCE_S = 30  # after which a worker is given up. Its calls take a fraction of a second.
BUFFER_BYTES = 4 << 20  # of a link, as far as the system allows. Each time that it fills costs two wake-ups.
IDLE_S = 0.5  # after which it has no part in the node's memory plan, and so gives its memory back
KEEP_S = 5.0  # It does so this often too, since a stream of small calls can keep it from idling after a large one.

log = logging.getLogger(__name__)


class Memory(NamedTuple):
    now: int
    peak: int


def memory_of(pid: int | None = None) -> Memory:
    """Unlike getrusage, this does not inherit the parent's peak."""
    with open(f"/proc/{pid or 'self'}/status") as status:
        kib = {line.split(":")[0]: int(line.split()[1]) for line in status if line.startswith("Vm")}
    return Memory(kib.get("VmRSS", 0) << 10, kib.get("VmHWM", 0) << 10)  # A process that has ended shows neither.


@dataclass(eq=False)
class _Worker:
    process: multiprocessing.process.BaseProcess
    link: socket.socket
    shared_bytes: int  # with the node, and so counted there
    cpu_s: float = 0.0


class Workers:
    def __init__(self, count: int = 0, give_memory_back: Callable[[], object] = lambda: None) -> None:
        """Forks them, so call it before the process has threads, locks or sockets."""
        self.count = count
        self._all: list[_Worker] = []
        for _ in range(count):
            ours, theirs = socket.socketpair()
            for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):  # `settimeout` would cut a copy into many calls.
                ours.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", SILENCE_S, 0))
            for end in (ours, theirs):
                end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
            inherited = [ours, *(worker.link for worker in self._all)]
            process = multiprocessing.get_context("fork").Process(
                target=_serve, args=(theirs, inherited, give_memory_back), daemon=True
            )
            with theirs:
                process.start()
            self._all.append(_Worker(process, ours, memory_of(process.pid).now))
        self._idle = self._all.copy()

    def call(self, work: Callable[[], T]) -> T:
        """Blocks. If no worker is free, or it fails, the calling thread does the work. `work` must pickle."""
        try:
            worker = self._idle.pop()
        except IndexError:
            return work()
        results: list[T] = []
        try:
            parcels.send(worker.link, work)
            results, worker.cpu_s = parcels.receive(worker.link)
        except (OSError, MemoryError) as error:  # Half a parcel may be left in the link.
            log.warning("worker process %s is lost, so a thread takes its place: %r", worker.process.pid, error)
            worker.process.kill()
        else:
            self._idle.append(worker)
        return results[0] if results else work()

    def cpu_s(self) -> float:
        return sum(worker.cpu_s for worker in self._all)

    def memory(self) -> Memory:
        """What they have taken since the fork."""
        own = [[max(0, size - one.shared_bytes) for size in memory_of(one.process.pid)] for one in self._all]
        return Memory(sum(now for now, _ in own), sum(peak for _, peak in own))

    def close(self) -> None:
        for worker in self._all:
            worker.process.kill()
        for worker in self._all:
            worker.process.join()
            worker.link.close()


def _serve(link: socket.socket, inherited: list[socket.socket], give_memory_back: Callable[[], object]) -> None:
    """Until the node ends, however it does."""
    for other in inherited:
        other.close()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the node too.
    with suppress(ConnectionError):
        kept_until = 0.0
        while True:
            if not select.select([link], [], [], IDLE_S)[0] or time.monotonic() > kept_until:
                give_memory_back()
                kept_until = time.monotonic() + KEEP_S
            parcels.send(link, (_results(parcels.receive(link)), time.process_time()))


def _results(work: Callable[[], T]) -> list[T]:
    """One or none. The node meets the same error again, and can then say where it came from."""
    try:
        return [work()]
    except Exception:
        return []
