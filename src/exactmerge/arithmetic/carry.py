"""Moves a site's uncounted work onto a newer version, from the factors alone. See journal/carrying-rule.md."""

from dataclasses import dataclass, replace
from typing import Generic, TypeVar

import numpy as np

from exactmerge.arithmetic.types import Array, Factors, Float64Matrix

State = TypeVar("State", Factors, Array)

# The steps after a counted push are stale, and the next upload has a round of fresh ones on top of them.
SHARE = 0.5  # of them is carried, since all of them overshoot
REACH = 0.025  # Less is, if that share of their movement of A is more than this part of its norm.
DEPENDENT = 1e-12  # of the largest eigenvalue of the rows' Gram matrix. A direction below it is rounding.
TIE = 1e-6  # of the squared norm. The start keeps a row unless another direction holds this much more.
BLOCK = 2048  # rows of B or columns of A, so that a stack of them stays in the cache


@dataclass(frozen=True)
class Trail(Generic[State]):
    """One matrix at a site, since it took its last version."""

    begun: State  # as that version has it, without any work that was carried onto it
    counted: State | None  # as it was pushed, before any rounding, if that upload counted
    now: State

    @property
    def settled(self) -> State:
        """The work is what has changed since this."""
        return self.begun if self.counted is None else self.counted


def share(trail: Trail[State]) -> float:
    """Work that has not counted at all is an upload in itself. Less of it would dilute the mean."""
    if trail.counted is None:
        return 1.0
    if not (isinstance(trail.counted, Factors) and isinstance(trail.now, Factors)):
        return SHARE
    before, after = (_single(factors).a for factors in (trail.counted, trail.now))
    moved, most = float(np.linalg.norm(after - before)), REACH * float(np.linalg.norm(before))
    return most / moved if SHARE * moved > most else SHARE


def carry(trail: Trail[Factors], onto: Factors) -> Factors:
    return add_work(onto, *work_between(trail.settled, trail.now, share(trail)))


def carry_whole(trail: Trail[Array], onto: Array) -> Array:
    work = trail.now.astype(np.float32) - trail.settled.astype(np.float32)
    carried: Array = onto.astype(np.float32) + np.float32(share(trail)) * work
    return carried


def work_between(old: Factors, new: Factors, weight: float) -> list[Factors]:
    """Terms that sum to `weight * (new - old)`. Each holds a difference, so that float32 loses none of a small one."""
    old, new = _single(old), _single(new)
    if (old.rank, old.scale) != (new.rank, new.scale):
        return [replace(new, scale=weight * new.scale), replace(old, scale=-weight * old.scale)]
    scale = weight * new.scale
    return [replace(new, b=new.b - old.b, scale=scale), replace(old, a=new.a - old.a, scale=scale)]


def add_work(start: Factors, *work: Factors) -> Factors:
    """The best approximation of their sum at the start's rank, in float32.

    Its A is the start's, turned by the least angle that reaches the best rows. So each row keeps its length, its place
    and its side: the upload codes as a small change, and shows the signs of the start's version.
    """
    terms = [_single(start), *(_single(term) for term in work if term.scale and _has_any(term.b) and _has_any(term.a))]
    if len(terms) == 1:
        return terms[0]
    scales = np.concatenate([np.full(term.rank, term.scale / start.scale) for term in terms])
    left, right = np.hstack([term.b for term in terms]), np.vstack([term.a for term in terms])
    blocks = (right[:, at : at + BLOCK].astype(np.float64) for at in range(0, right.shape[1], BLOCK))
    to_b, to_a = mixes(left.T @ left, np.sum([block @ block.T for block in blocks], axis=0), scales, start.rank)
    return replace(start, b=left @ to_b, a=to_a @ right)


def mixes(left_gram: Array, right_gram: Float64Matrix, scales: Array, rank: int) -> tuple[Array, Array]:
    """For the sum `left * scales @ right`, whose first `rank` components are the start: `left @ to_b`, `to_a @ right`.

    The rows of `right` are nearly dependent, so their Gram matrix must be summed in float64.
    """
    rows, to_basis = _coordinates(right_gram)
    scaled = scales[:, None] * rows
    turned = _turned(rows[:rank], scaled.T @ left_gram @ scaled)
    return (scaled @ np.linalg.pinv(turned, rcond=1e-6)).astype(np.float32), (turned @ to_basis).astype(np.float32)


def _single(factors: Factors) -> Factors:
    return replace(factors, b=factors.b.astype(np.float32, copy=False), a=factors.a.astype(np.float32, copy=False))


def _has_any(factor: Array) -> bool:
    return bool(factor[:1].any() or factor.any())


def _coordinates(gram: Float64Matrix) -> tuple[Float64Matrix, Float64Matrix]:
    """The rows in an orthonormal basis of their span, and the mix of the rows that gives that basis."""
    lengths = np.sqrt(np.where(gram.diagonal() > 0, gram.diagonal(), 1))
    values, vectors = np.linalg.eigh(gram / np.outer(lengths, lengths))
    kept = values > DEPENDENT * values[-1]
    roots, vectors = np.sqrt(values[kept]), vectors[:, kept]
    return lengths[:, None] * vectors * roots, (vectors / roots).T / lengths


def _turned(own: Float64Matrix, energy: Float64Matrix) -> Float64Matrix:
    """The rows `own`, turned into the leading eigenspace of `energy`."""
    mix, lengths, frame = np.linalg.svd(own, full_matrices=False)
    best = np.linalg.eigh(energy + TIE * np.trace(energy) * frame.T @ frame).eigenvectors[:, -len(frame) :]
    before, _, after = np.linalg.svd(frame @ best)
    turned: Float64Matrix = (mix * lengths) @ before @ after @ best.T
    return turned
