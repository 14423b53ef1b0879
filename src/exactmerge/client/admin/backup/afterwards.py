"""What later logs show of a snapshot's sites: who was erased since, and whose token was revoked.

Only the log outlives both a model and its cluster, and an erasure changes no line's hash.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from exactmerge.errors import quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.mentions import models_with_site
from exactmerge.rounds import tokens
from exactmerge.rounds.backup import Backup, SavedModel, lacking_lines, marks_of

Sites = set[tuple[str, str]]  # each with its model's name first


def _texts(line: Action) -> set[str]:
    return {found[0] for found in chain.QUOTED.finditer(line.detail)}


def _homes(backup: Backup, model: SavedModel, site: str) -> list[str]:
    """The model's name, and those of the models that the site's token has come through."""
    found = [model.name]
    moves = {each.name: each.sites[site].moved_to for each in backup.models if site in each.sites}
    for name in found:  # It grows.
        found += [source for source, target in moves.items() if target == name and source not in found]
    return found


class Afterwards:
    def __init__(self, logs: Iterable[Iterable[Action]]) -> None:
        self._amended = dict[str, list[Action]]()  # by hash
        self._logs = list[list[Action]]()
        for log in logs:
            self._logs.append(kept := list[Action]())
            for line in log:
                if chain.ERASED in line.detail:
                    self._amended.setdefault(line.hash, []).append(line)
                if line.action in ("backup", "create_model", "revoke_token"):
                    kept.append(line)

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
        """A line is later if the snapshot's log is whole and lacks it, and its own log has that snapshot's line."""
        if not log or sum(line.action != chain.LOST for line in log) != log[-1].number:
            return set()
        taken = next((line.hash for line in reversed(log) if line.action == "backup"), None)
        found, known = Sites(), marks_of(log)
        for later in (each for each in self._logs if any(line.hash == taken for line in each)):
            reused = set[str]()
            for line in lacking_lines(later, known):
                name, _, text = line.detail.partition(": ")
                if line.action == "create_model":
                    reused.add(name)
                elif text in sites and name not in reused:
                    found.add((name, sites[text]))
        return found

    def heeded(self, models: Iterable[SavedModel], backup: Backup, log: list[Action]) -> Iterable[SavedModel]:
        """These models of that snapshot, with the marks by which a restore keeps such sites out."""
        sites = {quote(site): site for model in backup.every_model for site in model.sites}
        erased = self._erased(log, sites)
        ended = erased | self._revoked(log, sites)
        for model in models:
            marks = list[str]()
            for site, enrolment in model.sites.items():
                if enrolment.token_hash and any((name, site) in ended for name in _homes(backup, model, site)):
                    marks.append(enrolment.token_hash)
                if (model.name, site) in erased:
                    marks.append(tokens.erased(site))
                    marks += [tokens.erased(model.entries[site].upload)] if site in model.entries else []
            yield replace(model, ended=model.ended.union(each[: tokens.DIGITS] for each in marks)) if marks else model
