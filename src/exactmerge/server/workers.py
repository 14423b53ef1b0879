"""Copies of a node's process, for work in so many short calls that threads would only hand the lock around.

A worker is given copies of all that it needs and keeps nothing, so the node can repeat whatever one fails to do.
journal/finishing.md has the figures.
"""

import ctypes
import logging
import os
import select
import signal
import socket
import struct
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from importlib.metadata import version
from typing import NamedTuple, TypeVar

import psutil

from exactmerge.server import parcels

T = TypeVar("T")

SILENCE_S = 30  # after which a worker is given up. Its calls take a fraction of a second.
LOOK_S = 0.25  # between looks at whether a silent one is stopped
REST_S = 30.0  # from a replacement's start until it may be replaced in turn, in case that none can run
BUFFER_BYTES = 4 << 20  # of a link, as far as the system allows. Each time that it fills costs two wake-ups.
IDLE_S = 0.5  # after which it has no part in the node's memory plan, and so gives its memory back
KEEP_S = 5.0  # It does so this often too, since a stream of small calls can keep it from idling after a large one.
PR_SET_PDEATHSIG = 1  # from linux/prctl.h

log = logging.getLogger(__name__)


class Memory(NamedTuple):
    now: int
    peak: int


def memory_of(pid: int | None = None) -> Memory:
    """Unlike getrusage, this does not inherit the parent's peak."""
    kib = {}
    with suppress(FileNotFoundError, ProcessLookupError), open(f"/proc/{pid or 'self'}/status") as status:
        kib = {line.split(":")[0]: int(line.split()[1]) for line in status if line.startswith("Vm")}
    return Memory(kib.get("VmRSS", 0) << 10, kib.get("VmHWM", 0) << 10)  # A process that has ended shows neither.


@dataclass(eq=False)
class _Worker:
    process: psutil.Process
    link: socket.socket
    shared_bytes: int = 0  # with the node, and so counted there
    cpu_s: float = 0.0
    replaceable_at: float = 0.0

    def call(self, work: Callable[[], T]) -> list[T]:
        deadline = time.monotonic() + SILENCE_S

        def on_silence() -> None:
            if self.process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP):
                raise TimeoutError("it is stopped")
            if time.monotonic() > deadline:
                raise TimeoutError(f"it has not answered in {SILENCE_S} s")

        parcels.send(self.link, work, on_silence)
        results, self.cpu_s = parcels.receive(self.link, on_silence)
        return list(results)

    def kill(self) -> None:
        with suppress(psutil.NoSuchProcess):
            self.process.kill()


def _links() -> tuple[socket.socket, socket.socket]:
    """The node's end and the worker's."""
    ours, theirs = socket.socketpair()
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):  # `settimeout` would cut a copy into many calls.
        ours.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", 0, round(LOOK_S * 1e6)))
    for end in (ours, theirs):
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
    return ours, theirs


class Workers:
    def __init__(
        self, count: int = 0, give_memory_back: Callable[[], object] = object, tune: Callable[[], object] = object
    ) -> None:
        """Forks them, so call it before the process has threads, locks or sockets.

        One that is lost is replaced by a new interpreter, which `tune` makes like this one. Both functions must pickle.
        """
        self.count, self._habits, self._release = (
            count,
            (tune, give_memory_back),
            version("exactmerge") if count else "",
        )
        self._all: list[_Worker] = []
        for _ in range(count):
            ours, theirs = _links()
            if not (pid := os.fork()):
                try:
                    for link in (ours, *(worker.link for worker in self._all)):
                        link.close()
                    _serve(theirs, give_memory_back)
                finally:
                    os._exit(0)
            theirs.close()
            self._all.append(_Worker(psutil.Process(pid), ours, memory_of(pid).now))
        self._idle, self._lost = deque(self._all), list[_Worker]()
        self._lock, self._spent_s = threading.Lock(), 0.0
        # A process has the priority of the thread that starts it, and ends with that thread. So this one begins now.
        self._parent = ThreadPoolExecutor(1, "workers")
        if count:
            self._parent.submit(object)

    def call(self, work: Callable[[], T]) -> T:
        """Blocks. If no worker is free, or it fails, the calling thread does the work. `work` must pickle."""
        self._replace_lost()
        try:
            worker = self._idle.pop()
        except IndexError:
            return work()
        results: list[T] = []
        try:
            results = worker.call(work)
        except (OSError, MemoryError, psutil.Error) as error:  # Half a parcel may be left in the link.
            log.warning("worker process %s is lost, and will be replaced: %r", worker.process.pid, error)
            worker.kill()
            self._lost.append(worker)
            self._replace_lost(LOOK_S)
        else:
            self._idle.append(worker)
        return results[0] if results else work()

    def _replace_lost(self, wait_s: float = 0) -> None:
        if not (self._lost and self._lock.acquire(blocking=False)):
            return
        try:
            for lost in [worker for worker in self._lost if worker.replaceable_at <= time.monotonic()]:
                with suppress(psutil.TimeoutExpired):  # One that hangs in the kernel keeps its memory, and its place.
                    lost.process.wait(wait_s)
                    self._replace(lost)
        finally:
            self._lock.release()

    def _replace(self, lost: _Worker) -> None:
        """A fork would now inherit the node's sockets, and locks that its threads hold."""
        lost.replaceable_at = time.monotonic() + REST_S
        try:
            ours, theirs = _links()
            with theirs:
                parcels.send(ours, self._habits)
                command = [sys.executable, "-P", "-m", __name__, self._release]
                as_input = [(os.POSIX_SPAWN_DUP2, theirs.fileno(), 0)]
                pid = self._parent.submit(
                    os.posix_spawn, command[0], command, os.environ, file_actions=as_input
                ).result()
        except OSError as error:
            log.warning("no worker process can be started: %r", error)
            return
        worker = _Worker(psutil.Process(pid), ours, replaceable_at=lost.replaceable_at)
        self._all[self._all.index(lost)] = worker
        self._spent_s += lost.cpu_s
        self._lost.remove(lost)
        lost.link.close()
        self._idle.appendleft(worker)  # It is taken last, since its imports take a second.

    def cpu_s(self) -> float:
        return self._spent_s + sum(worker.cpu_s for worker in self._all)

    def memory(self) -> Memory:
        """What they have taken since the fork."""
        own = [[max(0, size - one.shared_bytes) for size in memory_of(one.process.pid)] for one in self._all]
        return Memory(sum(now for now, _ in own), sum(peak for _, peak in own))

    def close(self) -> None:
        self._lock.acquire()  # for good, so that none is replaced
        for worker in self._all:
            worker.kill()
        for worker in self._all:
            worker.process.wait()
            worker.link.close()
        self._parent.shutdown()


def _serve(link: socket.socket, give_memory_back: Callable[[], object]) -> None:
    """Until the node ends, however it does."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the node too.
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))  # A stopped one would not see the end.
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


def _serve_as_a_replacement(release: str) -> None:
    if release != version("exactmerge"):
        sys.exit("another release of exactmerge was installed while the node ran; restart the node")
    link = socket.socket(fileno=0)
    tune, give_memory_back = parcels.receive(link)
    tune()
    _serve(link, give_memory_back)


if __name__ == "__main__":
    _serve_as_a_replacement(sys.argv[1])
