"""Tries the way that a push takes, with bytes that mean nothing."""

import os
import ssl
import time

import aiohttp
from aiohttp.connector import Connection

from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.body import Body
from exactmerge.client.http.links import Connector, Links
from exactmerge.client.http.transport import Transport, parse, route
from exactmerge.errors import Damaged
from exactmerge.formats.api import Trial
from exactmerge.formats.pack import digest
from exactmerge.limits import MIB

TRIAL_BYTES = 4 * MIB  # over the usual limits on a body, and enough to time a link


async def try_upload(
    transport: Transport, model: str, upload_bytes: int = 0, size: int = TRIAL_BYTES
) -> tuple[Trial, float]:
    """Sends `size` bytes, up to 8 MiB. Returns the answer, and the bytes a second of the attempt that got through."""
    data = os.urandom(size)
    body, path = Body([data]), route("models", model, "trial", size=upload_bytes)

    async def action(attempt: Attempt) -> tuple[Trial, float]:
        began = time.monotonic()
        trial = parse(await body.put(attempt, path), Trial)
        if trial.hash != digest(data):
            raise Damaged("the bytes were changed on their way; a proxy must pass bodies on as they are")
        return trial, size / (time.monotonic() - began)

    return await transport.call(action)


async def certificate_end(url: str, ca: str | None, timeout_s: float) -> float:
    """When the certificate expires that this site sees, through any proxy."""
    found, links = [], Links()

    class Response(aiohttp.ClientResponse):
        async def start(self, connection: Connection) -> aiohttp.ClientResponse:
            if connection.transport:
                found.append(connection.transport.get_extra_info("ssl_object").getpeercert())
            return await super().start(connection)

    timeout = aiohttp.ClientTimeout(timeout_s)
    async with (
        aiohttp.ClientSession(connector=Connector(links, ca), response_class=Response, timeout=timeout) as session,
        session.get(f"{url}/live", allow_redirects=False, **links[url].options),
    ):
        return ssl.cert_time_to_seconds(found[-1]["notAfter"])
