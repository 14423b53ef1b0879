"""How a node divides its memory, and which merges fit in it."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from exactmerge import limits
from exactmerge.formats.layout import Matrix
from exactmerge.limits import MIB

K = TypeVar("K")

PROCESS_BYTES = 192 * MIB  # the interpreter, its libraries and the view of the ledger
BUFFER_BYTES = 6144 * MIB  # for caches and transfers, or a third of the memory if that is less


@dataclass(frozen=True)
class MemoryPlan:
    total: int

    @property
    def _buffers(self) -> int:
        return min(BUFFER_BYTES, self.total // 3)

    @property
    def cache(self) -> int:
        """For the heads and patches that sites pull. Bases get half as much again."""
        return self._buffers // 6

    @property
    def prefetch(self) -> int:
        """For the previous version, read before the close."""
        return self._buffers // 2

    @property
    def transfers(self) -> int:
        """For each of: uploads, the admin's large requests, and slices that are read ahead."""
        return self._buffers // 12

    @property
    def finishing(self) -> int:
        """For turning sums into results, a few at a time."""
        return self._buffers // 4

    @property
    def sums(self) -> int:
        return max(0, self.total - PROCESS_BYTES - self._buffers - self.finishing)

    def need(self, matrices: Iterable[Matrix]) -> int:
        """What a merge of these matrices takes out of `sums`. One that is too large for `finishing` adds the rest."""
        sizes = [(sum_bytes(matrix), finishing_bytes(matrix)) for matrix in matrices]
        return sum(size for size, _ in sizes) + max([0, *(size - self.finishing for _, size in sizes)])

    def fits(self, matrix: Matrix) -> bool:
        return self.need([matrix]) <= self.sums


def sum_bytes(matrix: Matrix) -> int:
    """The float64 sum, and one batch of factors."""
    return 8 * (matrix.rows * matrix.columns + limits.RANK * (matrix.rows + matrix.columns))


def finishing_bytes(matrix: Matrix) -> int:
    """The old residual, the original, two grids, and either the list of moves or the new residual packed."""
    return 12 * matrix.rows * matrix.columns + 5 * matrix.size


def least_memory(matrix: Matrix) -> int:
    """About the memory of the smallest node that can merge the matrix."""
    merge = PROCESS_BYTES + sum_bytes(matrix) + finishing_bytes(matrix)
    return merge + min(BUFFER_BYTES, merge // 2)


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
