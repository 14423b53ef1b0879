"""Tells which of a saved adapter's modules stand for bare parameters, and refuses those that the model lacks."""

import re
from collections.abc import Collection

from exactmerge.checkpoints.experts.naming import is_among, wrapped
from exactmerge.checkpoints.names import Names
from exactmerge.checkpoints.peft.options import Options
from exactmerge.checkpoints.peft.starting import target_options
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout

LEAST_PEFT = (0, 22)


def parameters_of(modules: Collection[str], names: Names, options: Options) -> dict[str, str]:
    """By module, for those that wrap one."""
    if not (targets := set(options.target_parameters or ())):
        return {}
    found = wrapped(modules, names.stacks, targets)
    for module in sorted(set(modules) - found.keys()):
        if is_among(f"{module}.weight", targets) or not (names.key(module) or names.is_tied(module)):
            raise Refused(_advice(module, names.layout))
    _check_release(options.peft_version, [names.stacks[name] for name in found.values()], names.layout)
    return found


def _advice(module: str, layout: Layout) -> str:
    options = target_options(layout, [spec for spec in layout.matrices if not spec.whole])
    endings = sorted({re.sub(r".*\.\d+\.", "", name) for name in options.get("target_parameters", ())})
    parameters = f"with target_parameters from among {quote(endings, 1000)}" if endings else "without it"
    return (
        f"the adapter has factors on a bare parameter of {quote(module)}, such as packed experts or a router, which "
        "is not among the model's targets. PEFT sets target_parameters by itself if target_modules is 'all-linear' or "
        f"names an expert's layers. Train {parameters}, and with target_modules from among "
        f"{quote(options['target_modules'], 1000)}"
    )


def _check_release(version: str | None, firsts: Collection[int], layout: Layout) -> None:
    """Earlier releases may take an expert's sides the other way round, which only an oblong one's shape would show."""
    numbers = re.match(r"(\d{1,9})\.(\d{1,9})", version or "")
    if not numbers or (int(numbers[1]), int(numbers[2])) >= LEAST_PEFT:
        return
    for spec in (layout.matrices[first] for first in firsts if len(layout.stack(first)) > 1):
        if spec.rows == spec.columns:
            raise Refused(
                f"PEFT {quote(version)} may have transposed the factors of {spec.parameter}, whose experts are square. "
                f"Train with PEFT {LEAST_PEFT[0]}.{LEAST_PEFT[1]} or later"
            )
