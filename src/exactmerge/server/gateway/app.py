"""Puts the routes together, and turns values and errors into responses."""

import asyncio
import logging
import re
import weakref
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, nullcontext
from functools import partial

from aiohttp import web

from exactmerge import failpoints, limits
from exactmerge.errors import Damaged, ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import NODES_HEADER, REPLACED_HEADER, WITNESS_HEADER, Problem, UploadState
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.presence import PRESENCE_HEADER
from exactmerge.formats.receipts import Found
from exactmerge.formats.resumption import CHECKED_HEADER, Unfinished
from exactmerge.formats.staging import STAGED_HEADER
from exactmerge.formats.withdrawal import Withdrawal
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.state import audit_log
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.gateway import access, access_log, relaying
from exactmerge.server.gateway.call import BYTES, Access, BadRange, Call, HeadersSent, Route
from exactmerge.server.gateway.overload.fair_share import CROWD, Crowd
from exactmerge.server.gateway.routes import (
    backups,
    cluster,
    dashboard,
    derived,
    downloads,
    erasure,
    fleet,
    internal,
    log_reading,
    metrics,
    model_creation,
    models,
    multipart,
    openapi,
    people,
    proxied,
    receipts,
    recovery,
    review,
    takeover,
    tar_pull,
    uploads,
    withdrawal,
)
from exactmerge.server.gateway.scores.routes import routes as score_routes
from exactmerge.server.gateway.services import ANSWER_WAITS_S, Services
from exactmerge.server.gateway.upload import final_refusals
from exactmerge.server.replica.mirror import ACTOR
from exactmerge.wire.transport import Transport

# The router tries a model's routes in this order, so those of a round come first.
ROUTES: list[Route] = [
    route
    for part in (uploads, tar_pull, downloads, cluster, model_creation, models, fleet, multipart, receipts, internal)
    for route in part.routes
]
ROUTES += [*review.routes, *recovery.routes, *takeover.routes, *withdrawal.routes]
ROUTES += [*people.routes, *erasure.routes, *log_reading.routes]
ROUTES += [*score_routes, *derived.routes]
ROUTES += [*backups.routes, *dashboard.routes, *metrics.routes, *proxied.routes, openapi.route_for(ROUTES)]
# How many requests one site may have under way on one route of one node, so that it cannot crowd out the others.
SITE_WRITES, SITE_READS = 4, 64
OTHER_NODES_NAMED = 8
STATUS = {
    **dict.fromkeys(("conflict", "round_closed", "duplicate", "wrong_start", "unverified", "too_few_sites"), 409),
    **dict.fromkeys(
        ("withdrawn", "stale", "set_aside", "refused_before", "exposed_update", "over_cap", "dominant_site"), 409
    ),
    **{"unauthorized": 401, "forbidden": 403, "moved": 403, "not_found": 404, "no_method": 405, "forgotten": 410},
    **{"sealed": 403, "erased": 404, "own_code": 409, "paused": 409},
    **{"length_required": 411, "changed": 412, "too_large": 413, "bad_range": 416, "revision_required": 428},
}

log = logging.getLogger(__name__)


def _json(value: object, status: int = 200) -> web.Response:
    return web.Response(body=encode(value), status=status, content_type="application/json")


async def _add_safe_headers(_: web.Request, response: web.StreamResponse) -> None:
    """To every answer. A cache that kept one would give it to callers with no token."""
    response.headers.setdefault("Cache-Control", "no-store")
    if response.headers["Cache-Control"] == "no-store":  # A region's nginx must ignore that header.
        response.headers["X-Accel-Expires"] = "0"
    response.headers.setdefault("X-Content-Type-Options", "nosniff")


def _problem(error: ExactMergeError, down: tuple[str, ...] = (), pause_s: int = 1) -> web.Response:
    if isinstance(error, Unavailable):
        response = _json(Problem("unavailable", error.code, str(error), down), 503)
        response.headers["Retry-After"] = str(pause_s)
        if isinstance(error, Unfinished):
            response.headers[CHECKED_HEADER] = str(error.checked_bytes)
        if error.code != "resume":  # Behind a load balancer, only a new connection can reach another node.
            response.force_close()
        return response
    refused = isinstance(error, Refused)
    problem = Problem("refused" if refused else "error", error.code, str(error))
    response = _json(problem, STATUS.get(error.code, 400 if refused else 500))
    if response.status == 401:
        response.headers["WWW-Authenticate"] = 'Bearer realm="exactmerge"'
    if isinstance(error, BadRange):
        response.headers["Content-Range"] = f"bytes */{error.size}"
    return response


@contextmanager
def _one_of_a_few(call: Call, route: Route) -> Iterator[None]:
    if call.site is None:
        yield
        return
    under_way, key = call.services.under_way, (call.request.match_info.get("model", ""), call.site, route.path)
    if under_way[key] >= (SITE_READS if route.method == "GET" else SITE_WRITES):
        raise Unavailable("this site has too many requests under way", "busy")
    under_way[key] += 1
    try:
        yield
    finally:
        under_way[key] -= 1
        if not under_way[key]:
            del under_way[key]


@contextmanager
def _using_up_staged(call: Call, route: Route) -> Iterator[None]:
    """Staged pieces stay only for a repeat that could use them."""
    staged, keep = call.staged, False
    if staged and route.access is Access.ANYONE:
        raise Refused("this route takes no staged body")
    if staged and call.request.body_exists:
        raise Refused(f"a request with the header {STAGED_HEADER} takes no body of its own")
    try:
        yield
    except Unavailable as error:
        keep = not isinstance(error, Damaged)
        raise
    finally:
        if staged and not keep:
            spawn(call.services.staging.discard_everywhere(call.staging_key(staged.name)))


def _check_not_replaced(call: Call) -> None:
    """It takes the caller's word only for that caller, or any site could stop the cluster."""
    replaced, ledger = call.request.headers.get(REPLACED_HEADER), call.services.view.founding.id
    if replaced and ledger in replaced.split(","):
        raise Unavailable(
            f"this node serves the ledger {ledger}, which a recovery has replaced. Ask the admin to start the current "
            "hosts, or to go on from this state with `exactmerge recover --list` and then `--from CANDIDATE`",
            "not_ready",
        )


def _patience_s(call: Call, route: Route) -> float | None:
    """After how long the caller would rather be told where to ask for the answer (RFC 7240)."""
    preferred = call.request.headers.get("Prefer", "")
    if "respond-async" not in preferred or call.admin is None or Access.SITE in route.access or route.method == "GET":
        return None
    wait = re.search("wait=([0-9]{1,9})", preferred)
    return min(int(wait[1]), limits.LONGEST_WAIT_S) if wait else 0


async def _save_witness(call: Call, route: Route, answer: object) -> None:
    """Before a change is confirmed."""
    services = call.services
    if isinstance(receipt := answer.receipt if isinstance(answer, UploadState | Found) else answer, Receipt):
        await services.confirm_receipt(receipt)
    elif isinstance(answer, Withdrawal):
        await services.confirm_change("the withdrawal is in force")
    elif route.method != "GET" and (call.site or call.admin) and route.body is not BYTES:
        await services.store.confirmer.try_to_confirm(services.mirror.position.revision, ANSWER_WAITS_S)


async def _answer(call: Call, route: Route) -> web.StreamResponse:
    crowd = call.request.app[CROWD]
    if call.site and call.generation:
        call.services.presence.see((call.generation.model_id, call.site), call.request.headers.get(PRESENCE_HEADER))
    async with crowd.requests.claim(1, 0) if call.site else nullcontext():
        with _one_of_a_few(call, route), _using_up_staged(call, route):
            value = await (final_refusals.final(call, route.answer_to) if route.final else route.answer_to(call))
    await _save_witness(call, route, value)
    if call.site:
        crowd.note_served(call.caller, route.name)
    if isinstance(value, web.StreamResponse):
        return value
    if isinstance(value, Receipt):
        call.services.timings.note(value.model, value.round, "upload", value.site, call.began)
    response = web.Response(status=204) if value is None else _json(value)
    response.headers.update(call.answer_headers)
    if (call.site or call.admin) and call.services.has_ledger():
        response.headers[WITNESS_HEADER] = relaying.own_word(call.services)
    if NODES_HEADER in call.request.headers and route.access is not Access.ANYONE:
        view = call.services.view
        nodes = placement.rendezvous_order(
            call.services.store.node, view.live - view.draining - {call.services.store.node}
        )
        named = (call.services.store.node, *nodes[:OTHER_NODES_NAMED])
        response.headers[NODES_HEADER] = ",".join(view.members[node].url for node in named if node in view.members)
    if route.access is Access.SITE and route.method != "GET":
        failpoints.reach("before_reply")
        await response.prepare(call.request)
        await response.write_eof()
        if isinstance(transport := call.request.transport, Transport):
            transport.after_sending(lambda: failpoints.reach("after_reply"))
    return response


def _drop_tracebacks(error: BaseException | None) -> None:
    """aiohttp keeps a cut connection's error in a cycle, which would keep the handler's frames and their buffers."""
    while error and error.__traceback__:
        error.__traceback__, error = None, error.__cause__ or error.__context__


def _failure(call: Call, route: Route, error: Exception) -> web.StreamResponse:
    if not isinstance(error, ExactMergeError | HeadersSent | ConnectionError | TimeoutError):
        log.error("%s %s failed", route.method, route.path, exc_info=error)
    _drop_tracebacks(error)
    if not isinstance(error, ExactMergeError):
        if isinstance(error, HeadersSent) and call.response is not None:
            return call.response
        error = Unavailable("the node met an error of its own; its log has the details", "internal")
    if call.response is not None:
        if call.request.transport:
            call.request.transport.abort()
        return call.response
    if not isinstance(error, Unavailable) or error.code == "resume":
        return _problem(error)
    # By the view as it is, since a node that has lost the ledger must space its sites too. Strangers take no place.
    if not (call.caller and access.is_site_token(call.services.view, call.caller, call.token)):
        return _problem(error)
    is_busy, is_poll = error.code == "busy", route.handler is downloads.latest
    pause_s = call.request.app[CROWD].pause_s(call.caller, route.name, is_busy, is_poll)
    return _problem(error, call.services.down() if is_busy else (), pause_s)


async def _earlier_answers(transport: asyncio.Transport | None) -> None:
    """A caller that asks again without reading would have the node hold one answer after another."""
    if isinstance(transport, Transport) and transport.get_write_buffer_size() and not transport.is_closing():
        sent = asyncio.Event()
        transport.after_sending(sent.set)
        await sent.wait()


def _actor_of(reference: "weakref.ref[Call]") -> audit_log.Actor:
    return call.actor if (call := reference()) else audit_log.Actor(audit_log.NODE)


def _serve(route: Route, services: Services) -> Callable[[web.Request], Awaitable[web.StreamResponse]]:
    async def answer(call: Call) -> web.StreamResponse:
        try:
            response = await _answer(call, route)
        except Exception as error:
            return await fail(call, error)
        if call.admin:
            await access_log.note_outcome(call, route, response.status)
        return response

    async def fail(call: Call, error: Exception) -> web.StreamResponse:
        response = _failure(call, route, error)
        await access_log.note_outcome(call, route, response.status, error)
        return response

    async def handle(request: web.Request) -> web.StreamResponse:
        await _earlier_answers(request.transport)
        call, began, crowd = Call(request, services), host.now(), request.app[CROWD]
        if connection := request.transport if isinstance(request.transport, Transport) else None:
            connection.note_request(is_under_way=True)
        try:
            if call.caller and route.access is not Access.ANYONE:
                await crowd.enter()
            _check_not_replaced(call)
            if (word := request.headers.get(WITNESS_HEADER)) and route.access is not Access.ANYONE:
                await relaying.heed(services, word)
            await access.admit(call, route)
            if connection and route.access is not Access.ANYONE:
                connection.note_token()
            _check_not_replaced(call)  # A node that is starting may have read the ledger only now.
            ACTOR.set(partial(_actor_of, weakref.ref(call)))  # Timers inherit it, and must not keep the call alive.
            call.revision = services.view.revision
            wait_s = _patience_s(call, route)
            response = await (answer(call) if wait_s is None else proxied.answer_within(call, answer(call), wait_s))
        except Exception as error:
            response = await fail(call, error)
        finally:
            if connection:
                connection.note_request(is_under_way=False)
        services.timings.answered(route.method, route.path, response.status, host.now() - began)
        if not request.content.is_eof() and not response.prepared:
            response.force_close()  # The rest of the body may never come, so no further request can follow it.
        if route.access is not Access.PEER and not crowd.keeps_idle_connections():
            response.force_close()
        return response

    return handle


async def _leave_to_handler(request: web.Request) -> None:
    """`Call.body` answers `Expect: 100-continue`."""


async def _no_route(request: web.Request) -> web.Response:
    found = [await resource.resolve(request) for resource in request.app.router.resources()]
    allowed = ", ".join(sorted({method for match, methods in found if match is None for method in methods}))
    if not allowed:
        return _problem(Refused("there is no such route; see /v1/openapi.json", "not_found"))
    response = _problem(Refused(f"this route takes {allowed}, and not {request.method}", "no_method"))
    response.headers["Allow"] = allowed
    return response


def build_app(services: Services, crowd: Crowd) -> web.Application:
    app = web.Application()
    app[CROWD] = crowd
    app.on_response_prepare.append(_add_safe_headers)
    for route in ROUTES:
        path = route.path.replace("{site}", "{site:[^/]+}")  # By default a segment cannot hold braces.
        for method in (route.method, "HEAD") if route.method == "GET" else (route.method,):
            app.router.add_route(method, path, _serve(route, services), expect_handler=_leave_to_handler)
    app.router.add_route("*", "/{path:.*}", _no_route, expect_handler=_leave_to_handler)
    return app
