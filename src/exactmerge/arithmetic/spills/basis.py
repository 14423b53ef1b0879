"""The rows that a matrix's spills mix: the leading right singular vectors of the residual's move, in whole numbers.

They follow from the move, the seed and the lag alone, and so from the published mean. journal/spill.md has the reasons.
"""

import math
from collections.abc import Callable

import numpy as np

from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.head import PATCH_BITS, Dense, Probed, orthonormal, randomized_svd
from exactmerge.arithmetic.sums.factored import Factored
from exactmerge.arithmetic.sums.grams import Thin
from exactmerge.arithmetic.types import Array, Float64Matrix, Spill

# A spill is fetched on the clock in place of the patch, which still follows. So it must be well shorter, or else tiny.
SHARE_OF_PATCH, TINY_BITS = 0.75, 1 << 18
COMPONENT_BITS = 0.25  # for each value, are added to a component's price, since sites must multiply by it too
WIDEST = 320  # SVD of a dense sum. A spill of more components would cost far more than the dense work.
LEAST_SPREAD, LARGEST_SPREAD = 0.5, 24.0  # the RMS of a component's counts
MOST_FOR_HEAD = 0.6  # of the squared lag. If the head's rounding takes more, the spill mends that too.
FITS = 1.1  # times the squared lag. The check has room for so much more, which saves a spill of a few components.


def basis_of_thin(target: Thin, move: Thin, shape: tuple[int, int], seed: int, shared_step: float, lag: float) -> Array:
    """The move is the target less the next head. If that was rounded finely, the target's own SVD serves."""
    if not FITS * lag**2 < (whole := float(move.products().sum())) < math.inf:
        return _none(shape)
    for thin, first in ((target, move.left.depth - target.left.depth), (move, 0)):
        try:
            squares = thin.spectrum().squares[first:]
        except np.linalg.LinAlgError:
            continue
        rest = max(whole - squares.sum(), 0.0)
        if rest < MOST_FOR_HEAD * lag**2 and (spreads := _spreads(squares, rest, shape, shared_step, lag)) is not None:
            return _counted(thin.spectrum().rows(slice(first, first + len(spreads))), spreads, seed)
        if rest < lag**2 / 4:
            break
    return _none(shape)


def basis_of_dense(
    turn: Factored,
    tiles: Callable[[], Dense],
    probed: Probed,
    seed: int,
    shared_step: float,
    lag: float,
    spread: Spread,
) -> Array:
    """The move is the `turn` plus the dense sums. The tiles at hand stand for all, since sites' rows span them all."""
    (height, columns), norm = turn.shape, probed.norm(probed.of_target)
    if not FITS * lag**2 < norm**2 < math.inf or (least := _least_components(probed, lag / norm)) > 0.7 * WIDEST:
        return _none(turn.shape)
    if not (dense := sorted(tiles(), key=lambda tile: tile[0].start)):
        return _none(turn.shape)
    held, ends = np.concatenate([rows for rows, _ in dense]), np.cumsum([len(rows) for rows, _ in dense]).tolist()
    factors = Factored((len(held), columns), [(b[held], a) for b, a in turn.pairs])
    dense = [(range(end - len(rows), end), values) for end, (rows, values) in zip(ends, dense, strict=True)]
    images, rng = probed.of_target[held], np.random.default_rng([seed, 1])
    if not (held_norm := probed.norm(images)):
        return _none(turn.shape)
    for width in sorted({min(width, WIDEST, len(held), columns) for width in (32 + 2 * int(least), WIDEST)}):
        start = orthonormal(rng.standard_normal((width, columns)))
        try:
            b, a = randomized_svd(factors, dense, held_norm, start, seed, spread)
        except np.linalg.LinAlgError:
            break
        squares = norm**2 * np.einsum("ij,ij->j", b, b)
        rest = (norm * probed.norm(images / held_norm - b @ (a @ probed.vectors.T))) ** 2
        if (spreads := _spreads(squares, rest, (height, columns), shared_step, lag)) is not None:
            return _counted(a[: len(spreads)], spreads, seed)
        if not rest - (WIDEST - width) * squares[-width // 4 :].mean() < lag**2:
            break  # No further components are stronger than these, so they cannot make up for it.
    return _none(turn.shape)


def _least_components(probed: Probed, left: float) -> float:
    """That could leave only this share of the norm, by Cauchy and Schwarz. The probes give it to within a third."""
    images = probed.of_target / probed.norm(probed.of_target)
    fourths = np.mean((images.T @ images)[np.triu_indices(len(probed.vectors), 1)] ** 2)  # of the singular values
    return (1 - left**2) ** 2 / max(float(fourths), 1e-9)


def _none(shape: tuple[int, int]) -> Array:
    return np.empty((0, shape[1]), np.int8)


def _spreads(squares: Array, rest: float, shape: tuple[int, int], shared_step: float, lag: float) -> Array | None:
    """The RMS of the counts of each component in the shortest spill that is within the lag. None if none pays.

    All of a spill's coefficients have one step, so a component's error and squared counts go with its strength.
    """
    (rows, columns), whole = shape, squares.sum() + rest
    values = np.sqrt(squares[: min(Spill.MOST_COMPONENTS, *shape)])
    errors = lag**2 - (whole - np.cumsum(values**2))  # that rounding may add, by the number of components
    gains = np.cumsum(values) * (rows + columns) / (12 * columns * np.where(errors > 0, errors, math.nan))
    weakest, strongest = gains * values, gains * values[0]  # the counts' variances
    possible = (weakest >= min(LEAST_SPREAD**2, weakest[errors > 0].max(initial=0))) & (strongest <= LARGEST_SPREAD**2)
    if not (counts := 1 + np.flatnonzero(possible & (weakest > 0))).size:
        return None
    variances = np.outer(gains[counts - 1], values) + 1 / 12
    each = (np.log2(2 * math.pi * math.e * variances) / 2 + COMPONENT_BITS) * (np.arange(len(values)) < counts[:, None])
    bits = each.sum(axis=1) * (rows + columns)
    count, moved = counts[bits.argmin()], math.sqrt(whole / (rows * columns))
    patch_bits = rows * columns * 0.75 * math.log2(1 + PATCH_BITS * moved / shared_step) if shared_step else math.inf
    if bits.min() - COMPONENT_BITS * count * (rows + columns) > max(SHARE_OF_PATCH * patch_bits, TINY_BITS):
        return None
    spreads: Array = np.sqrt(gains[count - 1] * values[:count])
    return np.maximum(spreads, LEAST_SPREAD)


def _counted(rows: Float64Matrix, spreads: Array, seed: int) -> Array:
    """The rows have length 1. An SVD's signs depend on how its matrix was written, so a random vector sets them."""
    signs = np.where(rows @ np.random.default_rng([seed, 2]).standard_normal(rows.shape[1]) < 0, -1.0, 1.0)
    peaks = np.maximum(rows.max(axis=1), -rows.min(axis=1))
    rows *= (signs * np.minimum(spreads * math.sqrt(rows.shape[1]), Spill.LARGEST_A / peaks))[:, None]
    basis: Array = np.rint(rows, out=rows).astype(np.int8)
    return basis
