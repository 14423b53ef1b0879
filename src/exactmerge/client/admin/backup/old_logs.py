"""The revocations and erasures after a snapshot from before 0.8.0, of which only a line may be left."""

from collections.abc import Iterable, Iterator, Sequence

from exactmerge.errors import quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.mentions import models_with_site
from exactmerge.rounds.archive.backup import Backup, SavedModel, lacking_lines, marks_of
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.state.lasting import Lasting

Log = Sequence[Action]


def _texts(line: Action) -> set[str]:
    return {found[0] for found in chain.QUOTED.finditer(line.detail)}


def _since(log: Log, later: Log) -> Iterator[Action]:
    """The lines that came after the snapshot of `log`. If that has gaps, to be missing from it is not enough."""
    if log and sum(line.action != chain.LOST for line in log) != log[-1].number:
        hashes = {log[-1].hash}
        for line in (line for line in later if not hashes.isdisjoint(line.previous)):
            hashes.add(line.hash)
            yield line
    elif next((line.hash for line in reversed(log) if line.action == "backup"), None) in {each.hash for each in later}:
        yield from lacking_lines(later, marks_of(log))


def _revoked(name: str, lines: Iterable[Action]) -> Iterator[str]:
    """The quoted names of this model's sites, also where they have gone since."""
    is_reused, gone = False, set[tuple[str, str]]()
    for line in lines:
        at, _, text = line.detail.partition(": ")
        if line.action == "create_model":
            is_reused, gone = is_reused or at == name, {each for each in gone if each[0] != at}
        elif line.action == "take_over_sites":
            source = text.rpartition(", from ")[2]
            gone |= {
                (at, site) for site in _texts(line) if (source, site) in gone or (source == name and not is_reused)
            }
        elif line.action in ("revoke_token", "rotate_token") and ((at, text) in gone or (at == name and not is_reused)):
            yield text


def _erased(model: SavedModel, log: Log, later: Iterable[Action]) -> set[str]:
    """An erasure takes the name out of each line, and leaves the line's hash. An earlier line may be of a namesake."""
    amended = {line.hash: _texts(line) for line in later if chain.ERASED in line.detail}
    sites = {quote(site): site for site in model.sites}
    is_erased = {
        text: text not in amended.get(line.hash, [text])
        for line in (log if amended else ())
        for text in _texts(line) & sites.keys()
        if models_with_site(line, sites[text]) == {model.name}
    }
    return set(filter(is_erased.get, is_erased))


def ended_in_logs(models: Iterable[SavedModel], log: Log, logs: Sequence[Log], cluster: Backup) -> Lasting:
    """`log` is the snapshot's own. A token that works on the cluster has not ended, whatever a line says."""
    found, working = Lasting(), {each.token_hash for model in cluster.models for each in model.sites.values()}
    for model in models:
        erased = set[str]().union(*(_erased(model, log, later) for later in logs))
        ended = erased.union(*(_revoked(model.name, _since(log, later)) for later in logs))
        hashes = {each.token_hash for site, each in model.sites.items() if quote(site) in ended} - working
        tombstones = (tokens.next_erasure(site, model.ended) for site in model.sites if quote(site) in erased)
        found.ended[model.id] = {each[: tokens.DIGITS] for each in (*hashes, *tombstones) if each}
    return found
