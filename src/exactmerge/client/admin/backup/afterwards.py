"""What later logs show of a snapshot's sites: who was erased since, and whose token was revoked or replaced.

Only the log outlives both a model and its cluster, and an erasure changes no line's hash.
"""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from exactmerge.errors import quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.mentions import models_with_site
from exactmerge.rounds import tokens
from exactmerge.rounds.backup import Backup, SavedModel, lacking_lines, marks_of
from exactmerge.rounds.facts import Moved

Sites = set[tuple[str, str]]  # each with its model's name first


def _texts(line: Action) -> set[str]:
    return {found[0] for found in chain.QUOTED.finditer(line.detail)}


def _is_namesake(model: SavedModel, site: str, moved: Moved | None) -> bool:
    """Whether the site with that token was enrolled anew here, after an erasure."""
    return (moved is None or moved.made_for == model.name) and tokens.any_in(model.ended, [tokens.erased(site)])


def _has_moved(site: str, source: SavedModel, target: SavedModel) -> bool:
    """A later model may have the name of the one that took it over."""
    is_heir = tokens.any_in(source.ended, [tokens.TAKEN_OVER + target.id])
    return is_heir and site in source.sites and source.sites[site].moved_to == target.name


def _homes(backup: Backup, model: SavedModel, site: str) -> list[str]:
    """The model's name, and those of the models that the site has come through."""
    found = [model]
    for home in found:  # It grows.
        if not _is_namesake(home, site, model.sites[site].moved):
            ids = {each.id for each in found}
            found += [each for each in backup.models if each.id not in ids and _has_moved(site, each, home)]
    return [home.name for home in found]


def _following(last: Action, lines: Iterable[Action]) -> Iterator[Action]:
    """Even by way of others."""
    hashes = {last.hash}
    for line in lines:
        if not hashes.isdisjoint(line.previous):
            hashes.add(line.hash)
            yield line


def _since(log: list[Action], later: list[Action]) -> Iterable[Action]:
    """The lines that came after the snapshot of `log`. If that has gaps, to be missing from it is not enough."""
    if log and sum(line.action != chain.LOST for line in log) != log[-1].number:
        return _following(log[-1], later)
    taken = next((line.hash for line in reversed(log) if line.action == "backup"), None)
    return lacking_lines(later, marks_of(log)) if any(line.hash == taken for line in later) else ()


class Afterwards:
    def __init__(self, logs: Iterable[Iterable[Action]]) -> None:
        self._logs = list(map(list, logs))
        self._amended = dict[str, list[Action]]()  # by hash
        for line in (line for log in self._logs for line in log if chain.ERASED in line.detail):
            self._amended.setdefault(line.hash, []).append(line)

    def _erased(self, log: list[Action], sites: dict[str, str]) -> Sites:
        """The last line on a site decides, since an earlier may be of a namesake."""
        is_erased = dict[tuple[str, str], bool]()
        for line in log if self._amended else ():
            for text in _texts(line) & sites.keys():
                if len(names := models_with_site(line, sites[text])) == 1:
                    twins = self._amended.get(line.hash, ())
                    is_erased[names.pop(), sites[text]] = any(text not in _texts(twin) for twin in twins)
        return set(filter(is_erased.get, is_erased))

    def _revoked(self, log: list[Action], sites: dict[str, str]) -> Sites:
        found = Sites()
        for later in self._logs:
            reused, came = set[str](), dict[str, dict[str, set[str]]]()  # by model and site, the homes that it has left
            for line in _since(log, later):
                name, _, text = line.detail.partition(": ")
                if line.action == "create_model":
                    reused.add(name)
                    came.pop(name, None)
                elif line.action == "take_over_sites":
                    source = text.rpartition(", from ")[2]
                    for each in _texts(line):
                        came.setdefault(name, {})[each] = came.get(source, {}).get(each, set()) | {source} - reused
                elif line.action in ("revoke_token", "rotate_token") and text in sites:
                    found |= {(home, sites[text]) for home in came.get(name, {}).get(text, set()) | {name} - reused}
        return found

    def _outlasted(self, log: list[Action], model: SavedModel) -> set[str]:
        """The models whose every later erasure came while this one was there. None can have ended a token of it."""
        during, others = set[str](), set[str]()
        for later in self._logs:
            undecided = set[str]()
            for line in _since(log, later):
                name = line.detail.partition(": ")[0]
                if line.action == "erase_name":
                    undecided.add(name)
                elif line.action == "delete_model" and line.detail.startswith(f"{model.name}: id {model.id},"):
                    during, undecided = during | undecided, set()
                elif line.action == "erase_site":
                    others.add(name)
                elif line.action == "restore" and name == model.name:
                    others |= undecided
            others |= undecided
        return during - others - {model.name}

    def heeded(self, models: Iterable[SavedModel], backup: Backup, log: list[Action]) -> Iterable[SavedModel]:
        """These models of that snapshot, with the marks by which a restore keeps such sites out."""
        sites = {quote(site): site for model in backup.every_model for site in model.sites}
        erased = self._erased(log, sites)
        revoked = self._revoked(log, sites)
        for model in models:
            marks, outlasted = list[str](), self._outlasted(log, model)
            ended = revoked | {(name, site) for name, site in erased if name not in outlasted}
            for site, enrolment in model.sites.items():
                if enrolment.token_hash and any((name, site) in ended for name in _homes(backup, model, site)):
                    marks.append(enrolment.token_hash)
                if (model.name, site) in erased:
                    marks += [tokens.erased(site), *tokens.of_erased(model, site)]
            yield replace(model, ended=model.ended.union(each[: tokens.DIGITS] for each in marks)) if marks else model
