"""Tells what another rounding does to a model's answers from what a change does. See journal/altered-code.md."""

from typing import Any

import torch
from torch import Tensor
from torch.nn import Module
from torch.utils._python_dispatch import TorchDispatchMode

aten = torch.ops.aten
CHOICES = (aten.topk.default, aten.argmax.default, aten.max.dim)


def usual_gap(here: Tensor | None, published: Tensor | None) -> float:
    """At the median position."""
    here = _unpadded(here, published)
    if here is None or published is None or here.shape != published.shape:
        return 0.0
    return float(((here - published).norm(dim=-1) / published.norm(dim=-1)).nan_to_num(0).median())


def gaps(here: Tensor | None, published: Tensor | None) -> Tensor:
    """At each position, if there are several. One that is near zero is measured against the mean."""
    here = _unpadded(here, published)
    if here is None or published is None or here.shape != published.shape or published.shape[:-1].numel() < 2:
        return torch.zeros((), device="cpu")
    size = published.norm(dim=-1)
    return torch.nan_to_num((here - published).norm(dim=-1) / size.clamp(min=size.nan_to_num(0, 0, 0).mean()), 0)


def _unpadded(here: Tensor | None, published: Tensor | None) -> Tensor | None:
    """A longer answer is judged by its nearer end. Padding leaves that as it is, and a soft prompt does not."""
    if here is None or published is None or not here.ndim == published.ndim > 2:
        return here
    if here.shape[1] <= (length := published.shape[1]):
        return here
    return min(here[:, :length], here[:, -length:], key=lambda end: usual_gap(end, published))


def rounded_otherwise(unit: float, seed: int, module: Module, _: Any, output: Any) -> Any:
    """A hook that moves each entry by up to this share of it."""
    if module._modules or not (isinstance(output, Tensor) and output.is_floating_point()):
        return output
    draw = torch.rand(output.shape, generator=torch.Generator().manual_seed(seed), device="cpu")
    return (output * (1 + (2 * draw.to(output.device) - 1) * unit)).to(output.dtype)


class Routing(TorchDispatchMode):
    """Notes a pass's choices, or repeats those of another pass, since a rounding can send a token to other experts."""

    supports_higher_order_operators = True

    def __init__(self, like: "Routing | None" = None) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.choices: list[tuple[object, Tensor]] = []  # among what, and which
        self._left = list(like.choices) if like else []
        self.is_followed = True  # The other pass may have chosen in its own way, as within a kernel.

    def __torch_dispatch__(self, operator: Any, types: Any, arguments: Any = (), options: Any = None) -> Any:
        result = operator(*arguments, **(options or {}))
        if operator not in CHOICES or not (scores := arguments[0]).is_floating_point():
            return result
        own = result if operator is aten.argmax.default else result[1]
        among = operator, scores.shape, own.shape
        place = next((place for place, each in enumerate(self._left) if each[0] == among), None)
        self.is_followed &= place is not None
        chosen = own if place is None else self._left.pop(place)[1]
        self.choices.append((among, chosen.clone()))
        if place is None or operator is aten.argmax.default:
            return result if place is None else chosen.clone()
        axis = arguments[1] if operator is aten.max.dim else (*arguments, -1)[2]
        indices = chosen if chosen.ndim == scores.ndim else chosen.unsqueeze(axis)
        return scores.gather(axis, indices).view_as(chosen), chosen.clone()
