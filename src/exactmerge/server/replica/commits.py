"""A node has one write of facts in flight, so that each can name the one before. Those that wait go in groups."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from exactmerge.errors import Unavailable
from exactmerge.rounds.state.group_commit import OPERATIONS, Group
from exactmerge.rounds.state.ledger import Is, Transaction
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.batching import fail, resolve

PATIENCE_S = 1.0  # A write that has waited so long behind a failing call fails with it, so no waits add up.


class _Waiting(NamedTuple):
    transaction: Transaction
    is_alone: bool
    since: float
    outcome: "asyncio.Future[int | None]"


class Committer:
    def __init__(self, send: Callable[[Transaction], Awaitable[int | None]], revision_of: Callable[[str], int]) -> None:
        """`revision_of` tells when a key was last written, as far as the node has heard."""
        self._send, self._revision_of = send, revision_of
        self._queue: list[_Waiting] = []
        self._is_sending = False

    @property
    def waiting(self) -> int:
        return len(self._queue)

    async def commit(self, transaction: Transaction, is_alone: bool) -> int | None:
        """As the ledger's, but unless it goes alone, None can also be due to another transaction's guard."""
        waiting = _Waiting(transaction, is_alone, host.now(), asyncio.get_running_loop().create_future())
        self._queue.append(waiting)
        if not self._is_sending:
            self._is_sending = True
            spawn(self._send_all())
        return await waiting.outcome

    def _next(self) -> tuple[Transaction, list[_Waiting]]:
        first, *others = self._queue[:OPERATIONS]
        group = Group()
        if first.is_alone or not others or not group.add(first.transaction):
            return first.transaction, [first]
        members = [first, *(other for other in others if not other.is_alone and group.add(other.transaction))]
        return group.transaction, members

    def _still_waiting(self) -> list[_Waiting]:
        """A write that another node has forestalled meanwhile, as happens to closes, would fail its whole group."""
        for each in self._queue[:OPERATIONS] if self._queue[1:] else ():
            guards = (guard for guard in each.transaction.guards if isinstance(guard, Is))
            if not each.is_alone and any(self._revision_of(guard.key) > guard.revision for guard in guards):
                resolve(each.outcome, None)
        return [each for each in self._queue if not each.outcome.done()]

    async def _send_all(self) -> None:
        try:
            while waiting := self._still_waiting():
                self._queue = waiting
                await self._send_next()
        finally:
            fail((each.outcome for each in self._queue), Unavailable("the node is stopping"))
            self._queue, self._is_sending = [], False

    async def _send_next(self) -> None:
        transaction, members = self._next()
        try:
            revision = await self._send(transaction)
        except Exception as error:
            if isinstance(error, Unavailable):
                members += [each for each in self._queue if each.since < host.now() - PATIENCE_S]
            fail((each.outcome for each in members), error)
        else:
            for each in members:
                resolve(each.outcome, revision)
