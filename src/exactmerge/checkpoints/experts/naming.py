"""The names by which users ask for a stack, and under which PEFT saves its factors."""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from exactmerge.formats.layout import Matrix

FUSED, HALVES = "gate_up_proj", ("gate_proj", "up_proj")
NESTED = ".base_layer"


def ways_to_name(spec: Matrix) -> list[list[str]]:
    """Targets choose a stack if they match every name in one of these lists."""
    owner, _, own = (spec.parameter or "").rpartition(".")
    stored = [re.sub(r"\.\d+(?=\.\w+$)", "", key.removesuffix(".weight")) for key in spec.keys]
    halves = [[f"{owner}.{half}" for half in HALVES]] if own == FUSED else []
    return [[f"{owner}.{own}"], [owner], stored, *halves]


def is_named(spec: Matrix, targets: Collection[str]) -> bool:
    return any(all(is_among(name, targets) for name in names) for names in ways_to_name(spec))


def wrappers(parameters: Iterable[str]) -> dict[str, str]:
    """For each parameter, the module that has its factors. They must be in the order in which the model has them.

    PEFT wraps the parameter's owner, and wraps that again for each further parameter. The names show only the depth.
    """
    found, depths = {}, Counter[str]()
    for parameter in reversed(dict.fromkeys(parameters)):
        owner = parameter.rpartition(".")[0]
        found[parameter] = owner + NESTED * depths[owner]
        depths[owner] += 1
    return found


def wrapped(modules: Collection[str], known: Mapping[str, int], targets: Collection[str]) -> dict[str, str]:
    """The parameter of each of an adapter's modules that wraps a `known` one. `targets` are its `target_parameters`.

    An owner with more or fewer wrappers than that has none here, since their depths would point to other parameters.
    """
    expected = wrappers(name for name in known if is_among(name, targets))
    unclear = {module.replace(NESTED, "") for module in set(modules) ^ set(expected.values())}
    return {module: name for name, module in expected.items() if module.replace(NESTED, "") not in unclear}


def is_among(name: str, targets: Collection[str]) -> bool:
    parts = name.split(".")
    return any(".".join(parts[first:]) in targets for first in range(len(parts)))
