"""Keeps every walk through all sites, matrices or blobs that a report needs off the event loop."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from exactmerge.errors import Refused
from exactmerge.rounds.state import frozen_view
from exactmerge.rounds.state.view import Model, View
from exactmerge.server.host import Threads
from exactmerge.server.replica.mirror import Mirror

T = TypeVar("T")


def same_model(view: View, name: str, model_id: str) -> Model:
    if (found := view.model(name, unfinished=True)).id != model_id:
        raise Refused(f"model {name} was deleted during this request", "not_found")
    return found


class Reporter:
    def __init__(self, mirror: Mirror, thread: Threads) -> None:
        self._mirror, self._thread = mirror, thread
        self._turn = asyncio.Lock()  # However many ask, the node holds one copy.

    async def compute(self, work: Callable[[], T]) -> T:
        """For work that needs no view."""
        return await self._thread.run(work)

    async def read(self, work: Callable[[View], T]) -> T:
        async with self._turn:
            return await self._thread.run(work, frozen_view.of(self._mirror.view))

    async def read_model(self, model: Model, work: Callable[[View, Model], T]) -> T:
        """Of this very model, since the caller may have read its layout or its receipts."""
        name, model_id = model.name, model.id
        return await self.read(lambda view: work(view, same_model(view, name, model_id)))

    async def read_alone(self, model: Model, work: Callable[[Model], T]) -> T:
        """The same for work that needs no view, so that the other models cost it nothing."""
        name, model_id = model.name, model.id
        async with self._turn:
            return await self._thread.run(work, frozen_view.of_model(same_model(self._mirror.view, name, model_id)))
