"""Lets aiohttp's client make its connections through the pumps.

aiohttp takes its sockets from a factory, and hands each to the loop's `create_connection` once it is connected.
"""

import socket
import ssl
from typing import Any

import aiohttp
import uvloop

from exactmerge import limits
from exactmerge.wire.pumps import Pumps


class _PumpedSocket(socket.socket):
    pumps: Pumps


class Loop(uvloop.Loop):
    """Hands the connector's sockets to their pumps, and serves all others as usual."""

    async def create_connection(self, protocol_factory: Any, *arguments: Any, **options: Any) -> Any:
        connection = options.get("sock")
        if not isinstance(connection, _PumpedSocket):
            return await super().create_connection(protocol_factory, *arguments, **options)
        if bool(options.get("ssl")) != connection.pumps.uses_tls:
            connection.close()
            raise ConnectionError(0, "either all the nodes of a cluster use TLS, or none does")
        protocol = protocol_factory()
        return connection.pumps.serve(connection, protocol, options.get("server_hostname") or ""), protocol


def connector(pumps: Pumps) -> aiohttp.TCPConnector:
    """For a `Loop`."""

    def new_socket(address: aiohttp.AddrInfoType) -> socket.socket:
        made = _PumpedSocket(*address[:3])
        made.pumps = pumps
        return made

    # The pumps bring their own TLS. This context trusts nobody, so on any other loop no call would get through.
    nobody = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    return aiohttp.TCPConnector(limit=0, keepalive_timeout=limits.IDLE_S - 5, socket_factory=new_socket, ssl=nobody)
