"""Scores that reach a node in a crowd share one write to the ledger."""

import asyncio
from contextlib import suppress

from exactmerge.rounds.facts import Generation
from exactmerge.rounds.scores import filing
from exactmerge.rounds.scores.sheets import Line, Subject
from exactmerge.rounds.view import Model
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.waiting import spawn

GATHER_S = 2.0  # No site's training waits for a score, so this costs a round nothing.
CROWD_SITES = 100  # A model with fewer has each score written at once.
BATCH_LINES = 256

_Key = tuple[str, Generation, Subject]


class Desk:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._gathering: dict[_Key, tuple[list[Line], asyncio.Event, asyncio.Task[None]]] = {}

    async def file(self, model: Model, subject: Subject, line: Line) -> None:
        """Returns once the ledger has the score."""
        key = model.name, self._mirror.view.generation(model), subject
        if key not in self._gathering:
            wait_s = GATHER_S if len(model.sites) >= CROWD_SITES else 0.0
            lines, full = list[Line](), asyncio.Event()
            self._gathering[key] = lines, full, spawn(self._write(key, lines, full, wait_s))
        lines, full, written = self._gathering[key]
        lines.append(line)
        if len(lines) == BATCH_LINES:
            del self._gathering[key]
            full.set()
        await asyncio.shield(written)

    async def _write(self, key: _Key, lines: list[Line], full: asyncio.Event, wait_s: float) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(full.wait(), wait_s)
        if not full.is_set():
            del self._gathering[key]
        await self._mirror.transact(lambda view: filing.file(view, *key, lines), "score", wait=False)
