"""Decides how each matrix gets from what a workspace has to a version's shared base. No I/O."""

from collections.abc import Sequence, Set
from typing import NamedTuple

from exactmerge.client.http.download import Span
from exactmerge.client.http.versions import Version
from exactmerge.client.site.pieces import name_of


class Way(NamedTuple):
    source: Span  # a shared base: the wanted one itself if there are no patches
    patches: tuple[Span, ...]  # oldest first


class Plan(NamedTuple):
    ways: list[Way]
    look_further: bool  # whether an older manifest might show a cheaper way


def plan(chain: Sequence[Version], have: Set[str]) -> Plan:
    """`chain` is the wanted version, then its parent, and so on. All but the last must still be served."""
    bases = [version.spans("base") for version in chain]
    patches = [version.spans("patch") for version in chain]
    held = {name.split(".")[1] for name in have if name.startswith("base.")}
    ways, look_further = [], False
    for matrix, wanted in enumerate(bases[0]):
        way, steps, cost = Way(wanted, ()), list[Span](), 0
        for age in range(len(chain) if str(matrix) in held else 0):
            if name_of(bases[age][matrix]) in have:
                way = Way(bases[age][matrix], tuple(reversed(steps)))
                break
            if age + 1 == len(chain):
                look_further = look_further or cost + patches[age][matrix].size < wanted.size
            elif bases[age + 1][matrix].hash != bases[age][matrix].hash:
                steps.append(patches[age][matrix])
                cost += 0 if name_of(steps[-1]) in have else steps[-1].size
                if cost >= wanted.size or not steps[-1].size:
                    break
        ways.append(way)
    return Plan(ways, look_further)
