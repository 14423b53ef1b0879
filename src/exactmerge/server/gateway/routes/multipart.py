"""Pushing PEFT's own two files and their proof, for curl: the node does what the Python client would."""

import asyncio
import math
from collections.abc import AsyncIterator, Coroutine
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Annotated, Any, NamedTuple, TypeVar

import numpy as np
from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.rounding import start
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.checkpoints.base import select
from exactmerge.checkpoints.peft.adapter import read_adapter, stamp_of
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.codec.shard import spill_bases_in, spills_in
from exactmerge.errors import ExactMergeError, Refused, quote
from exactmerge.flow.memory import form_bytes
from exactmerge.formats import upload
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Buffer, Header, digest
from exactmerge.formats.proof import PROOF_BYTES, PROOF_FILE, Verdict
from exactmerge.formats.receipts import may_hide_a_receipt, receipt_despite
from exactmerge.formats.review import EPSILON
from exactmerge.formats.shards import Tile
from exactmerge.formats.text import printable
from exactmerge.rounds.refusals import NAME_CHARACTERS, Named, short
from exactmerge.server.gateway.call import MODEL, Access, Call, Number, Routes
from exactmerge.server.gateway.routes.receipts import Sought, find
from exactmerge.server.gateway.upload.accepting import Incoming, lost_copies, metrics_in
from exactmerge.server.gateway.upload.receiving import buffer_bytes
from exactmerge.server.gateway.upload.spooling import spooled
from exactmerge.server.store.disk import STEP_BYTES, Disk
from exactmerge.server.store.intake import Source
from exactmerge.verify.identifying import Saved, identify
from exactmerge.verify.judging import judge_folder

T = TypeVar("T")

UPLOAD = "upload"  # the file that is made of the form

routes = Routes()


class PushQuery(Struct):
    examples: Annotated[int, Meta(ge=1, le=limits.EXAMPLES)]
    # The start, which by default is what the stamp or the proof says. A fresh adapter has rank=0.
    version: Number | None = None
    rank: Annotated[int, Meta(ge=0, le=limits.RANK)] | None = None
    targets: str | None = None
    assume_start: bool = False
    own_code: str = ""  # patterns, with commas between, that allow the code which the proof names
    again: Number = 0  # the number of the site's last refusal, to push an adapter that was refused before


def stamp_for(call: Call, layout: Layout, version: int, rank: int, targets: str | None) -> Stamp:
    model = call.model
    if rank > layout.max_rank:
        raise Refused(f"rank {rank} is above the model's largest, {layout.max_rank}")
    matrices = select(layout, targets.split(",") if targets else None)
    heeded = model.sites[call.site].heeded if call.site in model.sites else ""
    return Stamp(model.id, version, model.kept(version).manifest, rank, tuple(matrices), heeded=heeded)


async def starting_matrix(call: Call, stamp: Stamp, matrix: int) -> Array:
    """The matrix as a site with this start has it in its base."""
    catalog, model = call.services.catalog, call.model
    layout, head = await catalog.layout(model), await catalog.head(model, stamp.version, matrix)
    spec, dtype = layout.matrices[matrix], FLOATS[layout.start_dtype(matrix)]
    values = np.empty((spec.rows, spec.columns), dtype)

    def fold(shared: Shared, tile: Tile, spills: Buffer) -> None:
        shard = layout.shards[tile.shard]
        spill = spills_in(spills, shard, basis)[tile.number - shard.tiles[0].number]
        rows, rank = Head(head.b[tile.slice], head.a), stamp.start_rank(layout, matrix)
        start(shared, rows, rank, dtype, tile.number, spec.module, lambda *_: values[tile.slice], spill)

    first, basis = layout.head_shard(matrix), None
    if not first.tiles:
        bases = await catalog.piece(model, stamp.version, first.number, "spill")
        (basis,) = await call.services.threads.run(spill_bases_in, bases, first)
    for tile in layout.tiles_of(matrix):
        spills = await catalog.piece(model, stamp.version, tile.shard, "spill")
        await call.services.threads.run(fold, await catalog.shared(model, stamp.version, tile), tile, spills)
    return values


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


def largest_form(layout: Layout) -> int:
    """Factors at the largest rank and a copy of every tensor, all in float64, and the longest texts.

    Only a model with many matrices has a use for the second half of the longest header.
    """
    copies = 8 * sum(math.prod(tensor.shape) for tensor in layout.tensors)
    header = min(limits.SAFETENSORS_HEADER_BYTES, limits.SAFETENSORS_HEADER_BYTES // 2 + 512 * len(layout.matrices))
    texts = limits.ADAPTER_CONFIG_BYTES + header + PROOF_BYTES
    return min(limits.UPLOAD_BYTES, 2 * upload.largest_upload(layout) + copies + texts)


def _check_kept(call: Call, version: int) -> None:
    """A form cannot be read without its start. Only the receipts can tell whether this error is a refusal."""
    if version < call.model.version and version not in call.model.versions:
        message = f"version {version}, where this adapter started, is long past; pull and train again"
        raise ExactMergeError(message, "forgotten")
    call.model.kept(version)


def _start(call: Call, asked: PushQuery, layout: Layout, found: Stamp | None) -> Stamp:
    if asked.version is not None and asked.rank is not None:
        _check_kept(call, asked.version)
        return stamp_for(call, layout, asked.version, asked.rank, asked.targets)
    if found is None or asked.version is not None or asked.rank is not None:
        raise Refused(
            "say where the adapter started with both `version` and `rank` (0 for a fresh adapter), "
            "or push an adapter that carries its stamp or its proof and give neither",
            "wrong_start",
        )
    if found.model_id != call.model.round.model_id:
        raise Refused("the adapter started from another model; push it there, or pull and train again", "wrong_start")
    if asked.targets and set(select(layout, asked.targets.split(","))) != set(found.matrices):
        raise Refused(
            f"the adapter did not start with the targets {quote(asked.targets)}; leave `targets` out", "wrong_start"
        )
    _check_kept(call, found.version)
    return found


class _Converted(NamedTuple):
    factors: str  # their `adapter_digest`
    header: Header
    verdict: Verdict
    shows_start: bool  # by its stamp or its proof


def _judge(folder: Path, layout: Layout, start: Stamp) -> Verdict:
    if not (folder / PROOF_FILE).exists():
        return Verdict("unverified", f"the form lacks -F proof=@{PROOF_FILE}")
    verdict = judge_folder(folder, layout, start)
    return replace(verdict, reason=printable(verdict.reason))


async def _steps(disk: Disk, path: Path) -> AsyncIterator[bytes]:
    file, offset = await disk.run(lambda: disk.files.open(path)), 0
    while data := await disk.run(partial(file.read, offset, STEP_BYTES)):
        offset += len(data)
        yield data


@routes.add(
    "POST", MODEL + "/adapters", Access.SITE, query=PushQuery, body="multipart/form-data", answer=Receipt, final=True
)
async def push_adapter(call: Call) -> Receipt:
    """Push an adapter as the form fields `config`, `weights` and `proof`. It cannot resume, but is safe to repeat."""
    services, asked, loop = call.services, call.query(PushQuery), asyncio.get_running_loop()
    layout = await services.catalog.layout(call.model)
    size = call.length(largest_form(layout))

    def fetch(work: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(work, loop).result(limits.IDLE_S)

    def convert(start: Stamp, vouched: bool) -> _Converted:
        """Puts the upload on the disk, so that it holds no memory while it is checked and copied."""

        def head(matrix: int) -> Head:
            return fetch(services.heads.get(services.catalog, call.model, start.version, matrix))

        adapter = read_adapter(
            spool.folder,
            layout,
            start,
            lambda matrix: fetch(starting_matrix(call, start, matrix)),
            lambda key: fetch(_fixed_tensor(call, layout, key)),
            vouched,
            fetch(services.catalog.manifest(call.model, start.version)).learnt,
            head,
            judge=partial(_judge, spool.folder, layout, start),
            original=lambda matrix: fetch(starting_matrix(call, replace(start, version=0), matrix)),
        )
        claims = (start.version, start.manifest, asked.examples, adapter.stamped, vouched)
        cover = upload.Cover(call.site or "", *claims, values=saved.values, heeded=start.heeded)
        cover = cover.with_verdict(adapter.verdict, EPSILON in metrics_in(call))
        # Never coded: that would save nothing on the site's link, and the whole code would have to be in memory.
        upload.check_shapes(adapter.records, layout)
        digests = list(map(upload.record_digest, adapter.records))
        header, buffers = upload.upload_buffers(cover, adapter.records, digests, layout)
        with (spool.folder / UPLOAD).open("wb") as file:
            file.writelines(buffers)
        return _Converted(upload.adapter_digest(digests), header, adapter.verdict, cover.stamped or cover.verified)

    def incoming_of(start: Stamp, form: _Converted) -> Incoming:
        names = (upload.adapter_name(each, asked.examples) for each in (form.factors, saved.values))
        named = Named(start.version + 1, form.header.name, *names)
        return Incoming(call, call.site or "", named, asked.again, metrics_in(call), form.verdict.reason)

    async def name_as_vouched(start: Stamp) -> Receipt | None:
        """A form that is refused as it stands may have been sent with `assume_start` too.

        This names that upload for the call, so the refusal also holds for such an attempt that is still on its way.
        """
        try:
            return await incoming_of(start, await spool.read(lambda: convert(start, True))).receipt()
        except Refused as answer:
            if answer.code == "set_aside":
                raise
        return None

    async def read_form() -> tuple[Stamp, _Converted] | Receipt:
        start = stamp_for(call, layout, call.model.version, 0, None)  # A fresh adapter shows none.
        try:
            start = _start(call, asked, layout, await spool.read(lambda: stamp_of(spool.folder, layout)))
            form = await spool.read(lambda: convert(start, asked.assume_start))
        except Refused:
            _check_kept(call, start.version)  # It may have expired meanwhile.
            await services.mirror.sync()
            if receipt := await name_as_vouched(start):
                return receipt
            raise
        await spool.use_up()
        return start, form

    async def receipt_by_values(error: ExactMergeError) -> Receipt:
        await services.mirror.sync()
        own = (saved.stamp.version + 1, saved.stamp.model_id) if saved.stamp else (0, "")
        named = own if asked.version is None or saved.stamp else (asked.version + 1, "")
        found = await find(call, Sought(asked.examples, saved.values, saved.factors, *named))
        if found.receipt and found.resend:
            raise lost_copies(found.receipt.upload)
        return receipt_despite(error, found, {named[0], call.upload.round if call.upload else 0}, "forgotten")

    async with (
        services.admission.slot(size, buffer_bytes(layout, size), model=call.model.name),
        spooled(call, size) as spool,
    ):
        call.form = digest(*spool.adapter_hashes, b"%d" % asked.examples)[:NAME_CHARACTERS]
        saved, shows_start = Saved(), False
        try:
            # The slots bound this queue.
            async with services.forms.claim(form_bytes(layout, size), None, party=call.model.name):
                saved = await spool.read(lambda: identify(spool.folder, layout))
                call.form = short(upload.adapter_name(saved.values, asked.examples)) or call.form
                if isinstance(read := await read_form(), Receipt):
                    return read
            start, form = read
            incoming, shows_start = incoming_of(start, form), form.shows_start
            if receipt := await incoming.receipt():
                return receipt
            upload.check_verdict(form.verdict.allowing(asked.own_code), incoming.site, asked.assume_start)
            source = Source(_steps(services.store.disk, spool.folder / UPLOAD))
            return await incoming.accept(source, form.header.total_size)
        except ExactMergeError as error:
            if shows_start or not (any(saved) and may_hide_a_receipt(error)):
                raise
            return await receipt_by_values(error)
