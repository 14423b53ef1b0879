"""A site's side of a round: pull a version, push what was trained from it, and wait for the next."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.adapter import read_adapter, weights_path
from exactmerge.checkpoints.config import check_saved_config
from exactmerge.checkpoints.model_card import check_loaded_base
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.tokenizer import check_tokenizer
from exactmerge.client.files import disk_errors
from exactmerge.client.http.addresses import Urls
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import PATIENCE_S, route
from exactmerge.client.http.uploading import send_upload
from exactmerge.client.http.versions import get_latest, get_version, wait_for_version
from exactmerge.client.site.changes import Changes, Each
from exactmerge.client.site.folding import Folding, Scaling
from exactmerge.client.site.history import History, Sent
from exactmerge.client.site.notes import Teller, checked_metrics, warn_unless_private
from exactmerge.client.site.pulling import Output, Pull, load_origin, load_version
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace
from exactmerge.client.units import seconds, whole_number
from exactmerge.client.workers import jobs_at_once
from exactmerge.codec.upload import Draft
from exactmerge.errors import Damaged, ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.names import named_in
from exactmerge.formats.pack import Buffer
from exactmerge.formats.review import Metrics, Refusal, Setting
from exactmerge.formats.upload import Cover, adapter_name

log = logging.getLogger(__name__)

T = TypeVar("T")
PAUSE_S = 1.0
LATE_S = 2.0  # by which the answer to the last poll may miss a timeout


@dataclass(frozen=True)
class Start:
    """What a pull leaves to train from. The next pull changes what the two folders hold."""

    version: int
    base: Path
    adapter: Path | None  # None at rank 0, where the site makes a fresh adapter
    stamp: Stamp
    downloaded_bytes: int = 0


def _long_past(version: int) -> ExactMergeError:
    """Not a refusal: the adapter may be one that counted in its day."""
    message = f"version {version}, where this adapter started, is long past; pull and train again"
    return ExactMergeError(message, "forgotten")


class Site(Client):
    """One site of one model, both named by the token. `folder` is its workspace."""

    def __init__(
        self,
        url: Urls,
        token: str,
        folder: str | Path = "work",
        *,
        ca: str | Path | None = None,
        patience_s: float = PATIENCE_S,
        progress: bool | None = None,
    ) -> None:
        super().__init__(url, token, ca=ca, patience_s=patience_s, progress=progress)
        self._names = named_in(token.strip())
        self.workspace = Workspace(folder)
        self._unsendable: str | None = None
        self._teller = Teller()
        with contextlib.suppress(OSError):  # The first call says what is wrong with the folder.
            self.transport.nodes.learn(list(self.workspace.history().nodes))

    @property
    def model(self) -> str:
        return self._named(0)

    @property
    def name(self) -> str:
        return self._named(1)

    def _named(self, part: int) -> str:
        if self._names is None:
            raise Refused("this needs a site's token, as `exactmerge site add` prints it", "unauthorized")
        return self._names[part]

    def latest(self) -> Latest:
        """The newest version, the state of the round after it, and this site's last receipt."""
        with disk_errors(self.workspace.folder, "this site"):
            latest = self.run(get_latest(self.transport, self.model))
            self.workspace.create()
            origin = self._published(latest.version, latest.manifest).published.manifest.origin
            history = self.workspace.history()
            if history.origin != origin:
                if history.origin is not None:
                    log.warning("%s was used for another model or cluster; starting afresh", self.workspace.folder)
                fresh = History(origin=origin, reused=history.origin is not None)
                self.workspace.remember(lambda old: old if old.origin == origin else fresh)
            elif latest.version < (history.seen or 0):
                # `seen` is sent only now that the model is known to be the one that it was seen of.
                latest = self.run(get_latest(self.transport, self.model, history.seen))
            elif history.seen_manifest and history.seen in latest.kept and history.seen != latest.version:
                self._say_if_made_anew(history.seen, history.seen_manifest, latest)
            return self._heed(latest)

    def settings(self) -> dict[str, Setting]:
        """What the admin has set for all sites, such as the learning rate."""
        return self.latest().settings

    def refusals(self) -> list[Refusal]:
        """This site's last few refused uploads, newest first."""
        return self.run(self.transport.get(route("models", self.model, "refusals"), list[Refusal]))

    def wait(self, after: int | None = None, timeout: float | str | None = None) -> int:
        """The number of the newest version, once it is above `after`: by default the last one pulled or pushed from.

        It waits through outages of the cluster, and raises Unavailable after `timeout` seconds.
        """
        return self._wait(after, timeout).version

    def pull(
        self,
        rank: int = 16,
        alpha: float | None = None,
        rslora: bool = False,
        targets: Sequence[str] | None = None,
        *,
        wait: bool = False,
        timeout: float | str | None = None,
    ) -> Start:
        """Make `base` and `adapter` in the workspace hold the newest version, ready to train at this rank."""
        rank = whole_number(rank, "the rank", 0)
        scaling = Scaling(alpha, bool(rslora))
        scaling.check(rank)

        def fold(version: Unfolded, kept: Sequence[int]) -> Start:
            stamp = version.stamp(rank, targets)
            with self.workspace.new_start(stamp) as folder:
                folding = Folding(folder, self.workspace.base, version.layout, stamp, scaling)
                downloaded_bytes = self._update(version, kept, folding)
                folding.finish()
                self.workspace.earlier.note(version, stamp)
            adapter = self.workspace.adapter if rank else None
            return Start(version.version, self.workspace.base, adapter, stamp, downloaded_bytes)

        return self._take(fold, wait, timeout)

    def fetch(
        self,
        *,
        wait: bool = False,
        timeout: float | str | None = None,
        since: Unfolded | None = None,
        each: Each | None = None,
    ) -> Unfolded:
        """Like `pull`, for a trainer that loads the pieces itself: it folds nothing and writes no folders.

        `each` gets every matrix as soon as it has arrived, with its change from the version `since`.
        """
        held = [since]

        def update(version: Unfolded, kept: Sequence[int]) -> Unfolded:
            # A second try follows one that handed on some matrices of another version.
            earlier = held.pop() if held else None
            self._update(version, kept, Changes(version, earlier, each) if each else None)
            return version

        return self._take(update, wait, timeout)

    def push(
        self,
        adapter: str | Path,
        examples: int,
        start: Start | None = None,
        *,
        assume_start: bool = False,
        metrics: Mapping[str, float] | None = None,
        exact: bool = False,
    ) -> Receipt:
        """Upload a folder that PEFT saved, trained from `start`: by default the workspace's last pull.

        `assume_start` vouches for that where the adapter has no stamp, and for an adapter that did not move.
        With `exact` the update is never rounded, whatever the model's `upload_tolerance`.
        """
        examples, metrics = whole_number(examples, "examples", 1), checked_metrics(metrics)
        folder = Path(adapter).expanduser()
        stamp = start.stamp if start else self.workspace.stamp()
        if stamp is None:
            raise Refused(
                f"nothing has been pulled into {self.workspace.folder}, so there is no start to push from; "
                "name the folder that the pull used",
                "wrong_start",
            )
        version = self._started_from(stamp)
        learnt, folded = version.published.manifest.learnt, functools.partial(version.folded, stamp=stamp)
        read = read_adapter(folder, version.layout, stamp, folded, version.tensor, assume_start, learnt, version.head)
        check_tokenizer(folder, self.workspace.base)
        check_saved_config(folder, self.workspace.base)
        if not assume_start:
            check_loaded_base(folder, self.workspace.base, version.layout, learnt, folded)
        if not (read.stamped or assume_start):
            self.workspace.history().check_saved_at(weights_path(folder).stat().st_mtime_ns, stamp.version)
        cover = Cover(self.name, stamp.version, stamp.manifest, examples, read.stamped, assume_start)
        return self._send(cover, read.records, version, stamp, metrics, exact)

    def push_factors(
        self,
        records: Sequence[Factors | None],
        examples: int,
        stamp: Stamp,
        *,
        assume_start: bool = False,
        metrics: Mapping[str, float] | None = None,
        exact: bool = False,
    ) -> Receipt:
        """Upload factors from memory: one entry for each matrix of the model, None where it was not trained."""
        cover = Cover(
            self.name, stamp.version, stamp.manifest, whole_number(examples, "examples", 1), True, assume_start
        )
        return self._send(cover, records, self._started_from(stamp), stamp, checked_metrics(metrics), exact)

    def _published(self, number: int, manifest: str) -> Unfolded:
        pieces = self.workspace.pieces
        version = self.run(load_version(self.transport, pieces, self.model, number, manifest))
        return Unfolded(self, pieces, self.run(load_origin(self.transport, pieces, version)), version)

    @contextlib.contextmanager
    def _pushing(self, stamp: Stamp) -> Iterator[None]:
        """Once a round is over the outbox forgets its uploads, and only the cluster can tell whether one counted."""
        with disk_errors(self.workspace.folder, "this push"):
            try:
                yield
            except Refused as refusal:
                if refusal.code != "unauthorized" or (self.workspace.history().seen or 0) <= stamp.version:
                    raise
                message = f"{refusal}. This adapter's round is over, and an earlier push of it may have counted"
                raise ExactMergeError(message, "unknown") from None

    def _started_from(self, stamp: Stamp) -> Unfolded:
        with self._pushing(stamp):
            self.workspace.create()
            try:
                version = self._published(stamp.version, stamp.manifest)
                if version.origin.model == self.model:
                    return version
            except Refused as refusal:
                if refusal.code != "not_found":
                    raise
                latest = self.latest()
                ours = self._published(latest.version, latest.manifest).origin.model_id == stamp.model_id
                if ours and stamp.version < latest.version and stamp.version not in latest.kept:
                    raise _long_past(stamp.version) from None
        raise Refused(
            f"the start was pulled from another model or cluster than this token's model, {self.model}", "wrong_start"
        )

    def _send(
        self,
        cover: Cover,
        records: Sequence[Factors | None],
        start: Unfolded,
        stamp: Stamp,
        metrics: Metrics,
        exact: bool,
    ) -> Receipt:
        round, outbox = cover.version + 1, self.workspace.outbox

        def send(name: str, buffers: Sequence[Buffer], tried_before: bool) -> Receipt:
            sent = Sent(draft.cover.factors, cover.site)
            is_new = sent not in self.workspace.history().sent
            try:
                self.workspace.remember(lambda history: history.sending(sent, cover.vouched))
                receipt = self._send_pack(round, name, buffers, tried_before, metrics, adapter)
            except Refused as refusal:
                outbox.discard(round, name)
                if is_new:
                    self.workspace.remember(lambda history: history.without(sent))
                if refusal.code == "duplicate":  # The round may be waiting for the upload that did count.
                    with contextlib.suppress(ExactMergeError):
                        self.latest()
                raise
            if receipt.upload != name:  # The same adapter is accepted already, in another coding.
                outbox.discard(round, name)
            self.workspace.remember(lambda history: history.saw(cover.version))
            return receipt

        with self._pushing(stamp), ThreadPoolExecutor(jobs_at_once(1), "code") as pool:
            draft = Draft(cover, records, start.layout, pool.map)
            adapter = adapter_name(draft.cover.factors, cover.examples)
            # An earlier attempt may have counted, so it goes first even if the tolerance has changed since.
            if kept := outbox.find(draft.cover, exact):
                try:
                    return send(kept, [outbox.read(round, kept)], tried_before=True)
                except Refused as refusal:
                    if refusal.code not in ("tolerance", "upgrade"):
                        raise
            now = self.run(get_latest(self.transport, self.model))
            warn_unless_private(now, metrics)
            tolerance, largest_updates = 0.0, []
            if not exact:
                tolerance, largest = now.upload_tolerance, now.max_update or math.inf
                largest_updates = [largest * start.origin.update_scale(matrix) for matrix in range(len(records))]
            try:
                header, buffers = draft.code(start.head, tolerance, largest_updates)
                self.workspace.earlier.note(start, stamp)
                self.workspace.earlier.check(records, start, stamp, cover.vouched)
            except Refused as refusal:
                raise _long_past(cover.version) if refusal.code == "not_found" else refusal from None
            tried_before = outbox.has(round, header.name)
            outbox.keep(round, header.name, buffers)
            return send(header.name, buffers, tried_before)

    def _send_pack(
        self,
        round: int,
        name: str,
        buffers: Sequence[Buffer],
        tried_before: bool,
        metrics: Metrics | None = None,
        adapter: str = "",
    ) -> Receipt:
        with self.progress_bar("upload", sum(map(len, buffers))) as bar:
            return self.run(
                send_upload(
                    self.transport,
                    self.model,
                    round,
                    name,
                    buffers,
                    tried_before=tried_before,
                    progress=bar,
                    metrics=metrics,
                    adapter=adapter,
                )
            )

    def _say_if_made_anew(self, seen: int, manifest: str, latest: Latest) -> None:
        """The site may go on, since the newest version has a number that is new to it."""
        now: str | None = manifest
        if seen == latest.version - 1:
            now = self._published(latest.version, latest.manifest).published.manifest.parent
        else:
            with contextlib.suppress(Refused):  # It has just expired.
                now = self.run(get_version(self.transport, self.model, seen)).digest
        if now != manifest:
            log.warning(
                "the cluster was restored to an earlier state: version %d does not build on the version %d that this "
                "site saw, and uploads that it accepted before the restore may not be in it",
                latest.version,
                seen,
            )

    def _heed(self, latest: Latest) -> Latest:
        nodes = self.transport.nodes
        named = (*nodes.urls, *sorted(nodes.spares)) if nodes.spares else ()
        self.workspace.remember(lambda history: replace(history.saw(latest.version, latest.manifest), nodes=named))
        self.workspace.outbox.discard_published(latest.version)
        self._teller.tell(latest)
        if latest.resend and latest.receipt and latest.receipt.upload != self._unsendable:
            round, name = latest.receipt.round, latest.receipt.upload
            log.warning("the cluster has lost this site's upload for round %d; sending it again", round)
            try:
                self._send_pack(round, name, [self.workspace.outbox.read(round, name)], tried_before=True)
            except ExactMergeError as error:
                if isinstance(error, Damaged):
                    self._unsendable = name
                log.warning("that failed: %s. Push the same adapter again, or ask an admin to drop it", error)
        return latest

    def _wait(self, after: int | None, timeout: float | str | None) -> Latest:
        deadline = time.monotonic() + (math.inf if timeout is None else seconds(timeout))
        latest = self.latest()
        if after is None:
            pulled = self.workspace.history().last_pulled
            after = max(-1 if pulled is None else pulled, latest.receipt.round - 1 if latest.receipt else -1)
        while latest.version <= after:
            if latest.resend:  # The cluster answers at once for as long as it misses the upload.
                time.sleep(max(0.0, min(PAUSE_S, deadline - time.monotonic())))
            left_s = deadline - time.monotonic()
            if left_s <= 0:
                cause = f"round {latest.version + 1} is waiting for {latest.waiting_for}"
                raise Unavailable(f"version {after + 1} was not published in the time given: {cause}", "timeout")
            poll = wait_for_version(self.transport, self.model, after, latest.version, left_s, self._teller.has_news)
            try:
                latest = self.run(asyncio.wait_for(poll, None if timeout is None else left_s + LATE_S))
            except TimeoutError:
                continue
            except Unavailable as error:  # The cluster has answered once, so this is an outage and not a wrong URL.
                log.warning("%s; still waiting", error)
                time.sleep(min(PAUSE_S, left_s))
                continue
            with disk_errors(self.workspace.folder, "this site"):
                self._heed(latest)
        return latest

    def _take(self, use: Callable[[Unfolded, Sequence[int]], T], wait: bool, timeout: float | str | None) -> T:
        latest = self._wait(None, timeout) if wait else self.latest()
        with disk_errors(self.workspace.folder, "this pull"), self.workspace.pulling():
            if latest.version < (self.workspace.history().seen or 0):  # Another pull went first.
                latest = self.latest()
            while True:
                try:
                    result = use(self._published(latest.version, latest.manifest), latest.kept)
                except Refused as refusal:
                    # A version can expire during a slow pull. What has arrived still serves the next try.
                    if refusal.code != "not_found" or (newer := self.latest()).kept == latest.kept:
                        raise
                    latest = newer
                else:
                    self.workspace.note_pull(latest.version)
                    return result

    def _update(self, version: Unfolded, kept: Sequence[int], output: Output | None) -> int:
        pull = Pull(self.transport, self.workspace.pieces, version.origin, version.published, output)
        self.run(pull.run(kept, self.progress_bar))
        pull.tidy()
        return pull.downloaded_bytes
