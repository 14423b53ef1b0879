"""Compares a shard of a version with the mean of its uploads. No I/O.

The arithmetic is the plain definition in float64. It shares no code with the mergers, or it would share their bugs.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from ml_dtypes import finfo
from msgspec import Struct

from exactmerge.arithmetic.grid import Grid, Shared
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.strips import strips
from exactmerge.arithmetic.types import FLOATS, Array, Factors, Float64Matrix, Head, Spill
from exactmerge.codec.patch import apply_patch, plain_grid
from exactmerge.codec.residual import Packed, open_residual
from exactmerge.codec.shard import bases_in, grid_of, grids_in, head_piece, patched_heads, plain_heads, spills_in
from exactmerge.errors import Damaged
from exactmerge.formats import bundle
from exactmerge.formats.manifest import Result
from exactmerge.formats.pack import Buffer, digest
from exactmerge.formats.shards import Shard, Tile

TOLERANCE = 1e-6
ROUNDING = 2.0**-48  # of the terms' sizes: what float64 can vouch for where they cancel
STACK_COLUMNS = 512

Residual = Packed | Float64Matrix


class MatrixCheck(Struct, frozen=True):
    module: str
    update_norm: float  # of the exact mean update
    error: float  # the norm of the difference from it, relative to update_norm unless that is 0
    exact: bool


class Norms(NamedTuple):
    """Over some rows of a matrix. An update is measured from the head, or from the adapters as they were pulled."""

    from_head: float
    from_pulled: float
    off_head: float
    off_pulled: float
    old_residual: float
    weights: float  # without the head
    off_weights: float  # of what sites get

    @classmethod
    def joined(cls, parts: Sequence["Norms"]) -> "Norms":
        return cls(*(math.hypot(*each) for each in zip(*parts, strict=True)))


def _norm(matrix: Array) -> float:
    return float(np.linalg.norm(matrix))


def _product(left: Sequence[Array], right: Sequence[Array]) -> Callable[[slice], Float64Matrix]:
    """Any rows of it. Components that are zero cost nothing."""
    b, a = np.hstack(left, dtype=np.float64), np.vstack(right, dtype=np.float64)
    used = b.any(axis=0)
    b, a = b[:, used], a[used]
    return lambda rows: b[rows] @ a


class Sum:
    """For one matrix: the weighted sum of `scale * b @ a`, and the weight that started from each head component."""

    def __init__(self, old: Head, head: Head, basis: Array, result: Result) -> None:
        self.old, self.head, self.basis = old, head, basis  # The last is of its spills.
        # 0.6.0 measured from the pull too, and earlier releases from the head. Neither recorded which.
        self._may_be_from_head = result.measured_from is None
        self._totals: dict[Tile, Float64Matrix] = {}  # of the factors that no longer fitted the stacks
        self._started = np.zeros(old.rank)
        # What the adapters that sites pulled lack of the head's `b`, since float32 holds it divided by their scale.
        self._shortfall = np.zeros(old.b.shape)
        self._magnitude = 0.0
        self._left: list[Float64Matrix] = []
        self._right: list[Float64Matrix] = []
        self._norms: list[Norms] = []  # of the tiles that have been compared

    def add(self, factors: Factors, weight: float) -> None:
        self._left.append(weight * factors.scale * factors.b.astype(np.float64))
        self._right.append(factors.a.astype(np.float64))
        self._started[: factors.start_rank] += weight
        start = self.old.b[:, : factors.start_rank].astype(np.float64)
        with np.errstate(all="ignore"):
            lacking = start - factors.scale * (start / factors.scale).astype(np.float32).astype(np.float64)
        if np.isfinite(lacking).all():
            self._shortfall[:, : start.shape[1]] += weight * lacking
        self._magnitude += float(np.linalg.norm(self._left[-1], axis=0) @ np.linalg.norm(self._right[-1], axis=1))

    def make_room(self, tiles: Sequence[Tile], spread: Callable[..., Iterable[None]]) -> None:
        """Multiplies the stacks, if they are full."""
        if sum(map(len, self._right)) < STACK_COLUMNS:
            return
        left, right = np.hstack(self._left), np.vstack(self._right)
        self._left, self._right = [], []

        def multiply(tile: Tile) -> None:
            product = left[tile.slice] @ right
            if self._totals.setdefault(tile, product) is not product:
                self._totals[tile] += product

        list(spread(multiply, tiles))

    def compare(self, tile: Tile, old: Residual, new: Residual, original: Array, shared: Array) -> Norms:
        """Goes a few rows at a time, so that no residual is unpacked whole."""
        old_b, shortfall, blocks = self.old.b[tile.slice].astype(np.float64), self._shortfall[tile.slice], []
        stacked = (each[tile.slice] for each in self._left)
        update = _product([*stacked, shortfall - old_b * self._started], [*self._right, self.old.a])
        heads = _product([old_b, -self.head.b[tile.slice]], [self.old.a, self.head.a])
        lacking = _product([shortfall], [self.old.a]) if self._may_be_from_head and shortfall.any() else None

        def both_ways(values: Float64Matrix, rows: slice) -> list[float]:
            from_pulled = _norm(values)
            return [_norm(values - lacking(rows)) if lacking else from_pulled, from_pulled]

        for rows in strips(tile.shape):
            difference, old_residual, residual = update(rows), old[rows], new[rows]
            if tile in self._totals:
                difference += self._totals[tile][rows]
            norms = both_ways(difference, rows)
            difference += old_residual
            difference -= residual
            difference += heads(rows)
            # What sites download must be those same weights.
            unrounded = original[rows].astype(np.float64)
            unrounded += residual
            norms += [*both_ways(difference, rows), _norm(old_residual), _norm(unrounded)]
            unrounded -= shared[rows].astype(np.float64)
            blocks.append(Norms._make([*norms, _norm(unrounded)]))
        self._totals.pop(tile, None)
        self._norms.append(joined := Norms.joined(blocks))
        return joined

    def verdict(self, module: str) -> tuple[MatrixCheck, float]:
        """Once every tile has been compared. Also how far rounding may have moved the update's norm."""
        norms = Norms.joined(self._norms)
        error, update_norm = min((norms.off_pulled, norms.from_pulled), (norms.off_head, norms.from_head))
        old_head = float(np.linalg.norm(self.old.b.astype(np.float64), axis=0).sum())
        noise = ROUNDING * (self._magnitude + norms.old_residual + old_head)
        exact = error <= TOLERANCE * update_norm + noise
        return MatrixCheck(module, update_norm, error / (update_norm or 1.0), exact), noise


def compare(
    shard: Shard, result: Result, exact: Result, sums: Mapping[int, Sum], data: Mapping[str, Buffer]
) -> list[tuple[int, str]]:
    """Each problem, with its matrix or the shard's first. How exact the weights are is left in the sums.

    `result` is the shard as it was published, and `exact` as its fold has left it.
    """
    grids, first = grids_in(data["grid"], shard), shard.matrices.start
    problems = [
        (matrix, "the base that sites get is not the merged weights, rounded")
        for matrix in _badly_rounded(shard, sums, data, grids, result.deferred)
    ]
    if not _patches_hold(shard, result, [sums[matrix].old for matrix in shard.heads], data):
        problems.append((first, "the patches do not lead to the head and the grid"))
    if not _are_named_by(result, grids):
        problems.append((first, "the grid is not the one that the manifest names"))
    if result.head_hash and digest(*plain_heads([sums[matrix].head for matrix in shard.heads])) != result.head_hash:
        problems.append((first, "the head is not the one that the manifest names"))
    if result.deferred and not _next_grids_hold(shard, exact, grids, data):
        problems.append((first, "the fold's grid or its patch is not the one that the exact manifest names"))
    return problems


def _badly_rounded(
    shard: Shard, sums: Mapping[int, Sum], data: Mapping[str, Buffer], grids: Sequence[Grid | None], is_deferred: bool
) -> Iterator[int]:
    originals, bases = bases_in(data["original"], shard), bases_in(data["base"], shard)
    stored = [bundle.split(data[name], len(shard.tiles)) for name in ("old residual", "residual")]
    spills = spills_in(data["spill"], shard, sums[shard.matrices.start].basis)
    for at, tile in enumerate(shard.tiles):
        dtype, total = FLOATS[shard.shapes[at].start_dtype], sums[tile.matrix]
        try:
            shared = fold_tail(Shared(bases[at], grids[at]), None, 0, dtype, tile.number, spill=spills[at])
        except OverflowError:
            shared = np.full(tile.shape, np.inf, dtype)
        old, new = (_residual(items[at], tile) for items in stored)
        norms = total.compare(tile, old, new, originals[at], shared)
        dtypes = (dtype,) if grids[at] else (dtype, originals[at].dtype)
        limits = [finfo(each) for each in dtypes]  # type: ignore[no-untyped-call]
        eps, least = max(float(each.eps) for each in limits), max(float(each.smallest_subnormal) for each in limits)
        size = norms.weights + _norm(total.head.b[tile.slice].astype(np.float64))  # Steps follow the merged weights.
        if not norms.off_weights <= eps * size + least * math.sqrt(tile.weights) or (
            is_deferred and not _starts_hold(tile, Shared(bases[at], grids[at]), spills[at], total.head, new, shared)
        ):
            yield tile.matrix


def _starts_hold(tile: Tile, shared: Shared, spill: Spill | None, head: Head, residual: Residual, last: Array) -> bool:
    """Promise 6 at rank 0, and at the head's whole rank, whose start is `last`. The merger has only sampled these."""
    head, own, whole, units = Head(head.b[tile.slice], head.a), 0.0, 0.0, 0.0
    try:
        first = fold_tail(shared, head, 0, last.dtype, tile.number, spill=spill)
    except OverflowError:
        return False
    product = _product([head.b], [head.a])
    for rows in strips(tile.shape):
        frozen = shared.base[rows].astype(np.float64) + residual[rows]
        merged = frozen + product(rows)
        own = math.hypot(own, _norm(first[rows].astype(np.float64) - merged))
        whole = math.hypot(whole, _norm(last[rows].astype(np.float64) - frozen))
        units = math.hypot(units, _norm(np.spacing(np.abs(merged).astype(last.dtype)).astype(np.float64)))
    return max(own, whole) <= units


def _residual(item: Buffer, tile: Tile) -> Residual:
    return open_residual(item, tile.shape) if len(item) else np.broadcast_to(0.0, tile.shape)


def _hash_of(grids: Sequence[Grid | None]) -> str:
    return bundle.joint_hash([digest(*plain_grid(grid)) if grid else "" for grid in grids])


def _are_named_by(result: Result, grids: Sequence[Grid | None]) -> bool:
    counts = _hash_of([grid and grid.without_history() for grid in grids])
    return _hash_of(grids) == result.grid_hash and result.counts_hash in ("", counts)


def _patched(shard: Shard, grids: Sequence[Grid | None], patch: Buffer) -> list[Grid | None]:
    def patched(old: Grid | None, step: bundle.Step, tile: Tile) -> Grid | None:
        return apply_patch(old, step.patch, tile.number) if old and len(step.patch) else grid_of(step.whole, tile)

    return list(map(patched, grids, bundle.split_steps(patch, len(shard.tiles)), shard.tiles))


def _next_grids_hold(shard: Shard, exact: Result, grids: Sequence[Grid | None], data: Mapping[str, Buffer]) -> bool:
    """Those that sites fetch ahead. The next version's audit judges the starts that use them."""
    try:
        if len(data["next patch"]) and _hash_of(_patched(shard, grids, data["next patch"])) != exact.grid_hash:
            return False
        return _are_named_by(exact, grids_in(data["next grid"], shard))
    except Damaged:
        return False


def _patches_hold(shard: Shard, result: Result, old_heads: Sequence[Head], data: Mapping[str, Buffer]) -> bool:
    try:
        head_patch = data.get("head patch", b"")
        if len(head_patch) and digest(head_piece(patched_heads(old_heads, head_patch, shard))) != result.head.hash:
            return False
        if result.grid.size and len(data.get("patch", b"")):
            return _hash_of(_patched(shard, grids_in(data["old grid"], shard), data["patch"])) == result.grid_hash
    except Damaged:
        return False
    return True
