"""Work on many blobs at once, each of which is in memory meanwhile."""

import math
from collections.abc import Awaitable, Callable, Iterator, Mapping
from typing import TypeVar

from exactmerge.client.http.download import together
from exactmerge.limits import MIB

T = TypeVar("T")

# By the most bytes of a blob. A small one's time is round trips and syncs, and most of a model's blobs are small.
LANES = {2 * MIB: 16, 256 * MIB: 4, 1024 * MIB: 2, math.inf: 1}


async def each_blob(sizes: Mapping[T, int], work: Callable[[T, int], Awaitable[None]]) -> None:
    """`work` also gets the number of its lane."""

    async def lane(number: int, waiting: Iterator[T]) -> None:
        for blob in waiting:
            await work(blob, number)

    least = -math.inf
    for most, lanes in LANES.items():
        waiting = iter([blob for blob, size in sizes.items() if least < size <= most])
        await together(lane(number, waiting) for number in range(lanes))
        least = most
