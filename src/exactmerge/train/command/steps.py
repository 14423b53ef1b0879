"""A plain training loop of next tokens or classes, for sites that have no trainer of their own."""

import itertools
import math
import random
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import torch

from exactmerge.rounds.recipe import Settings
from exactmerge.train.command.recoverable_refusals import Mendable
from exactmerge.train.data.labels import is_classifier, labelled_pieces
from exactmerge.train.data.records import Record
from exactmerge.train.data.tokens import IGNORED, Piece, tokenize
from exactmerge.train.group import Group
from exactmerge.train.model.probing import may_be_padded

__all__ = ["evaluate", "shuffled_batches", "tokenize", "train"]


def longest(model: Any, length: int) -> int:
    """That many tokens, or as many as the model takes."""
    config = model.config.get_text_config()
    positions = getattr(config, "max_position_embeddings", None) or getattr(config, "max_seq_len", None) or 0
    return min(length, positions - _first_position(model)) if positions > 0 else length


def _first_position(model: Any) -> int:
    """A table of positions with a row for the padding, such as RoBERTa's, counts on from that row."""
    body = model.get_base_model() if hasattr(model, "get_base_model") else model
    table = getattr(getattr(body.base_model, "embeddings", None), "position_embeddings", None)
    padding: int | None = getattr(getattr(table, "base_layer", table), "padding_idx", None)
    return 0 if padding is None else padding + 1


def pieces_for(
    model: Any, records: Sequence[Record], tokenizer: Any, length: int, completions_only: bool = False
) -> list[Piece]:
    length, most = longest(model, length), longest(model, sys.maxsize)
    if is_classifier(model.config):
        return labelled_pieces(records, tokenizer, model.config, length, most)
    return tokenize(records, tokenizer, length, completions_only, most)


def passes(batches: Iterable[Sequence[Piece]]) -> Iterator[Sequence[Piece]]:
    """The same pieces in the same order. A long one goes alone, since the others would be padded to its length."""
    for batch in batches:
        for is_long, run in itertools.groupby(batch, lambda piece: piece.is_long):
            pieces = list(run)
            yield from ([piece] for piece in pieces) if is_long else [pieces]


def in_passes(pieces: Sequence[Piece], size: int) -> Iterator[Sequence[Piece]]:
    return passes(pieces[start : start + size] for start in range(0, len(pieces), size))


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


def new_optimizer(
    model: Any, learning_rate: float, warmup_steps: int = 0, weight_decay: float = 0.0
) -> torch.optim.Optimizer:
    """It is new each round, since merging rotates the factors. Its rate never falls, since a deadline may end it."""
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    groups: list[dict[str, Any]] = [
        {"params": [each for each in parameters if each.ndim > 1], "weight_decay": weight_decay},
        {"params": [each for each in parameters if each.ndim <= 1], "weight_decay": 0.0},  # biases and norms
    ]
    optimizer, taken = torch.optim.AdamW(groups, lr=learning_rate, fused=True), itertools.count(1)

    def warm_up(stepping: torch.optim.Optimizer, *_: Any) -> None:
        rate = learning_rate * min(1.0, next(taken) / warmup_steps)
        for group in stepping.param_groups:
            group["lr"] = rate

    if warmup_steps:
        optimizer.register_step_pre_hook(warm_up)
    return optimizer


def train_by(
    settings: Settings, model: Any, batches: Iterable[list[Piece]], steps: int, group: Group | None = None
) -> float:
    rest = settings.gradient_accumulation, settings.warmup_steps, settings.weight_decay
    return train(model, batches, steps, settings.learning_rate, group, *rest)


def train(
    model: Any,
    batches: Iterable[list[Piece]],
    steps: int,
    learning_rate: float,
    group: Group | None = None,
    parts: int = 1,
    warmup_steps: int = 0,
    weight_decay: float = 0.0,
) -> float:
    """Returns the mean loss of the steps. The processes of a group share each batch, and take the step of one.

    Each goes through its share in so many `parts`, which saves memory and makes no difference to the step.
    """
    optimizer = new_optimizer(model, learning_rate, warmup_steps, weight_decay)
    parameters = [parameter for each in optimizer.param_groups for parameter in each["params"]]
    model.train()
    losses = []
    for batch in itertools.islice(batches, steps):
        loss, own = torch.zeros((), device=model.device), own_part(batch, group)
        for part in passes(own[first::parts] for first in range(min(parts, len(own)))):
            share = mean_loss(model, part) * (_predicted(part) / _predicted(batch))
            share.backward()
            loss += share.detach()
        if group and group.size > 1:
            group.add_up([loss, *gradients(parameters)])
        torch.nn.utils.clip_grad_norm_(parameters, 1.0)
        optimizer.step()
        optimizer.zero_grad()
        losses.append(loss.item())  # Only now, so that the device has work while the verifier runs before the step.
        if not math.isfinite(losses[-1]):
            raise Mendable("the loss is not finite, so nothing was pushed; lower the learning rate", trouble="diverged")
    return sum(losses) / len(losses)


def evaluate(model: Any, pieces: Sequence[Piece], batch_size: int = 16, group: Group | None = None) -> float:
    """The mean loss of a token, or of a classifier's record."""
    model.eval()
    total, own = torch.zeros((), dtype=torch.float64, device=model.device), own_part(pieces, group)
    with torch.no_grad():
        for batch in in_passes(own, batch_size):
            total += _plain_loss(model, batch) * _predicted(batch)
    if group:
        group.add_up([total])
    return total.item() / _predicted(pieces)


@torch.no_grad()
def summed_losses(model: Any, pieces: Sequence[Piece], batch_size: int) -> Iterator[float]:
    """Each piece's, over its tokens."""
    model.eval()
    for batch in in_passes(pieces, batch_size):
        if is_classifier(model.config):
            yield from _class_losses(model, batch).tolist()
            continue
        for piece, logits in zip(batch, _forward(model, batch).logits, strict=True):
            wanted = torch.tensor(piece.labels[1:], device=logits.device)
            yield torch.nn.functional.cross_entropy(logits[: len(wanted)].float(), wanted, reduction="sum").item()


def own_part(items: Sequence[Any], group: Group | None) -> Sequence[Any]:
    return items[group.position :: group.size] if group else items


def gradients(parameters: Sequence[torch.Tensor]) -> list[torch.Tensor]:
    """With zeros for layers that the batch did not reach, such as those for images."""
    found = [torch.zeros_like(parameter) if parameter.grad is None else parameter.grad for parameter in parameters]
    for parameter, gradient in zip(parameters, found, strict=True):
        parameter.grad = gradient
    return found


def mean_loss(model: Any, batch: Sequence[Piece]) -> Any:
    """What training lowers. A class adds its router's penalty to that, if its config asks for one."""
    if is_classifier(model.config) or not getattr(model.config.get_text_config(), "output_router_logits", False):
        return _plain_loss(model, batch)
    labels = _padded(model, [piece.labels for piece in batch], IGNORED)
    return _forward(model, batch, labels=labels, attention_mask=_mask(model, batch)).loss


def _plain_loss(model: Any, batch: Sequence[Piece]) -> Any:
    """Of the class or the next token. Some models, such as BART's decoder, would not shift the `labels`."""
    if is_classifier(model.config):
        return _class_losses(model, batch).mean()
    wanted = _padded(model, [[*piece.labels[1:], IGNORED] for piece in batch], IGNORED)
    return torch.nn.functional.cross_entropy(_forward(model, batch).logits.flatten(0, 1).float(), wanted.flatten())


def class_logits(model: Any, batch: Sequence[Piece]) -> Any:
    """As (pieces, classes). A classifier on a decoder finds a text's end by the config's padding token."""
    if len(batch) > 1 and not may_be_padded(model):
        return torch.cat([class_logits(model, [piece]) for piece in batch])
    tokens = _padded(model, [piece.tokens for piece in batch], model.config.get_text_config().pad_token_id or 0)
    with _autocast(model):
        return model(input_ids=tokens, attention_mask=_mask(model, batch)).logits.float()


def _class_losses(model: Any, batch: Sequence[Piece]) -> torch.Tensor:
    wanted = torch.tensor([piece.label for piece in batch], device=model.device)
    return torch.nn.functional.cross_entropy(class_logits(model, batch), wanted, reduction="none")


def _autocast(model: Any) -> torch.autocast:
    return torch.autocast(model.device.type, torch.bfloat16, enabled=model.dtype == torch.bfloat16)


def _forward(model: Any, batch: Sequence[Piece], **inputs: torch.Tensor) -> Any:
    # Padding is on the right, where causal attention already hides it, so no mask and no pad token are needed.
    with _autocast(model):
        return model(input_ids=_padded(model, [piece.tokens for piece in batch], 0), use_cache=False, **inputs)


def _mask(model: Any, batch: Sequence[Piece]) -> torch.Tensor:
    return _padded(model, [[1] * len(piece.tokens) for piece in batch], 0)


def _padded(model: Any, rows: Sequence[list[int]], filler: int) -> torch.Tensor:
    width = max(map(len, rows))
    return torch.tensor([row + [filler] * (width - len(row)) for row in rows], device=model.device)


def _predicted(pieces: Sequence[Piece]) -> int:
    return sum(piece.predicted for piece in pieces)
