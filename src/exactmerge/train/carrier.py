"""Takes a model's uncounted work from one version to the next, and over a restart."""

import contextlib
import logging
import shutil
import time
import weakref
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any, NamedTuple

from msgspec import structs

from exactmerge.arithmetic.carry import Trail, carry, carry_whole
from exactmerge.arithmetic.types import Array, Factors
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.blas import one_blas_thread
from exactmerge.client.files import DRAFT
from exactmerge.client.site.fates import Fate, Work
from exactmerge.client.site.site import Site
from exactmerge.client.site.workspace import UNSENT
from exactmerge.client.threads import Threads
from exactmerge.client.workers import in_runs
from exactmerge.errors import Refused
from exactmerge.formats.api import Latest
from exactmerge.formats.own_code import unallowed
from exactmerge.formats.proof import mark
from exactmerge.limits import CARRIED_VERSIONS
from exactmerge.train import unsent
from exactmerge.train.group import Group
from exactmerge.train.model.live import LiveModel
from exactmerge.train.patience import patiently
from exactmerge.train.unsent import Claim, Unsent, Values
from exactmerge.verify.trainer.verifier import Verifier

log = logging.getLogger(__name__)

SAVE_EVERY_S = 30.0
SAVING_SHARE = 0.002  # of the time, the most for which copying the adapter to save it may stop the training


class Carried(NamedTuple):
    claim: Claim  # of the pushes that missed their rounds
    progress: float  # the share of this round's steps that was taken before a restart, or before it began again
    order: str  # of those steps
    own_code: tuple[str, ...] = ()  # that was on the model during any of the work's steps


class LateWork(NamedTuple):
    """The pushes that missed their rounds, as they were put into the model."""

    left: Unsent  # that they came from
    begun: Values  # as the new version has them
    put_in: Values

    @property
    def progress_in_it(self) -> float:
        """The share of this round's steps that cannot be told from it, since a restart found the two as one."""
        return 0.0 if self.left.pushed else self.left.progress

    def taken_out_of(self, values: Values) -> Values | None:
        """The version, with only the steps that followed those pushes. None if there were no such steps."""
        left, rest = self.left, dict(values)
        pushed = left.pushed or left.now
        if _are_equal(pushed, left.now) and _are_equal(self.put_in, values):
            return None
        with one_blas_thread():
            for at in self.begun.keys() & left.now.keys():
                ahead = _moved(Trail(pushed[at], None, left.now[at]), self.begun[at])
                rest[at] = _moved(Trail(self.put_in[at], None, values[at]), ahead)
        return rest


def _moved(trail: Trail[Any], onto: Factors | Array) -> Factors | Array:
    return carry(trail, onto) if isinstance(onto, Factors) else carry_whole(trail, onto)


def _are_equal(one: Values, other: Values) -> bool:
    return mark(one) == mark(other)


class Carrier:
    """Only the first process holds the work."""

    def __init__(self, site: Site, live: LiveModel, group: Group, verifier: Verifier) -> None:
        self._site, self._live, self._group, self._verifier = site, live, group, verifier
        self.recipe = ""  # names whatever must be the same for a restart to resume the work
        self._path = site.workspace.folder / UNSENT / "work"
        self._left: Unsent | None = None  # what the next load carries
        self._under_way: Unsent | None = None  # describes the model in memory, but for its present values
        self.late_work: LateWork | None = None  # that the model holds
        self.own_code = frozenset[str]()  # of all the work that it holds
        self._unpushed_code = frozenset[str]()  # of the steps after the last push
        self._has_read = self._has_hashed_the_base = False
        self._writer = Threads(1, "exactmerge-save")
        weakref.finalize(self, self._writer.shutdown, wait=False).atexit = False  # A forked child could hang on it.
        self._save_at = 0.0

    def judge(self, onto: Stamp) -> Fate | None:
        """In the first process, on any thread. None if there is nothing to carry onto this version."""
        if not (left := self._held()):
            return None
        fate = patiently(lambda: self._site.fate(left.work, onto))
        if fate.state == "dropped" or (fate.state == "unknown" and onto.manifest != left.work.stamp.manifest):
            log.warning("this site's unsent work is dropped: %s", fate.reason)
            self.forget()
            return None
        return fate

    def has_late_work(self, latest: Latest) -> bool:
        """Whether it holds work of a round that has no upload of this site, and which is young enough to carry."""
        if not (left := self._held()) or latest.version - left.work.since > CARRIED_VERSIONS:
            return False
        if left.work.is_withdrawn(latest):
            return False
        return latest.receipt is None or latest.took_back or latest.receipt.round <= left.work.stamp.version

    def has_refused_work(self, stamp: Stamp) -> bool:
        """Whether it holds work on this very version that was trained with own code, as a refused push leaves it."""
        return bool((left := self._held()) and left.own_code and left.work.stamp.manifest == stamp.manifest)

    def begin_saving(self, stamp: Stamp) -> None:
        """Let `save` keep the steps on this version, in a round that has taken up no work."""
        if self._group.leads and not self._under_way:
            begun = self._live.begun()
            self._under_way = Unsent(Work(stamp, stamp.version), begun, {}, begun, Claim())

    def put_in(self, stamp: Stamp, fate: Fate | None) -> Carried | None:
        """Add the work to the model, which has just been set to this version."""
        carried = self._group.lead("carry", lambda: self._put_in(stamp, fate))
        if carried:
            self._group.share(self._live.trained())
        return carried

    def note_code(self, names: Iterable[str]) -> None:
        self._unpushed_code = self._unpushed_code.union(names)
        self.own_code |= self._unpushed_code

    def begin_push(self) -> None:
        """On the training's thread, since `note_push` may run beside the next steps."""
        self._unpushed_code = frozenset()

    def note_push(self, values: Values, name: Callable[[], str], claim: Claim) -> None:
        if was := self._under_way:
            work = structs.replace(was.work, pushed=name())
            self._left = self._under_way = Unsent(work, was.begun, values, values, claim)
            self._writer.submit(self._write, self._left, self._owner())

    def note_steps(self, progress: float, order: str) -> None:
        """Before a version replaces them."""
        if self._under_way:
            now = self._live.values(self._under_way.work.stamp)
            self._left = replace(self._under_way, now=now, progress=progress, order=order)

    def is_due(self) -> bool:
        return self._under_way is not None and time.monotonic() >= self._save_at

    def save(self, progress: float, order: str, check: Callable[[bool], object]) -> None:
        """Copy the work as it is now, and write it beside the training.

        It is not saved if `check` refuses the model, since a restart could not tell what it was trained on. Only a
        program's first save reads the whole base, to find what the set-up has changed. See journal/saving-work.md.
        """
        if not (was := self._under_way):
            return
        owner, pause_s = self._owner(), 0.0

        def write(now: Unsent) -> None:
            if self._under_way is was:  # The thread that sends may have dropped it since.
                self._write(now, owner)

        with contextlib.suppress(Refused):  # The push raises it.
            if not self._has_hashed_the_base:
                check(False)
            began_at, self._has_hashed_the_base = time.monotonic(), True
            check(True)
            self._writer.submit(
                write, replace(was, now=self._live.values(was.work.stamp), progress=progress, order=order)
            )
            pause_s = time.monotonic() - began_at
        self._save_at = time.monotonic() + max(SAVE_EVERY_S, pause_s / SAVING_SHARE)

    def forget(self) -> None:
        """All the work, and whatever is trained on top of it before the next load."""
        self._left, self._under_way, self.late_work, self._has_read = None, None, None, True
        self.own_code = self._unpushed_code = frozenset()
        if self._group.leads:
            self._writer.submit(shutil.rmtree, self._path.parent, ignore_errors=True).result()

    def flush(self) -> None:
        self._writer.submit(lambda: None).result()

    def _held(self) -> Unsent | None:
        if not self._has_read:
            self._left, self._has_read = self._read(), True
        return self._left

    def _put_in(self, stamp: Stamp, fate: Fate | None) -> Carried | None:
        left, begun, self._save_at = self._left, self._live.begun(), time.monotonic() + SAVE_EVERY_S
        self.late_work = None
        if not (left and fate):
            self._left, self._under_way = None, Unsent(Work(stamp, stamp.version), begun, {}, begun, Claim())
            self.own_code = self._unpushed_code = frozenset()
            return None
        counted, now = left.pushed if fate.state == "counted" else {}, dict(begun)

        def move(matrix: int) -> None:
            now[matrix] = _moved(Trail(left.begun[matrix], counted.get(matrix), left.now[matrix]), begun[matrix])
            self._live.set_value(matrix, now[matrix])

        with one_blas_thread(), in_runs() as spread:
            spread(move, begun.keys() & left.now.keys())
        if counted:
            self.own_code = self._unpushed_code
        else:
            log.info("carrying this site's unsent work into round %d", stamp.version + 1)
            self.late_work = LateWork(left, begun, now)
        carried = Carried(Claim() if counted else left.claim, left.progress, left.order)
        if begun.keys() != left.now.keys():  # Its steps cannot stand for steps on the present targets.
            carried = Carried(Claim(out_of=max(carried.claim.examples, carried.claim.out_of)), 0.0, "")
        self._left = self._under_way = Unsent(Work(stamp, fate.since), begun, {}, now, *carried)
        return carried._replace(own_code=tuple(self.own_code))

    def _owner(self) -> str:
        return f"{self._site.name} {self.recipe}"

    def _read(self) -> Unsent | None:
        try:
            for draft in self._path.parent.glob(f"*{DRAFT}"):  # A kill leaves one.
                draft.unlink()
            left = unsent.load(self._path, self._owner())
            if left and (names := unallowed(left.own_code, self._verifier.allowed_code)):
                raise Refused(f"it was trained with {names[0]}, which own_code does not allow")
            self.note_code(left.own_code if left else ())
            return left
        except FileNotFoundError:
            return None
        except (OSError, Refused) as error:
            log.warning("the work that an earlier run left is dropped: %s", error)
            self.forget()
            return None

    def _write(self, work: Unsent, owner: str) -> None:
        """An older file does no harm, since the ledger tells what has counted."""
        try:
            self._path.parent.mkdir(exist_ok=True)
            unsent.save(self._path, replace(work, own_code=tuple(self.own_code)), owner)
        except OSError as error:
            log.warning("a restart would lose this round's work, since %s cannot be written: %s", self._path, error)
