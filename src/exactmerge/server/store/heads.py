"""The decoded heads of each model's newest version. Every upload is checked and summed against them."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate

from exactmerge.arithmetic.types import Head
from exactmerge.flow.memory import head_bytes
from exactmerge.formats.layout import Layout
from exactmerge.formats.shards import Shard
from exactmerge.rounds.state.view import Model
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.store.catalog import Catalog
from exactmerge.server.store.shared_heads import Lent, SharedHeads

READ_AHEAD = 8  # shards that have heads


Borrow = Callable[[int, Callable[[], object]], Callable[[], object] | None]  # so many bytes, until they are recalled


@dataclass
class _Held:
    manifest: str
    size: int = 0
    heads: dict[tuple[int, int], asyncio.Task[list[Head]]] = field(default_factory=dict)  # by version and shard
    loans: dict[tuple[int, int], Callable[[], object]] = field(default_factory=dict)  # Each gives its memory back.

    def drop(self, key: tuple[int, int], size: int) -> None:
        if self.heads.pop(key, None) is None:
            return
        if key in self.loans:
            self.loans.pop(key)()
        else:
            self.size -= size

    def end_loans(self) -> None:
        for key in list(self.loans):
            self.drop(key, 0)


def _size(layout: Layout, matrices: range) -> int:
    return sum(head_bytes(layout, matrix) for matrix in matrices)


class Heads:
    """Uploads go through a model's matrices in turn, so evicting some of them for others would make every read miss.

    Room is made by forgetting other models, and then by borrowing. What still does not fit is read for each upload.
    """

    def __init__(self, limit_bytes: int, borrow: Borrow = lambda *_: None, shared: SharedHeads | None = None) -> None:
        self._limit_bytes, self._borrow, self._shared = limit_bytes, borrow, shared
        self._models: OrderedDict[str, _Held] = OrderedDict()

    def unkept_bytes(self, layout: Layout) -> list[int]:
        """By matrix: the size of a head that is past the limit, so that each upload may hold its own, or else 0.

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

    async def lend(self, catalog: Catalog, model: Model, version: int, matrices: Iterable[int]) -> Lent:
        """Like `get` for each."""
        layout, kept, heads = await catalog.layout(model), self._held(model).heads, []
        for matrix in matrices:
            shard = layout.head_shard(matrix)
            if (task := kept.get((version, shard.number))) and task.done():
                heads.append(task.result()[matrix - shard.heads.start])
            else:
                heads.append(await self.get(catalog, model, version, matrix))
        return self._shared.lend(heads) if self._shared else Lent(heads)

    async def of_shard(self, catalog: Catalog, model: Model, version: int, shard: int) -> list[Head]:
        layout = await catalog.layout(model)
        task = self._keep(catalog, model, layout, version, layout.shards[shard])
        return await (asyncio.shield(task) if task else catalog.heads(model, version, shard))

    async def warm(self, catalog: Catalog, model: Model, version: int, shard: Shard, displaces: bool) -> bool:
        """False if there is no room for the shard's heads. Unless it `displaces` others, only free room counts."""
        layout = await catalog.layout(model)
        if not (
            displaces or (version, shard.number) in self._held(model).heads or self._fits(_size(layout, shard.heads))
        ):
            return False
        task = self._keep(catalog, model, layout, version, shard)
        return task is not None and bool(await asyncio.shield(task))

    def _keep(
        self, catalog: Catalog, model: Model, layout: Layout, version: int, shard: Shard
    ) -> asyncio.Task[list[Head]] | None:
        held, key, size = self._held(model), (version, shard.number), _size(layout, shard.heads)
        if key not in held.heads:
            if self._make_room(size):
                held.size += size
            elif loan := self._borrow(size, partial(held.drop, key, size)):
                held.loans[key] = loan
            else:
                return None
            held.heads[key] = spawn(self._read(catalog, model, key, held, size))
        return held.heads[key]

    def _held(self, model: Model) -> _Held:
        held, manifest = self._models.get(model.name), model.kept(model.version).manifest
        if held is None or held.manifest != manifest:
            if held:
                held.end_loans()
            held = self._models[model.name] = _Held(manifest)
        self._models.move_to_end(model.name)
        return held

    def _fits(self, size: int) -> bool:
        return sum(held.size for held in self._models.values()) + size <= self._limit_bytes

    def _make_room(self, size: int) -> bool:
        while not self._fits(size):
            if len(self._models) == 1:
                return False
            self._models.popitem(last=False)[1].end_loans()
        return True

    async def _read(self, catalog: Catalog, model: Model, key: tuple[int, int], held: _Held, size: int) -> list[Head]:
        try:
            heads = await catalog.heads(model, *key)
            return await self._shared.copy(heads) if self._shared else heads
        except BaseException:
            held.drop(key, size)
            raise
