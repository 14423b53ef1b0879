"""Reads what a job's shards need of published versions, before the close if there is room for that."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial

from exactmerge.arithmetic.spills.baseline import Baseline
from exactmerge.arithmetic.types import Head
from exactmerge.flow.memory import finishing_bytes
from exactmerge.flow.queueing import Urgency
from exactmerge.formats.layout import Layout
from exactmerge.formats.shards import Shard
from exactmerge.rounds import rules
from exactmerge.rounds.state.view import Model
from exactmerge.server.asyncio_tools import all_of, persist, spawn
from exactmerge.server.merger import deferring, results
from exactmerge.server.merger.keeping import baselines_label
from exactmerge.server.merger.reserving import Work
from exactmerge.server.merger.tools import Tools
from exactmerge.server.store.catalog import Catalog


async def stored_bytes(catalog: Catalog, model: Model, version: int, shard: Shard) -> int:
    """About the size of the shard as an `Earlier`."""
    result = (await catalog.exact(model, version)).shards[shard.number]
    pieces = (result.packed_bytes or result.residual.size) + result.grid.size + result.head.size
    return (await catalog.layout(model)).base_bytes(shard) + pieces


class Inputs:
    def __init__(self, tools: Tools, model: Model, layout: Layout, note: Callable[[str], object]) -> None:
        self._tools, self._name, self._layout, self._note = tools, model.name, layout, note
        self._version = model.version if model.round.restores is None else model.round.restores
        self._ahead: dict[int, asyncio.Task[results.Earlier]] = {}
        self._taken: set[int] = set()
        self._measuring: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)  # a shard's baselines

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
        return await stored_bytes(self._tools.catalog, self.model, self._version, self._layout.shards[shard])

    def may_defer(self, shard: Shard) -> bool:
        return deferring.is_large(shard) and rules.may_defer(self._tools.store.mirror.view, self.model)

    async def previous(self, shard: Shard) -> deferring.Previous:
        catalog, model, version = self._tools.catalog, self.model, self._version
        norms = (await catalog.origin(model)).norms[shard.matrices.start : shard.matrices.stop]
        parent = await results.parent_of(catalog, model, version + 1, shard.number)
        published, exact = await catalog.manifest(model, version), await catalog.exact(model, version)
        return deferring.Previous(
            shard, version + 1, parent, norms, published.shards[shard.number], exact.shards[shard.number]
        )

    def _label(self, previous: deferring.Previous) -> str:
        return baselines_label(self.model.kept(self._version).manifest, previous.exact)

    def kept_baselines(self, previous: deferring.Previous) -> Sequence[Baseline] | None:
        return self._tools.baselines.get((self._name, previous.shard.number), self._label(previous))

    def _urgency(self) -> Urgency:
        model = self._tools.store.mirror.view.models.get(self._name)
        return Urgency.AWAITED if model and not model.round.open else Urgency.EARLY

    async def baselines(self, previous: deferring.Previous) -> Sequence[Baseline]:
        """One for each of the shard's tiles, or none if it cannot be deferred. To make them takes a dense read."""
        tools, name, shard = self._tools, self._name, previous.shard
        async with self._measuring[shard.number]:
            if (kept := self.kept_baselines(previous)) is not None or not deferring.has_a_grid_to_lend(previous):
                return kept or ()
            key, heads = (name, shard.number), await self.heads([shard.number])
            size = finishing_bytes(shard, await self.size(shard.number))
            async with tools.finishing.claim(size, None, party=name, urgency=self._urgency):
                at_hand = tools.kept.peek(key)
                earlier = await results.read_earlier(tools.catalog, self.model, shard.number, self._version, at_hand)
                work = partial(deferring.baselines, earlier, heads, tools.summers.spread)
                made = await tools.summers.run(name, work, urgency=self._urgency)
            tools.baselines.keep(key, self._label(previous), made, sum(baseline.nbytes for baseline in made))
            return made

    async def _expects_to_defer(self, shard: Shard) -> bool:
        """It has the baselines made. A shard that could not be deferred the last time is expected to fail again."""
        if not (shard.tiles and self.may_defer(shard)):
            return False
        previous = await self.previous(shard)
        return bool(await self.baselines(previous)) and (previous.published.deferred or not self._version)

    async def earlier(self, shard: int) -> results.Earlier:
        self._taken.add(shard)
        return await (self._ahead.pop(shard) if shard in self._ahead else self._read(shard))

    async def read_ahead(self, shards: Collection[int]) -> None:
        """As many as fit in memory that no sum wants. They are kept until this is cancelled, as it is if one does."""
        what, sums = "reading the previous version", self._tools.sums
        await self._tools.catalog.folded(self._name)
        unkept = []
        for shard in sorted(shards):
            expects = partial(self._expects_to_defer, self._layout.shards[shard])
            if shard in shards and not await persist(expects, what, self._note):
                unkept += [] if (self._name, shard) in self._tools.kept else [shard]
        sizes = {shard: await persist(partial(self.size, shard), what, self._note) for shard in unkept}
        total = sum(sizes.values())
        while sizes and total > sums.free:
            total -= sizes.popitem()[1]
        async with sums.reserve(total, Work("", lambda: Urgency.EARLY)):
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
