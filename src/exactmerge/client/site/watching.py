"""Learns of a model's newest version, and acts on what else the cluster says with it."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from exactmerge.client.files import disk_errors
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import route
from exactmerge.client.http.versions import get_latest, get_version, wait_for_version
from exactmerge.client.site.history import SEAL_LOST, Accepted, History
from exactmerge.client.site.notes import Teller
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.push import withdrawing
from exactmerge.client.site.push.basis import Unjudged, Withdrawn
from exactmerge.client.site.push.sending import send_again
from exactmerge.client.site.workspace import Workspace
from exactmerge.client.units import seconds
from exactmerge.errors import Damaged, ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest, UploadState
from exactmerge.formats.manifest import Manifest, Receipt
from exactmerge.formats.withdrawal import Withdrawing

log = logging.getLogger(__name__)

LOST = "the cluster no longer has the upload that it accepted from this site for round {}"
# An admin can lift any other refusal of a confirmed upload, such as a pause or a cap, for as long as its round is open.
FINAL = ("withdrawn", "set_aside", "round_closed", "duplicate", "wrong_start", "upgrade")
OFFER_AGAIN_S = 60.0
PAUSE_S = 1.0
LATE_S = 2.0  # by which the answer to the last poll may miss a timeout


@dataclass
class Heard:
    """What a site has been told already."""

    teller: Teller = field(default_factory=Teller)
    unsendable: tuple[str, type] | None = None  # an upload that the cluster asks for, and why it could not be sent
    of_lost_seal: bool = False
    refused: tuple[object, float] = (None, 0.0)  # a lost upload and the pause that it met, and when to offer it again


def has_turn(latest: Latest) -> bool:
    """Whether the site is to train from this version. Without a sample or a pause, it always is."""
    return latest.drawn and (latest.open or not latest.sampled) and not latest.paused


def _state(latest: Latest) -> object:
    return latest.manifest, latest.drawn, latest.paused, latest.receipt, latest.sealed, latest.heeded, latest.open


def _sit_out(error: Unavailable, deadline: float) -> None:
    log.warning("%s; still waiting", error)
    time.sleep(max(0.0, min(PAUSE_S, deadline - time.monotonic())))


class Watcher:
    def __init__(self, client: Client, workspace: Workspace, model: str, site: str, heard: Heard) -> None:
        self._client, self._workspace, self._model, self._heard = client, workspace, model, heard
        self._site = site

    def latest(self) -> Latest:
        return self._take_in(self._ask())

    def _ask(self, seen: int | None = None) -> Latest:
        return self._client.run(get_latest(self._client.transport, self._model, seen))

    def _take_in(self, latest: Latest) -> Latest:
        """Every answer goes through here. It gives way to a later one if its version has expired, or is too old."""
        with disk_errors(self._workspace.folder, "this site"):
            self._workspace.create()
            held = None  # the receipt that the folder is known to have had before `latest` was asked for
            while True:
                # First, since a folder that is `behind` may have the only note of a withdrawal.
                latest = withdrawing.settled(self._client, self._workspace, self._model, self._site, latest)
                try:
                    version = self._published(latest.version, latest.manifest)
                except Refused as refusal:
                    if refusal.code != "not_found" or (newer := self._ask()).manifest == latest.manifest:
                        raise
                    latest = newer
                    continue
                manifest, model_id = version.published.manifest, version.origin.model_id
                self._workspace.turn_to(manifest.origin, model_id)
                history = self._workspace.history(manifest.origin)
                withdrawn = history.withdrawn.get(self._site)
                if withdrawn is not None and (latest.withdrawn is None or latest.withdrawn < withdrawn):
                    withdrawing.declare(self._client, self._model, Withdrawing(version=withdrawn))
                    log.warning(withdrawing.TOLD)
                    latest = self._ask()
                    continue
                accepted = history.accepted.get(self._site)
                may_be_older = accepted and accepted != held and accepted.is_forgotten_in(latest)
                if latest.version >= (history.seen or 0) and not may_be_older:
                    break
                # Only now is the model known to be the one that it was seen of.
                held, latest = accepted, self._ask(history.seen)
            if self._was_undone(history, manifest, latest):  # The site may go on, since this number is new to it.
                log.warning(
                    "the cluster was restored to an earlier state: version %d does not build on the version %d that "
                    "this site saw, and uploads that it accepted before the restore may not be in it",
                    latest.version,
                    history.seen,
                )
            self._remember(latest, manifest.origin)
            self._workspace.outbox.discard_published(model_id, latest.version)
            self._heard.teller.tell(latest)
            if history.misses_seal(latest) and (latest.resend or (accepted and accepted.is_forgotten_in(latest))):
                if not self._heard.of_lost_seal:
                    log.warning("the cluster no longer has this site's upload, which is kept back: %s", SEAL_LOST)
                self._heard.of_lost_seal = True
                return latest
            if latest.resend and latest.receipt:
                self._resend(latest, latest.receipt)
            if accepted and accepted.is_forgotten_in(latest):
                return self.latest() if self._push_again(accepted, latest, manifest.origin) else latest
            if accepted and latest.set_aside:  # A restore must not bring it back.
                self._give_up(accepted, manifest.origin)
            elif accepted and latest.restored_at and latest.receipt and latest.receipt.round > accepted.receipt.round:
                self._look_up(accepted, manifest.origin)
            return latest

    def _look_up(self, accepted: Accepted, origin: str) -> None:
        """The site's last receipt is from another folder, and may be of a history that lacks this upload."""
        path = route("models", self._model, "rounds", accepted.receipt.round, "uploads", accepted.receipt.upload)
        try:
            self._client.run(self._client.transport.get(path, UploadState))
        except Refused as refusal:
            log.warning("%s, and it will not count: %s", LOST.format(accepted.receipt.round), refusal)
        except ExactMergeError as error:
            if error.code != "forgotten":
                raise
        else:
            return
        self._give_up(accepted, origin)

    def _push_again(self, accepted: Accepted, latest: Latest, origin: str) -> bool:
        """Whether the upload counts once more. After an outage, the next call tries again."""
        round, name = accepted.receipt.round, accepted.receipt.upload
        lost = LOST.format(round)
        if round <= latest.version and round < latest.receipts_from:
            log.warning(
                "a site of this name was erased, so nothing tells whether its upload counted in round %d", round
            )
            self._give_up(accepted, origin)
            return False
        under, until = self._heard.refused
        if under == (name, latest.paused) and time.monotonic() < until and latest.version < round:
            return False
        try:
            if round < latest.receipts_from:
                raise Refused("a site of this name was erased", "set_aside")
            if latest.version >= round:
                raise Refused("the cluster was restored, and has published that round without it", "round_closed")
            send_again(self._client, self._workspace.outbox, self._model, latest, accepted.receipt, accepted.metrics)
        except Unjudged as error:
            self._tell_unsendable(f"{lost}, and it is kept back: {error}", name, error)
            return False
        except (Refused, Damaged) as error:
            if not (isinstance(error, Withdrawn | Damaged) or error.code in FINAL):
                self._heard.refused = (name, latest.paused), time.monotonic() + OFFER_AGAIN_S
                self._tell_unsendable(f"{lost}, and it is kept until the cluster takes it: {error}", name, error)
                return False
            log.warning("%s, and it will not count: %s", lost, error)
            self._give_up(accepted, origin)
            return False
        log.warning("%s, as after a restore. It has been sent again, and counts", lost)
        return True

    def _give_up(self, accepted: Accepted, origin: str) -> None:
        self._workspace.remember(lambda history: history.without_receipt(accepted), origin)

    def _was_undone(self, history: History, newest: Manifest, latest: Latest) -> bool:
        """Whether the version that the site last saw is not among those that the newest builds on."""
        if history.seen is None or history.seen_manifest is None or history.seen == latest.version:
            return False
        if history.seen == latest.version - 1:
            return newest.parent != history.seen_manifest
        if history.seen in latest.kept:
            with contextlib.suppress(Refused, Unavailable):  # It has just expired, or is lost. No round needs it.
                kept = self._client.run(get_version(self._client.transport, self._model, history.seen))
                return kept.digest != history.seen_manifest
        return tuple(fork for fork in latest.forks if fork[0] < history.seen) != history.seen_forks

    def _remember(self, latest: Latest, origin: str) -> None:
        nodes = self._client.transport.nodes
        named = (*nodes.urls, *sorted(nodes.spares)) if nodes.spares else ()

        def seeing(history: History) -> History:
            if history.seen != latest.version:
                history = replace(history, witness=self._client.transport.witness)
            replaced = history.replaced_ledgers.union(latest.replaced_ledgers)
            history = replace(
                history.saw_seal(latest).saw(latest.version, latest.manifest),
                model=(self._model, latest.model_id),
                nodes=named,
                replaced_ledgers=replaced,
            )
            return replace(history, seen_forks=latest.forks) if history.seen == latest.version else history

        self._workspace.remember(seeing, origin)

    def _resend(self, latest: Latest, receipt: Receipt) -> None:
        lost = f"the cluster has lost this site's upload for round {receipt.round}"
        try:
            send_again(self._client, self._workspace.outbox, self._model, latest, receipt)
        except (Unjudged, Withdrawn) as error:
            advice = "The round waits for it until an admin runs `round drop`"
            self._tell_unsendable(f"{lost}, and it is kept back: {error}. {advice}", receipt.upload, error)
        except ExactMergeError as error:
            advice = "Push the same adapter again, or ask an admin to drop it"
            self._tell_unsendable(f"{lost}, and sending it again failed: {error}. {advice}", receipt.upload, error)
        else:
            log.warning("%s. It has been sent again", lost)

    def _tell_unsendable(self, message: str, upload: str, cause: Exception) -> None:
        if self._heard.unsendable != (upload, type(cause)):
            log.warning("%s", message)
        self._heard.unsendable = upload, type(cause)

    def wait(
        self, after: int | None, timeout: float | str | None, is_wanted: Callable[[Latest], bool] | None = None
    ) -> Latest:
        deadline = time.monotonic() + (math.inf if timeout is None else seconds(timeout))
        latest = self._first_answer(deadline)
        given, history = after, self._workspace.history()
        after = history.last_taken(latest, bool(is_wanted)) if given is None else given

        def is_news(answer: Latest) -> bool:
            return _state(answer) != _state(latest) or self._heard.teller.has_news(answer)

        while latest.version <= after or (is_wanted and (latest.ended or not is_wanted(latest))):
            if latest.ended:
                raise Refused(
                    f"the programme has ended; `pull --version {latest.version}` fetches its last version",
                    "ended",
                )
            if latest.version > after and not latest.paused:
                log.info("round %d goes on without this site; waiting for its turn", latest.version + 1)
            if latest.resend:  # The cluster answers at once for as long as it misses the upload.
                time.sleep(max(0.0, min(PAUSE_S, deadline - time.monotonic())))
            left_s = deadline - time.monotonic()
            if left_s <= 0:
                cause = f"round {latest.version + 1} is waiting for {latest.waiting_for}"
                lack = "the pause did not end" if latest.paused else "no round drew this site"
                lack = lack if latest.version > after else f"version {after + 1} was not published"
                raise Unavailable(f"{lack} in the time given: {cause}", "timeout")
            known = max(after, latest.version)
            poll = wait_for_version(self._client.transport, self._model, known, latest.version, left_s, is_news)
            try:
                answer = self._client.run(asyncio.wait_for(poll, None if timeout is None else left_s + LATE_S))
                latest = self._take_in(answer)
                if given is None:  # A withdrawal may have made the site's work on this version void.
                    after = min(after, history.last_taken(latest, bool(is_wanted)))
            except TimeoutError:
                continue
            except Unavailable as error:  # The cluster has answered once, so this is an outage and not a wrong URL.
                _sit_out(error, deadline)
        return latest

    def _first_answer(self, deadline: float) -> Latest:
        """In a folder that has never reached a cluster, silence more likely means a wrong URL than an outage."""
        while True:
            try:
                return self.latest()
            except Unavailable as error:
                with disk_errors(self._workspace.folder, "this site"):
                    is_new = self._workspace.history().origin is None
                if is_new or error.code == "behind" or time.monotonic() >= deadline:
                    raise
                _sit_out(error, deadline)

    def _published(self, number: int, manifest: str) -> Unfolded:
        return Unfolded.load(self._client, self._workspace.pieces, self._model, number, manifest)
