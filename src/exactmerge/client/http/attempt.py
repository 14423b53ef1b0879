"""One try of one request at one node, and the watch that ends it when the node goes silent."""

import asyncio
import contextlib
import copy
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from types import SimpleNamespace
from typing import Any, Self, TypeVar

import aiohttp
import msgspec
from aiohttp.connector import Connection
from yarl import URL

from exactmerge import limits
from exactmerge.client.http.links import EXPECT_AGAIN_S, Links
from exactmerge.client.http.notices import listening
from exactmerge.client.http.outflow import Outflow
from exactmerge.errors import Damaged, ExactMergeError, Refused, Unavailable, quote
from exactmerge.flow.constants import LONGEST_NOTICE_S, LONGEST_RETURN_S
from exactmerge.formats.api import NODES_HEADER, WITNESS_HEADER, Problem
from exactmerge.formats.documents import decode
from exactmerge.formats.renewals import RENEWAL_HEADER
from exactmerge.formats.resumption import CHECKED_HEADER

T = TypeVar("T")

PROBLEM_BYTES = 1 << 16
UNCONNECTED = (aiohttp.ClientConnectorError, aiohttp.ClientHttpProxyError)
PENDING = "/v1/pending/"
# What a proxy answers while it has no node to talk to, is itself overloaded, or puts a challenge to a browser.
PASSING_STATUSES = frozenset({202, 408, 425, 429, *range(500, 600)})
# The longest that a slow request leaves its connection idle: usually, and once a proxy has given up on one.
PENDING_S, SHORT_PENDING_S = 10, 1
LONGEST_PAUSE_S = 8.0  # between probes
DOUBT_S = 0.5  # without an answer to a probe, after which other nodes may be asked about this one
STALL_S = 0.5  # A timer that is so late shows that this process has stood still, and an answer may lie unread.


class Unusable(ExactMergeError):
    """This address cannot serve the request, and will not on a retry. Another address may."""


class TurnedAway(Unusable):
    """The answer of a proxy or a firewall, and not of a node."""

    status = 0


class Postponed(Unavailable):
    """A node's own answer that it cannot serve the request now."""

    retry_after_s = 0.0
    down: tuple[str, ...] = ()
    checked_bytes = 0  # of an upload


def parse(data: bytes, kind: type[T]) -> T:
    try:
        return decode(data, kind, "the answer")
    except Refused as error:
        advice = "check that the URL is that of an exactmerge cluster"
        if _is_json(data):
            raise Unusable(f"{error}; {advice}") from error
        # A proxy that speaks HTTP/1.0 to a node takes the node's death for the end of its answer.
        if data.lstrip()[:1] in (b"", b"{", b"["):
            raise Unavailable(f"the answer was cut short; if that always happens, {advice}") from error
        raise TurnedAway(f"{error}; {advice}") from error


def _is_json(data: bytes) -> bool:
    try:
        decode(data, msgspec.Raw, "the answer")
    except Refused:
        return False
    return True


class Attempt:
    """A node may rightly be silent for a long time, so silence alone ends nothing.

    After `quiet_s` of it the node is asked on a second connection whether it lives, and has as long again to answer.
    One that lives may be silent for `hold_s` plus the idle limit. Without `probes`, the limit is `hold_s + quiet_s`.
    With `is_called_down` it is asked while bytes leave too, since socket buffers take them for seconds after a failure.
    With `may_move` it is left unasked, since a failing link can still carry a probe's few bytes.
    A load balancer gives the probe to any node, so there `is_called_down` is asked about the one that took the body.
    Silence ends no request while its body is still leaving the socket's buffers.

    A connection that is being made is its own probe. A second handshake could only slow a crowded node further.
    With `may_wait` the node can keep a request in its line. The silence that it then announces does not count.
    Such a request is taken to wait at a busy node for as long as probes are answered, even if it lapses.
    """

    def __init__(
        self, session: aiohttp.ClientSession, links: Links, url: str, quiet_s: float, hold_s: float, probes: bool
    ) -> None:
        self.url, self.link = url, links[url]
        self.advanced = False  # whether it got further than any attempt before it
        self.headers: dict[str, str] = {}  # of every request
        self.nodes_named: str | None = None
        self.renewal: str | None = None  # of the token
        self.witness = ""  # how far the node has seen the ledger
        self.date = ""  # of the last answer
        self.has_lapsed = False  # whether its request was silent for the longest time, though probes were answered
        self.is_called_down: Callable[[str | None], Awaitable[bool]] | None = None  # asks other nodes about this one
        self._taken_by: str | None = None  # the node behind a load balancer
        self._outflow: Outflow | None = None
        self._session, self._links = session, links
        self._first: Attempt | None = None  # that this one is a fork of
        self._quiet_s, self._hold_s, self._probes = quiet_s, hold_s, probes
        self._is_slow = hold_s > limits.IDLE_S
        self._longest_s = hold_s + (limits.IDLE_S if probes else quiet_s)
        self._loop = asyncio.get_running_loop()
        self._began_at = self._heard_at = self._drained_at = self._loop.time()
        self.may_move = False  # to another node, without loss
        self.should_stay = False  # whether the next attempt is best made at the same node
        self.may_wait = self.has_waited = False  # in a node's line
        self.held_at = 0.0  # when a probe last showed that a live node kept the request waiting, as long as it may
        self._is_uninvited = self._is_connecting = self._is_in_line = self._has_body = False
        self._connecting_s = 0.0  # that its last connection took, and so a probe's may
        self._timeout: asyncio.Timeout | None = None
        self._watchers: list[asyncio.TimerHandle | asyncio.Task[None]] = []  # All but the last are over.

    def fork(self) -> Self:
        """For a request beside this one's, whose progress counts as this one's."""
        other = copy.copy(self)
        other._first = self
        return other

    @property
    def silent_s(self) -> float:
        return self._loop.time() - self._heard_at

    def touch(self, advanced: bool = False) -> None:
        """Note that bytes have moved."""
        self._heard_at = self._loop.time()
        if advanced:
            (self._first or self).advanced = True

    def sending(self, advanced: bool) -> None:
        """The same, for bytes of the request's body."""
        self._is_uninvited = False
        self.touch(advanced)
        if self._is_in_line:
            self._is_in_line = False
            self._watch_after(self._quiet_s)

    def note_connection(self, connection: Connection) -> None:
        self._outflow = Outflow(connection.transport) if connection.transport and self._has_body else None

    def note_taken_by(self, url: str) -> None:
        self._taken_by = url

    def note_in_line(self, silence_s: int) -> None:
        now, silence_s = self._loop.time(), min(max(0, silence_s), LONGEST_NOTICE_S)
        if now < self._began_at + 2 * LONGEST_RETURN_S:  # No node keeps one for so long.
            self._heard_at = now + silence_s
            self._is_in_line = self.has_waited = True
            self._watch_after(silence_s + self._quiet_s)

    def note_connecting(self) -> None:
        self._is_connecting = True

    def note_connected(self) -> None:
        self._is_connecting, self._connecting_s = False, self._loop.time() - self._heard_at
        self.touch()

    def may_expect(self) -> bool:
        return self._links.invites(self.url, self._loop.time())

    def stop_expecting(self) -> None:
        self.link.uninviting_until = self._loop.time() + EXPECT_AGAIN_S

    def abandon(self) -> None:
        """End the request that is under way with a TimeoutError."""
        if self._timeout is not None and not self._timeout.expired():
            self._timeout.reschedule(0)

    @contextlib.asynccontextmanager
    async def request(
        self, method: str, path: str, headers: Mapping[str, str] | None = None, **options: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """A response that succeeded; any other raises its error. `path` is already percent-encoded."""
        self.touch()
        self._watchers = []
        self._watch_after(self._quiet_s if self._probes else self._longest_s)
        self._is_uninvited, self._is_connecting = options.get("expect100", False), False
        self._outflow, self._taken_by, self._has_body = None, None, "data" in options
        waits_in_line = self.may_wait and (self._is_uninvited or method == "GET")
        if waits_in_line or self._has_body:
            options["middlewares"] = (listening(self, waits_in_line),)
        url = URL(self.url + path, encoded=True)
        options.update(headers={**self.headers, **(headers or {})}, allow_redirects=False, **self.link.options)
        try:
            async with (
                asyncio.timeout(None) as self._timeout,
                self._session.request(method, url, trace_request_ctx=self, **options) as response,
            ):
                self.sending(advanced=False)
                if response.status >= 300:
                    self.link.is_impatient |= response.status == 504
                    raise await _error_in(response)
                self.nodes_named = response.headers.get(NODES_HEADER) or self.nodes_named
                self.renewal = response.headers.get(RENEWAL_HEADER) or self.renewal
                self.witness = response.headers.get(WITNESS_HEADER) or self.witness
                self.date = response.headers.get("Date", "")
                yield response
        finally:
            self._timeout, self._is_in_line = None, False
            self._watchers[-1].cancel()
            # Left to end by itself, one could open a closed client again.
            if tasks := [watcher for watcher in self._watchers if isinstance(watcher, asyncio.Task)]:
                await asyncio.gather(*tasks, return_exceptions=True)

    async def read(self, method: str, path: str, headers: Mapping[str, str] | None = None, **options: Any) -> bytes:
        """The answer's body. A slow request is followed by short ones for its answer, so no proxy sees it as idle."""
        if self._is_slow:
            wait_s = 0 if self.link.is_impatient else PENDING_S
            headers = {**(headers or {}), "Prefer": f"respond-async, wait={wait_s}"}
        while True:
            chunks = []
            async with self.request(method, path, headers, **options) as response:
                while chunk := await response.content.readany():
                    chunks.append(chunk)
                    self.touch()
            if response.status != 202:
                return b"".join(chunks)
            _, is_pending, job = response.headers.get("Location", "").rpartition(PENDING)  # It may be absolute.
            if not (self._is_slow and is_pending):
                raise _not_from_a_node(response)
            path = f"{PENDING}{job}?wait={SHORT_PENDING_S if self.link.is_impatient else PENDING_S}"
            method, headers, options = "GET", None, {}

    def _watch_after(self, seconds: float) -> None:
        """A task for each request would cost more than most requests do, so a timer comes first."""
        if self._watchers:
            self._watchers[-1].cancel()
        self._watchers.append(self._loop.call_later(seconds, self._start_watch, self._loop.time() + seconds))

    def _start_watch(self, due_at: float) -> None:
        self._watchers.append(self._loop.create_task(self._watch(due_at)))

    async def _watch(self, due_at: float) -> None:
        asked_at = due_at
        # The same sum as in the last pause, or rounding could leave a silence that is not over and has no time left.
        while (now := self._loop.time()) < self._lapses_at():
            if self._outflow:
                self._outflow.abort_if_hung_up()
            asked_at = now
            heard_at, silent_s = self._heard_at, asked_at - self._heard_at
            has_listened = asked_at < due_at + STALL_S
            is_silent = has_listened and silent_s > 0.9 * self._quiet_s
            if is_silent and self.may_move and not self._outflow:
                break
            is_sending = has_listened and self.is_called_down and not self._is_uninvited
            if self._probes and (is_silent or is_sending) and not await self._lives():
                due_at = asked_at + self._quiet_s + self._connecting_s
                stands_still = is_silent and heard_at == self._heard_at and not self._has_drained()
                if stands_still and self._loop.time() < due_at + STALL_S:
                    break
                await asyncio.sleep(asked_at + self._quiet_s - self._loop.time())
                continue
            is_suspect = is_silent and (self._taken_by or self._drained_at < asked_at)
            if is_suspect and self.is_called_down and await self.is_called_down(self._taken_by):
                break
            # Thousands wait together in a rush. At a fixed pace their probes would grow as the square of their number.
            pause_s = self._quiet_s if is_silent or not has_listened else self._quiet_s - silent_s
            pause_s = max(pause_s, min(silent_s / 3, LONGEST_PAUSE_S)) if self._probes else pause_s
            due_at = self._loop.time() + pause_s
            await asyncio.sleep(min(pause_s, self._lapses_at() - self._loop.time()))
        else:
            self.has_lapsed, first = True, self._first or self
            if self.may_wait and first.held_at >= asked_at:
                first.held_at = now
        self.abandon()

    def _has_drained(self) -> bool:
        """Whether any of the body has left since the last look."""
        if has_drained := self._outflow is not None and self._outflow.has_moved():
            self._drained_at = self._loop.time()
        return has_drained

    def _lapses_at(self) -> float:
        self._has_drained()
        return max(self._heard_at, self._drained_at) + self._longest_s

    async def _lives(self) -> bool:
        """An uninvited body may be queued, or behind a proxy that invites none. So the probe waits for one too."""
        if self._is_connecting:
            await asyncio.sleep(self._quiet_s)
            return not self._is_connecting
        expects = self._is_uninvited
        options: dict[str, Any] = {"data": b".", "expect100": True} if expects else {}
        doubting = self._loop.create_task(self._doubt())
        try:
            async with (
                asyncio.timeout(self._quiet_s + self._connecting_s),
                self._session.request(
                    "PUT" if expects else "GET",
                    f"{self.url}/live",
                    allow_redirects=False,
                    **self.link.options,
                    **options,
                ) as response,
            ):
                may_be_held = self.may_wait or self.silent_s < self._hold_s
                if response.status < 500 and may_be_held:  # A proxy with no node answers too.
                    (self._first or self).held_at = self._loop.time()
                return True
        except (aiohttp.ClientError, OSError) as error:
            if self._is_uninvited and isinstance(error, TimeoutError):
                self.stop_expecting()
            return False
        finally:
            doubting.cancel()
            await asyncio.gather(doubting, return_exceptions=True)

    async def _doubt(self) -> None:
        """While a probe waits. The cluster often knows that a node has failed before the probe's time is up."""
        pause_s = max(DOUBT_S, 2 * self._connecting_s)
        while self.is_called_down and not self._is_uninvited:  # An upload in a queue has no link to leave idle.
            await asyncio.sleep(pause_s)
            if await self.is_called_down(self.url):
                return self.abandon()
            pause_s *= 2


def connection_trace() -> aiohttp.TraceConfig:
    """For the session of attempts, which it tells when a request of theirs waits for a new connection."""

    async def begin(_: object, context: SimpleNamespace, __: object) -> None:
        if context.trace_request_ctx:
            context.trace_request_ctx.note_connecting()

    async def end(_: object, context: SimpleNamespace, __: object) -> None:
        if context.trace_request_ctx:
            context.trace_request_ctx.note_connected()

    trace = aiohttp.TraceConfig()
    trace.on_connection_create_start.append(begin)
    trace.on_connection_create_end.append(end)
    return trace


def _not_from_a_node(response: aiohttp.ClientResponse) -> ExactMergeError:
    """A proxy's own page says nothing of what the cluster did."""
    text = f"HTTP {response.status} {quote(response.reason or '', 60)} from something other than an exactmerge node"
    if response.status in PASSING_STATUSES:
        return Unavailable(text)
    refusal = TurnedAway(f"{text}; check the URL, and the limits and access rules of any proxy on the way")
    refusal.status = response.status
    return refusal


async def _error_in(response: aiohttp.ClientResponse) -> ExactMergeError:
    body = b""
    while len(body) < PROBLEM_BYTES and (chunk := await response.content.readany()):
        body += chunk
    try:
        problem = decode(body, Problem, "the error")
    except Refused:
        return _not_from_a_node(response)
    if problem.outcome == "refused":
        return Refused(problem.message, problem.code)
    if problem.outcome == "error":
        return (Unusable if response.status >= 500 else ExactMergeError)(problem.message, problem.code)
    if problem.code == Damaged.code:
        return Damaged(problem.message)
    error = Postponed(problem.message, problem.code)
    error.down = problem.down
    with contextlib.suppress(ValueError):
        error.retry_after_s = max(0.0, float(response.headers.get("Retry-After", 0)))
        error.checked_bytes = int(response.headers.get(CHECKED_HEADER, 0))
    return error
