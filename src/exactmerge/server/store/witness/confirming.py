"""A write is confirmed only once it would outlast both a rollback of the ledger and the absence of this node.

So this node's view has it, for a recovery to go on from, and so has the witness on its disk and on another node's.
See journal/second-witness.md.
"""

import asyncio
from contextlib import suppress

from exactmerge.errors import Unavailable
from exactmerge.rounds.state.lineage import Position
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.replica.mirror import RETRY_S, Mirror
from exactmerge.server.store.peers import ASK_S, WITNESS_PATH, Peers
from exactmerge.server.store.witness.ledger_checkpoint import Memory

ASKED_FIRST = 2  # nodes, of which the quicker counts. After a failure all are asked.
QUESTIONS_AT_ONCE = 3  # outside a rush. A write that waited for an earlier one's answer would take two round trips.
SILENT_S = 10.0  # without any answer, after which the caller is better off at another node


class Confirmer:
    def __init__(self, node: str, mirror: Mirror, memory: Memory, peers: Peers) -> None:
        self._node, self._mirror, self._memory, self._peers = node, mirror, memory, peers
        self._seconded_to = 0  # the last revision that another node is known to have saved
        self._has_failed = False  # the last time that others were asked
        self._answered_at = 0.0  # if only that its disk is still at it
        self._asking: dict[asyncio.Task[None], int] = {}  # with the revisions that they name, the oldest first

    async def confirm(self, revision: int, patience_s: float) -> None:
        """Raises Unavailable unless the write at this revision is safe. The patience is for each of the two disks."""
        await self._save_own(revision, patience_s)
        began = host.now()
        while not self._is_seconded(revision):
            deadline = min(began + patience_s, max(began, self._answered_at) + SILENT_S)
            if not (self._others() and await self._has_asked(revision, deadline)):
                raise Unavailable(
                    f"no node but {self._node} has taken a note of it. It takes a second node that is up and whose "
                    "disk works",
                    "no_quorum",
                )
            if self._has_failed and not self._is_seconded(revision):
                await asyncio.sleep(RETRY_S)
        if self._mirror.view.revision < revision:
            await self._mirror.reach(revision)

    async def try_to_confirm(self, revision: int, patience_s: float) -> None:
        """For what must go on at a last node too. Nodes that have just failed to answer are not waited for again."""
        deadline = host.now() + patience_s
        with suppress(Unavailable):
            await self._save_own(revision, patience_s)
        while not (self._is_seconded(revision) or self._has_failed) and await self._has_asked(revision, deadline):
            pass
        await self._mirror.changed.until(lambda: self._mirror.view.revision >= revision, deadline - host.now())

    async def second(self, position: Position) -> int:
        """Saves that the ledger has another node's write. Returns how far towards it the disk has come, in time."""
        if not await self._mirror.comes_to_include(position):
            return 0
        await self._memory.has_saved(position.revision, ASK_S / 2)
        return min(position.revision, self._memory.saved_to)

    async def _save_own(self, revision: int, patience_s: float) -> None:
        if not self._is_seconded(revision):
            self._ask(revision)
        if not await self._memory.has_saved(revision, patience_s):
            raise Unavailable(
                f"the disk of node {self._node} has not taken a note of it. Mend the disk or make room", "disk_full"
            )

    def _is_seconded(self, revision: int) -> bool:
        return self._mirror.view.quorum < 2 or min(revision, self._mirror.position.revision) <= self._seconded_to

    def _others(self) -> list[str]:
        return sorted(self._mirror.view.live - {self._node})

    def _ask(self, revision: int) -> "asyncio.Task[None]":
        """Callers share a question, so a rush costs one call at a time."""
        position = self._mirror.position
        self._asking = {task: named for task, named in self._asking.items() if not task.done()}
        for task, named in self._asking.items():
            if named >= min(revision, position.revision):
                return task
        if len(self._asking) >= (1 if self._mirror.is_in_a_rush or self._has_failed else QUESTIONS_AT_ONCE):
            return next(iter(self._asking))
        self._asking[task := spawn(self._ask_others(position))] = position.revision
        return task

    async def _has_asked(self, revision: int, deadline: float) -> bool:
        if host.now() >= deadline:
            return False
        done, _ = await asyncio.wait([self._ask(revision)], timeout=deadline - host.now())
        return bool(done)

    async def _ask_others(self, position: Position) -> None:
        nodes = self._others()
        if not self._has_failed:
            nodes = self._peers.healthiest(nodes)
            nodes = host.random().sample(nodes, min(ASKED_FIRST, len(nodes)))
        path = f"{WITNESS_PATH}/{position.stretch}/{position.revision}"
        answers = await self._peers.ask_all("PUT", path, int, nodes, lambda saved: position.revision in saved)
        if answers:
            self._answered_at = host.now()
        self._seconded_to = max([self._seconded_to, *answers.values()])
        self._has_failed = self._seconded_to < position.revision
