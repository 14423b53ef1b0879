"""The sums of some shards. A record is decoded once, for all that they have of its matrix. No I/O."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from itertools import chain, islice
from typing import Any

import numpy as np

from exactmerge.arithmetic.sums.accumulate import Accumulator, Site
from exactmerge.arithmetic.sums.counts import Counts
from exactmerge.arithmetic.types import Factors, Head
from exactmerge.codec import change
from exactmerge.codec.upload import RUN_VALUES, Parsed, decode_to_merge, in_runs
from exactmerge.errors import ExactMergeError
from exactmerge.flow.queueing import Urgent, awaited
from exactmerge.formats.layout import Layout
from exactmerge.formats.shards import Shard
from exactmerge.formats.upload import Coded, parse_record, records_in
from exactmerge.server.asyncio_tools import all_of
from exactmerge.server.merger.cores import Cores
from exactmerge.server.merger.following import Slice
from exactmerge.server.merger.results import seed_for

RUNS_AHEAD = 16  # about a batch of a large matrix, and at most one wave
VALUES_A_BYTE = 8  # at most, are decoded ahead. A wave counts coded bytes, and a sparse change takes hardly any.


def _decoded(record: Factors | Coded, head: Head, weight: int) -> Site:
    """A worker has no layout. The record was decoded once before, when its upload was accepted."""
    (values,) = change.decode([(record, head)], as_counts=True) if isinstance(record, Coded) else [record]
    if values is None:
        raise ExactMergeError("an accepted record does not decode; check this node's memory and processor")
    return values, weight


class Sums:
    def __init__(self, layout: Layout, shards: Iterable[Shard], heads: Mapping[int, Head], number: int) -> None:
        self._layout, self._shards = layout, {shard.number: shard for shard in shards}
        tiles: dict[int, list[range]] = {matrix: [] for shard in self._shards.values() for matrix in shard.matrices}
        for tile in chain.from_iterable(shard.tiles for shard in self._shards.values()):
            tiles[tile.matrix].append(tile.rows)
        self._totals = {
            matrix: Accumulator(
                heads[matrix], seed_for(number, matrix), rows, layout.head_shard(matrix).number in self._shards
            )
            for matrix, rows in tiles.items()
        }
        self.parts = {shard.part for shard in self._shards.values()}  # of an upload, that are still wanted
        self.put_off: Collection[int] = ()  # the matrices whose next records are only kept, for a worker to stack

    def keep(self, numbers: Collection[int]) -> None:
        """Not while `add` runs."""
        for shard in [self._shards.pop(number) for number in list(self._shards) if number not in numbers]:
            for tile in shard.tiles:
                self._totals[tile.matrix].drop(tile.rows)
            for matrix in shard.heads:
                self._totals[matrix].drop_head()
        self.parts &= {shard.part for shard in self._shards.values()}

    async def add_wave(self, wave: Sequence[Slice], cores: Cores, model: str, urgency: Urgent = awaited) -> None:
        parts, lanes = sorted(self.parts), min(len(self.parts), cores.count)
        work = (partial(self.add, wave, parts[lane::lanes], cores) for lane in range(lanes))
        await all_of(*(cores.run(model, one, urgency=urgency) for one in work))

    def add(self, wave: Sequence[Slice], parts: Iterable[int], cores: Cores) -> None:
        """Separate parts may be added on separate threads."""
        list(cores.spread(partial(self._add_part, wave, cores), parts))

    def _add_part(self, wave: Sequence[Slice], cores: Cores, part: int) -> None:
        uploads = [(records_in(item.records[part], self._layout, part), item.receipt.examples) for item in wave]

        def add_matrix(matrix: int) -> None:
            self._add_records(matrix, [(own[matrix], weight) for own, weight in uploads if own[matrix]], cores)

        list(cores.spread(add_matrix, self._layout.parts[part - 1]))

    def _add_records(self, matrix: int, records: Sequence[tuple[memoryview, int]], cores: Cores) -> None:
        layout, total, weights = self._layout, self._totals[matrix], (weight for _, weight in records)
        if matrix in self.put_off:
            for record, weight in records:  # A copy, since the record would keep its whole wave in memory.
                if kept := parse_record(np.array(record).data, layout, matrix):
                    total.put_off(partial(_decoded, kept, total.head, weight), kept.rank)
            return
        parsed = (parse_record(record, layout, matrix) for record, _ in records)
        runs = in_runs((Parsed(record, matrix, total.head) for record in parsed if record), layout)

        def add(decoded: Iterable[Iterable[Factors | Counts]]) -> None:
            total.add_all([(one, next(weights)) for one in chain.from_iterable(decoded)], cores.spread)

        if layout.matrices[matrix].whole:  # Its job has reserved the memory for one record.
            for run in runs:
                add([decode_to_merge(run, layout)])
            return
        # Only one core can stack, so idle ones decode the next runs meanwhile. A single run stays in this core's cache.
        ahead = min(RUNS_AHEAD, 1 + VALUES_A_BYTE * sum(len(record) for record, _ in records) // RUN_VALUES)
        decoded: list[Any] = []
        while some := list(islice(runs, ahead if cores.idle else 1)):
            steps: list[Callable[[], Any]] = [partial(add, decoded)]
            steps += (partial(decode_to_merge, run, layout) for run in some)
            _, *decoded = cores.spread(lambda step: step(), steps)
        add(decoded)

    def of(self, numbers: Iterable[int]) -> list[Accumulator]:
        return [self._totals[matrix] for matrix in self._matrices(numbers)]

    def _matrices(self, numbers: Iterable[int]) -> list[int]:
        return sorted({matrix for number in numbers for matrix in self._shards[number].matrices})

    def can_move(self, numbers: Collection[int]) -> bool:
        """Only with every shard that shares them."""
        is_shared = set(self._matrices(numbers)).intersection(self._matrices(self._shards.keys() - {*numbers}))
        return not is_shared and all(total.can_move for total in self.of(numbers))

    def take_out(self, numbers: Sequence[int]) -> list[Accumulator]:
        """Sums that can move. Not while `add` runs."""
        totals = [self._totals.pop(matrix) for matrix in self._matrices(numbers)]
        for number in numbers:
            del self._shards[number]
        self.keep(self._shards)
        return totals

    def close(self, weight: int) -> dict[int, list[Accumulator]]:
        """Hands over the sums of each shard's matrices."""
        totals, self._totals = self._totals, {}
        for total in totals.values():
            total.close(weight)
        return {number: [totals[matrix] for matrix in shard.matrices] for number, shard in self._shards.items()}
