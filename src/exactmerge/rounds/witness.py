"""What a node remembers of the ledger, so that it can refuse one that was restored from an older copy.

A revision number is not enough, since a restored ledger catches up with it. Facts are compared instead.
"""

from msgspec import Struct

from exactmerge.formats.documents import Document
from exactmerge.rounds.retention import LOG_LINES
from exactmerge.rounds.view import View


class Seen(Struct, frozen=True):
    model_id: str
    version: int
    manifest: str
    accepted: int  # in the round after that version
    last_upload: str
    closed: bool
    sites: int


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


class Witness(Document, frozen=True):
    cluster: str | None = None
    models: dict[str, Seen] = {}  # noqa: RUF012 - msgspec copies the default
    deletions: dict[str, int] = {}  # noqa: RUF012
    action: SeenAction | None = None

    @classmethod
    def of(cls, view: View) -> "Witness":
        models = {
            name: Seen(
                model_id=model.round.model_id,
                version=model.version,
                manifest=model.versions[model.version].manifest,
                accepted=len(model.accepted),
                last_upload=model.accepted[-1].upload if model.accepted else "",
                closed=not model.round.open,
                sites=len(model.sites),
            )
            for name, model in view.models.items()
            if model.version >= 0
        }
        return cls(view.cluster.id if view.cluster else None, models, dict(view.deletions), SeenAction.of(view))

    def missing_from(self, view: View) -> str | None:
        """The first remembered fact that the view lacks, in words."""
        if self.cluster and (view.cluster is None or view.cluster.id != self.cluster):
            return "it is empty or belongs to another cluster"
        for model_id, count in self.deletions.items():
            if view.deletions.get(model_id, 0) < count:
                return f"it lacks the deletion of the model with the id {model_id}"
        for name, seen in self.models.items():
            if view.deletions.get(seen.model_id, 0) > self.deletions.get(seen.model_id, 0):
                continue
            model = view.models.get(name)
            if model is None or model.round.model_id != seen.model_id or model.version < seen.version:
                return f"it lacks version {seen.version} of model {name}"
            if seen.version in model.versions and model.versions[seen.version].manifest != seen.manifest:
                return f"it has a different version {seen.version} of model {name}"
            if len(model.sites) < seen.sites:
                return f"it lacks sites of model {name}"
            if model.version > seen.version:
                continue
            last = [receipt.upload for receipt in model.accepted[seen.accepted - 1 : seen.accepted]]
            if seen.accepted and last != [seen.last_upload]:
                return f"it lacks uploads accepted in round {seen.version + 1} of model {name}"
            if seen.closed and model.round.open:
                return f"it lacks the close of round {seen.version + 1} of model {name}"
        if self.action and not self.action.is_in(view):
            return f"it lacks the admin's action {self.action.text}"
        return None
