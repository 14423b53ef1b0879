"""One node's work on a few shards in one round: it gets the memory, follows the uploads, and has each sum finished."""

import asyncio
import logging
import statistics
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Sequence
from contextlib import aclosing, asynccontextmanager
from functools import partial
from itertools import groupby

from exactmerge.arithmetic.sums.accumulate import Accumulator, most_put_off
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.flow.constants import FEWEST_SAMPLES, LONGEST_PAUSE_S, SAMPLES, TICK_S
from exactmerge.flow.memory import few_components, record_bytes, sum_bytes
from exactmerge.flow.queueing import Urgency
from exactmerge.flow.sharing import Speed
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.shards import Shard
from exactmerge.rounds.cluster import gaps, placement
from exactmerge.rounds.cluster.shard_assignment import work_of
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.asyncio_tools import all_of, spawn
from exactmerge.server.merger.finisher import Finisher
from exactmerge.server.merger.following import Shares, Slice, follow
from exactmerge.server.merger.inputs import Inputs
from exactmerge.server.merger.keeping import sums_label
from exactmerge.server.merger.reserving import Work
from exactmerge.server.merger.summing import Sums
from exactmerge.server.merger.tools import Tools

OUT_OF_MEMORY = "the node runs out of memory: raise its limit, or set memory_bytes well below that"

# Fills the sums of these shards from another node's, and returns the uploads that those had. With none they are spoilt.
Resume = Callable[[set[int], Sums], Awaitable[list[Receipt]]]

log = logging.getLogger(__name__)


def cause_of(error: Exception) -> str:
    """For `status`, after the word "because"."""
    return OUT_OF_MEMORY if isinstance(error, MemoryError) else f"of an error: {error!r}"


def components_of(model: Model, layout: Layout, uploads: Iterable[Receipt]) -> int:
    """Their ranks, added up. A site may have withdrawn its upload since."""
    entries = (model.entries.get(one.site) for one in uploads)
    return sum((entry and entry.measures.rank) or layout.max_rank for entry in entries)


class Job:
    def __init__(self, tools: Tools, model: Model, layout: Layout, shards: Collection[int]) -> None:
        self.name, self.round = model.name, model.round
        self.shards = set(shards)  # those still wanted; others may remove from it at any time
        self.is_repeat = False  # of other nodes' work
        self.work = Work(self.name, self._urgency)
        self.summed: list[Receipt] = []
        self.busy_s = 0.0  # that the sums have taken, without their waits for uploads
        self.components = 0  # of the uploads that it has summed
        self.speed = Speed()  # The scheduler gives all its jobs the same one.
        self.resume: Resume | None = None  # until its sums have come, or failed to
        self._open: Sums | None = None  # while they have exactly those uploads
        self._adding, self._has_summed = asyncio.Lock(), False
        self._wasted: set[int] = set()  # shards that wait for the others, to be summed again
        self._tools, self._layout, self._store, self._mirror = tools, layout, tools.store, tools.store.mirror
        self._parent = model.versions[model.version].manifest
        self._deferred: dict[int, list[Accumulator]] = {}  # the sums that folds will want, by shard
        self._may_stack = True  # or else it has room only for the records, whose stacks would take up to twice as much
        self._inputs = Inputs(tools, model, layout, self._note)
        self._shares = Shares(layout, {matrix for shard in self._specs() for matrix in shard.matrices})

    @property
    def _model(self) -> Model:
        return self._mirror.view.model(self.name)

    def _specs(self) -> list[Shard]:
        return [self._layout.shards[number] for number in sorted(self.shards)]

    def cost_of(self, shards: Iterable[int]) -> int:
        return sum(work_of(self._layout, self._layout.shards[number]).cost for number in shards)

    async def give_up(self, shards: Sequence[int]) -> tuple[list[Receipt], list[Accumulator]]:
        """After the step under way. Returns their sums with the uploads that those have, or neither."""
        async with self._adding:
            if self._has_summed or not self.shards.issuperset(shards):
                raise Unavailable("those sums have ended", "gone")
            if self._open:
                self._open.keep(self.shards)
            self.shards.difference_update(shards)
            if self._open and self.summed and self._open.can_move(shards):
                return self.summed.copy(), self._open.take_out(shards)
            return [], []

    def lacks_heads(self) -> bool:
        """Whether all that it waits for is tiles whose heads have yet to be recorded."""
        view, layout, awaited = self._mirror.view, self._layout, self.shards - self._wasted
        return all(gaps.lacks_its_head(view, self._model, layout, layout.shards[number]) for number in awaited)

    def backlog_bytes(self) -> float:
        """About how much of the accepted uploads this job has still to add."""
        view = self._mirror.view
        model = view.models.get(self.name)
        if model is None or model.round.number != self.round.number or self._rests():
            return 0
        done, most = len(self.summed), max(FEWEST_SAMPLES, SAMPLES // max(1, len(self._tools.summing)))
        sizes = [self._shares.bytes_of(view, model, receipt) for receipt in model.counted[done : done + most]]
        return (len(model.counted) - done) * statistics.fmean(sizes) if sizes else 0

    async def run(self) -> None:
        try:
            await self._run()
        except asyncio.CancelledError as cancelled:  # The task keeps it, and its traceback would keep every sum.
            raise cancelled.with_traceback(None) from None
        except ExactMergeError as error:
            self._note(f"the merge fails: {error}")
            raise
        except Exception as error:
            log.exception("the merge of model %s failed, and will be begun again", self.name)
            self._note(cause_of(error))
        else:
            return
        await asyncio.sleep(LONGEST_PAUSE_S)  # without its sums

    def _note(self, cause: str) -> None:
        self._store.health.note_trouble(self.round.model_id, self.round.number, cause)

    async def _run(self) -> None:
        changed = self._mirror.signals(self.name).changed
        # A round opens just as every site wants the last one's version, and they come first.
        while not await changed.until(self._has_work, TICK_S) and not self._store.health.has_room():
            pass
        reading = spawn(self._inputs.read_ahead(self.shards))
        try:
            await changed.until(self._has_work, None)
            memory = self._tools.memory
            # To save so little is not worth a second start.
            is_dense = memory.need(self._specs()) <= memory.spare or self.resume is not None
            while self.shards:
                is_dense = is_dense or not self._needs_no_dense_sums(self._for_workers())
                async with self._room(is_dense):
                    await self._merge(is_dense)
                is_dense = True
        finally:
            reading.cancel()

    def _rests(self) -> bool:
        """A degraded node's link and cores are left to what only it can do, until a round waits for the sums."""
        return self._model.round.open and self._store.health.is_degraded()

    def _has_work(self) -> bool:
        return not self._model.round.open or bool(self._model.accepted)

    def _needs_no_dense_sums(self, put_off: Collection[int]) -> bool:
        """Records take less room than `few` components' stacks. Tiles that wait for a head could hold up a retry."""
        matrices = {matrix for shard in self._specs() for matrix in shard.matrices}
        heads = {matrix for shard in self._specs() for matrix in shard.heads}
        return self._has_few_components() or matrices <= heads.intersection(put_off)

    def _has_few_components(self) -> bool:
        """Whether the uploads so far can be kept as factors, so that no dense sum needs memory."""
        return self._components_up_to(most := few_components(self._layout, self._specs())) <= most

    def _components_up_to(self, most: int) -> int:
        """The ranks of the uploads so far, added up. Those of a crowd are counted only until they are more."""
        return components_of(self._model, self._layout, self._model.counted[: most + 1])

    def _for_workers(self) -> set[int]:
        """The matrices that a worker will stack for itself, unless more uploads come. Records are less to send it."""
        most: dict[int, int] = {}
        for _, some in groupby(self._specs(), lambda shard: shard.part):
            if self._inputs.may_defer((shards := list(some))[0]) and self._tools.has_workers_for(shards):
                specs = {matrix: self._layout.matrices[matrix] for matrix in shards[0].matrices}
                most |= {at: most_put_off(spec.rows, spec.columns) for at, spec in specs.items() if not spec.whole}
        components = self._components_up_to(max(most.values(), default=0))
        return {matrix for matrix in most if components <= most[matrix]}

    @asynccontextmanager
    async def _room(self, is_dense: bool) -> AsyncIterator[None]:
        tools = self._tools
        need = tools.memory.need(self._specs(), is_dense) + record_bytes(self._layout, self._specs())
        try:
            async with tools.sums.reserve(min(need, tools.memory.sums), self.work, priority=-self.is_repeat):
                tools.summing[self] = None
                yield
        finally:
            self._open = None
            tools.summing.pop(self, None)
            self._hand_over(is_dense)

    def _hand_over(self, is_dense: bool) -> None:
        """The sums of deferred shards take the memory that the job has just given back."""
        deferred, self._deferred = self._deferred, {}
        if not (model := self._mirror.view.models.get(self.name)) or not (model.is_folding or model.results):
            return  # No fold will come, as after an exclusion.
        specs = [self._layout.shards[number] for number in deferred]
        size = sum_bytes(specs, is_dense) * (1 if self._may_stack else 2)
        weights = sum(shard.weights for shard in specs)
        label = sums_label(self._parent, self.summed) if specs else ""
        for shard in specs:
            totals = deferred.pop(shard.number)
            self._tools.kept_sums.keep((self.name, shard.number), label, totals, size * shard.weights // weights)

    def _urgency(self) -> Urgency:
        view = self._mirror.view
        model = view.models.get(self.name)
        if model is None or model.round.open or model.awaits_fold or placement.unreachable_inputs(view, model):
            return Urgency.OPEN_REPEAT if self.is_repeat else Urgency.OPEN
        return Urgency.LACKS_HEADS if self.lacks_heads() else Urgency.AWAITED

    async def _merge(self, is_dense: bool) -> None:
        """Ends early if the uploads have become too many for sums that are not dense."""
        tools, layout, is_rollback = self._tools, self._layout, self.round.restores is not None
        totals = {number: [] for number in self.shards} if is_rollback else await self._sum(is_dense)
        if totals is None:
            return
        await tools.catalog.folded(self.name)
        if self._model.round.restores != self.round.restores:  # Results would name that, and not what this job makes.
            self.shards.clear()
        finisher = Finisher(tools, layout, self._inputs, self.summed, self.shards, self._note)
        self._deferred, self._wasted = finisher.deferred, finisher.wasted
        self._may_stack = is_dense or is_rollback or self._has_few_components()
        # An owner begins with its first shard, so a repeat gains most by beginning with the last.
        parts = groupby(sorted(totals.items(), reverse=self.is_repeat), lambda each: layout.shards[each[0]].part)
        finish = finisher.finish if self._may_stack else finisher.try_a_worker
        await all_of(*(finish(dict(sums)) for _, sums in parts))
        self._wasted.clear()

    async def _begin_sums(self) -> Sums:
        self.summed, self.components, self._has_summed = [], 0, False
        heads = await self._inputs.heads(self.shards)
        fresh = partial(Sums, self._layout, heads=heads, number=self.round.number)
        sums = fresh(self._specs())
        if self.resume and self.shards:
            self.summed, self.resume = await self.resume(self.shards, sums), None
            self.components = components_of(self._model, self._layout, self.summed)
            return sums if self.summed else fresh(self._specs())
        return sums

    async def _sum(self, is_dense: bool) -> dict[int, list[Accumulator]] | None:
        sums = self._open = await self._begin_sums()
        if not self.shards:
            return None
        window_bytes, first = self._tools.window_bytes, len(self.summed)
        following = follow(self._store, self.name, self.round.number, sums.parts, self._shares, window_bytes, first)
        async with aclosing(following) as waves:
            async for wave in waves:
                sums.put_off = self._for_workers() if sums.put_off or not self.summed else ()
                if not (is_dense or self._needs_no_dense_sums(sums.put_off)):
                    return None
                while wave:
                    async with self._adding:
                        await self._add_some(sums, wave)
                await self._mirror.signals(self.name).milestone.until(lambda: not self._rests(), None)
        self._open, self._has_summed = None, True
        self._store.meters.note_end("sum")
        sums.keep(self.shards)
        return sums.close(sum(receipt.examples for receipt in self.summed))

    def _components_of(self, slices: Iterable[Slice]) -> int:
        return components_of(self._model, self._layout, (item.receipt for item in slices))

    async def _add_some(self, sums: Sums, wave: list[Slice]) -> None:
        """The first of the wave, which leave it."""
        sums.keep(self.shards)
        cost, work, self._open = self.cost_of(self.shards), 0, None
        some = wave[: self.speed.step(len(wave), cost * self._components_of(wave), self._model.round.open)]
        components = self._components_of(some)
        self.speed.begin(began := host.now())
        try:
            await sums.add_wave(some, self._tools.summers, self.name)
            work = components * cost
        finally:
            self.speed.end(host.now(), work)
        self.busy_s += host.now() - began
        self.summed += [item.receipt for item in some]
        del wave[: len(some)]
        self.components, self._open = self.components + components, sums
