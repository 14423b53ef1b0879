"""Keeps a site's token alive through a long transfer. Caches keep the answers with files, so those bring no renewal."""

import asyncio
from contextlib import suppress
from datetime import datetime
from email.utils import parsedate_to_datetime
from typing import Self

from exactmerge.client.http.transport import Transport, route
from exactmerge.errors import ExactMergeError
from exactmerge.formats.api import Identity
from exactmerge.formats.names import named_in

ASK_EVERY_S = 300.0  # A token that is not yet due for a renewal has at least 45 minutes left.


class Renewer:
    """Asks for renewals for as long as it is entered."""

    def __init__(self, transport: Transport) -> None:
        self._transport, self._due = transport, asyncio.Event()
        self._since: datetime | None = None

    async def __aenter__(self) -> Self:
        self._task = asyncio.create_task(self._keep_asking())
        return self

    async def __aexit__(self, *_: object) -> None:
        self._task.cancel()
        await asyncio.gather(self._task, return_exceptions=True)

    def note_date(self, header: str) -> None:
        """Of an answer. Tokens age by the cluster's time of day, and a timer stands still while this machine sleeps."""
        with suppress(ValueError, TypeError):
            now = parsedate_to_datetime(header)
            self._since = self._since or now
            if abs((now - self._since).total_seconds()) >= ASK_EVERY_S:
                self._since = now
                self._due.set()

    async def _keep_asking(self) -> None:
        while named_in(self._transport.credential.token):
            with suppress(TimeoutError):
                async with asyncio.timeout(ASK_EVERY_S):
                    await self._due.wait()
            self._due.clear()
            with suppress(ExactMergeError):  # If it matters, the transfer meets it too.
                await self._transport.get(route("me"), Identity)
