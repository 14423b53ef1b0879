"""The head: the leading components of the merged update, which sites go on training."""

import math
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.blocks import Spread, row_blocks
from exactmerge.arithmetic.panels import LEAST_FACTOR, add_product
from exactmerge.arithmetic.pulled import pulled_b
from exactmerge.arithmetic.sums.factored import Factored
from exactmerge.arithmetic.sums.grams import Thin
from exactmerge.arithmetic.types import BFLOAT16, Array, Float64Matrix, Head

OVERSAMPLING = 8
TASK_ENTRIES = 1 << 22  # of a dense target. Each task returns as much as 72 of its rows hold.
# Added to the spectrum of T'T, whose trace is 1. Directions weaker than this, which float32 could not tell from
# noise, keep their old rows instead of collapsing to zero.
SHIFT = 1e-6
WIDEST_NORM = 1e30  # Beyond this or its inverse the SVD would leave float32's range, and the residual takes all.
UNCHANGED = 2.0**-52  # An update that is smaller than this share of the head is float64's rounding.
# The head is rounded to a grid, which shortens its code. The error that this moves to the residual is at most these
# shares of the round's update and of the head itself.
HEAD_ERROR_OF_UPDATE = 1 / 8
HEAD_ERROR_OF_HEAD = 1 / 16
# A head is made finer, down to this share of the squared lag, if no spill is then needed. Beside a spill it takes more.
LEAST_OF_LAG, SHARE_OF_LAG = 1 / 6, 1 / 4
BFLOAT16_ERROR = 0.0024  # of a product whose factors are both rounded to bfloat16
PATCH_BITS = 4.0  # that a patch takes for a weight, for each step of the shared grid that the residual moves in RMS
# The residual has a grid too, which more than halves what must be copied before a publish. Its error is at most this
# share of the round's own update, a tenth of the promise, and so cannot outgrow that over the rounds.
GRID_OF_UPDATE = 1e-7

Dense = Sequence[tuple[range, Float64Matrix]]  # some of a matrix's rows


class Scale(NamedTuple):
    """What decides how finely a head is worth sending."""

    update_norm: float
    shared_step: float  # the typical step of the grid on which sites get the residual
    lag: float = 0.0  # the norm of what a start may lack of the residual's move, if the version is to be deferred


EXACT = Scale(0.0, 0.0)


def first_head(rows: int, columns: int, rank: int, seed: int) -> Head:
    """The head of version 0: no update yet, and random rows for the sites to train from."""
    a = orthonormal(np.random.default_rng(seed).standard_normal((rank, columns)))
    return Head(np.zeros((rows, rank), BFLOAT16), a.astype(BFLOAT16))


def residual_step(update_norm: float, entries: int) -> float:
    """The coarsest power of two to which a residual may be rounded, in a round whose mean update has this norm."""
    largest = 2 * GRID_OF_UPDATE * update_norm / math.sqrt(entries)
    return math.ldexp(0.5, math.frexp(largest)[1]) if 1 / WIDEST_NORM < update_norm < WIDEST_NORM else 0.0


class Probed(NamedTuple):
    """Random vectors and their images. These give each norm that a head needs to within a few percent, as a rule."""

    vectors: Float64Matrix
    of_target: Float64Matrix  # the head plus the update
    of_update: Float64Matrix

    def norm(self, images: Float64Matrix) -> float:
        return float(np.linalg.norm(images)) / math.sqrt(len(self.vectors))

    def without_svd(self, head: Head) -> Head | None:
        """The next head, if the update is as good as zero or beyond float32's range."""
        norm = self.norm(self.of_target)
        if self.norm(self.of_update) <= UNCHANGED * norm < math.inf:
            return head  # Rounding it anew would only give the sites a patch to fetch.
        return None if 1 / WIDEST_NORM < norm < WIDEST_NORM else Head(np.zeros_like(head.b), head.a)


class Leading(NamedTuple):
    b: Float64Matrix
    a: Float64Matrix
    rest: float  # the norm of what they leave of the target

    def published(self, probed: Probed, shared_step: float, lag: float) -> Head:
        norm = math.hypot(np.linalg.norm(self.b), self.rest)
        return _published(self.b / norm, self.a, norm, Scale(probed.norm(probed.of_update), shared_step, lag))


def leading_by_grams(target: Thin, head: Head) -> Leading | None:
    """Exactly. None if some components are so weak that they should keep their old rows, or are lost in rounding."""
    if target.left.depth < head.rank:
        return None
    try:
        spectrum = target.spectrum()
    except np.linalg.LinAlgError:
        return None
    squares, first = spectrum.squares, slice(head.rank)
    if not squares[head.rank - 1] > SHIFT * max(squares.sum(), 1e-3 * target.reach() ** 2):
        return None
    a = spectrum.rows(first)
    signs = _signs(a, head.a.astype(np.float32))
    a *= signs[:, None]
    return Leading(spectrum.columns(first, signs), a, math.sqrt(squares[head.rank :].sum()))


def leading(factors: Factored, dense: Dense, probed: Probed, head: Head, seed: int, spread: Spread) -> Leading | None:
    """Of `factors` plus `dense`, the target or a stand-in for it. None if they cancel or overflow in float32."""
    norm = probed.norm(probed.of_target)
    try:
        b, a = randomized_svd(factors, dense, norm, head.a.astype(np.float64), seed, spread)
    except np.linalg.LinAlgError:
        return None
    b *= norm
    rest = probed.norm(probed.of_target - b @ (a @ probed.vectors.T))
    return Leading(b, a, rest) if rest < 2 * norm else None


def advance(
    head: Head,
    residual: Float64Matrix | None,
    update: Float64Matrix,
    seed: int,
    step: float = 0.0,
    scale: Scale = EXACT,
) -> tuple[Head, Float64Matrix]:
    """A whole round for an update in dense form: the next head and residual, whose sum is `head + residual + update`.

    The residual takes over update's memory. With a `step`, it is rounded to its multiples.
    """
    update = np.ascontiguousarray(update)
    if not (update[0].any() or update.any()):
        # Nobody trained this matrix. Rounding its head anew would only give the sites a patch to fetch.
        if residual is not None:
            update[:] = residual
        return head, update

    norm = add_product(update, head.b, head.a)
    if 1 / WIDEST_NORM < norm < WIDEST_NORM:
        b, a = randomized_svd(
            Factored(update.shape), [(range(len(update)), update)], norm, head.a.astype(np.float64), seed
        )
        following = _published(b, a, norm, scale)
    else:
        following = Head(np.zeros_like(head.b), head.a)
    # Against the head as published, so neither the approximate SVD nor the rounding costs any exactness.
    add_product(update, -following.b.astype(np.float32), following.a, plus=residual, step=step)
    return following, update


def norm_bound(head: Head) -> float:
    """At least the Frobenius norm of the first k components, for every k."""
    b, a = head.b.astype(np.float64), head.a.astype(np.float64)
    squares = ((b.T @ b) * (a @ a.T)).cumsum(axis=0).cumsum(axis=1).diagonal()
    return math.sqrt(squares.max(initial=0.0)) * (1 + 1e-9)


def starting_factors(head: Head, rank: int, scale: float, seed: int) -> tuple[Array, Array]:
    """The float32 `b` and `a` of an adapter that equals the head's first `rank` components at this scale."""
    shared, columns = min(rank, head.rank), head.a.shape[1]
    b = np.zeros((len(head.b), rank), np.float32)
    a = np.empty((rank, columns), np.float32)
    b[:, :shared] = pulled_b(head, shared, scale)
    a[:shared] = head.a[:shared]
    if rank > shared:  # A component that is zero on both sides would never train.
        a[shared:] = np.random.default_rng(seed).standard_normal((rank - shared, columns)) / math.sqrt(columns)
    return b, a


def randomized_svd(
    factors: Factored, dense: Dense, norm: float, old_a: Float64Matrix, seed: int, spread: Spread = map
) -> tuple[Array, Array]:
    """The leading components of `(factors + dense) / norm`.

    A randomized SVD with one power step. It starts from the old head's rows, near which the sites' updates lie.
    """
    none = np.empty((0, factors.shape[1]), np.float32)
    right = np.vstack([none, *(a for _, a in factors.pairs)], dtype=np.float32)
    right *= factors.sizes[:, None].astype(np.float32)
    tasks = list(_tasks(factors, dense))

    @np.errstate(all="ignore")
    def multiply(task: tuple[slice, Float64Matrix | None], vectors: Array, thin: Array, returns: bool) -> Array:
        """Some rows' images of the vectors; or what those give through the transpose, but for the right factor."""
        rows, values = task
        left = np.hstack(
            [np.empty((rows.stop - rows.start, 0)), *(b[rows] for b, _ in factors.pairs)], dtype=np.float32
        )
        if values is None:
            return (left @ thin).T @ left if returns else left @ thin
        block = values.astype(np.float32)
        image = left @ thin + block @ vectors.T
        return np.hstack([image.T @ left, image.T @ block]) if returns else image

    start = _oversampled(old_a, seed)
    scaled: Array = start / norm
    sums = np.zeros((len(start), sum(right.shape)), np.float32)
    for part in spread(partial(multiply, vectors=scaled, thin=right @ scaled.T, returns=True), tasks):
        sums[:, : part.shape[1]] += part
    sums /= norm
    powered = np.float32(SHIFT) * start + sums[:, len(right) :] + sums[:, : len(right)] @ right
    basis = orthonormal(powered.astype(np.float64))

    scaled = basis.astype(np.float32) / norm
    images = spread(partial(multiply, vectors=scaled, thin=right @ scaled.T, returns=False), tasks)
    return _strongest(np.vstack(list(images), dtype=np.float64), basis, old_a)


def _tasks(factors: Factored, dense: Dense) -> Iterator[tuple[slice, Float64Matrix | None]]:
    """All rows in order, in blocks, each with its dense values if it has any."""

    def without_values(first: int, last: int) -> Iterator[tuple[slice, None]]:
        for block in row_blocks((last - first, factors.depth or 1), 1 << 18):
            yield slice(first + block.start, first + block.stop), None

    done = 0
    for rows, values in sorted(dense, key=lambda part: part[0].start):
        yield from without_values(done, rows.start)
        for block in row_blocks(values.shape, TASK_ENTRIES):
            yield slice(rows.start + block.start, rows.start + block.stop), values[block]
        done = rows.stop
    yield from without_values(done, factors.shape[0])


def _oversampled(old_a: Float64Matrix, seed: int) -> Array:
    rank, columns = old_a.shape
    fresh = np.random.default_rng(seed).standard_normal((min(OVERSAMPLING, columns - rank), columns))
    return np.vstack([old_a, orthonormal(fresh - (fresh @ old_a.T) @ old_a)], dtype=np.float32)


def _strongest(image: Float64Matrix, basis: Float64Matrix, old_a: Float64Matrix) -> tuple[Array, Array]:
    """The leading components of `image @ basis`, whose rows are orthonormal."""
    rotation = np.linalg.eigh(image.T @ image).eigenvectors[:, ::-1][:, : len(old_a)]
    a = rotation.T @ basis
    signs = _signs(a, old_a)
    a *= signs[:, None]
    return image @ (rotation * signs), a


def _signs(a: Float64Matrix, old_a: Array) -> Array:
    """A component that keeps its sign keeps most of its bits, and a site's optimizer state stays meaningful."""
    return np.where(np.einsum("ij,ij->i", a, old_a) < 0, -1.0, 1.0)


def orthonormal(rows: Float64Matrix) -> Float64Matrix:
    """Cholesky QR, several times faster than Householder's. The shift keeps it defined; the second pass undoes that."""
    for _ in range(2):
        gram = rows @ rows.T
        gram += np.eye(len(gram)) * (1e-14 * gram.trace())
        rows = np.linalg.inv(np.linalg.cholesky(gram)) @ rows
    return rows


def _published(b: Float64Matrix, a: Float64Matrix, norm: float, scale: Scale) -> Head:
    """`norm * b` and `a` in bfloat16, no finer than is worth sending."""
    strengths = np.sqrt(np.einsum("ik,ik->k", b, b))
    held = float(strengths @ strengths)
    cheapest = _cheapest_error(max(1 - held, 0.0), b.size + a.size, len(b) * a.shape[1], scale.shared_step / norm)
    largest = min((HEAD_ERROR_OF_UPDATE * scale.update_norm / norm) ** 2, HEAD_ERROR_OF_HEAD**2 * held)
    squared_error = max(min(cheapest, largest), 1e-14)
    # At these steps every value of b and a adds the same error to the product, which takes the fewest bits.
    step, most = math.sqrt(12 * squared_error / (b.size + a.size)), _error_within(scale.lag / norm, held)
    coarsest = 0.25 / math.sqrt(max(a.shape[1], 4096))  # Keeps the rows of a orthonormal to about 1%.
    while True:
        of_b, of_a = _nearest_powers(step * norm), _nearest_powers(step / np.maximum(strengths, step / coarsest))
        if b.size * (of_b / norm) ** 2 + a.shape[1] * np.sum((of_a * strengths) ** 2) <= 12 * most:
            return Head(_on_grid(b, of_b, norm), _on_grid(a, of_a[:, None]))
        step *= 0.9


def _error_within(lag: float, held: float) -> float:
    """The most squared error that a head's steps may add to a deferred start. The target's norm is 1."""
    if not lag:
        return math.inf
    spare = lag**2 - max(1 - held, 0.0) - BFLOAT16_ERROR**2 * held
    return max(spare if spare > LEAST_OF_LAG * lag**2 else SHARE_OF_LAG * lag**2, BFLOAT16_ERROR**2 * held / 8, 1e-14)


def _cheapest_error(rest: float, values: int, weights: int, shared_step: float) -> float:
    """The head's squared error at which head and patch together are shortest, given the squared norm that it leaves.

    Doubling the error saves a bit on each of the head's values. The patch grows in proportion to the residual's move
    while that is below a step, which gives the first term, and with its logarithm above that, which gives the second.
    """
    price = (values * shared_step / (PATCH_BITS * math.log(2))) ** 2 / weights
    return (price + math.sqrt(price * price + 4 * price * rest)) / 2 + rest * values / weights


def _nearest_powers(steps: Array | float) -> Array:
    powers: Array = np.exp2(np.rint(np.log2(steps)))
    return powers


def _on_grid(factor: Float64Matrix, powers: Array, scale: float = 1.0) -> Array:
    """Scaled, in multiples of these powers of two. The codec finds such a grid by itself."""
    rounded: Array = np.multiply(factor, scale / powers, out=np.empty_like(factor, np.float32), casting="same_kind")
    np.multiply(np.rint(rounded, out=rounded), powers.astype(np.float32), out=rounded)
    if powers.min() < LEAST_FACTOR:  # A site's fold would pass over less, so the residual takes it.
        rounded *= np.abs(rounded) >= LEAST_FACTOR
    rounded += 0.0  # No -0, which would cost a bit.
    return np.ascontiguousarray(rounded.astype(BFLOAT16).view(np.uint16)).view(BFLOAT16)
