"""A model's ranking by every score in the node's view, for those who ask. The stored one can be seconds older."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from exactmerge.errors import Unavailable
from exactmerge.formats.scores import Goal
from exactmerge.rounds.scores import ranking
from exactmerge.rounds.scores.sheets import Sheet
from exactmerge.rounds.state import audit_log
from exactmerge.rounds.state.facts import Ranking
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.gateway.scores.columns import ColumnCache
from exactmerge.server.gateway.scores.ranker import Evidence
from exactmerge.server.gateway.scores.reading import Sources
from exactmerge.server.replica.mirror import ACTOR

REST = 3  # times as long as a pass. However many ask while a crowd scores, that takes a quarter of a core...
LONGEST_REST_S = 1.0  # ...until it would use up their patience.
PATIENCE_S = 5.0
EXPIRED_S = 1.0  # for which a pass waits for the scores of expired versions. What it has read by then serves the next.
IDLE_S = 300.0  # without a pass, after which the scores leave memory
UNREAD = "The versions that have expired are not compared just now, since their scores could not be read in time."


class _Memory:
    """What one pass leaves for the next."""

    def __init__(self, sources: Sources) -> None:
        self.kept, self.expired, self.comparisons = ColumnCache(sources), ColumnCache(sources), ranking.Comparisons()

    async def expired_sheets(self, model: Model, goal: str | None) -> list[Sheet] | None:
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(EXPIRED_S):
                versions = ranking.expired_rivals(model)
                return await self.expired.sheets(model, versions, Goal.of(goal or "").metric) if versions else []
        return None


@dataclass
class _Standing:
    basis: object = None
    ranking: Ranking = field(default_factory=Ranking)
    rests_until: float = 0.0
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    memory: _Memory | None = None
    forgetting: asyncio.TimerHandle | None = None
    next: "asyncio.Task[Ranking] | None" = None  # It has read nothing yet, so it serves all who come until it does.

    def remembered(self, sources: Sources) -> _Memory:
        if self.forgetting:
            self.forgetting.cancel()
        self.forgetting = asyncio.get_running_loop().call_later(IDLE_S, setattr, self, "memory", None)
        self.memory = self.memory or _Memory(sources)
        return self.memory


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
        ACTOR.set(lambda: audit_log.Actor(audit_log.NODE))  # The end of a programme is not the act of whoever asked.
        async with standing.turn:
            await asyncio.sleep(max(0.0, standing.rests_until - host.now()))
            standing.next = None
            while (basis := self._basis(name)) != standing.basis:
                mirror, reporter = self._sources.store.mirror, self._sources.reporter
                model, memory, began = mirror.view.model(name), standing.remembered(self._sources), host.now()
                evidence = await Evidence.read(self._sources, model, memory.kept.sheets)
                expired = await memory.expired_sheets(model, evidence.goal)
                found = await reporter.read_alone(model, partial(_standing_by, evidence, expired, memory))
                standing.rests_until = host.now() + min(REST * (host.now() - began), LONGEST_REST_S)
                is_for_its_goal = found.by == evidence.goal
                # Only the stored ranking keeps a version from expiring.
                if is_for_its_goal and (found.best == model.best or await evidence.store(mirror)):
                    standing.basis, standing.ranking = None if expired is None else basis, found
                    break
            return standing.ranking


def _standing_by(evidence: Evidence, expired: list[Sheet] | None, memory: _Memory, model: Model) -> Ranking:
    found = ranking.standing_by(model, [*(expired or ()), *evidence.sheets], memory.comparisons)
    return replace(found, doubts=(*found.doubts, UNREAD)) if expired is None else found
