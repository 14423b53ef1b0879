"""Takes a job's closed sums to the ledger: each shard is finished, stored and recorded."""

import asyncio
import logging
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from exactmerge import failpoints
from exactmerge.arithmetic.spills.baseline import Baseline
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.flow.constants import RETURN_S
from exactmerge.flow.memory import deferring_bytes, finishing_bytes, sent_bytes, sum_bytes
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Against, Receipt
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard
from exactmerge.rounds import rules
from exactmerge.rounds.cluster import gaps
from exactmerge.rounds.state.facts import Recorded
from exactmerge.server.asyncio_tools import all_of, persist
from exactmerge.server.merger import deferring, results
from exactmerge.server.merger.deferring import SMALL_WEIGHTS
from exactmerge.server.merger.inputs import Inputs
from exactmerge.server.merger.keeping import worth_keeping
from exactmerge.server.merger.packing import PackedResult
from exactmerge.server.merger.tools import Tools

READING = "reading the previous version"

log = logging.getLogger(__name__)


class Finisher:
    def __init__(
        self,
        tools: Tools,
        layout: Layout,
        inputs: Inputs,
        uploads: Sequence[Receipt],
        wanted: set[int],
        note: Callable[[str], object],
    ) -> None:
        """A shard leaves `wanted` once this job can do no more for it. Others may remove from it too."""
        self._tools, self._layout, self._inputs, self._wanted, self._note = tools, layout, inputs, wanted, note
        self._store, self._mirror, model = tools.store, tools.store.mirror, inputs.model
        self._name, self._round, self._made_of = model.name, model.round, model.inputs_of(uploads)
        self._heads: dict[range, results.RecordedHead] = {}  # by the tiles' matrix
        self._reading_a_head = asyncio.Lock()
        self.deferred: dict[int, list[Accumulator]] = {}  # the sums that folds will want, by shard
        self.wasted: set[int] = set()  # shards that wait for the others, to be summed again

    async def finish(self, sums: Mapping[int, list[Accumulator]]) -> None:
        """Uses up or defers the sums of one part's shards. A shard stays wanted if its sums are wasted."""
        tried = await persist(partial(self._defer_in_a_worker, sums), READING, self._note)
        await all_of(*(self._finish(self._layout.shards[at], totals, at in tried) for at, totals in sums.items()))

    async def try_a_worker(self, sums: Mapping[int, list[Accumulator]]) -> None:
        """For sums that the node has no room to stack. The shards that stay wanted must be summed again."""
        await persist(partial(self._defer_in_a_worker, sums), READING, self._note)
        for totals in sums.values():
            totals.clear()
        self.wasted |= self._wanted.intersection(sums)

    async def _finish(self, shard: Shard, totals: list[Accumulator], was_tried: bool) -> None:
        if shard.number not in self._wanted:
            return totals.clear()
        if totals and not shard.heads:
            # Other matrices' last uploads come first, since their heads wait for those.
            await self._tools.summers.run(self._name, partial(self._complete_sum, shard, *totals), priority=-1)
        head = None if shard.heads else await persist(partial(self._head_of, shard), "reading a new head", self._note)
        # Between attempts the room is free, so a model whose data is lost holds up no other.
        if was_tried or not await persist(partial(self._defer, shard, totals, head), READING, self._note):
            await persist(partial(self._attempt, shard, totals, head), READING, self._note)
        totals.clear()
        self.wasted |= self._wanted & {shard.number}

    def _complete_sum(self, shard: Shard, total: Accumulator) -> None:
        """This needs no head, so it fills the cores while heads are made and recorded."""
        if shard.number in self._wanted:
            total.complete(shard.tiles[0].rows, self._tools.summers.spread)

    async def _head_of(self, shard: Shard) -> results.RecordedHead | None:
        """Waits until some node has recorded it, or the tile is no longer wanted."""
        while shard.number in self._wanted and shard.matrices not in self._heads:
            if gaps.lacks_its_head(self._mirror.view, self._inputs.model, self._layout, shard):
                await self._mirror.signals(self._name).changed.wait(RETURN_S)  # A copy that returns gives no signal.
                continue
            async with self._reading_a_head:
                if shard.matrices not in self._heads:
                    head = await results.recorded_head(self._tools.catalog, self._inputs.model, shard.number)
                    self._heads |= {shard.matrices: head} if head else {}
        return self._heads.get(shard.matrices)

    async def _defer(self, shard: Shard, totals: list[Accumulator], head: results.RecordedHead | None) -> bool:
        """False if the shard needs its dense work now."""
        tools, inputs, name, priority = self._tools, self._inputs, self._name, not shard.tiles
        if not (totals and shard.number in self._wanted and inputs.may_defer(shard)):
            return False
        previous = await inputs.previous(shard)
        known = await inputs.baselines(previous) if shard.tiles else await self._baselines_at_hand(shard)
        if shard.tiles and not known:
            return False
        pays = deferring.dense_spills_pay(tools.cores * len(self._mirror.view.fit), len(inputs.model.counted))
        async with tools.results.claim(1, None, priority, name):
            async with tools.finishing.claim(deferring_bytes(shard), None, priority, name):
                work = partial(deferring.make, previous, totals, known, head, pays, tools.finishers.spread)
                made = await tools.finishers.run(name, work, priority) if shard.number in self._wanted else None
            if made:
                await self._record_deferred(shard, totals, made)
        return made is not None

    async def _defer_in_a_worker(self, sums: Mapping[int, list[Accumulator]]) -> set[int]:
        """A head and its tiles in one call, since they share most of their work. Returns the shards that it tried."""
        tools, inputs, name = self._tools, self._inputs, self._name
        shards = [self._layout.shards[number] for number in sums if number in self._wanted]
        shards = sorted(filter(inputs.may_defer, shards), key=lambda shard: not shard.heads)
        totals = sums[shards[0].number] if shards else []
        if not (totals and tools.has_workers_for(shards) and all(total.is_stacked for total in totals)):
            return set()  # Dense sums would cost too much to copy.
        head = None if shards[0].heads else await self._head_of(shards[0])
        previous = [await inputs.previous(shard) for shard in shards]
        known = await all_of(*(inputs.baselines(each) for each in previous if each.shard.tiles))
        if not (all(known) and (head or shards[0].heads)):
            return set()
        size = sent_bytes(shards) + sum(baseline.nbytes for each in known for baseline in each)
        given = list(zip(previous, [*[()] * (len(previous) - len(known)), *known], strict=True))
        work = partial(tools.workers.call, partial(deferring.make_part, given, totals, head))
        priority = not shards[0].is_whole and not head  # Other nodes' tiles may wait for it.
        async with tools.results.claim(1, None, priority, name):
            async with tools.finishing.claim(size, None, priority, name):
                if self._wanted.isdisjoint(sums):
                    return set()
                made = dict(zip(shards, await tools.finishers.run(name, work, priority), strict=True))
            if not (first := shards[0]).tiles and (own := made.pop(first)):
                await self._record_deferred(first, totals, own)
                if rules.against(inputs.model, first.number) != Against(first.number, own.result.head_id):
                    return set()  # Another node's head came first.
            await all_of(*(self._record_deferred(shard, totals, each) for shard, each in made.items() if each))
        return {shard.number for shard in shards}

    async def _record_deferred(self, shard: Shard, totals: list[Accumulator], made: PackedResult) -> None:
        self.deferred |= {shard.number: totals.copy()} if shard.tiles else {}
        await self._store_and_record(shard, shard.number, made)
        self._wanted.discard(shard.number)

    async def _baselines_at_hand(self, shard: Shard) -> list[Baseline]:
        """Of the tiles that wait for this head."""
        tiles = (self._layout.shards[tile.shard] for tile in self._layout.tiles_of(shard.heads.start))
        each = [self._inputs.kept_baselines(await self._inputs.previous(tile)) for tile in tiles]
        return [baseline for kept in each for baseline in kept or ()]

    async def _attempt(self, shard: Shard, totals: list[Accumulator], head: results.RecordedHead | None) -> None:
        tools, name, priority = self._tools, self._name, not shard.tiles  # Tiles wait for their head.
        size = finishing_bytes(shard, await self._inputs.size(shard.number))
        size += size + sum_bytes([shard]) if self._is_for_a_worker(shard) else 0
        async with (
            tools.results.claim(1, None, priority, name),
            tools.finishing.claim(size, None, priority, name) as claim,
        ):
            # If a failed attempt has used the sums up, going on without them would repeat the last version.
            if shard.number not in self._wanted or (not totals and self._round.restores is None):
                return
            made, original = await self._make(shard, totals, head)
            if isinstance(made, results.GiveUp):
                log.info("a tile of model %s gives up the head in shard %d", name, made.shard)
                await self._store_and_record(shard, made.shard, made.made, made.replaces)
            else:
                cells = sum(grid.cells.nbytes for grid in made.grids if grid)
                tools.finishing.shrink(claim, made.header.total_size + len(original) + cells)
                await self._store_and_record(shard, shard.number, made)
                tools.kept.keep((name, shard.number), self._round.number, worth_keeping(made, original))
        self._wanted.discard(shard.number)

    def _is_for_a_worker(self, shard: Shard) -> bool:
        is_small = all(tile.weights <= SMALL_WEIGHTS for tile in shard.tiles)
        return bool(self._tools.workers.count) and shard.is_whole and is_small

    async def _make(
        self, shard: Shard, totals: list[Accumulator], head: results.RecordedHead | None
    ) -> tuple[PackedResult | results.GiveUp, Buffer]:
        """Also returns the shard's original weights."""
        tools, earlier = self._tools, await self._inputs.earlier(shard.number)
        make = partial(results.make, earlier, totals.copy() or None, head)
        totals.clear()
        is_sent = self._is_for_a_worker(shard)
        work = partial(tools.workers.call, make) if is_sent else partial(make, tools.finishers.spread)
        return await tools.finishers.run(self._name, work, not shard.tiles), earlier.original

    async def _store_and_record(self, shard: Shard, number: int, made: PackedResult, replaces: str = "") -> None:
        recorded = Recorded(self._made_of, self._store.node, made.result, replaces=replaces)
        await persist(partial(self._record, shard, number, made, recorded), "recording a result", self._note)

    async def _record(self, shard: Shard, number: int, made: PackedResult, recorded: Recorded) -> None:
        if shard.number not in self._wanted:
            return
        failpoints.reach("before_result")
        placed = await self._store.writer.put(self._round.model_id, self._round.number, made.parts, made.header)
        failpoints.reach("after_result")
        await self._mirror.transact(lambda view: rules.record(view, self._name, number, recorded, placed), "record")
        self._store.meters.note_end("result")
