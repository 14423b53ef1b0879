"""Whether a member's copy of the ledger's keys is the true one. A newcomer has only the leader's word for it."""

import hashlib
from collections.abc import Awaitable, Mapping
from enum import Enum, auto
from typing import NamedTuple

import msgspec

from exactmerge.deploy.member.calls import SLOW_CALL_S, Calls, answers_of
from exactmerge.rounds.state.checksums import DamagedFact, opened
from exactmerge.rounds.state.ledger import Change
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd_gateway import CallFailed
from exactmerge.server.ledger.etcd_pages import Patience, last_key, walk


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


async def read_copies(calls: Calls, own: str, others: Mapping[int, str], votes: bool) -> tuple[Copy, dict[int, Copy]]:
    """This member's copy, and those of the others that answer to the end. The arguments are their URLs.

    All are read in step, each page at a revision that this member has just reached, so their digests can be compared.
    It reads the keys themselves, since the gateway of older releases cannot reach etcd's hash of them.
    """
    copies, patience = dict.fromkeys((own, *others.values()), Copy(b"")), Patience()

    def ask(url: str, request: wire.Request) -> Awaitable[wire.Page]:
        request = request | {"serializable": url == own and not votes}
        return patience.read(url, lambda: calls.call(url, "kv/range", request, wire.Page, SLOW_CALL_S))

    async def step(start: bytes, end: bytes, limit: int) -> bytes | None:
        request = wire.page_request(start, (await ask(own, {"key": wire.ROOT})).header.revision, limit, end)
        pages = await answers_of(copies, lambda url: ask(url, request))
        if own not in pages:
            raise CallFailed(own, "it did not give a page of its keys")
        last = min(filter(None, map(last_key, pages.values())), default=None)
        for url in copies.keys() - pages.keys():
            del copies[url]
        judged: dict[bytes, bool] = {}
        for url, page in pages.items():
            entries = [entry for entry in page.kvs if last is None or entry.key <= last]
            if (digest := hashlib.sha256(msgspec.msgpack.encode(entries)).digest()) not in judged:
                judged[digest] = all(is_whole(entry.change()) for entry in entries)
            copies[url] = Copy(hashlib.sha256(copies[url].digest + digest).digest(), copies[url].whole & judged[digest])
        return last

    await walk(step, ranges_at_once=1)
    return copies[own], {member: copies[url] for member, url in others.items() if url in copies}
