"""What a node puts back when an operator accepts a ledger that was restored from an older copy.

The node remembers each model as a backup would list it. A ledger at one of the recent versions is taken as it is. An
older one lists versions that the disks have let go, so its model resumes from the newest version that the node saw.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.rounds import admin, backup
from exactmerge.rounds.backup import Backup, SavedModel
from exactmerge.rounds.facts import Copies, Round, blob_prefix
from exactmerge.rounds.ledger import Delete, Put, Transaction
from exactmerge.rounds.view import Model, View

ACTION = "accept_ledger"

Rule = Callable[[View], Transaction | None]


def note(view: View, now: float) -> Backup:
    """What to remember."""
    whole = backup.snapshot(view, now)
    return replace(whole, log=[line for line in whole.log if line.action == ACTION])


def steps(noted: Backup, now: float) -> Iterator[Rule]:
    """In order. Each may be repeated, and by several nodes at once."""
    for seen in noted.models:
        yield from _Mending(seen, frozenset(noted.log), now).steps()


@dataclass(frozen=True)
class _Mending:
    seen: SavedModel
    known: frozenset[Action]  # earlier acceptances
    now: float

    def steps(self) -> Iterator[Rule]:
        seen = self.seen
        yield from (partial(self._end_token, site=site) for site in seen.sites)
        # Listed first, since a node deletes any blob of a past round that the ledger does not list.
        yield from (partial(self._list, facts=facts) for facts in backup.batches(self._kept_facts()))
        yield self._decide
        yield from (partial(self._recall, sites=sites) for sites in backup.batches(list(seen.entries)))
        yield from (partial(self._forget, number=number) for number in range(seen.version))

    def _model(self, view: View) -> Model | None:
        model = view.models.get(self.seen.name)
        return model if model and model.round.model_id == self.seen.round.model_id and model.version >= 0 else None

    def _decided(self, view: View) -> list[int]:
        """The versions that other nodes have taken the model on from."""
        lines = (line for line in view.log.values() if line.action == ACTION and line not in self.known)
        return backup.went_back_to(lines, self.seen.name)

    def _untouched(self, view: View) -> Model | None:
        """A node that comes late must not undo the rounds that the others have run since."""
        model = self._model(view)
        return model if model and model.version <= max(self._decided(view), default=model.version) else None

    def _is_stranded(self, model: Model) -> bool:
        return not set(range(model.version, self.seen.version + 1)) <= self.seen.versions.keys()

    def _end_token(self, view: View, site: str) -> Transaction | None:
        """Never the reverse: a node that was away remembers tokens that have ended since."""
        model, name = self._model(view), self.seen.name
        if not model or site not in model.sites or view.revision_of(f"site/{name}/{site}") > self.seen.revision:
            return None
        if model.sites[site].token_hash in (None, self.seen.sites[site].token_hash):
            return None
        return admin.set_token(view, name, site, None, self.now, was_used=not self.seen.sites[site].unused)

    def _kept_facts(self) -> list[Put]:
        """Blobs are listed with no holder. Each node that has one on its disk then checks it and says so."""
        seen, blobs = self.seen, (blob for blob in self.seen.blobs if blob.kind == "version")
        return [
            *(Put(seen.id_of(blob).key(blob.kind), encode(Copies(blob.kind, blob.size, ()))) for blob in blobs),
            *(Put(f"version/{seen.name}/{number}", encode(version)) for number, version in seen.versions.items()),
            *(Put(f"pin/{seen.name}/{number}", b"1") for number in seen.pins),
            *(Put(f"means/{seen.name}/{item.round}", encode(item)) for item in seen.metrics),
        ]

    def _list(self, view: View, facts: Sequence[Put]) -> Transaction | None:
        if not (model := self._untouched(view)) or not self._is_stranded(model):
            return None
        return backup.put_new(view, [fact for fact in facts if fact.key not in view.raw], f"model/{model.name}")

    def _decide(self, view: View) -> Transaction | None:
        """Its line in the log also tells a backup whether the versions after this one were made anew."""
        model, was = self._untouched(view), self.seen.round
        if model is None or model.version >= self.seen.version:
            return None
        key, version, writes = f"model/{model.name}", model.version, list[Put | Delete]()
        if self._is_stranded(model):
            following = Round(was.model_id, was.layout, was.version_bytes, was.number, True, self.now)
            following = replace(following, precedent=was.precedent, exposed=was.exposed)
            following = replace(following, dropped_earlier=was.dropped_earlier, discarded=was.discarded)
            version = self.seen.version
            writes += [
                Put(key, encode(following)),
                Delete(f"held/{model.name}"),
                Delete(f"result/{model.name}/", prefix=True),
            ]
        elif self._decided(view):
            return None
        transaction = Transaction((view.unchanged(key),), tuple(writes))
        return admin.logged(transaction, self.now, ACTION, backup.at_version(model.name, version))

    def _recall(self, view: View, sites: Sequence[str]) -> Transaction | None:
        """The receipts for versions that were resumed, so that no site is told that its upload did not count."""
        if not (model := self._untouched(view)):
            return None
        entries = {site: self.seen.entries[site] for site in sites if site in model.sites}
        facts = [
            Put(f"entry/{model.name}/{site}", encode(entry))
            for site, entry in entries.items()
            if (model.entries[site].round if site in model.entries else 0)
            < entry.round
            <= min(model.version, self.seen.version)
        ]
        return backup.put_new(view, facts, f"model/{model.name}")

    def _forget(self, view: View, number: int) -> Transaction | None:
        """A version that the old ledger lists, and the disks have let go."""
        model = self._model(view)
        if not model or number not in model.versions or number in self.seen.versions or number >= model.version:
            return None
        keys = (f"version/{model.name}/{number}", f"pin/{model.name}/{number}")
        blobs = Delete(blob_prefix(model.round.model_id, number, "version"), prefix=True)
        transaction = Transaction((view.unchanged(f"model/{model.name}"),), (*map(Delete, keys), blobs))
        return transaction if self._untouched(view) else None
