"""One request's share of an upload. It is answered in time, and the next request goes on from what it has done."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing
from typing import TypeVar

from aiohttp import ClientTimeout

from exactmerge import limits
from exactmerge.errors import Damaged, Unavailable
from exactmerge.flow.constants import LOOK_S, SUPERSEDED_S
from exactmerge.flow.silence import Silence
from exactmerge.formats.resumption import SENT_HEADER, Sent, Unfinished
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.gateway.call import Call
from exactmerge.server.gateway.upload import starts
from exactmerge.server.gateway.upload.receiving import Resumable
from exactmerge.server.store import intake
from exactmerge.server.store.disk import STEP_BYTES

T = TypeVar("T")

START_IDLE_S = 5.0
START_TIMEOUT = ClientTimeout(sock_connect=START_IDLE_S, sock_read=START_IDLE_S)


class Try:
    """The request's body has the bytes of the blob from `offset` to `size`."""

    def __init__(self, call: Call, blob: BlobId, offset: int, size: int, began_at: float) -> None:
        self._call, self._blob, self._offset, self._size = call, blob, offset, size
        self._silence, self._is_answered = Silence(began_at), False
        self._holds_its_body = "Expect" in call.request.headers  # until it is invited
        self._chunks = self._whole_pack()
        self.source = Resumable(self._chunks, resumes=offset > 0)

    async def answer(self, take: Callable[[bool], Awaitable[T]]) -> T:
        """Before the site would take the node for hung, if only with `busy`. A whole upload then still goes on.

        `take` is told whether this try came after an earlier one, which may have been accepted meanwhile.
        """
        work, goes_on = asyncio.create_task(self._in_turn(take)), False
        try:
            while not work.done():
                if (left_s := self._silence.left_s(host.now())) <= 0:
                    goes_on = self.source.is_whole
                    raise Unfinished(self.source.checked_bytes)
                await asyncio.wait([work], timeout=max(left_s, LOOK_S))
            return work.result()
        finally:
            self._is_answered = True
            if not work.done():
                spawn(asyncio.wait_for(work, None))
                if not goes_on:
                    work.cancel()

    async def _in_turn(self, take: Callable[[bool], Awaitable[T]]) -> T:
        all_tries, key = self._call.services.store.writer.tries, (self._call.site or "", self._blob)
        tries = all_tries.setdefault(key, {})
        earlier, tries[self] = list(tries), None
        try:
            for other in earlier:
                while isinstance(other, Try) and other in tries and (self._offset or other._is_answered):
                    other._cut_if_stalled()
                    await asyncio.sleep(LOOK_S / 8)
            async with aclosing(self._chunks):
                return await take(bool(earlier))
        finally:
            del tries[self]
            if not tries:
                del all_tries[key]

    def _cut_if_stalled(self) -> None:
        """A link that has broken tells the node nothing. A try whose bytes still come may be another program's."""
        if self._silence.awaited_s(host.now()) >= SUPERSEDED_S and (transport := self._call.request.transport):
            transport.abort()

    async def _whole_pack(self) -> AsyncGenerator[tuple[int, bytes], None]:
        """Each chunk with its offset: the start that the cluster has, as far as it is wanted, and then the body."""
        disk = self._call.services.store.disk
        while (at := self.source.wanted) < self._offset:
            size, path = disk.longest_start(self._blob)
            if path and size > at:
                yield at, bytes(await disk.read_step(path, at, min(size, self._offset, at + STEP_BYTES)))
                continue
            async with aclosing(self._fetch(at)) as chunks:
                async for chunk in chunks:
                    yield chunk
        async for chunk in self._body():
            yield chunk
        if self._offset:  # Nothing reads past the end but a header, by a length that no hash has vouched for yet.
            raise Damaged("its stored start claims a header that is longer than all of it")

    async def _fetch(self, first: int) -> AsyncGenerator[tuple[int, bytes], None]:
        call, store, end = self._call, self._call.services.store, self._offset
        sizes = await starts.find(store, self._blob, Sent.parse(call.request.headers.get(SENT_HEADER, "")), end)
        node = store.peers.nearest([node for node, size in sizes.items() if size >= end])
        if node is None:
            raise Unavailable("the start of this upload is gone; ask for the offset again", "resume")
        self._invite()  # The site's link need not idle while the start is fetched, which takes seconds under load.
        path = f"starts/{self._blob}?size={end}&first={first}"
        async with store.peers.call(node, "GET", path, timeout=START_TIMEOUT) as response:
            at = end - (response.content_length or 0)
            async for chunk in intake.body_chunks(response, START_IDLE_S, store.meters.received):
                yield at, chunk
                at += len(chunk)

    def _invite(self) -> None:
        self._call.invite()
        if self._holds_its_body:
            self._holds_its_body = False
            self._silence.end(host.now())

    async def _body(self) -> AsyncGenerator[tuple[int, bytes], None]:
        call, at, meters = self._call, self._offset, self._call.services.store.meters
        self._invite()
        chunks, is_sent_now = call.body(limits.IDLE_S, meters.for_sites, meters.uploads), not call.staged
        while True:
            if is_sent_now:
                self._silence.await_bytes(host.now())
            chunk = await anext(chunks, None)
            self._silence.note_bytes(host.now(), is_sent_now * (self._size - at - len(chunk or b"")))
            if chunk is None:
                return
            yield at, chunk
            at += len(chunk)
