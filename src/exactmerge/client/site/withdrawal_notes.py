"""What a workspace keeps of its sites' withdrawals, whichever model it is used for. No I/O."""

from msgspec import Struct

from exactmerge.formats.api import Latest
from exactmerge.formats.documents import Document
from exactmerge.formats.withdrawal import Withdrawals


class Note(Struct, frozen=True):
    site: str
    models: frozenset[str]  # the ids of all that are known to have had the site
    ids: frozenset[str]
    heeded: str | None = None  # None until the cluster has answered
    model_name: str = ""  # until then, of the model that it was meant for

    def is_of(self, site: str, known: Withdrawals) -> bool:
        has_model = self.model_name in known.models.values() or not self.models.isdisjoint(known.models)
        return self.site == site and has_model


class WithdrawalNotes(Document, frozen=True):
    notes: tuple[Note, ...] = ()

    def with_new(self, site: str, model: str, model_id: str | None, own_id: str) -> "WithdrawalNotes":
        """The id, if the folder knows it, keeps the note for that model even if another has the name by then."""
        note = Note(site, frozenset(filter(None, [model_id])), frozenset([own_id]), model_name=model)
        return WithdrawalNotes((*self.notes, note))

    def agree_with(self, site: str, latest: Latest) -> bool:
        """Whether it is plain that neither side has anything to tell the other."""
        own = [note for note in self.notes if note.site == site]
        if any(note.heeded is None for note in own):
            return False
        is_noted = any(latest.model_id in note.models and note.heeded == latest.heeded for note in own)
        return is_noted or not (own or latest.heeded)

    def ids(self, site: str, known: Withdrawals) -> frozenset[str]:
        return frozenset[str]().union(*(note.ids for note in self.notes if note.is_of(site, known)))

    def having_heard(self, site: str, known: Withdrawals) -> "WithdrawalNotes":
        """One note takes the place of those that the cluster has in full."""
        ids = frozenset(known.ids)
        told = [note for note in self.notes if note.is_of(site, known) and note.ids <= ids]
        models = frozenset(known.models).union(*(note.models for note in told))
        return WithdrawalNotes(
            (*(note for note in self.notes if note not in told), Note(site, models, ids, known.heeded))
        )
