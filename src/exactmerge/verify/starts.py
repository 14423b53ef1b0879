"""What a model should begin at."""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array, Factors
from exactmerge.checkpoints.fused import file_with_parts
from exactmerge.checkpoints.peft.options import read_options
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.peft.starting import ADAPTER_WEIGHTS, factor_keys
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.errors import Refused
from exactmerge.formats.layout import Layout
from exactmerge.verify.pulls import Pull


@dataclass(frozen=True)
class Start:
    stamp: Stamp
    layout: Layout
    work: Path | None  # that keeps the proofs
    site: str  # whose work a training is that begins here
    factors: Callable[[int], Factors | None]  # by a stack's first matrix, and packed as PEFT has them
    # By the checkpoint's key. Bytes for a tensor that holds no floats, and None for one that the caller watches.
    stored: Callable[[str], Array | None]
    base: Path | None = None  # that has the config; None if the caller watches that
    check_files: Callable[[], None] = lambda: None
    objection: Callable[[], str] = lambda: ""  # The caller's own, which is asked for at each pass and step.


def start_of(pull: Pull) -> Start:
    """It maps the pull's files, and so keeps their space on the disk for as long as it lasts."""
    files = {tensor.key: tensor.file for tensor in pull.layout.tensors}
    keys = factor_keys(pull.layout, pull.stamp.matrices)

    @functools.cache
    def opened(name: str) -> TensorFile:
        return file_with_parts(pull.folder / name, pull.layout.tensors)

    @functools.cache
    def read(name: str, key: str) -> Array:
        file = opened(name)
        pull.check_unchanged(name, key, file.raw(key) if key in file.entries else np.empty(0, np.uint8))
        return file.floats(key) if file.entries[key].dtype in FLOATS else file.raw(key)

    @functools.cache
    def scale() -> float:
        """Not from `lora_alpha`, which a user may have edited."""
        stamp = Stamp.parse(read_options(pull.folder / "adapter").revision)
        if not stamp or stamp != pull.stamp or not stamp.scale:
            raise Refused(f"the config in {pull.work / 'adapter'} is not the pulled one; pull again")
        return stamp.scale

    def factors(matrix: int) -> Factors | None:
        if not pull.stamp.trains(matrix):
            return None
        b, a = (read(f"adapter/{ADAPTER_WEIGHTS}", key) for key in keys[pull.layout.stack(matrix)])
        return Factors(b, a, scale(), 0)

    def stored(key: str) -> Array:
        return read(f"base/{files[key]}", key)

    return Start(pull.stamp, pull.layout, pull.work, pull.site, factors, stored, pull.folder / "base", pull.check_files)
