"""Keeps a model's ranking up to date with its scores. Every node does, and the first in turn most often."""

import asyncio

from exactmerge.rounds import placement
from exactmerge.rounds.ledger import Transaction
from exactmerge.rounds.scores import ranking
from exactmerge.rounds.view import View
from exactmerge.server import host
from exactmerge.server.gateway.scores.reading import read_sheets
from exactmerge.server.gateway.services import Services

LOOK_S = 0.25
STAND_IN = 10  # times as long for each place in turn. The first may be cut off from the scores, and not know it.
RANKED_VALUES_PER_S = 4_000  # which takes under a hundredth of a core


async def _rank(services: Services, name: str) -> tuple[int, bool]:
    """Returns how many values it has read, and False if another ranking or a new version came between."""
    model, before, is_overtaken = services.view.model(name), services.view.revision_of(f"ranking/{name}"), False
    newest = model.version
    sheets = await read_sheets(services, model, model.versions, skips_lost=True)

    def decide(view: View) -> Transaction | None:
        nonlocal is_overtaken  # That node may have read later scores.
        is_overtaken = view.revision_of(f"ranking/{name}") != before or view.model(name).version != newest
        return None if is_overtaken else ranking.rank(view, name, newest, sheets, host.wall())

    await services.mirror.transact(decide, "rank")
    return sum(sheet.size for sheet in sheets), not is_overtaken


async def rank_now(services: Services, name: str) -> None:
    """For a rule that acts on the best version. The rankers rest between turns, the longer the more sites score."""
    while services.view.model(name).policy.best and not (await _rank(services, name))[1]:
        pass


class Ranker:
    def __init__(self, services: Services, name: str) -> None:
        self._services, self._name = services, name
        self._ranked: object = None

    async def step(self) -> None:
        services, name = self._services, self._name
        view = services.view
        model = view.model(name)
        if model.policy.best is None:
            await services.mirror.signals(name).milestone.wait(None)
            return
        state, values = ranking.basis(view, model), 0
        if (state, model.ranking) != self._ranked:  # Another node's ranking may be of earlier scores.
            values, is_done = await _rank(services, name)
            self._ranked = (state, services.view.model(name).ranking) if is_done else None
        place = placement.rank_of(view, f"ranking/{name}", services.store.node)
        await asyncio.sleep((LOOK_S + values / RANKED_VALUES_PER_S) * (1 + STAND_IN * place))
