"""Finds the sites that were erased after a snapshot, by their names that have left the log.

Only the log outlives both a model and its cluster, and an erasure changes no line's hash.
"""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from exactmerge.errors import quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.mentions import models_with_site
from exactmerge.rounds import tokens
from exactmerge.rounds.backup import SavedModel


def amended_lines(lines: Iterable[Action]) -> dict[str, list[Action]]:
    """By hash."""
    found = dict[str, list[Action]]()
    for line in lines:
        if chain.ERASED in line.detail:
            found.setdefault(line.hash, []).append(line)
    return found


def _texts(line: Action) -> set[str]:
    return {found[0] for found in chain.QUOTED.finditer(line.detail)}


def with_later_erasures(
    model: SavedModel, log: Iterable[Action], amended: Mapping[str, Sequence[Action]]
) -> SavedModel:
    """`log` is of the model's snapshot. The last line on a site decides, since an earlier may be of a namesake."""
    if not amended:
        return model
    sites, is_erased = {quote(site): site for site in model.sites}, dict[str, bool]()
    for line in log:
        for text in _texts(line) & sites.keys():
            if models_with_site(line, sites[text]) == {model.name}:
                is_erased[sites[text]] = any(text not in _texts(later) for later in amended.get(line.hash, ()))
    marks = list[str | None]()
    for site in filter(is_erased.get, is_erased):
        marks += [tokens.erased(site), model.sites[site].token_hash]
        marks += [tokens.erased(model.entries[site].upload)] if site in model.entries else []
    return replace(model, ended=model.ended.union(each[: tokens.DIGITS] for each in marks if each))
