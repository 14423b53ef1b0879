"""Which round a Learner takes next: one whose version it has waited for, or one that it begins ahead of its version."""

import atexit
import contextlib
import functools
import logging
import os
import time
from collections.abc import Callable, Iterator
from typing import Any

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.http.versions import wait_for_version
from exactmerge.client.site.history import SEAL_LOST
from exactmerge.client.site.timing import SPARE_S
from exactmerge.client.units import time_text
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.presence import Activity, Trouble
from exactmerge.formats.review import asked_epsilon
from exactmerge.train.background_transfer import Trip
from exactmerge.train.deadline import Deadline, Pace
from exactmerge.train.ending import Ending
from exactmerge.train.member import Arrival, Member
from exactmerge.train.model import incoming
from exactmerge.train.patience import patiently
from exactmerge.train.round import Round
from exactmerge.train.scorer import ASKED

log = logging.getLogger(__name__)

LOOK_AGAIN_S = 30.0

Adjust = Callable[[dict[str, Any]], None]


class Schedule:
    def __init__(
        self,
        learner: Member[Round],
        ending: Ending,
        pace: Pace,
        until: int | None,
        adjust: Adjust | None,
        overlap: bool,
    ) -> None:
        self._ending, self._pace = ending, pace
        self._learner, self._site, self._group = learner, learner.site, learner.group
        self._until, self._adjust, self._overlap = until, adjust or (lambda _: None), overlap
        self._is_sampled = False  # Then the next round is unlikely to draw this site, so it does not train ahead.

    def rounds(self, count: int | None) -> Iterator[Round]:
        learner, done, process = self._learner, 0, os.getpid()
        last: Round | None = None  # the last that took place
        round: Round | None = None
        state: Activity = "stopped"
        trouble: Trouble | None = None
        has_left = False

        def leave() -> None:
            nonlocal has_left
            # A forked child has no upload under way, and does not speak for the site.
            if has_left or os.getpid() != process:
                return
            has_left = True
            self._site.transport.presence.say("active")
            try:
                learner.settle()
            except Exception:
                self._ending.tell("stopped", "failed")
                raise
            self._ending.tell("finished" if round and round.is_just_pushed else state, trouble)

        # If a program ends while it holds this generator, the trip's threads are stopped before it is closed.
        atexit.register(at_exit := functools.partial(self._ending.keeping_errors, leave))
        try:
            while count is None or done < count:
                with learner.clock.counting(idle=True):
                    round = self._ahead_of(last) or self._after(last)
                if round is None:
                    break
                if self._overlap and done + 1 != count and not self._is_sampled:
                    round.bring = self._bring
                self._site.transport.presence.say("training", learner.trouble)
                try:
                    yield round
                finally:
                    round.leave_loop()
                round.end()
                if not round.is_put_off:
                    done, last = done + 1, round
            state = "finished"
        except KeyboardInterrupt:
            learner.call_off()
            raise
        except Exception:
            trouble = "failed"
            raise
        finally:
            atexit.unregister(at_exit)
            leave()

    def _ahead_of(self, last: Round | None) -> Round | None:
        """The next round, if the last one's upload is on its way and the model can go on from it."""
        learner = self._learner
        if not (last and learner.trip and last.left_the_model()):
            return None
        self._adjust(dict(last.settings))
        if not (learner.trip and last.left_the_model() and learner.go_on()):  # Adjusting may have changed either.
            return None
        learner.declare_start()  # Only a verified push has a trip, and the model is still as it was pushed.
        ahead = Round(learner, self._pace, last.number + 1, last.settings, self._until, learner.trip)
        return learner.note_round(ahead)

    def _bring(self, last: Round, trip: Trip[Arrival | None]) -> Arrival | None:
        """On the trip's thread. None if the next round cannot go on as it has begun."""
        learner = self._learner
        latest = trip.lead("rounds", functools.partial(self._next_open, last, in_turn=False))
        if latest is None or latest.ended or latest.sampled or latest.paused or latest.settings != last.settings:
            return None
        if last.is_lost:
            return None
        last.heed(latest)
        with self._pace.timing_pull():
            prepared = incoming.prepare(self._site, learner.live, trip.group, *learner.held)
        with contextlib.ExitStack() as unless_wanted:
            unless_wanted.callback(prepared.close)
            fate = trip.lead("rounds", lambda: learner.carrier.judge(prepared.stamp))
            latest, push_s = trip.lead("rounds", learner.own_timing)
            if not fate or fate.state == "unknown" or self._is_past_the_end(prepared.stamp):
                return None
            unless_wanted.pop_all()
        deadline = Deadline(self._site, prepared.stamp.version, latest, time.monotonic(), push_s)
        return Arrival(prepared, fate, deadline, learner.upload_bytes(latest))

    def _after(self, last: Round | None) -> Round | None:
        """Wait for the next round, and load its version."""
        learner, passed_over = self._learner, False
        self._site.transport.presence.say("waiting", learner.trouble)
        learner.settle()
        while latest := self._group.lead("rounds", functools.partial(self._next_open, last)):
            if last:
                last.heed(latest)
            learner.has_ended = latest.ended
            if latest.ended:
                self._score_last(latest)
                break
            self._adjust(dict(latest.settings))
            with self._pace.timing_pull():
                stamp = learner.load()
            latest, push_s = learner.timing()
            if not latest.open or latest.version > stamp.version or latest.last_pushed > stamp.version:
                continue  # A round ended during the download.
            if latest.paused:
                continue
            if self._is_past_the_end(stamp):
                break
            deadline = Deadline(self._site, stamp.version, latest, time.monotonic(), push_s)
            # A push that cannot arrive would hold the link while the next version waits to be fetched.
            left_s = 0.0 if latest.deadline is None else latest.deadline - latest.now
            if 0 < left_s < push_s < (latest.round_s or 0) and not passed_over:
                passed_over = True
                self._group.lead("rounds", functools.partial(self._let_pass, latest))
                continue
            return self._open(stamp, latest, deadline)
        return None

    def _score_last(self, latest: Latest) -> None:
        learner = self._learner
        if not learner.scores_versions:
            return
        self._adjust(dict(latest.settings))
        learner.load()
        score, _ = learner.measure(latest.settings)

        def file() -> None:
            if not learner.scorer.file(score).result():
                raise Unavailable("the cluster has not taken the last version's score")

        self._group.lead("rounds", lambda: patiently(file))

    def _open(self, stamp: Stamp, latest: Latest, deadline: Deadline) -> Round:
        learner = self._learner
        round = learner.note_round(Round(learner, self._pace, stamp.version + 1, latest.settings, self._until))
        round.begin(deadline, learner.upload_bytes(latest))
        self._is_sampled = latest.sampled
        if self._carries(latest) or self._resumes_refused_work(stamp, latest):
            round.take_work(self._group.lead("rounds", lambda: learner.carrier.judge(stamp)))
        else:
            learner.carrier.forget()
        if deadline.stop_at <= time.monotonic() and self._group.leads:
            log.warning(
                "round %d leaves no time to train, since a push takes about %s. If that keeps happening, "
                "lower the rank or ask the admin for longer rounds",
                *(round.number, time_text(deadline.push_s)),
            )
        return round

    def _is_past_the_end(self, stamp: Stamp) -> bool:
        return self._until is not None and stamp.version >= self._until

    def _takes_part(self, latest: Latest) -> bool:
        """Work that missed its round does not wait for the site's next turn, by when it would be too old."""
        if latest.paused:
            return False
        return latest.drawn or (self._carries(latest) and self._learner.carrier.has_late_work(latest))

    def _misses_seal(self, latest: Latest) -> bool:
        return self._site.workspace.history().misses_seal(latest)

    def _resumes_refused_work(self, stamp: Stamp, latest: Latest) -> bool:
        has_work = functools.partial(self._learner.carrier.has_refused_work, stamp)
        return asked_epsilon(latest.settings) is None and self._group.lead("rounds", has_work)

    def _carries(self, latest: Latest) -> bool:
        return self._overlap and asked_epsilon(latest.settings) is None

    def _next_open(self, last: Round | None, in_turn: bool = True) -> Latest | None:
        # A round that this site is done with, although it has no upload in it.
        left_out, awaited = last.number if last and not (last.counted or last.is_lost) else 0, None
        while True:
            latest = patiently(self._site.latest)
            incoming.check_model(latest.model_id, self._learner.held.stamp)
            self._learner.scorer.best_by = latest.best_by
            if self._learner.scorer.has_requests(latest):
                if in_turn:
                    raise Refused("the admin asks for scores", ASKED)
                return None
            if latest.ended:
                return latest
            if not latest.open or latest.version + 1 != left_out:
                left_out = 0  # If that round is ever open again, a restore has made it so.
            # The cluster knows what this site has pushed, so a restart needs no record of its own.
            last_round = max(left_out, latest.last_pushed, latest.version if latest.open else latest.version + 1)
            if self._until is not None and last_round >= self._until:
                return None
            if latest.paused and not in_turn:  # The site must not train ahead all through the pause.
                return latest
            if last_round <= latest.version:
                # An upload that is kept back must not be trained, and paid for, again.
                if not self._misses_seal(latest) and (not in_turn or self._takes_part(latest)):
                    return latest
                self._sit_out(latest)
                continue
            if last_round != awaited:
                log.info("waiting for version %d", awaited := last_round)
            try:  # A restore may take the site's upload out of the round.
                self._site.wait(after=last_round - 1, timeout=LOOK_AGAIN_S)
            except ExactMergeError as error:
                if not (isinstance(error, Unavailable) or error.code == "ended"):
                    raise

    def _sit_out(self, latest: Latest) -> None:
        """Until the round is published, draws this site after all, or is resumed or sealed."""
        site, version = self._site, latest.version
        if self._misses_seal(latest):
            log.warning("%s", SEAL_LOST)
        elif not latest.paused:
            log.info("round %d drew other sites; waiting for this site's turn", version + 1)

        def is_news(now: Latest) -> bool:
            return (
                (now.drawn, now.paused, now.sealed) != (latest.drawn, latest.paused, latest.sealed)
                or now.asked != latest.asked
                or now.ended
                or now.manifest != latest.manifest
            )

        with contextlib.suppress(Unavailable):
            site.run(wait_for_version(site.transport, site.model, version, is_news=is_news))

    def _let_pass(self, latest: Latest) -> None:
        log.info("round %d ends before a push could arrive; waiting for the next", latest.version + 1)
        with contextlib.suppress(Unavailable):  # The round may need this site after all, to reach its minimum.
            self._site.wait(after=latest.version, timeout=(latest.deadline or 0) - latest.now + SPARE_S)
