"""One site's round, through the same client core as `Site`. It checks what it downloads and keeps none of it."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from exactmerge.arithmetic.types import Factors, Head
from exactmerge.bench.meeting import sleep_until
from exactmerge.bench.plan import Plan
from exactmerge.bench.records import Call, CallKind, Outcome, SiteRun, VersionId
from exactmerge.client.http.download import download
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.uploading import send_upload
from exactmerge.client.http.versions import get_version, wait_for_version
from exactmerge.codec.upload import Draft
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer
from exactmerge.formats.upload import Cover

T = TypeVar("T")

RESEND_PAUSE_S = 1.0


class LoadSite:
    def __init__(self, plan: Plan, model: str, transport: Transport, cover: Cover, run: SiteRun) -> None:
        self.run = run
        self._plan, self._model, self._transport, self._cover = plan, model, transport, cover
        self._buffers: list[Buffer] = []
        self._tried = False

    async def upload(
        self, records: Sequence[Factors], layout: Layout, heads: Sequence[Head], coding: asyncio.Lock
    ) -> None:
        await sleep_until(self.run.trained_at)
        async with coding:
            self.run.queued_s = max(0.0, time.time() - self.run.trained_at)
            header, self._buffers = await asyncio.to_thread(
                lambda: Draft(self._cover, records, layout).code(heads.__getitem__, self._plan.upload_tolerance)
            )
        self.run.upload, self.run.sent_bytes = header.name, header.total_size
        await self._call("upload", self._send)

    async def follow(self) -> None:
        """Wait for the next version and fetch it."""
        async with self._transport:
            while latest := await self._call("wait", self._wait):
                if latest.version > self._cover.version:
                    await self._call("download", lambda: self._fetch(latest))
                    return
                await self._call("upload", lambda: self._send(resend=True))
                await asyncio.sleep(RESEND_PAUSE_S)

    async def _send(self, resend: bool = False) -> None:
        # Asking about an upload whose copies are lost might only repeat its receipt.
        tried_before, self._tried = self._tried and not resend, True
        self.run.receipt = await send_upload(
            self._transport,
            self._model,
            self._cover.version + 1,
            self.run.upload,
            self._buffers,
            tried_before=tried_before,
        )

    async def _wait(self) -> Latest:
        return await wait_for_version(self._transport, self._model, self._cover.version, self._cover.version)

    async def _fetch(self, latest: Latest) -> None:
        version = await get_version(self._transport, self._model, latest.version, latest.manifest)
        spans = version.update_spans()
        if self.run.dense:
            spans = [span for kind in ("head", "base", "grid") for span in version.spans(kind)]
        await download(self._transport, spans, lanes=self._plan.lanes)
        self.run.received_bytes = sum(span.size for span in spans)
        self.run.holds = VersionId(version.number, version.digest)

    async def _call(self, kind: CallKind, call: Callable[[], Awaitable[T]]) -> T | None:
        """Record how the call ends, and repeat it for as long as that is safe. The round's time limit ends this."""
        while True:
            began = time.time()
            try:
                result = await call()
            except ExactMergeError as error:
                outcome: Outcome = "refused" if isinstance(error, Refused) else "unknown"
                self.run.calls.append(Call(kind, outcome, began, time.time(), str(error)))
                if not isinstance(error, Unavailable):
                    return None
            else:
                self.run.calls.append(Call(kind, "done", began, time.time()))
                return result
