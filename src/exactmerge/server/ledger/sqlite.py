"""A ledger in one SQLite file, which the node processes of one machine share.

A thread has whatever is queued committed under one sync. Other threads serve snapshots and watches, so the event loop
never touches the disk.
"""

import asyncio
import sqlite3
import threading
import time
from collections.abc import AsyncGenerator, Callable, Sequence
from concurrent.futures import Future
from contextlib import closing
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import Any, NamedTuple, TypeVar

from exactmerge.errors import Unavailable
from exactmerge.formats.api import LedgerMember
from exactmerge.rounds.state.ledger import Change, Guard, Snapshot, Transaction
from exactmerge.server.ledger.bounds import CALL_DEADLINE_S, check_transaction
from exactmerge.server.ledger.sqlite_tables import Tables
from exactmerge.server.ledger.sqlite_writer import Call, WriterProcess

MOST_IN_A_GROUP = 256
BUSY_POLL_S = 0.002
IDLE_POLL_S = 0.025
LOOKING_SHARE = 0.05  # of the time. A look takes the interpreter a dozen times, which is slow only on a busy node.
LONGEST_REST_S = 0.1
SWEEP_S = 0.5
CLOSE_S = 1.0

T = TypeVar("T")


class _Job(NamedTuple):
    call: Call
    outcome: Future[Any]


class _Reader:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._tables: Tables | None = None

    def run(self, calls: Sequence[Call]) -> list[Any]:
        self._tables = self._tables or Tables(self._path)
        return [work(self._tables) for work, _ in calls]

    def close(self) -> None:
        if self._tables:
            self._tables.close()


class _Worker:
    """A thread with its own way to the file. It is a daemon, since a stalled disk may hold it for ever."""

    def __init__(self, path: Path, writes: bool) -> None:
        self._path = path
        self._runner = WriterProcess(path) if writes else _Reader(path)
        self._most_at_once = MOST_IN_A_GROUP if writes else 1
        self._jobs: SimpleQueue[_Job | None] = SimpleQueue()
        self._stopping = False
        self._thread = threading.Thread(target=self._serve, name="ledger", daemon=True)
        self._thread.start()

    async def call(self, work: Callable[[Tables], T]) -> T:
        if self._stopping:
            raise Unavailable(f"the ledger {self._path} is closed")
        outcome: Future[T] = Future()
        self._jobs.put(_Job((work, time.monotonic() + CALL_DEADLINE_S), outcome))
        try:
            async with asyncio.timeout(CALL_DEADLINE_S):
                return await asyncio.wrap_future(outcome)
        except TimeoutError:
            raise Unavailable(
                f"the ledger {self._path} did not answer in {CALL_DEADLINE_S:g} s: "
                "its disk is stalled, or a paused process holds its lock"
            ) from None
        except (sqlite3.Error, OSError) as error:
            raise Unavailable(f"cannot use the ledger {self._path}: {error}") from error

    def stop(self) -> threading.Thread:
        """The thread ends once it has done what is queued."""
        self._stopping = True
        self._jobs.put(None)
        return self._thread

    def _serve(self) -> None:
        with closing(self._runner):
            while first := self._jobs.get():
                group = [job for job in self._with_the_queued(first) if job.outcome.set_running_or_notify_cancel()]
                try:
                    results = self._runner.run([job.call for job in group])
                except Exception as error:
                    results = [error] * len(group)
                for job, result in zip(group, results, strict=True):
                    (job.outcome.set_exception if isinstance(result, Exception) else job.outcome.set_result)(result)

    def _with_the_queued(self, first: _Job) -> list[_Job]:
        group = [first]
        while len(group) < self._most_at_once and not self._jobs.empty():
            if (job := self._jobs.get()) is None:
                self._jobs.put(None)
                break
            group.append(job)
        return group


class _Poller:
    """Waits for changes on a thread of its own, so that an idle watch seldom wakes the event loop."""

    def __init__(self, path: Path, after: int) -> None:
        self.worker = _Worker(path, writes=False)
        self.nudged = threading.Event()
        self._after = after
        self._last: Change | None = None  # at that revision. A copy that was put back may have moved on past it.
        self._changed_s, self._rest_s = time.monotonic(), 0.0

    def wait(self, tables: Tables) -> list[Change] | None:
        """The next changes, which may be none yet. None says that a lease is due to end."""
        end_s, self._last = time.monotonic() + SWEEP_S, self._last or tables.last_change(self._after)
        while (now_s := time.monotonic()) < end_s:
            self.nudged.wait(max(self._rest_s, min(IDLE_POLL_S, BUSY_POLL_S + (now_s - self._changed_s) / 20)))
            self.nudged.clear()
            began_s, changes = time.monotonic(), tables.changes(self._after)
            self._rest_s = min(LONGEST_REST_S, (time.monotonic() - began_s) / LOOKING_SHARE)
            if changes:
                if self._last and tables.last_change(self._after) not in (self._last, None):
                    raise tables.replaced()
                self._after, self._last, self._changed_s = changes[-1].revision, changes[-1], now_s
                return changes
        return None if tables.expired_leases() else []


class SqliteLedger:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._writer = _Worker(path, writes=True)
        self._reader = _Worker(path, writes=False)
        self._pollers: set[_Poller] = set()
        self._prepared = False

    async def commit(self, transaction: Transaction) -> int | None:
        check_transaction(transaction)
        revision = await self._writer.call(partial(Tables.commit, transaction=transaction))
        for poller in self._pollers:
            poller.nudged.set()
        return revision

    async def snapshot(self) -> Snapshot:
        await self._prepare()
        return await self._reader.call(Tables.snapshot)

    async def excerpt(self, revision: int, prefixes: Sequence[str], guards: Sequence[Guard]) -> None:
        """The file keeps no earlier values, and its watch breaks only if something is wrong with it."""

    async def watch(self, after: int) -> AsyncGenerator[list[Change], None]:
        await self._prepare()
        # An empty ledger is at revision 1.
        poller = _Poller(self._path, max(after, 1))
        self._pollers.add(poller)
        try:
            while True:
                changes = await poller.worker.call(poller.wait)
                if changes is None:
                    # Every write ends the leases that are due. When nobody writes, the watchers see to it.
                    await self._writer.call(Tables.revision)
                elif changes:
                    yield changes
        finally:
            self._pollers.remove(poller)
            poller.worker.stop()

    async def grant(self, ttl_s: int) -> int:
        return await self._writer.call(partial(Tables.grant, ttl_s=ttl_s))

    async def renew(self, lease: int) -> int | None:
        return await self._writer.call(partial(Tables.renew, lease=lease))

    async def compact(self, revision: int) -> None:
        if not await self._writer.call(partial(Tables.compact, revision=revision)):
            raise Unavailable(f"the ledger has not reached revision {revision}")

    async def members(self) -> list[LedgerMember]:
        return []

    def suspect(self) -> None:
        """There is only the one file."""

    async def close(self) -> None:
        for poller in self._pollers:
            poller.worker.stop()
        await asyncio.to_thread(self._reader.stop().join, CLOSE_S)
        await asyncio.to_thread(self._writer.stop().join, CLOSE_S)

    async def _prepare(self) -> None:
        if not self._prepared:
            await self._writer.call(Tables.revision)
            self._prepared = True
