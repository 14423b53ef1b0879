"""What a config says of how its checkpoint is quantized."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec

from exactmerge import limits
from exactmerge.checkpoints.tensorfile import read_json
from exactmerge.errors import Refused, quote

SETTINGS = "quantization_config"
DTYPES = {"float16": "F16", "float32": "F32"}
Size = Annotated[int, msgspec.Meta(ge=1, le=1024)]


class _Weights(msgspec.Struct):
    type: str = "int"
    num_bits: int = 8
    symmetric: bool = True
    block_structure: tuple[Size, Size] | None = None


class _Group(msgspec.Struct):
    weights: _Weights | None = None


class _Settings(msgspec.Struct):
    quant_method: str = "an unnamed method"
    weight_block_size: tuple[Size, Size] | None = (128, 128)
    # The rest is for compressed-tensors, which has many formats under one name.
    config_groups: dict[str, _Group] = {}
    transform_config: Any = None
    sparsity_config: Any = None


@dataclass(frozen=True, slots=True)
class Scheme:
    method: str
    block: tuple[int, int] | None  # the rows and columns of FP8 that share a scale
    dtype: str  # of the unpacked weights
    settings: str  # as the config has them, in JSON


def read_scheme(folder: Path) -> Scheme | None:
    """None if the checkpoint is not quantized."""
    if not (path := folder / "config.json").exists():
        return None
    parts = _parts(read_json(path, dict[str, Any], limits.JSON_BYTES))
    if not (stated := next(filter(None, (part.get(SETTINGS) for part in parts)), None)):
        return None
    try:
        settings = msgspec.convert(stated, _Settings)
    except msgspec.ValidationError as error:
        raise Refused(f"the model is quantized, and its {SETTINGS} cannot be read: {error}") from error
    dtype = next(filter(None, (part.get(name) for part in parts for name in ("dtype", "torch_dtype"))), None)
    return Scheme(settings.quant_method, _block(settings), DTYPES.get(str(dtype), "BF16"), json.dumps(stated))


def drop_settings(config: dict[str, Any]) -> None:
    for part in _parts(config):
        part.pop(SETTINGS, None)


def with_settings(config: bytes, settings: str) -> bytes:
    """The config for the original checkpoint. Without them transformers would load its codes, and pass over its scales.

    They ask for the weights unpacked, as the sites trained on them.
    """
    restored = json.loads(config) | {SETTINGS: json.loads(settings) | {"dequantize": True}}
    return json.dumps(restored, indent=2).encode() + b"\n"


def uneven_block(settings: str, shapes: Iterable[tuple[int, ...]]) -> tuple[int, int] | None:
    """The block of FP8, if a matrix is several of them and a part of one. transformers misreads such a one."""
    read = msgspec.json.decode(settings, type=_Settings)
    if read.quant_method not in ("fp8", "mxfp8") or not (block := read.weight_block_size):
        return None
    sides = (pair for shape in shapes if len(shape) > 1 for pair in zip(shape[-2:], block, strict=True))
    return block if any(side > size and side % size for side, size in sides) else None


def _parts(config: dict[str, Any]) -> list[dict[str, Any]]:
    """Where transformers looks for the settings."""
    return [part for part in (config, config.get("text_config")) if isinstance(part, dict)]


def _block(settings: _Settings) -> tuple[int, int] | None:
    if settings.quant_method in ("fp8", "mxfp8", "mxfp4"):
        return settings.weight_block_size
    groups = [group.weights for group in settings.config_groups.values() if group.weights]
    blocks = {each.block_structure for each in groups}
    is_fp8 = all(each.type == "float" and each.num_bits == 8 and each.symmetric for each in groups)
    is_plain = len(blocks) == 1 and not settings.transform_config and not settings.sparsity_config
    if settings.quant_method == "compressed-tensors" and is_fp8 and is_plain:
        return blocks.pop()
    raise Refused(
        f"the model is quantized with {quote(settings.quant_method)}, in a format that cannot be unpacked as plain FP8 "
        "and MXFP4 can; use its unquantized weights"
    )
