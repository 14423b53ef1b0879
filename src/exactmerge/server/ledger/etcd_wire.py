"""etcd's JSON gateway, as messages: bytes are base64, 64-bit numbers are strings, and zero values are left out."""

from collections.abc import Sequence
from typing import Any

from msgspec import Struct, field

from exactmerge.rounds.state.ledger import Change, Delete, Guard, Is, Put, Reached, Transaction, Write
from exactmerge.server.ledger.bounds import prefix_end

ROOT = b"/exactmerge/"
END = prefix_end(ROOT)

Request = dict[str, Any]


class Header(Struct):
    revision: int = 0
    raft_term: int = 0
    member_id: int = 0
    cluster_id: int = 0


class Reply(Struct):
    header: Header = field(default_factory=Header)


class Failure(Struct):
    message: str = ""


class Entry(Struct):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0

    def change(self, deleted: bool = False) -> Change:
        return Change(
            self.key.removeprefix(ROOT).decode(errors="replace"), None if deleted else self.value, self.mod_revision
        )


class Page(Reply):
    kvs: list[Entry] = field(default_factory=list)
    more: bool = False


class Status(Reply):
    db_bytes: int = field(default=0, name="dbSize")
    is_learner: bool = field(default=False, name="isLearner")
    errors: list[str] = field(default_factory=list)
    leader: int = 0
    term: int = field(default=0, name="raftTerm")
    index: int = field(default=0, name="raftIndex")


class Outcome(Reply):
    succeeded: bool = False


class Read(Struct):
    page: Page = field(name="response_range")


class Excerpt(Outcome):
    responses: list[Read] = field(default_factory=list)


class Lease(Reply):
    id: int = field(default=0, name="ID")
    ttl_s: int = field(default=0, name="TTL")


class Renewal(Struct):
    """Renewing is a streaming call, so a failure can come inside a reply with status 200."""

    result: Lease | None = None
    error: Failure = field(default_factory=Failure)


class Event(Struct):
    kv: Entry
    type: str = "PUT"


class Watched(Reply):
    events: list[Event] = field(default_factory=list)
    canceled: bool = False
    compact_revision: int = 0
    cancel_reason: str = ""


class WatchLine(Struct):
    result: Watched | None = None
    error: Failure = field(default_factory=Failure)


def transaction_request(transaction: Transaction) -> Request:
    # Without a write, etcd would judge the guards by a read, which a member that was paused can serve stale.
    writes = transaction.writes or (Delete("\0"),)
    return {"compare": [_compare(guard) for guard in transaction.guards], "success": [_write(w) for w in writes]}


def page_request(start: bytes, revision: int, limit: int, end: bytes = END) -> Request:
    return {"key": start, "range_end": end, "revision": str(revision), "limit": limit}


def excerpt_request(revision: int, prefixes: Sequence[str], guards: Sequence[Guard]) -> Request:
    reads = [{"request_range": _keys(prefix, prefix=True) | {"revision": str(revision)}} for prefix in prefixes]
    return {"compare": [_compare(guard) for guard in guards], "success": reads}


def watch_request(start_revision: int) -> Request:
    """Without fragments: etcd's time to cut one grows as the square of its events. See journal/overload.md."""
    return {"create_request": _keys("", prefix=True) | {"start_revision": str(start_revision)}}


def _keys(key: str, prefix: bool = False) -> Request:
    start = ROOT + key.encode()
    return {"key": start, "range_end": prefix_end(start)} if prefix else {"key": start}


def _compare(guard: Guard) -> Request:
    if isinstance(guard, Is):
        return _keys(guard.key) | {"target": "MOD", "result": "EQUAL", "mod_revision": str(guard.revision)}
    if isinstance(guard, Reached):
        return _keys(guard.key) | {"target": "MOD", "result": "GREATER", "mod_revision": str(guard.revision - 1)}
    return _keys(guard.prefix, prefix=True) | {"target": "MOD", "result": "LESS", "mod_revision": str(guard.after + 1)}


def _write(write: Write) -> Request:
    if isinstance(write, Put):
        return {"request_put": _keys(write.key) | {"value": write.value, "lease": str(write.lease)}}
    return {"request_delete_range": _keys(write.key, write.prefix)}
