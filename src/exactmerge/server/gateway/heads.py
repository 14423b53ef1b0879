"""The decoded heads of each model's newest version. Every upload is read against them."""

import asyncio
from collections import OrderedDict
from dataclasses import dataclass, field
from itertools import accumulate

from exactmerge.arithmetic.types import Head
from exactmerge.flow.memory import head_bytes
from exactmerge.formats.layout import Layout
from exactmerge.rounds.view import Model
from exactmerge.server.store.catalog import Catalog
from exactmerge.server.store.waiting import spawn

READ_AHEAD = 8  # matrices


@dataclass
class _Held:
    manifest: str
    size: int = 0
    heads: dict[tuple[int, int], asyncio.Task[Head]] = field(default_factory=dict)  # by version and matrix


class Heads:
    """Uploads go through a model's matrices in turn, so evicting some of them for others would make every read miss.

    Room is made by forgetting other models. What still does not fit is read again for each upload.
    """

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._models: OrderedDict[str, _Held] = OrderedDict()

    def unkept_bytes(self, layout: Layout) -> list[int]:
        """By matrix: the size of a head that is past the limit, so that each upload holds its own, or else 0."""
        sizes = [head_bytes(layout, matrix) for matrix in range(len(layout.matrices))]
        return [size if end > self._limit_bytes else 0 for size, end in zip(sizes, accumulate(sizes), strict=True)]

    async def get(self, catalog: Catalog, model: Model, version: int, matrix: int) -> Head:
        layout, held = await catalog.layout(model), self._held(model)
        if (version, matrix) not in held.heads:
            for ahead in range(
                matrix, min(matrix + (READ_AHEAD if version == model.version else 1), len(layout.matrices))
            ):
                size = head_bytes(layout, ahead)
                if (version, ahead) not in held.heads and self._make_room(size):
                    held.size += size
                    held.heads[version, ahead] = spawn(self._read(catalog, model, (version, ahead), held, size))
        task = held.heads.get((version, matrix))
        if task is None:
            return await catalog.head(model, version, matrix)
        return task.result() if task.done() else await asyncio.shield(task)

    def _held(self, model: Model) -> _Held:
        held, manifest = self._models.pop(model.name, None), model.kept(model.version).manifest
        self._models[model.name] = held = held if held and held.manifest == manifest else _Held(manifest)
        return held

    def _make_room(self, size: int) -> bool:
        while sum(held.size for held in self._models.values()) + size > self._limit_bytes:
            if len(self._models) == 1:
                return False
            self._models.popitem(last=False)
        return True

    async def _read(self, catalog: Catalog, model: Model, key: tuple[int, int], held: _Held, size: int) -> Head:
        try:
            return await catalog.head(model, *key)
        except BaseException:
            del held.heads[key]
            held.size -= size
            raise
