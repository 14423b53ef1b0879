"""The arithmetic written naively in float64, and seeded sites to feed to both."""

import ml_dtypes
import numpy as np

from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head

DTYPES = [np.dtype(np.float32), np.dtype(np.float16), BFLOAT16]
SHAPES = [(1, 1), (1, 70), (70, 1), (3, 5), (8, 32), (37, 129), (130, 67), (64, 64), (9, 1100), (300, 530)]


def wide(array):
    return array.astype(np.float64)


def size(array):
    return float(np.linalg.norm(wide(array)))


def product(head, first=0, last=None):
    return wide(head.b[:, first:last]) @ wide(head.a[first:last])


def update(factors, head):
    """Since the adapter that was pulled, whose B is in float32."""
    scale, rank = factors.scale, factors.start_rank
    pulled = wide((wide(head.b[:, :rank]) / scale).astype(np.float32))
    return scale * wide(factors.b) @ wide(factors.a) - scale * pulled @ wide(head.a[:rank])


def mean(sites, head, total_weight):
    return sum(weight * update(factors, head) for factors, weight in sites) / total_weight


def dither(shape, matrix, stream=1):
    key = np.uint32((2 * matrix + stream) * 0x632BE5AB % 2**32)
    noise = np.arange(np.prod(shape), dtype=np.uint32).reshape(shape) * np.uint32(0x9E3779B1) + key
    noise = (noise ^ noise >> 16) * np.uint32(0x85EBCA6B)
    return (noise ^ noise >> 13) * np.uint32(0xC2B2AE35)


def dithered(values, dtype, matrix, stream=1):
    """Rounding as docs/arithmetic.md defines it."""
    info, noise = ml_dtypes.finfo(dtype), dither(values.shape, matrix, stream)
    unit = np.ldexp(1.0, np.maximum(np.frexp(values)[1] - 1, info.minexp) - info.nmant)
    fraction, whole = np.modf(np.abs(values) / unit)
    magnitude = (whole + (fraction + noise / 2**32 >= 1)) * unit
    return np.copysign(np.minimum(magnitude, float(info.max)), values).astype(dtype)


def random_head(rng, shape, rank=64, norm=1.0):
    rank = min(rank, *shape)
    a = np.linalg.qr(rng.standard_normal((shape[1], rank))).Q.T
    b = np.linalg.qr(rng.standard_normal((shape[0], rank))).Q * norm / np.arange(1, rank + 1)
    return Head(b.astype(BFLOAT16, order="C"), a.astype(BFLOAT16, order="C"))


def unaligned(array):
    """A read-only copy at an odd address."""
    return np.frombuffer(b"\0" + array.tobytes(), array.dtype, offset=1).reshape(array.shape)


def trained(rng, head, rank, step=0.01, scale=2.0, dtype=np.float32, start_rank=None, drift=0.01, gauge=1.0):
    """A site that moved each column of B by about `step` and each row of A by about `drift`, then rescaled both."""
    start_rank = min(rank, head.rank) if start_rank is None else start_rank
    b, a = (wide(factor) for factor in starting_factors(head, rank, scale, int(rng.integers(1 << 30))))
    b[:, start_rank:] = 0
    b += rng.standard_normal(b.shape) * (step / scale / len(b) ** 0.5)
    a += rng.standard_normal(a.shape) * (drift / a.shape[1] ** 0.5)
    return Factors(unaligned((b / gauge).astype(dtype)), unaligned((a * gauge).astype(dtype)), scale, start_rank)


def merge(sites, head, total_weight, seed=1, spread=map):
    accumulator = Accumulator(head, seed)
    for factors, weight in sites:
        accumulator.add(factors, weight, spread)
    accumulator.close(total_weight)
    return accumulator.mean(accumulator.rows, spread)


def units_off(held, exact, dtype):
    """As promise 6 measures it."""
    info = ml_dtypes.finfo(dtype)
    powers = np.frexp(np.maximum(np.abs(exact), float(info.smallest_normal)))[1] - 1
    return size(held - exact) / size(np.ldexp(1.0, powers - info.nmant))
