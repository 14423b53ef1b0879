"""Takes an upload's records from its site to a quorum of disks, and checks them on the way."""

import functools
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass

from exactmerge import limits
from exactmerge.errors import Unavailable
from exactmerge.flow.constants import SMALL_UPLOAD_BYTES
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer, Header
from exactmerge.rounds.state.facts import BlobId, Placed
from exactmerge.server._batch import join
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.gateway.services import Services
from exactmerge.server.gateway.upload.validation import Inspection, Judge, Run, check_runs
from exactmerge.server.store import intake
from exactmerge.server.store.disk import STEP_BYTES, Partial
from exactmerge.server.store.intake import Cut, Source

REQUEST_BYTES = 64 << 10  # what any request holds, however small its body
UNTIMED_BYTES = 128 << 10  # An upload up to this size ends before it can show its link's speed.
UNEVENNESS = 1.25  # of a part's bytes for each value, over the upload's mean


def buffer_bytes(layout: Layout, size: int) -> int:
    """About the memory that an upload of this size holds at once, if it has one rank throughout."""
    largest_part = max(int(UNEVENNESS * layout.largest_part_share * size), 4 * layout.largest_whole_values)
    return REQUEST_BYTES + min(size, max(STEP_BYTES, largest_part))


@dataclass(frozen=True)
class Arrival:
    services: Services
    blob: BlobId
    header: Header
    layout: Layout
    inspection: Inspection | None
    check_wanted: Callable[[], None]  # raises once the upload can no longer count

    async def place(self, cover: bytes, source: Source) -> Placed:
        """`source` has all that follows the cover."""
        header, services = self.header, self.services
        unkept = services.heads.unkept_bytes(self.layout)
        reserved = buffer_bytes(self.layout, header.total_size)
        async with AsyncExitStack() as stack:
            if (excess := max(header.sizes) - reserved) > 0:
                await stack.enter_async_context(services.bulk.claim(excess, limits.QUEUE_S))
            if header.total_size > UNTIMED_BYTES:
                stack.enter_context(services.admission.streaming(source.stream, reserved))
            if header.total_size + sum(unkept) <= SMALL_UPLOAD_BYTES and services.upload_batches.note_arrival():
                records = None
                with suppress(Cut):  # The source still holds what came. Streaming meets the cut again, and keeps that.
                    records = await source.take(header.total_size - header.offsets[1])
                if records is not None:
                    return await self._in_a_batch(cover, records)
            return await self._streamed(cover, source, unkept)

    async def _judge(self, parts: range) -> Judge | None:
        return await self.inspection.judge(self.header, parts) if self.inspection else None

    async def _in_a_batch(self, cover: bytes, chunks: list[Buffer]) -> Placed:
        header = self.header
        pack = b"".join((header.raw, cover, *chunks))
        chunks.clear()
        self.services.store.meters.note_end("byte")
        judge = await self._judge(parts := range(1, len(header.sizes)))
        self.check_wanted()
        run = Run(header, parts, memoryview(pack)[header.offsets[1] :], judge)
        return await self.services.upload_batches.place(self.blob, pack, run, self.inspection)

    async def _streamed(self, cover: bytes, source: Source, unkept: Sequence[int]) -> Placed:
        store, blob, size = self.services.store, self.blob, self.header.total_size
        partial = await store.writer.begin(blob, size, "upload")
        copying = spawn(store.writer.copy_out(blob, size, "upload", partial.follow))
        try:
            await intake.keeping_the_rest(partial, source, self._write(partial, cover, source, unkept))
            await partial.commit()
            if copying.done() and copying.exception():  # Nodes may have come back during a long upload.
                copying = spawn(store.writer.copy_out(blob, size, "upload", partial.follow))
            return Placed(blob, size, {store.node: store.holdings.incarnation, **await copying})
        finally:
            copying.cancel()
            partial.abandon(keep=False)

    async def _write(self, partial: Partial, cover: bytes, source: Source, unkept: Sequence[int]) -> None:
        header, services = self.header, self.services
        await partial.append(lambda: [header.raw, cover])

        def prepare(parts: range, chunks: list[Buffer], judge: Judge | None) -> Sequence[Buffer]:
            data = join(chunks)
            (found,) = check_runs([Run(header, parts, memoryview(data), judge)], services.store.disk)
            if isinstance(found, Exception):
                raise found
            if self.inspection:
                self.inspection.note(found)
            return [data]

        beside = [sum(unkept[matrices.start : matrices.stop]) for matrices in self.layout.parts] if unkept else ()
        for parts in intake.runs_of_parts(header, 1, beside, source.stream):
            judge = await self._judge(parts)
            chunks = await source.take(header.offsets[parts.stop] - header.offsets[parts.start])
            services.store.meters.note_end("byte")
            on = functools.partial(
                services.admission.compute, source.stream.seconds_for(partial.size - partial.written)
            )
            try:
                await partial.append(functools.partial(prepare, parts, chunks, judge), on)
            except Unavailable as error:
                partial.abandon(keep=error.code == "busy" and partial.written > header.offsets[1])
                raise
            self.check_wanted()
        if self.inspection:
            self.inspection.finish()
