"""The mean training loss of a round, read off the model's own outputs whatever loop trains it."""

from collections.abc import Iterable, Sequence
from typing import Any

import torch

from exactmerge.train.data.tokens import IGNORED
from exactmerge.verify.trainer.comparing import read_all


def _under_opacus(parameters: Iterable[torch.Tensor]) -> bool:
    """Its hooks leave the first of these marks on what they train, and its optimizer the second."""
    return any(hasattr(parameter, mark) for parameter in parameters for mark in ("grad_sample", "summed_grad"))


class LossMeter:
    def __init__(self, model: Any, trained: Sequence[torch.Tensor], private: bool = False) -> None:
        self._trained, self._saw_opacus = trained, private
        self._batches: list[tuple[Any, Any]] = []  # Each one's sum and count stay on its device, so no step waits.
        self._causal = model.active_peft_config.task_type == "CAUSAL_LM"
        self.remove = model.register_forward_hook(self._note, with_kwargs=True).remove

    @property
    def private(self) -> bool:
        """Whether Opacus had a hand in this round, even if it has been taken off since."""
        return self._saw_opacus or _under_opacus(self._trained)

    def sums(self) -> tuple[float, float]:
        values = list(map(float, read_all(torch.as_tensor(value) for batch in self._batches for value in batch)))
        return sum(values[::2]), sum(values[1::2])

    def _note(self, model: Any, _: Any, inputs: dict[str, Any], output: Any) -> None:
        self._saw_opacus = self.private
        loss, labels = getattr(output, "loss", None), inputs.get("labels")
        if not (torch.is_grad_enabled() and isinstance(loss, torch.Tensor) and loss.numel() == 1):
            return
        count: Any = 1
        if self._causal and isinstance(labels, torch.Tensor):
            count = (labels[..., 1:] != IGNORED).sum().to(loss.device)
        # Where a Trainer adds up several batches for a step, it has the model divide by the tokens of them all.
        divisor = inputs.get("num_items_in_batch") if self._causal else None
        self._batches.append((loss.detach().float() * (count if divisor is None else divisor), count))
