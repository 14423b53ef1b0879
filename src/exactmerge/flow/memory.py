"""How a node divides its memory, and which merges fit in it."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from exactmerge.arithmetic.grid import is_worth_deferring
from exactmerge.arithmetic.sums.accumulate import closed_bytes, few, stack_bytes
from exactmerge.arithmetic.types import FLOATS
from exactmerge.codec import deferring
from exactmerge.codec.finishing import work_bytes, work_bytes_with_sum
from exactmerge.errors import Refused
from exactmerge.flow.queueing import Urgency
from exactmerge.formats.layout import ITEM_BYTES, Layout, Matrix
from exactmerge.formats.shards import Shape, Shard
from exactmerge.limits import MIB

K = TypeVar("K")

LEAST_BYTES = 512 * MIB
PROCESS_BYTES = 192 * MIB  # the interpreter, its libraries and the view of the ledger
BYTES_PER_WORKER = 1024 * MIB  # of a node's memory. An idle worker process keeps about 14 MiB.
PARTS = 72  # of the memory, of which caches and transfers get these. Bases have a cache of their own.
SHARES = {"cache": 4, "bases": 2, "documents": 1, "forms": 1, "archives": 2, "heads": 6, "spare": 1, "transfers": 6}
MERGING_PARTS = PARTS - sum(SHARES.values())
AMPLE_BUFFER_BYTES = 6144 * MIB  # No shard is refused that leaves so much for caches and transfers.
FINISHING_IN = 4  # One part in so many of the rest is for finishing.
BASELINES_IN = 6  # Baselines are spared up to one part in so many of the memory for sums.
STORED_PER_WEIGHT = 3  # bytes that a residual and its grid usually take
OUTLINE_PER_SIDE = 3200  # bytes for each row and column while a head is chosen, whatever its rank
COPIES_PER_SIDE = 2048  # likewise if the matrix is not cut, and so has no outline: copies of what is stacked


@dataclass(frozen=True)
class MemoryPlan:
    total: int

    def _share(self, use: str) -> int:
        return self.total * SHARES[use] // PARTS

    @property
    def cache(self) -> int:
        """For the heads and patches that sites pull."""
        return self._share("cache")

    @property
    def documents(self) -> int:
        """For layouts, manifests, receipts and the lists of a file's pieces."""
        return self._share("documents")

    @property
    def forms(self) -> int:
        """For making uploads of the files that curl pushes."""
        return self._share("forms")

    @property
    def archives(self) -> int:
        """For the folds of `pull.tar`, which a slow reader holds for hours."""
        return self._share("archives")

    @property
    def heads(self) -> int:
        """For the decoded heads, which every upload is read against."""
        return self._share("heads")

    @property
    def spare(self) -> int:
        """For each of the sums and the results of small models, while large ones fill their shares."""
        return self._share("spare") // 2

    @property
    def transfers(self) -> int:
        """For each of: uploads, large requests, and slices that are read ahead."""
        return self._share("transfers") // 3

    @property
    def merging(self) -> int:
        return max(0, self.total * MERGING_PARTS // PARTS - PROCESS_BYTES)

    @property
    def largest_merge(self) -> int:
        """A shard whose worst case is over `merging` is merged alone. Its usual case, of two thirds, still fits."""
        return max(self.merging + self.heads, self.total - PROCESS_BYTES - AMPLE_BUFFER_BYTES)

    @property
    def finishing(self) -> int:
        """For turning sums into results, and for results on their way to the disks."""
        return self.merging // FINISHING_IN

    @property
    def workers(self) -> int:
        """The most worker processes. What they take while they work comes out of `finishing`."""
        return self.total // BYTES_PER_WORKER

    @property
    def sums(self) -> int:
        """What they leave free holds the previous version, read before the close."""
        return self.merging - self.finishing

    def need(self, shards: Collection[Shard], is_dense: bool = True) -> int:
        """What a merge of these shards takes out of `sums`. One that is too large for `finishing` adds the rest."""
        excess = max((finishing_bytes(shard) - self.finishing for shard in shards), default=0)
        need = sum_bytes(shards, is_dense) + max(0, excess)
        fits_alone = len(shards) == 1 and merge_bytes(*shards) <= self.largest_merge
        return min(need, self.sums) if fits_alone else need


def sum_bytes(shards: Collection[Shard], is_dense: bool = True) -> int:
    """The stacked factors of their matrices, also while those wait for a fold, and their tiles' sums if dense."""
    stacks, tiles = 0, Counter(shard.part for shard in shards if shard.tiles)
    for shard in {shard.part: shard for shard in shards}.values():
        for shape in shard.shapes:
            sizes = shape.rows, shape.columns, shape.rank
            waits = not is_dense and is_worth_deferring(shape.rows, shape.columns, FLOATS[shape.start_dtype])
            closed = closed_bytes(*sizes, tiles[shard.part], not shard.is_whole) if waits else 0
            stacks += max(stack_bytes(*sizes, is_dense, is_cut=not shard.is_whole), closed)
    return stacks + is_dense * sum(8 * shard.weights for shard in shards)


def few_components(layout: Layout, shards: Iterable[Shard]) -> int:
    """While the uploads' ranks add up to no more, no sum is dense. They say nothing of a tensor that is sent whole."""
    specs = (layout.matrices[matrix] for shard in shards for matrix in shard.matrices)
    return min((0 if spec.whole else few(spec.rows, spec.columns) for spec in specs), default=0)


def record_bytes(layout: Layout, shards: Iterable[Shard]) -> int:
    """For one record of each tensor that is sent whole, as it is read and decoded. It can be larger than any buffer.

    A merge that is alone needs no more for that, since it has not begun to use its memory for finishing.
    """
    whole = {matrix for shard in shards for matrix in shard.matrices if layout.matrices[matrix].whole}
    return sum(2 * 4 * layout.largest_rank(matrix) * layout.sides[matrix] for matrix in whole)


def head_bytes(layout: Layout, matrix: int) -> int:
    """Decoded, in bfloat16."""
    return 2 * layout.head_rank(matrix) * (layout.matrices[matrix].rows + layout.matrices[matrix].columns)


def start_bytes(layout: Layout, matrix: int) -> int:
    """For making a site's start. For float32 ones the grid's decoder takes most, since it lists nearly every cell."""
    spec = layout.matrices[matrix]
    return spec.size + 21 * spec.rows * spec.columns if layout.start_dtype(matrix) == "F32" else 3 * spec.size


def form_bytes(layout: Layout, size: int) -> int:
    """For making an upload of a form, however small.

    Its file is mapped, and some factors are copied from it. It is compared with the base one matrix at a time, as a
    start and in float32. Only the tensors that are trained whole are all held, with their originals and updates.
    """

    def comparing_bytes(matrix: int, spec: Matrix) -> int:
        return start_bytes(layout, matrix) + 4 * spec.rows * spec.columns

    held = sum(spec.size + 8 * spec.rows * spec.columns for spec in layout.matrices if spec.whole)
    return 2 * size + held + max(comparing_bytes(*each) for each in enumerate(layout.matrices))


def _head_work_bytes(shape: Shape, is_cut: bool) -> int:
    """Float64 copies of both factors and of their Gram matrix, for the SVD or the patch, and the sites' outline."""
    per_side = 56 * shape.rank + (OUTLINE_PER_SIDE if is_cut else COPIES_PER_SIDE)
    return per_side * (shape.rows + shape.columns) + 80 * shape.rank * shape.rank


def _usual_stored_bytes(shard: Shard) -> int:
    return (STORED_PER_WEIGHT + ITEM_BYTES[shard.shapes[0].dtype]) * shard.weights


def finishing_bytes(shard: Shard, stored: int | None = None) -> int:
    """Beside the sums, whatever the updates. `stored` is the size of the previous version, by default the usual.

    Heads and tiles are made one after another, so only the largest step counts, beside the results of the others.
    """
    stored = _usual_stored_bytes(shard) if stored is None else stored
    steps = [_head_work_bytes(shape, not shard.is_whole) for shape in shard.shapes if shard.heads]
    for tile, shape in zip(shard.tiles, shard.shapes, strict=False):
        steps.append(work_bytes(*tile.shape, shape.rank, max(ITEM_BYTES[shape.dtype], ITEM_BYTES[shape.start_dtype])))
    return stored * (1 if len(shard.tiles) <= 1 else 3) + max(steps)


def deferring_bytes(shard: Shard) -> int:
    """Beside the sums, for a shard's heads and spills. It reads nothing of the previous version."""
    shapes = shard.shapes if shard.heads else [shard.shapes[0]._replace(rows=len(shard.tiles[0].rows))]
    return max(
        deferring.work_bytes(shape.rows, shape.columns, shape.rank) + _head_work_bytes(shape, not shard.is_whole)
        for shape in shapes
    )


def sent_bytes(shards: Sequence[Shard]) -> int:
    """What a worker takes to defer some shards of one part. It has its own stacks, of up to twice `few` components."""
    return max(map(deferring_bytes, shards)) + 2 * sum_bytes(shards, is_dense=False)


def merge_bytes(shard: Shard) -> int:
    """What `MemoryPlan.largest_merge` must have, for a node to merge the shard at all."""
    if not shard.is_whole or len(shard.shapes) > 1:
        return sum_bytes([shard]) + finishing_bytes(shard)
    # A matrix by itself frees its stacks once it has its head, and its sum once that is in the residual.
    (shape,) = shard.shapes
    for_head = sum_bytes([shard]) + _head_work_bytes(shape, is_cut=False)
    return _usual_stored_bytes(shard) + max(for_head, work_bytes_with_sum(shape.rows, shape.columns, shape.rank))


def largest_shard(layout: Layout) -> Shard:
    kinds = {(shard.shapes, shard.weights, len(shard.heads)): shard for shard in reversed(layout.shards)}
    return max(kinds.values(), key=merge_bytes)


def least_memory(shard: Shard, unit: int = 10**8) -> int:
    """Of the smallest node that can merge the shard. It is rounded up, by default to what users are told: 0.1 GB."""
    taken = PROCESS_BYTES + merge_bytes(shard)
    least = min(taken * PARTS // (MERGING_PARTS + SHARES["heads"]), taken + AMPLE_BUFFER_BYTES)
    return least + -least % unit


def plan_for(total: int, cache_bytes: int | None) -> MemoryPlan:
    """Caches that an operator has made larger than their shares come off the top, and the rest is divided."""
    if not cache_bytes or cache_bytes <= MemoryPlan(total).cache:
        return MemoryPlan(total)
    if (left := total - cache_bytes * 3 // 2) < LEAST_BYTES:
        raise Refused(
            f"cache_bytes leaves less than {LEAST_BYTES // MIB} MiB of the node's {total // MIB} MiB for other work; "
            "lower it, or give the node more memory"
        )
    return MemoryPlan(left)


class Reservation(NamedTuple):
    size: int
    urgency: int


def spared(held: Mapping[K, Reservation], size: int, total: int) -> set[K]:
    """The baselines that work of this size must leave alone, since it can wait for other work to end instead.

    To draw a baseline again takes a read of thirty times its bytes, and after the close the sites wait for that.
    """
    room, kept = min(total // BASELINES_IN, total - size), set[K]()
    for key, other in held.items():
        if other.urgency == Urgency.BASELINES and other.size <= room:
            room -= other.size
            kept.add(key)
    return kept


def evictions(held: Mapping[K, Reservation], lacking: Reservation) -> list[K]:
    """Who must give way so that so much more is free, if that is enough: the least urgent, and the newest of those."""
    short, evicted = lacking.size, []
    for key, other in sorted(held.items(), key=lambda item: -item[1].urgency)[::-1]:
        if short > 0 and other.urgency < lacking.urgency:
            evicted.append(key)
            short -= other.size
    return evicted if short <= 0 else []
