"""Reading a PEFT adapter's folder. Every tensor in it is used, checked or refused."""

import re
from collections.abc import Callable, Collection
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from exactmerge import limits
from exactmerge.arithmetic.types import FLOATS, Array, Factors
from exactmerge.checkpoints.names import Names
from exactmerge.checkpoints.options import Options, read_mergeable_options, read_options
from exactmerge.checkpoints.patterns import Patterns
from exactmerge.checkpoints.stamp import Stamp, check_start
from exactmerge.checkpoints.starting import ADAPTER_WEIGHTS, KEY_PREFIX, scale
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout, Matrix

ADAPTER_PICKLE = "adapter_model.bin"
FACTOR_DTYPES = ("F32", "F16", "BF16")
COMPARED_ENTRIES = 1 << 20
# Wrappers that leave their names in a state dict: torch.compile, gradient checkpointing and FSDP.
WRAPPERS = {"_orig_mod", "_checkpoint_wrapped_module", "_fsdp_wrapped_module"}
LINEAR_FACTOR = re.compile(r"(.+)\.(lora_[AB])(?:\.[^.]+)?\.weight")
EMBEDDING_FACTOR = re.compile(r"(.+)\.(lora_embedding_[AB])(?:\.[^.]+)?")
COPY = re.compile(r"(.+?)(?:\.base_layer)?\.(weight|bias)")


@dataclass(frozen=True, slots=True)
class Adapter:
    records: list[Factors | None]  # one for each matrix of the layout
    stamped: bool  # whether the adapter itself showed where it started


def stamp_of(folder: Path, layout: Layout) -> Stamp | None:
    stamp = Stamp.parse(read_options(Path(folder)).revision)
    if stamp and (stamp.rank > layout.max_rank or max(stamp.matrices, default=0) >= len(layout.matrices)):
        raise Refused("the adapter started from another model: its stamp does not fit this one", "wrong_start")
    return stamp


def read_adapter(
    folder: Path,
    layout: Layout,
    stamp: Stamp | None,
    base_matrix: Callable[[int], Array],
    base_tensor: Callable[[str], Array],
    assume_start: bool = False,
    learnt: Collection[int] = (),
) -> Adapter:
    """The adapter's factors, as views of its file. Their values are not looked at.

    `stamp` is the start that the site claims. With None, the folder is checked alone, as a fresh adapter.
    `base_matrix` gives an (out, in) matrix as the site trained on it, and `base_tensor` any other tensor by its key.
    `learnt` are the matrices whose head is not zero.
    """
    folder = Path(folder)
    options = read_mergeable_options(folder)
    file = _open_weights(folder)
    names = Names(layout)
    pairs, copies = _sort_tensors(file, names)
    records: list[Factors | None] = [None] * len(layout.matrices)
    for matrix, (b, a, factor_scale) in _scaled_factors(file, pairs, layout, options).items():
        records[matrix] = Factors(b, a, factor_scale, stamp.start_rank(layout, matrix) if stamp else 0)
    # Before the copies: those of an adapter from another version differ too, but that is not the cause.
    stamped = stamp is not None and _check_stamp(
        Stamp.parse(options.revision), stamp, records, layout, assume_start, learnt
    )
    for key, base_key in copies.items():
        if (matrix := names.matrices.get(base_key, -1)) < 0:
            base = base_tensor(base_key).reshape(names.shapes[base_key])
        else:
            base = base_matrix(matrix).T if layout.matrices[matrix].transposed else base_matrix(matrix)
        if not _same_values(file.floats(key), base):
            raise Refused(
                f"{quote(_clean(key))} differs from the base: the site changed that tensor or trained on another base"
            )
    return Adapter(records, stamped)


def _open_weights(folder: Path) -> TensorFile:
    if not (folder / ADAPTER_WEIGHTS).exists():
        if (folder / ADAPTER_PICKLE).exists():
            raise Refused(
                f"{ADAPTER_PICKLE} is a pickle, which can run code when it is loaded. Save with "
                "safe_serialization=True, or convert it in its folder: safetensors.torch.save_file("
                f"torch.load('{ADAPTER_PICKLE}', weights_only=True), '{ADAPTER_WEIGHTS}')"
            )
        raise Refused(f"the folder has no {ADAPTER_WEIGHTS}; save the PEFT model with save_pretrained")
    if (folder / ADAPTER_WEIGHTS).stat().st_size > limits.UPLOAD_BYTES:
        raise Refused(f"{ADAPTER_WEIGHTS} is over the limit of {limits.UPLOAD_BYTES} bytes", "too_large")
    return TensorFile(folder / ADAPTER_WEIGHTS)


@dataclass(slots=True)
class _Pair:
    module: str  # as the adapter names it
    keys: dict[str, str]  # by "lora_A" and the like


def _clean(key: str) -> str:
    name = ".".join(part for part in key.split(".") if part not in WRAPPERS)
    return re.sub(rf"^(module\.)*({re.escape(KEY_PREFIX)})?(module\.)*", "", name)


def _sort_tensors(file: TensorFile, names: Names) -> tuple[dict[int, _Pair], dict[str, str]]:
    """The keys of the factors, by matrix, and for each copy of a base tensor the key of its original."""
    pairs: dict[int, _Pair] = {}
    others = []
    for key in file.entries:
        match = LINEAR_FACTOR.fullmatch(name := _clean(key)) or EMBEDDING_FACTOR.fullmatch(name)
        if not match:
            others.append(key)
            continue
        module, factor = match.groups()
        pair = pairs.setdefault(names.matrix(module), _Pair(module, {}))
        if factor in pair.keys:
            raise Refused(f"{module}: the file holds {factor} twice; save one adapter only")
        pair.keys[factor] = key
    if not pairs:
        raise Refused(
            "the adapter is empty: its file has no LoRA factors. With sharded training, gather them before saving"
        )
    copies = {key: _original_of(key, file, names) for key in others}
    # Each copy costs a read of the base, so a file cannot ask for one tensor over and over.
    if len(copies) > len(set(copies.values())) + len(names.layout.tied):
        raise Refused("the file holds a copy of one base tensor several times; save one adapter only")
    return pairs, copies


def _original_of(key: str, file: TensorFile, names: Names) -> str:
    match = COPY.fullmatch(name := _clean(key))
    base_key = match and names.copied_key(*match.groups())
    if not base_key:
        raise Refused(f"tensor {quote(name)} is unknown: it is neither a LoRA factor nor a copy of a base tensor")
    entry, shape = file.entries[key], names.shapes[base_key]
    if entry.shape != shape or entry.dtype not in FLOATS or not entry.size:
        raise Refused(
            f"{quote(name)} differs from the base: it is {entry.dtype} of shape {entry.shape}, and the base has shape "
            f"{shape}. A resized vocabulary must be part of the model from its creation"
        )
    return base_key


def _scaled_factors(
    file: TensorFile, pairs: dict[int, _Pair], layout: Layout, options: Options
) -> dict[int, tuple[Array, Array, float]]:
    factors = {matrix: _factors(file, pair, layout.matrices[matrix]) for matrix, pair in sorted(pairs.items())}
    modules, patterns = [pair.module for pair in pairs.values()], Patterns()
    ranks = patterns.look_up(options.rank_pattern or {}, modules, "rank_pattern")
    alphas = patterns.look_up(options.alpha_pattern or {}, modules, "alpha_pattern")
    scaled = {}
    for matrix, (b, a) in factors.items():
        module, rank = pairs[matrix].module, len(a)
        if rank != (said := ranks.get(module, options.r)):
            raise Refused(f"{module}: the factors have rank {rank}, but r and rank_pattern in the config give {said}")
        if rank > layout.max_rank:
            raise Refused(f"{module}: rank {rank} is over the model's largest rank, {layout.max_rank}", "too_large")
        factor_scale = scale(rank, alphas.get(module, options.lora_alpha), bool(options.use_rslora))
        if abs(factor_scale) > limits.SCALE:
            raise Refused(f"{module}: lora_alpha gives the scale {factor_scale:g}; the limit is {limits.SCALE:g}")
        if a.dtype != b.dtype:
            b, a = b.astype(np.float32), a.astype(np.float32)
        scaled[matrix] = (b, a, factor_scale)
    return scaled


def _factors(file: TensorFile, pair: _Pair, spec: Matrix) -> tuple[Array, Array]:
    stem = "lora_embedding" if spec.kind == "embedding" else "lora"
    wanted = (f"{stem}_B", f"{stem}_A")
    for factor, key in pair.keys.items():
        entry = file.entries[key]
        what = f"{pair.module}: {factor}"
        if factor not in wanted:
            raise Refused(f"{what} does not suit this kind of layer, which takes {stem}_A and {stem}_B")
        if not entry.size:
            raise Refused(f"{what} is empty, with shape {entry.shape}. With ZeRO-3 or FSDP, gather it before saving")
        if len(entry.shape) != 2:
            raise Refused(f"{what} has shape {entry.shape}; only matrices can be merged, not convolution factors")
        if entry.dtype not in FACTOR_DTYPES:
            raise Refused(f"{what} is {entry.dtype}; save the factors as float32, float16 or bfloat16")
    for factor in wanted:
        if factor not in pair.keys:
            raise Refused(f"{pair.module}: {factor} is missing")
    b, a = (file.entries[pair.keys[factor]].shape for factor in wanted)
    if (b, a) != ((spec.rows, a[0]), (a[0], spec.columns)):
        raise Refused(
            f"{pair.module}: B has shape {b} and A has shape {a}, but the base needs ({spec.rows}, r) and "
            f"(r, {spec.columns}); was the adapter made for another model?"
        )
    return file.floats(pair.keys[wanted[0]]), file.floats(pair.keys[wanted[1]])


def _check_stamp(
    found: Stamp | None,
    start: Stamp,
    records: list[Factors | None],
    layout: Layout,
    assume_start: bool,
    learnt: Collection[int],
) -> bool:
    """Whether the adapter showed its start, as against being taken at its word."""
    vouched = False
    for matrix, factors in enumerate(records):
        module = layout.matrices[matrix].module
        if not start.trains(matrix) or found not in (None, start):
            continue
        if factors and factors.rank != start.rank:
            problem = (
                f"{module}: the factors have rank {factors.rank}, but the adapter was pulled at rank {start.rank}. "
                "To change rank, pull at the new rank and train that"
            )
        elif not factors and matrix in learnt:
            problem = (
                f"{module} was pulled but has no factors, so the model was trained without what earlier rounds "
                "taught that layer. PEFT leaves out a layer that the loaded class lacks or names differently. Load the "
                "base's own class, or pull with --targets for the layers that you train, and train again"
            )
        else:
            continue
        if not assume_start:
            raise Refused(problem, "wrong_start")
        vouched = True
    check_start(found, start, assume_start)
    return found == start and not vouched


def _same_values(copy: Array, base: Array) -> bool:
    """By value, since a site may hold the base in another dtype. In strips, since an embedding can be large."""
    copy, base = np.atleast_1d(copy, base)
    rows = max(1, COMPARED_ENTRIES * len(copy) // copy.size)
    return all(
        np.array_equal(copy[row : row + rows], base[row : row + rows].astype(copy.dtype))
        for row in range(0, len(copy), rows)
    )
