"""Tensors that are trained whole. Their change is written as factors, so it is merged as any other update is."""

import math
from collections.abc import Sequence

import numpy as np

from exactmerge.arithmetic.types import Array, Factors
from exactmerge.checkpoints.architecture import MATRIX_DTYPES, Architecture
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import WHOLE_COLUMNS, Matrix, Tensor

BIAS = "bias"  # As an extra, it means every bias.


def within(name: str, extras: Sequence[str]) -> bool:
    """Whether a module or parameter is part of one of these modules, which are name endings."""
    return any(f".{extra}." in f".{name}." for extra in extras)


def tensors_of(model: Architecture, extra: str) -> list[tuple[Tensor, str]]:
    """The tensors that an extra names, each with its name in the loaded model."""
    named = [(tensor, name) for tensor in model.tensors if (name := model.name_of(tensor))]
    if extra == BIAS:
        return [(tensor, name) for tensor, name in named if name.rpartition(".")[2] == BIAS]
    return [(tensor, name) for tensor, name in named if within(name.rpartition(".")[0], [extra])]


def whole_matrices(model: Architecture, extras: Sequence[str]) -> list[Matrix]:
    chosen: dict[str, Tensor] = {}
    for extra in extras:
        if extra != BIAS and (tied := [module for module in model.tied if within(module, [extra])]):
            raise Refused(f"extra {quote(extra)} cannot be trained: {tied[0]} is tied to another layer")
        if not (found := tensors_of(model, extra)):
            raise Refused(f"extra {quote(extra)} matches no module of the model. For a new head, give --task")
        for tensor, name in found:
            if tensor.dtype not in MATRIX_DTYPES or not tensor.size:
                raise Refused(f"extra {quote(extra)} cannot be averaged: {name} is {tensor.dtype} {tensor.shape}")
            chosen[name] = tensor
    return [_whole_matrix(tensor, name, model.aliases.get(tensor.key)) for name, tensor in chosen.items()]


def _whole_matrix(tensor: Tensor, name: str, alias: str | None) -> Matrix:
    """Rows as long as divide the tensor, up to the limit, and so short that the identity is no larger than the rest."""
    entries = math.prod(tensor.shape)
    columns = max(size for size in range(1, min(WHOLE_COLUMNS, math.isqrt(entries)) + 1) if entries % size == 0)
    return Matrix(tensor.key, name, "whole", tensor.dtype, entries // columns, columns, alias)  # type: ignore[arg-type]


@np.errstate(all="ignore")  # Values that are not finite are refused with the rest of the upload's.
def whole_factors(spec: Matrix, trained: Array, start: Array, carried: Array | None = None) -> Factors | None:
    """Factors whose product is `trained - start`, or None if that is zero. `start` is what the trainer began with.

    A site that holds the tensor in another dtype began from the start as cast to it, and the cast is no change.
    `carried` is earlier work, which is added.
    """
    after, before = (values.reshape(spec.rows, spec.columns) for values in (trained, start.astype(trained.dtype)))
    change = after.astype(np.float64) - before.astype(np.float64)
    if carried is not None:
        change += carried.reshape(change.shape)
    if not change.any():
        return None
    # The difference of two float32 values can need more than float32's digits.
    high = change.astype(np.float32)
    low = (change - high).astype(np.float32)
    parts = [high, low] if low.any() else [high]
    identities = np.vstack([np.eye(spec.columns, dtype=np.float32)] * len(parts))
    return Factors(np.hstack(parts), identities, 1.0, 0)
