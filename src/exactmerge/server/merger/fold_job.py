"""One node's work on the folds of a few shards: from the sums that it has kept, or from the uploads again."""

import asyncio
import logging
from collections.abc import Collection
from contextlib import aclosing
from functools import partial
from typing import NamedTuple, Self

from exactmerge import failpoints
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import Head, Spill
from exactmerge.codec.shard import spill_bases_in, spills_in
from exactmerge.errors import Unavailable
from exactmerge.flow.constants import LONGEST_PAUSE_S
from exactmerge.flow.memory import few_components, finishing_bytes, record_bytes
from exactmerge.flow.queueing import Urgency
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import BORROWED, Manifest, Receipts
from exactmerge.formats.shards import Shard
from exactmerge.rounds import folding
from exactmerge.rounds.state.facts import Recorded
from exactmerge.rounds.state.view import Model
from exactmerge.server.asyncio_tools import all_of, persist
from exactmerge.server.merger import results
from exactmerge.server.merger.following import Shares, replay
from exactmerge.server.merger.inputs import stored_bytes
from exactmerge.server.merger.job import cause_of
from exactmerge.server.merger.keeping import baselines_label, sums_label, worth_keeping
from exactmerge.server.merger.packing import PackedResult
from exactmerge.server.merger.reserving import Work
from exactmerge.server.merger.summing import Sums
from exactmerge.server.merger.tools import Tools
from exactmerge.server.store.catalog import Catalog

log = logging.getLogger(__name__)


class Unfolded(NamedTuple):
    """A version whose fold is under way."""

    digest: str
    manifest: Manifest
    receipts: Receipts
    layout: Layout
    sums_label: str

    @classmethod
    async def read(cls, catalog: Catalog, model: Model) -> Self:
        number, digest = model.version, model.versions[model.version].manifest
        manifest, receipts = await catalog.manifest(model, number), await catalog.receipts(model, number)
        label = sums_label(manifest.parent or "", receipts.counted)
        return cls(digest, manifest, receipts, await catalog.layout(model), label)


class FoldJob:
    def __init__(self, tools: Tools, version: Unfolded, shards: Collection[int], has_sums: bool) -> None:
        self.shards = set(shards)  # those still wanted; others may remove from it at any time
        self._tools, self._version, self.has_sums = tools, version, has_sums
        self._store, self._catalog, self._layout = tools.store, tools.catalog, version.layout
        self._name, self._number = version.manifest.model, version.manifest.version
        self._model_id, self.work = self._model.id, Work(self._name, self._urgency)

    @property
    def _model(self) -> Model:
        return self._store.mirror.view.model(self._name)

    def _note(self, cause: str) -> None:
        self._store.health.note_trouble(self._model_id, self._number, cause)

    async def run(self) -> None:
        try:
            await (self._fold_all({}) if self.has_sums else self._sum_and_fold())
        except asyncio.CancelledError as cancelled:  # The task keeps it, and its traceback would keep every sum.
            raise cancelled.with_traceback(None) from None
        except Exception as error:
            if folding.under_way(self._model) == self._version.digest:  # Once it has ended, its inputs expire.
                log.exception("a fold of model %s failed, and will be begun again", self._name)
                self._note(cause_of(error))
        else:
            return
        await asyncio.sleep(LONGEST_PAUSE_S)

    def _urgency(self) -> Urgency:
        """For the memory, the cores and all else."""
        view = self._store.mirror.view
        model = view.models.get(self._name)
        if model is None or (not self.has_sums and folding.unreachable_reads(view, model)):
            return Urgency.OPEN
        is_awaited = not model.round.open or self._catalog.urgent_folds.get(self._name) == self._version.digest
        return Urgency.AWAITED if is_awaited else Urgency.FOLD

    async def _sum_and_fold(self) -> None:
        tools, layout, receipts = self._tools, self._layout, self._version.receipts
        specs = [layout.shards[number] for number in sorted(self.shards)]
        log.info("summing shards %s of model %s again, for their fold", sorted(self.shards), self._name)
        ranks = sum(receipts.measures[one.site].rank or layout.max_rank for one in receipts.counted)
        need = tools.memory.need(specs, ranks > few_components(layout, specs)) + record_bytes(layout, specs)
        async with tools.sums.reserve(min(need, tools.memory.sums), self.work):
            await self._fold_all(await self._sum(specs))

    async def _sum(self, specs: list[Shard]) -> dict[int, list[Accumulator]]:
        tools, heads, receipts = self._tools, dict[int, Head](), self._version.receipts
        for shard in {shard.part: shard for shard in specs}.values():
            read = partial(self._catalog.heads, self._model, self._number - 1, shard.number)
            heads.update(zip(shard.matrices, await persist(read, "reading a head", self._note), strict=True))
        sums, shares = Sums(self._layout, specs, heads, self._number), Shares(self._layout, heads.keys())
        reading = replay(self._store, self._model, receipts, sums.parts, shares, tools.window_bytes, self._note)
        async with aclosing(reading) as waves:
            async for wave in waves:
                sums.keep(self.shards)
                await sums.add_wave(wave, tools.summers, self._name, self.work.urgency)
        sums.keep(self.shards)
        return sums.close(self._version.manifest.examples)

    async def _fold_all(self, totals: dict[int, list[Accumulator]]) -> None:
        async def fold(number: int) -> None:
            attempt = partial(self._attempt, self._layout.shards[number], totals)
            await persist(attempt, "reading the previous version", self._note)

        await all_of(*map(fold, sorted(self.shards)))

    async def _attempt(self, shard: Shard, totals: dict[int, list[Accumulator]]) -> None:
        """The shard stays wanted if its sums have had to give way, or a failed attempt has used them up."""
        tools, catalog, name, number = self._tools, self._catalog, self._name, self._number
        key, urgency = (name, shard.number), self.work.urgency
        size = finishing_bytes(shard, await stored_bytes(catalog, self._model, number - 1, shard))
        size += tools.kept_sums.size_of(key)
        async with (
            tools.results.claim(1, None, party=name, urgency=urgency),
            tools.finishing.claim(size, None, party=name, urgency=urgency),
        ):
            if shard.number not in self.shards:
                return
            model, at_hand = self._model, tools.kept.take(key)
            earlier = await results.read_earlier(catalog, model, shard.number, number - 1, at_hand, number)
            borrowed = await catalog.stored(model, number, shard.number, BORROWED, at_hand.pieces, is_exact=False)
            holder = self._layout.head_shard(shard.matrices.start).number
            heads = await tools.heads.of_shard(catalog, model, number, holder)
            spills = await self._spills(shard)
            own = totals.pop(shard.number, None) or tools.kept_sums.get(key, self._version.sums_label)
            tools.kept_sums.drop(key)
            if not own:
                return
            failpoints.reach("before_folding")
            published = self._version.manifest.shards[shard.number]
            work = partial(results.fold, earlier, own, heads, published, borrowed, spills, tools.summers.spread)
            made = await tools.summers.run(name, work, urgency=urgency)
            original = earlier.original
            del work, own, earlier, at_hand
            # Before the record, since the job may be cancelled as soon as that lands.
            tools.kept.keep(key, number, worth_keeping(made, original))
            label, size = baselines_label(self._version.digest, made.result), sum(one.nbytes for one in made.baselines)
            tools.baselines.keep(key, label, made.baselines, size)
            await persist(partial(self._record, shard.number, made), "recording a fold", self._note)
        self.shards.discard(shard.number)

    async def _spills(self, shard: Shard) -> list[Spill | None]:
        """Those of its tiles. They only shorten the patches, so a fold does not wait for them."""
        holder, basis = self._layout.head_shard(shard.matrices.start), None
        read = partial(self._catalog.piece, self._model, self._number, kind="spill")
        try:
            data = await read(shard.number)
            if len(data) and not shard.heads:
                (basis,) = await self._store.disk.run(partial(spill_bases_in, await read(holder.number), holder))
            return await self._store.disk.run(partial(spills_in, data, shard, basis))
        except Unavailable:
            return [None] * len(shard.tiles)

    async def _record(self, shard: int, made: PackedResult) -> None:
        async with self._tools.fold_writes.claim(made.header.total_size, None, 0, self._name, self.work.urgency):
            if shard not in self.shards:
                return
            failpoints.reach("before_fold")
            placed = await self._store.writer.put(self._model_id, self._number, made.parts, made.header)
        failpoints.reach("after_fold")
        recorded = Recorded(self._version.digest, self._store.node, made.result)
        rule = partial(folding.record, name=self._name, shard=shard, recorded=recorded, placed=placed)
        await self._store.mirror.transact(rule, "record_fold")
        self._store.meters.note_end("fold")
