"""How a node divides its memory, and which merges fit in it."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from exactmerge import limits
from exactmerge.arithmetic.batches import INTEGER_COMPONENTS
from exactmerge.errors import Refused
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.limits import MIB

K = TypeVar("K")

LEAST_BYTES = 512 * MIB
PROCESS_BYTES = 192 * MIB  # the interpreter, its libraries and the view of the ledger
BYTES_PER_WORKER = 1024 * MIB  # of a node's memory. An idle worker process keeps about 14 MiB.
BUFFER_BYTES = 6144 * MIB  # for caches and transfers, or a third of the memory if that is less
# Of the buffers. Bases have a cache of their own, half as large as the other.
SHARES = {"cache": 4, "bases": 2, "documents": 1, "forms": 1, "archives": 2, "heads": 3, "prefetch": 5, "transfers": 6}


@dataclass(frozen=True)
class MemoryPlan:
    total: int

    @property
    def _buffers(self) -> int:
        return min(BUFFER_BYTES, self.total // 3)

    def _share(self, use: str) -> int:
        return self._buffers * SHARES[use] // sum(SHARES.values())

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
    def prefetch(self) -> int:
        """For the previous version, read before the close."""
        return self._share("prefetch")

    @property
    def transfers(self) -> int:
        """For each of: uploads, large requests, and slices that are read ahead."""
        return self._share("transfers") // 3

    @property
    def finishing(self) -> int:
        """For turning sums into results. A machine that is sold as 16 GiB finishes four of 4096 x 4096 at once."""
        return self._buffers // 3

    @property
    def workers(self) -> int:
        """The most worker processes. What they take while they work comes out of `finishing`."""
        return self.total // BYTES_PER_WORKER

    @property
    def sums(self) -> int:
        return max(0, self.total - PROCESS_BYTES - self._buffers - self.finishing)

    def need(self, layout: Layout, matrices: Iterable[int]) -> int:
        """What a merge of these matrices takes out of `sums`. One that is too large for `finishing` adds the rest."""
        sizes = [(sum_bytes(layout.matrices[matrix]), finishing_bytes(layout, matrix)) for matrix in matrices]
        return sum(size for size, _ in sizes) + max([0, *(size - self.finishing for _, size in sizes)])

    def fits(self, layout: Layout, matrix: int) -> bool:
        return self.need(layout, [matrix]) <= self.sums


def sum_bytes(matrix: Matrix) -> int:
    """The float64 sum, and one batch each of floats and of integers."""
    batch_bytes = 8 * limits.RANK + 2 * INTEGER_COMPONENTS
    return 8 * matrix.rows * matrix.columns + batch_bytes * (matrix.rows + matrix.columns)


def head_bytes(layout: Layout, matrix: int) -> int:
    """Decoded, in bfloat16."""
    return 2 * layout.head_rank(matrix) * (layout.matrices[matrix].rows + layout.matrices[matrix].columns)


def earlier_bytes(layout: Layout, matrix: int) -> int:
    """What a merge reads of the previous version: the residual, the original, the widest grid and the head."""
    spec = layout.matrices[matrix]
    return 12 * spec.rows * spec.columns + spec.size + head_bytes(layout, matrix)


def reading_bytes(layout: Layout, matrix: int) -> int:
    """What that takes besides while it is read: the residual as it is stored, or the lists of the grid's decoder."""
    return 8 * layout.matrices[matrix].rows * layout.matrices[matrix].columns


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


def finishing_bytes(layout: Layout, matrix: int) -> int:
    """Beside the sum, whatever the starts' dtype and the updates. journal/memory-plan.md has the measurements.

    That is the previous version and the larger of two steps. The second reuses the room of the old residual.
    """
    spec, rank = layout.matrices[matrix], layout.head_rank(matrix)
    entries, values = spec.rows * spec.columns, rank * (spec.rows + spec.columns + rank)
    for_head = 80 * values  # float64 copies of both factors and of their Gram matrix, for the SVD or the patch
    for_grid = (
        4 * entries + 3 * spec.size + 8 * values
    )  # with the coder's lists, or a dense base, or the packed residual
    return 8 * entries + 2 * spec.size + max(for_head, for_grid)


def copy_bytes(layout: Layout, matrix: int) -> int:
    """What a worker process takes to finish the matrix, beside what the node holds meanwhile."""
    return sum_bytes(layout.matrices[matrix]) + finishing_bytes(layout, matrix)


def least_memory(layout: Layout, matrix: int) -> int:
    """About the memory of the smallest node that can merge the matrix."""
    merge = PROCESS_BYTES + sum_bytes(layout.matrices[matrix]) + finishing_bytes(layout, matrix)
    return merge + min(BUFFER_BYTES, merge // 2)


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
    is_urgent: bool  # A publish waits for it. Other sums can be made again later.


def evictions(held: Mapping[K, Reservation], wanted: Reservation, total: int) -> list[K]:
    """Who must give way so that `wanted` fits, if that is enough. An open round never holds up a closed one."""
    short, evicted = sum(other.size for other in held.values()) + wanted.size - total, []
    for key, other in reversed(list(held.items())) if wanted.is_urgent else ():
        if short > 0 and not other.is_urgent:
            evicted.append(key)
            short -= other.size
    return evicted if short <= 0 else []
