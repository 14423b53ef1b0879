"""Group commit: transactions that have nothing to do with each other go to the ledger as one."""

from operator import attrgetter

from exactmerge.rounds.state.ledger import MOST_OPERATIONS, Guard, NotWritten, Put, Transaction, Write

OPERATIONS = MOST_OPERATIONS - 2  # The lineage takes two guards and a write.
VALUES_SIZE = 256 << 10  # of one group, far under the ledger's limit


class Group:
    """No member writes a key that another reads or writes, so the group does what they would do in any order.

    If any member's guard fails, nothing is written.
    """

    def __init__(self) -> None:
        self._guards: dict[Guard, None] = {}
        self._writes: dict[str, Write] = {}
        self._read: set[str] = set()
        self._prefixes: tuple[str, ...] = ()
        self._size = 0

    def add(self, transaction: Transaction) -> bool:
        """Whether it could join."""
        guards = [guard for guard in transaction.guards if guard not in self._guards]
        puts = {write.key: write for write in transaction.writes if isinstance(write, Put)}
        size = self._size + sum(len(put.value) for put in puts.values())
        operations = max(len(self._guards) + len(guards), len(self._writes) + len(puts))
        if len(puts) < len(transaction.writes) or operations > OPERATIONS or size > VALUES_SIZE:
            return False
        read = {guard.key for guard in transaction.guards if not isinstance(guard, NotWritten)}
        prefixes = tuple(guard.prefix for guard in transaction.guards if isinstance(guard, NotWritten))
        if any(key in self._writes or key in self._read or key.startswith(self._prefixes) for key in puts):
            return False
        if any(key in read or key.startswith(prefixes) for key in self._writes):
            return False
        self._guards |= dict.fromkeys(guards)
        self._writes |= puts
        self._read |= read
        self._prefixes, self._size = tuple({*self._prefixes, *prefixes}), size
        return True

    @property
    def transaction(self) -> Transaction:
        """In the order of the keys, which is the one that a snapshot gives to the facts of one revision."""
        return Transaction(tuple(self._guards), tuple(sorted(self._writes.values(), key=attrgetter("key"))))
