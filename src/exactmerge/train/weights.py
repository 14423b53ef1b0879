"""A layer's frozen weight, which is a plain tensor or one that bitsandbytes has quantized."""

import contextlib
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

from exactmerge.arithmetic.types import BFLOAT16, Array

DTYPES = {
    torch.bfloat16: BFLOAT16,
    torch.float16: np.dtype(np.float16),
    torch.float32: np.dtype(np.float32),
    torch.float64: np.dtype(np.float64),
}


@contextlib.contextmanager
def unthreaded() -> Iterator[None]:
    """For many small operations. Torch's threads spin after each, on the cores that the pull's own threads need."""
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        yield
    finally:
        torch.set_num_threads(threads)


def as_tensor(values: Array) -> torch.Tensor:
    values = np.require(values, requirements=["C", "W"])
    if values.dtype == BFLOAT16:
        return torch.from_numpy(values.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(values)


def as_array(tensor: torch.Tensor) -> Array:
    copy = tensor.detach().to("cpu", copy=True)
    return copy.view(torch.int16).numpy().view(BFLOAT16) if copy.dtype == torch.bfloat16 else copy.numpy()


def quantized_bits(weight: torch.Tensor) -> int | None:
    # By name, so that only sites that quantize need the library.
    return {"Params4bit": 4, "Int8Params": 8}.get(type(weight).__name__)


def shape_of(weight: Any) -> tuple[int, ...]:
    """Four-bit weights are packed into one column. A quantized layer is always (out, in)."""
    return tuple(weight.quant_state.shape if quantized_bits(weight) == 4 else weight.shape)


def requantize(layer: Any, values: torch.Tensor) -> None:
    """From the unquantized values. Added to the quantized ones, nearly all of a round's change would round away."""
    from bitsandbytes import functional

    weight = layer.weight
    values = values.to(weight.device)
    if quantized_bits(weight) == 4:
        old = weight.quant_state
        weight.data, weight.quant_state = functional.quantize_4bit(
            values.to(old.dtype),
            blocksize=old.blocksize,
            compress_statistics=old.nested,
            quant_type=old.quant_type,
            quant_storage=weight.dtype,
        )
        layer.quant_state = weight.quant_state
    else:
        weight.data, weight.SCB, _ = functional.int8_vectorwise_quant(values.half())
        weight.CB = weight.data  # The layer takes these two over in its next pass.


def dequantized(weight: Any) -> Any:
    """Of a layer that has not run yet."""
    from bitsandbytes import functional

    if quantized_bits(weight) == 4:
        return functional.dequantize_4bit(weight.data, weight.quant_state)
    return functional.int8_vectorwise_dequant(weight.data, weight.SCB)
