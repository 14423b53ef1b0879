"""The decoded heads of each model's newest version. Every upload is checked and summed against them."""

import asyncio
from collections import OrderedDict
from dataclasses import dataclass, field
from itertools import accumulate

from exactmerge.arithmetic.types import Head
from exactmerge.flow.memory import head_bytes
from exactmerge.formats.layout import Layout
from exactmerge.formats.shards import Shard
from exactmerge.rounds.view import Model
from exactmerge.server.store.catalog import Catalog
from exactmerge.server.store.waiting import spawn

READ_AHEAD = 8  # shards that have heads


@dataclass
class _Held:
    manifest: str
    size: int = 0
    heads: dict[tuple[int, int], asyncio.Task[list[Head]]] = field(default_factory=dict)  # by version and shard


def _size(layout: Layout, matrices: range) -> int:
    return sum(head_bytes(layout, matrix) for matrix in matrices)


class Heads:
    """Uploads go through a model's matrices in turn, so evicting some of them for others would make every read miss.

    Room is made by forgetting other models. What still does not fit is read again for each upload.
    """

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._models: OrderedDict[str, _Held] = OrderedDict()

    def unkept_bytes(self, layout: Layout) -> list[int]:
        """By matrix: the size of a head that is past the limit, so that each upload holds its own, or else 0.

        It is empty if all are kept for certain.
        """
        if 2 * layout.max_rank * sum(layout.sides) <= self._limit_bytes:
            return []
        ends = accumulate(_size(layout, matrices) for matrices in layout.parts)
        parts = zip(layout.parts, ends, strict=True)
        return [head_bytes(layout, matrix) * (end > self._limit_bytes) for part, end in parts for matrix in part]

    async def get(self, catalog: Catalog, model: Model, version: int, matrix: int) -> Head:
        layout, held = await catalog.layout(model), self._held(model)
        shard = layout.head_shard(matrix)
        if (version, shard.number) not in held.heads:
            for matrices in layout.parts[shard.part - 1 :][: READ_AHEAD if version == model.version else 1]:
                self._keep(catalog, model, layout, version, layout.head_shard(matrices.start))
        if (task := held.heads.get((version, shard.number))) is None:
            return await catalog.head(model, version, matrix)
        return (task.result() if task.done() else await asyncio.shield(task))[shard.heads.index(matrix)]

    async def of_shard(self, catalog: Catalog, model: Model, version: int, shard: int) -> list[Head]:
        layout = await catalog.layout(model)
        task = self._keep(catalog, model, layout, version, layout.shards[shard])
        return await (asyncio.shield(task) if task else catalog.heads(model, version, shard))

    def _keep(
        self, catalog: Catalog, model: Model, layout: Layout, version: int, shard: Shard
    ) -> asyncio.Task[list[Head]] | None:
        held, key, size = self._held(model), (version, shard.number), _size(layout, shard.heads)
        if key not in held.heads and self._make_room(size):
            held.size += size
            held.heads[key] = spawn(self._read(catalog, model, key, held, size))
        return held.heads.get(key)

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

    async def _read(self, catalog: Catalog, model: Model, key: tuple[int, int], held: _Held, size: int) -> list[Head]:
        try:
            return await catalog.heads(model, *key)
        except BaseException:
            del held.heads[key]
            held.size -= size
            raise
