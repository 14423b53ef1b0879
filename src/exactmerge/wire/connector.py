"""Lets aiohttp's client make its connections through the pumps."""

import asyncio
from socket import SOCK_STREAM

import aiohappyeyeballs
import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.tracing import Trace

from exactmerge import limits
from exactmerge.wire.pumps import Pumps

NEXT_ADDRESS_S = 0.25


class Connector(aiohttp.BaseConnector):
    def __init__(self, pumps: Pumps) -> None:
        super().__init__(limit=0, keepalive_timeout=limits.IDLE_S - 5)
        self._pumps = pumps

    async def _create_connection(
        self, req: aiohttp.ClientRequest, traces: list[Trace], timeout: aiohttp.ClientTimeout
    ) -> ResponseHandler:
        if req.is_ssl() != self._pumps.uses_tls:
            raise ConnectionError("either all the nodes of a cluster use TLS, or none does")
        async with asyncio.timeout(timeout.sock_connect):
            addresses = await self._loop.getaddrinfo(req.host, req.port, type=SOCK_STREAM)
            connection = await aiohappyeyeballs.start_connection(addresses, happy_eyeballs_delay=NEXT_ADDRESS_S)
        protocol = self._factory()
        self._pumps.serve(connection, protocol, req.host.rstrip("."))
        return protocol
