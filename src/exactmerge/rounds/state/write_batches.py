"""Cuts writes that need not land together into batches, each of which fits one transaction."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from exactmerge.rounds.state.checksums import CHECKSUM_BYTES
from exactmerge.rounds.state.ledger import Put, Write

T = TypeVar("T")

BATCH_BYTES = 1_000_000  # The ledger takes half as much again, which is for what the caller and the writer add.
BATCH_ITEMS = 40


def write_bytes(write: Write) -> int:
    """The most that it adds to a transaction, with its checksum and a guard on its key. Each key counts twice."""
    return 4 * len(write.key.encode()) + (len(write.value) + CHECKSUM_BYTES if isinstance(write, Put) else 0)


def cut(items: Iterable[T], size: Callable[[T], int], most: int = BATCH_ITEMS) -> Iterator[list[T]]:
    """In order, and lazily. An item that is larger than a batch goes alone."""
    batch, total = list[T](), 0
    for item in items:
        if batch and (len(batch) == most or total + size(item) > BATCH_BYTES):
            yield batch
            batch, total = [], 0
        batch.append(item)
        total += size(item)
    if batch:
        yield batch
