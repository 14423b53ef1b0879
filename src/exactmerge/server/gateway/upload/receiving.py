"""Takes an upload's records from its site to a quorum of disks, and checks them on the way."""

import asyncio
import functools
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import ExitStack, nullcontext, suppress
from dataclasses import dataclass
from typing import cast

from exactmerge import limits
from exactmerge.errors import Damaged, Refused
from exactmerge.flow.constants import SMALL_UPLOAD_BYTES
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer, Checker, Header
from exactmerge.rounds.state.facts import BlobId, Placed
from exactmerge.server._batch import join
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.gateway.services import Services
from exactmerge.server.gateway.upload.validation import Findings, Inspection, Judge, Run, check_runs
from exactmerge.server.store import intake
from exactmerge.server.store.disk import STEP_BYTES, Partial
from exactmerge.server.store.intake import Cut, Source

REQUEST_BYTES = 64 << 10  # what any request holds, however small its body
UNTIMED_BYTES = 128 << 10  # An upload up to this size ends before it can show its link's speed.
LARGEST_BUFFER_BYTES = 16 * limits.MIB  # A larger part goes to the disk as it comes, and is read back for its check.
UNEVENNESS = 1.25  # of a part's bytes for each value, over the upload's mean


def buffer_bytes(layout: Layout, size: int) -> int:
    """The memory that an upload of this size holds while it waits for its site. Most parts fit if it has one rank."""
    largest_part = max(int(UNEVENNESS * layout.largest_part_share * size), 4 * layout.largest_whole_values)
    return REQUEST_BYTES + min(size, max(STEP_BYTES, largest_part if largest_part <= LARGEST_BUFFER_BYTES else 0))


@dataclass
class Progress:
    """How far this node has got with an upload. It stays with the upload's file from one try to the next."""

    terms: object  # of the inspection
    findings: Findings | None = None
    part: int = 1  # the first that is not checked
    checked_bytes: int = 0
    is_changing: bool = False  # while a check adds to the findings, and for good if it fails
    copied_bytes: int = 0  # at most, by the copies that earlier tries began


class Resumable(Source):
    """A pack whose start need not be read, if the node has it. Each of the `chunks` comes with its offset."""

    def __init__(self, chunks: AsyncIterator[tuple[int, bytes]], resumes: bool) -> None:
        super().__init__(self._wanted_of(chunks))
        self.resumes, self.wanted = resumes, 0  # the offset of the next byte to read
        self._progress = Progress(None)
        self.is_whole = False  # whether what is left to do needs neither the site nor a further turn

    @property
    def checked_bytes(self) -> int:
        return self._progress.checked_bytes

    def go_on_from(self, offset: int, progress: Progress) -> None:
        """The node has the bytes before `offset` in the upload's file."""
        self._progress = progress
        rest = max(0, self.wanted - offset)
        self.held, self.wanted = [b"".join(self.held)[-rest:]] if rest else [], max(self.wanted, offset)

    async def _wanted_of(self, chunks: AsyncIterator[tuple[int, bytes]]) -> AsyncIterator[bytes]:
        async for offset, chunk in chunks:
            if offset > self.wanted:
                raise Damaged("a stored start is cut short")
            if rest := chunk[self.wanted - offset :]:
                self.wanted += len(rest)
                yield rest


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
        with ExitStack() as stack:
            if header.total_size > UNTIMED_BYTES:
                stack.enter_context(services.admission.streaming(source.stream, reserved))
            if header.total_size + sum(unkept) <= SMALL_UPLOAD_BYTES and services.upload_batches.note_arrival():
                records = None
                with suppress(Cut):  # The source still holds what came. Streaming meets the cut again, and keeps that.
                    records = await source.take(header.total_size - header.offsets[1])
                if records is not None:
                    _note_whole(source)
                    services.admission.note_checked(0, 0)  # It leaves the count with its batch.
                    return await self._in_a_batch(cover, records)
            if header.total_size > STEP_BYTES and not (isinstance(source, Resumable) and source.resumes):
                await _time_the_link(source, min(STEP_BYTES // 4, header.total_size - header.offsets[1]))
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
        resumes = isinstance(source, Resumable) and source.resumes
        partial = await (store.writer.resume(blob, size) if resumes else store.writer.begin(blob, size, "upload"))
        progress, copying, keep = self._progress_of(partial), list[asyncio.Task[dict[str, int]]](), True
        inherited_bytes = self.header.offsets[progress.part] if partial.written else 0
        if isinstance(source, Resumable):
            source.go_on_from(partial.written, progress)
        self.services.admission.note_checked(0, size - inherited_bytes)

        def copy() -> None:
            copying[:] = [spawn(store.writer.copy_out(blob, size, "upload", partial.follow))]

        def copy_if_due() -> None:
            """A copy begins at the first byte, so on a link that keeps breaking not every try may begin one."""
            if not copying and progress.copied_bytes <= partial.written:
                copy()

        try:
            if not partial.written:
                copy()
            await intake.keeping_the_rest(partial, source, self._write(partial, cover, source, unkept, copy_if_due))
            _note_whole(source)
            await self._read_back(partial, inherited_bytes)
            if not copying:
                copy()
            await partial.commit()
            if copying[0].done() and copying[0].exception():  # Nodes may have come back during a long upload.
                copy()
            return Placed(blob, size, {store.node: store.holdings.incarnation, **await copying[0]})
        except (Refused, Damaged):
            keep = False
            raise
        finally:
            for task in copying:
                task.cancel()
                progress.copied_bytes += partial.written
            # One that has had no check must not come back as a resumed upload, which would pass the others.
            has_begun = partial.written > self.header.offsets[1] or progress.part > 1 or progress.is_changing
            partial.abandon(keep and has_begun)

    def _progress_of(self, partial: Partial) -> Progress:
        terms, progress = self.inspection and self.inspection.terms, partial.notes.progress
        if not (
            isinstance(progress, Progress)
            and progress.terms == terms
            and progress.checked_bytes <= partial.written
            and not progress.is_changing
        ):
            progress = partial.notes.progress = Progress(terms)
        if self.inspection:
            self.inspection.note(progress.findings)
        return progress

    async def _write(
        self, partial: Partial, cover: bytes, source: Source, unkept: Sequence[int], checked: Callable[[], None]
    ) -> None:
        """Checks what is stored and not yet checked, and then the rest. `checked` hears when none of that is left."""
        header, services, progress = self.header, self.services, cast(Progress, partial.notes.progress)
        if partial.written < header.offsets[1]:
            lead = (header.raw + cover)[partial.written :]
            await partial.append(lambda: [lead])

        def prepare(parts: range, chunks: list[Buffer], stored: int, judge: Judge | None) -> Sequence[Buffer]:
            data, progress.is_changing = memoryview(join(chunks) if len(chunks) != 1 else chunks[0]), True
            (found,) = check_runs([Run(header, parts, data, judge)], services.store.disk)
            if isinstance(found, Exception):
                raise found
            if self.inspection:
                self.inspection.note(found)
            progress.findings, progress.part, progress.checked_bytes = found, parts.stop, header.offsets[parts.stop]
            progress.is_changing = False
            return [data[stored:]] if stored < len(data) else []

        beside = [sum(unkept[matrices.start : matrices.stop]) for matrices in self.layout.parts] if unkept else []
        reserved = buffer_bytes(self.layout, header.total_size)
        for parts in intake.runs_of_parts(header, progress.part, beside[progress.part - 1 :], source.stream):
            start, end = header.offsets[parts.start], header.offsets[parts.stop]
            if is_large := max(header.sizes[parts.start : parts.stop]) > reserved:
                await self._spool(partial, source, end)
            judge, stored = await self._judge(parts), min(partial.written, end) - start
            room = services.bulk.claim(end - start - reserved, None, party="parts") if is_large else nullcontext()
            async with room:
                chunks = await source.take(end - start - stored)
                if stored:
                    chunks.insert(0, await services.store.disk.read_step(partial.path, start, start + stored))
                services.store.meters.note_end("byte")
                on = functools.partial(services.admission.compute, source.stream.seconds_for(partial.size - start))
                await partial.append(functools.partial(prepare, parts, chunks, stored, judge), on)
                del chunks
            services.admission.note_checked(end - start, partial.size - end)
            self.check_wanted()
            if partial.written == end:
                checked()
        if self.inspection:
            self.inspection.finish()

    async def _spool(self, partial: Partial, source: Source, end: int) -> None:
        """So that a slow link holds no more memory than a step."""
        while partial.written < end:
            chunks = await source.take(min(STEP_BYTES, end - partial.written))
            await partial.append(chunks.copy, is_checked=False)
            self.check_wanted()

    async def _read_back(self, partial: Partial, size: int) -> None:
        """Hashes what earlier tries have left, once. The file was closed meanwhile, so a lost write may go untold."""
        if size:
            disk, checker = self.services.store.disk, Checker(self.header, self.services.store.disk.digests)
            stored = Source(disk.read_start(partial.path, 0, size))
            if await stored.read(len(self.header.raw)) != self.header.raw:
                raise Damaged(f"the stored header of blob {self.blob.hash} has changed")
            for at in range(self.header.offsets[0], size, STEP_BYTES):
                await disk.run(functools.partial(checker.feed, await stored.read(min(STEP_BYTES, size - at))))


async def _time_the_link(source: Source, size: int) -> None:
    """Before the node waits for anything else. A slow link that passed for a fast one would be checked last."""
    with suppress(Cut):  # Streaming meets it again.
        taken = await source.take(size)
        source.held = [*taken, *source.held]
        source.stream.end_first_look()


def _note_whole(source: Source) -> None:
    if isinstance(source, Resumable):
        source.is_whole = True
