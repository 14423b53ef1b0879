"""A site's place for the versions that it only scores, and the sending of a score."""

import contextlib
import os
import time
from collections.abc import Mapping

from exactmerge.client.http.transport import Transport, route
from exactmerge.client.http.versions import best_version
from exactmerge.client.site.notes import checked_metrics
from exactmerge.client.site.workspace import Workspace
from exactmerge.client.units import whole_number
from exactmerge.errors import Refused
from exactmerge.formats.api import Latest
from exactmerge.formats.scores import HELD, NewScore, Which

HOLD_S = 3.0  # for which a node may gather scores before it answers


def find(latest: Latest, which: Which) -> tuple[int, str | None]:
    """The version's number, and its manifest where that is known."""
    manifests = {latest.version: latest.manifest, **{each.version: each.manifest for each in latest.asked}}
    number = latest.version + 1 if which == HELD else best_version(latest) if isinstance(which, str) else which
    if number not in (*latest.kept, *manifests):
        lack = "no held version" if which == HELD else f"no version {number}"
        raise Refused(
            f"the model has {lack} for this site; it keeps {', '.join(map(str, latest.kept[-20:]))}. A held version "
            "is only for the sites that the admin names in `scores request`",
            "not_found",
        )
    return number, manifests.get(number)


def share_base(one: Workspace, other: Workspace) -> None:
    """The original weights never change, so a hard link saves their download and their room."""
    for name in one.pieces.names() - other.pieces.names():
        if name.startswith(("base.", "fixed.")):
            with contextlib.suppress(OSError):  # Then the pull fetches it.
                os.link(one.pieces.folder / name, other.pieces.folder / name)


def pulled_manifest(workspace: Workspace, version: int) -> str | None:
    """The place for scoring comes first, since the training may have pulled another merge of this number meanwhile."""
    places = workspace.scoring, workspace
    return next((stamp.manifest for place in places if (stamp := place.stamp()) and stamp.version == version), None)


def new_score(metrics: Mapping[str, float], examples: int, manifest: str | None, public_records: bool) -> NewScore:
    if not (checked := checked_metrics(metrics)):
        raise Refused("a score needs at least one metric, such as {'loss': 1.3}")
    return NewScore(checked, whole_number(examples, "examples", 1), manifest, time.time(), bool(public_records))


async def send_score(transport: Transport, model: str, version: int, score: NewScore, turn: int | None = None) -> None:
    """`turn` is that of a `Latest` that was asked for after the site's last score was answered."""
    path = route("models", model, "versions", version, "score", turn=turn)
    await transport.ask("PUT", path, type(None), score, HOLD_S)
