"""Keeps a model's ranking up to date with its scores. Any node may, and the first in turn does."""

import asyncio

from exactmerge.rounds import placement
from exactmerge.rounds.ledger import Transaction
from exactmerge.rounds.scores import filing, ranking
from exactmerge.rounds.view import View
from exactmerge.server import host
from exactmerge.server.gateway.scores.reading import read_sheets
from exactmerge.server.gateway.services import Services

LOOK_S = 0.25
BEHIND = 2  # versions without a ranking, after which every node tries, since the first may be cut off from the scores
RANKED_VALUES_PER_S = 4_000  # which takes under a hundredth of a core


class Ranker:
    def __init__(self, services: Services, name: str) -> None:
        self._services, self._name = services, name
        self._ranked: object = None

    async def step(self) -> None:
        services, name = self._services, self._name
        view = services.view
        model = view.model(name)
        is_first = not placement.rank_of(view, f"ranking/{name}", services.store.node)
        if model.policy.best is None or not (is_first or model.version >= model.ranking.newest + BEHIND):
            await services.mirror.signals(name).milestone.wait(None)
            return
        newest, values = model.version, 0
        state = (
            newest,
            view.revision_of(f"policy/{name}"),
            len(model.versions),
            view.revision_of(f"asked/{name}"),
            filing.turn(view, model),
            (len(model.sites), model.valid_tokens, next(reversed(model.sites), "")),  # An erasure adds an alias.
        )
        if state != self._ranked:
            before, is_overtaken = view.revision_of(f"ranking/{name}"), False
            sheets = await read_sheets(services, model, model.versions, skips_lost=True)

            def decide(view: View) -> Transaction | None:
                nonlocal is_overtaken
                is_overtaken = (
                    view.revision_of(f"ranking/{name}") != before
                )  # by a node that may have read later scores
                return None if is_overtaken else ranking.rank(view, name, newest, sheets, host.wall())

            await services.mirror.transact(decide, "rank")
            self._ranked = None if is_overtaken else state
            values = sum(len(column) for sheet in sheets for column in sheet.columns.values())
        await asyncio.sleep(LOOK_S + values / RANKED_VALUES_PER_S)
