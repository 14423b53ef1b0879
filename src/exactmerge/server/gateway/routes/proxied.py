"""The routes that get a request past a proxy's limits: on the size of a body, and on the time that an answer takes."""

import asyncio
import secrets
from collections.abc import Coroutine
from typing import Any

from aiohttp import web
from msgspec import Struct

from exactmerge import limits
from exactmerge.errors import Refused, Unavailable
from exactmerge.formats import upload
from exactmerge.formats.api import Trial
from exactmerge.formats.pack import digest
from exactmerge.formats.staging import Range, check_name, joined
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.gateway.call import BYTES, MODEL, Access, Call, Number, Routes, Wait
from exactmerge.server.store.intake import Source

STAGED = "/v1/staged/{name}"
PIECE_BYTES = limits.MIB
TRIAL_BYTES = 8 * limits.MIB
ANSWER_KEPT_S = 600.0

routes = Routes()


class PieceQuery(Struct):
    offset: Number


class RangeQuery(Struct):
    start: Number
    end: Number


class WaitQuery(Struct):
    wait: Wait = 0.0  # seconds


class TrialQuery(Struct):
    size: Number = 0  # of the real upload


def _key(call: Call) -> str:
    return call.staging_key(check_name(call.path("name")))


@routes.add("PUT", STAGED, Access.SITE | Access.DECIDERS, query=PieceQuery, body=BYTES, current=False)
async def stage_piece(call: Call) -> None:
    """Up to 1 MiB of a body that a proxy will not pass whole. Its name is any 16 to 64 hex digits.

    Then make the real request with no body, and the header `Exactmerge-Staged: NAME START END`.
    """
    services, offset, size = call.services, call.query(PieceQuery).offset, call.length(PIECE_BYTES)
    most = limits.MODEL_BYTES
    if call.site_model:
        most = max(TRIAL_BYTES, upload.largest_upload(await services.catalog.layout(call.site_model)))
    if offset + size > most:
        raise Refused(f"the body has over {most} bytes, which is the limit here", "too_large")
    async with services.bulk.claim(size, limits.QUEUE_S, party="pieces"):  # Others may hold theirs for minutes.
        data = await Source(call.body()).read(size)
        await services.staging.add(_key(call), offset, data, call.generation and call.generation.model_id, call.site)


@routes.add("GET", STAGED, Access.SITE | Access.DECIDERS, answer=list[Range], current=False)
async def staged_ranges(call: Call) -> list[Range]:
    """The start and end of each stretch of that body that the cluster has."""
    held = await call.services.staging.locate(_key(call))
    return joined(part for ranges in held.values() for part in ranges)


@routes.add("GET", "/peer/staged/{key}/ranges", Access.PEER)
async def own_ranges(call: Call) -> list[Range]:
    """What this node has of a staged body."""
    return call.services.staging.held(call.path("key"))


@routes.add("GET", "/peer/staged/{key}", Access.PEER)
async def own_piece(call: Call) -> web.Response:
    """Some of those bytes."""
    asked = call.query(RangeQuery)
    return web.Response(body=await call.services.staging.read(call.path("key"), asked.start, asked.end))


@routes.add("DELETE", "/peer/staged/{key}", Access.PEER)
async def discard_pieces(call: Call) -> bool:
    """Forget them."""
    call.services.staging.discard(call.path("key"))
    return True


@routes.add("PUT", "/live", Access.ANYONE, body=BYTES)
async def invites(call: Call) -> None:
    """With one byte and `Expect: 100-continue`, this shows whether the proxies on the way pass that answer on."""
    await Source(call.body()).read(call.length(1))


@routes.add("PUT", MODEL + "/trial", Access.SITE, query=TrialQuery, body=BYTES, answer=Trial)
async def trial(call: Call) -> Trial:
    """Up to 8 MiB of any bytes, which are hashed and dropped. It fails if no upload of `size` could be stored now."""
    services, size, wanted = call.services, call.length(TRIAL_BYTES), call.query(TrialQuery).size
    services.store.writer.check_quorum()
    if services.store.writer.room_for_uploads(call.model.round.model_id) < wanted:
        raise Unavailable(f"a node's disk is too full for an upload of {wanted} bytes", "disk_full")
    async with services.bulk.claim(2 * size, limits.QUEUE_S):
        return Trial(digest(await Source(call.body()).read(size)), call.model.policy.max_update)


def _forgotten() -> Unavailable:
    """Not a refusal: the request may have taken effect before its node restarted or left."""
    return Unavailable("no node knows that request; make it again", "resume")


def _pending(node: str, ticket: str) -> web.Response:
    return web.Response(status=202, headers={"Location": f"/v1/pending/{node}/{ticket}", "Cache-Control": "no-store"})


async def answer_within(
    call: Call, answer: Coroutine[Any, Any, web.StreamResponse], wait_s: float
) -> web.StreamResponse:
    """The answer if it comes in time, or else where to ask for it."""
    task, pending = spawn(answer), call.services.pending
    await asyncio.wait([task], timeout=wait_s)
    while not (task.done() or call.request.content.is_eof()):  # The connection is not idle while the body arrives.
        await asyncio.wait([task], timeout=1)
    if task.done():
        return task.result()
    pending[ticket := secrets.token_hex(16)] = task
    task.add_done_callback(lambda _: task.get_loop().call_later(ANSWER_KEPT_S, pending.pop, ticket))
    return _pending(call.services.store.node, ticket)


@routes.add("GET", "/peer/pending/{ticket}", Access.PEER)
async def own_answer(call: Call) -> tuple[int, str]:
    """The status and body of a slow request that this node has taken, or 202 while it is under way."""
    task = call.services.pending.get(call.path("ticket"))
    if task is None:
        raise _forgotten()
    await asyncio.wait([task], timeout=call.query(WaitQuery).wait)
    if not task.done():
        return 202, ""
    response = task.result()
    assert isinstance(response, web.Response)
    return response.status, response.text or ""


@routes.add("GET", "/v1/pending/{node}/{ticket:[0-9a-f]+}", Access.ROLES, query=WaitQuery, answer=Any, current=False)
async def pending_answer(call: Call) -> web.Response:
    """The answer to a request that had `Prefer: respond-async` and got 202, or 202 again after `wait` seconds."""
    node, ticket, wait_s = (
        call.path("node"),
        call.path("ticket"),
        min(call.query(WaitQuery).wait, limits.LONGEST_WAIT_S),
    )
    if node not in call.services.view.live:
        raise _forgotten()
    path = f"pending/{ticket}?wait={wait_s}"
    status, text = await call.services.store.peers.ask(node, "GET", path, tuple[int, str], wait_s + limits.IDLE_S / 2)
    if status == 202:
        return _pending(node, ticket)
    return web.Response(
        status=status, text=text, content_type="application/json", headers={"Cache-Control": "no-store"}
    )
