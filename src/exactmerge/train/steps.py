"""A plain next-token training loop, for sites that have no trainer of their own."""

import itertools
import math
import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import torch

from exactmerge.errors import Refused
from exactmerge.train.group import Group
from exactmerge.train.tokens import IGNORED, Piece, tokenize

__all__ = ["evaluate", "shuffled_batches", "tokenize", "train"]


def longest(model: Any, length: int) -> int:
    """That many tokens, or as many as the model takes."""
    return min(length, getattr(model.config.get_text_config(), "max_position_embeddings", None) or length)


def shuffled_batches(pieces: Sequence[Piece], size: int, seed: str) -> Iterator[list[Piece]]:
    """Pass after pass over the pieces, without end."""
    generator = random.Random(seed)
    while True:
        order = generator.sample(pieces, len(pieces))
        yield from (order[start : start + size] for start in range(0, len(order), size))


class Until:
    """At least one of the batches, and more until `stop` says so."""

    def __init__(self, batches: Iterable[list[Piece]], stop: Callable[[], bool]) -> None:
        self._batches, self._stop, self.taken = batches, stop, 0

    def __iter__(self) -> Iterator[list[Piece]]:
        for batch in self._batches:
            self.taken += 1
            yield batch
            if self._stop():
                return


def new_optimizer(model: Any, learning_rate: float) -> torch.optim.Optimizer:
    """It is new each round, since merging rotates the factors."""
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    return torch.optim.AdamW(parameters, lr=learning_rate, weight_decay=0.0, fused=True)


def train(
    model: Any, batches: Iterable[list[Piece]], steps: int, learning_rate: float, group: Group | None = None
) -> float:
    """Returns the mean loss of the steps. The processes of a group share each batch, and take the step of one."""
    optimizer = new_optimizer(model, learning_rate)
    parameters = optimizer.param_groups[0]["params"]
    model.train()
    losses = []
    for batch in itertools.islice(batches, steps):
        loss, own = torch.zeros((), device=model.device), own_part(batch, group)
        if own:
            loss = mean_loss(model, own) * (_predicted(own) / _predicted(batch))
            loss.backward()
        if group and group.size > 1:
            group.add_up([loss.detach(), *gradients(parameters)])
        losses.append(loss.item())
        if not math.isfinite(losses[-1]):
            raise Refused("the loss is not finite, so nothing was pushed; lower the learning rate")
        torch.nn.utils.clip_grad_norm_(parameters, 1.0)
        optimizer.step()
        optimizer.zero_grad()
    return sum(losses) / len(losses)


def evaluate(model: Any, pieces: Sequence[Piece], batch_size: int = 16, group: Group | None = None) -> float:
    """The mean loss of a token."""
    model.eval()
    total, own = torch.zeros((), dtype=torch.float64, device=model.device), own_part(pieces, group)
    with torch.no_grad():
        for start in range(0, len(own), batch_size):
            batch = own[start : start + batch_size]
            total += mean_loss(model, batch) * _predicted(batch)
    if group:
        group.add_up([total])
    return total.item() / _predicted(pieces)


def own_part(items: Sequence[Any], group: Group | None) -> Sequence[Any]:
    return items[group.position :: group.size] if group else items


def gradients(parameters: Sequence[torch.Tensor]) -> list[torch.Tensor]:
    """With zeros for layers that the batch did not reach, such as those for images."""
    found = [torch.zeros_like(parameter) if parameter.grad is None else parameter.grad for parameter in parameters]
    for parameter, gradient in zip(parameters, found, strict=True):
        parameter.grad = gradient
    return found


def mean_loss(model: Any, batch: Sequence[Piece]) -> Any:
    width = max(len(piece.tokens) for piece in batch)

    def padded(rows: Iterable[list[int]], filler: int) -> torch.Tensor:
        return torch.tensor([row + [filler] * (width - len(row)) for row in rows], device=model.device)

    tokens, labels = padded((piece.tokens for piece in batch), 0), padded((piece.labels for piece in batch), IGNORED)
    # Padding is on the right, where causal attention already hides it, so no mask and no pad token are needed.
    with torch.autocast(model.device.type, torch.bfloat16, enabled=model.dtype == torch.bfloat16):
        return model(input_ids=tokens, labels=labels, use_cache=False).loss


def _predicted(pieces: Sequence[Piece]) -> int:
    return sum(piece.predicted for piece in pieces)
