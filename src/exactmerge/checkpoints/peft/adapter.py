"""Reading a PEFT adapter's folder. Every tensor in it is used, checked or refused."""

import math
import re
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from exactmerge import limits
from exactmerge.arithmetic.ancestry import multiplies_its_start
from exactmerge.arithmetic.types import FLOATS, Array, Factors, Head
from exactmerge.checkpoints.experts.factors import split
from exactmerge.checkpoints.experts.reading import parameters_of
from exactmerge.checkpoints.names import WRAPPERS, Names, parameter_name
from exactmerge.checkpoints.peft import mlx
from exactmerge.checkpoints.peft.copies import same_values
from exactmerge.checkpoints.peft.omissions import check_nothing_dropped, check_steps
from exactmerge.checkpoints.peft.options import Options, check_orientation, read_mergeable_options, read_options
from exactmerge.checkpoints.peft.patterns import Patterns
from exactmerge.checkpoints.peft.rounded import Extra, check_not_rounded
from exactmerge.checkpoints.peft.stamp import Stamp, check_start
from exactmerge.checkpoints.peft.starting import ADAPTER_WEIGHTS, KEY_PREFIX, factor_key, scale
from exactmerge.checkpoints.peft.whole import whole_factors
from exactmerge.checkpoints.tensorfile import TensorFile, read_json
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.proof import PROOF_BYTES, PROOF_FILE, Proof, Verdict

ADAPTER_PICKLE = "adapter_model.bin"
FACTOR_DTYPES = ("F32", "F16", "BF16")
LINEAR_FACTOR = re.compile(r"(.+)\.(lora_[AB])(?:\.[^.]+)?\.weight")
EMBEDDING_FACTOR = re.compile(r"(.+)\.(lora_embedding_[AB])(?:\.[^.]+)?")
TRAINING_STATE = re.compile(r"\.lora_(velora_embed|monteclora_sampler)\b")  # PEFT saves it, and merges without it.
WHOLE_COPIES = 4  # with PEFT's wrappers and a tied twin


@dataclass(frozen=True, slots=True)
class Adapter:
    records: list[Factors | None]  # one for each matrix of the layout
    stamped: bool  # whether the adapter itself showed where it started
    verdict: Verdict


def _stamp_of_proof(folder: Path) -> Stamp | None:
    with suppress(Refused):  # The verdict says what is wrong with it.
        return Stamp.parse(read_json(folder / PROOF_FILE, Proof, PROOF_BYTES).stamp)
    return None


def named_stamp(folder: Path) -> Stamp | None:
    """The start that an adapter names. A fresh one names it only in its proof."""
    return Stamp.parse(read_options(Path(folder)).revision) or _stamp_of_proof(Path(folder))


def stamp_of(folder: Path, layout: Layout) -> Stamp | None:
    stamp = named_stamp(folder)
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
    head: Callable[[int], Head] | None = None,
    base: Path | None = None,
    judge: Callable[[], Verdict] = lambda: Verdict("unverified"),
    original: Callable[[int], Array] | None = None,
) -> Adapter:
    """The adapter's factors, as views of its file. Their values are not validated.

    `stamp` is the start that the site claims. With None, the folder is checked alone, as a fresh adapter.
    `base_matrix` gives an (out, in) matrix as the site trained on it, and `base_tensor` any other tensor by its key.
    `learnt` are the matrices whose `head` is not zero. `base` is the pulled folder, which only a site has.
    `judge` gives the verdict on its start, which is for the caller to enforce. `original` gives version 0's matrix.
    """
    folder = Path(folder)
    options = read_mergeable_options(folder, layout)
    if options.mlx_resumed and learnt and not assume_start:
        raise Refused(
            f"the MLX adapter's config shows that it resumed {quote(options.mlx_resumed)}. The pulled base holds the "
            "earlier rounds already, so they would count twice. Train again without --resume-adapter-file. Only if "
            "that file was itself begun afresh on this pull, push with --assume-start",
            "wrong_start",
        )
    names, path = Names(layout), checked_weights(folder)
    file = mlx.MlxFile(path, names) if options.from_mlx else TensorFile(path)
    pairs, copies = _sort_tensors(file, names, options)
    if options.from_mlx:
        mlx.check_unscaled(layout, pairs, base)
    elif base:
        check_steps(folder, base)
    records: list[Factors | None] = [None] * len(layout.matrices)
    for matrix, (b, a, factor_scale) in _scaled_factors(file, pairs, layout, options).items():
        records[matrix] = Factors(b, a, factor_scale, stamp.start_rank(layout, matrix) if stamp else 0)
    check_orientation(options, layout, pairs)
    if text_only := any(pair.target == layout.matrices[matrix].alias for matrix, pair in pairs.items()):
        learnt = [matrix for matrix in learnt if layout.matrices[matrix].alias]  # The text model has no other layers.
    # Before the copies: those of an adapter from another version differ too, but that is not the cause.
    verdict = judge()
    is_settled = assume_start or verdict.state != "unverified"
    # A model that is kept in memory from round to round saves its first stamp, whatever was loaded into it since.
    found = Stamp.parse(options.revision) if stamp and verdict.state != "verified" else None
    stamped = stamp is not None and _check_stamp(found, stamp, records, layout, is_settled, learnt)
    if found and found.scale and head and not is_settled:
        _check_scale(found.scale, {matrix: records[matrix] for matrix in sorted(learnt)}, layout, head)
    for base_key, keys in copies.items():
        matrix = names.matrices.get(base_key, -1)
        held = base_tensor(base_key) if matrix < 0 else base_matrix(matrix)
        held = (held.T if matrix >= 0 and layout.matrices[matrix].transposed else held).reshape(names.shapes[base_key])
        # PEFT also saves the frozen original of a module that it trains whole.
        if names.is_whole(base_key) and (trained := [key for key in keys if ".original_module." not in key]):
            values = _trained_whole(file, trained, spec := layout.matrices[matrix])
            _check_carried_work(verdict, matrix, values, spec.module)
            began = verdict.start_of(matrix, held)
            records[matrix] = whole_factors(spec, values, began, verdict.carried_work(matrix, held))
            if original and not is_settled:
                check_not_rounded(Extra(spec.module, values, began, partial(original, matrix)))
        elif changed := [key for key in keys if not same_values(file.floats(key), held)]:
            raise Refused(
                f"{quote(_clean(changed[0]))} differs from the base: the site trained on another base, or changed a "
                "tensor that is not among the model's extras"
            )
    saved = {*pairs, *(names.matrices[key] for key in copies if names.is_whole(key))}
    check_nothing_dropped(options, layout, saved, text_only)
    return Adapter(records, stamped, verdict)


def _check_carried_work(verdict: Verdict, matrix: int, trained: Array, module: str) -> None:
    if verdict.carried and verdict.carried_extras is None and (verdict.casts.get(matrix) or trained.itemsize < 4):
        raise Refused(
            f"{module} began at carried work that was rounded to 16 bits, and only the folder of that pull keeps the "
            "work whole. Send it with `exactmerge push` from that folder. If that has lost it, carry the work again"
        )


def trained_keys(folder: Path, layout: Layout) -> dict[int, list[str]]:
    """By a stack's first matrix, the keys under which this adapter's model loads its B and A, or an extra."""
    pairs, copies = _sort_tensors(TensorFile(checked_weights(folder)), names := Names(layout), read_options(folder))
    found = {at: [factor_key(layout.matrices[at], side, pair.module) for side in "BA"] for at, pair in pairs.items()}
    for base_key in filter(names.is_whole, copies):
        own = (key for key in copies[base_key] if ".original_module." not in key)
        found[names.matrices[base_key]] = [KEY_PREFIX + _clean(key) for key in own]
    return found


def weights_path(folder: Path) -> Path:
    """PEFT's file, or else MLX's."""
    return path if (path := folder / ADAPTER_WEIGHTS).exists() else folder / mlx.WEIGHTS


def _trained_whole(file: TensorFile, keys: list[str], spec: Matrix) -> Array:
    trained = file.floats(keys[0])
    if any(file.floats(key).tobytes() != trained.tobytes() for key in keys[1:]):
        raise Refused(f"the file holds {spec.module} twice, with different values; save one adapter only")
    return trained


def checked_weights(folder: Path) -> Path:
    if not (path := weights_path(folder)).exists():
        if (folder / ADAPTER_PICKLE).exists():
            raise Refused(
                f"{ADAPTER_PICKLE} is a pickle, which can run code when it is loaded. Save with "
                "safe_serialization=True, or convert it in its folder: safetensors.torch.save_file("
                f"torch.load('{ADAPTER_PICKLE}', weights_only=True), '{ADAPTER_WEIGHTS}')"
            )
        raise Refused(f"the folder has no {ADAPTER_WEIGHTS}; save the PEFT model with save_pretrained")
    if path.stat().st_size > limits.UPLOAD_BYTES:
        raise Refused(f"{path.name} is over the limit of {limits.UPLOAD_BYTES} bytes", "too_large")
    return path


@dataclass(slots=True)
class _Pair:
    module: str  # as the adapter names it
    target: str  # what its config's patterns are held against: the module, or the parameter that it wraps
    keys: dict[str, str]  # by "lora_A" and the like


def _clean(key: str) -> str:
    name = ".".join(part for part in key.split(".") if part not in WRAPPERS)
    return re.sub(rf"^(module\.)*({re.escape(KEY_PREFIX)})?(module\.)*", "", name)


def _as_factor(name: str) -> re.Match[str] | None:
    return LINEAR_FACTOR.fullmatch(name) or EMBEDDING_FACTOR.fullmatch(name)


def _is_zero(file: TensorFile, key: str) -> bool:
    entry = file.entries[key]
    return entry.dtype in FACTOR_DTYPES and entry.size > 0 and not file.floats(key).any()


def _sort_tensors(file: TensorFile, names: Names, options: Options) -> tuple[dict[int, _Pair], dict[str, list[str]]]:
    """The keys of the factors, by their stack's first matrix, and those of the other tensors, by their original's."""
    pairs: dict[int, _Pair] = {}
    others = []
    matches = {key: _as_factor(_clean(key)) for key in file.entries}
    parameters = parameters_of({match[1] for match in matches.values() if match}, names, options)
    # 'all-linear' also adapts layers that the model never calls. They are no targets, and one factor stays zero.
    idle = {match[1] for key, match in matches.items() if match and names.is_frozen(match[1]) and _is_zero(file, key)}
    for key, match in matches.items():
        if (match and match[1] in idle) or TRAINING_STATE.search(key):
            continue
        if not match:
            others.append(key)
            continue
        module, factor = match.groups()
        matrix = names.stacks[parameters[module]] if module in parameters else names.matrix(module)
        pair = pairs.setdefault(matrix, _Pair(module, parameters.get(module, module), {}))
        if factor in pair.keys:
            raise Refused(f"{module}: the file holds {factor} twice; save one adapter only")
        pair.keys[factor] = key
    if not pairs:
        raise Refused(
            "the adapter is empty: its file has no LoRA factors. With sharded training, gather them before saving"
        )
    for matrix, pair in pairs.items():  # Before the copies, whose shapes are also wrong if they were not gathered.
        _check_pair(file, pair, names.layout, matrix)
    copies: dict[str, list[str]] = {}
    for key in others:
        copies.setdefault(_original_of(key, file, names), []).append(key)
    spare = (len(keys) - (WHOLE_COPIES if names.is_whole(base_key) else 1) for base_key, keys in copies.items())
    if sum(max(count, 0) for count in spare) > len(names.layout.tied):
        raise Refused("the file holds a copy of one base tensor several times; save one adapter only")
    return pairs, copies


def _original_of(key: str, file: TensorFile, names: Names) -> str:
    module, _, parameter = parameter_name(name := _clean(key)).rpartition(".")
    base_key = names.copied_key(module, parameter)
    if not base_key:
        raise Refused(f"tensor {quote(name)} is unknown: it is neither a LoRA factor nor a copy of a base tensor")
    if names.is_stacked(base_key):
        raise Refused(f"the file holds {quote(name)} whole, but the model adapts it with factors; save only those")
    entry, shape = file.entries[key], names.shapes[base_key]
    if entry.shape != shape or entry.dtype not in FLOATS or not entry.size:
        raise Refused(
            f"{quote(name)} differs from the base: it is {entry.dtype} of shape {entry.shape}, and the base has shape "
            f"{shape}. A resized vocabulary or head must be part of the model from its creation"
        )
    return base_key


def _scaled_factors(
    file: TensorFile, pairs: dict[int, _Pair], layout: Layout, options: Options
) -> dict[int, tuple[Array, Array, float]]:
    modules, patterns = [pair.target for pair in pairs.values()], Patterns()
    ranks = patterns.look_up(options.rank_pattern or {}, modules, "rank_pattern")
    alphas = patterns.look_up(options.alpha_pattern or {}, modules, "alpha_pattern")
    scaled = {}
    for matrix, pair in sorted(pairs.items()):
        a, b = (file.floats(key) for _, key in sorted(pair.keys.items()))
        stack = layout.stack(matrix)
        module, rank = pairs[matrix].target, len(a) // len(stack)
        if rank != (said := ranks.get(module, options.r)):
            raise Refused(f"{module}: the factors have rank {rank}, but r and rank_pattern in the config give {said}")
        if rank > layout.max_rank:
            raise Refused(f"{module}: rank {rank} is over the model's largest rank, {layout.max_rank}", "too_large")
        factor_scale = scale(rank, alphas.get(module, options.lora_alpha), bool(options.use_rslora))
        if abs(factor_scale) > limits.SCALE:
            raise Refused(f"{module}: lora_alpha gives the scale {factor_scale:g}; the limit is {limits.SCALE:g}")
        if a.dtype != b.dtype:
            b, a = b.astype(np.float32), a.astype(np.float32)
        for number, own in zip(stack, split(b, a, len(stack)), strict=True):
            scaled[number] = (*own, factor_scale)
    return scaled


def _check_pair(file: TensorFile, pair: _Pair, layout: Layout, matrix: int) -> None:
    spec, experts = layout.matrices[matrix], len(layout.stack(matrix))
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
    if b[0] < spec.rows and a[0] < b[1] and a[1] == spec.columns:
        raise Refused(
            f"{pair.module}: B has {b[0]} of its {spec.rows} rows and A {a[0]} of its {b[1]}, which is one process's "
            "shard. With FSDP2, gather the full state dict before saving"
        )
    if (b, a) != ((spec.rows, a[0]), (a[0], spec.columns)):
        raise Refused(
            f"{pair.module}: B has shape {b} and A has shape {a}, but the base needs ({spec.rows}, r) and "
            f"(r, {spec.columns}); was the adapter made for another model?"
        )
    if a[0] % experts:
        raise Refused(f"{pair.target}: A has {a[0]} rows for {experts} experts; was it made for another model?")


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


def _check_scale(pulled: float, learnt: dict[int, Factors | None], layout: Layout, head: Callable[[int], Head]) -> None:
    """Only matrices that earlier rounds trained have a say, since a start of zero looks the same at every scale."""
    changed = {
        matrix: factors
        for matrix, factors in learnt.items()
        if factors and factors.start_rank and not math.isclose(factors.scale, pulled, rel_tol=1e-4)
    }
    with np.errstate(all="ignore"):
        wrong = [matrix for matrix, factors in changed.items() if multiplies_its_start(factors, head(matrix), pulled)]
    if 2 * len(wrong) > len(changed):
        now = changed[wrong[0]].scale
        raise Refused(
            f"{layout.matrices[wrong[0]].module}: the adapter was pulled with a scale of {pulled:g} and saved with "
            f"{now:g}, which would multiply what earlier rounds taught by {now / pulled:.3g}. Leave lora_alpha and "
            "use_rslora as they were pulled; to choose them, pull with --alpha or --rslora, and train again",
            "wrong_start",
        )
