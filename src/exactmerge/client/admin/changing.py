"""Ties a change to the ledger as it is now, so that an attempt left at a frozen node cannot undo a later one."""

from typing import TypeVar

from exactmerge.client.http.transport import Transport, route
from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import Identity

T = TypeVar("T")
RACES = 100  # with other changes to the same thing, that one change may lose before it gives up


async def change(
    transport: Transport, method: str, path: str, kind: type[T], body: object = None, hold_s: float = 0.0
) -> T:
    for _ in range(RACES):
        revision = (await transport.get(route("me"), Identity)).revision
        try:
            return await transport.ask(
                method, f"{path}{'&' if '?' in path else '?'}revision={revision}", kind, body, hold_s
            )
        except Refused as refusal:
            if refusal.code != "stale":
                raise
    raise Unavailable("other changes to the same thing kept coming first; try again", "busy")
