"""Reads, once, what releases before 0.7.0 stored about the ledger's history. They had no positions."""

import re
from collections.abc import Iterator

from msgspec import Struct

from exactmerge.formats.documents import encode
from exactmerge.formats.review import RoundMetrics
from exactmerge.rounds import admin
from exactmerge.rounds.archive.backup import SavedModel
from exactmerge.rounds.archive.saved_view import as_view
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.identity import erasure, tokens
from exactmerge.rounds.state import key_of, lineage
from exactmerge.rounds.state.audit_log import CHAINED
from exactmerge.rounds.state.facts import Founding
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import Model, View

LOG_LINES = 10_000  # that they kept
GOING_BACK = ("restore", "accept_ledger")  # in their admin log


class _Seen(Struct, frozen=True):
    model_id: str
    version: int
    manifest: str
    accepted: int  # in the round after that version
    last_upload: str
    sites: int
    last_site: str = ""  # which sent that upload; from 0.6.0
    last_revision: int = 0  # of its entry

    @classmethod
    def of(cls, model: Model) -> "_Seen":
        uploads, manifest = [receipt.upload for receipt in model.accepted], model.versions[model.version].manifest
        return cls(model.id, model.version, manifest, len(uploads), "".join(uploads[-1:]), len(model.sites))

    def is_in(self, view: View, model: Model | None, has_forked: bool) -> bool:
        """A ledger that is known to have lost something must show each fact. Any other may have let it go."""
        if model is None or model.id != self.model_id or model.version < self.version:
            return False
        kept = model.versions.get(self.version)
        if (kept.manifest != self.manifest if kept else has_forked) or len(model.sites) < self.sites:
            return False
        return not self.accepted or self._has_last_upload(view, model, has_forked)

    def _has_last_upload(self, view: View, model: Model, has_forked: bool) -> bool:
        if has_forked and self.last_site:
            entry = model.entries.get(self.last_site)
            revision = view.revision_of(key_of.entry(model.name, self.last_site))
            return entry is not None and (entry.upload, revision) == (self.last_upload, self.last_revision)
        if model.version == self.version:
            return any(receipt.upload == self.last_upload for receipt in model.accepted)
        blob = model.blob(self.last_upload, self.version + 1)
        if blob in view.blobs or blob.round not in retention.rounds_with_uploads(view, model):
            return True
        return any(enrolment.erased for enrolment in model.sites.values())


class _Mark(Struct, frozen=True):
    """The last write to a key that only this node writes. A ledger that has it has all that came before."""

    node: str
    revision: int

    def is_lost_in(self, view: View) -> bool:
        """The key goes when its node is forgotten, and a recovery numbers the revisions afresh."""
        written = max(view.revision_of(key_of.beat(self.node)), view.incarnation(self.node))
        return self.node in view.members and not view.founding.replaces and written < self.revision


class _Line(Struct, frozen=True):
    line: str
    revision: int

    def is_in(self, view: View) -> bool:
        trimmed = len(view.log) >= LOG_LINES and view.revision_of(f"log/{next(iter(view.log))}") >= self.revision
        chained = view.read(CHAINED, int)  # which gives a line another key
        return trimmed or self.line in view.log or (chained is not None and self.revision <= chained)


class OldWitness(Struct, frozen=True):
    """Format 1 of witness.json."""

    cluster: str | None = None
    models: dict[str, _Seen] = {}
    deletions: dict[str, int] = {}
    action: _Line | None = None  # the admin's last
    mark: _Mark | None = None  # from 0.6.0

    @classmethod
    def of(cls, view: View) -> "OldWitness":
        models = {model.name: _Seen.of(model) for model in view.finished_models}
        lines = (_Line(line, view.revision_of(f"log/{line}")) for line in reversed(view.log))
        return cls(None, models, view.deletions, next(lines, None))

    def is_in(self, view: View) -> bool:
        def deletions_since(model_id: str) -> int:
            return view.deletions.get(model_id, 0) - self.deletions.get(model_id, 0)

        has_forked = self.mark is not None and self.mark.is_lost_in(view)
        living = {name: was for name, was in self.models.items() if not deletions_since(was.model_id)}
        return (
            all(deletions_since(model_id) >= 0 for model_id in self.deletions)
            and all(was.is_in(view, view.models.get(name), has_forked) for name, was in living.items())
            and (self.action is None or self.action.is_in(view))
        )


class OldNote(Struct, frozen=True):
    """models.json."""

    models: list[SavedModel]
    left: tuple[SavedModel, ...] = ()  # These two are from before an `--accept-ledger` that could still be undone.
    rivals: tuple[tuple[SavedModel, object], ...] = ()
    ended: tuple[tuple[tuple[str, str, str], bool], ...] = ()  # model id, site and token hash
    marks: dict[str, bytes] = {}

    def view(self) -> View:
        """As a ledger of its own, since it lacks the admin log and the nodes."""
        models = {saved.name: saved for saved in (*self.models, *self.left, *(saved for saved, _ in self.rivals))}
        facts = [
            Put("founding", encode(Founding("0.6"))),
            *(Put(key, value) for key, value in self.marks.items()),
            *(tokens.ended(model_id, token_hash) for (model_id, _, token_hash), _ in self.ended),
        ]
        return as_view(models.values(), facts)


def next_write(view: View) -> Transaction | None:
    """Records one of the facts that those releases left only in the admin log."""
    for model in view.models.values():
        # Before 0.8.0, an erased site's upload that came back stayed in its round, and stopped it.
        seen = tokens.all_ended(view, model.id) if model.round.erased and model.round.has_returned else None
        if seen is not None and (current := erasure.set_aside_again(view, model, model.round, seen)[0]) != model.round:
            return admin.redirect(view, model, current)
        for fact in _unrecorded(view, model) if model.version >= 0 else ():
            return Transaction((view.unchanged(key_of.model(model.name)),), (fact,))
    return None


def _unrecorded(view: View, model: Model) -> Iterator[Put]:
    """Which versions repeat earlier weights, and whether the model was put back to its newest version."""
    said = re.compile(rf"{re.escape(model.name)}: (?:version (\d+)(?: restores (\d+))?)?")
    restores, put_back_at = dict[int, int](), None
    for key, line in view.log.items():
        if view.revision_of(f"log/{key}") > view.revision_of("cluster"):  # That key is written as the format is raised.
            break
        if line.hash or not (found := said.match(line.detail)):  # Their lines are read before they are chained.
            continue
        if line.action in ("discard", "rollback") and found[2]:
            restores[int(found[1])] = int(found[2])
        elif line.action in ("create_model", *GOING_BACK):
            version = int(found[1] or -1)
            restores = {number: earlier for number, earlier in restores.items() if number <= version}
            put_back_at = line.time if version == model.version else None
    for number, earlier in restores.items():
        if number <= model.version and number not in model.means:
            yield Put(key_of.means(model.name, number), encode(RoundMetrics(number, 0, 0, {}, restores=earlier)))
    if put_back_at is not None and all(version < model.version for version, _ in model.round.forks):
        yield Put(key_of.model(model.name), encode(lineage.forked(model.round, put_back_at)))
