"""A site's side of a round: pull a version, push what was trained from it, and wait for the next."""

import contextlib
import logging
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from msgspec.structs import replace

from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.own_code import naming_steps, refuse_unasked_code
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.files import disk_errors
from exactmerge.client.http.addresses import Urls
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import PATIENCE_S, route
from exactmerge.client.http.versions import get_latest, get_version, which_version
from exactmerge.client.site import scoring
from exactmerge.client.site.carrying import Carrier, checked_folder
from exactmerge.client.site.fates import Fate, Work, decide
from exactmerge.client.site.notes import checked_metrics, warn_of_new_code
from exactmerge.client.site.privacy_markers import FolderMarker, MachineMarker
from exactmerge.client.site.pull.ahead import Ahead
from exactmerge.client.site.pull.changes import Changes, Each
from exactmerge.client.site.pull.folding import Folding, Scaling
from exactmerge.client.site.pull.pulling import Output, Pull
from exactmerge.client.site.pull.ready import Ready
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.push import withdrawing
from exactmerge.client.site.push.judging import check_saved_model, read_saved
from exactmerge.client.site.push.pushes import saved_digest
from exactmerge.client.site.push.sending import UNJUDGED, Sender
from exactmerge.client.site.watching import Heard, Watcher, has_turn
from exactmerge.client.site.workspace import BUDGET_FILE, PRIVATE, Workspace
from exactmerge.client.units import whole_number
from exactmerge.durable import exists
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.api import Latest
from exactmerge.formats.manifest import Manifest, Receipt
from exactmerge.formats.names import named_in
from exactmerge.formats.receipts import may_hide_a_receipt, values_of_records
from exactmerge.formats.review import Refusal, Setting
from exactmerge.formats.scores import BEST, Which, check_not_private
from exactmerge.formats.upload import Cover, check_shapes, name_of
from exactmerge.formats.withdrawal import Withdrawal
from exactmerge.verify.identifying import Saved, identify, values_of
from exactmerge.verify.judging import judge_factors
from exactmerge.verify.pulls import leave

if TYPE_CHECKING:
    from exactmerge.client.admin.exported import Exported

log = logging.getLogger(__name__)

T = TypeVar("T")


@dataclass(frozen=True)
class Start:
    """What a pull leaves to train from. The next pull changes what the two folders hold."""

    version: int
    base: Path
    adapter: Path | None  # None at rank 0, where the site makes a fresh adapter, unless work was carried
    stamp: Stamp
    downloaded_bytes: int = 0
    settings: dict[str, Setting] = field(default_factory=dict, compare=False)  # the admin's, as the pull began
    carried: Fate | None = None  # of the folder that the pull was given to carry
    drawn: bool = field(default=True, compare=False)  # False if the round asks only other sites to train
    for_scoring: bool = False  # Then nothing can be pushed from it.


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
        trust_code: bool = False,
        base: str | Path | None = None,
    ) -> None:
        super().__init__(url, token, ca=ca, patience_s=patience_s, progress=progress)
        self._names = named_in(token.strip())
        self.workspace = Workspace(folder)
        self.transport.credential.keep_in(self.workspace.folder / PRIVATE)  # A container may keep nothing else.
        self.trust_code = trust_code  # of an embedder, which a library may run unasked
        self.base = base  # the site's own copy of the original checkpoint: a folder, or a name in the hub's cache
        self._heard, self._ahead = Heard(), Ahead(self.workspace)
        self._last_taken: Stamp | None = None
        weakref.finalize(self, self._ahead.stop)
        self._moved_to: str | None = None  # the model that has taken the site over
        self._has_begun = False  # From then on its caller may hold things of one model, so it follows no move unasked.
        with contextlib.suppress(OSError):  # The first call says what is wrong with the folder.
            history = self.workspace.history()
            self.transport.nodes.learn(list(history.nodes))
            self.transport.replaced_ledgers, self.transport.witness = history.replaced_ledgers, history.witness
            self._moved_to = self.workspace.moved_to(self.transport.credential.token)

    @property
    def model(self) -> str:
        return self._moved_to or self._named(0)

    @property
    def name(self) -> str:
        return self._named(1)

    def _named(self, part: int) -> str:
        if self._names is None:
            raise Refused("this needs a site's token, as `exactmerge site add` prints it", "unauthorized")
        return self._names[part]

    def close(self) -> None:
        self._ahead.stop()
        super().close()

    def fetch_ahead(self) -> int:
        """Wait until the workspace has all that can be had of the next version, and return the bytes fetched for it.

        A site does that unasked from each pull on, and beside each push and wait, for as long as its process lives.
        """
        return self._begin_ahead(wait=True)

    def _begin_ahead(self, wait: bool = False) -> int:
        with contextlib.suppress(OSError):  # The call itself says what is wrong with the folder.
            if stamp := self._last_taken or self.workspace.stamp():
                return self._ahead.begin(self, self.model, stamp, wait)
        return 0

    def follow(self) -> bool:
        """Turn to the model that has taken this site over, and say whether there is one. Then pull and load afresh."""
        model = self.whoami().model
        if model is None or model == self.model:
            return False
        log.warning("model %s has taken this site over from %s", model, self.model)
        with disk_errors(self.workspace.folder, "this site"):
            self.workspace.note_move(self.transport.credential.token, model)
        self._moved_to, self._heard = model, Heard()
        return True

    def _watch(self, ask: Callable[[Watcher], Latest]) -> Latest:
        try:
            latest = ask(self._watcher())
        except Refused as refusal:
            if self._has_begun or refusal.code not in ("moved", "forbidden") or not self.follow():
                raise
            latest = ask(self._watcher())
        self._has_begun = True
        return latest

    def latest(self) -> Latest:
        """The newest version, the state of the round after it, and this site's last receipt."""
        return self._watch(Watcher.latest)

    def settings(self) -> dict[str, Setting]:
        """What the admin has set for all sites or for this one, such as the learning rate."""
        return self.latest().settings

    def refusals(self) -> list[Refusal]:
        """This site's last few refused uploads, newest first."""
        return self.run(self.transport.get(route("models", self.model, "refusals"), list[Refusal]))

    def wait(self, after: int | None = None, timeout: float | str | None = None, *, turn: bool = False) -> int:
        """The number of the newest version, once it is above `after`: by default the last one pulled or pushed from.

        With `turn`, the round after that version must also ask this site to train.
        It waits through outages of the cluster, and raises Unavailable after `timeout` seconds.
        Once the programme has ended, it raises Refused with the code `ended`.
        """
        return self._wait(after, timeout, has_turn if turn else None).version

    def pull(
        self,
        rank: int = 16,
        alpha: float | None = None,
        rslora: bool = False,
        targets: Sequence[str] | None = None,
        *,
        wait: bool = False,
        timeout: float | str | None = None,
        carry: str | Path | None = None,
        version: int | str | None = None,
    ) -> Start:
        """Make `base` and `adapter` in the workspace hold the newest version, ready to train at this rank.

        `carry` is a folder that was trained from an earlier pull. If it missed its round, its work goes into `adapter`.
        `wait` waits for a new version and, unless there is such work, for a round that asks this site to train.
        `version` is a number, "best" or "held". It goes into the workspace's `scoring` folder, and takes no push.
        """
        rank = whole_number(rank, "the rank", 0)
        scaling = Scaling(alpha, bool(rslora))
        scaling.check(rank)
        if version is not None:
            if wait or carry is not None:
                raise Refused("a version that is pulled to be scored takes neither --wait nor --carry")
            return self._pull_to_score(which_version(version), rank, targets, scaling)
        saved = None if carry is None else checked_folder(carry)

        def fold(version: Unfolded, latest: Latest) -> Start:
            stamp = version.stamp(rank, targets)
            warn_of_new_code(version.layout, self.workspace.base)
            carrier = Carrier(self.workspace, self.name, self.fate, self._load)
            fate, late = carrier.judge(saved, version, stamp, latest) if saved else (None, None)
            if fate and fate.state == "dropped":
                log.warning("the work in %s is not carried: %s", carry, fate.reason)
            with self.workspace.new_start(stamp) as folder:
                last = self.workspace.untouched_base(stamp.model_id)
                folding = Folding(folder, self.workspace.base, version, stamp, scaling, last)
                downloaded_bytes = self._update(version, latest, folding)
                folding.finish()
                if late:
                    late.put_into(folder, version, stamp, scaling, self.workspace)
                leave(self.workspace.folder, folder, folding.layout, stamp, self.name)
            adapter = self.workspace.adapter if rank or late else None
            base = self.workspace.base
            return Start(version.version, base, adapter, stamp, downloaded_bytes, latest.settings, fate, latest.drawn)

        def is_wanted(latest: Latest) -> bool:
            pulled, pushed = self.workspace.history().last_pulled, latest.last_pushed
            return has_turn(latest) or (saved is not None and pulled is not None and pushed <= pulled < latest.version)

        return self._take(fold, rank, self._wait(None, timeout, is_wanted) if wait else self.latest())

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
        held, ready = [since], Ready()

        def update(version: Unfolded, latest: Latest) -> Unfolded:
            # A second try follows one that handed on some matrices of another version.
            earlier = held.pop() if held else None
            known = self._ahead.ready.take(version, earlier) if self._ahead.ready and earlier else {}
            self._update(version, latest, each and Changes(version, earlier, ready.learning_from(each), known))
            return version

        latest = self._wait(None, timeout, has_turn) if wait else self.latest()
        return self._take(update, None, latest, ready if each else None)

    def push(
        self,
        adapter: str | Path,
        examples: int,
        start: Start | None = None,
        *,
        assume_start: bool = False,
        metrics: Mapping[str, float] | None = None,
        exact: bool = False,
        own_code: str | Iterable[str] = (),
    ) -> Receipt:
        """Upload a folder that PEFT saved, trained from `start`: by default the workspace's last pull.

        `assume_start` sends an adapter that has no proof of that, as unverified, and one that did not move.
        With `exact` the update is never rounded, whatever the model's `upload_tolerance`.
        `own_code` has patterns that allow the hooks and patches which the adapter's proof names.
        """
        examples, metrics = whole_number(examples, "examples", 1), checked_metrics(metrics)
        folder = Path(adapter).expanduser()
        sender, saved_as, stamp, version, shows_start = self._sender(), saved_digest(folder), None, None, False
        with disk_errors(self.workspace.folder, "this push"):
            earlier = self.workspace.pushes.to_any_model(saved_as, self.name, examples)
        try:
            version = sender.started_from(stamp := self._pushed_from(start))
            read = read_saved(folder, self.workspace, version, stamp, assume_start)
            check_saved_model(folder, self.workspace)
            is_verified = read.verdict.state == "verified"
            shows_start = read.stamped or is_verified
            # The sender knows of this round's pushes. A proven run may give an earlier round's bytes, and is new work.
            settled = range(0 if is_verified else stamp.version + 1, stamp.version + 2)
            earlier = [pushed for pushed in earlier if pushed.model_id != stamp.model_id or pushed.round not in settled]
            claims = (stamp.version, stamp.manifest, examples, read.stamped, assume_start)
            cover = Cover(self.name, *claims, values=values_of(folder, version.layout))
            verdict = read.verdict.allowing(own_code)
            receipt = sender.send(cover, read.records, verdict, version, stamp, metrics, exact, saved_as)
        except ExactMergeError as error:
            if not may_hide_a_receipt(error) or (shows_start and not earlier and error.code not in UNJUDGED):
                raise
            saved = identify(folder, version.layout if version else sender.layout_now(error))
            saved = saved._replace(stamp=stamp) if shows_start else saved
            return sender.receipt_despite(error, saved, stamp, examples, earlier)
        if is_verified:
            self.workspace.pushes.keep_adapter(folder)
        return receipt

    def _pushed_from(self, start: Start | None) -> Stamp:
        if start.for_scoring if start else self.workspace.is_for_scoring():
            raise Refused(
                "this start was pulled with --version, only to be scored; to train, pull without it", "wrong_start"
            )
        if (stamp := start.stamp if start else self.workspace.stamp()) is None:
            raise Refused(
                f"nothing has been pulled into {self.workspace.folder}, so there is no start to push from; "
                "name the folder that the pull used",
                "wrong_start",
            )
        return stamp

    def push_factors(
        self,
        records: Sequence[Factors | None],
        examples: int,
        stamp: Stamp,
        *,
        assume_start: bool = False,
        metrics: Mapping[str, float] | None = None,
        exact: bool = False,
        cut_short: bool = False,
        own_code: str | Iterable[str] = (),
    ) -> Receipt:
        """Upload factors from memory: one entry for each matrix of the model, None where it was not trained.

        `cut_short` says that they hold under half of a usual round's work, and so are no measure for other uploads.
        """
        examples, metrics = whole_number(examples, "examples", 1), checked_metrics(metrics)
        sender, version, values = self._sender(), None, ""
        try:
            version = sender.started_from(stamp)
            check_shapes(records, version.layout)
            values = values_of_records(records, version.layout)
            claims = (stamp.version, stamp.manifest, examples, True, assume_start)
            cover = Cover(self.name, *claims, values=values, cut_short=cut_short)
            verdict = judge_factors(records, stamp, self.workspace.folder).allowing(own_code)
            return sender.send(cover, records, verdict, version, stamp, metrics, exact)
        except ExactMergeError as error:
            if not may_hide_a_receipt(error) or (version and error.code not in UNJUDGED):
                raise
            with disk_errors(self.workspace.folder, "this push"):
                earlier = self.workspace.pushes.to_any_model(factors := name_of(records), self.name, examples)
            values = values or values_of_records(records, sender.layout_now(error))
            return sender.receipt_despite(error, Saved(values, stamp, factors), stamp, examples, earlier)

    def withdraw(self) -> Withdrawal:
        """Declare that records were withdrawn, once no trainer reads them any more. No earlier work counts after that.

        The site's upload to the round under way is set aside. Work on a later pull can take its place.
        """
        return withdrawing.withdraw(self, self.workspace, self.model, self.name)

    def report(
        self,
        version: int,
        metrics: Mapping[str, float],
        examples: int,
        *,
        manifest: str | None = None,
        public_records: bool = False,
    ) -> None:
        """Tell the admin how good a version is on so many of this site's records. A later value replaces an earlier.

        `manifest` is by default the one that this folder pulled. A site that trains privately needs `public_records`.
        """
        number = whole_number(version, "the version", 0)
        with disk_errors(self.workspace.folder, "this score"):
            manifest = manifest or scoring.pulled_manifest(self.workspace, number)
        score = scoring.new_score(metrics, examples, manifest, public_records)
        while True:
            latest = self.run(get_latest(self.transport, self.model))
            if not public_records:
                self.check_may_score(latest)
            try:
                return self.run(scoring.send_score(self.transport, self.model, number, score, latest.score_turn))
            except Refused as refusal:  # An earlier score that got no answer may have taken this turn.
                if refusal.code != "stale":
                    raise

    def check_may_score(self, latest: Latest) -> None:
        """Refuses if a figure about this site's records must not leave it without noise."""
        folder, machine = self.workspace.folder, MachineMarker(latest.model_id, self.name)
        with disk_errors(folder, "the privacy budget"):
            sign = next(filter(exists, (folder / BUDGET_FILE, FolderMarker(folder).path)), None)
        if not (sign or latest.why_private) and machine.rounds():
            sign = machine.path
        check_not_private(f"{sign} shows that this site trains privately" if sign else latest.why_private)

    def export_lora(
        self, out: str | Path, rank: int, version: int | str | None = None, dtype: object = None
    ) -> "Exported":
        """Write a version, by default the newest, as a PEFT adapter of this rank for the original base."""
        from exactmerge.client.admin.exporting import export

        latest = self.latest()
        if version == BEST:
            latest = self.run(get_latest(self.transport, self.model, latest.version, ranked=True))
        found = scoring.find(latest, latest.version if version is None else which_version(version))
        return export(self, self.model, out, lambda: found, dtype, False, whole_number(rank, "the rank", 1))

    def fate(self, work: Work, onto: Stamp) -> Fate:
        """What of `work` may be carried onto the start `onto`. If this raises Unavailable, keep it and ask again."""
        latest = self.latest()
        if self.workspace.history().pulled_only_since_restore(work.stamp.version, latest):
            latest = replace(latest, restored_to=None)  # That one can have forgotten nothing about this work.
        return decide(work, onto, latest, self._lineage(onto), self._refused(onto.model_id))

    def _lineage(self, newest: Stamp) -> Iterator[Manifest]:
        number, digest = newest.version, newest.manifest
        while digest:
            try:
                manifest = self._load(number, digest).published.manifest
            except Refused as refusal:
                if refusal.code != "not_found":
                    raise
                return
            yield manifest
            number, digest = number - 1, manifest.parent or ""

    def _refused(self, model_id: str) -> Iterator[tuple[int, str]]:
        """The folder has the refusals that it heard of. The ledger has the last few, whether or not they arrived."""
        yield from self.workspace.pushes.refusals(model_id, self.name)
        yield from ((refusal.round, refusal.code) for refusal in self.refusals() if refusal.round)

    def _load(self, number: int, manifest: str) -> Unfolded:
        return Unfolded.load(self, self.workspace.pieces, self.model, number, manifest)

    def _watcher(self) -> Watcher:
        """Made for each call. A cycle of references would keep a site's connections open after its last use."""
        return Watcher(self, self.workspace, self.model, self.name, self._heard)

    def _wait(
        self, after: int | None, timeout: float | str | None, is_wanted: Callable[[Latest], bool] | None
    ) -> Latest:
        self._begin_ahead()
        return self._watch(lambda watcher: watcher.wait(after, timeout, is_wanted))

    def _sender(self) -> Sender:
        self._has_begun = True
        return Sender(self, self.workspace, self.model, self.latest, self._begin_ahead)

    def _take(
        self, use: Callable[[Unfolded, Latest], T], rank: int | None, latest: Latest, ready: Ready | None = None
    ) -> T:
        """`ready` is to hold the next version's changes."""
        self._ahead.stop()
        with disk_errors(self.workspace.folder, "this pull"), self.workspace.pulling():
            if latest.version < (self.workspace.history().seen or 0):  # Another pull went first.
                latest = self.latest()
            while True:
                try:
                    version = self._load(latest.version, latest.manifest)
                    version.heeded = latest.heeded
                    self._check_code(version)
                    result = use(version, latest)
                except Refused as refusal:
                    # A version can expire during a slow pull. What has arrived still serves the next try.
                    if refusal.code != "not_found" or (newer := self.latest()).kept == latest.kept:
                        raise
                    latest = newer
                else:
                    self.workspace.note_pull(version.published.manifest.origin, latest, rank)
                    break
        self._last_taken = Stamp(version.origin.model_id, version.version, version.published.digest, 0, ())
        self._ahead.renew(ready)
        self._begin_ahead()
        return result

    def _pull_to_score(self, which: Which, rank: int, targets: Sequence[str] | None, scaling: Scaling) -> Start:
        """It leaves no trace in the folder's history, so the site's training neither waits for it nor goes back."""
        latest, place = self.run(get_latest(self.transport, self.model, ranked=which == BEST)), self.workspace.scoring
        number, manifest = scoring.find(latest, which)
        manifest = manifest or self.run(get_version(self.transport, self.model, number)).digest
        with disk_errors(place.folder, "this pull"):
            self.workspace.create()
            place.create()
            with place.pulling():
                scoring.share_base(self.workspace, place)
                version = Unfolded.load(self, place.pieces, self.model, number, manifest)
                self._check_code(version)
                warn_of_new_code(version.layout, place.base)
                with place.new_start(stamp := version.stamp(rank, targets), for_scoring=True) as folder:
                    folding = Folding(folder, place.base, version, stamp, scaling, place.untouched_base(stamp.model_id))
                    downloaded_bytes = self._update(version, latest, folding, place)
                    folding.finish()
                scoring.share_base(place, self.workspace)
        return Start(
            number,
            place.base,
            place.adapter if rank else None,
            stamp,
            downloaded_bytes,
            latest.settings,
            for_scoring=True,
        )

    def _check_code(self, version: Unfolded) -> None:
        if not self.trust_code:
            consent = "give --trust-code, or trust_code=True to the Site"
            refuse_unasked_code(version.layout, map(version.file, naming_steps(version.layout)), consent)

    def _update(self, version: Unfolded, latest: Latest, output: Output | None, place: Workspace | None = None) -> int:
        pieces = (place or self.workspace).pieces
        pull = Pull(self.transport, pieces, version.origin, version.published, output, takes_turns=latest.sampled)
        self.run(pull.run([*latest.kept, version.version], self.progress_bar, self.base))
        # A repeated pull would throw away what was fetched ahead.
        if place or not version.published.manifest.deferred or self.workspace.history().last_pulled != version.version:
            pull.tidy()
        return pull.downloaded_bytes
