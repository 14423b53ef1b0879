"""What the round rules need from a ledger. etcd and SQLite both pass one contract test of it.

Every change has a revision, and revisions only grow. A call that fails or times out raises `Unavailable`:
a write may have landed all the same.
"""

from collections.abc import AsyncGenerator, Iterable, Sequence
from dataclasses import dataclass
from typing import Protocol

from msgspec import Struct

from exactmerge.formats.api import LedgerMember

MOST_OPERATIONS = 128  # etcd's limit on the guards, and on the writes, of one transaction


class Is(Struct, frozen=True, gc=False):
    """The key was last written at exactly this revision. Revision 0 means that the key is absent."""

    key: str
    revision: int


class Reached(Struct, frozen=True, gc=False):
    """The key exists, and was last written at this revision or a later one."""

    key: str
    revision: int


class NotWritten(Struct, frozen=True, gc=False):
    """No key that now exists under the prefix was written after this revision. Deletions go unnoticed."""

    prefix: str
    after: int


class Put(Struct, frozen=True, gc=False):
    key: str
    value: bytes
    lease: int = 0


class Delete(Struct, frozen=True, gc=False):
    key: str
    prefix: bool = False


Guard = Is | Reached | NotWritten
Write = Put | Delete


@dataclass(frozen=True, slots=True)
class Transaction:
    """All the writes happen, at one revision, if all the guards hold. The writes must not overlap."""

    guards: tuple[Guard, ...]
    writes: tuple[Write, ...]


def joined(parts: Iterable[Transaction | None]) -> Transaction | None:
    """As one, or None if they write nothing."""
    whole = list(filter(None, parts))
    guards = dict.fromkeys(guard for each in whole for guard in each.guards)
    writes = dict.fromkeys(write for each in whole for write in each.writes)
    return Transaction(tuple(guards), tuple(writes)) if writes else None


class Change(Struct, frozen=True, gc=False):
    key: str
    value: bytes | None  # None for a deletion
    revision: int


@dataclass(frozen=True, slots=True)
class Snapshot:
    revision: int
    entries: list[Change]


class Ledger(Protocol):
    async def commit(self, transaction: Transaction) -> int | None:
        """The ledger's revision once the writes are durable, or None if a guard failed and nothing was written.

        None is certain: a transaction that may have landed is never sent a second time.
        """

    async def snapshot(self) -> Snapshot:
        """Every key as of one revision. It may be stale, so the caller compares it with what it has seen."""

    async def excerpt(self, revision: int, prefixes: Sequence[str], guards: Sequence[Guard]) -> list[Change] | None:
        """The keys under these prefixes as of a past revision, from the member that a watch after it will use.

        None if that member does not have the revision, or if a guard fails there now.
        """

    def watch(self, after: int) -> AsyncGenerator[list[Change], None]:
        """Every later change, in order, in batches of whole revisions.

        It may lag without bound. It ends only by raising `Unavailable`, as when that history is compacted or
        replaced.
        """

    async def grant(self, ttl_s: int) -> int:
        """A new lease. Keys put under it are deleted once it has gone `ttl_s` without renewal."""

    async def renew(self, lease: int) -> int | None:
        """The ledger's revision, or None if the lease has expired."""

    async def compact(self, revision: int) -> None:
        """Forget the history before a revision. Repeating it is harmless. etcd does this by itself instead."""

    async def members(self) -> list[LedgerMember]:
        """For an operator: how each member is, with or without a quorum."""

    def suspect(self) -> None:
        """The member that gave the last snapshot seems stale, damaged or stuck, so later calls try another."""

    async def close(self) -> None: ...
