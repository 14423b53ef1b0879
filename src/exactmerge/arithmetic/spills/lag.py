"""A tile's spill, and its lag: what that leaves of the residual's move. No residual and no weights are read."""

import math
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.blocks import Spread, row_blocks
from exactmerge.arithmetic.moves import Move
from exactmerge.arithmetic.spills.basis import FITS
from exactmerge.arithmetic.sums.grams import Thin
from exactmerge.arithmetic.types import Array, Float64Matrix, Spill

HOPELESS = 3.0  # times the squared lag, which is about half of the room that a grid leaves
LEAST_ROUNDING = 0.15  # of the squared lag, which the coefficients' rounding gets whatever the basis has left


class Spilled(NamedTuple):
    spill: Spill | None
    squares: float  # of the spill
    lag_squares: float  # no less than those of the move less the spill


def spill_for(move: Move, basis: Array, lag: float, spread: Spread = map) -> Spilled:
    """The spill on this basis that leaves about so large a lag, by least squares. It is None if the move fits."""
    thin, dense, dense_norm = move.terms()
    lefts, columns = thin.left.parts, basis.T.astype(np.float64)
    if dense is not None and not len(basis) and _is_far_beyond(lag, thin, dense):
        return Spilled(None, 0.0, math.inf)
    squares = thin.products().sum() + dense_norm**2
    if dense is not None:
        of_dense = _times(dense, np.hstack([*thin.right.parts, columns]), spread)
        squares += 2 * float(np.einsum("ik,ik", np.hstack(lefts), of_dense[:, : thin.left.depth]))
    # Float64 sums over the rows and columns lose no more than this share of the square of their terms' norms.
    rounding = 2.0**-50 * (len(lefts[0]) + basis.shape[1] + thin.left.depth + len(basis))
    reach = thin.reach() + dense_norm
    without = Spilled(None, 0.0, squares + rounding * reach**2)
    if not (len(basis) and FITS * lag**2 < squares < math.inf):
        return without

    images, gram = thin.left.mixed(thin.right.against(columns).T), _gram(basis)
    if dense is not None:
        images += of_dense[:, thin.left.depth :].T
    fitted = np.linalg.inv(gram + 1e-6 * np.eye(len(gram))) @ images
    error = max(lag**2 - (squares - float(np.vdot(fitted, images))), LEAST_ROUNDING * lag**2)
    step = _step_below(math.sqrt(12 * FITS * error / (images.shape[1] * max(gram.trace(), 1))))
    step = _step_to_hold(fitted, gram.diagonal(), step)
    if not Spill.LEAST_STEP <= step <= Spill.LARGEST_STEP:
        return without
    fitted *= 1 / step
    counts = np.clip(np.rint(fitted, out=fitted), -Spill.LARGEST_B, Spill.LARGEST_B, out=fitted).astype(np.int8)
    products = step**2 * _gram(counts) * gram
    left = squares - 2 * step * float(np.vdot(fitted, images)) + products.sum()
    reach += math.fsum(np.sqrt(products.diagonal()))
    spill = Spill(np.ascontiguousarray(counts.T), basis, step)
    return Spilled(spill, products.sum() + rounding * reach**2, left + rounding * reach**2)


def _is_far_beyond(lag: float, thin: Thin, dense: Float64Matrix) -> bool:
    """By a few of the move's rows. That spares a tile that cannot be deferred a pass over its sum."""
    some = slice(None, None, max(len(dense) // 64, 1))
    rows = dense[some] + sum(b[some] @ a.T for b, a in zip(thin.left.parts, thin.right.parts, strict=True))
    return bool(np.vdot(rows, rows) / len(rows) > HOPELESS * lag**2 / len(dense))


def _gram(counts: Array) -> Float64Matrix:
    """Exactly, since float32 holds the sum of 1,024 products of counts."""
    total = np.zeros((len(counts), len(counts)))
    for first in range(0, counts.shape[1], 1024):
        some = counts[:, first : first + 1024].astype(np.float32)
        total += some @ some.T
    return total


def _times(dense: Float64Matrix, columns: Float64Matrix, spread: Spread) -> Float64Matrix:
    return np.vstack(list(spread(lambda rows: dense[rows] @ columns, row_blocks(dense.shape, 1 << 22, 256))))


def _step_to_hold(fitted: Float64Matrix, weights: Array, step: float) -> float:
    """This step or a larger one, if that adds less error than the clipping of the largest counts would."""
    if not 0 < (most := Spill.LARGEST_B * step) < max(fitted.max(), -fitted.min()):
        return step
    components, rows = np.nonzero(np.abs(fitted) > most)
    sizes, steps = np.abs(fitted[components, rows]), [_step_below(step * 1.5**power) for power in range(12)]

    def error(step: float) -> float:
        clipped = np.maximum(sizes - Spill.LARGEST_B * step, 0) ** 2 @ weights[components]
        return float(clipped + step**2 / 12 * fitted.shape[1] * weights.sum())

    return min(steps, key=error)


def _step_below(largest: float) -> float:
    fraction, exponent = math.frexp(largest)
    return math.ldexp(0.75 if fraction >= 0.75 else 0.5, exponent) if fraction else 0.0
