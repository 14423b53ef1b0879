"""Sends bytes to the cluster. A cut upload goes on from where it stopped, through any node."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextvars import ContextVar
from functools import partial
from typing import TypeVar

from exactmerge.client.http.attempt import Attempt, Postponed
from exactmerge.client.http.body import BYTES
from exactmerge.client.http.body import Body as Body
from exactmerge.client.http.renewing import Renewer
from exactmerge.client.http.tasks import Progress
from exactmerge.client.http.transport import Transport, in_doubt, parse, route
from exactmerge.client.http.versions import is_called_down
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import UploadState
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Buffer, digest
from exactmerge.formats.resumption import SENT_HEADER, VALUES_HEADER, WAITED_HEADER, Sent
from exactmerge.formats.review import METRICS_HEADER, Metrics

T = TypeVar("T")
HOLD_S = 20.0  # for which a node may keep an upload waiting until it has room
STALE_S = 1.0  # after which a guard is asked again, as an upload's bytes are about to leave
MOST_GATEWAYS = 16  # that a resume names. After more tries than that, every node is asked for the start.
SLOW_GUARD_S = 3.0  # A node that has invited them would not wait for a much slower one.

# Called in a thread before each try that sends bytes of an upload. It raises to end the upload.
before_sending: ContextVar[Callable[[], object] | None] = ContextVar("before_sending", default=None)


class Lost(ExactMergeError):
    """The adapter is accepted in another coding, of which the cluster has no copy. Only those bytes will do."""

    code = "lost"


class _Halted(Exception):
    """Carries a guard's error through the push, which would take it for a node's answer."""


@contextlib.contextmanager
def guarded_by(allow: Callable[[], object]) -> Iterator[None]:
    """One push makes many tries in an outage."""

    def check() -> None:
        try:
            allow()
        except ExactMergeError as error:
            raise _Halted(error) from None

    token = before_sending.set(check)
    try:
        yield
    except _Halted as halt:
        raise halt.args[0] from None
    finally:
        before_sending.reset(token)


class _Guard:
    """For one try, which may wait in a node's line for minutes. See journal/bugs/withdrawn-while-in-line.md."""

    def __init__(self, check: Callable[[], object]) -> None:
        self._check, self._stale_at = check, math.inf
        self._halt: _Halted | None = None

    async def ask(self) -> None:
        began = time.monotonic()
        await asyncio.to_thread(self._check)
        self._stale_at = now + STALE_S if (now := time.monotonic()) < began + SLOW_GUARD_S else math.inf

    async def ask_again(self) -> None:
        self.raise_any_halt()
        if time.monotonic() > self._stale_at:
            self._stale_at = math.inf
            try:
                await asyncio.to_thread(self._check)
            except _Halted as halt:
                self._halt = halt
                raise

    def raise_any_halt(self) -> None:
        """aiohttp turns an error in a request's body into a broken connection."""
        if self._halt:
            raise self._halt


async def send_upload(
    transport: Transport,
    model: str,
    round: int,
    name: str,
    buffers: Sequence[Buffer],
    *,
    tried_before: bool = False,
    progress: Progress | None = None,
    metrics: Metrics | None = None,
    adapter: str = "",
    values: str = "",
    had_receipt: bool = False,
) -> Receipt:
    """Send the pack called `name`, or learn that it is already accepted.

    `tried_before` says that an earlier call may have sent some or all of it. With the `adapter_name` of its factors
    or of its `values`, the receipt may be that of an earlier pack of the same adapter. `had_receipt` says that the
    cluster accepted it once, and has lost the record of that.
    """
    path = route("models", model, "rounds", round, "uploads", name)
    body, names = Body(buffers, progress, name), f"adapter={adapter}"
    known_offset, began, refused_before = 0, time.monotonic(), False
    headers = {**BYTES, METRICS_HEADER: encode(metrics).decode()} if metrics else BYTES
    gateways: dict[str, None] = {}  # the URLs that may have had bytes from this call
    checked: dict[str, int] = {}  # bytes, by URL

    async def action(attempt: Attempt) -> Receipt:
        nonlocal known_offset
        offset = again = 0
        attempt.is_called_down = partial(is_called_down, transport, model, attempt.url)
        attempt.may_wait = True
        is_known = body.furthest and not tried_before and len(gateways) <= MOST_GATEWAYS
        hint = {SENT_HEADER: str(Sent(body.furthest, tuple(gateways)))} if is_known else {}
        hint[VALUES_HEADER] = values
        if tried_before or refused_before or body.furthest:
            waited = {WAITED_HEADER: str(int(time.monotonic() - began))}
            state = parse(await body.ask(attempt, f"{path}?{names}", hint | waited), UploadState)
            if state.receipt is not None:
                return state.receipt
            again = state.again
            offset = state.offset if 0 <= state.offset <= body.size else 0
            # Socket buffers take bytes long before a node does, so this can advance while `furthest` cannot.
            attempt.touch(advanced=offset > known_offset)
            known_offset = max(known_offset, offset)
        if guard := _Guard(check) if (check := before_sending.get()) else None:
            await guard.ask()
            body.before_bytes, body.after_staging = guard.ask_again, guard.ask
        query = f"offset={offset}&again={again}&waited={time.monotonic() - began:.3f}&{names}"
        query += "&had_receipt=true" * had_receipt
        try:
            answer = await body.send(attempt, "PUT", f"{path}?{query}", headers | hint, offset, expects=True)
            return parse(answer, Receipt)
        except Postponed as error:
            if error.checked_bytes > checked.get(attempt.url, 0):  # Any other node would have to check those again.
                checked[attempt.url] = error.checked_bytes
                attempt.advanced = attempt.should_stay = True
            raise
        finally:
            if body.furthest:
                gateways[attempt.url] = None
            if guard:
                guard.raise_any_halt()

    unsure = tried_before

    async def judged(attempt: Attempt) -> Receipt:
        nonlocal unsure, refused_before
        unsure = unsure or body.furthest == body.size  # An upload that was never sent whole cannot have counted.
        try:
            return await action(attempt)
        except Refused as refusal:
            if refusal.code == "refused_before":  # That ended the earlier attempts. This push is to be judged afresh.
                refused_before = True
                raise Unavailable(str(refusal), "resume") from None
            if refusal.code == "round_closed":  # A node can be slow and still answer, and nothing else would leave it.
                transport.nodes.prefer_the_next()
            raise (in_doubt(refusal) if unsure else refusal) from None

    async with Renewer(transport):
        return await transport.call(_unless_lost(judged), hold_s=HOLD_S)


async def find_receipt(transport: Transport, model: str, round: int, adapter: str) -> Receipt | None:
    """Of the upload with this `adapter_name`, in any coding. None if the round is open and does not have it yet."""
    path = route("models", model, "rounds", round, "uploads", digest(adapter.encode()), adapter=adapter)

    async def action(attempt: Attempt) -> Receipt | None:
        return parse(await attempt.read("GET", path), UploadState).receipt

    return await transport.call(_unless_lost(action))


def _unless_lost(action: Callable[[Attempt], Awaitable[T]]) -> Callable[[Attempt], Awaitable[T]]:
    async def ended_if_lost(attempt: Attempt) -> T:
        try:
            return await action(attempt)
        except Postponed as error:
            if error.code == Lost.code:
                raise Lost(str(error)) from None
            raise

    return ended_if_lost
