"""Measures what a model that has just been loaded does with the end of its input. See journal/probing-models.md.

Rounding hides a weak effect on the logits, and in 16 bits it feigns one. But a gradient is exactly zero where there is
no path, so that decides. The model must have had `frozen.keep_weights_in_evaluation`.
"""

import copy
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch

from exactmerge.errors import Refused
from exactmerge.train.model.weights import quantized_bits

IGNORES_PADDING = "_ignores_padding"  # on a classifier that has been measured
WIDTH = 12  # tokens
LENGTHS = (5, 6, 7)  # of the texts before their padding
LEAST_SHARE = 1e-5  # of the gradient. A convolution by a Fourier transform leaks its rounding.
TOLERANCE, TOLERANCE_IN_HALVES = 1e-4, 0.1  # of the logits, for the rounding in another shape


def sees_later_tokens(model: Any) -> bool:
    """Whether a language model's logits depend on the tokens that they are to predict."""
    tokens, half = _plain_tokens(model.config, 2 * WIDTH), WIDTH // 2
    with _twin(model) as twin:

        def earlier(row: list[int]) -> torch.Tensor:
            logits: torch.Tensor = twin(input_ids=_row(twin, row), use_cache=False).logits[0, :half]
            return logits

        with torch.no_grad():
            one, other = earlier(tokens[:WIDTH]), earlier(tokens[:half] + tokens[-half:])
        if one.equal(other) or not one.isfinite().all():
            return False
        with _embedded(twin) as embedded:
            logits = earlier(tokens[:WIDTH])
        return not embedded or _reaches(logits, embedded[0], half)


def note_padding(model: Any) -> None:
    """Mark a classifier that gives a padded text the logits that it gives the text alone."""
    config = model.config.get_text_config()
    if config.pad_token_id is None:  # A classifier on a decoder finds a text's end by that token.
        return
    end = getattr(config, "eos_token_id", None)  # BART's head reads this one.
    last = [end] if isinstance(end, int) and end != config.pad_token_id else []
    texts = [_plain_tokens(model.config, length - len(last)) + last for length in LENGTHS]
    with _twin(model) as twin:

        def logits(text: list[int], width: int) -> torch.Tensor:
            rest = width - len(text)
            tokens, mask = _row(twin, text + [config.pad_token_id] * rest), _row(twin, [1] * len(text) + [0] * rest)
            found: torch.Tensor = twin(input_ids=tokens, attention_mask=mask).logits.float()
            return found

        with torch.no_grad():
            alone = torch.cat([logits(text, len(text)) for text in texts])
            padded = torch.cat([logits(text, WIDTH) for text in texts])
        tolerance = TOLERANCE_IN_HALVES if model.dtype.itemsize == 2 else TOLERANCE
        if not (padded - alone).norm() <= tolerance * alone.norm():
            return
        with _embedded(twin) as embedded:
            found = logits(texts[0], WIDTH)
        vars(model)[IGNORES_PADDING] = bool(embedded) and not _reaches(found, embedded[0], len(texts[0]))


def may_be_padded(model: Any) -> bool:
    """A script's own model is never probed, since that would run the script's hooks."""
    return bool(getattr(model, IGNORES_PADDING, False))


@contextmanager
def _twin(model: Any) -> Iterator[Any]:
    """With the same weights. A pass may change a module for good, as a short one does BigBird's attention."""
    twin = copy.deepcopy(model, {id(each): _sharing(each) for each in model.parameters()})
    twin.train()  # The hub's kernels for evaluation may have no gradient.
    for module in twin.modules():
        module.training = _is_quantized(module)  # On a CPU, 8 bits take some shapes only in training.
    autocast = torch.autocast(model.device.type, torch.bfloat16, enabled=model.dtype == torch.bfloat16)
    try:
        with torch.random.fork_rng(()), torch.enable_grad(), autocast:
            yield twin
    except torch.OutOfMemoryError:
        raise
    except (RuntimeError, ValueError) as error:
        cause = str(error).strip().partition("\n")[0]
        raise Refused(f"{type(model).__name__} fails on a short text in {model.dtype}: {cause}") from error


def _is_quantized(module: torch.nn.Module) -> bool:
    return any(map(quantized_bits, module.parameters(recurse=False)))


def _sharing(parameter: torch.Tensor) -> torch.Tensor:
    """Another object on the same memory, since a first pass in 8 bits takes the scales off a layer's parameter."""
    other = torch.Tensor._make_subclass(type(parameter), parameter.data, False)
    vars(other).update(vars(parameter))
    return other


@contextmanager
def _embedded(twin: Any) -> Iterator[list[torch.Tensor]]:
    """Gives zeros that are added to the first table's row for each token. Some models have no such table."""
    found: list[torch.Tensor] = []

    def add_zeros(_: Any, inputs: Any, output: torch.Tensor) -> torch.Tensor:
        if found or output.shape[:-1].numel() != WIDTH:
            return output
        found.append(torch.zeros_like(output, requires_grad=True))
        return output + found[0]

    for module in twin.modules():
        if isinstance(module, torch.nn.Embedding):
            module.register_forward_hook(add_zeros)
        elif _is_quantized(module):  # Autograd allows no write to such a layer's output.
            module.register_forward_hook(lambda _, inputs, output: output.clone())
    yield found


def _reaches(logits: torch.Tensor, embedded: torch.Tensor, first: int) -> bool:
    """Whether the logits depend on the tokens from this position on."""
    (gradient,) = torch.autograd.grad(logits.float().sin().sum(), embedded, materialize_grads=True)
    rows = gradient.float().reshape(WIDTH, -1)
    return not rows[first:].norm() <= LEAST_SHARE * rows.norm() or not rows.any()


def _plain_tokens(config: Any, count: int) -> list[int]:
    """None that the config gives a meaning, such as an image's."""
    text = config.get_text_config()
    special = [value for each in (config, text) for name, value in vars(each).items() if "token" in name]
    size = getattr(text, "vocab_size", None) or 128
    plain = [token for token in range(size // 4, min(size, size // 4 + 128)) if token not in special]
    return [plain[at % len(plain)] for at in range(count)]


def _row(model: Any, tokens: list[int]) -> torch.Tensor:
    return torch.tensor([tokens], device=model.device)
