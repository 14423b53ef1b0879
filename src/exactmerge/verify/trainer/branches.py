"""What an adapted layer adds to its base, as a merge computes it. See journal/altered-code.md."""

from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module
from torch.nn.functional import linear

from exactmerge.verify.trainer.held import Held

PARTS = ("lora_dropout", "lora_A", "lora_B")
OF_PEFT = (torch.nn.Linear, torch.nn.Dropout, torch.nn.Identity, torch.nn.ModuleDict)
DRAWN_UPDATE = 0.005  # an entry's spread, which is a quarter of a usual weight's


def is_adapted(module: Module) -> bool:
    return "lora_A" in module._modules


def parts_of(layer: Any) -> Iterator[Module]:
    return (each for name in PARTS for each in layer._modules[name].modules())


def is_linear(layer: Any) -> bool:
    """As against an embedding or a bare parameter."""
    return bool(layer.lora_A) and not hasattr(layer, "parameter_name")


def as_merged(layer: Any, inputs: Tensor, *more: Any, **options: Any) -> Tensor:
    output: Tensor = layer.base_layer(inputs, *more, **options)
    for name in filter(layer.lora_A.__contains__, layer.active_adapters):
        b, a = layer.lora_B[name].weight, layer.lora_A[name].weight
        output = (output + layer.scaling[name] * linear(linear(inputs.to(a), a), b)).to(output.dtype)
    return output


def draw_factors(held: Held) -> None:
    """Only while the model is on loan. The real ones may be zero yet, and hide what is done with them."""
    draw = torch.Generator().manual_seed(0)
    for (_, b, a), scale in zip(held.adapted.values(), held.scales(), strict=True):
        rank, columns = a.shape
        for weight, spread in ((a, columns**-0.5), (b, DRAWN_UPDATE * (columns / rank) ** 0.5 / scale)):
            owner: Any = weight.owner()
            values = spread * torch.randn(weight.shape, generator=draw, device="cpu")
            vars(owner)[weight.leaf] = values.to(weight.values())  # An attribute is found before a parameter.
