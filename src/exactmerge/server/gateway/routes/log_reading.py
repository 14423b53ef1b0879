"""The routes that read the log."""

from collections.abc import AsyncIterator
from typing import TypeVar

import msgspec
from aiohttp import web

from exactmerge.formats.api import Action
from exactmerge.formats.people import LOG_PAGE
from exactmerge.rounds.state import books
from exactmerge.server.gateway.call import Access, Call, Number, Routes
from exactmerge.server.store.care import log_compaction

T = TypeVar("T")

JSON_LINES = "application/x-ndjson"

routes = Routes()


class LogQuery(msgspec.Struct):
    after: Number | None = None  # the number of a line
    last: Number | None = None  # without `after`: only so many of the newest


def _lines(call: Call, kind: type[T], most: int, total: int) -> AsyncIterator[T]:
    asked = call.query(LogQuery)
    most = most if asked.last is None else min(most, asked.last)
    after = max(0, total - most) if asked.after is None else min(total, asked.after)
    return log_compaction.rows(
        call.services.store, books.LOG, kind, f"{after + 1:012}", f"{min(total, after + most):012}"
    )


@routes.add("GET", "/v1/log", Access.ADMINS, query=LogQuery, answer=list[Action])
async def admin_log(call: Call) -> list[Action]:
    """Up to 10,000 lines of the log, oldest first: those after a line, or else the newest."""
    return [line async for line in _lines(call, Action, LOG_PAGE, call.services.view.trail.lines)]


@routes.add("GET", "/v1/log.jsonl", Access.ADMINS, query=LogQuery, answer=JSON_LINES)
async def stream_log(call: Call) -> web.StreamResponse:
    """The whole log, or all of it after a line, as JSON lines."""
    total = call.services.view.trail.lines
    return await call.stream(
        lambda: (bytes(line) + b"\n" async for line in _lines(call, msgspec.Raw, total, total)), JSON_LINES
    )
