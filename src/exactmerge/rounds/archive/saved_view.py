"""Saved models as the ledger would have them, so that a recovery can weigh them against its other candidates."""

from collections.abc import Iterable, Iterator

from exactmerge.formats.documents import encode
from exactmerge.rounds.archive.backup import SavedModel
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Copies
from exactmerge.rounds.state.ledger import Change, Put, Snapshot
from exactmerge.rounds.state.view import View


def as_view(models: Iterable[SavedModel], others: Iterable[Put]) -> View:
    facts = [*others, *(fact for saved in models for fact in _facts(saved))]
    return View.of(Snapshot(len(facts), [Change(put.key, put.value, n) for n, put in enumerate(facts, 1)]))


def _facts(saved: SavedModel) -> Iterator[Put]:
    """Blobs are listed with no holder. Each node that has one then checks it and says so."""
    name = saved.name
    yield Put(key_of.model(name), encode(saved.round))
    yield Put(key_of.policy(name), encode(saved.policy))
    yield from saved.version_facts()
    yield from (Put(key_of.site(name, site), encode(item)) for site, item in saved.sites.items())
    yield from (Put(key_of.entry(name, site), encode(item)) for site, item in saved.entries.items())
    yield from (Put(saved.id_of(blob).key(blob.kind), encode(Copies(blob.kind, blob.size, ()))) for blob in saved.blobs)
