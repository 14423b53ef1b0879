"""What an upload's values must satisfy. One that could not be merged would block its round for ever."""

import math

import numpy as np

from exactmerge import limits
from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.movement import Movement, update_norm
from exactmerge.arithmetic.panels import KINDS
from exactmerge.arithmetic.types import Array, Factors, Head
from exactmerge.errors import Refused

MEASURING = 0.05  # by which the site's and the cluster's float32 measures of one norm may differ, with room to spare
_ADVICE = "train again with a lower learning rate or fewer steps"


def norm(matrix: Array) -> float:
    """The Frobenius norm. It is NaN if any entry is, and otherwise infinite if any entry is."""
    return math.sqrt(_kernels.squares(matrix.ravel("K"), KINDS[matrix.dtype], matrix.size))


def check_factors(
    factors: Factors, module: str, largest_update: float, head_norm: float, movement: Movement | None = None
) -> None:
    """Refuse factors that cannot be merged. `head_norm` is the head's `norm_bound`."""
    product = abs(factors.scale)
    if 0 < product < limits.LEAST_SCALE:
        raise Refused(
            f"{module}: the scale {factors.scale:g} is too small to merge exactly; the least is {limits.LEAST_SCALE:g}"
        )
    sizes = map(math.sqrt, (movement.a, movement.b)) if movement else map(norm, (factors.a, factors.b))
    for name, size in zip(("lora_A", "lora_B"), sizes, strict=True):
        if not math.isfinite(size):
            value = "NaN" if math.isnan(size) else "Inf"
            raise Refused(f"{module}: {name} holds {value}, which is not finite. Training diverged: {_ADVICE}")
        if size > limits.FACTOR_NORM:
            raise Refused(
                f"{module}: {name} is too large, with a norm of {size:.3g} against a limit of "
                f"{limits.FACTOR_NORM:g}. Training diverged: {_ADVICE}"
            )
        product *= size

    start = head_norm if factors.start_rank else 0.0
    ceiling = limits.CANCELLATION * (largest_update + start)
    if product > ceiling:
        # The product of the norms overstates components that are merely scaled differently from each other.
        b, a = factors.b.astype(np.float64), factors.a.astype(np.float64)
        product = abs(factors.scale) * float(np.linalg.norm(b, axis=0) @ np.linalg.norm(a, axis=1))
    if product > ceiling:
        raise Refused(
            f"{module}: the factors are too large. Their components add up to a norm of {product:.3g}, and the "
            f"model's max_update allows an update of {largest_update:.3g}; any cancellation between them would "
            f"cost too many digits. If training diverged, {_ADVICE}"
        )


def check_update(
    factors: Factors, head: Head, module: str, largest_update: float, movement: Movement | None = None
) -> float:
    """The update's norm, or a refusal if it is over `largest_update`. The factors have passed `check_factors`."""
    size = update_norm(factors, head, movement)
    if not size <= largest_update:
        raise Refused(
            f"{module}: the update is too large. Its norm is {size:.3g}, and the model's max_update allows "
            f"{largest_update:.3g}. Ask the admin to raise max_update, or {_ADVICE}"
        )
    return size


def check_rounding(error_norm: float, error: float, rounded_norm: float, tolerance: float) -> None:
    """Refuse a stated rounding that the records cannot hold. `rounded_norm` is that of the rounded ones' update.

    Only the site has the exact update, but that lies within `error_norm` of the sent one.
    """
    if not (error_norm or error or rounded_norm):
        return
    if not (error_norm and error and rounded_norm):
        raise Refused("the cover must state both rounding_norm and rounding_error if a record is rounded, else neither")
    if error * (rounded_norm - error_norm) > error_norm * (1 + MEASURING):
        raise Refused(f"the cover's rounding_norm, {error_norm:.3g}, is too small for its rounding_error, {error:.3g}")
    if error_norm > tolerance * (rounded_norm + error_norm) * (1 + MEASURING):
        raise Refused(
            f"the cover states a rounding of {error_norm:.3g} in records whose update has a norm of "
            f"{rounded_norm:.3g}, and the model's upload_tolerance is {tolerance:g}; push it again",
            "tolerance",
        )
