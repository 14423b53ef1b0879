"""Scores that reach a node in a crowd share one write to the ledger."""

import asyncio
from contextlib import AsyncExitStack, suppress

from exactmerge import limits
from exactmerge.rounds.scores import filing
from exactmerge.rounds.scores.sheets import Line, Subject
from exactmerge.rounds.state.facts import Generation
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import Model, View
from exactmerge.server.asyncio_tools import Budget, spawn
from exactmerge.server.gateway.scores.reading import SharedRows
from exactmerge.server.replica.mirror import Mirror

GATHER_S = 2.0  # No site's training waits for a score, so this costs a round nothing.
CROWD_SITES = 100  # A model with fewer has each score written as soon as it has its turn.
MOST_WRITES = 8  # under way at once. A batch goes on gathering while it waits for its turn.
BATCH_LINES = 100  # Each takes a guard and a write, and etcd limits those.

_Key = tuple[str, Generation, Subject]
_Entry = tuple[Line, str, int]


class Desk:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._writes, self.filed = mirror, Budget(MOST_WRITES, "scores"), SharedRows()
        self._gathering: dict[_Key, tuple[list[_Entry], asyncio.Event, asyncio.Task[set[int]]]] = {}

    async def file(self, model: Model, subject: Subject, line: Line, site: str, checked_at: int) -> bool:
        """True once the ledger has the score. False if the site has scored or changed since that revision."""
        key = model.name, self._mirror.view.generation(model), subject
        if key not in self._gathering:
            wait_s = GATHER_S if model.valid_tokens >= CROWD_SITES else 0.0
            lines, full = list[_Entry](), asyncio.Event()
            self._gathering[key] = lines, full, spawn(self._write(key, lines, full, wait_s))
        lines, full, written = self._gathering[key]
        if any(other.site == line.site for other, _, _ in lines):
            await asyncio.shield(written)
            return False
        lines.append((line, site, checked_at))
        if len(lines) == BATCH_LINES:
            del self._gathering[key]
            full.set()
        return line.site not in await asyncio.shield(written)

    async def _write(self, key: _Key, lines: list[_Entry], full: asyncio.Event, wait_s: float) -> set[int]:
        with suppress(TimeoutError):
            await asyncio.wait_for(full.wait(), wait_s)
        async with AsyncExitStack() as turn:
            try:
                await turn.enter_async_context(self._writes.claim(1, limits.QUEUE_S, party=key[0]))
            finally:
                if not full.is_set():
                    del self._gathering[key]
            return await self._commit(key, lines)

    async def _commit(self, key: _Key, lines: list[_Entry]) -> set[int]:
        """Returns the sites whose scores came too late."""
        late = set[int]()

        def decide(view: View) -> Transaction | None:
            nonlocal late
            late = {line.site for line, site, at in lines if filing.is_overtaken(view, key[0], site, line, at)}
            return filing.file(view, *key, [line for line, _, _ in lines if line.site not in late])

        await self._mirror.transact(decide, "score")
        return late
