"""Whether a base that a trainer loaded from another place than the pull's is a copy of it."""

from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array, Factors
from exactmerge.checkpoints.copies import same_values
from exactmerge.checkpoints.model_card import NamedBase
from exactmerge.checkpoints.packed import lies_behind, weights_in
from exactmerge.checkpoints.quantized import codes_in, is_from_before
from exactmerge.checkpoints.starting import from_the_base
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.errors import Refused
from exactmerge.formats.layout import Layout, Matrix

WEIGHT_FILES = ("*.safetensors", "*model*.bin", "*.gguf", "*.pt", "*.pth", "*.npz")
COMPARED_ROWS = 256
CAST_ERROR = 2**-7  # The most that a cast to bfloat16 changes a weight by.
Files = dict[str, TensorFile]  # by the key of each tensor


class Wanted(NamedTuple):
    """The base of a start."""

    folder: Path
    first_pulled_ns: int
    layout: Layout
    rank: int
    learnt: Collection[int]
    matrix: Callable[[int], Array]
    original: Callable[[int], Array]


def _files(checkpoint: Path) -> Files:
    files: Files = {}
    for path in checkpoint.glob("*.safetensors"):
        with suppress(Refused):
            file = TensorFile(path)
            files = dict.fromkeys(file.entries, file) | files
    return files


def _is_stored(files: Files, spec: Matrix) -> bool:
    """Not if it is quantized. That may be packed into floats of another shape."""
    if spec.key not in files or (entry := files[spec.key].entries[spec.key]).dtype not in FLOATS:
        return False
    return np.prod(entry.shape) == spec.rows * spec.columns if spec.whole else entry.shape == spec.stored_shape


def _stored(files: Files, spec: Matrix) -> Array:
    values = files[spec.key].floats(spec.key).reshape(spec.stored_shape)
    return values.T if spec.transposed else values


def _is_the_original(found: Array, start: Array, factors: Factors | None) -> bool:
    """Whether it is the start, to within a cast, or the residual that PiSSA left of it before it was converted.

    A converted adapter's second half is minus what was taken out of the base.
    """
    ours, theirs = (values[:COMPARED_ROWS].astype(np.float64) for values in (start, found))
    candidates = [ours]
    if factors and factors.rank % 2 == 0:
        b, a = factors.b[:COMPARED_ROWS, factors.rank // 2 :], factors.a[factors.rank // 2 :]
        candidates.append(ours + factors.scale * b.astype(np.float64) @ a.astype(np.float64))
    return any(np.linalg.norm(theirs - each) <= CAST_ERROR * np.linalg.norm(ours) for each in candidates)


def _shows_earlier_source(files: Files, wanted: Wanted, matrix: int) -> bool:
    spec = wanted.layout.matrices[matrix]
    if spec.key in files and (codes := codes_in(files[spec.key], spec)) is not None:
        return is_from_before(codes, wanted.matrix(matrix), wanted.original(matrix))
    weights = weights_in(files, spec)
    return weights is not None and lies_behind(weights, wanted.matrix(matrix), wanted.original(matrix))


def _was_written_before(checkpoint: Path, pulled_ns: int) -> bool:
    written = [
        path.stat().st_mtime_ns for pattern in WEIGHT_FILES for path in checkpoint.glob(pattern) if path.exists()
    ]
    return bool(written) and max(written) < pulled_ns


def _refusal(base: NamedBase, wanted: Wanted, problem: str) -> Refused:
    effect = "it would teach earlier rounds again" if wanted.learnt else "its change does not belong to this model"
    return Refused(
        f"{base.shown}, {problem}, so {effect}. Load the base from {wanted.folder}, or from a copy made after each "
        "pull, and train again. Only if that name did stand for the pulled base in training, push with --assume-start",
        "wrong_start",
    )


def check_other_base(base: NamedBase, wanted: Wanted, records: Sequence[Factors | None]) -> bool:
    """Refuse a folder on this machine that differs, or a model of the hub. False if it may yet be an earlier base.

    Every matrix is compared, since a round may have changed any few. A quantized copy must not show an earlier source,
    nor be older than the start. Until a round has counted the start is the original, so only weights that are seen to
    differ are refused.
    """
    files, specs = _files(base.folder) if base.folder else {}, wanted.layout.matrices
    needed = from_the_base(wanted.layout, wanted.rank)
    stored = {matrix for matrix in needed if _is_stored(files, specs[matrix])}
    unseen = [matrix for matrix in needed if matrix in wanted.learnt and matrix not in stored]
    is_plain = all(matrix in stored for matrix in needed if not specs[matrix].whole)
    for matrix in sorted(stored):
        if specs[matrix].whole and not is_plain:  # Quantizing may move a matrix's scales into a norm or a bias.
            continue
        found, start = _stored(files, specs[matrix]), wanted.matrix(matrix)
        if not (same_values(found, start) if wanted.learnt else _is_the_original(found, start, records[matrix])):
            raise _refusal(base, wanted, f"whose {specs[matrix].module} is not the pulled one")
    if not unseen:
        return True
    for matrix in unseen:
        if _shows_earlier_source(files, wanted, matrix):
            module = specs[matrix].module
            raise _refusal(base, wanted, f"whose {module} was quantized from earlier weights than the pulled ones")
    if base.is_on_the_hub:
        raise _refusal(base, wanted, "which is the name of a model on the hub and not of the pulled base")
    if base.folder and _was_written_before(base.folder, wanted.first_pulled_ns):
        raise _refusal(base, wanted, "whose weights were written before this version was pulled")
    return False
