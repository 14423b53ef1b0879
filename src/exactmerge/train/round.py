"""One round at one site: how long it may train, when it takes its version, and its push."""

import contextlib
import dataclasses
import functools
import itertools
import logging
import math
import time
from collections import Counter, deque
from collections.abc import Callable, Mapping
from typing import Any

from msgspec.structs import replace

from exactmerge.client.site.fates import Fate
from exactmerge.client.site.notes import checked_metrics, figures_among
from exactmerge.client.site.push import dropped
from exactmerge.client.site.timing import SLOWER
from exactmerge.client.units import whole_number
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.api import Latest
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.own_code import check_allowed_by_site, unallowed
from exactmerge.formats.proof import Verdict, worst
from exactmerge.formats.review import BASE_BITS, EPSILON, IDLE_SHARE, METRICS_A_PUSH, OF_START
from exactmerge.train.background_transfer import Trip
from exactmerge.train.callback import RoundCallback
from exactmerge.train.carrier import Carried
from exactmerge.train.command.recoverable_refusals import Mendable
from exactmerge.train.deadline import Deadline, Pace
from exactmerge.train.ending import note_heard
from exactmerge.train.group import Group
from exactmerge.train.idle import Lap, gains_by_training_on
from exactmerge.train.losses import LossMeter
from exactmerge.train.member import Arrival, Member
from exactmerge.train.model import frozen, moments, unreached
from exactmerge.train.scorer import Measured
from exactmerge.train.unsent import Claim
from exactmerge.train.upload import Answer, Fallback, Timing, Upload, Uploader
from exactmerge.verify.trainer.comparing import read_all

log = logging.getLogger(__name__)

UNTOLD_PROGRESS = (
    0.25  # So the work of a loop that does not tell its progress goes at once when it has missed two rounds.
)
CURRENT_ROUND = "current_round"
READS_OF_AN_ANSWER = 100  # Then several processes agree anew, so that a loop whose steps change nothing ends too.
_serials = itertools.count()  # of a process's rounds, which every process of a site makes in the same order


class RoundSettings(dict[str, Any]):
    """The admin's settings, which also answer for `current_round`, as Flower's config does.

    That name is not among the keys, since programs pass `**round.settings` to a trainer.
    """

    def __init__(self, settings: Mapping[str, Any], number: int) -> None:
        super().__init__(settings)
        self.number = number

    def __missing__(self, name: str) -> int:
        if name != CURRENT_ROUND:
            raise KeyError(name)
        return self.number

    def __contains__(self, name: object) -> bool:
        return name == CURRENT_ROUND or super().__contains__(name)

    def get(self, name: str, default: Any = None) -> Any:
        return self[name] if name in self else default


class Round:
    """Train `model`, then call `push`. With several processes, each makes every call.

    A round that begins ahead of its version has the trip that brings it. It is put off, and begins again, if that
    version cannot be switched in between two steps.
    """

    def __init__(
        self,
        learner: Member["Round"],
        pace: Pace,
        number: int,
        settings: Mapping[str, Any],
        until: int | None = None,
        awaited: Trip[Arrival | None] | None = None,
    ) -> None:
        self.number, self.model, self.settings = number, learner.live.model, RoundSettings(settings, number)
        self.metrics: dict[str, float] = {}
        self.share = 1.0  # of its examples that the site got through, where the deadline stopped it
        self.progress: float | None = None  # the share of its steps that has been taken, if the trainer says
        # A trainer that can repeat an order of its records names it, and weighs the shares of some orders together.
        self.order = ""
        self.weigh: Callable[[Mapping[str, float]], int] | None = None
        self.timed_step: int | None = None
        self.idle_share: float | None = None  # of the time from the push before to this round's
        self.claim = Claim()  # of its push
        self.is_put_off = False
        self.is_interrupted = False  # whether a signal has stopped its steps
        self.keeps_reference = False  # whether a trainer is under way whose reference could not follow a switch
        self.had_reference = False  # whether there was one at all. The next round's would work it out twice if ahead.
        self.is_lost = False  # A restore, a pause or a withdrawal took its upload, so the site may take part again.
        # For the first process, on the thread that sends: before any byte leaves, before each try, and once the
        # cluster has answered.
        self.before_upload: Callable[[], object] = lambda: None
        self.before_attempt: Callable[[], object] = lambda: None
        self.after_upload: Callable[[Answer], None] = lambda _: None
        self.after_answer: Callable[[bool], None] = lambda _: None  # in every process, with whether it counted
        # Brings the next version, if another round may begin ahead of that.
        self.bring: Callable[[Round, Trip[Arrival | None]], Arrival | None] | None = None
        self._learner, self._stamp, self._until, self._awaited = learner, learner.start, until, awaited
        self._pace, self._serial = pace, next(_serials)
        self._agreed: dict[str, float] = {}  # the seconds left, by the key under which the processes have agreed
        self._reads = Counter[str]()  # of the seconds left, by the adapter's hash
        self._deadline: Deadline | None = None
        self._followed: Deadline | None = None  # by `seconds_left`; it may be of a version that is not switched in yet
        self._upload_bytes, self._begun_at = 0.0, time.monotonic()
        self._carried: Carried | None = None
        self._carries = self._was_offered = False
        self._score: Measured | None = None
        self._losses = LossMeter(self.model, learner.live.trained())
        self._untrained = frozen.fingerprint(learner.live.trained())
        self._sent: str | None = None
        self._answer = Answer()
        self._await_answer: Callable[[], None] = lambda: None
        self._step_ends: deque[float] = deque([time.monotonic()], maxlen=9)
        self._stopped_at: float | None = None  # What a trainer does from then on takes from the push's time too.
        self._may_stop_early = False  # whether the loop has been given a reason to
        self._over = False
        unreached.hold_still(learner.live)

    @property
    def receipt(self) -> Receipt | None:
        """This waits for an upload that is on its way."""
        return self._heard_answer().receipt

    @property
    def counted(self) -> bool:
        """Whether the round has an upload from this site. This waits as `receipt` does."""
        return self._heard_answer().counted

    @property
    def score(self) -> dict[str, float]:
        """Of the version that this round starts from, by the Learner's `evaluate` and `held_out`."""
        return dict(self._score.metrics) if self._score else {}

    @property
    def is_ahead(self) -> bool:
        """Whether the model is still at the version before this round's, with the site's last push in it."""
        return self._awaited is not None

    @property
    def is_just_pushed(self) -> bool:
        """Whether the loop is still in this round, and has made its push."""
        return self._was_offered and not self._over

    @property
    def holds_late_work(self) -> bool:
        return self._carried is not None and self._carried.claim != Claim()

    @property
    def resumed(self) -> float:
        """The share of this round's steps that was taken before a restart."""
        return self._carried.progress if self._carried else 0.0

    @property
    def _done(self) -> float:
        return max(0.0 if self.order else self.resumed, self.progress or 0.0)

    def take_up(self, order: str, is_known: Callable[[str], bool]) -> float:
        """Go on in the order of the resumed steps, or else in this one. Returns the share that the model holds."""
        carried = self._carried
        if carried and is_known(carried.order):
            self.order, self.progress = carried.order, carried.progress
        else:
            self.order, self.progress = order, carried.claim.taken.get(order, 0.0) if carried else 0.0
        return self.progress

    @property
    def seconds_left(self) -> float:
        """Until training must stop, for the push to arrive in time. Infinite while the round has no deadline."""
        left_s = self._own_left_s
        if self._learner.group.size > 1 and not (self._over or self._sent or self.is_put_off):
            left_s = self._agreed_seconds_left(left_s)
        self._may_stop_early |= left_s < math.inf
        return left_s

    @property
    def _own_left_s(self) -> float:
        if self.is_put_off or (self._carried and self._carried.claim.is_enough(self._done)):
            return 0.0
        return max(0.0, self._stop_at() - time.monotonic())

    def _agreed_seconds_left(self, own_s: float) -> float:
        """Processes must stop at the same batch, so the answer stands until the next step, which the hash shows."""
        learner = self._learner
        step = frozen.fingerprint(learner.live.trained())
        self._reads[step] += 1
        key = f"{self._serial}/{step}/{self._reads[step] // READS_OF_AN_ANSWER}"
        if key not in self._agreed:
            self._agreed[key] = learner.group.first_word(key, own_s)
        return self._agreed[key]

    def time_is_up(self) -> bool:
        """Ask after each step. True if another would make the push late, or the round has ended.

        A version that has arrived meanwhile is switched in here.
        """
        learner, ends = self._learner, self._step_ends
        ends.append(time.monotonic())
        step_s = max(ends[i] - ends[i - 1] for i in range(min(2, len(ends) - 1), len(ends)))
        learner.live.undo_casts_early()  # Or a switch or a save would take rounded values.
        if self._awaited and all(learner.group.each("time_is_up", self._awaited.is_back)):
            self._take_version(self._awaited)
            pause_s = time.monotonic() - ends[-1]
            self._step_ends = deque((end + pause_s for end in ends), ends.maxlen)
        if not (self._over or self._sent or self.is_put_off) and learner.carrier.is_due() and self._may_be_carried():
            with learner.clock.counting(idle=True):
                learner.carrier.save(self._done, self.order, learner.check)
        self._follow()
        is_up = learner.group.each("time_is_up", lambda: step_s > self._own_left_s and not self._warms_up())[0]
        self._may_stop_early |= is_up
        self._stopped_at = self._step_ends[-1] if is_up else None
        return is_up

    def keep(self) -> bool:
        """Between two steps: save them for a restart, and let the last upload arrive. False if none can resume them."""
        learner = self._learner
        can_resume = all(learner.group.each("keep", lambda: self.is_ahead or self._carries))
        learner.live.undo_casts_early()

        def save() -> None:
            if can_resume and not self.is_put_off and self._may_be_carried():
                learner.carrier.save(self._done, self.order, learner.check)
                learner.carrier.flush()

        with learner.clock.counting(idle=True):
            save()
            if self._awaited:
                try:
                    self._awaited.awaiter()()
                finally:  # As the upload left, it may have saved its own values in their place.
                    save()
        return can_resume

    def await_version(self) -> None:
        """Wait for the version that this round began ahead of. `push` then switches it in, or raises its error."""
        if self._awaited:
            self._learner.site.transport.presence.say("waiting", self._learner.trouble)
            with self._learner.clock.counting(idle=True), contextlib.suppress(ExactMergeError):
                self._awaited.brought()

    def has_ended(self) -> bool:
        """Whether the round has gone on without this site. One that is past its deadline may still wait for it."""
        self._follow()
        return self._learner.group.each("has_ended", lambda: bool(self._deadline and self._deadline.round_has_ended))[0]

    def callback(self) -> RoundCallback:
        """For a transformers Trainer. It shuffles anew and stops in time, and `push` scales the weight to match."""
        return RoundCallback(self._under_way, self._learner.live.undo_casts, self._learner.check_setup)

    def note_trainers_loss(self, mean: float, steps: int) -> None:
        """For the callback."""
        self._losses.told.append((mean * steps, steps))

    def push(
        self, examples: int, metrics: Mapping[str, float] | None = None, *, assume_start: bool = False
    ) -> Receipt | None:
        """Upload the adapter with this weight. Returns None if the round went on without it.

        It also returns None, and at once, where the upload goes on beside the next round. `receipt` waits for that.
        """
        with self._learner.clock.counting(idle=True):
            return self._push(examples, figures_among(metrics), assume_start)

    def _push(self, examples: int, metrics: dict[str, float], assume_start: bool) -> Receipt | None:
        learner, stopped_at, called_at, self._stopped_at = self._learner, self._stopped_at, time.monotonic(), None
        if self._over:
            raise Refused(f"the model has moved on from round {self.number}; push inside the loop", "wrong_start")
        if learner.start.manifest == self._stamp.manifest:  # It may have been loaded again, in another shape.
            self._stamp = learner.start
        self._was_offered = True
        if self.is_put_off:
            return None
        examples = whole_number(examples, "examples", 1)
        if (trained := self._check_trained()) == self._sent:
            return self.receipt
        learner.group.forget_words(self._agreed)
        self._agreed.clear()
        self._reads.clear()
        is_private = self._is_private(metrics)
        learner.scorer.may_file = learner.send_losses and not is_private
        if self._awaited:
            learner.site.transport.presence.say("waiting", learner.trouble)
            self._take_version(self._awaited)
            trained, called_at = frozen.fingerprint(learner.live.trained()), time.monotonic()
        if not (deadline := self._deadline):
            return None
        learner.settle()
        rounded = self._check("push")
        if (verdict := self._verdict()).state != "verified" or is_private:
            self._carry_nothing()
        if unallowed(verdict.own_code, verdict.allowed_code):
            if not (is_private or self._carried):  # also without `overlap`
                self._carries = True
                learner.carrier.begin_saving(self._stamp)
            self.keep()  # A restart that allows the code goes on from this work.
            check_allowed_by_site(verdict.own_code, verdict.allowed_code)
        try:
            learner.group.lead("push", lambda: dropped.check(learner.site.workspace.folder, verdict.training))
        except Refused:
            self._carry_nothing()
            raise
        if any(learner.group.each("push", lambda: self._was_held_under_noise(is_private, verdict))):
            log.warning("round %d may hold noise, so it begins again with no matrix held still", self.number)
            self.is_put_off = True
            return None
        own, late = self._own_claim(examples, stopped_at is not None), self._carried.claim if self._carried else Claim()
        if learner.group.each("push", lambda: late.has_lost_records_by(own))[0]:
            log.warning("this site has fewer examples now, so round %d begins again without its late work", self.number)
            trainings = learner.group.each("push", lambda: learner.verifier.verdict().training)
            learner.group.lead("push", lambda: dropped.note(learner.site.workspace.folder, trainings))
            self._carry_nothing()
            self.is_put_off = True
            return None
        self.claim = self._weighed(late.plus(own))
        values = learner.live.values(self._stamp) if learner.group.leads else {}
        lap = learner.group.each("push", learner.clock.lap)[0]
        self.idle_share = lap.idle_share
        timing = Timing(stopped_at or called_at, self._upload_bytes, deadline.push_s)
        sent, is_second = self._all_metrics(metrics, is_private, lap), self._sent is not None
        upload = Upload(values, self._stamp, self.claim, sent, verdict, timing, assume_start, learner.exact, is_second)
        cut_short = not is_private and self._is_cut_short(late, lap, stopped_at is not None, deadline)
        upload = dataclasses.replace(upload, cut_short=cut_short, fallback=self._fallback(own))
        trains_on = learner.group.each("push", lambda: self._trains_on(lap, stopped_at is not None, deadline))[0]
        deadline.end()
        learner.carrier.begin_push()
        if self.bring and trains_on and not any(rounded):
            moments.follow_optimizers()
            moments.forget(learner.live.trained())
            learner.trip = Trip(functools.partial(self._deliver, upload), functools.partial(self.bring, self))
            self._await_answer = learner.trip.awaiter()
        else:
            self._deliver(upload, learner.group)
            if self._answer.counted:
                learner.carrier.forget()
        self._sent = trained
        self._losses.remove()
        return None if learner.trip else self._answer.receipt

    def begin(self, deadline: Deadline, upload_bytes: float) -> None:
        """The model has just been set to this round's version."""
        self._stamp, self._deadline, self._upload_bytes = self._learner.start, deadline, upload_bytes
        self.number, self._begun_at = self._stamp.version + 1, time.monotonic()
        self.settings.number = self.number
        self._score, loss = self._learner.measure(self.settings)
        self._pace.scoring_s = time.monotonic() - self._begun_at
        self.metrics |= {} if loss is None else {OF_START: loss}
        if len(self._step_ends) == 1:  # The scoring is no part of the first step.
            self._step_ends[0] = time.monotonic()

    def take_work(self, fate: Fate | None) -> None:
        """Add what no round has of the site's earlier steps. This round's own may then be carried in turn."""
        self._carried, self._carries = self._learner.carrier.put_in(self._stamp, fate), True
        if self._carried:
            self._learner.declare_start(self._learner.verifier.own_code.union(self._carried.own_code))

    def start_again(self) -> None:
        """The user has loaded a version. If it is this round's start, the model may have new parameters."""
        live = self._learner.live
        if self._over or self._sent:
            return
        self._carry_nothing()
        self.is_put_off, self._awaited, self._carried = self.is_put_off or self.is_ahead, None, None
        if self._learner.start.manifest != self._stamp.manifest:
            return
        self.model, self.share, self._stopped_at = live.model, 1.0, None
        self._losses.remove()
        self._losses = LossMeter(self.model, live.trained(), self._losses.private)
        self._untrained = frozen.fingerprint(live.trained())
        unreached.hold_still(live)

    def left_the_model(self) -> bool:
        """Whether the adapter is still as it was pushed."""
        live = self._learner.live
        live.undo_casts()
        return all(self._learner.group.each("rounds", lambda: frozen.fingerprint(live.trained()) == self._sent))

    def heed(self, latest: Latest) -> None:
        """An admin may set an upload aside after it was accepted, and a restore may lose it."""
        lost = max(latest.version, latest.last_pushed) < self.number
        self.is_lost |= lost and self._answer.counted
        if lost or (latest.set_aside and latest.last_pushed == self.number):
            self._answer = self._answer._replace(counted=False)

    def is_barred(self, latest: Latest) -> bool:
        """In every process. Whether the site has withdrawn records, and nothing could show that this work is later."""
        if latest.withdrawn is None or latest.withdrawn < self._stamp.version:
            return False
        return not latest.heeded or self._verdict().state != "verified"

    def leave_loop(self) -> None:
        """It may still be pushed, but no round follows."""
        self.bring = None
        for deadline in filter(None, (self._deadline, self._followed)):
            deadline.end()
        if self._awaited:
            self.is_put_off, self._awaited = True, None

    def end(self) -> None:
        self._over = True
        self._learner.scorer.may_file &= not self._losses.private
        self._losses.remove()
        is_held_back = not self._was_offered if self.is_put_off else self._carries and not self._sent
        if is_held_back:  # Or a restart would send it.
            self._carry_nothing()

    def _take_version(self, trip: Trip[Arrival | None]) -> None:
        """The training stops for this alone."""
        learner = self._learner
        is_sound = all(learner.group.each("switch", self._may_be_carried))  # This waits for the device's last steps.
        with learner.clock.counting(idle=True):
            self._awaited, self.is_put_off, learner.trip = None, True, None
            arrival, began_at = trip.brought(), time.monotonic()
            rounded = self._check("switch")
            if is_sound:
                learner.carrier.note_steps(self._done, self.order)
                for names in learner.group.each("switch", lambda: learner.verifier.own_code):
                    learner.carrier.note_code(names)
            follows = all(learner.group.each("switch", lambda: moments.can_follow(learner.live.trained())))
            if not (arrival and is_sound and follows) or any(rounded) or self.keeps_reference:
                log.info("round %d begins again, from its version", self.number)
                if is_sound:  # A pause may be long.
                    learner.carrier.save(self._done, self.order, learner.check)
                    learner.carrier.flush()
                return
            with moments.turning(learner.live.factors().values()):
                learner.switch(arrival.prepared)
                self._untrained = frozen.fingerprint(learner.live.trained())
                self.begin(arrival.deadline, arrival.upload_bytes)
                self.take_work(arrival.fate)
            self.is_put_off, self._pace.switch_s = False, time.monotonic() - began_at

    def _stop_at(self) -> float:
        """A version that has arrived tells its deadline before it is switched in, which only `push` may get to.

        So the time for that switch, and for scoring the version, is kept free too.
        """
        if not (self._awaited and self._awaited.is_back()):
            return self._heard_from(self._deadline) if self._deadline else math.inf
        with contextlib.suppress(ExactMergeError):  # The push will raise it.
            if arrival := self._awaited.brought():
                return self._heard_from(arrival.deadline) - SLOWER * max(self._pace.switch_s, self._pace.scoring_s)
        return math.inf if self._warms_up() else -math.inf  # The round will begin again.

    def _heard_from(self, deadline: Deadline) -> float:
        """A loop that heard news untrained could not push, so it listens only from its first change on."""
        is_done = self._over or self._sent or self._followed is deadline
        if not is_done and (self._learner.group.leads or self._agreed) and not self._warms_up():
            deadline.follow()
            self._followed = deadline
        return deadline.stop_at

    def _warms_up(self) -> bool:
        """A first step may have a rate of 0, and a loss scaler skips a few. A push would then be refused."""
        if self.is_put_off or len(self._step_ends) == self._step_ends.maxlen:
            return False
        return frozen.fingerprint(self._learner.live.trained()) == self._untrained

    def _own_claim(self, examples: int, was_stopped: bool) -> Claim:
        # After a restart, a Trainer takes the same records again or counts its steps from before.
        weight = 1 if self.weigh else max(1, round(examples * max(self.share, self.resumed)))
        done = UNTOLD_PROGRESS if self.progress is None else self._done
        # A loop of its own gives only the examples that it got through, and `train` checks each record itself.
        out_of = 0 if self.weigh or (self.progress is None and self._may_stop_early) else examples
        return Claim(weight, done if was_stopped else 1.0, 1, {self.order: done} if self.order else {}, out_of)

    def _is_cut_short(self, late: Claim, lap: Lap, was_stopped: bool, deadline: Deadline) -> bool:
        # A loop that goes by `seconds_left` does not say why it ended. It was stopped if little time is left.
        was_stopped |= self._may_stop_early and deadline.stop_at - time.monotonic() < lap.busy_s
        if not (was_stopped or self.is_interrupted):
            return False
        is_told = self.is_interrupted or deadline.was_paused
        is_short = self._pace.is_cut_short(late.rounds + self._done, lap.busy_s, deadline.round_s, is_told)
        if not is_told:
            self._pace.note_stop(lap.busy_s)
        return is_short

    def _fallback(self, own: Claim) -> Fallback | None:
        """In the first process, if the round holds late work."""
        late, version = self._learner.carrier.late_work, self._learner.loaded
        if not (late and version and self.holds_late_work):
            return None
        kept = 1 - late.progress_in_it / own.rounds if own.rounds > late.progress_in_it else 0.0
        return Fallback(late, max(1, round(kept * self._weighed(own).examples)), version)

    def _heard_answer(self) -> Answer:
        try:
            self._await_answer()
        except Exception as error:
            note_heard(error)
            raise
        return self._answer

    def _weighed(self, claim: Claim) -> Claim:
        return replace(claim, examples=max(claim.examples, self.weigh(claim.taken))) if self.weigh else claim

    def _check(self, call: str) -> list[bool]:
        try:
            return self._learner.group.each(call, self._learner.check)
        except Refused:  # A save only samples the base, so it may have kept this work.
            self._carry_nothing()
            raise

    def _may_be_carried(self) -> bool:
        verdict, work = self._learner.verifier.verdict(), self._learner.site.workspace.folder
        self._learner.carrier.note_code(verdict.own_code)
        if self._losses.private or verdict.state != "verified" or dropped.has(work, verdict.training):
            return False
        if self.is_ahead and self._learner.verifier.was_set():
            return False  # A state from before the last push would take back steps that have counted.
        return all(map(math.isfinite, read_all(each.detach().sum() for each in self._learner.live.trained())))

    def _verdict(self) -> Verdict:
        """Of all processes, since their gradients are averaged."""
        verdicts = self._learner.group.each("push", self._learner.verifier.verdict)
        names = {name for each in verdicts for name in each.own_code}
        allowed = {pattern for each in verdicts for pattern in each.allowed_code}
        self._learner.carrier.note_code(names)
        return dataclasses.replace(worst(verdicts), own_code=tuple(sorted(names)), allowed_code=tuple(sorted(allowed)))

    def _carry_nothing(self) -> None:
        self._carries = False
        self._learner.carrier.forget()

    def _is_private(self, metrics: Mapping[str, float]) -> bool:
        is_private = self._losses.private or EPSILON in metrics or EPSILON in self.metrics
        if is_private and (self._awaited or self._carried):
            self._carry_nothing()
            raise Refused(
                "this private round holds work from before its version, and an upload must hold only its planned "
                "steps. Train the round again, without overlap=True"
            )
        return is_private

    def _was_held_under_noise(self, is_private: bool, verdict: Verdict) -> bool:
        """A loop that writes to the adapter between its steps may be adding noise, whatever its push says."""
        learner = self._learner
        if not (is_private or (verdict.state == "unverified" and learner.verifier.was_set())):
            return False
        was_held = unreached.has_undone_a_step(learner.live)
        if is_private or was_held:
            unreached.leave_alone(learner.live)
        return was_held

    def _check_trained(self) -> str:
        """The adapter's fingerprint."""
        learner = self._learner
        learner.live.undo_casts()
        trained, *others = learner.group.each("push", lambda: frozen.fingerprint(learner.live.trained()))
        if any(other != trained for other in others):
            raise Refused(
                "the processes hold different adapters, and only the first one's would count. "
                "Average their gradients, as Trainer and DistributedDataParallel do"
            )
        if trained == self._untrained:
            raise Mendable(
                "the adapter has not changed in this round, so pushing it would only dilute the others. "
                "Train round.model, with an optimizer made from its parameters",
                trouble="untrained",
            )
        return trained

    def _trains_on(self, lap: Lap, was_stopped: bool, deadline: Deadline) -> bool:
        is_last = self._until is not None and self.number >= self._until
        gains = gains_by_training_on(lap, was_stopped, deadline.stop_at - self._begun_at)
        return self._carries and gains and not (is_last or self._sent or self.had_reference)

    def _deliver(self, upload: Upload, through: Group | Trip[Any]) -> None:
        learner = self._learner

        def deliver() -> Answer:
            uploader = Uploader(learner.site, learner.live, learner.carrier, learner.uplink)
            try:
                answer = uploader.deliver(upload, self.before_upload, self.before_attempt)
                if answer.receipt and upload.fallback:
                    self.claim = replace(self.claim, examples=answer.receipt.examples)
                self.after_upload(answer)
            finally:  # Beside the upload, the score would open a second connection in the nodes' busiest seconds.
                filing = learner.scorer.file(None if upload.is_second else self._score)
            filing.result()
            return answer

        self._answer = through.lead("push", deliver)
        is_proven = upload.verdict.state == "verified"  # Otherwise a second try would be refused too.
        self.is_lost |= self._answer.code == "paused" or (self._answer.code == "withdrawn" and is_proven)
        self.after_answer(self._answer.counted)

    def _follow(self) -> None:
        if self._deadline and self._learner.group.leads:
            self._deadline.follow()

    def _under_way(self) -> "Round | None":
        newest = self._learner.newest_round or self
        return None if newest._over else newest

    def _all_metrics(self, users: dict[str, float], is_private: bool, lap: Lap) -> dict[str, float]:
        learner = self._learner
        totals, counts = zip(*learner.group.each("push", self._losses.sums), strict=True)
        own = {"loss": sum(totals) / sum(counts)} if sum(counts) else {}
        # A loss has no noise, so it is outside the guarantee. So is the time that the steps took.
        own = own | self.metrics if learner.send_losses and not is_private else {}
        own |= {BASE_BITS: learner.live.base_bits} if learner.live.base_bits else {}
        sent = checked_metrics({name: value for name, value in own.items() if math.isfinite(value)} | users)
        times = {
            "training_s": max(0.0, lap.busy_s - self._pace.scoring_s),
            "pull_s": self._pace.pull_s,
            "last_push_s": learner.uplink.last_push_s,  # This push's own is not known before it leaves.
        }
        pace = {IDLE_SHARE: lap.idle_share} | {name: round(each, 3) for name, each in times.items() if each is not None}
        for name, value in pace.items() if learner.send_losses and not is_private else ():
            if len(sent) < METRICS_A_PUSH:
                sent.setdefault(name, value)
        return sent
