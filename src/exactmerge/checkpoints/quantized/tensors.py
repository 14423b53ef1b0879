"""Pairs each quantized tensor with its scales, and unpacks any part of it, a strip of rows at a time."""

import math
import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from transformers.integrations.finegrained_fp8 import Fp8Dequantize
from transformers.integrations.mxfp4 import convert_moe_packed_tensors

from exactmerge.arithmetic.types import FLOATS, Array
from exactmerge.checkpoints.quantized.scheme import Scheme
from exactmerge.checkpoints.tensorfile import Entry, open_file
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import ITEM_BYTES

Stored = tuple[Path, Entry]
STRIP_ENTRIES = 1 << 20
FP4_GROUP = 32  # values that share a scale. Each byte holds two.
FP8 = ("F8_E4M3", "F8_E5M2")
TORCH = {
    **{"F8_E4M3": torch.float8_e4m3fn, "F8_E5M2": torch.float8_e5m2, "F8_E8M0": torch.float8_e8m0fnu},
    **{"U8": torch.uint8, "I8": torch.int8, "F16": torch.float16, "BF16": torch.bfloat16, "F32": torch.float32},
}
SCALE_DTYPES = ("F32", "BF16", "F16", "F8_E8M0", "U8")
OF_WEIGHTS = re.compile(r".*(_scale_inv|\.weight_scale|\.qscale_weight|_proj_blocks|_proj_scales)")
OF_ACTIVATIONS = re.compile(r".*([._]activation_scale|\.input_scale|\.qscale_act|attn\.[kv]_scale)")


@dataclass(frozen=True, slots=True)
class Packed:
    """A float tensor that is stored as codes and scales. All but the last two of its dimensions count experts."""

    key: str
    dtype: str
    shape: tuple[int, ...]
    codes: Stored
    scales: Stored
    block: tuple[int, int] | None  # None for MXFP4 as gpt-oss stores it, which is transposed

    def read(self, offset: int, size: int) -> Array:
        """Some of the bytes that a float checkpoint would hold."""
        rows, columns = self.shape[-2:]
        row_bytes, step = columns * ITEM_BYTES[self.dtype], self.block[0] if self.block else FP4_GROUP
        data, done = np.empty(size, np.uint8), 0
        while done < size:
            expert, within = divmod(offset + done, rows * row_bytes)
            first, skipped = divmod(within, step * row_bytes)
            count = min(math.ceil((skipped + size - done) / (step * row_bytes)), STRIP_ENTRIES // (step * columns) or 1)
            strip = self._strip(expert, first, first + count)[skipped : skipped + size - done]
            data[done : done + len(strip)] = strip
            done += len(strip)
        return data

    def _strip(self, expert: int, first: int, stop: int) -> Array:
        """The bytes of these blocks of rows."""
        if self.block:
            values = self._scaled(expert, first, stop, *self.block)
        else:
            where = np.s_[expert : expert + 1, :, first:stop]
            codes, scales = (_tensor(_mapped(each)[where], "U8") for each in (self.codes, self.scales))
            values = convert_moe_packed_tensors(codes, scales, dtype=torch.float32)
        values = values.to(TORCH[self.dtype]).contiguous()
        if not values.abs().max().isfinite():
            raise Refused(f"tensor {quote(self.key)} unpacks to values that are not finite in {FLOATS[self.dtype]}")
        return values.view(torch.uint8).numpy().ravel()

    def _scaled(self, expert: int, first: int, stop: int, high: int, wide: int) -> torch.Tensor:
        (rows, columns), experts = self.shape[-2:], math.prod(self.shape[:-2])
        grid = (experts, math.ceil(rows / high), math.ceil(columns / wide))
        scales = _mapped(self.scales)
        scales = scales.reshape(grid if scales.size == math.prod(grid) else (-1, 1, 1))
        factors = _tensor(np.broadcast_to(scales, grid)[expert, first:stop], self.scales[1].dtype)
        codes = _mapped(self.codes).reshape(experts, rows, -1)[expert, first * high : stop * high]
        # transformers takes the block to be the shape over the count of scales, so the last blocks must be whole.
        whole = np.pad(codes, ((0, -len(codes) % high), (0, -columns % wide)))
        parts = {
            "weight": _tensor(whole, self.codes[1].dtype),
            "weight_scale_inv": factors.float() if factors.is_floating_point() else factors,
        }
        values: torch.Tensor = Fp8Dequantize(None).convert(parts)["weight"]  # type: ignore
        return values[: len(codes), :columns]


def unpacked(scheme: Scheme, entries: Mapping[str, Stored]) -> tuple[dict[str, Packed], set[str], list[str]]:
    """The float tensors that the entries hold, the keys of those that are then needless, and what is wrong."""
    tensors, spent, faults = {}, set(filter(OF_ACTIVATIONS.fullmatch, entries)), []
    for key, (_, entry) in entries.items():
        scales = next((name for name in _scale_keys(key) if name in entries), None)
        if scales and scheme.method == "mxfp4" and key.endswith("_blocks"):
            tensor = _mxfp4(key.removesuffix("_blocks"), scheme, entries[key], entries[scales])
        elif scales and entry.dtype in (*FP8, "I8"):
            tensor = _fp8(key, scheme, entries[key], entries[scales])
        else:
            faults += [f"tensor {quote(key)} is in FP8, but has no scales"] if entry.dtype in FP8 else []
            continue
        spent |= {key, scales}
        if tensor and entry.size:
            tensors[tensor.key] = tensor
        else:
            found = entries[scales][1]
            faults.append(
                f"tensor {quote(key)} is {entry.dtype} {entry.shape} and its scales are {found.dtype} {found.shape}, "
                "which does not fit the quantization_config"
            )
    left = (key for key in entries if key not in spent and OF_WEIGHTS.fullmatch(key))
    return tensors, spent, [*faults, *(f"tensor {quote(key)} is only a part of a quantized weight" for key in left)]


def _scale_keys(key: str) -> list[str]:
    if key.endswith("_blocks"):
        return [key.removesuffix("blocks") + "scales"]
    module = key.removesuffix(".weight")
    return [f"{key}_scale_inv", f"{key}_scale", f"{module}.scale", f"{module}.qscale_weight"]


def _mxfp4(key: str, scheme: Scheme, codes: Stored, scales: Stored) -> Packed | None:
    shape = scales[1].shape
    if len(shape) != 3 or codes[1].shape != (*shape, FP4_GROUP // 2) or {codes[1].dtype, scales[1].dtype} != {"U8"}:
        return None
    experts, outputs, groups = shape
    return Packed(key, scheme.dtype, (experts, groups * FP4_GROUP, outputs), codes, scales, None)


def _fp8(key: str, scheme: Scheme, codes: Stored, scales: Stored) -> Packed | None:
    if len(codes[1].shape) < 2 or scales[1].dtype not in SCALE_DTYPES:
        return None
    (*experts, rows, columns), grid = codes[1].shape, scales[1].shape
    if codes[1].dtype == "I8":  # Pairs of FP4, which DeepSeek-V4 has for its experts.
        columns *= 2
        blocks = {} if columns % FP4_GROUP else {(*experts, rows, columns // FP4_GROUP): (1, FP4_GROUP)}
    else:
        # One scale for the tensor, for each expert or for each row.
        blocks = dict.fromkeys([(), (1,), (*experts,), (*experts, 1, 1), (*experts, rows, 1)], (1, columns))
        if scheme.block:
            blocks[*experts, math.ceil(rows / scheme.block[0]), math.ceil(columns / scheme.block[1])] = scheme.block
    return Packed(key, scheme.dtype, (*experts, rows, columns), codes, scales, blocks[grid]) if grid in blocks else None


def _mapped(stored: Stored) -> Array:
    path, entry = stored
    with open_file(path) as file:
        try:
            data = np.memmap(file, np.uint8, "r", entry.offset, entry.size)
        except ValueError as error:
            raise Refused(f"{path.name} became shorter while it was being read") from error
    return data.view(f"u{ITEM_BYTES[entry.dtype]}").reshape(entry.shape)


def _tensor(bits: Array, dtype: str) -> torch.Tensor:
    return torch.from_numpy(np.array(bits, order="C")).view(TORCH[dtype])
