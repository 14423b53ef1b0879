"""The mean training loss of a round, read off the model's own outputs whatever loop trains it."""

from typing import Any

import torch

from exactmerge.train.tokens import IGNORED


class LossMeter:
    def __init__(self, model: Any) -> None:
        self._total: Any = 0.0  # These stay on the device, so that a step never waits for them.
        self._count: Any = 0
        self._causal = model.active_peft_config.task_type == "CAUSAL_LM"
        self.remove = model.register_forward_hook(self._note, with_kwargs=True).remove

    def sums(self) -> tuple[float, float]:
        return float(self._total), float(self._count)

    def _note(self, model: Any, _: Any, inputs: dict[str, Any], output: Any) -> None:
        loss, labels = getattr(output, "loss", None), inputs.get("labels")
        if not (torch.is_grad_enabled() and isinstance(loss, torch.Tensor) and loss.numel() == 1):
            return
        count: Any = 1
        if self._causal and isinstance(labels, torch.Tensor):
            count = (labels[..., 1:] != IGNORED).sum().to(loss.device)
        # Where a Trainer adds up several batches for a step, it has the model divide by the tokens of them all.
        divisor = inputs.get("num_items_in_batch") if self._causal else None
        self._total = self._total + loss.detach().float().sum() * (count if divisor is None else divisor)
        self._count = self._count + count
