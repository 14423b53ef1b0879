"""Training that an adapter's folder tells of, and that its factors and extras do not carry."""

import re
from collections.abc import Collection
from pathlib import Path

from exactmerge.arithmetic.types import FLOATS
from exactmerge.checkpoints import companions
from exactmerge.checkpoints.architecture import ends_in
from exactmerge.checkpoints.peft.copies import same_values
from exactmerge.checkpoints.peft.options import Options
from exactmerge.checkpoints.peft.starting import ADAPTER_CONFIG
from exactmerge.checkpoints.peft.whole import BIAS, within
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout, Matrix


def check_nothing_dropped(options: Options, layout: Layout, saved: Collection[int], text_only: bool) -> None:
    """Refuse a file that has none of a kind of tensor which its config trained. `saved` are the matrices that it has.

    A part of a kind may be missing, since a site's class need not have all of the model's modules. With
    `text_only`, that class is the text model of one that also sees or hears, and may have none of a kind.
    """
    adapted = {f"{layout.matrices[matrix].module}.{BIAS}" for matrix in saved}
    trained: dict[str, list[int]] = {"modules_to_save": [], "bias": [], "target_modules": []}
    for matrix, spec in enumerate(layout.matrices):
        if text_only and not (spec.alias or within(spec.module, ["lm_head"])):  # The head has one name in both.
            continue
        if spec.whole and within(spec.module, options.modules_to_save or ()):
            trained["modules_to_save"].append(matrix)
        elif spec.whole and ends_in(spec.module, BIAS):
            if options.bias == "all" or (options.bias == "lora_only" and spec.module in adapted):
                trained["bias"].append(matrix)
        elif spec.kind == "embedding" and not options.picks_layers and _is_named(spec, options.target_modules):
            trained["target_modules"].append(matrix)
    for option, matrices in trained.items():
        if matrices and set(saved).isdisjoint(matrices):
            raise Refused(
                f"the adapter's {option} shows that {layout.matrices[matrices[0]].module} was trained, but its file "
                "does not hold that training. PEFT drops all but the factors of linear layers when it converts PiSSA "
                "and the like, so train with the default initialisation, and save with save_pretrained. Only if it "
                f"was not trained, take it out of {option} in {ADAPTER_CONFIG}"
            )


def _is_named(spec: Matrix, targets: list[str] | str | None) -> bool:
    """Of patterns, only the kind that a pull writes is read, which lists whole names."""
    if isinstance(targets, str):
        return re.escape(spec.module) in targets.split("|")
    return any(ends_in(spec.module, target) for target in targets or ())


def check_steps(folder: Path, base: Path) -> None:
    """sentence-transformers also trains the steps after the model, and saves them beside the adapter."""
    if not ((folder / companions.MODULES).exists() and base.exists()):
        return
    for name in companions.travelling(folder):
        if name.endswith(companions.STEP_WEIGHTS) and not _same_weights(folder / name, base / name):
            raise Refused(
                f"{quote(name)} is not the pulled base's: a step of the embedder was trained or added, and no upload "
                "carries that. Freeze each step after the first, as with `model[2].requires_grad_(False)`, and train "
                "again"
            )


def _same_weights(saved: Path, pulled: Path) -> bool:
    if not pulled.exists():
        return False
    ours, theirs = TensorFile(saved), TensorFile(pulled)
    shapes = [
        {key: entry.shape for key, entry in file.entries.items() if entry.dtype in FLOATS and entry.size}
        for file in (ours, theirs)
    ]
    return shapes[0] == shapes[1] and all(same_values(ours.floats(key), theirs.floats(key)) for key in shapes[0])
