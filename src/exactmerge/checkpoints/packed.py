"""What a copy in GPTQ's, AWQ's or compressed-tensors' format was made from.

These methods tune and rescale as they round, so the order of the codes says little. The weights are unpacked, and asked
how far they lie from the start towards the original. journal/bugs/stale-quantized-base-passes.md has the figures.
"""

import math
from collections.abc import Mapping

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array
from exactmerge.checkpoints.quantized import CHANCE_DEVIATIONS, sampled_rows, unpacked
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.formats.layout import Matrix

AWQ_PLACES = [0, 4, 1, 5, 2, 6, 3, 7]  # in a word, of eight neighbours
LEAST_WAY_BACK = 0.1  # Clipping looks like a little of it.
MOST_ERROR = 2.0  # of the norm. Beyond it the copy was rotated, or is in an unknown format.
CLIPPED_RMS = 1.5  # of its row, from which a weight may have been clipped, and has no say


def _in_awq_order(words: Array) -> Array:
    return unpacked(words, 4).reshape(len(words), -1, 8)[..., AWQ_PLACES].reshape(len(words), -1)


def weights_in(files: Mapping[str, TensorFile], spec: Matrix) -> Array | None:
    """The first rows as (out, in). None if the matrix is in none of these formats."""

    def part(name: str) -> Array:
        file = files[key := spec.key.removesuffix("weight") + name]
        entry = file.entries[key]
        return file.floats(key) if entry.dtype in FLOATS else file.raw(key).view("<i4").reshape(entry.shape)

    def has(name: str) -> bool:
        return spec.key.removesuffix("weight") + name in files

    rows = sampled_rows(spec)
    try:
        if has("weight_packed"):
            words, scales = part("weight_packed")[:rows], part("weight_scale")
            codes = unpacked(words, bits := 32 * words.shape[1] // spec.columns)
            zeros = unpacked(part("weight_zero_point").T, bits).T if has("weight_zero_point") else np.zeros_like(scales)
        elif (words := part("qweight")).shape[1] == spec.rows:
            codes = unpacked(words.T[:rows], bits := 32 * len(words) // spec.columns)
            scales, zeros = part("scales").T, unpacked(part("qzeros"), bits).T
        else:
            codes = _in_awq_order(words[:, : math.ceil(rows / 8)]).T
            scales, zeros = part("scales").T, _in_awq_order(part("qzeros")).T
        in_turn = np.arange(spec.columns) * scales.shape[1] // spec.columns
        groups = next((part(name) for name in ("g_idx", "weight_g_idx") if has(name)), in_turn)
        steps = codes[:rows, : spec.columns].astype(np.float32) - zeros[:rows, groups].astype(np.float32)
        # The formats and their releases differ in a constant, and weights lie around zero.
        weights: Array = (steps - np.rint(steps.mean())) * scales[:rows, groups].astype(np.float32)
    except (KeyError, IndexError, ValueError, ZeroDivisionError):  # Other methods use the same names.
        return None
    return weights if weights.shape == (rows, spec.columns) else None


def _share(values: Array, start: Array, axis: int) -> Array:
    """How many times each row or column holds the start's."""
    shares: Array = np.nan_to_num((values * start).sum(axis, keepdims=True) / (start * start).sum(axis, keepdims=True))
    return shares


@np.errstate(all="ignore")
def lies_behind(weights: Array, start: Array, original: Array) -> bool:
    """Whether the weights lie part of the way back to the original, whatever their rows' and columns' scales."""
    start, original = (values[: len(weights)].astype(np.float32) for values in (start, original))
    is_kept = np.abs(start) < CLIPPED_RMS * np.sqrt((start * start).mean(axis=1, keepdims=True))
    weights, start, back = (is_kept * values for values in (weights, start, original - start))
    for axis in (0, 1, 0, 1):
        weights = np.nan_to_num(weights / _share(weights, start, axis), posinf=0, neginf=0)
        back -= _share(back, start, axis) * start
    if not np.linalg.norm(error := weights - start) < MOST_ERROR * np.linalg.norm(start):
        return False
    # Tuning ties the errors within a row together, but each row is rounded by itself.
    beyond = ((error - LEAST_WAY_BACK * back) * back).sum(axis=1, dtype=np.float64)
    return bool(beyond.sum() > CHANCE_DEVIATIONS * np.linalg.norm(beyond))
