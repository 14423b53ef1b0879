"""Checks a version against the uploads that it was made from.

The arithmetic is the plain definition in float64. It shares no code with the mergers, or it would share their bugs.
"""

import asyncio
import math
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Executor
from typing import Literal

import numpy as np
from ml_dtypes import finfo
from msgspec import Struct

from exactmerge.arithmetic.blocks import row_blocks
from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.types import FLOATS, Factors, Float64Matrix, Head
from exactmerge.client.admin.admin import Admin
from exactmerge.client.blas import one_blas_thread
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.download import Progress, Span, download, together
from exactmerge.client.http.transport import Transport, route
from exactmerge.client.http.versions import Version, get_origin, get_version
from exactmerge.client.site.rebuilding import as_head, as_matrix
from exactmerge.client.workers import jobs_at_once, workers
from exactmerge.codec.head import encode_head
from exactmerge.codec.head_patch import apply_head_patch
from exactmerge.codec.patch import apply_patch, decode_grid, plain_grid
from exactmerge.codec.upload import read_record
from exactmerge.errors import Damaged, Refused, Unavailable, quote
from exactmerge.formats.api import CopyCheck, ModelStatus, VersionStatus
from exactmerge.formats.documents import decode
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.formats.pack import Buffer, Header, digest
from exactmerge.formats.upload import Cover
from exactmerge.limits import MIB

TOLERANCE = 1e-6
ROUNDING = 2.0**-48  # of the terms' sizes: what float64 can vouch for where they cancel
GROUP_BYTES = 256 * MIB  # of sums, stacked factors and pieces in a group, unless one matrix needs more
GROUPS_AT_ONCE = 3  # so that some are fetched while others are computed
BLOCK_ENTRIES = 1 << 18
PIECE_BYTES = 24  # for each entry: two residuals, two bases and the grids
STACK_COLUMNS = 512
REQUEST_BYTES = 64 * MIB  # if all its uploads have the largest rank
UPLOADS_AT_ONCE, MATRICES_AT_ONCE = 64, 256  # So many fit in one URL.


class MatrixCheck(Struct, frozen=True):
    module: str
    update_norm: float  # of the exact mean update
    error: float  # the norm of the difference from it, relative to update_norm unless that is 0
    exact: bool


class Counted(Struct, frozen=True):
    site: str
    examples: int
    weight: float  # its share of the mean
    upload: str
    rounding_error: float = 0.0  # as the site measured it, relative to its update


class Audit(Struct, frozen=True):
    model: str
    version: int
    manifest: str
    verdict: Literal["passed", "failed", "incomplete"]
    problems: list[str]
    not_recomputed: str | None  # why the weights could not be checked
    restores: int | None
    counted: list[Counted]
    dropped: list[Receipt]
    copies: list[CopyCheck]
    matrices: list[MatrixCheck]
    rounding_error: float = 0.0  # of the uploads together, relative to the mean update


def _norm(matrix: Float64Matrix) -> float:
    return float(np.linalg.norm(matrix))


class _Sum:
    """For one matrix: the weighted sum of `scale * b @ a`, and the weight that started from each head component."""

    def __init__(self, layout: Layout, matrix: int) -> None:
        self._total: Float64Matrix | None = None  # of the factors that no longer fitted the stacks
        self.started = np.zeros(layout.head_rank(matrix))
        # What the adapters that sites pulled lack of the head's `b`, since float32 holds it divided by their scale.
        self.shortfall = np.zeros((layout.matrices[matrix].rows, layout.head_rank(matrix)))
        self.magnitude = 0.0
        self._left: list[Float64Matrix] = []
        self._right: list[Float64Matrix] = []

    def add(self, factors: Factors, head: Head, weight: float) -> None:
        self._left.append(weight * factors.scale * factors.b.astype(np.float64))
        self._right.append(factors.a.astype(np.float64))
        self.started[: factors.start_rank] += weight
        start = head.b[:, : factors.start_rank].astype(np.float64)
        with np.errstate(all="ignore"):
            lacking = start - factors.scale * (start / factors.scale).astype(np.float32).astype(np.float64)
        if np.isfinite(lacking).all():
            self.shortfall[:, : start.shape[1]] += weight * lacking
        self.magnitude += float(np.linalg.norm(self._left[-1], axis=0) @ np.linalg.norm(self._right[-1], axis=1))
        if sum(map(len, self._right)) >= STACK_COLUMNS:
            product = np.hstack(self._left) @ np.vstack(self._right)
            self._total = product if self._total is None else np.add(self._total, product, out=self._total)
            self._left, self._right = [], []

    def updates(self, b: Float64Matrix, a: Float64Matrix) -> Iterator[tuple[slice, Float64Matrix]]:
        """The mean update since the head `b @ a`, a few rows at a time, so that they stay in the cache."""
        left, right = np.hstack([*self._left, -b * self.started]), np.vstack([*self._right, a])
        for rows in row_blocks((len(b), a.shape[1]), BLOCK_ENTRIES):
            update = left[rows] @ right
            if self._total is not None:
                update += self._total[rows]
            yield rows, update


def _groups(layout: Layout) -> Iterator[range]:
    start, size = 0, 0
    for matrix, spec in enumerate(layout.matrices):
        needed = 8 * (spec.rows * spec.columns + STACK_COLUMNS * (spec.rows + spec.columns))
        needed += PIECE_BYTES * spec.rows * spec.columns
        if size and (size + needed > GROUP_BYTES or matrix - start == MATRICES_AT_ONCE):
            yield range(start, matrix)
            start, size = matrix, 0
        size += needed
    yield range(start, len(layout.matrices))


class _Recomputation:
    """`before` is the version whose weights, plus the mean of the uploads, `version` must have."""

    def __init__(self, transport: Transport, layout: Layout, first: Version, before: Version, version: Version) -> None:
        self._transport, self._layout = transport, layout
        self._version = version
        self._spans = {
            "original": first.spans("base"),
            "old head": before.spans("head"),
            "old residual": before.spans("residual"),
            "head": version.spans("head"),
            "residual": version.spans("residual"),
            "grid": version.spans("grid"),
        }
        pairs = zip(first.spans("base"), version.spans("base"), strict=True)
        self._spans["base"] = [original if original.hash == base.hash else base for original, base in pairs]
        if before.digest == version.manifest.parent:
            self._spans |= {"old grid": before.spans("grid"), "patch": version.spans("patch")}
            self._spans["head patch"] = version.spans("head_patch")
        self.rounding_norms: dict[str, float] = {}  # by site, from its upload's cover
        self.update_norms: dict[int, float] = {}  # by matrix
        self.problems: list[str] = []
        self.matrices: list[MatrixCheck] = []

    async def run(self, counted: Sequence[Counted], progress: Progress | None) -> None:
        groups, found = _groups(self._layout), dict[int, tuple[MatrixCheck, list[str]]]()

        async def compare(matrix: int, summed: _Sum, pieces: Mapping[Span, Buffer]) -> None:
            found[matrix] = await asyncio.get_running_loop().run_in_executor(
                pool, self._compare, matrix, summed, pieces
            )
            if progress:
                progress(self._layout.matrices[matrix].size)

        async def check(group: range) -> None:
            sums, pieces = {matrix: _Sum(self._layout, matrix) for matrix in group}, dict[Span, Buffer]()

            async def receive(span: Span, buffers: list[Buffer]) -> None:
                pieces[span] = buffers.pop()

            wanted = dict.fromkeys(spans[matrix] for spans in self._spans.values() for matrix in group)
            starts = {matrix: self._spans["old head"][matrix] for matrix in group}
            await download(self._transport, dict.fromkeys(starts.values()), receive, whole=True)
            heads = await asyncio.get_running_loop().run_in_executor(
                pool, lambda: {matrix: as_head(pieces[span], self._layout, matrix) for matrix, span in starts.items()}
            )
            fetching = download(self._transport, [span for span in wanted if span not in pieces], receive, whole=True)
            await together([fetching, self._add_all(counted, sums, heads, pool)])
            await together(compare(matrix, sums.pop(matrix), pieces) for matrix in group)

        async def lane() -> None:
            for group in groups:
                await check(group)

        largest = max(spec.rows * spec.columns for spec in self._layout.matrices)
        async with workers(PIECE_BYTES * largest) as pool:
            try:
                await together(lane() for _ in range(min(GROUPS_AT_ONCE, jobs_at_once(PIECE_BYTES * largest))))
            finally:  # What was found stands, even if the rest cannot be read.
                for _, (outcome, problems) in sorted(found.items()):
                    self.matrices.append(outcome)
                    self.problems += problems

    async def _add_all(
        self, counted: Sequence[Counted], sums: dict[int, _Sum], heads: dict[int, Head], pool: Executor
    ) -> None:
        specs = {matrix: self._layout.matrices[matrix] for matrix in sums}
        values = sum(self._layout.largest_rank(matrix) * (spec.rows + spec.columns) for matrix, spec in specs.items())
        at_once = max(1, min(UPLOADS_AT_ONCE, REQUEST_BYTES // (4 * values)))
        for start in range(0, len(counted), at_once):
            await self._add(counted[start : start + at_once], sums, heads, pool)

    async def _add(
        self, uploads: Sequence[Counted], sums: dict[int, _Sum], heads: dict[int, Head], pool: Executor
    ) -> None:
        found = await self._parts([upload.upload for upload in uploads], [0, *(1 + matrix for matrix in sums)])

        def add() -> None:
            for upload, (text, *records) in zip(uploads, found, strict=True):
                cover, parent = decode(text, Cover, "an upload's cover"), self._version.manifest.parent
                stated = (upload.site, upload.examples, upload.rounding_error, parent)
                self.rounding_norms[upload.site] = cover.rounding_norm
                if (cover.site, cover.examples, cover.rounding_error, cover.manifest) != stated:
                    self.problems.append(f"the upload of {quote(upload.site)} does not match its receipt or its start")
                for (matrix, total), record in zip(sums.items(), records, strict=True):
                    if factors := read_record(record, self._layout, matrix, heads[matrix]):
                        total.add(factors, heads[matrix], upload.weight)

        await asyncio.get_running_loop().run_in_executor(pool, add)

    async def _parts(self, names: list[str], parts: list[int]) -> list[list[memoryview]]:
        where = ("models", self._version.manifest.model, "rounds", self._version.number, "uploads", ",".join(names))
        path = route(*where, "pack", parts=",".join(map(str, parts)))

        async def fetch(attempt: Attempt) -> list[list[memoryview]]:
            data, found = memoryview(await attempt.read("GET", path)), []
            for name in names:
                header = Header.parse(data, name)
                found.append(header.split(data[len(header.raw) :], parts))
                data = data[len(header.raw) + sum(map(len, found[-1])) :]
            return found

        return await self._transport.call(fetch)

    def _compare(self, matrix: int, summed: _Sum, pieces: Mapping[Span, Buffer]) -> tuple[MatrixCheck, list[str]]:
        spec, result = self._layout.matrices[matrix], self._version.manifest.matrices[matrix]
        data = {name: pieces[spans[matrix]] for name, spans in self._spans.items()}

        def weights(head_data: Buffer, rest: Buffer) -> tuple[Float64Matrix, Float64Matrix, Float64Matrix]:
            head, shape = as_head(head_data, self._layout, matrix), (spec.rows, spec.columns)
            residual = np.frombuffer(rest).reshape(shape) if len(rest) else np.broadcast_to(0.0, shape)
            return residual, head.b.astype(np.float64), head.a.astype(np.float64)

        old_residual, old_b, old_a = weights(data["old head"], data["old residual"])
        residual, b, a = weights(data["head"], data["residual"])
        original, problems = as_matrix(data["original"], spec), []
        grid = decode_grid(data["grid"], spec.rows, spec.columns, matrix) if len(data["grid"]) else None
        dtype = FLOATS[self._layout.start_dtype(matrix)]
        try:
            shared = fold_tail(Shared(as_matrix(data["base"], spec), grid), None, 0, dtype, matrix)
        except OverflowError:
            shared = np.full(original.shape, np.inf, dtype)
        left, right, blocks = np.hstack([old_b, -b]), np.vstack([old_a, a]), []
        for rows, difference in summed.updates(old_b, old_a):
            shortfall = summed.shortfall[rows] @ old_a
            norms = [_norm(difference), _norm(difference + shortfall), _norm(old_residual[rows])]
            difference += old_residual[rows]
            difference -= residual[rows]
            difference += left[rows] @ right
            # What sites download must be those same weights.
            unrounded = original[rows].astype(np.float64)
            unrounded += residual[rows]
            norms += [_norm(difference), _norm(difference + shortfall), _norm(unrounded)]
            unrounded -= shared[rows].astype(np.float64)
            blocks.append([*norms, _norm(unrounded)])
        totals = (math.hypot(*each) for each in zip(*blocks, strict=True))
        from_head, from_pulled, old_norm, off_head, off_pulled, base_norm, base_error = totals
        error, update_norm = off_pulled, from_pulled
        if result.measured_from is None:  # 0.6.0 measured from the pull too, and earlier releases from the head.
            error, update_norm = min((off_pulled, from_pulled), (off_head, from_head))

        magnitude = summed.magnitude + old_norm + float(np.linalg.norm(old_b, axis=0).sum())
        exact = error <= TOLERANCE * update_norm + ROUNDING * magnitude
        if not exact:
            problems.append(f"{spec.module} is off by {error:.3g}, where the exact mean update is {update_norm:.3g}")
        # Where the terms cancel, the manifest's norm is as good as this one.
        noise, stated = ROUNDING * magnitude, result.update_norm
        self.update_norms[matrix] = min(max(stated, update_norm - noise), update_norm + noise)
        limits = [finfo(each) for each in ((dtype,) if grid else (dtype, original.dtype))]  # type: ignore[no-untyped-call]
        eps, least = max(float(each.eps) for each in limits), max(float(each.smallest_subnormal) for each in limits)
        base_norm += float(np.linalg.norm(b))  # A grid's step follows the merged weights.
        if not base_error <= eps * base_norm + least * shared.size**0.5:
            problems.append(f"{spec.module}: the base that sites get is not the merged weights, rounded")
        if not self._patches_hold(matrix, data):
            problems.append(f"{spec.module}: the patches do not lead to the head and the grid")
        if grid and digest(*plain_grid(grid)) != result.grid_hash:
            problems.append(f"{spec.module}: the grid is not the one that the manifest names")
        return MatrixCheck(spec.module, update_norm, error / (update_norm or 1.0), exact), problems

    def _patches_hold(self, matrix: int, data: Mapping[str, Buffer]) -> bool:
        spec, result = self._layout.matrices[matrix], self._version.manifest.matrices[matrix]
        try:
            if len(data.get("head patch", b"")):
                head = apply_head_patch(as_head(data["old head"], self._layout, matrix), data["head patch"])
                if digest(encode_head(head)) != result.head.hash:
                    return False
            if result.grid.size and len(data.get("patch", b"")):
                grid = apply_patch(
                    decode_grid(data["old grid"], spec.rows, spec.columns, matrix), data["patch"], matrix
                )
                return digest(*plain_grid(grid)) == result.grid_hash
        except Damaged:
            return False
        return True


def _paper_problems(version: Version, receipts: Receipts) -> Iterator[str]:
    manifest, counted = version.manifest, receipts.counted
    if (manifest.sites, manifest.examples) != (len(counted), sum(receipt.examples for receipt in counted)):
        yield "the manifest's totals do not match the receipts"
    if len({receipt.site for receipt in counted}) != len(counted):
        yield "a site is counted twice"
    if any(receipt.round != version.number for receipt in counted):
        yield "an upload of another round is counted"


def _copy_problems(copies: list[CopyCheck], dropped: Sequence[Receipt]) -> Iterator[str]:
    needless = {receipt.upload for receipt in dropped}
    for copy in copies:
        if copy.state == "damaged":
            yield f"the copy of blob {copy.blob} on {copy.node} was damaged; the cluster replaces it from a good one"
        elif copy.state == "lost" and copy.blob not in needless:
            yield f"no node has a good copy of blob {copy.blob}; only a backup can bring it back"


def _kept(status: ModelStatus) -> dict[int, VersionStatus]:
    return {item.version: item for item in (*status.versions, status.held) if item}


class _Findings:
    """Of one version. They stand even if the audit cannot be taken to its end."""

    def __init__(self, admin: Admin, model: str, kept: Mapping[int, VersionStatus], number: int) -> None:
        self._admin, self._model, self._kept, self._number = admin, model, kept, number
        self.copies: list[CopyCheck] = []
        self.receipts = Receipts(())
        self.problems: list[str] = []
        self.matrices: list[MatrixCheck] = []

    @property
    def counted(self) -> list[Counted]:
        total = sum(receipt.examples for receipt in self.receipts.counted)
        return [
            Counted(item.site, item.examples, item.examples / total, item.upload, item.rounding_error)
            for item in self.receipts.counted
        ]

    @property
    def _before(self) -> int:
        restores = self._kept[self._number].restores
        return max(0, self._number - 1) if restores is None else restores

    def expired(self, kept: Mapping[int, VersionStatus]) -> str | None:
        """Why the weights cannot be checked, if the cluster keeps only these versions."""
        if self._number not in kept:
            return "it is no longer kept (keep_versions)"
        if self._before not in kept:
            return f"version {self._before}, which it was made from, is no longer kept (keep_versions)"
        if kept[self._number].sites and not kept[self._number].uploads_kept:
            return "its uploads have been deleted (keep_uploads)"
        return None

    def _load(self, number: int) -> Version:
        return self._admin.run(get_version(self._admin.transport, self._model, number, self._kept[number].manifest))

    def gather(self) -> None:
        admin, number = self._admin, self._number
        self.copies = admin.check_copies(self._model, number)  # First, since any read repairs the damage that it meets.
        audited = self._load(number)
        path = route("models", self._model, "versions", number, "receipts")
        self.receipts = admin.run(admin.transport.get(path, Receipts))
        self.problems += _paper_problems(audited, self.receipts)
        if number - 1 in self._kept and audited.manifest.parent != self._kept[number - 1].manifest:
            self.problems.append(f"its parent is not version {number - 1}")
        if not self.expired(self._kept):
            self._recompute(audited)

    def _recompute(self, audited: Version) -> None:
        admin, counted = self._admin, self.counted
        layout = admin.run(get_origin(admin.transport, audited.manifest)).layout
        job = _Recomputation(admin.transport, layout, self._load(0), self._load(self._before), audited)
        try:
            with admin.progress_bar("audit", sum(spec.size for spec in layout.matrices)) as bar, one_blas_thread():
                admin.run(job.run(counted, bar))
        finally:
            self.problems += job.problems
            self.matrices = job.matrices
        combined = math.hypot(*(item.weight * job.rounding_norms[item.site] for item in counted))
        stated = audited.manifest.rounding_error * (math.hypot(*job.update_norms.values()) or 1.0)
        if not math.isclose(combined, stated, rel_tol=1e-3):
            self.problems.append("the rounding error that it states does not follow from those of its uploads")

    def all_problems(self) -> list[str]:
        return list(dict.fromkeys((*_copy_problems(self.copies, self.receipts.dropped), *self.problems)))


def audit(admin: Admin, model: str, version: int | None = None) -> Audit:
    status = admin.model_status(model)
    kept = _kept(status)
    number = status.version if version is None else version
    if number is None or number not in kept:
        raise Refused(f"model {model} has no version {number}; it keeps {', '.join(map(str, kept))}", "not_found")
    found = _Findings(admin, model, kept, number)
    obstacle = found.expired(kept)
    try:
        found.gather()
    except (Refused, Unavailable) as error:
        if found.all_problems():
            obstacle = str(error)
        elif (obstacle := found.expired(_kept(admin.model_status(model)))) in (None, found.expired(kept)):
            raise  # It was not for something that expired meanwhile.
    problems = found.all_problems()
    return Audit(
        model=model,
        version=number,
        manifest=kept[number].manifest,
        verdict="failed" if problems else "incomplete" if obstacle else "passed",
        problems=problems,
        not_recomputed=obstacle,
        restores=kept[number].restores,
        counted=found.counted,
        dropped=list(found.receipts.dropped),
        copies=found.copies,
        matrices=found.matrices,
        rounding_error=kept[number].rounding_error,
    )
