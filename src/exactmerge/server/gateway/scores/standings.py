"""A model's ranking by every score in the node's view, for those who ask. The stored one can be seconds older."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from exactmerge.errors import Unavailable
from exactmerge.rounds import trail
from exactmerge.rounds.facts import Ranking
from exactmerge.rounds.scores import ranking
from exactmerge.rounds.view import Model, View
from exactmerge.server import host
from exactmerge.server.gateway.scores.ranker import Evidence
from exactmerge.server.gateway.scores.reading import Sources
from exactmerge.server.store.mirror import ACTOR
from exactmerge.server.store.waiting import spawn

VALUES_PER_S = 100_000  # However many ask while a crowd scores, that takes about a quarter of a core...
LONGEST_REST_S = 1.0  # ...until it would use up their patience.
PATIENCE_S = 5.0


@dataclass
class _Standing:
    basis: object = None
    ranking: Ranking = field(default_factory=Ranking)
    rests_until: float = 0.0
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    next: "asyncio.Task[Ranking] | None" = None  # It has read nothing yet, so it serves all who come until it does.


class Standings:
    def __init__(self, sources: Sources) -> None:
        self._sources = sources
        self._by_model: dict[str, _Standing] = {}

    async def of(self, model: Model) -> Ranking:
        if model.policy.best is None or model.version < 0:
            return model.ranking
        if model.name not in self._by_model:
            models = self._sources.store.mirror.view.models
            self._by_model = {name: each for name, each in self._by_model.items() if name in models}
        standing = self._by_model.setdefault(model.name, _Standing())
        if standing.basis == self._basis(model.name):
            return standing.ranking
        standing.next = standing.next or spawn(self._rank(model.name, standing))
        return await asyncio.shield(standing.next)

    async def if_readable(self, model: Model, patience_s: float = PATIENCE_S) -> Ranking:
        """Otherwise one that names no version. A status is wanted most when blobs cannot be read."""
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(patience_s):
                return await self.of(model)
        return Ranking()

    def _basis(self, name: str) -> object:
        view = self._sources.store.mirror.view
        return ranking.basis(view, view.model(name)), view.model(name).ranking

    async def _rank(self, name: str, standing: _Standing) -> Ranking:
        ACTOR.set(lambda: trail.Actor(trail.NODE))  # The end of a programme is not the act of whoever asked.
        async with standing.turn:
            await asyncio.sleep(max(0.0, standing.rests_until - host.now()))
            standing.next = None
            while (basis := self._basis(name)) != standing.basis:
                mirror, reporter = self._sources.store.mirror, self._sources.reporter
                evidence = await Evidence.read(self._sources, model := mirror.view.model(name))
                found = await reporter.read_model(model, partial(_ranking_by, evidence))
                standing.rests_until = host.now() + min(evidence.size / VALUES_PER_S, LONGEST_REST_S)
                is_for_its_goal = found.by == evidence.goal
                # Only the stored ranking keeps a version from expiring.
                if is_for_its_goal and (found.best == model.best or await evidence.store(mirror)):
                    standing.basis, standing.ranking = basis, found
                    break
            return standing.ranking


def _ranking_by(evidence: Evidence, _: View, model: Model) -> Ranking:
    return ranking.ranking_by(model, evidence.sheets)
