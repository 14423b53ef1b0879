"""The adapter that a site starts from, as PEFT's two files."""

import math
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any

from exactmerge import limits
from exactmerge.arithmetic.types import FLOATS, Array, raw_bytes
from exactmerge.checkpoints.experts.factors import pack
from exactmerge.checkpoints.experts.naming import FUSED, HALVES, wrappers
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.peft.whole import within
from exactmerge.checkpoints.tensorfile import header_for
from exactmerge.errors import Refused
from exactmerge.formats.layout import Layout, Matrix, Tensor
from exactmerge.formats.pack import Buffer

ADAPTER_CONFIG = "adapter_config.json"
ADAPTER_WEIGHTS = "adapter_model.safetensors"
KEY_PREFIX = "base_model.model."
_DTYPE_NAMES = {dtype: name for name, dtype in FLOATS.items()}


def scale(rank: int, alpha: float, rslora: bool) -> float:
    return alpha / (math.sqrt(rank) if rslora else rank)


def default_alpha(rank: int, rslora: bool) -> float:
    """The alpha for a scale of 8 / sqrt(rank), but 2 at most. It is a power of two, so dividing by it rounds nothing.

    At one scale for all, equal training moves a site of high rank further. See journal/long-run.md.
    """
    power = 2.0 ** min(1, math.floor(3 - math.log2(rank) / 2))
    return power * (math.sqrt(rank) if rslora else rank)


def adapter_config(layout: Layout, stamp: Stamp, alpha: float, rslora: bool, base_path: str) -> dict[str, Any]:
    if not 1 <= stamp.rank <= layout.max_rank:
        raise Refused(f"rank {stamp.rank} is outside the model's range of 1 to {layout.max_rank}")
    if not 1 / limits.SCALE <= scale(stamp.rank, alpha, rslora) <= limits.SCALE:
        raise Refused(f"alpha is {alpha}; it must be positive, with a scale of at most {limits.SCALE:g}")
    return lora_config(layout, [layout.matrices[matrix] for matrix in stamp.matrices], stamp.rank, alpha, rslora) | {
        "base_model_name_or_path": base_path,
        "revision": replace(stamp, scale=scale(stamp.rank, alpha, rslora)).text(),
    }


def lora_config(layout: Layout, matrices: Sequence[Matrix], rank: int, alpha: float, rslora: bool) -> dict[str, Any]:
    """All of an adapter's config but its base."""
    return {
        "peft_type": "LORA",
        "task_type": layout.task_type,
        "auto_mapping": layout.model_class
        and {"base_model_class": layout.model_class, "parent_library": "transformers"},
        "r": rank,
        "lora_alpha": int(alpha) if alpha == int(alpha) else alpha,
        "use_rslora": rslora,
        **target_options(layout, matrices),
        "fan_in_fan_out": any(matrix.kind == "conv1d" and not matrix.parameter for matrix in matrices),
        "lora_dropout": 0.0,
        **whole_options(layout),
        "init_lora_weights": True,
        "inference_mode": False,
    }


def target_options(layout: Layout, matrices: Sequence[Matrix]) -> dict[str, Any]:
    """The options of `LoraConfig` that put factors on these matrices."""
    options: dict[str, Any] = {"target_modules": target_modules(layout, [it for it in matrices if not it.parameter])}
    if parameters := {name for it in matrices if it.parameter for name in (it.parameter, it.alias) if name}:
        options["target_parameters"] = sorted(parameters)
    return options


def whole_options(layout: Layout) -> dict[str, Any]:
    """The options of `LoraConfig` that train the model's extras."""
    return {"modules_to_save": list(layout.extras) or None, "bias": "all" if layout.biases else "none"}


def factor_key(matrix: Matrix, side: str, module: str | None = None) -> str:
    """The key under which PEFT saves factor "A" or "B", by default for the matrix's own module."""
    name = f"lora_embedding_{side}" if matrix.kind == "embedding" else f"lora_{side}.weight"
    return f"{KEY_PREFIX}{module or matrix.module}.{name}"


def factor_keys(layout: Layout, matrices: Iterable[int], aliased: bool = False) -> dict[range, tuple[str, str]]:
    """For each stack, the keys of B and A in an adapter of just these matrices. `aliased` is for the text model."""
    specs = {layout.stack(matrix): layout.matrices[matrix] for matrix in sorted(matrices)}
    names = {stack: (aliased and spec.alias) or spec.parameter or spec.module for stack, spec in specs.items()}
    around = wrappers(name for stack, name in names.items() if specs[stack].parameter)
    modules = {stack: around.get(name, name) for stack, name in names.items()}
    return {at: (factor_key(specs[at], "B", name), factor_key(specs[at], "A", name)) for at, name in modules.items()}


def factor_tensors(
    layout: Layout, factors: Mapping[int, tuple[Array, Array]], aliases: bool = False
) -> dict[str, Array]:
    """Each matrix's (b, a), as PEFT saves them."""
    arrays: dict[str, Array] = {}
    other_keys = factor_keys(layout, factors, aliases)
    for stack, keys in factor_keys(layout, factors).items():
        arrays |= zip(keys + other_keys[stack], 2 * pack([factors[matrix] for matrix in stack]), strict=True)
    return arrays


def saved_whole(layout: Layout) -> list[int]:
    """The matrices that PEFT expects in the adapter's file as they are. Other biases are only in the base."""
    return [number for number, spec in enumerate(layout.matrices) if spec.whole and within(spec.module, layout.extras)]


def adapter_file(
    layout: Layout,
    factors: Mapping[int, tuple[Array, Array]],
    whole: Mapping[int, Array] | None = None,
    aliases: bool = True,
) -> list[Buffer]:
    """The bytes of adapter_model.safetensors, from each matrix's (b, a) and the values of those in `saved_whole`.

    With `aliases`, a tensor is there under each name that its layer may have. PEFT loads the one that fits.
    """
    return weights_file(factor_tensors(layout, factors, aliases) | whole_tensors(layout, whole or {}, aliases))


def whole_tensors(layout: Layout, whole: Mapping[int, Array], aliases: bool = True) -> dict[str, Array]:
    """Each extra's values, as PEFT saves them."""
    arrays: dict[str, Array] = {}
    shapes = {tensor.key: tensor.shape for tensor in layout.tensors}
    # Widest first keeps every tensor aligned.
    for matrix, values in sorted(whole.items(), key=lambda item: (-item[1].itemsize, item[0])):
        spec = layout.matrices[matrix]
        for name in (spec.module, (aliases and spec.alias) or spec.module):
            arrays[KEY_PREFIX + name] = values.reshape(shapes[spec.key])
    return arrays


def weights_file(arrays: Mapping[str, Array]) -> list[Buffer]:
    tensors = (Tensor(key, _DTYPE_NAMES[array.dtype], array.shape, ADAPTER_WEIGHTS) for key, array in arrays.items())
    return [header_for(tensors), *map(raw_bytes, arrays.values())]


def target_modules(layout: Layout, matrices: Sequence[Matrix]) -> list[str] | str:
    """For each module the shortest ending, such as `q_proj`, that names none but these, in the text model too.

    If one of them has no such ending there, the answer is a pattern, which PEFT holds against whole names.
    """
    keys = {matrix.key for matrix in matrices}
    own = [name for tensor in layout.tensors if tensor.key in keys for name in (tensor.key, *tensor.names)]
    modules = {name.rpartition(".")[0] for name in own} | {matrix.module for matrix in matrices}
    loaded = (tensor for tensor in layout.tensors if not tensor.unused)
    others = {*layout.tied, *(name for tensor in loaded for name in (tensor.key, *tensor.names))}
    others |= {name.removesuffix(FUSED) + half for name in others if name.endswith(FUSED) for half in HALVES}
    # A name also matches a block of layers, or a parameter that stands for packed experts.
    paths = {".".join(parts[: end + 1]) for parts in (name.split(".") for name in others) for end in range(len(parts))}
    taken = {ending for path in paths - modules for ending in _endings(path)}
    aliases = {matrix.alias for matrix in matrices if matrix.alias}
    names = aliases | {matrix.module for matrix in matrices}
    if aliases & taken:
        return "|".join(map(re.escape, sorted(names)))
    return sorted({next((ending for ending in _endings(name) if ending not in taken), name) for name in names})


def _endings(name: str) -> list[str]:
    """Shortest first. A number alone is no name."""
    parts = name.split(".")
    return [".".join(parts[-size:]) for size in range(1 + parts[-1].isdigit(), len(parts) + 1)]
