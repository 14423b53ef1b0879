"""A node's copy of the ledger, and the one way in which it writes to the ledger."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable
from contextlib import aclosing

from exactmerge import failpoints
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.rounds.ledger import Ledger, Put, Transaction
from exactmerge.rounds.view import View
from exactmerge.rounds.witness import Witness
from exactmerge.server.store.waiting import Signal, spawn

LAG_S = 3.0  # A watch that does not move for this long, while it is known to be behind, is started afresh.
ATTEMPTS = 20
MILESTONES = {"model", "policy", "held", "node", "alive", "drain"}

log = logging.getLogger(__name__)


class Mirror:
    def __init__(self, ledger: Ledger, node: str, witness: Witness) -> None:
        self.ledger = ledger
        self.view = View()
        self.problem: str | None = "the node has not read the ledger yet"
        self.confirmed_at = 0.0  # monotonic time at which the view was last known to be current
        self.changed = Signal()
        self.milestone = Signal()  # only for changes of rounds and nodes: thousands of long polls wait on it
        self._node, self._witness = node, witness
        self._absent_since: dict[str, float] = {}
        self._following: asyncio.Task[None] | None = None
        self._next_sync: asyncio.Task[None] | None = None
        self._syncing = asyncio.Lock()

    @property
    def witness(self) -> Witness:
        return Witness.of(self.view) if self.view.revision else self._witness

    async def run(self) -> None:
        while True:
            self._following = asyncio.create_task(self._follow())
            try:
                await asyncio.wait([self._following])
            finally:
                self._following.cancel()
            error = None if self._following.cancelled() else self._following.exception()
            problem = str(error or "the ledger's watch fell behind")
            if problem != self.problem:
                log.warning("reading the ledger again: %s", problem)
            self.problem = problem
            if error and not isinstance(error, Unavailable):
                raise error
            await asyncio.sleep(0.2)

    async def _follow(self) -> None:
        view = View.of(await self.ledger.snapshot())
        missing = self.witness.missing_from(view) or (view.revision < self.view.revision and "its revision is older")
        if missing:
            self.ledger.suspect()
            raise Unavailable(
                f"the ledger is behind what this node has seen: {missing}. If it was restored on purpose, "
                "start every node with `exactmerge node --accept-ledger`"
            )
        self._note_absent(self.view.live - view.live)
        self.view, self.problem = view, None
        self.changed.fire()
        self.milestone.fire()
        async with aclosing(self.ledger.watch(view.revision)) as batches:
            async for changes in batches:
                live = view.live
                if view.apply(changes) & MILESTONES:
                    self._note_absent(live - view.live)
                    self.milestone.fire()
                self.changed.fire()

    def _note_absent(self, nodes: Iterable[str]) -> None:
        self._absent_since.update(dict.fromkeys(nodes, time.monotonic()))

    def just_left(self, nodes: Iterable[str], within_s: float) -> bool:
        """Whether one of these nodes has only just lost its lease. After a stall many do, and are back at once."""
        recently = time.monotonic() - within_s
        return any(node not in self.view.live and self._absent_since.get(node, recently) > recently for node in nodes)

    async def reach(self, revision: int) -> None:
        """Wait until the view includes this revision."""
        for _ in range(5):
            before = self.view.revision
            if await self.changed.until(lambda: self.view.revision >= revision, LAG_S):
                return
            if self.view.revision == before:
                if self._following and not self.problem:
                    self.ledger.suspect()
                    self._following.cancel()
                break
        raise Unavailable("this node's view of the ledger is behind", "behind")

    async def _commit(self, transaction: Transaction) -> int | None:
        # While the watch is broken the ledger may have been swapped, and guards would mean nothing.
        if not await self.changed.until(lambda: not self.problem, 1.0):
            raise Unavailable(f"no ledger quorum: {self.problem}", "no_quorum")
        return await self.ledger.commit(transaction)

    async def sync(self) -> None:
        """Make the view include everything that was committed before this call.

        It takes a write, since some releases of etcd can answer a read with stale data. Callers share it.
        """
        await asyncio.shield(self.sync_soon())

    def sync_soon(self) -> "asyncio.Task[None]":
        if self._next_sync is None:
            self._next_sync = spawn(self._sync())
        return self._next_sync

    async def _sync(self) -> None:
        async with self._syncing:
            self._next_sync = None
            started = time.monotonic()
            revision = await self._commit(Transaction((), (Put(f"beat/{self._node}", b"1"),)))
            await self.reach(revision or 0)
            self.confirmed_at = started

    async def transact(self, decide: Callable[[View], Transaction | None], step: str = "", wait: bool = True) -> None:
        """Try a rule until its write lands or it has nothing to do. With `wait`, the view then shows the write.

        A rule is believed to refuse, or to have nothing to do, only on a view that is current.
        """
        current = False
        for _ in range(ATTEMPTS):
            try:
                transaction = decide(self.view)
            except ExactMergeError:
                if current:
                    raise
                transaction = None
            if transaction is None and current:
                return
            if transaction is not None:
                failpoints.reach(f"before_{step}")
                if (revision := await self._commit(transaction)) is not None:
                    failpoints.reach(f"after_{step}")
                    if wait:
                        await self.reach(revision)
                    return
            await self.sync()
            current = True
        raise Unavailable("the ledger kept changing under this request", "busy")

    async def check(self, test: Callable[[View], object]) -> None:
        """Run a test that may refuse, and believe its refusal only on a current view."""
        try:
            test(self.view)
        except ExactMergeError:
            await self.sync()
            test(self.view)
