"""Pushing PEFT's own two files, for curl: the node does what the Python client would."""

import asyncio
import math
import shutil
import tempfile
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path
from typing import Annotated, Any, TypeVar, cast

import numpy as np
from aiohttp import BodyPartReader
from aiohttp.http import HttpProcessingError
from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.rounding import start
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.checkpoints.adapter import read_adapter, stamp_of
from exactmerge.checkpoints.base import select
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.starting import ADAPTER_CONFIG, ADAPTER_WEIGHTS
from exactmerge.errors import Refused, quote
from exactmerge.formats import upload
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Header
from exactmerge.server.gateway import refusing
from exactmerge.server.gateway.accepting import Incoming, metrics_in
from exactmerge.server.gateway.call import MODEL, Access, Call, Number, Routes
from exactmerge.server.gateway.uploads import buffer_bytes
from exactmerge.server.store.disk import STEP_BYTES, Disk, Partial
from exactmerge.server.store.intake import Cut, Source

T = TypeVar("T")

FILES = {"config": ADAPTER_CONFIG, "weights": ADAPTER_WEIGHTS}
UPLOAD = "upload"  # the file that is made of them

routes = Routes()


class PushQuery(Struct, forbid_unknown_fields=True):
    examples: Annotated[int, Meta(ge=1, le=limits.EXAMPLES)]
    # The start, which by default is what the adapter's stamp says. A fresh adapter gives version and rank=0.
    version: Number | None = None
    rank: Annotated[int, Meta(ge=0, le=limits.RANK)] | None = None
    targets: str | None = None
    assume_start: bool = False
    again: Number = 0  # the number of the site's last refusal, to push an adapter that was refused before


def stamp_for(call: Call, layout: Layout, version: int, rank: int, targets: str | None) -> Stamp:
    model = call.model
    if rank > layout.max_rank:
        raise Refused(f"rank {rank} is above the model's largest, {layout.max_rank}")
    matrices = select(layout, targets.split(",") if targets else None)
    return Stamp(model.round.model_id, version, model.kept(version).manifest, rank, tuple(matrices))


async def starting_matrix(call: Call, stamp: Stamp, matrix: int) -> Array:
    """The matrix as a site with this start has it in its base."""
    catalog, model = call.services.catalog, call.model
    layout, where = await catalog.layout(model), (model, stamp.version, matrix)
    shared, head = Shared(await catalog.base(*where), await catalog.grid(*where)), await catalog.head(*where)
    form = (
        stamp.start_rank(layout, matrix),
        FLOATS[layout.start_dtype(matrix)],
        matrix,
        layout.matrices[matrix].module,
    )
    return await call.services.threads.run(start, shared, head, *form)


async def _fixed_tensor(call: Call, layout: Layout, key: str) -> Array:
    addresses = await call.services.catalog.fixed_addresses(call.model)
    parts = []
    for chunk, address in zip(layout.fixed_chunks(), addresses, strict=True):
        if (chunk.kind, chunk.name) == ("tensor", key):
            parts += await call.services.store.reader.read(address.blob, [address.part])
    dtype = next(tensor.dtype for tensor in layout.tensors if tensor.key == key)
    if dtype not in FLOATS:
        raise Refused(f"the adapter holds a copy of {quote(key)}, which is not a float tensor")
    return np.frombuffer(b"".join(parts), FLOATS[dtype])


def _file_for(part: object, folder: Path) -> Path:
    if not isinstance(part, BodyPartReader) or part.name not in FILES or (folder / FILES[part.name]).exists():
        raise Refused("the form must have the two fields `config` and `weights`, once each")
    if (part.filename or "").endswith(".bin"):
        raise Refused("adapter_model.bin is a pickle, which can run code; save the adapter as safetensors")
    return folder / FILES[part.name]


def largest_form(layout: Layout) -> int:
    """Factors at the largest rank and a copy of every tensor, all in float64, with the longest config and header."""
    copies = 8 * sum(math.prod(tensor.shape) for tensor in layout.tensors)
    texts = limits.ADAPTER_CONFIG_BYTES + limits.SAFETENSORS_HEADER_BYTES
    return min(limits.UPLOAD_BYTES, 2 * upload.largest_upload(layout) + copies + texts)


@asynccontextmanager
async def _scratch(call: Call, size: int) -> AsyncIterator[tuple[Path, Partial]]:
    """A folder, and room for the form and the upload made of it. The room is that of a blob which never comes."""
    store = call.services.store
    room = await store.writer.begin(call.model.blob("form"), 2 * size, "upload")
    try:
        folder = Path(await store.disk.run(lambda: tempfile.mkdtemp(dir=store.disk.folder / "forms")))
        try:
            yield folder, room
        finally:
            await store.disk.threads.run(shutil.rmtree, folder, ignore_errors=True)
    finally:
        room.abandon(keep=False)


async def _spool(call: Call, folder: Path, room: Partial) -> None:
    if call.request.content_type != "multipart/form-data":
        raise Refused(
            "send the two files as a form: -F config=@adapter_config.json -F weights=@adapter_model.safetensors"
        )
    store, clock, gained = call.services.store, asyncio.get_running_loop().time, 0
    call.invite()
    try:
        async with asyncio.timeout(limits.IDLE_S) as stall:
            form = await call.request.multipart()
            while part := await form.next():
                with _file_for(part, folder).open("wb") as file:
                    while data := await cast(BodyPartReader, part).read_chunk(STEP_BYTES // 2):
                        for meter in (store.meters.received, store.meters.for_sites, store.meters.uploads):
                            meter.bytes += len(data)
                        await store.disk.run(lambda: file.write(data))
                        room.written += len(data)
                        if (gained := gained + len(data)) >= limits.PROGRESS_BYTES:
                            gained = 0
                            stall.reschedule(clock() + limits.IDLE_S)
    except (TimeoutError, ConnectionError) as error:
        raise Cut("the form stalled or was cut") from error
    except (ValueError, AssertionError, RuntimeError, HttpProcessingError) as error:
        raise Refused(f"the form is malformed: {quote(str(error))}") from error


def _start(call: Call, asked: PushQuery, layout: Layout, found: Stamp | None) -> Stamp:
    if asked.version is not None and asked.rank is not None:
        return stamp_for(call, layout, asked.version, asked.rank, asked.targets)
    if found is None or asked.version is not None or asked.rank is not None:
        raise Refused(
            "say where the adapter started with both `version` and `rank` (0 for a fresh adapter), "
            "or push an adapter that carries its stamp and give neither",
            "wrong_start",
        )
    if found.model_id != call.model.round.model_id:
        raise Refused("the adapter started from another model; push it there, or pull and train again", "wrong_start")
    return found


async def _steps(disk: Disk, path: Path) -> AsyncIterator[bytes]:
    file, offset = await disk.run(lambda: disk.files.open(path)), 0
    while data := await disk.run(partial(file.read, offset, STEP_BYTES)):
        offset += len(data)
        yield data


@routes.add("POST", MODEL + "/adapters", Access.SITE, query=PushQuery, body="multipart/form-data", answer=Receipt)
@refusing.final
async def push_adapter(call: Call) -> Receipt:
    """Push an adapter as the form fields `config` and `weights`. It cannot resume, but is safe to repeat."""
    services, asked, loop = call.services, call.query(PushQuery), asyncio.get_running_loop()
    layout = await services.catalog.layout(call.model)
    size = call.length(largest_form(layout))

    def fetch(work: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(work, loop).result(limits.IDLE_S)

    def convert(start: Stamp) -> tuple[str, Header]:
        """Puts the upload in place of the form, so that it holds no memory while it is checked and copied."""

        def head(matrix: int) -> Head:
            return fetch(services.heads.get(services.catalog, call.model, start.version, matrix))

        adapter = read_adapter(
            folder,
            layout,
            start,
            lambda matrix: fetch(starting_matrix(call, start, matrix)),
            lambda key: fetch(_fixed_tensor(call, layout, key)),
            asked.assume_start,
            fetch(services.catalog.manifest(call.model, start.version)).learnt,
            head,
        )
        cover = upload.Cover(
            call.site or "", start.version, start.manifest, asked.examples, adapter.stamped, asked.assume_start
        )
        # Never coded: that would save nothing on the site's link, and the whole code would have to be in memory.
        upload.check_shapes(adapter.records, layout)
        header, buffers = upload.upload_buffers(cover, adapter.records)
        with (folder / UPLOAD).open("wb") as file:
            file.writelines(buffers)
        (folder / ADAPTER_WEIGHTS).unlink()
        return upload.adapter_name(upload.factors_digest(header, cover), cover.examples), header

    async with (
        services.admission.slot(size, buffer_bytes(layout, size)),
        _scratch(call, size) as (folder, room),
    ):
        await _spool(call, folder, room)
        # Not on the disk's threads, which the conversion itself waits for.
        start = _start(call, asked, layout, await asyncio.to_thread(stamp_of, folder, layout))
        # The file is mapped, and some factors are copied from it. The queue is no longer than the slots allow.
        async with services.forms.claim(2 * size, None):
            adapter, header = await asyncio.to_thread(convert, start)
        incoming = Incoming(
            call,
            call.site or "",
            start.version + 1,
            header.name,
            asked.again,
            metrics_in(call),
            adapter,
            from_form=True,
        )
        if receipt := await incoming.receipt():
            return receipt
        room.size = room.written  # The upload now claims the rest for itself.
        return await incoming.accept(Source(_steps(services.store.disk, folder / UPLOAD)), header.total_size)
