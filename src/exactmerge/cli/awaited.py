"""The lines of `exactmerge status` that name the sites which a round waits for, and say which may not come."""

import asyncio
import contextlib
from collections.abc import Sequence

from exactmerge.client.admin.admin import Admin
from exactmerge.client.http.transport import route
from exactmerge.errors import ExactMergeError
from exactmerge.formats.api import ModelStatus, SiteStatus
from exactmerge.formats.text import printable

MODELS, SITES = 8, 10  # the most that are looked up, and that get a line
LOOK_S = 3.0  # Every node is asked, and `status` is wanted most when one hangs.
STATES = {  # the worst first
    "blocked": "is blocked",
    "stopped": "has stopped",
    "finished": "has finished",
    "silent": "is silent",
    "unseen": "has never called",
    "off_hours": "is outside its hours",
}


def look_up(admin: Admin, models: Sequence[ModelStatus]) -> dict[str, list[SiteStatus]]:
    """By model, the sites that its round waits for. A model is left out if that cannot be had in time."""
    found: dict[str, list[SiteStatus]] = {}

    async def ask(name: str) -> None:
        with contextlib.suppress(ExactMergeError, TimeoutError):
            sites = await asyncio.wait_for(
                admin.transport.get(route("models", name, "sites"), list[SiteStatus]), LOOK_S
            )
            found[name] = [site for site in sites if site.awaited]

    async def ask_all() -> None:
        waiting = [model for model in models if model.awaited and not model.ended]
        await asyncio.gather(*(ask(model.name) for model in waiting if len(waiting) <= MODELS))

    admin.run(ask_all())
    return found


def _hindrance(site: SiteStatus) -> str:
    if site.expired:
        return "has an expired token"
    has_error = site.last_error and site.state in ("blocked", "stopped")
    return STATES[site.state] + (f"; its last error: {site.last_error}" if has_error else "")


def absence_lines(model: str, awaited: Sequence[SiteStatus]) -> list[str]:
    order = {state: place for place, state in enumerate(STATES)}
    absent = [site for site in awaited if site.expired or site.state in STATES]
    absent.sort(key=lambda site: order.get(site.state, 0))
    if not absent:
        return []
    found = [f"  Of those, {len(absent):,} may not come. `exactmerge site pause {model} SITE` goes on without one."]
    found += [printable(f"    {site.name} {_hindrance(site)}") for site in absent[:SITES]]
    return found + [f"    `exactmerge site list {model}` has the others."] * (len(absent) > SITES)
