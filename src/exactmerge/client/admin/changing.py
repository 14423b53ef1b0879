"""Ties a change to the ledger as it is now, so that an attempt left at a frozen node cannot undo a later one."""

import secrets
from typing import TypeVar

from exactmerge import limits
from exactmerge.client.http.transport import Transport, route
from exactmerge.errors import ExactMergeError, Refused, Unavailable, unless_landed
from exactmerge.formats.api import Identity, NewSite, NewSites, SiteCap

T = TypeVar("T")
RACES = 100  # with other changes to the same thing, that one change may lose before it gives up


async def change(
    transport: Transport, method: str, path: str, kind: type[T], body: object = None, hold_s: float = 0.0
) -> T:
    landed: str | None = None
    with unless_landed(lambda: landed):
        for _ in range(RACES):
            revision = (await transport.get(route("me"), Identity)).revision
            try:
                return await transport.ask(
                    method, f"{path}{'&' if '?' in path else '?'}revision={revision}", kind, body, hold_s
                )
            except ExactMergeError as error:
                if error.code != "stale":
                    raise
                if not isinstance(error, Refused):
                    landed = "a part of the change was made"
    raise Unavailable("other changes to the same thing kept coming first; try again", "busy")


async def enrol_all(transport: Transport, model: str, sites: list[NewSite]) -> None:
    done = 0
    with unless_landed(lambda: f"the first {done:,} sites were enrolled" if done else None):
        while batch := sites[done : done + limits.SITES_PER_REQUEST]:
            path = route("models", model, "sites")
            await change(transport, "POST", path, object, NewSites(sites=batch), limits.IDLE_S)
            done += len(batch)


async def end_enrolments(transport: Transport, model: str) -> None:
    """No enrolment that is still on its way can take effect after this.

    Any later request about a site makes it stale, even one that is refused. So this caps a site that does not exist.
    """
    try:
        path = route("models", model, "sites", secrets.token_hex(16), "cap")
        await change(transport, "PUT", path, object, SiteCap(max_examples=None))
    except Refused as refusal:
        if refusal.code != "not_found":
            raise
