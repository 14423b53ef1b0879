"""A plain next-token training loop, for sites that have no trainer of their own."""

import itertools
import math
import random
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import torch

from exactmerge.errors import Refused
from exactmerge.train.tokens import IGNORED, Piece, tokenize

__all__ = ["evaluate", "shuffled_batches", "tokenize", "train"]


def shuffled_batches(pieces: Sequence[Piece], size: int, seed: str) -> Iterator[list[Piece]]:
    """Pass after pass over the pieces, without end."""
    generator = random.Random(seed)
    while True:
        order = generator.sample(pieces, len(pieces))
        yield from (order[start : start + size] for start in range(0, len(order), size))


def train(model: Any, batches: Iterable[list[Piece]], steps: int, learning_rate: float) -> float:
    """Returns the mean loss of the steps. The optimizer is new each round, since merging rotates the factors."""
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer = torch.optim.AdamW(parameters, lr=learning_rate, weight_decay=0.0, fused=True)
    model.train()
    losses = []
    for batch in itertools.islice(batches, steps):
        loss = _loss(model, batch)
        losses.append(loss.item())
        if not math.isfinite(losses[-1]):
            raise Refused("the loss is not finite, so nothing was pushed; lower the learning rate")
        loss.backward()
        torch.nn.utils.clip_grad_norm_(parameters, 1.0)
        optimizer.step()
        optimizer.zero_grad()
    return sum(losses) / len(losses)


def evaluate(model: Any, pieces: Sequence[Piece], batch_size: int = 16) -> float:
    """The mean loss of a token."""
    model.eval()
    total = 0.0
    with torch.no_grad():
        for start in range(0, len(pieces), batch_size):
            batch = pieces[start : start + batch_size]
            total += _loss(model, batch).item() * _predicted(batch)
    return total / _predicted(pieces)


def _predicted(pieces: Sequence[Piece]) -> int:
    return sum(piece.predicted for piece in pieces)


def _loss(model: Any, batch: Sequence[Piece]) -> Any:
    width = max(len(piece.tokens) for piece in batch)
    tokens = torch.tensor([piece.tokens + [0] * (width - len(piece.tokens)) for piece in batch], device=model.device)
    labels = torch.tensor(
        [piece.labels + [IGNORED] * (width - len(piece.labels)) for piece in batch], device=model.device
    )
    # Padding is on the right, where causal attention already hides it, so no mask and no pad token are needed.
    with torch.autocast(model.device.type, torch.bfloat16, enabled=model.dtype == torch.bfloat16):
        return model(input_ids=tokens, labels=labels, use_cache=False).loss
