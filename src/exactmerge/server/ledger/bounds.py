"""What every ledger holds its calls to. The limits are etcd's, so that what works on SQLite works on a cluster."""

from collections import Counter

from exactmerge.errors import Refused
from exactmerge.rounds.state.ledger import MOST_OPERATIONS, Delete, NotWritten, Put, Transaction, Write

CALL_DEADLINE_S = 5.0
MOST_BYTES = 1_500_000  # Of one transaction's keys and values. etcd takes 1.5 MiB, framing included.


def check_transaction(transaction: Transaction) -> None:
    guards, writes = transaction.guards, transaction.writes
    if max(len(guards), len(writes)) > MOST_OPERATIONS:
        raise Refused(f"a ledger transaction takes at most {MOST_OPERATIONS} guards and as many writes", "too_large")
    keys = [guard.prefix if isinstance(guard, NotWritten) else guard.key for guard in guards]
    keys += [write.key for write in writes]
    values = sum(len(write.value) for write in writes if isinstance(write, Put))
    # A prefix is sent twice, as the two ends of a range.
    if 2 * len("".join(keys).encode()) + values > MOST_BYTES:
        raise Refused(f"a ledger transaction takes at most {MOST_BYTES} bytes", "too_large")
    puts = Counter(write.key for write in writes if isinstance(write, Put))
    for write in writes:
        if (covered := _other_put(write, puts)) is not None:
            raise Refused(f"two writes of one ledger transaction overlap: {write.key!r} and {covered!r}")


def _other_put(write: Write, puts: Counter[str]) -> str | None:
    """A key that this write touches, and that another puts."""
    if isinstance(write, Delete) and write.prefix:
        return next((key for key in puts if key.startswith(write.key)), None)
    return write.key if puts[write.key] > isinstance(write, Put) else None


def prefix_end(prefix: bytes) -> bytes:
    """The end of the range of keys that start with a prefix. UTF-8 has no byte 0xff."""
    return prefix + b"\xff"
