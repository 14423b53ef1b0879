"""Requests to a cluster, repeated at other nodes until one gives an answer that can be trusted."""

import asyncio
import contextlib
import logging
import os
import random
import secrets
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Self, TypeVar
from urllib.parse import quote, urlencode

import aiohttp

from exactmerge import limits
from exactmerge.client.http.addresses import Urls, parse_urls
from exactmerge.client.http.attempt import (
    DOUBT_S,
    PASSING_STATUSES,
    UNCONNECTED,
    Attempt,
    Postponed,
    TurnedAway,
    Unusable,
    connection_trace,
)
from exactmerge.client.http.attempt import parse as parse
from exactmerge.client.http.body import LOCAL_CODES, Body
from exactmerge.client.http.links import Connector, Links, tls_context
from exactmerge.client.http.nodes import Nodes
from exactmerge.client.http.renewals import Credential
from exactmerge.errors import ExactMergeError, Refused, Unavailable, clock_advice
from exactmerge.formats.api import NODES_HEADER, REPLACED_HEADER, REQUEST_HEADER, WITNESS_HEADER
from exactmerge.formats.documents import encode
from exactmerge.formats.presence import Announcer

T = TypeVar("T")
log = logging.getLogger(__name__)

PATIENCE_S = 30.0
BUSY_PATIENCE = 20  # A cluster that says it is busy is working through a rush, which is worth this many times the wait.
QUIET_S = 2.5
FIRST_BACKOFF_S, LONGEST_BACKOFF_S = 0.05, 2.0
MENTION_AFTER_S = 5.0
MOST_SKIPPED = 3  # of a balancer's turns, after a node that is full, behind or not ready
MOST_ASKED = 6  # other nodes at once, when one is silent
# Refusals that speak only of the present. They cannot tell whether an earlier attempt took effect, or still will.
INCONCLUSIVE = frozenset({"unauthorized", "forbidden", "moved", "not_found", "too_few_sites", "proxy"})
# A node gives these answers before it does anything. Not so `behind`: its view may lag behind its own write.
WITHOUT_EFFECT = frozenset({"busy", "not_ready", "locked"})
MOST_REPLACED = 200  # ids of ledgers, so that the header fits any proxy's buffer
JSON = {"Content-Type": "application/json"}


def route(*segments: object, **query: object) -> str:
    """A path under /v1/. Segments may be any text, and options that are None are left out."""
    path = "/v1/" + "/".join(quote(str(segment), safe="") for segment in segments)
    options = {name: value for name, value in query.items() if value is not None}
    return f"{path}?{urlencode(options)}" if options else path


def jittered(pause_s: float) -> float:
    """A long pause is a place in a node's line, and a site that came much earlier would be turned away again."""
    return pause_s - random.uniform(0.0, 0.8) * min(pause_s, LONGEST_BACKOFF_S)


def in_doubt(refusal: Refused) -> ExactMergeError:
    """What a refusal means after an attempt whose fate is unknown."""
    if refusal.code not in INCONCLUSIVE:
        return refusal
    message = f"{refusal}. An earlier attempt got no clear answer, so it may have taken effect"
    if refusal.code == "too_few_sites":  # That passes, so a repeat can still settle it.
        return Unavailable(message, "unknown")
    return ExactMergeError(f"{message}; an admin can check", "unknown")


class Transport:
    """One client's connections. It belongs to the event loop that first uses it.

    `first` picks the URL to begin with, which is otherwise random.
    """

    def __init__(
        self,
        urls: Urls,
        token: str,
        ca: str | Path | None = None,
        patience_s: float = PATIENCE_S,
        first: int | None = None,
    ) -> None:
        self.nodes = Nodes(parse_urls(urls), first)
        self.patience_s = patience_s
        self.token = token.strip()
        if not (0 < len(self.token) < limits.HTTP_LINE_BYTES // 2 and all("!" <= c <= "~" for c in self.token)):
            raise Refused("that is not a token: a token is one word of ASCII; copy it again", "unauthorized")
        self.credential = Credential(self.token)
        self._ca = Path(ca).expanduser().absolute() if ca else None
        if ca:
            tls_context(ca)  # A file that cannot be used is refused at once.
        self.links, self.presence = Links(), Announcer()
        self.replaced_ledgers: frozenset[str] = frozenset()  # from which no node is to answer
        self.witness = ""  # of the last answer, by which another node can tell that its ledger was rolled back
        self.source: str | None = None  # the address that a benchmark's site connects from
        self.traces: list[aiohttp.TraceConfig] = []  # for connections that are opened from now on
        self._session: aiohttp.ClientSession | None = None
        self._was_answered = False

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        session, self._session = self._session, None
        if session is not None:
            await session.close()

    def _open(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=Connector(self.links, self._ca, self.source),
                # Not the token: a web proxy is sent these too, in the clear.
                headers={"Accept-Encoding": "identity", "User-Agent": "exactmerge"},
                timeout=aiohttp.ClientTimeout(total=None),
                cookie_jar=aiohttp.DummyCookieJar(),
                trace_configs=[*self.traces, connection_trace()],
                read_bufsize=1 << 18,
            )
        return self._session

    def _attempt(self, url: str, quiet_s: float, hold_s: float = 0.0, probes: bool = False) -> Attempt:
        attempt = Attempt(self._open(), self.links, url, quiet_s, hold_s, probes)
        attempt.headers["Authorization"] = self.credential.bearer
        attempt.headers.update(self.presence.headers)
        if self.replaced_ledgers:
            attempt.headers[REPLACED_HEADER] = ",".join(sorted(self.replaced_ledgers)[:MOST_REPLACED])
        if self.witness:
            attempt.headers[WITNESS_HEADER] = self.witness
        if self.nodes.is_unknown(url):
            attempt.headers[NODES_HEADER] = ""
        return attempt

    def _note_nodes(self, attempt: Attempt) -> None:
        if NODES_HEADER in attempt.headers and attempt.nodes_named:
            with contextlib.suppress(Refused):
                self.nodes.note_named(attempt.url, parse_urls(attempt.nodes_named))

    async def call(
        self,
        action: Callable[[Attempt], Awaitable[T]],
        *,
        writes: bool = False,
        hold_s: float = 0.0,
        probes: bool = True,
        lane: int = 0,
    ) -> T:
        """Run `action` against one node after another, until it succeeds or `patience_s` pass without progress."""
        clock = asyncio.get_running_loop().time
        stuck_at = alive_at = 0.0
        quiet_s, backoff_s = QUIET_S, FIRST_BACKOFF_S
        tried: list[str] = []
        unusable: set[str] = set()
        unsure = mentioned = False
        answering: str | None = None
        said: tuple[object, ExactMergeError] | None = None  # the last answer of a node, and its link
        while True:
            began_at = clock()
            url, answering = answering or self.nodes.pick(lane, tried, began_at, wary=not probes), None
            try:
                attempt, was_silent = self._attempt(url, quiet_s, hold_s, probes), False
            except Refused as refusal:  # The proxy that is set for this URL cannot be used.
                raise (in_doubt(refusal) if tried else refusal) from None
            attempt.may_move = self.nodes.has_choice and not (writes or hold_s or tried)
            try:
                result = await action(attempt)
            except Refused as refusal:
                if refusal.code == "unauthorized" and await self._was_renewed_since(attempt):
                    continue
                if refusal.code != "unauthorized" or url in self.nodes.urls:
                    raise (in_doubt(refusal) if unsure else refusal) from None
                failure: ExactMergeError = Unusable(str(refusal))  # A spare's address may be another cluster's by now.
            except (Unavailable, Unusable, aiohttp.ClientError, OSError) as error:
                failure = _explain(error, url)
                unsent = isinstance(error, UNCONNECTED) or failure.code in WITHOUT_EFFECT
                unsure = unsure or (writes and not unsent)
                if was_silent := isinstance(error, TimeoutError):  # If all seem so, the link or the load is the cause.
                    quiet_s = min(1.5 * quiet_s, limits.IDLE_S / 2)
            else:
                self.nodes.answered(url)
                self.witness = attempt.witness or self.witness
                if attempt.renewal:
                    await asyncio.to_thread(self.credential.renew, attempt.renewal)
                self._was_answered = True
                self._note_nodes(attempt)
                return result

            now = clock()
            if attempt.advanced or not tried:  # One long attempt must not use up the time that is meant for retries.
                stuck_at = alive_at = now
                backoff_s, said = FIRST_BACKOFF_S, None
            elif attempt.has_waited:
                alive_at = now
            elif not isinstance(failure, Postponed):  # The node failed before it could say that it was only busy.
                alive_at = max(alive_at, attempt.held_at)
            tried = [*(other for other in tried if other != url), url]
            if attempt.should_stay:
                answering = url
            elif failure.code != "resume":
                self.nodes.avoid(url, now)
            if isinstance(failure, Postponed):
                self.nodes.heed(failure.down, now)
                said = attempt.link, failure
            if isinstance(failure, Unusable):
                unusable.add(url)
                if unusable.issuperset(self.nodes.urls):
                    # A certificate that was trusted has expired or been replaced, which its operator will mend.
                    # And some proxies meet a poll with a page of their own, or with 404, while no node is ready.
                    will_pass = failure.code == "certificate" or (isinstance(failure, TurnedAway) and not probes)
                    kind = Unavailable if self._was_answered and will_pass else ExactMergeError
                    raise kind(f"{attempt.link}: {failure}", failure.code) from None
            asked_s = failure.retry_after_s if isinstance(failure, Postponed) else 0.0
            if failure.code == "busy":  # A crowded node may ask for more time than the patience.
                alive_at = now + max(0.0, asked_s - LONGEST_BACKOFF_S)
            left_s = min(alive_at + self.patience_s, stuck_at + BUSY_PATIENCE * self.patience_s) - now
            if left_s <= 0:
                advice = f"gave up after {now - stuck_at:.0f} s without progress; it is safe to try again"
                text = f"{attempt.link}: {failure}"
                if said and said[0] is not attempt.link:  # That tells more than another node's failure to answer.
                    text = f"{said[0]}: {said[1]}; {text}"
                raise Unavailable(f"{text} ({advice})", failure.code) from None
            if not mentioned and now - alive_at > MENTION_AFTER_S and len(tried) >= len(self.nodes):
                mentioned = True
                log.warning("%s: %s; still trying", attempt.link, failure)
            if len(tried) >= min(3, len(self.nodes)):
                backoff_s = min(2 * backoff_s, LONGEST_BACKOFF_S)
                # Time in a node's queue has spaced the attempts already, and by now another node may be idle.
                queued_s = now - began_at if failure.code == "busy" else 0.0
                await asyncio.sleep(min(jittered(max(backoff_s, asked_s)) - queued_s, left_s))
                if failure.code in LOCAL_CODES or failure.code == "behind":
                    await self._skip_turns(url)
            if was_silent:
                answering, _ = await self.ask_around(url, "/live", lane) or (None, None)

    async def _was_renewed_since(self, attempt: Attempt) -> bool:
        await asyncio.to_thread(self.credential.reread)
        return self.credential.bearer != attempt.headers["Authorization"]

    async def _skip_turns(self, url: str) -> None:
        """A repeat is a fixed number of requests, so a balancer that goes round can bring each to an unfit node."""
        with contextlib.suppress(ExactMergeError, aiohttp.ClientError, OSError):
            for _ in range(random.randint(0, MOST_SKIPPED)):
                await self.ask_once(url, "/live")

    async def ask_once(self, url: str, path: str) -> bytes:
        answer = await (attempt := self._attempt(url, QUIET_S)).read("GET", path)
        self._note_nodes(attempt)
        return answer

    async def ask_around(self, silent: str, path: str, lane: int = 0) -> tuple[str, bytes] | None:
        """The first other node to answer, and its answer. Nodes often fail together, so a late one has the next asked.

        A late request is left to run, since a handshake can take that long. Its node is avoided unless it answers.
        """
        clock, asked = asyncio.get_running_loop().time, [silent]
        waiting: dict[asyncio.Task[bytes], str] = {}
        try:
            while (has_more := len(asked) <= min(MOST_ASKED, len(self.nodes) - 1)) or waiting:
                if has_more:
                    self.nodes.avoid(asked[-1], clock())
                    asked.append(url := self.nodes.pick(lane, asked, clock()))
                    waiting[asyncio.create_task(self.ask_once(url, path))] = url
                await asyncio.wait(waiting, timeout=DOUBT_S, return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in waiting if task.done()]:
                    url = waiting.pop(task)
                    with contextlib.suppress(ExactMergeError, aiohttp.ClientError, OSError):
                        answer = task.result()
                        self.nodes.answered(url)
                        return url, answer
            return None
        finally:
            for task in waiting:
                task.cancel()
            await asyncio.gather(*waiting, return_exceptions=True)

    async def get(self, path: str, kind: type[T], hold_s: float = 0.0, probes: bool = True) -> T:
        async def action(attempt: Attempt) -> T:
            return parse(await attempt.read("GET", path), kind)

        return await self.call(action, hold_s=hold_s, probes=probes)

    async def ask(self, method: str, path: str, kind: type[T], body: object = None, hold_s: float = 0.0) -> T:
        """A request that may change something and is safe to repeat. An empty answer reads as None."""
        data = None if body is None else Body([encode(body)])
        headers = {REQUEST_HEADER: secrets.token_hex(16), **(JSON if data else {})}

        async def action(attempt: Attempt) -> T:
            sent = attempt.read(method, path, headers) if data is None else data.send(attempt, method, path, headers)
            return parse(await sent or b"null", kind)

        return await self.call(action, writes=True, hold_s=hold_s)


def _explain(error: Exception, url: str) -> ExactMergeError:
    if isinstance(error, ExactMergeError):
        return error
    if isinstance(error, aiohttp.ClientHttpProxyError):
        text = f"the proxy answered HTTP {error.status}"
        if error.status == 407:
            return Unusable(f"{text}; give your login in HTTPS_PROXY, like http://name:password@proxy:3128", "proxy")
        advice = "have it allow this host and port, or list the host in NO_PROXY"
        return (Unavailable if error.status in PASSING_STATUSES else Unusable)(f"{text}; {advice}", "proxy")
    if isinstance(error, aiohttp.ClientProxyConnectionError):
        return Unavailable("cannot connect to the proxy; check HTTPS_PROXY, or list the host in NO_PROXY", "proxy")
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        cause = getattr(error.certificate_error, "verify_message", error.certificate_error)
        advice = "give the cluster's CA certificate with --ca or EXACTMERGE_CA, and use the host name that it is for"
        return Unusable(
            f"its certificate is not trusted ({cause}); {clock_advice(str(cause)) or advice}", "certificate"
        )
    if isinstance(error, aiohttp.ClientConnectorSSLError) and "WRONG_VERSION_NUMBER" in str(error):
        return Unusable("it does not speak TLS; check the port, and whether the URL should begin with http://")
    if isinstance(error, aiohttp.ClientConnectorError):
        cause = os.strerror(error.errno) if isinstance(error.os_error, ConnectionError) and error.errno else error
        return Unavailable(f"cannot connect ({cause}); check the URL and that the cluster is up")
    if isinstance(error, TimeoutError):
        return Unavailable("the node does not answer")
    # Some of aiohttp's errors print the request, and with it the token.
    advice = "; if that always happens, the URL may need to begin with https://" if url.startswith("http:") else ""
    return Unavailable(f"the connection was cut ({type(error).__name__}){advice}")
