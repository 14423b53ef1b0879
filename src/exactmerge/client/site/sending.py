"""Codes a site's update and sends it. The outbox keeps it from before its first byte until its round is over."""

import contextlib
import math
from collections.abc import Callable, Iterator, Sequence

from exactmerge.arithmetic.types import Factors, Head
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.files import disk_errors
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import in_doubt
from exactmerge.client.http.uploading import send_upload
from exactmerge.client.http.versions import get_latest
from exactmerge.client.site.history import Sent
from exactmerge.client.site.notes import warn_unless_private
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace
from exactmerge.client.workers import in_runs, useful_threads
from exactmerge.codec.upload import Draft
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.api import Latest
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Buffer
from exactmerge.formats.review import Metrics
from exactmerge.formats.upload import Cover, adapter_name


def _long_past(version: int) -> ExactMergeError:
    """Not a refusal: the adapter may be one that counted in its day."""
    message = f"version {version}, where this adapter started, is long past; pull and train again"
    return ExactMergeError(message, "forgotten")


def send_pack(
    client: Client,
    model: str,
    round: int,
    name: str,
    buffers: Sequence[Buffer],
    tried_before: bool,
    metrics: Metrics | None = None,
    adapter: str = "",
) -> Receipt:
    with client.progress_bar("upload", sum(map(len, buffers))) as bar:
        return client.run(
            send_upload(
                client.transport,
                model,
                round,
                name,
                buffers,
                tried_before=tried_before,
                progress=bar,
                metrics=metrics,
                adapter=adapter,
            )
        )


class Sender:
    def __init__(self, client: Client, workspace: Workspace, model: str, latest: Callable[[], Latest]) -> None:
        self._client, self._workspace, self._model, self._latest = client, workspace, model, latest

    @contextlib.contextmanager
    def _pushing(self, stamp: Stamp) -> Iterator[None]:
        """Once a round is over the outbox forgets its uploads, and only the cluster can tell whether one counted."""
        with disk_errors(self._workspace.folder, "this push"):
            try:
                yield
            except Refused as refusal:
                if refusal.code != "unauthorized" or (self._workspace.history().seen or 0) <= stamp.version:
                    raise
                message = f"{refusal}. This adapter's round is over, and an earlier push of it may have counted"
                raise ExactMergeError(message, "unknown") from None

    def started_from(self, stamp: Stamp) -> Unfolded:
        with self._pushing(stamp):
            self._workspace.create()
            try:
                version = self._published(stamp.version, stamp.manifest)
                if version.origin.model == self._model:
                    return version
            except Refused as refusal:
                if refusal.code != "not_found":
                    raise
                latest = self._latest()
                ours = self._published(latest.version, latest.manifest).origin.model_id == stamp.model_id
                if ours and stamp.version < latest.version and stamp.version not in latest.kept:
                    raise _long_past(stamp.version) from None
        raise Refused(
            f"the start was pulled from another model or cluster than this token's model, {self._model}", "wrong_start"
        )

    def send(
        self,
        cover: Cover,
        records: Sequence[Factors | None],
        start: Unfolded,
        stamp: Stamp,
        metrics: Metrics,
        exact: bool,
    ) -> Receipt:
        round, outbox = cover.version + 1, self._workspace.outbox

        def was_sent() -> bool:
            """The history is durable before an upload's first byte leaves. The outbox is not."""
            return Sent(draft.cover.factors, cover.site) in self._workspace.history().sent

        def attempt(name: str, buffers: Sequence[Buffer], tried_before: bool) -> Receipt:
            sent = Sent(draft.cover.factors, cover.site)
            adapter = adapter_name(sent.factors, cover.examples)
            is_new = not was_sent()
            try:
                self._workspace.remember(lambda history: history.sending(sent, cover.vouched))
                with outbox.syncing(round, name):
                    receipt = send_pack(self._client, self._model, round, name, buffers, tried_before, metrics, adapter)
            except Refused as refusal:
                outbox.discard(round, name)
                if is_new:
                    self._workspace.remember(lambda history: history.without(sent))
                if refusal.code == "duplicate":  # The round may be waiting for the upload that did count.
                    with contextlib.suppress(ExactMergeError):
                        self._latest()
                raise
            if receipt.upload != name:  # The same adapter is accepted already, in another coding.
                outbox.discard(round, name)
            self._workspace.remember(lambda history: history.saw(cover.version))
            return receipt

        def head_of(matrix: int) -> Head:
            return start.start_of(matrix, factors.start_rank if (factors := records[matrix]) else 0)

        with self._pushing(stamp), in_runs(useful_threads(start.layout)) as spread:
            draft = Draft(cover, records, start.layout, spread)
            # An earlier attempt may have counted, so it goes first even if the tolerance has changed since.
            if outbox.names(round) and (kept := outbox.find(draft.cover, exact)):
                try:
                    return attempt(kept, [outbox.read(round, kept)], tried_before=True)
                except Refused as refusal:
                    if refusal.code not in ("tolerance", "upgrade"):
                        raise
            try:
                now = self._client.run(get_latest(self._client.transport, self._model))
            except Refused as refusal:
                raise in_doubt(refusal) if was_sent() else refusal from None
            warn_unless_private(now, metrics)
            tolerance, largest_updates = 0.0, []
            if not exact:
                tolerance, largest = now.upload_tolerance, now.max_update or math.inf
                largest_updates = [largest * start.origin.update_scale(matrix) for matrix in range(len(records))]
            try:
                header, buffers = draft.code(head_of, tolerance, largest_updates)
                self._workspace.earlier.note(start, stamp)
                self._workspace.earlier.check(records, start, stamp, cover.vouched)
            except Refused as refusal:
                raise _long_past(cover.version) if refusal.code == "not_found" else refusal from None
            outbox.keep(round, header.name, buffers)
            return attempt(header.name, buffers, was_sent())

    def _published(self, number: int, manifest: str) -> Unfolded:
        return Unfolded.load(self._client, self._workspace.pieces, self._model, number, manifest)
