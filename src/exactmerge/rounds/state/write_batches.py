"""Cuts writes that need not land together into batches, each of which fits one transaction."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from exactmerge.rounds.state.checksums import CHECKSUM_BYTES
from exactmerge.rounds.state.ledger import MOST_OPERATIONS, Put, Write

T = TypeVar("T")

BATCH_BYTES = 1_000_000  # The ledger takes half as much again, which is for what the caller and the writer add.
BATCH_ITEMS = 40
BATCH_OPERATIONS = MOST_OPERATIONS - 8  # The others are for the log, the lineage and the guards of a request.


def write_bytes(write: Write) -> int:
    """The most that it adds to a transaction, with its checksum and a guard on its key. Each key counts twice."""
    return 4 * len(write.key.encode()) + (len(write.value) + CHECKSUM_BYTES if isinstance(write, Put) else 0)


def cut(
    items: Iterable[T], size: Callable[[T], int], most: int = BATCH_ITEMS, weight: Callable[[T], int] = lambda _: 1
) -> Iterator[list[T]]:
    """In order, and lazily. A batch's weights add up to at most `most`. An item that is too large goes alone."""
    batch, total_size, total_weight = list[T](), 0, 0
    for item in items:
        own_size, own_weight = size(item), weight(item)
        if batch and (total_weight + own_weight > most or total_size + own_size > BATCH_BYTES):
            yield batch
            batch, total_size, total_weight = [], 0, 0
        batch.append(item)
        total_size, total_weight = total_size + own_size, total_weight + own_weight
    if batch:
        yield batch
