"""What a quantized copy of a matrix was made from. journal/bugs/stale-quantized-base-passes.md has the figures.

Neighbours in a row share a scale, and rounding keeps their order. So the codes alone show the order of the source's
weights, whatever the scales and offsets are.
"""

import math

import ml_dtypes
import numpy as np

from exactmerge.arithmetic.types import Array
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.formats.layout import Matrix

NEIGHBOURS = 16  # No format has smaller blocks.
SAMPLED_ENTRIES = 1 << 22
CHANCE_DEVIATIONS = 5.0
ONE_BYTE = {"I8": np.int8, "F8_E4M3": ml_dtypes.float8_e4m3fn, "F8_E5M2": ml_dtypes.float8_e5m2}
MLX_BITS = (2, 3, 4, 5, 6, 8)


def unpacked(words: Array, bits: int) -> Array:
    """The codes in each row, which lie end to end from its lowest bit on."""
    digits = np.unpackbits(np.ascontiguousarray(words).view(np.uint8), axis=1, bitorder="little")
    digits = digits[:, : digits.shape[1] // bits * bits].reshape(len(words), -1, bits)
    codes: Array = np.packbits(digits, axis=2, bitorder="little")[..., 0]
    return codes


def sampled_rows(spec: Matrix) -> int:
    return min(spec.rows, math.ceil(SAMPLED_ENTRIES / spec.columns))


def codes_in(file: TensorFile, spec: Matrix) -> Array | None:
    """The first rows as (out, in), without their scales. None unless they are in 8 bits, or bitsandbytes' or MLX's."""
    entry, rows = file.entries[spec.key], sampled_rows(spec)
    data, count, bits = file.raw(spec.key), rows * spec.columns, 8 * entry.size / (spec.rows * spec.columns)
    levels = file.entries.get(f"{spec.key}.quant_map")
    if entry.dtype in ONE_BYTE and bits == 8:
        codes = data[:count].view(ONE_BYTE[entry.dtype])
    elif levels and (levels.dtype, levels.shape, bits) == ("F32", (16,), 4):
        pairs = data[: (count + 1) // 2]
        codes = file.floats(f"{spec.key}.quant_map")[np.stack([pairs >> 4, pairs & 15], axis=1).reshape(-1)[:count]]
    elif entry.dtype == "U32" and bits in MLX_BITS:
        codes = unpacked(data[None, : math.ceil(count * bits / 8)], int(bits))[0, :count]
    else:
        return None
    return np.reshape(codes, (rows, spec.columns)).astype(np.float32)


def _in_runs(values: Array, rows: int) -> Array:
    return values[:rows, : values.shape[1] // NEIGHBOURS * NEIGHBOURS].astype(np.float32).reshape(-1, NEIGHBOURS)


def is_from_before(codes: Array, start: Array, original: Array) -> bool:
    """Whether the pairs that the codes order against the start are mostly in the order that the original has them.

    A copy that was rounded from the start has no such pairs. One that was also tuned, as by GPTQ, has many, and the
    original sides with at most half of them.
    """
    unit = float(ml_dtypes.finfo(start.dtype).eps)  # type: ignore[no-untyped-call]
    codes, start, original = (_in_runs(values, len(codes)) for values in (codes, start, original))
    if not start.size:
        return False
    order = np.argsort(start, axis=1)
    codes, start, original = (np.take_along_axis(values, order, axis=1) for values in (codes, start, original))
    codes *= np.sign(codes[:, -4:].sum(axis=1) - codes[:, :4].sum(axis=1))[:, None]  # MLX's scales can be negative.
    # An export is as good a source as the start, and may be a unit away from it.
    are_apart = np.diff(start) > 2 * unit * np.maximum(np.abs(start[:, 1:]), start.std())
    sides = np.sign(np.diff(original)[are_apart & (np.diff(codes) < 0)])
    return bool(-sides.sum() > CHANCE_DEVIATIONS * math.sqrt(np.count_nonzero(sides)))
