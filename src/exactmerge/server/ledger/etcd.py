"""The ledger of a cluster: etcd, with failover between its members.

A member that is paused or cut off gives no error, only silence, and so does one that is merely busy. A call that
has waited a while therefore probes its member, and goes on waiting only if the member answers and has a leader.
A member whose disk hangs passes that probe, so one that lets a call run out of time is left too.
"""

import asyncio
import random
import ssl
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Sequence
from contextlib import aclosing, asynccontextmanager
from dataclasses import dataclass
from functools import partial
from operator import attrgetter
from typing import Any, TypeVar

from exactmerge.errors import Unavailable
from exactmerge.formats.api import LedgerMember
from exactmerge.rounds.state.ledger import Change, Guard, Snapshot, Transaction
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger import supervisors
from exactmerge.server.ledger.bounds import CALL_DEADLINE_S, check_transaction
from exactmerge.server.ledger.etcd_gateway import CallFailed, Gateway
from exactmerge.server.ledger.etcd_pages import Patience, last_key, walk

PROBE: wire.Request = {"key": wire.ROOT, "serializable": True}
PROBE_AFTER_S = 0.4
PROBE_TRIES = 4  # The event loop may stall for a whole timeout, but hardly for several in a row.
PROBE_TRY_S = 0.3
RETRY_PAUSE_S = 0.05
STUCK_PROBES = 5  # How often a member may be found ahead of its own silent watch
MOST_CALLS = 64
RANGES_AT_ONCE = 6

T = TypeVar("T")


@dataclass
class _Member:
    url: str
    probe: asyncio.Task[wire.Header] | None = None
    failed_s: float = 0.0


class _Stuck(Exception):
    """The member is well, but a watch's connection to it is not."""


class EtcdLedger:
    def __init__(self, urls: Sequence[str], tls: ssl.SSLContext | None) -> None:
        self._members: list[_Member] = []
        self.use(urls, urls)
        self._gateway = Gateway(tls)
        self._slots = asyncio.Semaphore(MOST_CALLS)
        self._term = 0
        self._doubts_term = False  # since a failure, which may have come with an election
        self._late_renewals: set[asyncio.Task[wire.Lease | None]] = set()
        self._asking: asyncio.Task[list[LedgerMember]] | None = None
        self._source: _Member | None = None  # of the last snapshot or excerpt, and of the watch that follows it
        self._read_at = 0  # its revision
        self._last_failure = "no member answered"

    def use(self, members: Sequence[str], hosts: Sequence[str]) -> None:
        """The client URLs to call, and those at which `members` asks. Any thread may say so."""
        known = {member.url: member for member in self._members if member.url in members}
        # The order is random so that nodes spread over the members, also after one fails.
        new = [_Member(url) for url in random.sample(list(members), len(members)) if url not in known]
        self._members, self._hosts = [*known.values(), *new], hosts

    async def commit(self, transaction: Transaction) -> int | None:
        check_transaction(transaction)
        request = wire.transaction_request(transaction)
        try:
            outcome = await self._call("kv/txn", request, wire.Outcome, _never_proposed)
        except CallFailed as failure:
            if "requested lease not found" in failure.reason:
                return None
            raise
        return outcome.header.revision if outcome.succeeded else None

    async def snapshot(self) -> Snapshot:
        """All of it is from one member, since two may not agree."""
        source, reply = await self._call_any("kv/range", {"key": wire.ROOT}, wire.Reply, lambda _: True)
        try:
            snapshot = await self._read_all(source, reply.header.revision)
        except CallFailed as failure:
            self._failed(source, failure)
            raise
        self._source, self._read_at = source, snapshot.revision
        return snapshot

    async def _read_all(self, source: _Member, revision: int) -> Snapshot:
        """A watch brings the earlier pages up to date. While it lasts, they are all of one process's history too."""
        entries, changes, patience = list[Change](), list[Change](), Patience()
        is_long = asyncio.Event()

        def latest() -> int:
            return changes[-1].revision if changes else revision

        async def follow() -> None:
            await is_long.wait()
            async with aclosing(self._changes(source, revision, needs_leader=False)) as batches:
                async for batch in batches:
                    changes.extend(batch)

        async def step(start: bytes, end: bytes, limit: int) -> bytes | None:
            def call() -> Awaitable[wire.Page]:
                request = wire.page_request(start, latest(), limit, end) | {"serializable": True}
                return self._gateway.call(source.url, "kv/range", request, wire.Page, needs_leader=False)

            page = await patience.read(source.url, call)
            entries.extend(entry.change() for entry in page.kvs)
            if page.more:
                is_long.set()
            return last_key(page)

        following, reading = asyncio.create_task(follow()), asyncio.create_task(walk(step, RANGES_AT_ONCE))
        try:
            for task in (await asyncio.wait([following, reading], return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            await _cancel(following, reading)
        changed = {change.key: change for change in changes}
        entries = [entry for entry in entries if entry.key not in changed]
        entries += (change for change in changed.values() if change.value is not None)
        return Snapshot(latest(), sorted(entries, key=attrgetter("key")))

    async def excerpt(self, revision: int, prefixes: Sequence[str], guards: Sequence[Guard]) -> list[Change] | None:
        request = wire.excerpt_request(revision, prefixes, guards)
        try:
            member, found = await self._call_any("kv/txn", request, wire.Excerpt, _may_have_revision)
        except CallFailed:
            return None
        self._source, self._read_at = member, revision
        return [entry.change() for read in found.responses for entry in read.page.kvs] if found.succeeded else None

    async def watch(self, after: int) -> AsyncGenerator[list[Change], None]:
        """Stays on one member: the one that gave the snapshot or the excerpt which it follows, if any.

        After any break the caller reads one of those again, and so notices a restored ledger.
        """
        member = self._source = self._source if self._source and after == self._read_at else self._member()
        ahead: list[int] = []

        def check_progress(header: wire.Header) -> None:
            if header.revision > max(after, checked):
                ahead.append(header.revision)
            if len(ahead) >= STUCK_PROBES:
                raise _Stuck

        checked = after
        while True:
            try:
                async with aclosing(self._changes(member, after)) as batches:
                    while True:
                        ahead.clear()
                        if changes := await self._while_well(member, anext(batches), check_progress):
                            after = changes[-1].revision
                            yield changes
            except _Stuck:
                # Or the writes were to keys outside the ledger's. Either way a new connection settles it.
                checked = ahead[0]
            except CallFailed as failure:
                self._failed(member, failure)
                raise

    async def grant(self, ttl_s: int) -> int:
        # A repeated grant leaves a lease without keys, which expires.
        return (await self._call("lease/grant", {"TTL": ttl_s}, wire.Lease, lambda _: True)).id

    async def renew(self, lease: int) -> int | None:
        """A lease is too short to wait for a probe, so a slow try is raced by one on the next member.

        The losers are left to end. On a full link, opening their connections again can take longer than a lease.
        """
        members = sorted(self._members, key=lambda member: member.failed_s)
        tries: list[asyncio.Task[wire.Lease | None]] = []
        pending: set[asyncio.Task[wire.Lease | None]] = set()
        try:
            async with self._deadline():
                while True:
                    tries.append(asyncio.create_task(self._try_renewal(members[len(tries) % len(members)], lease)))
                    done, pending = await asyncio.wait(
                        pending | {tries[-1]}, timeout=PROBE_AFTER_S, return_when=asyncio.FIRST_COMPLETED
                    )
                    for renewed in filter(None, [task.result() for task in done]):
                        if tries[0] in pending:
                            members[0].failed_s = time.monotonic()
                        for loser in pending:
                            tries.remove(loser)
                            self._see_out(loser)
                        return renewed.header.revision if renewed.ttl_s > 0 else None
        finally:
            await _cancel(*tries)

    def _see_out(self, renewal: asyncio.Task[wire.Lease | None]) -> None:
        self._late_renewals.add(renewal)
        renewal.add_done_callback(self._late_renewals.discard)
        asyncio.get_running_loop().call_later(CALL_DEADLINE_S, renewal.cancel)

    async def compact(self, revision: int) -> None:
        """Each member compacts its own history."""

    async def members(self) -> list[LedgerMember]:
        """Anyone may ask for the metrics, so callers share one round of questions."""
        if self._asking is None or self._asking.done():
            self._asking = asyncio.create_task(supervisors.members(self._gateway, self._hosts))
        return await asyncio.shield(self._asking)

    def suspect(self) -> None:
        (self._source or self._member()).failed_s = time.monotonic()

    async def close(self) -> None:
        await _cancel(*filter(None, [self._asking, *self._late_renewals, *(member.probe for member in self._members)]))
        await self._gateway.close()

    def _member(self) -> _Member:
        return min(self._members, key=lambda member: member.failed_s)

    def _failed(self, member: _Member, failure: CallFailed) -> None:
        member.failed_s = time.monotonic()
        self._last_failure, self._doubts_term = str(failure), True

    @asynccontextmanager
    async def _deadline(self) -> AsyncIterator[asyncio.Timeout]:
        started_s = time.monotonic()
        try:
            async with asyncio.timeout(CALL_DEADLINE_S) as deadline:
                yield deadline
        except TimeoutError:
            recent = any(member.failed_s > started_s for member in self._members)
            cause = f" ({self._last_failure})" if recent else ""
            raise Unavailable(f"the ledger did not answer in {CALL_DEADLINE_S:g} s{cause}", "no_quorum") from None

    async def _call(self, path: str, request: wire.Request, reply: type[T], retry: Callable[[CallFailed], bool]) -> T:
        return (await self._call_any(path, request, reply, retry))[1]

    async def _call_any(
        self, path: str, request: wire.Request, reply: type[T], retry: Callable[[CallFailed], bool]
    ) -> tuple[_Member, T]:
        """The answer, and who gave it."""
        started_s = time.monotonic()
        async with self._deadline() as deadline, self._slots:
            while True:
                member = self._member()
                check = partial(_check_term, member, self._term, self._probing(member) if self._doubts_term else None)
                call = self._gateway.call(member.url, path, request, reply)
                try:
                    answer = await self._while_well(member, call, check)
                except CallFailed as failure:
                    self._failed(member, failure)
                    if not retry(failure):
                        raise
                    await asyncio.sleep(RETRY_PAUSE_S)
                except asyncio.CancelledError:
                    if deadline.expired():
                        if member.failed_s < started_s:  # Otherwise it has said why, and time ran out in a repeat.
                            self._last_failure = f"the member at {member.url} kept the call waiting"
                        member.failed_s = time.monotonic()
                    raise
                else:
                    assert isinstance(answer, wire.Reply)
                    self._term = answer.header.raft_term
                    return member, answer

    async def _while_well(self, member: _Member, call: Awaitable[T], check: Callable[[wire.Header], None]) -> T:
        answer = asyncio.ensure_future(call)
        try:
            while not (await asyncio.wait([answer], timeout=PROBE_AFTER_S))[0]:
                probe = self._probing(member)
                await asyncio.wait([answer, probe], return_when=asyncio.FIRST_COMPLETED)
                if probe.cancelled():
                    raise Unavailable("the ledger is closed")
                if not answer.done():
                    check(probe.result())
            return answer.result()
        finally:
            await _cancel(answer)

    def _probing(self, member: _Member) -> asyncio.Task[wire.Header]:
        if member.probe is None or member.probe.done():
            member.probe = asyncio.create_task(self._probe(member))
            member.probe.add_done_callback(lambda probe: probe.cancelled() or probe.exception())
        return member.probe

    async def _probe(self, member: _Member) -> wire.Header:
        answer = asyncio.create_task(self._gateway.call(member.url, "kv/range", PROBE, wire.Reply))
        try:
            for _ in range(PROBE_TRIES):
                if (await asyncio.wait([answer], timeout=PROBE_TRY_S))[0]:
                    self._term, self._doubts_term = answer.result().header.raft_term, False
                    return answer.result().header
            raise CallFailed(member.url, "it does not answer")
        except CallFailed as failure:
            # The probe may never have been sent, but the call that waits on it was.
            raise CallFailed(member.url, "it stopped serving during the call") from failure
        finally:
            await _cancel(answer)

    async def _try_renewal(self, member: _Member, lease: int) -> wire.Lease | None:
        try:
            renewal = await self._gateway.call(member.url, "lease/keepalive", {"ID": str(lease)}, wire.Renewal)
            if renewal.result is None:
                raise CallFailed(member.url, renewal.error.message)
        except CallFailed as failure:
            self._failed(member, failure)
            await asyncio.sleep(RETRY_PAUSE_S)
            return None
        self._term = max(self._term, renewal.result.header.raft_term)
        return renewal.result

    async def _changes(
        self, member: _Member, after: int, needs_leader: bool = True
    ) -> AsyncGenerator[list[Change], None]:
        # A watch that starts exactly at the compacted revision silently lacks that revision's deletions in some
        # releases. Starting one revision early turns that case into an error.
        request = wire.watch_request(max(after, 1))
        async with aclosing(self._gateway.stream(member.url, "watch", request, wire.WatchLine, needs_leader)) as stream:
            async for lines in stream:
                messages: list[list[Change]] = []
                for line in lines:
                    if line.result is None:
                        raise CallFailed(member.url, line.error.message)
                    if line.result.compact_revision:
                        raise _compacted(after)
                    if line.result.canceled:
                        raise CallFailed(member.url, f"it cancelled the watch: {line.result.cancel_reason}")
                    changes = (event.kv.change(event.type == "DELETE") for event in line.result.events)
                    if news := [change for change in changes if change.revision > after]:
                        messages.append(news)
                if not _is_unbroken(after, messages):
                    await self._check_kept(member, after)
                after = messages[-1][-1].revision if messages else after
                yield [change for changes in messages for change in changes]

    async def _check_kept(self, member: _Member, revision: int) -> None:
        """Before 3.4.31 and 3.5.13, etcd skips what was compacted while a watch was behind, and does not say so."""
        request = {"key": wire.ROOT, "revision": str(max(revision, 1)), "serializable": True}
        try:
            await self._gateway.call(member.url, "kv/range", request, wire.Reply, needs_leader=False)
        except CallFailed as failure:
            if _not_compacted(failure):
                raise
            raise _compacted(revision) from None


def _check_term(member: _Member, term: int, first: asyncio.Task[wire.Header] | None, header: wire.Header) -> None:
    """A request that was on its way to the old leader is dropped, and etcd says so only after 7 s.

    `term` is the last that was known. A `first` probe, which left with the request, knows better.
    """
    if first and first.done() and not first.cancelled() and not first.exception():
        term = first.result().raft_term
    if 0 < term < header.raft_term:
        raise CallFailed(member.url, "its leader changed during the call")


def _compacted(revision: int) -> Unavailable:
    return Unavailable(f"the ledger's history after revision {revision} is compacted")


def _is_unbroken(after: int, messages: Sequence[Sequence[Change]]) -> bool:
    """A watch that keeps up gets each revision as a message of its own."""
    return all(change.revision == after + n for n, changes in enumerate(messages, 1) for change in changes)


def _never_proposed(failure: CallFailed) -> bool:
    return not failure.may_have_landed


def _not_compacted(failure: CallFailed) -> bool:
    return "has been compacted" not in failure.reason


def _may_have_revision(failure: CallFailed) -> bool:
    return _not_compacted(failure) and "is a future revision" not in failure.reason


async def _cancel(*tasks: asyncio.Future[Any]) -> None:
    unfinished = [task for task in tasks if task.cancel()]
    if unfinished:
        await asyncio.gather(*unfinished, return_exceptions=True)
