"""A cache that is bounded in bytes, and forgets what was used least recently."""

from collections import OrderedDict
from collections.abc import Callable
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")

ENTRY_BYTES = 2048  # beside its value, so that the number of small entries has a bound too
FEWEST = 8  # are kept whatever their size: a merge reads six documents in turn, for each of its matrices


class Recent(Generic[K, V]):
    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes, self._used_bytes = limit_bytes, 0
        self._entries: OrderedDict[K, tuple[V, int]] = OrderedDict()

    def get(self, key: K) -> V | None:
        if key not in self._entries:
            return None
        self._entries.move_to_end(key)
        return self._entries[key][0]

    def put(self, key: K, value: V, size: int) -> V:
        self.drop(key)
        self._entries[key] = (value, ENTRY_BYTES + size)
        self._used_bytes += ENTRY_BYTES + size
        while self._used_bytes > self._limit_bytes and len(self._entries) > FEWEST:
            self.drop(next(iter(self._entries)))
        return value

    def drop(self, key: K) -> None:
        if key in self._entries:
            self._used_bytes -= self._entries.pop(key)[1]

    def forget(self, unwanted: Callable[[K], bool]) -> None:
        for key in list(filter(unwanted, self._entries)):
            self.drop(key)
