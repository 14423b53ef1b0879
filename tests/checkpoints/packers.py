"""Quantizes a matrix and packs it as GPTQ, AWQ and compressed-tensors store it."""

import functools

import numpy as np

GROUP = 32


def words(codes, bits):
    """Each row's codes end to end, the first in the lowest bits."""
    numbers = (sum(int(code) % 2**bits << bits * place for place, code in enumerate(row)) for row in codes)
    size = 4 * -(-codes.shape[1] * bits // 32)
    return np.stack([np.frombuffer(number.to_bytes(size, "little"), "<i4") for number in numbers])


def rounded(values, bits, groups=None, clip=1.0, symmetric=False):
    """The codes, and each group's scale and zero."""
    groups = np.arange(values.shape[1]) // GROUP if groups is None else groups
    most = 2**bits - 1
    grouped = values[:, np.argsort(groups)].reshape(len(values), -1, GROUP)
    low, high = clip * grouped.min(axis=2), clip * grouped.max(axis=2)
    scales = (2 * np.maximum(-low, high) if symmetric else high - low) / most
    zeros = np.full(scales.shape, 2 ** (bits - 1)) if symmetric else np.rint(-low / scales)
    return np.clip(np.rint(values / scales[:, groups] + zeros[:, groups]), 0, most), scales.astype("f2"), zeros


def gptq(values, bits=4, zero_less=1):
    """The columns are grouped out of turn. Noise stands for its tuning."""
    random = np.random.default_rng(0)
    groups = random.permutation(values.shape[1]).astype("i4") // GROUP
    codes, scales, zeros = rounded(values + random.normal(0, 0.05 * values.std(), values.shape), bits, groups)
    parts = {"qweight": words(codes, bits).T, "qzeros": words(zeros.T - zero_less, bits)}
    return parts | {"scales": scales.T, "g_idx": groups}


def awq(values, clip=0.9):
    """Rows and columns are rescaled first."""
    random = np.random.default_rng(0)
    values = values * random.uniform(0.5, 2, values.shape[1]) * random.uniform(0.5, 2, (len(values), 1))
    codes, scales, zeros = rounded(values, 4, clip=clip)
    order = (np.arange(0, len(values), 8)[:, None] + [0, 2, 4, 6, 1, 3, 5, 7]).ravel()
    return {"qweight": words(codes[order].T, 4), "qzeros": words(zeros[order].T, 4), "scales": scales.T}


def compressed(values, symmetric=True):
    codes, scales, zeros = rounded(values, 4, symmetric=symmetric)
    parts = {"weight_packed": words(codes, 4), "weight_scale": scales}
    return parts if symmetric else parts | {"weight_zero_point": words(zeros.T, 4).T}


FORMATS = {
    "gptq": gptq,
    "gptq in 3 bits": functools.partial(gptq, bits=3),
    "gptq's second format in 8 bits": functools.partial(gptq, bits=8, zero_less=0),
    "awq": awq,
    "awq, clipped hard": functools.partial(awq, clip=0.55),
    "compressed": compressed,
    "compressed with zeros": functools.partial(compressed, symmetric=False),
}
