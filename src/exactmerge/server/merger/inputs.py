"""Reads what a job's shards need of published versions, before the close if there is room for that."""

import asyncio
from collections.abc import Callable, Collection, Iterable
from functools import partial

from exactmerge.arithmetic.types import Head
from exactmerge.flow.memory import Urgency
from exactmerge.formats.layout import Layout
from exactmerge.rounds.state.view import Model
from exactmerge.server.asyncio_tools import all_of, persist, spawn
from exactmerge.server.merger import results
from exactmerge.server.merger.tools import Tools


class Inputs:
    def __init__(self, tools: Tools, model: Model, layout: Layout, note: Callable[[str], object]) -> None:
        self._tools, self._name, self._layout, self._note = tools, model.name, layout, note
        self._version = model.version if model.round.restores is None else model.round.restores
        self._ahead: dict[int, asyncio.Task[results.Earlier]] = {}
        self._taken: set[int] = set()

    @property
    def model(self) -> Model:
        return self._tools.store.mirror.view.model(self._name)

    async def heads(self, shards: Iterable[int]) -> dict[int, Head]:
        """Of these shards' matrices."""
        tools, layout = self._tools, self._layout
        holders = {layout.head_shard(layout.shards[number].matrices.start).number for number in shards}

        async def read(shard: int) -> Iterable[tuple[int, Head]]:
            async with tools.head_reads.claim(1, None, party=self._name):
                heads = await tools.heads.of_shard(tools.catalog, self.model, self._version, shard)
            return zip(layout.shards[shard].heads, heads, strict=True)

        reads = (persist(partial(read, shard), "reading a head", self._note) for shard in sorted(holders))
        return {matrix: head for pairs in await all_of(*reads) for matrix, head in pairs}

    async def size(self, shard: int) -> int:
        """About the bytes that `earlier` gives."""
        result = (await self._tools.catalog.manifest(self.model, self._version)).shards[shard]
        pieces = (result.packed_bytes or result.residual.size) + result.grid.size + result.head.size
        return self._layout.base_bytes(self._layout.shards[shard]) + pieces

    async def earlier(self, shard: int) -> results.Earlier:
        self._taken.add(shard)
        return await (self._ahead.pop(shard) if shard in self._ahead else self._read(shard))

    async def read_ahead(self, shards: Collection[int]) -> None:
        """As many as fit in memory that no sum wants. They are kept until this is cancelled, as it is if one does."""
        what, sums = "reading the previous version", self._tools.sums
        unkept = sorted(shard for shard in shards if (self._name, shard) not in self._tools.kept)
        sizes = {shard: await persist(partial(self.size, shard), what, self._note) for shard in unkept}
        total = sum(sizes.values())
        while sizes and total > sums.free:
            total -= sizes.popitem()[1]
        async with sums.reserve(total, lambda: Urgency.EARLY):
            try:
                for shard in sizes:
                    await persist(partial(self._read_one_ahead, shard, shards), what, self._note)
                await asyncio.Event().wait()
            finally:
                while self._ahead:
                    self._ahead.popitem()[1].cancel()

    async def _read_one_ahead(self, shard: int, wanted: Collection[int]) -> None:
        if shard in wanted and shard not in self._taken:
            task = self._ahead[shard] = spawn(self._read(shard))
            await asyncio.wait([task])
            if shard in self._ahead and task.exception():
                await self._ahead.pop(shard)

    async def _read(self, shard: int) -> results.Earlier:
        at_hand = self._tools.kept.take((self._name, shard))
        return await results.read_earlier(self._tools.catalog, self.model, shard, self._version, at_hand)
