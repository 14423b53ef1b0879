"""Codes a site's update and sends it. The outbox keeps it from before its first byte until its round is over."""

import contextlib
import logging
import math
import tempfile
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from exactmerge.arithmetic.types import Factors, Head
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.files import disk_errors
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import in_doubt, route
from exactmerge.client.http.uploading import Lost, find_receipt, guarded_by, send_upload
from exactmerge.client.http.versions import get_latest
from exactmerge.client.site.fates import RECODED
from exactmerge.client.site.history import SEAL_LOST, Accepted
from exactmerge.client.site.notes import objection_to_plain
from exactmerge.client.site.pull.pieces import Pieces
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.push import dropped, withdrawing
from exactmerge.client.site.push.basis import Unjudged, Withdrawn
from exactmerge.client.site.push.judging import check_records
from exactmerge.client.site.push.outbox import Outbox
from exactmerge.client.site.push.pushes import Pushed
from exactmerge.client.site.workspace import Workspace
from exactmerge.client.workers import in_runs, useful_threads
from exactmerge.codec.upload import Draft
from exactmerge.errors import Damaged, ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Buffer
from exactmerge.formats.proof import Verdict
from exactmerge.formats.receipts import Found, receipt_despite
from exactmerge.formats.review import EPSILON, Metrics
from exactmerge.formats.upload import Cover, adapter_name, check_verdict, lack_of_proof
from exactmerge.formats.withdrawal import WITHDRAWN, check_not_withdrawn
from exactmerge.verify.identifying import Saved

log = logging.getLogger(__name__)

UNJUDGED = ("moved", "forgotten")  # These errors of a push say nothing on whether its round has the adapter.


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
    values: str = "",
    had_receipt: bool = False,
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
                values=values,
                had_receipt=had_receipt,
            )
        )


def send_again(
    client: Client, outbox: Outbox, model: str, latest: Latest, receipt: Receipt, metrics: Metrics | None = None
) -> Receipt:
    """An accepted upload, of which the cluster has lost every copy, or the receipt too."""
    round, name = receipt.round, receipt.upload

    def check() -> None:
        outbox.check_records(latest.model_id, round, receipt.site)

    kept = outbox.read(round, name)
    with guarded_by(check):
        return send_pack(client, model, round, name, [kept], latest.receipt == receipt, metrics, had_receipt=True)


@dataclass(frozen=True)
class _Offer:
    draft: Draft
    start: Unfolded
    stamp: Stamp
    metrics: Metrics
    saved_as: str | None
    verdict: Verdict

    @property
    def round(self) -> int:
        return self.stamp.version + 1

    @property
    def origin(self) -> str:
        return self.start.published.manifest.origin

    @property
    def pushed(self) -> Pushed:
        return Pushed(self.saved_as or "", self.start.origin.model_id, self.draft.cover.site, self.round, self.adapter)

    @property
    def adapter(self) -> str:
        return adapter_name(self.draft.cover.factors, self.draft.cover.examples)


class Sender:
    def __init__(
        self,
        client: Client,
        workspace: Workspace,
        model: str,
        latest: Callable[[], Latest],
        beside: Callable[[], object],
    ) -> None:
        """`beside` begins work for the cores and the downlink, which an upload leaves idle once it is coded."""
        self._client, self._workspace, self._model, self._latest = client, workspace, model, latest
        self._beside = beside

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
        verdict: Verdict,
        start: Unfolded,
        stamp: Stamp,
        metrics: Metrics,
        exact: bool,
        saved_as: str | None = None,
    ) -> Receipt:
        """`saved_as` is the digest of the adapter's files, if it came from a folder."""
        cover = replace(cover.with_verdict(verdict, EPSILON in metrics), heeded=stamp.heeded, format=Cover.NEWEST)
        with self._pushing(stamp), in_runs(useful_threads(start.layout)) as spread:
            draft = Draft(cover, records, start.layout, spread)
            offer = _Offer(draft, start, stamp, metrics, saved_as, verdict)
            try:
                return self._offer(offer, cover, records, exact)
            except Refused as refusal:
                if refusal.code == "duplicate":  # The round may be waiting for the upload that did count.
                    with contextlib.suppress(ExactMergeError):
                        self._latest()
                is_in_doubt = refusal.code not in UNJUDGED and self._may_have_left(offer)
                raise in_doubt(refusal) if is_in_doubt else refusal from None

    def layout_now(self, error: ExactMergeError) -> Layout:
        """For a push whose start could not be read. Raises its `error` if the token cannot ask."""
        try:
            latest = self._client.run(get_latest(self._client.transport, model := self._home(error)))
            with tempfile.TemporaryDirectory() as scratch:  # A folder without a pull may be a misspelt one.
                pieces = self._workspace.pieces if self._workspace.pieces.folder.is_dir() else Pieces(Path(scratch))
                return Unfolded.load(self._client, pieces, model, latest.version, latest.manifest).layout
        except Refused:
            raise error from None

    def receipt_despite(
        self, error: ExactMergeError, saved: Saved, pulled: Stamp | None, examples: int, earlier: Sequence[Pushed]
    ) -> Receipt:
        """Raises the error of a push only if no earlier push of the adapter has counted, and none can.

        `earlier` are those from this folder. They may be on their way, or be from before uploads had a `values_digest`.
        """
        start = saved.stamp or (None if error.code == "wrong_start" else pulled)
        named = {"round": start.version + 1, "model_id": start.model_id} if start else {}
        names = {"values": saved.values, "factors": saved.factors}
        run, transport = self._client.run, self._client.transport
        try:
            home = self._home(error)
            path = route("models", home, "receipts", examples=examples, **names, **named)
            found = run(transport.get(path, Found))
            model_id = run(get_latest(transport, home)).model_id if earlier else ""
        except Refused as answer:
            if earlier or error.code == "moved":
                raise in_doubt(Refused(str(error), answer.code)) from None
            raise error from None
        with disk_errors(self._workspace.folder, "this push"):
            if found.receipt and found.resend and home == self._model:
                return self._resend(found.receipt.round)
            for pushed in () if found.receipt else earlier:
                if pushed.model_id != model_id or home != self._model:  # It may even be another cluster's.
                    found = Found(unsure=True)
                elif receipt := self._outcome(pushed.round, pushed.adapter, error):
                    found = Found(receipt)
                    break
        receipt = receipt_despite(error, found, {each.version + 1 for each in (pulled, start) if each})
        if pulled is None or (receipt.model, receipt.round) != (self._model, pulled.version + 1):
            log.warning("this adapter was accepted into round %d before, and counts only there", receipt.round)
        return receipt

    def _home(self, error: ExactMergeError) -> str:
        """The model at which the token works. It also answers for those that the site has left."""
        return (self._client.whoami().model if error.code in ("moved", "wrong_start") else None) or self._model

    def _outcome(self, round: int, adapter: str, refusal: ExactMergeError, was_sent: bool = True) -> Receipt | None:
        """Of an earlier push, now that `refusal` stops this one. None if it was not accepted, and never will be."""
        try:
            receipt = self._client.run(find_receipt(self._client.transport, self._model, round, adapter))
        except Lost:
            return self._resend(round)
        except Refused as answer:
            if answer.code == "set_aside":
                raise
            if was_sent and (outcome := in_doubt(answer)) is not answer:
                raise outcome from None
            return None
        if receipt is None and was_sent and refusal.code != WITHDRAWN:
            message = f"{refusal}. An earlier push of this adapter has no receipt, and may yet count in round {round}"
            raise ExactMergeError(message, "unknown")
        return receipt

    def _offer(self, offer: _Offer, cover: Cover, records: Sequence[Factors | None], exact: bool) -> Receipt:
        start, outbox = offer.start, self._workspace.outbox

        def head_of(matrix: int) -> Head:
            return start.start_of(matrix, factors.start_rank if (factors := records[matrix]) else 0)

        now = self._client.run(get_latest(self._client.transport, self._model))
        now = withdrawing.settled(self._client, self._workspace, self._model, cover.site, now)
        self._workspace.remember(lambda history: history.saw_seal(now), offer.origin)
        if self._workspace.history(offer.origin).misses_seal(now) and offer.round > now.version:
            raise Unavailable(SEAL_LOST)
        if (objection := objection_to_plain(now, offer.metrics)) and not self._is_wanted_again(offer, now):
            return self._withhold(offer, now, Refused(objection, "not_private"), self._may_have_left(offer))
        # An earlier attempt may have counted, so it goes first even if the tolerance has changed since.
        if outbox.names(offer.round) and (kept := outbox.find(offer.draft.cover, exact)):
            try:
                return self._attempt(offer, kept, [outbox.read(offer.round, kept)], is_repeat=True)
            except Refused as refusal:
                if refusal.code not in RECODED:
                    raise
        tolerance, largest = (0.0, None) if exact else (now.upload_tolerance, now.max_update or math.inf)
        largest_updates = [largest * start.origin.update_scale(at) for at in range(len(records))] if largest else []
        try:
            self._check_start(offer, cover, records, now)
            header, buffers = offer.draft.code(head_of, tolerance, largest_updates)
        except Refused as refusal:
            if refusal.code == "not_found":
                raise _long_past(cover.version) from None
            return self._withhold(offer, now, refusal, outbox.has_adapter(offer.draft.cover))
        outbox.keep(start.origin.model_id, offer.round, header.name, buffers)
        try:
            return self._attempt(offer, header.name, buffers, self._was_sent(offer))
        except Refused as refusal:
            if refusal.code != "tolerance" or self._latest().upload_tolerance >= tolerance:
                raise
        del buffers
        return self._offer(offer, cover, records, exact)  # The admin lowered the tolerance while it was on its way.

    def _check_start(self, offer: _Offer, cover: Cover, records: Sequence[Factors | None], now: Latest) -> None:
        """The gateway asks for proof too, but only the site knows why there is none."""
        check_verdict(offer.verdict, cover.site, cover.vouched)
        dropped.check(self._workspace.folder, offer.verdict.training)
        for withdrawn in (now.withdrawn, self._workspace.history(offer.origin).withdrawn.get(cover.site)):
            check_not_withdrawn(cover, now.heeded, withdrawn)
        is_late = not now.open or now.version > cover.version  # The cluster says so, and no option would help.
        if not (cover.verified or cover.vouched or now.allow_unverified or is_late):
            # The refusal offers --assume-start, so it must not hide a fault that this would let through.
            check_records(records, offer.start, False, now.max_update or math.inf)
            raise lack_of_proof(self._model, offer.verdict.reason)

    def _is_wanted_again(self, offer: _Offer, now: Latest) -> bool:
        """Whether the cluster has accepted this very adapter, and lost it. Sending it again tells nothing new."""
        if now.resend:
            try:
                self._client.run(find_receipt(self._client.transport, self._model, offer.round, offer.adapter))
            except (Lost, Refused) as answer:
                return isinstance(answer, Lost)
        return False

    def _withhold(self, offer: _Offer, now: Latest, refusal: Refused, was_sent: bool) -> Receipt:
        """Nothing is sent, and a repeat still learns what became of the earlier push."""
        may_have_counted = was_sent or (now.receipt and now.receipt.round >= offer.round)
        if may_have_counted and (receipt := self._outcome(offer.round, offer.adapter, refusal, was_sent)):
            return receipt
        raise refusal

    def _was_sent(self, offer: _Offer) -> bool:
        pushed = offer.pushed
        return pushed.site in self._workspace.pushes.senders_of(pushed.factors, pushed.model_id)

    def _may_have_left(self, offer: _Offer) -> bool:
        """Early releases noted an upload only by keeping it."""
        return self._was_sent(offer) or self._workspace.outbox.find(offer.draft.cover, exact=False) is not None

    def _attempt(self, offer: _Offer, name: str, buffers: Sequence[Buffer], is_repeat: bool) -> Receipt:
        workspace, cover, round = self._workspace, offer.draft.cover, offer.round
        try:
            workspace.pushes.add(offer.pushed, cover.vouched)
            self._beside()
            names = offer.adapter, adapter_name(cover.values, cover.examples)
            receipt = send_pack(self._client, self._model, round, name, buffers, is_repeat, offer.metrics, *names)
        except Lost:
            workspace.outbox.discard(round, name)
            receipt = self._resend(round)
        except Refused as refusal:
            if not is_repeat or refusal.code in RECODED:
                workspace.outbox.discard(round, name)
            workspace.pushes.note_refusal(offer.pushed, refusal.code, is_repeat)
            raise
        if receipt.upload != name:  # The same adapter is accepted already, in another coding.
            workspace.outbox.discard(round, name)
        accepted, witness = Accepted(receipt, offer.metrics), self._client.transport.witness
        workspace.remember(
            lambda history: replace(history.saw(cover.version).with_receipt(accepted), witness=witness), offer.origin
        )
        return receipt

    def _resend(self, round: int) -> Receipt:
        """The site's accepted upload, which the cluster has lost."""
        latest = self._client.run(get_latest(self._client.transport, self._model))
        if (receipt := latest.receipt) is None or receipt.round != round:
            raise Unavailable(f"this site's upload for round {round} changed during the push; try again", Lost.code)
        try:
            return send_again(self._client, self._workspace.outbox, self._model, latest, receipt)
        except (Damaged, Unjudged, Withdrawn) as error:
            raise Unavailable(
                f"this adapter is accepted into round {round}, but the cluster can reach no copy of that upload, and "
                f"{error}. Run `exactmerge wait` in the folder that first pushed it, or ask the admin to drop it",
                Lost.code,
            ) from None

    def _published(self, number: int, manifest: str) -> Unfolded:
        return Unfolded.load(self._client, self._workspace.pieces, self._model, number, manifest)
