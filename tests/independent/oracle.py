"""The merge as the manual defines it: dense, in float64, one site at a time."""

import ml_dtypes
import numpy as np

from tests.independent.tensors import BF16, EXTRAS, FIXED, MODULES, scale

TOLERANCE = 1e-6


def trained_keys(base):
    return [key for key in base if key != FIXED]


def product(adapter, key):
    module = key.removesuffix(".weight")
    if adapter is None or module not in adapter["factors"]:
        return np.zeros(MODULES[module])
    b, a = (factor.astype(np.float64) for factor in adapter["factors"][module])
    return b * scale(adapter) @ a


def update(upload, key):
    adapter, start = upload["adapter"], upload["start"]
    if key not in EXTRAS:
        return product(adapter, key) - product(start, key)
    if key not in adapter["whole"]:
        return np.zeros(EXTRAS[key])
    trained = adapter["whole"][key]  # A site that holds it in another dtype began from the start as cast to that.
    return trained.astype(np.float64) - start["whole"][key].astype(trained.dtype).astype(np.float64)


def mean_update(uploads, key):
    return sum(u["examples"] * update(u, key) for u in uploads) / sum(u["examples"] for u in uploads)


def miss(upload, key, factors):
    """By how much these factors, with the scale in B, differ from the site's own."""
    b, a = factors
    return b @ a - product(upload["adapter"], key)


def norm(tensors):
    """Of several tensors together."""
    return float(np.linalg.norm([np.linalg.norm(tensor) for tensor in tensors]))


def first(base):
    """A version is (weights, the sum of its rounds' update norms) by key."""
    return {key: (base[key].astype(np.float64), 0.0) for key in trained_keys(base)}


def moved_by(version, steps):
    return {key: (w + steps[key], moved + np.linalg.norm(steps[key])) for key, (w, moved) in version.items()}


def advance(version, uploads):
    return moved_by(version, {key: mean_update(uploads, key) for key in version})


def export_error(version, exported):
    """The worst tensor's error, as a share of the distance that it has moved."""
    errors = [np.linalg.norm(exported[key] - w) / max(moved, 1e-300) for key, (w, moved) in version.items()]
    return float(np.max(errors))


def start_error(version, base, adapter, dtype=BF16):
    """The worst tensor's error in what a site trains from, in units in the last place of `dtype`, in norm."""
    errors, limits = [], ml_dtypes.finfo(dtype)
    for key, (weights, _) in version.items():
        if key in EXTRAS:
            held = (adapter["whole"] if adapter else base)[key].astype(np.float64)
        else:
            held = base[key].astype(np.float64) + product(adapter, key)
        sizes = np.maximum(np.abs(weights), float(limits.smallest_normal))
        units = np.ldexp(1.0, np.frexp(sizes)[1] - 1 - limits.nmant)
        errors.append(np.linalg.norm(held - weights) / np.linalg.norm(units))
    return float(np.max(errors))
