"""A layer's frozen weight, which is a plain tensor or one that bitsandbytes has quantized."""

import contextlib
import threading
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from exactmerge.arithmetic.types import BFLOAT16, Array
from exactmerge.verify.trainer.comparing import read_all

DTYPES = {
    torch.bfloat16: BFLOAT16,
    torch.float16: np.dtype(np.float16),
    torch.float32: np.dtype(np.float32),
    torch.float64: np.dtype(np.float64),
}

_gpu_turn = threading.Lock()  # A GPU that is training has no room for a matrix from each of the pull's threads.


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
    return _numpy(tensor.detach().to("cpu", copy=True))


def as_arrays(tensors: Iterable[torch.Tensor]) -> list[Array]:
    """Copies, with few waits for the device."""
    return list(map(_numpy, read_all(tensors)))


def _numpy(copy: torch.Tensor) -> Array:
    return copy.view(torch.int16).numpy().view(BFLOAT16) if copy.dtype == torch.bfloat16 else copy.numpy()


def quantized_bits(weight: torch.Tensor) -> int | None:
    # By name, so that only sites that quantize need the library.
    return {"Params4bit": 4, "Int8Params": 8}.get(type(weight).__name__)


def shape_of(weight: Any) -> tuple[int, ...]:
    """Four-bit weights are packed into one column. A quantized layer is always (out, in)."""
    return tuple(weight.quant_state.shape if quantized_bits(weight) == 4 else weight.shape)


def scales_of(layer: Any) -> torch.Tensor:
    """The bytes of all that a quantized weight's values depend on, beside its own."""
    if quantized_bits(layer.weight) == 8:
        parts = [_row_scales(layer)]
    else:
        state = layer.weight.quant_state
        parts = [state.absmax, state.code, *([state.offset, state.state2.absmax] if state.nested else [])]
    return torch.cat([torch.as_tensor(part).cpu().reshape(-1).view(torch.uint8) for part in parts])


def _row_scales(layer: Any) -> Any:
    return layer.state.SCB if layer.weight.SCB is None else layer.weight.SCB


class Kept:
    """A layer's weight, to be put back after a merge, which changes a plain one and replaces a quantized one."""

    def __init__(self, layer: Any) -> None:
        weight, bits = layer.weight, quantized_bits(layer.weight)
        self._weight = weight if bits else weight.detach().to("cpu", copy=True)
        self._attributes = vars(weight) | ({"CB": weight.data, "SCB": _row_scales(layer)} if bits == 8 else {})

    def put_back(self, layer: Any) -> None:
        if quantized_bits(self._weight):
            self._weight.__dict__ = self._attributes
            layer.weight = self._weight
            if quantized_bits(self._weight) == 4:
                layer.quant_state = layer.weight.quant_state
        else:
            layer.weight.data.copy_(self._weight)


class Quantized(NamedTuple):
    """A weight as bitsandbytes holds it, but in the host's memory."""

    data: Array
    scales: Any  # for four bits a `QuantState`, and for eight a tensor


def quantize(weight: Any, values: torch.Tensor) -> Quantized:
    """The values, in the way of this weight. Added to its own, nearly all of a round's change would round away."""
    from bitsandbytes import functional

    with _gpu_turn if weight.device.type != "cpu" else contextlib.nullcontext():
        values = values.to(weight.device)
        if quantized_bits(weight) == 8:
            data, scales, _ = functional.int8_vectorwise_quant(values.half())
            return Quantized(as_array(data), scales.cpu())
        old = weight.quant_state
        data, state = functional.quantize_4bit(
            values.to(old.dtype),
            blocksize=old.blocksize,
            compress_statistics=old.nested,
            quant_type=old.quant_type,
            quant_storage=weight.dtype,
        )
        state.to("cpu")  # type: ignore[no-untyped-call]
        return Quantized(as_array(data), state)


def put_quantized(layer: Any, quantized: Quantized) -> None:
    weight = layer.weight
    weight.data = as_tensor(quantized.data).to(weight.device)
    if quantized_bits(weight) == 4:
        quantized.scales.to(weight.device)
        layer.quant_state = weight.quant_state = quantized.scales
    else:  # The layer takes these two over in its next pass.
        weight.CB, weight.SCB = weight.data, quantized.scales.to(weight.device)


def dequantized(weight: Any) -> Any:
    """Of a layer that has not run yet."""
    from bitsandbytes import functional

    if quantized_bits(weight) == 4:
        return functional.dequantize_4bit(weight.data, weight.quant_state)
    return functional.int8_vectorwise_dequant(weight.data, weight.SCB)
