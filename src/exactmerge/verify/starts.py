"""What a model should begin at."""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from exactmerge.arithmetic.types import Array, Factors
from exactmerge.checkpoints.fused import file_with_parts
from exactmerge.checkpoints.options import read_options
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.starting import ADAPTER_WEIGHTS, factor_keys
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
    stored: Callable[[str], Array | None]  # by the checkpoint's key; None for a tensor that the caller watches
    base: Path | None = None  # that has the config; None if the caller watches that


def start_of(pull: Pull) -> Start:
    """It maps the pull's files, and so keeps their space on the disk for as long as it lasts."""
    files = {tensor.key: tensor.file for tensor in pull.layout.tensors}
    keys = factor_keys(pull.layout, pull.stamp.matrices)

    @functools.cache
    def opened(name: str) -> TensorFile:
        return file_with_parts(pull.folder / name, pull.layout.tensors)

    def read(name: str, key: str) -> Array:
        pull.check_unchanged(name, key, values := opened(name).floats(key))
        return values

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

    return Start(pull.stamp, pull.layout, pull.work, pull.site, factors, stored, pull.folder / "base")
