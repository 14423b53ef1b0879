"""The probe's inputs, and a model's answers to them. See journal/altered-code.md."""

import contextlib
import inspect
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module

LENGTH = 16
GRID = 4  # patches on each side of an image that is given as its patches

Answers = dict[Module, Tensor]  # It lacks a module that did not take its input.


class Asker:
    def __init__(self, built: Mapping[Module, Module | None], weights: list[Tensor]) -> None:
        self._built, self._device = built, weights[0].device
        self._gpus = {each.device for each in weights if each.is_cuda}
        self._half = next((each.dtype for each in weights if each.dtype in (torch.bfloat16, torch.float16)), None)
        self.pooling: set[Module] = set()  # They have given a pooled answer beside their first.
        self.wants_pooled = False

    def answer(self, module: Module) -> Tensor | None:
        """None if it does not take its input."""
        half = self._half
        casting = torch.autocast(self._device.type, half, cache_enabled=False) if half else contextlib.nullcontext()
        with contextlib.suppress(Exception), torch.random.fork_rng(self._gpus), casting:
            if hasattr(module, "main_input_name"):
                output = module(**(inputs := {name: each.to(self._device) for name, each in _inputs(module).items()}))
                output = output.pooler_output if "grid_thw" in inputs else output  # The text model gets only that.
            else:
                output = module(_states(self._built[module] or module).to(self._device, half))
            if isinstance(getattr(output, "pooler_output", None), Tensor):
                self.pooling.add(module)
            output = output.pooler_output if self.wants_pooled else output
            answer: Tensor = output if isinstance(output, Tensor) else output[0]
            return None if answer.isnan().all() else answer.float().cpu()
        return None


def _states(layer: Module) -> Tensor:
    """As wide as its first weight takes them."""
    width = next(layer.parameters()).shape[-1]
    return torch.randn((1, LENGTH, width), generator=torch.Generator().manual_seed(0), device="cpu")


def _inputs(model: Any) -> dict[str, Tensor]:
    config, name, draw = model.config, model.main_input_name, torch.Generator().manual_seed(0)
    taken = list(inspect.signature(type(model).forward).parameters)

    def tokens() -> Tensor:
        """Special ones are at either end."""
        words = config.get_text_config().vocab_size
        length = min(LENGTH, getattr(config, "max_position_embeddings", None) or LENGTH)
        return torch.randint(
            words // 4, words // 2, (1, length if length > 0 else LENGTH), generator=draw, device="cpu"
        )

    def noise(*shape: int) -> Tensor:
        return torch.randn((1, *shape), generator=draw, device="cpu")

    def image() -> Tensor:
        own = getattr(config, "vision_config", config)
        size = getattr(own, "image_size", 224)
        return noise(getattr(own, "num_channels", 3), *((size, size) if isinstance(size, int) else size))

    makers: dict[str, Callable[[], Tensor]] = {
        "input_ids": tokens,
        "pixel_values": image,
        "input_values": lambda: noise(16_000),
        "input_features": lambda: noise(config.num_mel_bins, 2 * config.max_source_positions),
    }
    if taken[2:3] == ["grid_thw"]:  # Qwen's image towers, and those that were derived from them
        patches = noise(GRID**2, config.in_channels * config.temporal_patch_size * config.patch_size**2)[0]
        return {taken[1]: patches, "grid_thw": torch.tensor([[1, GRID, GRID]], device="cpu")}
    if taken[1:] and name not in taken and taken[1] in makers:  # A tower may have the name of the whole model's input.
        name = taken[1]
    inputs = {name: makers[name]()}
    if name == "input_ids" and "attention_mask" in taken:
        inputs["attention_mask"] = torch.ones_like(inputs[name])
    return inputs | ({"decoder_input_ids": tokens()} if config.is_encoder_decoder else {})
