"""One node's work on a few matrices in one round: sum, check, finish, store, record."""

import asyncio
import logging
import statistics
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import AbstractAsyncContextManager, AsyncExitStack, aclosing, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from exactmerge import failpoints
from exactmerge.arithmetic.accumulate import Accumulator
from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.types import Head
from exactmerge.codec.upload import Parsed, decode_to_merge, in_runs
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.flow.constants import LANES, LONGEST_PAUSE_S, SAMPLES, TICK_S
from exactmerge.flow.memory import MemoryPlan, copy_bytes, earlier_bytes, finishing_bytes, reading_bytes
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.upload import parse_record
from exactmerge.limits import MIB
from exactmerge.rounds import placement, rules
from exactmerge.rounds.facts import Recorded
from exactmerge.rounds.view import Model
from exactmerge.server import host
from exactmerge.server.host import Pool, Threads
from exactmerge.server.merger import results
from exactmerge.server.merger.following import Shares, Slice, follow
from exactmerge.server.merger.reserving import SumMemory
from exactmerge.server.merger.results import Earlier, PackedResult
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.catalog import Catalog
from exactmerge.server.store.waiting import Budget, all_of, persist, spawn
from exactmerge.server.workers import Workers

T = TypeVar("T")

# More would only queue for the interpreter and all end at once, with the disk idle until then.
MOST_FINISHERS = 8
# Up to this, a matrix is finished in a worker process. From 2048 x 2048 on, its calls are long enough for threads.
SMALL_BYTES = 128 * MIB
NICENESS = 5  # Products can catch up in any idle moment, and a link that waits for a core cannot.
OUT_OF_MEMORY = "the node runs out of memory: raise its limit, or set memory_bytes well below that"

log = logging.getLogger(__name__)

Make = Callable[[Earlier], object]


def _is_small(layout: Layout, matrix: int) -> bool:
    return copy_bytes(layout, matrix) <= SMALL_BYTES


@dataclass(frozen=True)
class Tools:
    """What all of a node's jobs share."""

    store: Store
    catalog: Catalog
    threads: Threads  # one matrix each
    block_threads: Threads  # blocks of one matrix, for when the matrices are too few to use every core
    finishers: Threads
    callers: Threads  # for small matrices. They only wait for the workers, so there may be more of them.
    finishing: Budget
    early: Budget
    memory: MemoryPlan
    sums: SumMemory
    workers: Workers
    _urgency: dict[str, tuple[int, bool]] = field(default_factory=dict)  # by model, as of a revision
    summing: dict["Job", None] = field(default_factory=dict)
    reading: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(LANES))  # the previous version
    heads: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(LANES)
    )  # apart, since sums wait for them

    @classmethod
    def create(
        cls,
        store: Store,
        catalog: Catalog,
        count: int,
        memory: MemoryPlan,
        pool: Pool = Threads,
        workers: Workers | None = None,
    ) -> "Tools":
        finishing, early = Budget(memory.finishing, "results"), Budget(memory.prefetch, "early reads")
        sums, finishers = SumMemory(memory.sums), pool(min(count, MOST_FINISHERS), "finish", 0)
        summers, block_threads = pool(count, "merge", NICENESS), pool(count, "block", NICENESS)
        workers = workers or Workers()
        callers = pool(workers.count, "call", 0) if workers.count > finishers.count else finishers
        return cls(store, catalog, summers, block_threads, finishers, callers, finishing, early, memory, sums, workers)

    def window_bytes(self) -> int:
        """One job's share of the memory for reading uploads ahead, however many models are busy."""
        return self.memory.transfers // max(1, len(self.summing))

    def backlog_bytes(self) -> float:
        return sum(job.backlog_bytes() for job in self.summing)

    def is_urgent(self, name: str) -> bool:
        """A round that is open, or that waits for lost data, must not keep the others out of the memory.

        Every waiting job asks it of every job that holds room, and it takes a walk over all blobs.
        """
        view = self.store.mirror.view
        if (model := view.models.get(name)) is None or model.round.open:
            self._urgency.pop(name, None)
            return False
        if name not in self._urgency or self._urgency[name][0] != view.revision:
            self._urgency[name] = view.revision, not placement.unreachable_inputs(view, model)
        return self._urgency[name][1]

    def jobs_of(self, name: str, number: int) -> list["Job"]:
        return [job for job in self.summing if (job.name, job.round.number) == (name, number)]

    def summed(self, name: str, number: int, matrix: int) -> int:
        """How many of that round's uploads this node has added for the matrix."""
        return max((len(job.summed) for job in self.jobs_of(name, number) if matrix in job.matrices), default=0)


class Job:
    def __init__(self, tools: Tools, model: Model, layout: Layout, matrices: Collection[int]) -> None:
        self.round = model.round
        self.matrices = set(matrices)  # those still wanted; others may remove from it at any time
        self._tools, self.name, self._layout = tools, model.name, layout
        self._store, self._catalog, self._mirror = tools.store, tools.catalog, tools.store.mirror
        self._read_early: dict[int, asyncio.Task[Earlier]] = {}
        self._sides = [spec.rows + spec.columns for spec in layout.matrices]
        self.summed: list[Receipt] = []
        self.busy_s = 0.0  # that the sums have taken, without their waits for uploads

    @property
    def _model(self) -> Model:
        return self._mirror.view.model(self.name)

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
            self._note(OUT_OF_MEMORY if isinstance(error, MemoryError) else f"of an error: {error!r}")
        else:
            return
        await asyncio.sleep(LONGEST_PAUSE_S)  # without its sums

    def _note(self, cause: str) -> None:
        self._store.health.note_trouble(self.round.model_id, self.round.number, cause)

    async def _persist(self, step: Callable[[], Awaitable[T]], what: str) -> T:
        return await persist(step, what, self._note)

    async def _run(self) -> None:
        if (start := self.round.restores) is not None:
            restore = partial(results.make, totals=None)
            async with self._room():
                await all_of(*(self._finish(matrix, start, restore, []) for matrix in sorted(self.matrices)))
            return
        async with AsyncExitStack() as stack:
            await self._wait_for_room()
            await self._start_early_reads(stack)
            # Beyond that, a round with no upload yet costs nothing, however many models share the cluster.
            while self._is_idle():
                await self._mirror.signals(self.name).changed.wait(None)
            await stack.enter_async_context(self._room())
            self._tools.summing[self] = None
            stack.callback(self._tools.summing.pop, self)
            if doubtful := await self._merge(self.matrices, precise=False):
                await self._merge(doubtful, precise=True)

    def _room(self) -> AbstractAsyncContextManager[None]:
        size = self._tools.memory.need(self._layout, self.matrices)
        return self._tools.sums.reserve(size, partial(self._tools.is_urgent, self.name))

    def backlog_bytes(self) -> float:
        """About how much of the accepted uploads this job has still to add."""
        view = self._mirror.view
        model = view.models.get(self.name)
        if model is None or model.round.number != self.round.number:
            return 0
        waiting = model.counted[len(self.summed) :]
        shares = Shares(self._sides, self.matrices)
        sizes = [shares.bytes_of(view, model, receipt) for receipt in waiting[:SAMPLES]]
        return len(waiting) * statistics.fmean(sizes) if sizes else 0

    def _is_idle(self) -> bool:
        return self._model.round.open and not self._model.accepted

    async def _wait_for_room(self) -> None:
        """A round opens just as every site wants the last one's version, and they come first."""
        changed = self._mirror.signals(self.name).changed
        while not await changed.until(lambda: not self._is_idle(), TICK_S) and not self._store.health.has_room():
            pass

    async def _start_early_reads(self, stack: AsyncExitStack) -> None:
        """If the node has the room, read the previous version while the sites train rather than after the close."""

        def cancel() -> None:
            while self._read_early:
                self._read_early.popitem()[1].cancel()

        async def read(matrix: int) -> Earlier:
            decoding = self._tools.finishing.claim(reading_bytes(self._layout, matrix), None, priority=-1)
            async with self._tools.reading, decoding:
                return await self._earlier(matrix, self.round.number - 1)

        stack.callback(cancel)
        with suppress(Unavailable):
            for matrix in sorted(self.matrices):
                size = earlier_bytes(self._layout, matrix)
                if size <= self._tools.memory.prefetch:
                    await stack.enter_async_context(self._tools.early.claim(size, 0))
                    self._read_early[matrix] = spawn(
                        self._persist(partial(read, matrix), "reading the previous version")
                    )

    def _spread(self, matrices: int) -> Spread:
        return self._tools.block_threads.map if matrices < 2 * self._tools.threads.count else map

    async def _sum(self, matrices: set[int], precise: bool) -> tuple[dict[int, Accumulator], list[Receipt]]:
        number, specs = self.round.number, self._layout.matrices

        async def read_head(matrix: int) -> Head:
            async with self._tools.heads:
                return await self._catalog.head(self._model, number - 1, matrix)

        async def start(matrix: int) -> tuple[int, Accumulator]:
            head = await self._persist(partial(read_head, matrix), "reading a head")
            return matrix, Accumulator(head, results.seed_for(number, matrix), precise)

        def add(lane: Sequence[tuple[int, Accumulator]], group: Sequence[Slice], spread: Spread) -> None:
            for matrix, accumulator in lane:
                present = [item for item in group if item.records[matrix]]
                weights = (item.receipt.examples for item in present)
                records = (parse_record(item.records[matrix], self._layout, matrix) for item in present)
                for run in in_runs((Parsed(one, matrix, accumulator.head) for one in records if one), self._layout):
                    accumulator.add_all([(one, next(weights)) for one in decode_to_merge(run, self._layout)], spread)

        sums = dict(await all_of(*map(start, sorted(matrices))))
        uploads = self.summed = []
        shares = Shares(self._sides, matrices)
        async with aclosing(
            follow(self._store, self.name, number, matrices, shares, self._tools.window_bytes)
        ) as groups:
            async for group in groups:
                sums = {matrix: sums[matrix] for matrix in sums if matrix in matrices}
                work, lanes = list(sums.items()), min(len(sums), self._tools.threads.count)
                large = any(specs[matrix].rows * specs[matrix].columns > 1 << 22 for matrix in sums)
                spread = self._spread(len(sums)) if large else map
                began = host.now()
                await all_of(*(self._tools.threads.run(add, work[lane::lanes], group, spread) for lane in range(lanes)))
                self.busy_s += host.now() - began
                uploads += [item.receipt for item in group]
        self._store.meters.note_end("sum")
        return sums, uploads

    async def _merge(self, matrices: set[int], precise: bool) -> set[int]:
        """Returns the matrices whose sums could not be trusted, and have no result."""
        sums, uploads = await self._sum(matrices, precise)
        number, weight, doubtful = self.round.number, sum(receipt.examples for receipt in uploads), set()

        def make(earlier: Earlier) -> object:
            matrix = earlier.shard.number
            sums[matrix].close(weight)
            is_small = _is_small(self._layout, matrix)
            spread = map if is_small else self._spread(len(matrices))
            work = partial(results.make, earlier, [sums.pop(matrix)], None, spread)
            if isinstance(made := self._tools.workers.call(work) if is_small else work(), results.Doubt):
                doubtful.add(matrix)
            return made

        await all_of(*(self._finish(matrix, number - 1, make, uploads) for matrix in sorted(sums)))
        return doubtful

    async def _finish(self, matrix: int, start: int, make: Make, uploads: Sequence[Receipt]) -> None:
        """`make` is given what `_earlier` reads of version `start`."""
        read_early, is_small = self._read_early, _is_small(self._layout, matrix)
        size = finishing_bytes(self._layout, matrix)
        size += copy_bytes(self._layout, matrix) if self._tools.workers.count and is_small else 0
        if matrix in read_early:
            await read_early[matrix]

        async def attempt() -> None:
            async with self._tools.finishing.claim(max(size, self._tools.memory.finishing // LANES), None):
                # After a rollback `inputs` would name that, and not what this job makes.
                if matrix not in self.matrices or self._model.round.restores != self.round.restores:
                    return
                inputs = self._model.inputs_of(uploads)
                earlier = await (read_early.pop(matrix, None) or self._earlier(matrix, start))
                threads = self._tools.callers if is_small else self._tools.finishers
                made = await threads.run(make, earlier)
                del earlier
                if isinstance(made, PackedResult):
                    await self._persist(lambda: self._record(matrix, made, inputs), "recording a result")

        # Between attempts the room is free, so a model whose data is lost holds up no other.
        await self._persist(attempt, "reading the previous version")

    async def _earlier(self, matrix: int, version: int) -> Earlier:
        return await results.read_earlier(self._catalog, self._model, matrix, version)

    async def _record(self, matrix: int, made: PackedResult, inputs: str) -> None:
        if matrix not in self.matrices:
            return
        failpoints.reach("before_result")
        placed = await self._store.writer.put(self.round.model_id, self.round.number, made.parts, made.header)
        failpoints.reach("after_result")
        recorded = Recorded(inputs, self._store.node, made.result)
        await self._mirror.transact(lambda view: rules.record(view, self.name, matrix, recorded, placed), "record")
        self._store.meters.note_end("result")
