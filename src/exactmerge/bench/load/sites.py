"""One site's round, through the same client core as `Site`. It checks what it downloads and keeps none of it."""

import asyncio
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

from exactmerge.bench.load.uploads import Upload
from exactmerge.bench.meeting import sleep_until
from exactmerge.bench.plan import Plan
from exactmerge.bench.records import Ahead, Call, CallKind, Outcome, SiteRun, VersionId
from exactmerge.client.http.download import LANES_AHEAD, Span, download
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.uploading import send_upload
from exactmerge.client.http.versions import Version, get_expected, get_latest, get_version, wait_for_version
from exactmerge.client.site.scoring import new_score, send_score
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Buffer
from exactmerge.formats.upload import Cover

T = TypeVar("T")

RESEND_PAUSE_S = 1.0


class Mishaps(NamedTuple):
    cut_after: float | None  # a share of the upload
    sends_twice: bool


@dataclass
class Fetched:
    """What a site's workspace would have of the next version. It lasts from one round to the next."""

    after: str = ""  # the manifest of the version after which all has been fetched ahead
    hashes: set[str] = field(default_factory=set)


async def recorded(run: SiteRun, kind: CallKind, call: Callable[[], Awaitable[T]]) -> T | None:
    """Record how the call ends, and repeat it for as long as that is safe. The round's time limit ends this."""
    while True:
        began = time.time()
        try:
            result = await call()
        except ExactMergeError as error:
            outcome: Outcome = "refused" if isinstance(error, Refused) else "unknown"
            run.calls.append(Call(kind, outcome, began, time.time(), str(error)))
            if not isinstance(error, Unavailable):
                return None
        else:
            run.calls.append(Call(kind, "done", began, time.time()))
            return result


class LoadSite:
    def __init__(
        self,
        plan: Plan,
        model: str,
        transport: Transport,
        cover: Cover,
        run: SiteRun,
        mishaps: Mishaps,
        fetched: Fetched,
    ) -> None:
        self.run, self._fetched = run, fetched
        self._ahead: asyncio.Task[object] | None = None
        self._holds: Version | None = None
        self._plan, self._model, self._transport, self._cover, self._mishaps = plan, model, transport, cover, mishaps
        self._buffers: list[Buffer] = []
        self._tried = False
        self._offered_bytes = 0

    def keep_fetching_ahead(self, start: Version) -> None:
        """Beside the upload, if the time for training was too short."""
        if start.manifest.deferred and self._fetched.after != start.digest:
            self._ahead = asyncio.create_task(self._fetch_ahead(start))

    async def fetch_ahead(self) -> Ahead | None:
        """After the round, as a site does while it trains."""
        async with self._transport:
            size = await self._fetch_ahead(self._holds) if self._holds else 0
        return Ahead(self.run.site, size, None, time.time()) if size else None

    async def _fetch_ahead(self, start: Version) -> int:
        size = 0

        async def receive(span: Span, _: list[Buffer]) -> None:
            nonlocal size
            size += span.size
            self._fetched.hashes.add(sys.intern(span.hash))

        with suppress(ExactMergeError):  # The next download then has the rest.
            if not self.run.dense and (expected := await get_expected(self._transport, start)):
                await download(self._transport, expected.update_spans(), receive, LANES_AHEAD)
            self._fetched.after = start.digest
        return size

    async def upload(self, upload: Upload | Callable[[], Upload], coding: asyncio.Lock) -> None:
        """Takes an upload that was coded ahead, or the function that codes it."""
        run = self.run
        self._transport.presence.say("training")
        if isinstance(upload, Upload):
            run.coding_s = upload.cpu_s / (self._plan.site_cores or 1)
            await sleep_until(run.trained_at + run.coding_s)
        else:
            await sleep_until(run.trained_at)
            async with coding:
                run.queued_s = max(0.0, time.time() - run.trained_at)
                upload = await asyncio.to_thread(upload)
        run.upload, run.sent_bytes, self._buffers = upload.header.name, upload.header.total_size, upload.buffers
        if self._plan.late_uploads and run.link:
            await asyncio.sleep((1 - self._plan.scale) * run.sent_bytes / run.link.up_bytes_per_s)
        await recorded(run, "upload", self._send)

    async def follow(self) -> None:
        """Wait for the next version and fetch it."""
        self._transport.presence.say("waiting")
        async with self._transport:
            if self._plan.scores:
                await self._score()
            if self._mishaps.sends_twice and self.run.receipt:
                self.run.sent_twice = True
                self.run.second_receipt = await recorded(self.run, "upload", self._send_again)
            while latest := await recorded(self.run, "wait", self._wait):
                if latest.version > self._cover.version:
                    await recorded(self.run, "download", lambda: self._fetch(latest))
                    return
                await recorded(self.run, "upload", lambda: self._send(resend=True))
                await asyncio.sleep(RESEND_PAUSE_S)

    async def _score(self) -> None:
        """With the calls of `Site.report`, at the moment when a Learner makes them."""
        cover = self._cover

        async def report() -> None:
            await get_latest(self._transport, self._model)
            await send_score(self._transport, self._model, cover.version, score)

        metrics = {"loss": 1 / (3 + self.run.site + cover.version), "exact_match": 1 - 1 / (7 + self.run.site)}
        score = new_score(metrics, cover.examples, cover.manifest, public_records=False)
        await recorded(self.run, "score", report)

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
            progress=self._cut_once,
        )

    def _cut_once(self, size: int) -> None:
        """Called before each block leaves. The error ends the request and its connection, as a lost link would."""
        self._offered_bytes += size
        share = self._mishaps.cut_after
        if share is not None and not self.run.was_cut and self._offered_bytes > share * self.run.sent_bytes:
            self.run.was_cut = True
            raise ConnectionResetError("the benchmark cut this upload")

    async def _send_again(self) -> Receipt:
        """As a site that remembers nothing of the first time, on a new connection."""
        await self._transport.close()
        return await send_upload(self._transport, self._model, self._cover.version + 1, self.run.upload, self._buffers)

    async def _wait(self) -> Latest:
        return await wait_for_version(self._transport, self._model, self._cover.version, self._cover.version)

    async def _fetch(self, latest: Latest) -> None:
        if self._ahead:
            self._ahead.cancel()
        version = await get_version(self._transport, self._model, latest.version, latest.manifest)
        spans = [span for span in version.update_spans() if span.hash not in self._fetched.hashes]
        if self.run.dense:
            spans = [span for kind in ("head", "base", "grid", "spill") for span in version.spans(kind)]
        await download(self._transport, spans, lanes=self._plan.lanes)
        self.run.received_bytes = sum(span.size for span in spans)
        self.run.holds, self._holds = VersionId(version.number, version.digest), version
        self._fetched.hashes.clear()
