"""Writes a version as a Hugging Face folder, from the original weights, the float64 residual and the head."""

import asyncio
import contextlib
import os
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import cast

from exactmerge.arithmetic.rounding import in_range, merged
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.checkpoints.base import select
from exactmerge.checkpoints.casting import sparing
from exactmerge.checkpoints.peft.model_card import CARD
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.writer import WIDER, dtype_name, plan
from exactmerge.client import files
from exactmerge.client.admin.card import model_card
from exactmerge.client.admin.exported import Exported
from exactmerge.client.admin.fingerprint import FINGERPRINT
from exactmerge.client.admin.lora import CONFIGS, MOST_RANK, LoraWriter
from exactmerge.client.admin.lora_rounding import check_rounding
from exactmerge.client.admin.reading import Exact, Spread, pulled_spans, read_into, shard_spans
from exactmerge.client.admin.stopping import add_missing_stops
from exactmerge.client.files import Listing
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.download import Progress
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import Version, fixed_spans, get_exact, get_origin, get_version
from exactmerge.client.site.pull.folding import ADAPTER, BASE, AdapterWriter, Scaling
from exactmerge.client.tiles import TileWriter, head_of
from exactmerge.client.units import whole_number
from exactmerge.durable import exists
from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.layout import dtype_in
from exactmerge.formats.manifest import Manifest, Origin
from exactmerge.formats.names import named_in
from exactmerge.formats.pack import Buffer

RECORD = ".exactmerge-export.json"


class ExportRecord(Document, frozen=True):
    """Says what the folder is, and lets a later export tell whether it may replace it."""

    model: str
    version: int
    manifest: str
    files: Listing


def dtype_code(dtype: object) -> str | None:
    """The safetensors name for "float64", "F64", `numpy.float64` or `torch.float64`."""
    return None if dtype is None else dtype_name(str(getattr(dtype, "__name__", dtype)).removeprefix("torch."))


def check_replaceable(out: Path) -> None:
    if not exists(out):
        return
    if not out.is_dir():
        raise Refused(f"{out} is a file; export to a new folder")
    if out.is_mount() or Path.cwd().is_relative_to(out):
        raise Refused(f"{out} is in use and cannot be replaced whole; export to a new folder inside it")
    ours: files.Listing = {}
    with contextlib.suppress(FileNotFoundError, Refused):
        ours = decode((out / RECORD).read_bytes(), ExportRecord, RECORD).files
    if others := [name for name in files.strangers(out, ours) if name != RECORD]:
        raise Refused(f"{out} is not empty, and {quote(others[0])} in it is not from an export; export to a new folder")


@contextlib.contextmanager
def replacing(out: Path, version: Version) -> Iterator[Path]:
    """A folder to fill, which then takes the place of `out`. The next export removes what a kill left."""
    scratch = out.with_name(f".{out.name}.partial-export")
    scratch.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(files.locked(scratch / "lock", wait=False))
        except BlockingIOError:
            raise Refused(f"another export is writing {out}") from None
        stack.callback(shutil.rmtree, scratch, ignore_errors=True)
        new, old = scratch / "new", scratch / "old"
        for folder in (new, old):
            shutil.rmtree(folder, ignore_errors=True)
        new.mkdir()
        with files.syncing(new):
            yield new
            model, listing = version.manifest.model, files.listing(new)
            record = ExportRecord(model=model, version=version.number, manifest=version.digest, files=listing)
            (new / RECORD).write_bytes(encode(record))
        check_replaceable(out)
        if exists(out):
            shutil.copymode(out, new)
            os.rename(out, old)
        os.rename(new, out)
        files.sync(out.parent)


async def last_merged(transport: Transport, version: Version) -> Manifest:
    """Of the round that made this version's weights. It is a rollback's only if what that restores is gone."""
    manifest = version.manifest
    with contextlib.suppress(Refused):
        while manifest.restores is not None:
            manifest = (await get_version(transport, manifest.model, manifest.restores)).manifest
    return manifest


def export(
    client: Client,
    model: str,
    out: str | Path,
    find: Callable[[], tuple[int, str | None]],
    dtype: object,
    adapter: bool,
    lora: int | None,
    history: Callable[[Manifest], str] = lambda _: "",
) -> Exported:
    """`find` gives the version's number, and its manifest where that is known. `history` is for the model card."""
    is_site = named_in(client.transport.credential.token) is not None
    rank = None if lora is None else whole_number(lora, "the rank that --lora (lora) takes", 1, MOST_RANK)
    if rank and adapter:
        raise Refused("--lora is for the original base, and --adapter writes a base of its own; choose one")
    code, folder = dtype_code(dtype), Path(out).expanduser().resolve()
    with files.disk_errors(folder, "the export"):
        check_replaceable(folder)
        number, known = find()
        wanted = client.run(get_version(client.transport, model, number, known))
        origin = client.run(get_origin(client.transport, wanted.manifest))
        if rank and is_site:
            check_rounding(origin, wanted.manifest)
        first = client.run(get_version(client.transport, model, 0))
        merged = client.run(last_merged(client.transport, wanted))
        told = "" if is_site else history(merged)
        exact = client.run(get_exact(client.transport, wanted))
        writer = LoraWriter(origin.layout, rank, code) if rank else None
        job: Export | LoraExport
        if writer:
            job = LoraExport(origin, first, exact, writer, wanted if is_site else None)
        else:
            job = Export(origin, first, exact, code, adapter)
        with replacing(folder, wanted) as draft, client.progress_bar("export", job.download_bytes) as bar:
            client.run(job.write(client.transport, draft, folder, bar))
            if writer:
                (draft / FINGERPRINT).write_bytes(encode(origin))
            configs = draft / (CONFIGS if writer else BASE if adapter else "")
            if generates := origin.layout.task_type == "CAUSAL_LM":
                add_missing_stops(configs)
            has_stops = generates and (configs / "generation_config.json").exists()
            card = model_card(origin.layout, wanted, merged, told, writer, has_stops)
            (draft / CARD).write_text(card, encoding="utf-8")
    return Exported(number, wanted.digest, folder, writer.left_out if writer else None)


class LoraExport:
    """Fetches none of the original weights but those that the adapter holds."""

    def __init__(
        self, origin: Origin, first: Version, exact: Version, writer: LoraWriter, pulled: Version | None
    ) -> None:
        """A site gives the version as it is `pulled` too, since it may read no residual."""
        self._layout, self._writer, chunks = origin.layout, writer, origin.layout.fixed_chunks()
        self._spans = [span for span in fixed_spans(origin) if writer.needs_chunk(chunks[span.item])]
        if pulled:
            self._spans += pulled_spans(self._layout, first, pulled, exact, writer.needs_original)
        else:
            self._spans += shard_spans(self._layout, first, exact, writer.needs_original)
        self.download_bytes = sum(span.size for span in self._spans)

    async def write(self, transport: Transport, folder: Path, final: Path, progress: Progress | None) -> None:
        files.need_space(final.parent, self._writer.size, "the export")
        self._writer.begin(folder, final.parent)
        await read_into(self._writer, transport, self._layout, self._spans, progress)
        self._writer.end()


class Export:
    def __init__(self, origin: Origin, first: Version, version: Version, dtype: str | None, adapter: bool) -> None:
        self._layout, self._dtype = sparing(origin.layout), dtype
        self._chunks = self._layout.fixed_chunks()
        everything = tuple(select(self._layout, None))
        published = version.manifest.fold_of or version.digest
        stamp = Stamp(origin.model_id, version.number, published, self._layout.max_rank, everything)
        self._adapter = AdapterWriter(self._layout, stamp, Scaling()) if adapter else None
        self._spans = [*fixed_spans(origin), *shard_spans(self._layout, first, version, lambda _: True)]
        self.download_bytes = sum(span.size for span in self._spans)
        self.job_bytes = 20 * max(shard.weights for shard in self._layout.shards)

    async def write(self, transport: Transport, folder: Path, final: Path, progress: Progress | None) -> None:
        size = sum(file.size for file in plan(self._layout, self._dtype).files)
        files.need_space(final.parent, size + (self._adapter.size if self._adapter else 0), "the export")
        self._writer = TileWriter(folder / BASE if self._adapter else folder, self._layout, self._dtype, final.parent)
        await read_into(self, transport, self._layout, self._spans, progress)
        self._writer.close(sync=False)
        if self._adapter:
            # Servers such as vLLM refuse an adapter that names layers which their model lacks.
            await asyncio.to_thread(self._adapter.write, folder / ADAPTER, final / BASE, aliases=False)

    def write_fixed(self, chunk: int, data: Buffer) -> None:
        self._writer.write_fixed(self._chunks[chunk], data)

    def write_tile(self, exact: Exact) -> None:
        tile, head = exact.tile, head_of(exact.head, exact.tile)
        spec = self._layout.matrices[tile.matrix]
        in_base = Head(head.b[:, :0], head.a[:0]) if self._adapter and not spec.whole else head
        dtype = FLOATS[dtype_in(spec, self._dtype)]
        with in_range(spec.module, dtype, WIDER):
            values = merged(cast(Array, exact.original), exact.residual, in_base, dtype, tile.number)
        self._writer.write_tile(tile, values)
        if self._adapter:
            self._adapter.add(tile.matrix, exact.head, values, tile.rows.start)

    def end_matrix(self, matrix: int, spread: Spread) -> None:
        pass
