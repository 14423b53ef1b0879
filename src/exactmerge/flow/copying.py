"""Which of the copies that blobs lack a node should make now, and how many at once."""

from collections.abc import Callable, Hashable, Iterable, Mapping
from enum import Enum, auto
from typing import Generic, NamedTuple, TypeVar

from exactmerge.flow.constants import (
    BUSY_COPIES,
    COPIES_AT_ONCE,
    COPY_RETRY_S,
    DEADLINE_S,
    FEW_DUE,
    LOST_S,
    RETURN_S,
    YIELD_S,
)

K = TypeVar("K", bound=Hashable)


class Priority(Enum):
    LATER = auto()
    BACKGROUND = auto()  # The node at the other end may say that it has no room.
    FOREGROUND = auto()


class Shortfall(NamedTuple):
    """Of a blob that lacks a copy."""

    reachable: int
    quorum: int
    holder_is_down: bool = False
    holder_just_left: bool = False  # and may be back in a moment
    is_draining: bool = False  # one of its holders, or on a disk that has failed
    is_merging: bool = False  # its round, so a publish is near
    is_upload: bool = False
    can_be_copied: bool = True  # as far as the ledger tells
    is_folding: bool = False  # its round's version

    @property
    def is_a_versions_input(self) -> bool:
        """A published version is lost with it, until its fold ends."""
        return self.is_upload and self.is_folding

    @property
    def holds_up_a_publish(self) -> bool:
        """A result that has lost a copy for good. One whose holder is only down is still durable."""
        return self.is_merging and not (self.is_upload or self.holder_is_down) and self.reachable < self.quorum

    @property
    def order(self) -> tuple[int, ...]:
        """A drained node's blobs go before new uploads, of which there may always be more."""
        safety = min(self.reachable, self.quorum)
        waits = not self.is_a_versions_input, not self.is_draining
        return not self.holds_up_a_publish, safety, *waits, self.reachable, self.is_upload


def copies_at_once(short: Shortfall, is_busy: bool) -> int:
    """A third of the nodes leave many copies to make, just as their matrices must be summed again."""
    return COPIES_AT_ONCE if short.holds_up_a_publish or short.is_draining or not is_busy else BUSY_COPIES


class CopyPlan(Generic[K]):
    def __init__(self) -> None:
        self._short_since: dict[K, float] = {}
        self._due_since: dict[K, float] = {}
        self._retry_at: dict[K, float] = {}
        self._yield_until = 0.0
        self._absent_since: dict[str, float] = {}
        self.lost: set[str] = set()  # nodes that have been absent for so long that copies do not wait for their zones

    @property
    def is_empty(self) -> bool:
        return not self._short_since

    def note_absent(self, now: float, nodes: Iterable[str]) -> None:
        """These are all the members that take no copies just now."""
        self._absent_since = {node: self._absent_since.get(node, now) for node in nodes}
        lost = {node for node, since in self._absent_since.items() if now - since >= LOST_S}
        if lost - self.lost:  # Copies that had no taker until now are not late, and need no stand-ins yet.
            self._due_since.clear()
        self.lost = lost

    def priority(self, now: float, blob: K, short: Shortfall, has_room: bool) -> Priority:
        """An admin waits for the copies of a node that is being drained, so they do not wait for room.

        Nor do those of a published version's inputs.
        """
        short_for_s = now - self._short_since.get(blob, now)
        if (
            short.reachable < short.quorum
            or short.is_draining
            or short.is_a_versions_input
            or short_for_s >= DEADLINE_S
        ):
            return Priority.FOREGROUND
        is_calm = has_room and now >= self._yield_until and not short.is_merging
        may_return = short.holder_is_down and short_for_s < RETURN_S
        return Priority.BACKGROUND if is_calm and not may_return else Priority.LATER

    def due(
        self, now: float, shorts: Mapping[K, Shortfall], has_room: bool, nodes: int, is_among: Callable[[K, int], bool]
    ) -> list[K]:
        """The most urgent first. `is_among` says whether this node is among the first so many to copy a blob."""
        self._short_since = {blob: self._short_since.get(blob, now) for blob in shorts}
        self._retry_at = {blob: at for blob, at in self._retry_at.items() if at > now}
        self._due_since = {
            blob: self._due_since.get(blob, now)
            for blob, short in shorts.items()
            if not short.holder_just_left and self.priority(now, blob, short, has_room) is not Priority.LATER
        }
        mine, place = [], 0
        for blob in sorted(self._due_since, key=lambda blob: shorts[blob].order):
            # While much is due, a copy is late because its node is busy, and not because that has failed.
            depth = 1 + int((now - self._due_since[blob]) / RETURN_S) if place < FEW_DUE * nodes else 1
            place += shorts[blob].can_be_copied
            if blob not in self._retry_at and is_among(blob, depth):
                mine.append(blob)
        return mine

    def failed(self, now: float, blob: K, source_is_busy: bool) -> None:
        self._retry_at[blob] = now + COPY_RETRY_S
        if source_is_busy:  # A node that has ended its share of a rush must not load those that have not.
            self._yield_until = now + YIELD_S
