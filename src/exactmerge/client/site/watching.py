"""Learns of a model's newest version, and acts on what else the cluster says with it."""

import asyncio
import contextlib
import logging
import math
import time
from dataclasses import dataclass, field

from msgspec.structs import replace

from exactmerge.client.files import disk_errors
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.versions import get_latest, get_version, wait_for_version
from exactmerge.client.site.history import History
from exactmerge.client.site.notes import Teller
from exactmerge.client.site.sending import send_pack
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace
from exactmerge.client.units import seconds
from exactmerge.errors import Damaged, ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest

log = logging.getLogger(__name__)

PAUSE_S = 1.0
LATE_S = 2.0  # by which the answer to the last poll may miss a timeout


@dataclass
class Heard:
    """What a site has been told already."""

    teller: Teller = field(default_factory=Teller)
    unsendable: str | None = None  # an upload that the cluster asks for, and the outbox has lost


class Watcher:
    def __init__(self, client: Client, workspace: Workspace, model: str, heard: Heard) -> None:
        self._client, self._workspace, self._model, self._heard = client, workspace, model, heard

    def latest(self) -> Latest:
        with disk_errors(self._workspace.folder, "this site"):
            latest = self._client.run(get_latest(self._client.transport, self._model))
            self._workspace.create()
            origin = self._published(latest.version, latest.manifest).published.manifest.origin
            history = self._workspace.history()
            if history.origin != origin:
                if history.origin is not None:
                    log.warning("%s was used for another model or cluster; starting afresh", self._workspace.folder)
                fresh = History(origin=origin, reused=history.origin is not None)
                self._workspace.remember(lambda old: old if old.origin == origin else fresh)
            elif latest.version < (history.seen or 0):
                # `seen` is sent only now that the model is known to be the one that it was seen of.
                latest = self._client.run(get_latest(self._client.transport, self._model, history.seen))
            elif history.seen_manifest and history.seen in latest.kept and history.seen != latest.version:
                self._say_if_made_anew(history.seen, history.seen_manifest, latest)
            return self._heed(latest)

    def _say_if_made_anew(self, seen: int, manifest: str, latest: Latest) -> None:
        """The site may go on, since the newest version has a number that is new to it."""
        now: str | None = manifest
        if seen == latest.version - 1:
            now = self._published(latest.version, latest.manifest).published.manifest.parent
        else:
            with contextlib.suppress(Refused):  # It has just expired.
                now = self._client.run(get_version(self._client.transport, self._model, seen)).digest
        if now != manifest:
            log.warning(
                "the cluster was restored to an earlier state: version %d does not build on the version %d that this "
                "site saw, and uploads that it accepted before the restore may not be in it",
                latest.version,
                seen,
            )

    def _heed(self, latest: Latest) -> Latest:
        nodes = self._client.transport.nodes
        named = (*nodes.urls, *sorted(nodes.spares)) if nodes.spares else ()
        self._workspace.remember(lambda history: replace(history.saw(latest.version, latest.manifest), nodes=named))
        self._workspace.outbox.discard_published(latest.version)
        self._heard.teller.tell(latest)
        if latest.resend and latest.receipt and latest.receipt.upload != self._heard.unsendable:
            round, name = latest.receipt.round, latest.receipt.upload
            log.warning("the cluster has lost this site's upload for round %d; sending it again", round)
            try:
                kept = self._workspace.outbox.read(round, name)
                send_pack(self._client, self._model, round, name, [kept], tried_before=True)
            except ExactMergeError as error:
                if isinstance(error, Damaged):
                    self._heard.unsendable = name
                log.warning("that failed: %s. Push the same adapter again, or ask an admin to drop it", error)
        return latest

    def wait(self, after: int | None, timeout: float | str | None) -> Latest:
        deadline = time.monotonic() + (math.inf if timeout is None else seconds(timeout))
        latest = self.latest()
        if after is None:
            pulled = self._workspace.history().last_pulled
            after = max(-1 if pulled is None else pulled, latest.receipt.round - 1 if latest.receipt else -1)
        while latest.version <= after:
            if latest.resend:  # The cluster answers at once for as long as it misses the upload.
                time.sleep(max(0.0, min(PAUSE_S, deadline - time.monotonic())))
            left_s = deadline - time.monotonic()
            if left_s <= 0:
                cause = f"round {latest.version + 1} is waiting for {latest.waiting_for}"
                raise Unavailable(f"version {after + 1} was not published in the time given: {cause}", "timeout")
            poll = wait_for_version(
                self._client.transport, self._model, after, latest.version, left_s, self._heard.teller.has_news
            )
            try:
                latest = self._client.run(asyncio.wait_for(poll, None if timeout is None else left_s + LATE_S))
            except TimeoutError:
                continue
            except Unavailable as error:  # The cluster has answered once, so this is an outage and not a wrong URL.
                log.warning("%s; still waiting", error)
                time.sleep(min(PAUSE_S, left_s))
                continue
            with disk_errors(self._workspace.folder, "this site"):
                self._heed(latest)
        return latest

    def _published(self, number: int, manifest: str) -> Unfolded:
        return Unfolded.load(self._client, self._workspace.pieces, self._model, number, manifest)
