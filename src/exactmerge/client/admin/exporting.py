"""Writes a version as a Hugging Face folder, from the original weights, the float64 residual and the head."""

import asyncio
import contextlib
import os
import shutil
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.rounding import in_range, merged
from exactmerge.arithmetic.types import FLOATS, Head
from exactmerge.checkpoints.base import select
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.writer import WIDER, CheckpointWriter, dtype_name, plan
from exactmerge.client import files
from exactmerge.client.blas import one_blas_thread
from exactmerge.client.files import Listing
from exactmerge.client.http.download import Progress, Span, download
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import Version, fixed_spans
from exactmerge.client.site.folding import ADAPTER, BASE, AdapterWriter, Scaling
from exactmerge.client.site.rebuilding import as_head, as_matrix
from exactmerge.client.workers import workers
from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.manifest import Origin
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
    if not out.exists():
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
        if out.exists():
            shutil.copymode(out, new)
            os.rename(out, old)
        os.rename(new, out)
        files.sync(out.parent)


class Export:
    def __init__(self, origin: Origin, first: Version, version: Version, dtype: str | None, adapter: bool) -> None:
        self._layout, self._dtype = origin.layout, dtype
        self._chunks = self._layout.fixed_chunks()
        everything = tuple(select(self._layout, None))
        stamp = Stamp(origin.model_id, version.number, version.digest, self._layout.max_rank, everything)
        self._adapter = AdapterWriter(self._layout, stamp, Scaling()) if adapter else None
        matrices = zip(version.spans("head"), first.spans("base"), version.spans("residual"), strict=True)
        self._spans = [*fixed_spans(origin), *(span for spans in matrices for span in spans)]
        self.download_bytes = sum(span.size for span in self._spans)

    async def write(self, transport: Transport, folder: Path, final: Path, progress: Progress | None) -> None:
        size = sum(file.size for file in plan(self._layout, self._dtype).files)
        files.need_space(final.parent, size + (self._adapter.size if self._adapter else 0), "the export")
        writer = CheckpointWriter(folder / BASE if self._adapter else folder, self._layout, self._dtype)
        arrived: defaultdict[int, dict[str, Buffer]] = defaultdict(dict)
        loop = asyncio.get_running_loop()

        async def receive(span: Span, buffers: list[Buffer]) -> None:
            data = buffers.pop()
            if span.kind == "fixed":
                await loop.run_in_executor(pool, writer.write_fixed, self._chunks[span.item], data)
                return
            arrived[span.item][span.kind] = data
            if arrived[span.item].keys() == {"head", "base", "residual"}:
                await loop.run_in_executor(pool, self._write_matrix, writer, span.item, arrived.pop(span.item))

        with one_blas_thread():
            async with workers(20 * max(spec.rows * spec.columns for spec in self._layout.matrices)) as pool:
                await download(transport, self._spans, receive, progress=progress, whole=True)
        writer.close(sync=False)
        if self._adapter:
            # Servers such as vLLM refuse an adapter that names layers which their model lacks.
            await asyncio.to_thread(self._adapter.write, folder / ADAPTER, final / BASE, aliases=False)

    def _write_matrix(self, writer: CheckpointWriter, matrix: int, pieces: dict[str, Buffer]) -> None:
        spec = self._layout.matrices[matrix]
        values, head = as_matrix(pieces["base"], spec), as_head(pieces["head"], self._layout, matrix)
        in_base = Head(np.zeros_like(head.b), head.a) if self._adapter and not spec.whole else head
        residual = np.frombuffer(pieces["residual"]).reshape(values.shape) if pieces["residual"] else None
        dtype = FLOATS[self._dtype or spec.dtype]
        with in_range(spec.module, dtype, WIDER):
            values = merged(values, residual, in_base, dtype, matrix)
        writer.write_matrix(matrix, values)
        if self._adapter:
            self._adapter.add(matrix, head, values)
