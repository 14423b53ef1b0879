"""Whether values in memory are what loading a stored tensor gives, bit for bit."""

import copy
import warnings
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch import Tensor

from exactmerge.arithmetic.types import BFLOAT16, Array
from exactmerge.formats.proof import Casts
from exactmerge.verify.trainer.shards import Weight

DTYPES = {"F32": torch.float32, "F16": torch.float16, "BF16": torch.bfloat16}
OTHER_DTYPES = {
    **{f"{kind[0].upper()}{bits}": f"{kind}{bits}" for kind in ("int", "uint") for bits in (8, 16, 32, 64)},
    **{f"F8_{kind.upper()}": f"float8_{kind}" for kind in ("e5m2", "e4m3fnuz", "e5m2fnuz")},
    **{"F8_E4M3": "float8_e4m3fn", "F8_E8M0": "float8_e8m0fnu", "BOOL": "bool", "C64": "complex64"},
}
COMPUTED_ERROR = 1e-5
SAVED_AS: list[Casts] = [(), ("BF16",), ("F16",)]
# Each half can lose what the other keeps, and a third cast loses nothing more.
WAYS: list[Casts] = [*SAVED_AS, ("F16", "BF16"), ("BF16", "F16")]
STEP_ENTRIES = 1 << 23  # that are put on a device at once, beside a model that may nearly fill it
CPU_STEP_ENTRIES = 1 << 19  # that stay in the cache


def as_tensor(values: Array) -> Tensor:
    """Without a copy, so it must not be written to."""
    with warnings.catch_warnings(action="ignore"):
        if values.dtype == BFLOAT16:
            return torch.from_numpy(values.view(np.int16)).view(torch.bfloat16)
        return torch.from_numpy(values)


def read_all(tensors: Iterable[Tensor]) -> list[Tensor]:
    """Contiguous copies on the host. They come in batches, since each read waits for its device."""
    listed = [tensor.detach() for tensor in tensors]
    batches: dict[object, list[int]] = defaultdict(list)
    filled: dict[object, int] = defaultdict(int)
    for at, tensor in enumerate(listed):
        kind = tensor.device, tensor.dtype
        filled[kind] += tensor.numel()
        batches[kind, filled[kind] // STEP_ENTRIES].append(at)
    for batch in batches.values():
        joined = torch.cat([listed[at].reshape(-1) for at in batch]).cpu()
        for at, values in zip(batch, torch.split(joined, [listed[at].numel() for at in batch]), strict=True):
            listed[at] = values.view(listed[at].shape)
    return listed


def from_bytes(data: Array, dtype: str, shape: tuple[int, ...]) -> Tensor:
    """A stored tensor of a dtype that is never trained. torch compares no floats of one byte, so those are widened."""
    values = as_tensor(data.copy()).view(getattr(torch, OTHER_DTYPES[dtype])).reshape(shape)
    return values.float() if values.is_floating_point() else values


def cast(values: Tensor, casts: Casts) -> Tensor:
    for dtype in casts:
        values = values.to(DTYPES[dtype])
    return values


def casts_between(source: Tensor, held: Tensor) -> Casts | None:
    """The dtypes that lead from one to the other, if any do."""
    if source.numel() != held.numel():
        return None
    return next((way for way in WAYS if all(_equal(cast(one, way), other) for one, other in steps(source, held))), None)


def steps(source: Tensor, held: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
    size = CPU_STEP_ENTRIES if held.is_cpu else STEP_ENTRIES
    for one, other in zip(source.reshape(-1).split(size), held.reshape(-1).split(size), strict=True):  # type: ignore[no-untyped-call]
        yield one.to(held.device), other


def precision_of(values: Tensor) -> float:
    """The epsilon of the narrowest dtype that holds these values."""
    halves = (dtype for dtype in (torch.bfloat16, torch.float16) if _equal(values.to(dtype), values))
    return torch.finfo(next(halves, torch.float32)).eps


def _equal(one: Tensor, other: Tensor) -> bool:
    dtype = torch.promote_types(one.dtype, other.dtype)
    one, other = one.to(dtype), other.to(dtype)
    return torch.equal(one, other) or bool(((one == other) | (one.isnan() & other.isnan())).all())


def quantized_bits(weight: Weight) -> int | None:
    """Of bitsandbytes' layers. They go by name, so that only sites that quantize need the library."""
    if weight.is_shard and len(weight.shape) == 2 and getattr(weight.owner(), "quant_state", None) is not None:
        return 4
    return {"Params4bit": 4, "Int8Params": 8}.get(type(weight.parameter).__name__)


def is_computed_as(weight: Weight, computed: Tensor) -> bool:
    """Another device, or another dtype on the way, rounds otherwise."""
    held = weight.values().cpu()
    if weight.shape != computed.shape or not (held.is_floating_point() and held.numel()):
        return weight.shape == computed.shape and is_loaded_from(weight, computed)
    error, floor = max(COMPUTED_ERROR, precision_of(held)), torch.finfo(torch.float16).smallest_normal
    return torch.allclose(held.double(), weight.cut(computed).to(held.dtype).double(), error, error * floor, True)


def is_loaded_from(weight: Weight, stored: Tensor) -> bool:
    if not stored.is_floating_point():
        return all(_equal(one, other) for one, other in steps(weight.cut(stored), weight.values()))
    if not (bits := quantized_bits(weight)):
        return casts_between(weight.cut(stored), weight.values()) is not None
    from bitsandbytes import functional

    library: Any = functional
    held = weight.values()
    state: Any = getattr(weight.parameter, "quant_state", None) or getattr(weight.owner(), "quant_state", None)
    if getattr(state, "packing_format_for_cpu", False):
        held, state = library._convert_weight_packed_for_cpu_inverse(held, copy.deepcopy(state))

    def codes(values: Tensor) -> Any:
        """Quantizing is deterministic, so it is done again."""
        if bits == 8:
            return library.int8_vectorwise_quant(values.half())[0]
        options = {"blocksize": state.blocksize, "quant_type": state.quant_type, "quant_storage": held.dtype}
        return library.quantize_4bit(values, **options)[0]

    ways = [way for way in WAYS if not way or DTYPES[way[0]] != stored.dtype]
    # A saved copy may have been made on the CPU, which can round a tie otherwise. And a Conv1D becomes a Linear.
    devices = dict.fromkeys([held.device, stored.device])
    sides = (side.to(device).contiguous() for device in devices for side in (stored, stored.T))
    made = (weight.cut(codes(cast(side, way))).to(held.device) for side in sides for way in ways)
    return any(torch.equal(_bytes(each), _bytes(held)) for each in made)


def _bytes(values: Tensor) -> Tensor:
    return values.contiguous().view(-1).view(torch.uint8)
