"""Asks how the ledger's members are. Only its supervisor can say why one waits, since it then runs no etcd."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import TypeVar
from urllib.parse import urlsplit

from msgspec import Struct

from exactmerge.errors import Unavailable
from exactmerge.formats.api import LedgerMember, MemberState
from exactmerge.server.ledger.etcd_gateway import Gateway
from exactmerge.server.ledger.etcd_wire import Status

HEALTH = "health"  # the call
CHARTER = "charter"  # the key that has the seats, from their first change on
PORTS_ON = 2  # from a member's client port to its supervisor's
ASK_S = 1.0

T = TypeVar("T")


class Health(Struct, frozen=True):
    names: dict[str, str]  # of all the seats, by client URL, so that one which does not answer has a name
    zones: dict[str, str]  # by name
    trouble: str
    fingerprint: str = ""  # of the certificates that it was started with
    is_recovered: bool = False  # as in its ledger's charter
    moved_to: list[str] = []  # If it has no ledger, the client URLs of one whose seats are later than its settings.
    edition: int = 0  # of its charter, as are the following client URLs
    standbys: list[str] = []
    retired: list[str] = []


async def _ask(gateway: Gateway, url: str, path: str, reply: type[T]) -> T | None:
    with suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(ASK_S):
            return await gateway.call(url, path, {}, reply)
    return None


async def _healths(gateway: Gateway, client_urls: Sequence[str]) -> list[Health | None]:
    return await asyncio.gather(*(_ask(gateway, _supervisor_url(url), HEALTH, Health) for url in client_urls))


async def is_recovered(gateway: Gateway, client_urls: Sequence[str]) -> bool:
    return any(health and health.is_recovered for health in await _healths(gateway, client_urls))


async def moved_to(gateway: Gateway, client_urls: Sequence[str]) -> list[str]:
    """The ledger's client URLs, if it has kept none of these."""
    told = (health.moved_to for health in await _healths(gateway, client_urls) if health)
    return next((urls for urls in told if urls and set(urls).isdisjoint(client_urls)), [])


async def members(gateway: Gateway, client_urls: Sequence[str], earlier: Sequence[str] = ()) -> list[LedgerMember]:
    """Those at these URLs, less the retired hosts and with the others that they tell of.

    The `earlier` ones are asked too, and left out if a voting member does not know them.
    """

    async def ask(urls: Sequence[str]) -> dict[str, tuple[Status | None, Health | None]]:
        statuses = asyncio.gather(*(_ask(gateway, url, "maintenance/status", Status) for url in urls))
        return dict(zip(urls, zip(*await asyncio.gather(statuses, _healths(gateway, urls)), strict=True), strict=True))

    def latest() -> Health | None:
        voting = (health for status, health in answers.values() if health and _state(status, health) == "voting")
        return max(voting, key=lambda health: health.edition, default=None)

    def hosts_of(health: Health) -> set[str]:
        """Whoever reaches members at other addresses than their own would take each for two. A move outweighs that."""
        is_direct = all(url in each.names for url, (_, each) in answers.items() if each)
        return set(health.names) if is_direct or health.edition else set()

    answers = await ask([*dict.fromkeys([*client_urls, *earlier])])
    telling = filter(None, [latest()] if latest() else (health for _, health in answers.values()))
    answers |= await ask([*{url for health in telling for url in hosts_of(health)} - answers.keys()])
    told = latest() or Health({}, {}, "")
    healths = [*(health for _, health in answers.values()), told]
    names = {url: name for health in healths if health for url, name in health.names.items()}
    zones = {name: zone for health in healths if health for name, zone in health.zones.items()}
    found, gone = [], {*told.retired, *(set(earlier) - {*client_urls, *hosts_of(told)} if told.names else ())}
    for url, (status, health) in answers.items():
        name, state = names.get(url, urlsplit(url).netloc), _state(status, health)
        problem = health.trouble if health and health.trouble and state != "voting" else None
        details = (problem, health.fingerprint if health else "", url in told.standbys)
        found += [LedgerMember(name, url, zones.get(name, ""), state, *details)] * (url not in gone)
    return sorted(found, key=lambda member: member.name)


def _state(status: Status | None, health: Health | None) -> MemberState:
    if status and status.leader:
        return "joining" if status.is_learner else "voting"
    return "waiting" if health else "unreachable"


def _supervisor_url(client_url: str) -> str:
    member = urlsplit(client_url)
    return (
        f"{member.scheme}://{member.netloc.rpartition(':')[0]}:{member.port + PORTS_ON}" if member.port else client_url
    )
