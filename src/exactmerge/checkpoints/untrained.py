"""The account that creating a model gives of the weights that no round will change."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable

from exactmerge.formats.layout import Layout, Tensor


def account(layout: Layout, reason_for: Callable[[Tensor], str]) -> str | None:
    """Their share, and a line for each reason, the largest first. None if every weight is trained."""
    trained, by_reason = layout.trained, defaultdict(list)
    for tensor in layout.tensors:
        if tensor.key not in trained and tensor.size:
            by_reason[reason_for(tensor)].append(tensor)
    if not by_reason:
        return None
    total, untrained = _weights(layout.tensors), sum(map(_weights, by_reason.values()))
    lines = [f"{_percent(untrained / total)} of the checkpoint's {total:,} weights will not be trained:"]
    for reason, tensors in sorted(by_reason.items(), key=lambda item: -_weights(item[1])):
        largest = max(tensors, key=lambda tensor: tensor.size).key
        where = f"{largest}, which" if len(tensors) == 1 else f"{largest} and {len(tensors) - 1:,} more, each of which"
        lines.append(f"  {_percent(_weights(tensors) / total)} in {where} {reason}")
    return "\n".join(lines)


def _weights(tensors: Iterable[Tensor]) -> int:
    return sum(math.prod(tensor.shape) for tensor in tensors)


def _percent(share: float) -> str:
    return "under 0.1%" if share < 0.001 else "over 99.9%" if share > 0.999 else f"{share:.1%}"
