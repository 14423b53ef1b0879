"""Keeps a model's ranking up to date with its scores. Every node does, and the first in turn most often."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from exactmerge.formats.scores import Goal
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.scores import ranking
from exactmerge.rounds.scores.sheets import Sheet
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import Model, View
from exactmerge.server import host
from exactmerge.server.gateway.scores.reading import Sources, read_sheets
from exactmerge.server.replica.mirror import Mirror

LOOK_S = 0.25
IDLE_S = 5.0  # between looks at a model in which nothing changes. The loss of a volume gives no signal.
STAND_IN = 10  # times as long for each place in turn. The first may be cut off from the scores, and not know it.
RANKED_VALUES_PER_S = 4_000  # which takes under a hundredth of a core

Reader = Callable[[Model, list[int], str], Awaitable[list[Sheet]]]  # of these versions, by this metric


@dataclass(frozen=True)
class Evidence:
    """The kept versions' scores by the policy's metric, and the state in which they were read."""

    name: str
    sheets: list[Sheet]
    newest: int
    goal: str | None
    revision: int  # of the stored ranking

    @classmethod
    async def read(cls, sources: Sources, model: Model, reader: Reader | None = None) -> "Evidence":
        state = model.version, model.policy.best, sources.store.mirror.view.revision_of(key_of.ranking(model.name))
        metric = Goal.of(model.policy.best or "").metric
        if reader:
            return cls(model.name, await reader(model, list(model.versions), metric), *state)
        sheets = await read_sheets(sources, model, model.versions, skips_lost=True, metric=metric)
        return cls(model.name, sheets, *state)

    @property
    def size(self) -> int:
        return sum(sheet.size for sheet in self.sheets)

    async def store(self, mirror: Mirror) -> bool:
        """False if another ranking, a new version or a new goal came between."""
        is_overtaken = False

        def decide(view: View) -> Transaction | None:
            nonlocal is_overtaken  # That node may have read later scores.
            model = view.model(self.name)
            state = model.version, model.policy.best, view.revision_of(key_of.ranking(self.name))
            is_overtaken = state != (self.newest, self.goal, self.revision)
            return None if is_overtaken else ranking.rank(view, self.name, self.newest, self.sheets, host.wall())

        await mirror.transact(decide, "rank")
        return not is_overtaken


async def rank_now(sources: Sources, name: str) -> None:
    """For a rule that acts on the best version, or lets versions go. The rankers rest between turns."""
    mirror = sources.store.mirror
    while (model := mirror.view.models.get(name)) and model.version >= 0 and model.policy.best:
        if await (await Evidence.read(sources, model)).store(mirror):
            return


class Ranker:
    def __init__(self, services: Sources, name: str) -> None:
        self._services, self._name = services, name
        self._ranked: object = None

    async def step(self) -> None:
        services, name = self._services, self._name
        view = (mirror := services.store.mirror).view
        model = view.model(name)
        if model.policy.best is None:
            await mirror.signals(name).milestone.wait(None)
            return
        state, values = ranking.basis(view, model), 0
        if (state, model.ranking) != self._ranked:  # Another node's ranking may be of earlier scores.
            evidence = await Evidence.read(services, model)
            values, is_done = evidence.size, await evidence.store(mirror)
            self._ranked = (state, mirror.view.model(name).ranking) if is_done else None
        else:
            await mirror.signals(name).changed.wait(IDLE_S)
        place = placement.rank_of(view, key_of.ranking(name), services.store.node)
        await asyncio.sleep((LOOK_S + values / RANKED_VALUES_PER_S) * (1 + STAND_IN * place))
