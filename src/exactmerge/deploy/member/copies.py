"""Whether a member's copy of the ledger's keys is the true one. A newcomer has only the leader's word for it."""

import hashlib
from collections.abc import Mapping
from enum import Enum, auto
from typing import NamedTuple

import msgspec

from exactmerge.deploy.member.calls import SLOW_CALL_S, Calls
from exactmerge.rounds.state.checksums import DamagedFact, opened
from exactmerge.rounds.state.ledger import Change
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd import PAGE_KEYS


class Copy(NamedTuple):
    digest: bytes
    whole: bool = True  # whether every fact in it passes its own checksum


class Verdict(Enum):
    SOUND = auto()
    DAMAGED = auto()
    UNKNOWN = auto()


def better_than(mine: Copy, others: Mapping[int, Copy], voters: int) -> list[int]:
    """The ids of the other voters whose copies prove this one wrong."""
    copies = list(others.values())
    return [
        voter
        for voter, copy in others.items()
        if copy.whole > mine.whole or (copy != mine and copy.whole == mine.whole and copies.count(copy) > voters // 2)
    ]


def judge(mine: Copy, others: Mapping[int, Copy], voters: int, votes: bool) -> Verdict:
    """A learner is no witness for itself, and a copy that fails its checksums is none against one that passes."""
    if better_than(mine, others, voters):
        return Verdict.DAMAGED
    witnesses = voters - sum(copy.whole < mine.whole for copy in others.values())
    return Verdict.SOUND if list(others.values()).count(mine) + votes > witnesses // 2 else Verdict.UNKNOWN


def is_whole(fact: Change) -> bool:
    try:
        opened(fact)
    except DamagedFact:
        return False
    return True


async def read_copy(calls: Calls, url: str, revision: int, learner: bool = False) -> Copy:
    """Reads the keys themselves, since the gateway of older releases cannot reach etcd's hash of them."""
    digest, whole, start = hashlib.sha256(), True, wire.ROOT
    while True:
        request = wire.page_request(start, revision, PAGE_KEYS) | {"serializable": learner}
        page = await calls.call(url, "kv/range", request, wire.Page, SLOW_CALL_S / 6)
        for entry in page.kvs:
            digest.update(msgspec.msgpack.encode(entry))
            whole = whole and is_whole(entry.change())
        if not page.more:
            return Copy(digest.digest(), whole)
        start = page.kvs[-1].key + b"\0"
