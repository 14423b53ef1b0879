"""A checksum on each fact, over its key and its value. Neither etcd nor SQLite checks what it reads from its disk.

It is a CRC-32, written after the value in JSON's four kinds of white space. So the value is still JSON, and an
earlier release can read the cluster's format and ask to be upgraded. What those releases wrote has none, and stays
so until it is next written, since a fact's revision is part of its meaning. A flipped bit cannot pass a value with a
checksum off as one of those: it would no longer be JSON.
"""

import zlib
from itertools import product

from exactmerge.errors import Damaged, quote
from exactmerge.rounds.state.ledger import Change, Put, Transaction

DIGITS = b" \t\n\r"
CHECKSUM_BYTES = 16
_SPELLING = [bytes(digits) for digits in product(DIGITS, repeat=4)]  # of each byte


class DamagedFact(Damaged):
    """Its message names no model or site."""

    def __init__(self, key: str) -> None:
        super().__init__("the ledger holds a damaged fact")
        self.detail = f"its key is {quote(key)}"


def _checksum(key: str, value: bytes) -> bytes:
    a, b, c, d = zlib.crc32(b"%b\0%b" % (key.encode(), value)).to_bytes(4)
    return _SPELLING[a] + _SPELLING[b] + _SPELLING[c] + _SPELLING[d]


def with_checksums(transaction: Transaction) -> Transaction:
    writes = (
        Put(write.key, write.value + _checksum(write.key, write.value), write.lease)
        if isinstance(write, Put)
        else write
        for write in transaction.writes
    )
    return Transaction(transaction.guards, tuple(writes))


def opened(change: Change) -> Change:
    """The change as its writer made it."""
    if not change.value or change.value[-1] not in DIGITS:
        return change
    value, stored = change.value[:-CHECKSUM_BYTES], change.value[-CHECKSUM_BYTES:]
    if stored != _checksum(change.key, value):
        raise DamagedFact(change.key)
    return Change(change.key, value, change.revision)
