"""Asks the members' supervisors why the ledger stands still. etcd cannot say, since a member that waits runs none."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from urllib.parse import urlsplit

from exactmerge.errors import Unavailable
from exactmerge.server.ledger.etcd_gateway import CONNECT_S, Gateway

TROUBLE = "trouble"  # the call
PORTS_ON = 2  # from a member's client port to its supervisor's


async def troubles(gateway: Gateway, client_urls: Iterable[str]) -> list[str]:
    async def ask(client_url: str) -> str:
        member = urlsplit(client_url)
        if member.port:
            url = f"{member.scheme}://{member.netloc.rpartition(':')[0]}:{member.port + PORTS_ON}"
            with suppress(Unavailable, TimeoutError):
                return await asyncio.wait_for(gateway.call(url, TROUBLE, {}, str), CONNECT_S)
        return ""

    return sorted(filter(None, await asyncio.gather(*map(ask, client_urls))))
