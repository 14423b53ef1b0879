"""The mean training loss of a round, read off the model's own outputs whatever loop trains it.

A loss counts only once a gradient reaches it, since a trainer such as DPO's takes the logits and has a loss of its own.
If none is reached, as under all of TRL's trainers, the figure of a Trainer that has the round's callback stands in.
"""

import itertools
import weakref
from collections.abc import Iterable, Sequence
from typing import Any

import torch

from exactmerge.train.data.tokens import IGNORED
from exactmerge.train.model import hooks
from exactmerge.verify.trainer.comparing import read_all

Batches = list[tuple[Any, Any]]  # Each one's sum and count stay on its device, so no step waits.

_taps: "weakref.WeakValueDictionary[int, _Tap]" = weakref.WeakValueDictionary()  # by number, which a graph can hold
_numbers = itertools.count(1)


def _under_opacus(parameters: Iterable[torch.Tensor]) -> bool:
    """Its hooks leave the first of these marks on what they train, and its optimizer the second."""
    return any(hasattr(parameter, mark) for parameter in parameters for mark in ("grad_sample", "summed_grad"))


class LossMeter:
    """For one round. A model has one hook for all of its rounds, since a new one would be compiled anew."""

    def __init__(self, model: Any, trained: Sequence[torch.Tensor], private: bool = False) -> None:
        self._trained, self._saw_opacus = trained, private
        self._batches: Batches = []
        self.told: Batches = []  # by each Trainer: its steps' sum and count
        taps = (each.function for each in hooks.listed(model) if isinstance(each.function, _Tap))
        if not (tap := next(taps, None)):
            hooks.add(model, tap := _Tap(model.active_peft_config.task_type == "CAUSAL_LM"), with_kwargs=True)
        self._tap = tap
        tap.begin(self._batches, trained)

    @property
    def private(self) -> bool:
        """Whether Opacus had a hand in this round, even if it has been taken off since."""
        return self._saw_opacus or (self._is_on and self._tap.saw_opacus) or _under_opacus(self._trained)

    @property
    def _is_on(self) -> bool:
        return self._tap.batches is self._batches

    def sums(self) -> tuple[float, float]:
        values = list(map(float, read_all(torch.as_tensor(value) for batch in self._batches for value in batch)))
        if not any(values[1::2]):
            values = [value for each in self.told for value in each]
        return sum(values[::2]), sum(values[1::2])

    def remove(self) -> None:
        if self._is_on:
            self._saw_opacus |= self._tap.saw_opacus
            self._tap.batches = None


class _Tap:
    """A forward hook of the PeftModel."""

    def __init__(self, is_causal: bool) -> None:
        self._is_causal = is_causal
        self.batches: Batches | None = None  # of the round under way
        self.saw_opacus = False
        self._number = next(_numbers)
        _taps[self._number] = self

    def __getstate__(self) -> dict[str, Any]:
        """What a copy of the model trains on is no part of the round."""
        return vars(self) | {"_number": 0}

    def begin(self, batches: Batches, trained: Sequence[torch.Tensor]) -> None:
        self.batches, self._trained, self.saw_opacus = batches, trained, False

    def __call__(self, model: Any, _: Any, inputs: dict[str, Any], output: Any) -> None:
        self.saw_opacus = self.saw_opacus or _under_opacus(self._trained)
        loss, labels = getattr(output, "loss", None), inputs.get("labels")
        if not (isinstance(loss, torch.Tensor) and loss.requires_grad and loss.numel() == 1):
            return
        count: Any = 1
        if self._is_causal and isinstance(labels, torch.Tensor):
            count = (labels[..., 1:] != IGNORED).sum().to(loss.device)
        # Where a Trainer adds up several batches for a step, it has the model divide by the tokens of them all.
        divisor = inputs.get("num_items_in_batch") if self._is_causal else None
        total = loss.detach().float() * (count if divisor is None else divisor)
        if torch.compiler.is_compiling():
            total = total.reshape(())
            figures = torch.stack([total, torch.zeros_like(total) + count])
            output.loss = _Tallied.apply(loss, figures, self._number)  # type: ignore[no-untyped-call]
        elif (batches := self.batches) is not None:
            loss.register_hook(lambda _: batches.append((total, count)))  # type: ignore[no-untyped-call]


class _Tallied(torch.autograd.Function):
    """The loss as it is. If a gradient reaches it, the tap of this number gets the figures."""

    @staticmethod
    def forward(context: Any, loss: torch.Tensor, figures: torch.Tensor, number: int) -> torch.Tensor:
        context.save_for_backward(figures)
        context.number = number
        return loss.clone()

    @staticmethod
    def backward(context: Any, gradient: torch.Tensor) -> tuple[torch.Tensor, None, None]:
        return _tally(gradient, context.saved_tensors[0], context.number), None, None


@torch.library.custom_op("exactmerge::tally", mutates_args=(), tags=(torch.Tag.cudagraph_unsafe,))
def _tally(gradient: torch.Tensor, figures: torch.Tensor, number: int) -> torch.Tensor:
    """The compiler does not look into this, so it may keep a list. A graph gives an unused loss a gradient of 0."""
    if (tap := _taps.get(number)) and tap.batches is not None:
        total, count = torch.where(gradient.reshape(()) != 0, figures, 0)
        tap.batches.append((total, count))
    return gradient.clone()


_tally.register_fake(lambda gradient, *_: torch.empty_like(gradient))
