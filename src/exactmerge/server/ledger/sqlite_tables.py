"""The SQLite ledger's tables and statements. Every method blocks, and a connection belongs to one thread."""

import secrets
import sqlite3
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.rounds.state.ledger import Change, Guard, Is, Put, Reached, Snapshot, Transaction, Write
from exactmerge.server.ledger.bounds import prefix_end

FORMAT = 1
WATCH_BATCH_REVISIONS = 1000

SCHEMA = (
    "CREATE TABLE progress (revision INTEGER NOT NULL, compacted INTEGER NOT NULL)",
    "INSERT INTO progress VALUES (1, 0)",
    "CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL, lease INTEGER)",
    "CREATE INDEX leased ON entries (lease) WHERE lease IS NOT NULL",
    "CREATE TABLE history (revision INTEGER NOT NULL, key BLOB NOT NULL, value BLOB)",
    "CREATE INDEX in_order ON history (revision)",
    "CREATE TABLE leases (id INTEGER PRIMARY KEY, ttl_s INTEGER NOT NULL, renewed_s REAL NOT NULL)",
    f"PRAGMA user_version = {FORMAT}",
)

# Processes on one machine share the monotonic clock. A renewal far in its future was made before a reboot.
EXPIRED_LEASES = "SELECT id FROM leases WHERE abs(? - renewed_s) > ttl_s + ?"
# As one value, since sqlite3 lets go of the interpreter for each row and column. Rows are numbered as they are written.
CHANGES = """
    SELECT (SELECT compacted FROM progress), (SELECT revision FROM progress), group_concat(
        rowid || ' ' || revision || ' ' || hex(key) || ' ' || CASE WHEN value IS NULL THEN '-' ELSE hex(value) END
    ) FROM history WHERE revision BETWEEN ? AND ?
"""


class Tables:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection = sqlite3.connect(path, isolation_level=None)
        self._run = self._connection.execute

    def close(self) -> None:
        self._connection.close()

    def prepare(self) -> None:
        """Make this connection fit for writing, and the tables if the file is new. Needs the write lock."""
        found = self._run("PRAGMA user_version").fetchone()[0]
        if found not in (0, FORMAT):
            raise ExactMergeError(
                f"the ledger {self._path} has format {found} and this release reads format {FORMAT}; "
                "run the release of exactmerge that wrote it"
            )
        for setting in ("journal_mode = WAL", "synchronous = FULL", "fullfsync = ON", "journal_size_limit = 8388608"):
            self._run(f"PRAGMA {setting}").fetchall()
        if found == 0:
            with self.transaction("IMMEDIATE"):
                for statement in SCHEMA:
                    self._run(statement)

    @contextmanager
    def transaction(self, mode: str = "DEFERRED") -> Iterator[None]:
        self._run(f"BEGIN {mode}")
        with self._connection:
            yield

    def revision(self) -> int:
        return int(self._run("SELECT revision FROM progress").fetchone()[0])

    def snapshot(self) -> Snapshot:
        with self.transaction():
            rows = self._run("SELECT key, value, revision FROM entries ORDER BY key").fetchall()
            return Snapshot(self.revision(), [Change(key.decode(), value, revision) for key, value, revision in rows])

    def damage(self, table: str = "") -> str | None:
        """The first that SQLite finds in this table, or in the whole file."""
        try:
            found: str = self._run(f"PRAGMA integrity_check({table or 1})").fetchall()[0][0]
        except sqlite3.DatabaseError as error:
            return str(error)
        return None if found == "ok" else found.splitlines()[-1]

    def changes(self, after: int) -> list[Change]:
        compacted, newest, joined = self._run(CHANGES, (after + 1, after + WATCH_BATCH_REVISIONS)).fetchone()
        if after + 1 < compacted:
            raise Unavailable(f"the ledger's history before revision {compacted} is compacted")
        if newest < after:
            raise self.replaced()
        rows = sorted((row.split(" ") for row in joined.split(",")), key=lambda row: int(row[0])) if joined else ()
        return [
            Change(bytes.fromhex(key).decode(), None if value == "-" else bytes.fromhex(value), int(revision))
            for _, revision, key, value in rows
        ]

    def last_change(self, revision: int) -> Change | None:
        """Of that revision, unless it is compacted."""
        last = "SELECT key, value FROM history WHERE revision = ? ORDER BY rowid DESC LIMIT 1"
        row = self._run(last, (revision,)).fetchone()
        return Change(row[0].decode(), row[1], revision) if row else None

    def replaced(self) -> Unavailable:
        return Unavailable(f"the ledger {self._path} was replaced by another copy while it was in use")

    def expired_leases(self, grace_s: float = 0.0) -> list[int]:
        return [lease for (lease,) in self._run(EXPIRED_LEASES, (time.monotonic(), grace_s))]

    # The methods below run inside the writer's transaction.

    def commit(self, transaction: Transaction) -> int | None:
        leases = {write.lease for write in transaction.writes if isinstance(write, Put) and write.lease}
        if not all(map(self._holds, transaction.guards)) or not all(map(self._is_granted, leases)):
            return None
        revision = self.revision() + 1
        return self._record(
            revision, [change for write in transaction.writes for change in self._write(write, revision)]
        )

    def grant(self, ttl_s: int) -> int:
        lease = 1 + secrets.randbits(62)
        self._run("INSERT INTO leases VALUES (?, ?, ?)", (lease, ttl_s, time.monotonic()))
        return lease

    def renew(self, lease: int) -> int | None:
        renewed = self._run("UPDATE leases SET renewed_s = ? WHERE id = ?", (time.monotonic(), lease)).rowcount
        return self.revision() if renewed else None

    def expire(self, grace_s: float) -> None:
        for lease in self.expired_leases(grace_s):
            self._run("DELETE FROM leases WHERE id = ?", (lease,))
            self._record(self.revision() + 1, self._delete("lease = ?", lease))

    def compact(self, revision: int) -> bool:
        """False if the ledger has not reached that revision."""
        if revision > self.revision():
            return False
        self._run("DELETE FROM history WHERE revision < ?", (revision,))
        self._run("UPDATE progress SET compacted = max(compacted, ?)", (revision,))
        return True

    def _is_granted(self, lease: int) -> bool:
        return self._run("SELECT 1 FROM leases WHERE id = ?", (lease,)).fetchone() is not None

    def _holds(self, guard: Guard) -> bool:
        if isinstance(guard, Is | Reached):
            row = self._run("SELECT revision FROM entries WHERE key = ?", (guard.key.encode(),)).fetchone()
            written: int = row[0] if row else 0
            return written == guard.revision if isinstance(guard, Is) else written >= guard.revision
        start = guard.prefix.encode()
        later = self._run(
            "SELECT 1 FROM entries WHERE key >= ? AND key < ? AND revision > ? LIMIT 1",
            (start, prefix_end(start), guard.after),
        )
        return later.fetchone() is None

    def _write(self, write: Write, revision: int) -> list[tuple[bytes, bytes | None]]:
        key = write.key.encode()
        if isinstance(write, Put):
            self._run("REPLACE INTO entries VALUES (?, ?, ?, ?)", (key, write.value, revision, write.lease or None))
            return [(key, write.value)]
        return self._delete("key >= ? AND key < ?", key, prefix_end(key) if write.prefix else key + b"\0")

    def _delete(self, condition: str, *values: object) -> list[tuple[bytes, bytes | None]]:
        keys = self._run(f"SELECT key FROM entries WHERE {condition} ORDER BY key", values).fetchall()
        self._run(f"DELETE FROM entries WHERE {condition}", values)
        return [(key, None) for (key,) in keys]

    def _record(self, revision: int, changes: list[tuple[bytes, bytes | None]]) -> int:
        """As in etcd, writes that change nothing take no revision."""
        if not changes:
            return revision - 1
        self._connection.executemany("INSERT INTO history VALUES (?, ?, ?)", [(revision, *row) for row in changes])
        self._run("UPDATE progress SET revision = ?", (revision,))
        return revision
