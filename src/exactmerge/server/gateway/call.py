"""One request, as a handler sees it, and the description of a route."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from enum import Flag, auto
from typing import Annotated, Any, TypeVar

import msgspec
from aiohttp import web
from msgspec import Meta

from exactmerge import limits
from exactmerge.errors import ExactMergeError, Refused, Unavailable, quote
from exactmerge.formats.api import NODES_HEADER, WAITS_IN_LINE, Request, Role
from exactmerge.formats.documents import decode
from exactmerge.formats.names import named_in, token_hash
from exactmerge.formats.pack import Buffer
from exactmerge.formats.renewals import split_renewal
from exactmerge.formats.staging import STAGED_HEADER, Staged
from exactmerge.rounds.refusals import Named
from exactmerge.rounds.scores import filing
from exactmerge.rounds.state import audit_log
from exactmerge.rounds.state.facts import Generation
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.gateway.clock import Reading
from exactmerge.server.gateway.services import Services
from exactmerge.server.store import intake
from exactmerge.server.store.meter import Meter
from exactmerge.wire.transport import Transport

T = TypeVar("T")

Number = Annotated[int, Meta(ge=0, le=1 << 53)]
Wait = Annotated[float, Meta(ge=0)]

WRITE_BYTES = limits.MIB // 2
SHORT_BYTES = 64 << 10  # Copying them costs less than a further write.
TINY_BYTES = 16 << 10
KEPT_BYTES = 8 * limits.MIB  # of an answer that is measured before it is sent; a longer one is made twice
RECHECK_S = 1.0
FORWARDED_CHARACTERS = 100


class Access(Flag):
    """Who may call a route. If its path names a model, a site must be of that model."""

    ANYONE = auto()  # with no token
    PEER = auto()
    SITE = auto()
    METRICS = auto()
    VIEWER = auto()
    APPROVER = auto()
    AUDITOR = auto()
    OWNER = auto()
    DECIDERS = APPROVER | OWNER
    EXPORTERS = DECIDERS | AUDITOR
    ADMINS = EXPORTERS | VIEWER
    ROLES = ADMINS | METRICS
    MODEL = SITE | ADMINS

    def __str__(self) -> str:
        return " or ".join(str(each.name).lower() for each in self)


class HeadersSent(Exception):
    """Ends the handler of a HEAD request, where it would begin the body."""


class BadRange(Refused):
    def __init__(self, size: int) -> None:
        super().__init__(f"the range is outside the file's {size} bytes", "bad_range")
        self.size = size


class _ShortStream(web.StreamResponse):
    _send_headers_immediately = False  # They leave with the body, as those of aiohttp's `Response` do.


class Call:
    def __init__(self, request: web.Request, services: Services) -> None:
        self.request, self.services = request, services
        self.token, self.renewal = split_renewal(request.headers.get("Authorization", "").partition(" ")[2].strip())
        self.answer_headers: dict[str, str] = {}
        self.caller = named_in(self.token)  # the site that the token names, which proves nothing
        self.began = host.wall()
        self.time: Reading | None = None  # by the nodes' clocks, if its token can expire
        self.site: str | None = None  # once its token is checked; None for the admin
        self.moved_to: str | None = None  # the model that has taken its site over from the one in the path
        self.admin: str | None = None  # its name, once its token is checked
        self.role: Role | None = None  # likewise
        self.generation: Generation | None = None  # of the model that the token is for, or that the call first saw
        self.revision = 0  # of the ledger, once the caller is admitted
        self.upload: Named | None = None  # that it is about, once known
        self.form = ""  # a name for its form's values and examples, whatever their start
        # A node that has just been away cannot tell how long this request has lain here.
        model = services.view.models.get(request.match_info.get("model", "")) if services.has_ledger() else None
        self.score_turn = filing.turn(services.view, model) if model else 0
        self.response: web.StreamResponse | None = None  # once its headers have gone out
        self.check_access: Callable[[], None] | None = None  # Raises once the token can no longer be vouched for.
        self._next_look: asyncio.TimerHandle | None = None
        self._address = "" if self.caller or request.path.startswith("/peer/") else self._peer()  # before it can close
        self._invited = request.headers.get("Expect", "").lower() != "100-continue" or request.version < (1, 1)

    @property
    def staged(self) -> Staged | None:
        """The body, if it was sent ahead in pieces."""
        named = self.request.headers.get(STAGED_HEADER)
        return None if named is None else Staged.parse(named)

    @property
    def actor(self) -> audit_log.Actor:
        name = self.admin or (audit_log.SITE if self.site else audit_log.UNKNOWN)
        # A proxy adds to the end, so that is the part to keep.
        claimed = ",".join(self.request.headers.getall("X-Forwarded-For", ()))[-FORWARDED_CHARACTERS:]
        return audit_log.Actor(name, self._address or self._peer(), ascii(claimed)[1:-1])

    def _peer(self) -> str:
        with suppress(OSError):
            if isinstance(transport := self.request.transport, Transport):
                return str(transport.get_extra_info("socket").getpeername()[0])
        return ""

    def staging_key(self, name: str) -> str:
        return f"{token_hash(self.token)[:32]}.{name}"

    @property
    def site_model(self) -> Model | None:
        """Of a site's token, on a route that names no model."""
        named = self.caller if self.site else None
        return named and self.services.view.model(named.model)

    def path(self, name: str) -> str:
        return self.request.match_info[name]

    def number(self, name: str) -> int:
        return _convert(self.path(name), Number, name)

    def query(self, kind: type[T]) -> T:
        return _convert(dict(self.request.query), kind, "query")

    async def check_understood(self, route: "Route") -> None:
        """Refuses whatever the route would pass over, since that may be a condition which the caller relies on."""
        query, known = self.request.query, route.query.__struct_encode_fields__ if route.query else ()
        for name in query:
            if name not in known:
                takes = ", ".join(known) or "none"
                raise Refused(f"the query has the unknown field {quote(name)}; this route takes {takes}")
            if len(set(query.getall(name))) > 1:
                raise Refused(f"the query gives {quote(name)} more than one value")
        if route.body is None and (self.request.body_exists or self.staged):
            await self.json(Request)

    @property
    def model(self) -> Model:
        model = self.services.view.model(self.path("model"))
        generation = self.services.view.generation(model)
        if generation != (self.generation or generation):
            raise Refused(f"model {model.name} was deleted during this request", "not_found")
        self.generation = generation
        return model

    def invite(self) -> None:
        """A client that asked is told only now to send its body, so a refusal or a queue costs it no bytes."""
        if not self._invited and self.request.transport:
            self._invited = True
            self.request.transport.write(f"HTTP/1.1 100 Continue\r\n{self._own_name()}\r\n".encode())

    def _own_name(self) -> str:
        """As a header, for a site's client behind a load balancer. It can then ask whether this node has failed."""
        own = self.services.view.members.get(self.services.store.node)
        is_client = self.site and self.request.headers.get("Connection") == WAITS_IN_LINE
        is_balanced = own and own.url.partition("//")[2] != self.request.headers.get("Host")
        return f"{NODES_HEADER}: {own.url}\r\n" if own and is_client and is_balanced else ""

    def body(self, idle_s: float = limits.IDLE_S, *meters: Meter) -> AsyncIterator[bytes]:
        if staged := self.staged:
            return self.services.staging.body(self.staging_key(staged.name), staged.start, staged.end)
        self.invite()
        return intake.body_chunks(self.request, idle_s, self.services.store.meters.received, *meters)

    def length(self, limit: int) -> int:
        length = staged.end - staged.start if (staged := self.staged) else self.request.content_length
        if length is None:
            raise Refused("the request needs a Content-Length header", "length_required")
        if length > limit:
            raise Refused(f"the body has {length} bytes; the limit here is {limit}", "too_large")
        return length

    async def json(self, kind: type[T], limit: int = limits.JSON_BYTES) -> T:
        if self.request.content_length is not None or self.staged:
            self.length(limit)
        data = bytearray()
        async for chunk in self.body():
            data += chunk
            if len(data) > limit:
                raise Refused(f"the body has over {limit} bytes, which is the limit here", "too_large")
        return decode(data or b"{}", kind, "the request's JSON")

    async def start(self, size: int | None, status: int = 200, **headers: str) -> web.StreamResponse:
        """Begin a streamed answer. An error after this can only cut the connection."""
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        kind = _ShortStream if self.site and size and size <= SHORT_BYTES else web.StreamResponse
        response = kind(status=status, headers={"Content-Type": "application/octet-stream", **named})
        response.content_length = size
        if size is None and self.request.version < (1, 1):  # It has no chunks, so only a close can end the body.
            response.force_close()
        self.response = response
        await response.prepare(self.request)
        if self.request.method == "HEAD":
            raise HeadersSent
        return response

    async def stream(self, parts: Callable[[], AsyncIterator[bytes]], media_type: str) -> web.StreamResponse:
        """Text that does not show its own end. Under HTTP/1.0, as from a default nginx, only a length shows a cut."""
        size, sent, gathered = None, 0, bytearray()
        if self.request.version < (1, 1):
            size = 0
            async for part in parts():
                size += len(part)
                gathered += part if size <= KEPT_BYTES else b""
        if size != len(gathered):
            gathered = bytearray()
            async for part in parts():
                if len(gathered) >= WRITE_BYTES and (size is None or sent + len(gathered) < size):
                    if self.response is None:
                        await self.start(size, Content_Type=media_type)
                    await self.write(gathered)
                    sent, gathered = sent + len(gathered), bytearray()
                gathered += part
        if size not in (None, sent + len(gathered)):
            raise Unavailable("the answer changed while it was being sent")
        response = await self.start(size, Content_Type=media_type) if self.response is None else self.response
        await self.write(gathered)
        return response

    async def write(self, data: Buffer) -> None:
        """In steps, so that a slow reader holds little memory. The connection itself drops one that stalls."""
        view = memoryview(data)
        for offset in range(0, len(view) if self.response else 0, WRITE_BYTES):
            with self._while_admitted():
                await self.response.write(view[offset : offset + WRITE_BYTES])  # type: ignore[union-attr]
        self._note_sent(len(view))

    async def write_together(self, parts: Sequence[Buffer]) -> None:
        """As one step. Only tiny parts are copied, since those would each take a packet."""
        size = sum(map(len, parts))
        with self._while_admitted():
            for part in parts if size > TINY_BYTES * len(parts) else [b"".join(parts)]:
                await self.response.write(part)  # type: ignore[union-attr]
        self._note_sent(size)

    def _note_sent(self, size: int) -> None:
        self.services.store.meters.sent.bytes += size
        if self.site and (model := self.services.view.models.get(self.request.match_info.get("model", ""))):
            self.services.store.peers.traffic.note_to_site(model.id, model.version, size)

    @contextmanager
    def _while_admitted(self) -> Iterator[None]:
        """One step can take a slow reader minutes, so its token is looked at during the step too."""
        self._look_at_access()
        try:
            yield
        finally:
            if self._next_look:
                self._next_look.cancel()

    def _look_at_access(self) -> None:
        if self.check_access and (transport := self.request.transport):
            try:
                self.check_access()
            except ExactMergeError:
                return transport.abort()
            self._next_look = asyncio.get_running_loop().call_later(RECHECK_S, self._look_at_access)


def _convert(value: object, kind: type[T], what: str) -> T:
    try:
        return msgspec.convert(value, kind, strict=False)
    except msgspec.ValidationError as error:
        raise Refused(f"the {what} in the URL is not valid: {str(error)[:300]}") from error


Handler = Callable[[Call], Awaitable[object]]


@dataclass(frozen=True)
class Route:
    """A handler returns a response, or a value to send as JSON, or None for 204. Its docstring describes it."""

    method: str
    path: str
    access: Access
    handler: Handler
    query: type[msgspec.Struct] | None = None
    body: Any = None  # a type for JSON, or a media type
    answer: Any = None  # likewise
    current: bool = True  # whether the node first makes sure that its view of the ledger is current
    final: bool = False  # whether a refusal is first recorded against the site; see final_refusals.py

    async def answer_to(self, call: Call) -> object:
        if self.access not in (Access.ANYONE, Access.PEER):  # A peer may run a later release.
            await call.check_understood(self)
        return await self.handler(call)

    @property
    def name(self) -> str:
        return f"{self.method} {self.path}"


class Routes(list[Route]):
    def add(self, method: str, path: str, access: Access, **details: Any) -> Callable[[Handler], Handler]:
        def register(handler: Handler) -> Handler:
            self.append(Route(method, path, access, handler, **details))
            return handler

        return register


MODEL = "/v1/models/{model}"
BYTES = "application/octet-stream"
