"""What a node remembers of the ledger, so that it can refuse one that was restored from an older copy.

A revision number is not enough, since a restored ledger catches up with it. Facts are compared instead. Once a ledger
has moved past a fact, it may keep no trace of it. Then the node looks for a write of its own that came after the fact:
no other node writes that key, so a ledger that has it has everything before it.
"""

from typing import NamedTuple

from msgspec import Struct

from exactmerge.formats.documents import Document
from exactmerge.rounds.retention import LOG_LINES
from exactmerge.rounds.view import Model, View


class Loss(NamedTuple):
    what: str  # fit for anyone to read
    detail: str = ""  # the names of models and sites, which are for the admin


class Seen(Struct, frozen=True):
    model_id: str
    version: int
    manifest: str
    accepted: int  # in the round after that version
    last_upload: str
    closed: bool
    sites: int
    last_site: str = ""  # empty before 0.6.0
    last_revision: int = 0

    @classmethod
    def of(cls, view: View, model: Model) -> "Seen":
        last = model.accepted[-1] if model.accepted else None
        return cls(
            model_id=model.round.model_id,
            version=model.version,
            manifest=model.versions[model.version].manifest,
            accepted=len(model.accepted),
            last_upload=last.upload if last else "",
            closed=not model.round.open,
            sites=len(model.sites),
            last_site=last.site if last else "",
            last_revision=view.revision_of(f"entry/{model.name}/{last.site}") if last else 0,
        )

    def missing_from(self, view: View, model: Model | None, has_forked: bool) -> str | None:
        if model is None or model.round.model_id != self.model_id or model.version < self.version:
            return f"it lacks version {self.version} of a model"
        kept = model.versions.get(self.version)
        if kept and kept.manifest != self.manifest:
            return f"it has a different version {self.version} of a model"
        if not kept and has_forked:
            return f"it may have had a different version {self.version} of a model"
        if len(model.sites) < self.sites:
            return "it lacks sites of a model"
        if self.accepted and not self._has_uploads(view, model, has_forked):
            return f"it lacks uploads accepted in round {self.version + 1} of a model"
        if self.closed and model.version == self.version and model.round.open:
            return f"it lacks the close of round {self.version + 1} of a model"
        return None

    def _has_uploads(self, view: View, model: Model, has_forked: bool) -> bool:
        """The last of them is in its place, and so the others are there too."""
        last = [receipt.upload for receipt in model.accepted[self.accepted - 1 : self.accepted]]
        if model.version == self.version and last != [self.last_upload]:
            return False
        if not self.last_site:
            return True
        entry = model.entries.get(self.last_site)
        if entry is None or (entry.round <= self.version + 1 and entry.upload != self.last_upload):
            return False
        # Otherwise the site has sent it again, or another since, which says nothing of what came before.
        return view.revision_of(f"entry/{model.name}/{self.last_site}") == self.last_revision or not has_forked


class SeenAction(Struct, frozen=True):
    """The admin's last change. Each is written with a line in the log, so a ledger with this line has them all."""

    line: str
    revision: int
    text: str

    @classmethod
    def of(cls, view: View) -> "SeenAction | None":
        for line, action in reversed(view.log.items()):  # They are in the order of their revisions.
            return cls(line, view.revision_of(f"log/{line}"), f"{action.action} ({action.detail})")
        return None

    def is_in(self, view: View) -> bool:
        trimmed = len(view.log) >= LOG_LINES and view.revision_of(f"log/{next(iter(view.log))}") >= self.revision
        return trimmed or self.line in view.log


class Mark(Struct, frozen=True):
    """A node's own last write to its key `beat`."""

    node: str
    revision: int

    @classmethod
    def of(cls, view: View, node: str) -> "Mark":
        return cls(node, view.revision_of(f"beat/{node}"))

    def is_lost_in(self, view: View) -> bool:
        """The key goes when a node is forgotten, and its name may have been taken again since."""
        written = max(view.revision_of(f"beat/{self.node}"), view.incarnation(self.node))
        return self.node in view.members and written < self.revision


class Witness(Document, frozen=True):
    cluster: str | None = None
    models: dict[str, Seen] = {}  # noqa: RUF012 - msgspec copies the default
    deletions: dict[str, int] = {}  # noqa: RUF012
    action: SeenAction | None = None
    mark: Mark | None = None  # It speaks only for the facts that came before it.

    @classmethod
    def of(cls, view: View, mark: Mark | None = None) -> "Witness":
        models = {name: Seen.of(view, model) for name, model in view.models.items() if model.version >= 0}
        return cls(view.cluster.id if view.cluster else None, models, dict(view.deletions), SeenAction.of(view), mark)

    def missing_from(self, view: View) -> Loss | None:
        """The first remembered fact that the view lacks."""
        if self.cluster and (view.cluster is None or view.cluster.id != self.cluster):
            return Loss("it is empty or belongs to another cluster")
        for model_id, count in self.deletions.items():
            if view.deletions.get(model_id, 0) < count:
                return Loss("it lacks the deletion of a model", f"its id is {model_id}")
        has_forked = self.mark is not None and self.mark.is_lost_in(view)
        for name, seen in self.models.items():
            is_deleted = view.deletions.get(seen.model_id, 0) > self.deletions.get(seen.model_id, 0)
            if not is_deleted and (what := seen.missing_from(view, view.models.get(name), has_forked)):
                return Loss(what, f"the model is {name}")
        if self.action and not self.action.is_in(view):
            return Loss(f"it lacks the admin's action {self.action.text.split()[0]}", f"that is {self.action.text}")
        return None
