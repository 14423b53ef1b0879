"""What `exactmerge train` does in each round."""

import contextlib
import functools
import gc
import itertools
import logging
import math
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import torch

from exactmerge.client import files
from exactmerge.client.site.privacy_markers import FolderMarker, MachineMarker
from exactmerge.client.site.push.basis import Withdrawn
from exactmerge.client.site.site import Site
from exactmerge.client.site.timing import reserve_s
from exactmerge.client.site.workspace import BUDGET_FILE
from exactmerge.client.units import time_text
from exactmerge.durable import exists
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.charges import Standing
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.formats.review import EPSILON, IDLE_SHARE, PRIVATE_ROUNDS, asked_epsilon
from exactmerge.rounds.recipe import Settings
from exactmerge.train.command import locks, recoverable_refusals, shifts, steps
from exactmerge.train.command.course import Course, weight
from exactmerge.train.command.options import Options, Report, check_privacy, follow
from exactmerge.train.command.recoverable_refusals import Limits, Mendable, PaidRefusal, mendable
from exactmerge.train.command.requests import Requests
from exactmerge.train.command.stopping import Stop, Terminated
from exactmerge.train.command.tally import Tally
from exactmerge.train.data.records import Record
from exactmerge.train.data.source import Source, blaming_records
from exactmerge.train.data.tokens import Piece
from exactmerge.train.group import own_group
from exactmerge.train.learner import Learner
from exactmerge.train.metrics import measure, named, with_policy
from exactmerge.train.model.loading import language_loader, recompute_activations
from exactmerge.train.patience import patiently
from exactmerge.train.private import payments
from exactmerge.train.round import Round
from exactmerge.train.scorer import ASKED
from exactmerge.train.upload import MISSED, Answer

if TYPE_CHECKING:
    from exactmerge.train.private.privacy import Budget

log = logging.getLogger(__name__)

# Of the time for training, what a private round's steps are planned to take. The rest is for the download, and for
# records that are longer or more than expected. See journal/training-privacy.md.
PLANNED_SHARE = 0.6
UNLESS_NEW = "If none of these records was ever trained on, give --new-records"


def run_job(
    site: Site, options: Options, source: Source, held_out: Source | None, report: Report, tally: Tally
) -> None:
    names = [locks.TRAINER] if options.hours else [locks.COMMAND, locks.TRAINER]
    stop, tell = Stop(), recoverable_refusals.tell if own_group().leads else lambda *_: None
    asked = Requests(site, options, held_out)

    def reaches_programmes_end() -> bool:
        try:
            return Job(site, options, source, held_out, report, stop, tally, asked).run()
        except Mendable as refusal:
            if not (options.stay and own_group().lead("latest", lambda: patiently(site.latest)).ended):
                raise
            log.warning("%s", str(refusal))  # The next programme may have other settings.
            return True

    def job() -> None:
        while reaches_programmes_end() and options.stay:
            _await_programme(site, asked)

    with stop.on_sigterm(), _held(*(locks.alone_in(site.workspace.folder, name) for name in names)):
        site.transport.presence.say("starting")
        # The end of a day may have come before every process had heard the last answer.
        tally.rounds, tally.counted = own_group().lead("tally", lambda: (tally.rounds, tally.counted))
        try:
            while not _ran_to_its_end(site, job):
                if options.has_had(tally.rounds):
                    tally.check(site.latest)
                    break
                gc.collect()  # The old base must be gone before another is loaded.
                _ran_to_its_end(site, lambda: own_group().lead("scores", asked.answer))
        except KeyboardInterrupt:
            tell(site, "stopped")
            raise
        except Exception as error:
            tell(site, "stopped", options.to_tell(error))
            raise
        tell(site, "finished")


def _ran_to_its_end(site: Site, job: Callable[[], None]) -> bool:
    """False if the admin asks for scores, or after a take-over. A push that was in doubt by then ends as `unknown`."""
    try:
        job()
    except ExactMergeError as error:
        if error.code == ASKED:
            return False
        if error.code not in ("moved", "unknown") or not own_group().lead("follow", lambda: patiently(site.follow)):
            raise
        return False
    return True


def _await_programme(site: Site, asked: Requests) -> None:
    """Without the model, until the admin reopens the programme. A take-over ends it as it does a job."""
    gc.collect()
    torch.cuda.empty_cache()
    log.info("the programme has ended; waiting for the next")
    site.transport.presence.say("waiting")

    def wait() -> None:
        while recoverable_refusals.watch(site, lambda latest: not latest.ended or asked.are_open(latest)).ended:
            asked.answer()

    own_group().lead("programme", wait)


@contextlib.contextmanager
def _held(*wanted: contextlib.AbstractContextManager[None]) -> Iterator[None]:
    """The first process holds these locks for all."""
    with contextlib.ExitStack() as stack:

        def take() -> None:
            for lock in wanted:
                stack.enter_context(lock)

        own_group().lead("lock", take)
        yield


class Job:
    def __init__(
        self,
        site: Site,
        options: Options,
        source: Source,
        held_out: Source | None,
        report: Report,
        stop: Stop,
        tally: Tally,
        asked: Requests,
    ) -> None:
        self._tally, self._earlier = tally, Tally(tally.rounds, tally.counted)
        self._stop, self._paid_refusal = stop, PaidRefusal(site.workspace.folder)
        self._had_precedent = False  # when the site last asked what its upload is judged by
        self._failures = 0  # since the last upload that was accepted
        self._options, self._source, self._held_out, self._group = options, source, held_out, own_group()
        # Through any link, so that every name for one budget has the same lock and the same file.
        self._budget_path = Path(os.path.realpath(options.budget or site.workspace.folder / BUDGET_FILE))
        self._budget: Budget | None = None
        self._cut_for: tuple[int, bool] | None = None
        self._pieces: list[Piece] = []
        self._site, self._report, self._records_digest = site, report, ""
        if not self._group.leads:
            logging.getLogger("exactmerge.train").setLevel(logging.ERROR)
        self._read()
        self._metrics = named(name for name in options.metrics or () if name != "loss")  # beside the held-out loss
        self._folder_mark = FolderMarker(site.workspace.folder)
        if options.epsilon is None:  # before the cluster hears of it
            self._group.lead("folder", lambda: self._check_folder(options.new_records))
        latest, standing = self._latest(), self._standing()
        self._admins, self._limits = latest.settings, Limits.of(latest, standing)
        self._payments = payments.Payments(latest, standing, options.new_records)
        self._machine_mark = MachineMarker(latest.model_id, site.name)
        paid_here = self._group.lead("marks", self._read_marks)
        self._rounds_charged = max(paid_here, self._payments.rounds(latest, standing))
        self._group.lead("privacy", self._check_privacy)  # before the slow part
        has_pushed = paid_here or self._payments.has_pushed(latest, standing)
        if options.epsilon and has_pushed and not self._group.lead("budget", self._has_budget):
            raise Refused(
                f"this site has pushed before, and there is no {self._budget_path}; name its budget with --budget. "
                + UNLESS_NEW
            )
        self._learner = Learner(
            site,
            options.settings.get("rank", 1),  # The admin's settings come later, once the layout can judge them.
            targets=options.settings.get("targets"),
            load=language_loader(options.device, options.dtype, options.quantize),
            send_losses=options.epsilon is None,
            exact=options.exact,
        )
        self._learner.ending.tells = False  # The command outlasts its loops, and tells of its own end.
        self._learner.scorer.files_at_once = options.epsilon is None and self._group.leads
        self._learner.scorer.has_requests = asked.are_open
        if options.gradient_checkpointing:
            recompute_activations(self._learner.live.model)

    def run(self) -> bool:
        """True if it stopped because the programme has ended."""
        rounds: list[Round] = []
        self._outlast(lambda: self._adjust(self._admins))
        with self._budget_held():
            self._outlast(lambda: self._take_part(rounds))
        if rounds and not any(round.counted for round in rounds[:-1]):
            with contextlib.suppress(Unavailable):
                rounds[-1].heed(self._group.lead("latest", self._site.latest))
        if not self._learner.has_ended:
            counted = self._earlier.counted + sum(round.counted for round in rounds)
            Tally(self._earlier.rounds + len(rounds), counted).check(self._latest)
        return self._learner.has_ended

    def _take_part(self, rounds: list[Round]) -> None:
        options, round = self._options, None
        # A private round counts once it is charged.
        count = None if self._budget else options.rounds and options.rounds - self._earlier.rounds - len(rounds)
        # How many of a private round's steps came before its version would show, and tell of the records' lengths.
        overlap = options.overlap and not self._budget
        turns = self._learner.rounds(count, until=options.until, adjust=self._adjust, overlap=overlap)
        try:
            with contextlib.closing(turns), self._guarded():
                while (self._budget is None or self._budget.rounds_left) and (round := next(turns, None)):
                    if not round.is_ahead:
                        self._group.lead("privacy", self._check_privacy)
                    if self._budget:
                        self._train_privately(round, self._budget)
                    else:
                        with self._stop.deferred():
                            self._train(round)
                    rounds += [] if round.is_put_off else [round]
        except (Mendable, Withdrawn):
            if round:
                round.end()
            if rounds and _was_refused(rounds[-1]):  # beside the round after it
                rounds.pop()
            raise

    @contextlib.contextmanager
    def _guarded(self) -> Iterator[None]:
        try:
            yield
        except KeyboardInterrupt:
            self._learner.call_off()
            raise
        except torch.OutOfMemoryError:
            if self._group.size > 1:  # The others are in the middle of a step.
                raise
            advice = "lower the batch size, the length or the rank, or give --gradient-checkpointing"
            raise Mendable(f"the GPU has run out of memory; {advice}", trouble="out_of_memory") from None

    def _outlast(self, action: Callable[[], None]) -> None:
        """Repeat it after each refusal that the admin can mend, and at once if records were removed."""
        while True:
            try:
                return action()
            except Withdrawn as withdrawal:
                log.warning("%s; training again", withdrawal)
                self._learner.carrier.forget()
                self._stop.strike_if_due()
                continue
            except Mendable as error:  # A copy, since the traceback holds a step's tensors.
                refusal = Mendable(str(error), error.code, error.trouble)
            self._learner.carrier.forget()
            self._learner.live.model.zero_grad()
            torch.cuda.empty_cache()
            with self._stop.deferred(False):
                self._admins = self._group.lead("mending", functools.partial(self._await_mending, refusal)).settings

    def _await_mending(self, refusal: Mendable) -> Latest:
        """In the first process. The admin may have acted already, while the round was trained."""
        options, failed_under = self._options, self._terms(self._admins, self._limits)
        self._failures += 1
        retry_s = recoverable_refusals.retry_s(self._failures)
        log.warning("%s. Waiting for the admin's change, or for %s", refusal, time_text(retry_s))
        self._site.transport.presence.say("blocked", options.to_tell(refusal))

        def is_over(latest: Latest) -> bool:
            if latest.ended or options.is_over(latest):
                return True
            standing = payments.standing(self._site)
            self._limits = Limits.of(latest, standing)
            if self._had_precedent and not standing.has_precedent:  # The admin has cleared it.
                self._had_precedent = False
                return True
            has_moved_on = self._failures == 1 and latest.manifest != self._learner.held.stamp.manifest
            return has_moved_on or self._terms(latest.settings, self._limits) != failed_under

        latest = recoverable_refusals.watch(self._site, is_over, retry_s)
        # At the programme's end it goes back once, to score the last version.
        if self._learner.has_ended if latest.ended else options.is_over(latest):
            raise refusal
        self._learner.has_ended = latest.ended
        return latest

    def _terms(self, admins: Mapping[str, Any], limits: Limits) -> str:
        """Names all that the admin has set and that bears on this site."""
        return digest(encode([self._follow(admins, lambda _: None), asked_epsilon(admins) is None, limits]))

    def _follow(self, admins: Mapping[str, Any], pass_over: Callable[[str], None]) -> Settings:
        return follow(self._options.settings, admins, self._learner.layout, self._learner.live.names, pass_over)

    def _latest(self) -> Latest:
        return self._group.lead("latest", lambda: patiently(self._site.latest))

    def _standing(self) -> Standing:
        return self._group.lead("standing", lambda: payments.standing(self._site))

    def _check_folder(self, has_new_records: bool = False) -> None:
        """For a run without noise."""
        advice = "shows that this site trains privately; give --epsilon, --delta and --rounds"
        if self._has_budget():
            raise Refused(f"{self._budget_path} {advice}")
        if self._folder_mark.shows_budget() and not has_new_records:
            raise Refused(f"{self._folder_mark.path} {advice}. {UNLESS_NEW}")
        self._folder_mark.path.unlink(missing_ok=True)

    def _read_marks(self) -> int:
        """The rounds that this machine has seen the site pay for, on these records."""
        if self._options.new_records:
            self._machine_mark.note(0)
        return self._machine_mark.rounds()

    def _mark(self, budget: "Budget") -> "Budget":
        self._folder_mark.note_budget()
        self._machine_mark.note(len(budget.rounds))
        return budget

    def _has_budget(self) -> bool:
        with files.disk_errors(self._budget_path.parent, "the privacy budget"):
            return exists(self._budget_path)

    def _read(self) -> None:
        for source in filter(None, (self._source, self._held_out)):
            if source.take(self._group.lead("records", source.changed)):
                self._cut_for = None

    def _adjust(self, admins: Mapping[str, Any]) -> None:
        """Before each round."""
        self._admins, slips = dict(admins), list[str]()
        check_privacy(self._options.epsilon, admins)
        learner, before = self._learner, self._source.records
        self._read()
        if self._source.lacks_any(before):  # As after an opt-out, so no later upload may hold steps on them.
            learner.settle()
            learner.carrier.forget()
            log.info("records were removed, so no work from before is carried")
        settings = self._follow(admins, slips.append)
        learner.trouble = "bad_setting" if slips else None
        for slip in slips:
            log.warning("%s", slip)
        self._settings, learner.rank, learner.targets = settings, settings.rank, settings.targets
        cut = steps.longest(learner.live.model, settings.length), settings.completions_only
        if cut != self._cut_for:
            own = self._follow({}, slips.append)
            is_own = (own.length, own.completions_only) == (settings.length, settings.completions_only)
            with blaming_records() if is_own else mendable("unsuited_records"):
                self._tokenize(cut)
        learner.carrier.recipe = digest(encode([self._records_digest, settings]))

    def _tokenize(self, cut: tuple[int, bool]) -> None:
        learner, self._cut_for = self._learner, None
        self._pieces = steps.pieces_for(learner.live.model, self._source.records, learner.tokenizer, *cut)
        chats = ((number, each) for number, each in enumerate(self._source.records) if not isinstance(each, str))
        marks = (encode((number, chat.untrained)) for number, chat in chats if chat.untrained)
        labels = (encode(piece.label) for piece in self._pieces if piece.label is not None)
        self._records_digest = digest(*(encode(piece.tokens) for piece in self._pieces), *marks, *labels)
        if self._held_out:
            pieces = steps.pieces_for(learner.live.model, self._held_out.records, learner.tokenizer, *cut)
            learner.held_out = lambda model: steps.evaluate(model, pieces, self._settings.batch_size, self._group)
            self._score_on(self._held_out.records)
        self._cut_for = cut

    def _score_on(self, records: Sequence[Record]) -> None:
        scorer, tokenizer, chosen = self._learner.scorer, self._learner.tokenizer, self._metrics

        def evaluate(model: Any) -> dict[str, float]:
            wanted = chosen if scorer.best_by == "loss" else with_policy(chosen, scorer.best_by)
            return measure(model, tokenizer, records, wanted)

        scorer.evaluate, scorer.examples = evaluate, len(records)

    def _train(self, round: Round) -> None:
        settings, steps_ahead = self._settings, 0
        course = Course(self._pieces, settings, self._learner.carrier.recipe)
        whole, round.weigh = course.steps, course.weigh
        earlier = course.steps_in(round.take_up(course.order(f"{self._options.seed}/{round.number}"), course.has))
        planned = whole - earlier
        log.info("round %d: training for %d steps", round.number, planned)

        def stop() -> bool:
            nonlocal steps_ahead
            round.progress, steps_ahead = (earlier + batches.taken) / whole, steps_ahead + round.is_ahead
            return round.time_is_up() or self._is_to_stop()

        in_round = settings.in_round(round.number)
        batches = steps.Until(itertools.islice(course.batches(round.order), earlier, None), stop)
        torch.manual_seed(hash((self._options.seed, round.number, self._group.position)))  # for the model's dropout
        try:
            loss = steps.train_by(in_round, round.model, batches, planned, self._group) if planned else None
        except Refused:
            self._learner.carrier.forget()  # Or a restart would resume a run that has diverged.
            raise
        round.progress = (earlier + batches.taken) / whole  # `stop` is not asked after the last step.
        if batches.taken < planned:
            log.info("round %d: stopped after %d steps", round.number, batches.taken)
            round.is_interrupted = self._is_to_stop()
        if round.is_ahead or self._is_to_stop():  # A push that waits for its version must hold no unsaved steps.
            # By the next day the work would be too old to carry, so the end of the hours pushes it.
            is_late = self._options.hours is not None and not shifts.is_on(self._options.hours)
            if round.keep() and self._is_to_stop() and not self._group.each("hours", lambda: is_late)[0]:
                log.info("round %d: the work is saved, and a restart goes on with it", round.number)
                raise Terminated
        told = {"loss": loss, "steps": batches.taken, "steps_ahead": steps_ahead + round.is_ahead}
        with self._stop.deferred(not round.is_ahead):  # This wait has no bound, and its work is saved.
            round.await_version()
        self._push(round, course.records, {"steps": batches.taken} | ({} if loss is None else {"loss": loss}), told)
        if self._is_to_stop():
            self._learner.settle()

    def _is_to_stop(self) -> bool:
        return any(self._group.each("stop", lambda: self._stop.is_asked))

    def _train_privately(self, round: Round, budget: "Budget") -> None:
        """All of the planned steps, or nothing is pushed: how far a round got would tell of the records' lengths."""
        from exactmerge.train.private import privacy

        self._group.lead("refused", lambda: self._paid_refusal.check(self._terms(self._admins, self._limits)))
        planned = int(min(budget.plan.steps, self._steps_that_fit(budget.goal.batch_size)))
        one_pass = math.ceil(budget.records / budget.goal.batch_size)
        wanted = weight(budget.records, planned, min(budget.goal.steps or one_pass, one_pass))
        if (examples := self._claim(wanted)) < wanted:
            log.warning("round %d: its cap lets this site claim %d examples of %d", round.number, examples, wanted)
        epsilon = budget.after_round().spent()  # This is slow, and a close after the charge would waste the round.
        log.info("round %d: training privately for %d steps", round.number, planned)
        drawn = privacy.poisson_batches(self._pieces, budget.plan.rate, self._group)
        batches = steps.Until(itertools.islice(drawn, planned), round.has_ended)
        rate = self._settings.in_round(round.number).learning_rate
        rest = self._settings.warmup_steps, self._settings.weight_decay
        loss = privacy.train(round.model, iter(batches), budget, rate, self._group, *rest)
        told = {"loss": loss if math.isfinite(loss) else None, "steps": batches.taken, "steps_ahead": 0}
        latest = self._group.lead("privacy", self._check_privacy)
        is_paused = latest.paused and not latest.drawn  # This site is, and not only the model.
        round.is_lost = is_paused or latest.heeded != self._learner.start.heeded
        is_void = round.is_lost or round.is_barred(latest)
        if batches.taken < planned or is_void or not _takes_upload(latest, round.number):
            late = (
                "ended before its private steps did, so nothing is pushed or charged. If that keeps "
                "happening, give fewer --steps, or a --length that most records fit"
            )
            lost = "is not charged, as the site " + ("is paused" if is_paused else "has withdrawn records")
            log.warning("round %d %s", round.number, lost if is_void else late)
            if self._group.leads:
                self._report(_result(round, told, False))
            return
        examples = self._claim(wanted)  # The admin may have changed the cap meanwhile.
        self._group.lead("records", self._source.guard())
        with self._stop.deferred():
            paid = self._group.lead("charge", lambda: self._mark(privacy.charge(self._budget_path, budget)))
            self._budget = paid
            self._group.lead("charge", lambda: payments.tell(self._site, paid.id, len(paid.rounds), round.number))
            try:
                self._push(round, examples, {EPSILON: epsilon, PRIVATE_ROUNDS: len(paid.rounds)}, told)
            except Mendable as refusal:
                if self._group.leads and refusal.code != "wrong_start":  # After a restore, which no setting caused.
                    self._paid_refusal.note(self._terms(self._admins, self._limits), refusal)
                raise

    def _claim(self, examples: int) -> int:
        with mendable():
            return self._standing().claim(examples)

    def _push(self, round: Round, examples: int, metrics: Mapping[str, float], told: Mapping[str, Any]) -> None:
        """The round is reported once the cluster has answered, which may be during the next."""

        def report(answer: Answer) -> None:
            if answer.receipt is None and answer.counted and patiently(self._site.latest).receipt is None:
                raise Refused(
                    f"{self._site.workspace.folder} has sent this very adapter as another site's; give each site its "
                    "own records, and its own folder with --dir",
                    "duplicate",
                )
            self._report(_result(round, {**metrics, **told, IDLE_SHARE: round.idle_share}, answer.receipt is not None))
            if answer.receipt:
                self._failures = 0
            if answer.code == "outlier":  # If all sites follow one bad setting, no next round would come.
                raise Mendable(f"round {round.number} refused this site: {MISSED[answer.code]}", answer.code)

        def prepare() -> None:
            if not self._budget:
                self._check_privacy()
            outbox = self._site.workspace.outbox
            with files.disk_errors(outbox.folder, "this push"):
                outbox.keep_basis(model_id, round.number, self._site.name, basis)

        for source in filter(None, (self._source, self._held_out)):
            source.note_training()
        basis, model_id = self._source.basis(), self._learner.held.stamp.model_id
        round.before_upload = prepare
        round.before_attempt, round.after_upload = self._source.guard(), report
        round.after_answer = self._tally.add
        round.push(examples, metrics)

    def _steps_that_fit(self, batch_size: int) -> float:
        """Into a private round. It depends on the rounds' length, the link and the machine, and on no record."""
        from exactmerge.train.private import privacy

        learner = self._learner
        latest, push_s = learner.timing()
        if latest.round_s is None:
            return math.inf
        length = steps.longest(learner.live.model, self._settings.length)
        step_s = privacy.step_s(learner.model, batch_size, length, self._group)
        return max(1.0, PLANNED_SHARE * (latest.round_s - reserve_s(push_s, latest.round_s)) // step_s)

    def _check_privacy(self) -> Latest:
        """In the first process, before each round and push: the admin or another `train` can act at any time."""
        path, budget, latest = self._budget_path, self._budget, patiently(self._site.latest)
        standing = payments.standing(self._site)
        self._limits, self._had_precedent = Limits.of(latest, standing), standing.has_precedent
        if budget:
            from exactmerge.train.private import privacy

            paid = self._payments.rounds(latest, standing, budget.id)
            privacy.check_newest(path, budget, max(paid, self._machine_mark.rounds()))
        elif self._options.epsilon is None:
            self._check_folder()
            if self._payments.rounds(latest, standing) or self._machine_mark.rounds():
                raise Refused(
                    f"this site's last round was trained privately; give --epsilon, --delta and --rounds. {UNLESS_NEW}"
                )
            check_privacy(None, latest.settings)
        return latest

    @contextlib.contextmanager
    def _budget_held(self) -> Iterator[None]:
        options, path = self._options, self._budget_path
        if options.epsilon is None or options.delta is None or options.rounds is None:
            yield
            return
        from exactmerge.train.private import privacy

        # The admin's settings are left out: a plan that they could change between rounds would not be one plan.
        own = follow(options.settings, {}, self._learner.layout, self._learner.live.names)
        goal = privacy.Goal(options.epsilon, options.delta, options.rounds, own.step_size, own.steps)
        busy = f"another `train` is spending the budget in {path}"
        with _held(locks.alone(path.with_name(path.name + ".lock"), "the privacy budget", busy)):
            most_steps = self._steps_that_fit(goal.batch_size)

            def take() -> "Budget":
                with files.disk_errors(path.parent, "the privacy budget"):
                    return privacy.open_budget(path, goal, len(self._source.records), self._rounds_charged, most_steps)

            self._budget = self._group.lead("budget", lambda: self._mark(take()))
            log.info("rounds left: %d, with noise of %.3g", self._budget.rounds_left, self._budget.plan.noise)
            yield
        if not self._budget.rounds_left:
            log.info("the privacy budget is used up, at an epsilon of %.4g", self._budget.spent())


def _was_refused(round: Round) -> bool:
    try:
        _ = round.receipt
    except (Mendable, Withdrawn):
        return True
    return False


def _takes_upload(latest: Latest, number: int) -> bool:
    return latest.open and max(latest.version, latest.last_pushed) < number


def _result(round: Round, told: Mapping[str, Any], accepted: bool) -> dict[str, Any]:
    return {"round": round.number, **told, "examples": round.claim.examples, "accepted": accepted, **round.metrics}
