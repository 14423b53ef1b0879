"""Compares factors by their product, which is all that the model and the merge see of them."""

import math

import torch
from torch import Tensor

from exactmerge.verify.trainer.comparing import STEP_ENTRIES, WAYS, cast, casts_between, precision_of
from exactmerge.verify.trainer.held import Pair

FLOAT32_ERROR = 1e-5  # of a product of float32 factors, as a share of its terms. A stamp's scale is as precise.
MOST_UNMERGES = 64


def is_zero(pair: Pair | None) -> bool:
    return not pair or not pair.b.any() or not pair.a.any()


def is_cast_of(now: Pair, pulled: Pair) -> bool:
    return math.isclose(now.scale, pulled.scale, rel_tol=FLOAT32_ERROR) and all(
        casts_between(source, held) is not None for source, held in ((pulled.b, now.b), (pulled.a, now.a))
    )


def has_product_of(now: Pair, pulled: Pair | None) -> bool:
    """Components may be rescaled and reordered, or may cancel as those of an orthogonal start do."""
    parts = [(sign * each.scale, each) for sign, each in ((1, now), (-1, pulled)) if each]
    b = torch.cat([scale * each.b.cpu().double() for scale, each in parts], 1)
    a = torch.cat([each.a.cpu().double() for _, each in parts])
    squares = (b.T @ b) * (a @ a.T)
    error = FLOAT32_ERROR if pulled else max(FLOAT32_ERROR, precision_of(now.b))
    return bool(squares.sum() <= error**2 * squares.trace())


def is_rounded_beside(stored: Tensor, held: Tensor, product: Tensor) -> bool:
    """Whether each entry is as near as adding the product and taking it away leave it.

    PEFT adds it unrounded and takes it away rounded, so a few entries drift further each time that is done.
    """
    rounding, floor = 2 * torch.finfo(held.dtype).eps, torch.finfo(held.dtype).tiny
    before, now = stored.to(held.dtype), held.cpu().float()
    for _ in range(MOST_UNMERGES):
        is_far = ~((now - before).abs() <= rounding * (before.abs() + product.abs() + floor))
        before, now, product = before[is_far], now[is_far], product[is_far]
        before = (before + product).to(held.dtype) - product.to(held.dtype)
    return not len(now)


def was_taken_from(stored: Tensor, left: Tensor, now: Pair) -> bool:
    """Whether the product and what is `left` add up to the stored weight, each entry within its own rounding."""
    rounding, error = precision_of(left), max(FLOAT32_ERROR, 2 * precision_of(now.b))
    a, rows = now.a.cpu().double(), max(1, STEP_ENTRIES // left.shape[1])
    for first in range(0, len(left), rows):
        b, rest = (side[first : first + rows].cpu().double() for side in (now.b, left))
        total = rest + now.scale * b @ a
        bound = rounding / 2 * rest.abs().clamp(min=torch.finfo(torch.float16).tiny)
        bound += error * abs(now.scale) * b.abs() @ a.abs()
        if not any(((total - cast(stored[first : first + rows], way)).abs() <= bound).all() for way in WAYS):
            return False
    return True
