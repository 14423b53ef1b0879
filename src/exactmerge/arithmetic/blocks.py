"""Work on large matrices goes in row blocks that depend on the shape alone, so the bytes do too."""

import math
import threading
from collections.abc import Callable, Iterable
from typing import Any, Generic, TypeVar

from exactmerge.arithmetic._kernels import PANEL_ROWS

T = TypeVar("T")

# Like `map`, or a thread pool's `map`.
Spread = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]

# Small enough that the allocator reuses a block's temporaries, and large enough that the GIL is seldom needed.
BLOCK_ENTRIES = 1 << 20


def row_blocks(shape: tuple[int, ...], entries: int = BLOCK_ENTRIES, unit: int = PANEL_ROWS) -> list[slice]:
    rows, columns = shape
    step = max(entries // (columns * unit), 1) * unit
    return [slice(start, min(start + step, rows)) for start in range(0, rows, step)]


def even_parts(length: int, most: int, unit: int) -> list[range]:
    """As few as can be, of about one size. `most` is a multiple of the `unit`, and so is each but the last."""
    step = math.ceil(length / math.ceil(length / most) / unit) * unit
    return [range(first, min(first + step, length)) for first in range(0, length, step)]


class Once(Generic[T]):
    """What several threads need, and the first of them makes. A pickled one is empty."""

    def __init__(self) -> None:
        self._lock, self._made = threading.Lock(), list[T]()

    def get(self, make: Callable[[], T]) -> T:
        with self._lock:
            if not self._made:
                self._made.append(make())
            return self._made[0]

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return Once, ()
