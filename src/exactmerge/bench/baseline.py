"""The plain way to do a round, done well: what exactmerge has to beat.

One process keeps the uploads in memory, unchecked. At the close it takes one stacked float32 product and one
randomized SVD a matrix, on all cores, and writes a dense base for the sites to fetch. Nothing is synced or copied.
"""

import asyncio
import queue
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.head import advance, first_head
from exactmerge.arithmetic.rounding import dense_base
from exactmerge.arithmetic.types import BFLOAT16, Array, Factors, Float64Matrix, Head
from exactmerge.bench.floors import cores
from exactmerge.codec.head import encode_head
from exactmerge.codec.upload import read_record
from exactmerge.formats.api import NewModel, VersionStatus
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.manifest import Manifest, Piece, Receipt, Receipts, Result
from exactmerge.formats.pack import Buffer, Header, digest
from exactmerge.formats.upload import Cover

TOLERANCE = 1e-4  # It multiplies whole factors in float32, so it cannot keep exactmerge's promise.
# The stack is multiplied in slabs of this many columns. That is as fast as all at once, and needs no fresh pages.
SLAB_COLUMNS = 2048


class Baseline:
    def __init__(self, request: NewModel, folder: Path) -> None:
        self.request, self.folder = request, folder
        self.layout = request.layout
        self.published = asyncio.Event()  # replaced after each version
        self.receipts: dict[str, Receipt] = {}  # by upload
        self.versions: list[VersionStatus] = []
        self.documents: dict[tuple[int, str], bytes] = {}
        self.originals: dict[int, Array] = {}
        self.residuals: dict[int, list[Float64Matrix | None]] = {}
        self.closed_round = 0
        self._merging: asyncio.Task[None] | None = None
        self._heads: list[Head] = []
        self._rooms: dict[str, Array] = {}
        self._uploads: list[tuple[Receipt, list[Factors | None]]] = []
        self._pool = ThreadPoolExecutor(cores())
        self._slabs: queue.SimpleQueue[tuple[Array, Array]] = queue.SimpleQueue()

    def room(self, site: str, size: int) -> memoryview:
        """Where a site's upload goes. It is used again each round."""
        if site not in self._rooms or len(self._rooms[site]) != size:
            self._rooms[site] = np.empty(size, np.uint8)
        return self._rooms[site].data

    def add_chunk(self, number: int, data: Buffer) -> None:
        if number < len(self.layout.matrices):
            self.originals[number] = np.frombuffer(data, BFLOAT16).reshape(self.layout.matrices[number].stored_shape)

    def begin(self) -> None:
        specs = self.layout.matrices
        self._heads = [first_head(one.rows, one.columns, self.layout.head_rank(at), at) for at, one in enumerate(specs)]
        self.residuals[0] = [None] * len(specs)
        self._publish(0, time.time(), [self._store(0, matrix) for matrix in range(len(specs))])

    def accept(self, name: str, data: memoryview) -> Receipt:
        offsets = Header.parse(data, name).offsets
        parts = [data[start:end] for start, end in pairwise(offsets)]
        cover = decode(parts[0], Cover, "the cover")
        receipt = Receipt(self.request.name, cover.site, cover.version + 1, name, cover.examples)
        records = [read_record(part, self.layout, matrix, self._heads[matrix]) for matrix, part in enumerate(parts[1:])]
        if self.receipts.setdefault(name, receipt) is receipt:
            self._uploads.append((receipt, records))
            if len(self._uploads) == self.request.policy.close_at:
                self.close(receipt.round)
        return receipt

    def close(self, round: int) -> None:
        if round > self.closed_round:
            self.closed_round = round
            self._merging = asyncio.create_task(self._merge_all(round, time.time()))

    async def _merge_all(self, round: int, closed_at: float) -> None:
        self.residuals = {round - 1: self.residuals[round - 1], round: [None] * len(self._heads)}
        jobs = (self._pool.submit(self._merge, round, matrix) for matrix in range(len(self._heads)))
        self._publish(round, closed_at, await asyncio.gather(*map(asyncio.wrap_future, jobs)))

    def _merge(self, round: int, matrix: int) -> tuple[Result, bytes]:
        head, residual = self._heads[matrix], self.residuals[round - 1][matrix]
        update = self._mean_update(matrix, head).astype(np.float64)
        self._heads[matrix], self.residuals[round][matrix] = advance(head, residual, update, round)
        return self._store(round, matrix)

    def _mean_update(self, matrix: int, head: Head) -> Array:
        spec = self.layout.matrices[matrix]
        try:
            left, right = self._slabs.get_nowait()
        except queue.Empty:
            left, right = (
                np.empty((spec.rows, SLAB_COLUMNS), np.float32),
                np.empty((SLAB_COLUMNS, spec.columns), np.float32),
            )
        examples = sum(receipt.examples for receipt, _ in self._uploads)
        total, product = np.zeros((2, spec.rows, spec.columns), np.float32)
        weights, started, used = np.empty((SLAB_COLUMNS, 1), np.float32), np.zeros(head.rank), 0
        stack: list[Factors] = []

        def multiply() -> None:
            np.concatenate([factors.b for factors in stack], axis=1, out=left[:, :used])
            np.concatenate([factors.a for factors in stack], out=right[:used])
            right[:used] *= weights[:used]
            np.add(total, np.matmul(left[:, :used], right[:used], out=product), out=total)

        for receipt, records in self._uploads:
            if (factors := records[matrix]) is None:
                continue
            if used + factors.rank > SLAB_COLUMNS:
                multiply()
                stack, used = [], 0
            stack.append(factors)
            weights[used : used + factors.rank] = factors.scale * receipt.examples / examples
            started[: factors.start_rank] += receipt.examples / examples
            used += factors.rank
        multiply()
        self._slabs.put((left, right))
        mean: Array = total - (head.b * started).astype(np.float32) @ head.a.astype(np.float32)
        return mean

    def path(self, version: int, kind: str) -> Path:
        """Two files of each kind take turns, so that their pages are used again."""
        return self.folder / f"{kind}.{version % 2}"

    def _store(self, version: int, matrix: int) -> tuple[Result, bytes]:
        residual = self.residuals[version][matrix]
        base = dense_base(self.originals[matrix], residual, matrix).reshape(-1).view(np.uint8).data
        head = encode_head(self._heads[matrix])
        self.path(version, "base").touch()
        with self.path(version, "base").open("r+b") as file:
            file.seek(sum(spec.size for spec in self.layout.matrices[:matrix]))
            file.write(base)
        # The residual is served only to the benchmark's checks, so its hash would be work for nothing.
        unhashed = Piece(0 if residual is None else residual.nbytes, "")
        return Result("", _piece(head), _piece(b""), _piece(base), unhashed, head_norm=0.0), head

    def _publish(self, version: int, closed_at: float, results: list[tuple[Result, bytes]]) -> None:
        self.path(version, "head").write_bytes(b"".join(head for _, head in results))
        receipts = tuple(receipt for receipt, _ in self._uploads)
        manifest = Manifest(
            model=self.request.name,
            version=version,
            origin="",
            parent=self.versions[-1].manifest if version else None,
            shards=tuple(result for result, _ in results),
            sites=len(receipts),
            examples=sum(receipt.examples for receipt in receipts),
        )
        self.documents[version, "manifest"] = encode(manifest)
        self.documents[version, "receipts"] = encode(Receipts(receipts))
        name = digest(self.documents[version, "manifest"])
        self._uploads = []
        self.versions.append(
            VersionStatus(version, name, len(receipts), closed_at, time.time(), 0.0, 0, False, False, None)
        )
        self.published.set()
        self.published = asyncio.Event()


def _piece(data: Buffer) -> Piece:
    return Piece(len(data), digest(data))
