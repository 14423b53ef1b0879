"""One round at one site: how long it may train, and its push."""

import logging
import math
import time
from collections import deque
from collections.abc import Mapping
from typing import Any, Protocol

from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.site.site import Site
from exactmerge.client.units import whole_number
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.api import Latest
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.proof import Verdict, worst
from exactmerge.formats.review import BASE_BITS
from exactmerge.train import frozen
from exactmerge.train.callback import RoundCallback
from exactmerge.train.deadline import Deadline, Uplink
from exactmerge.train.group import Group
from exactmerge.train.live import LiveModel
from exactmerge.train.losses import LossMeter
from exactmerge.train.patience import patiently
from exactmerge.verify.judging import declare
from exactmerge.verify.trainer.verifier import Verifier

log = logging.getLogger(__name__)

# Why an upload did not count, where the right thing to do is to go on with the next round.
MISSED = {
    "round_closed": "it closed while this site was training",
    "forgotten": "it is long over",
    "set_aside": "an admin set this site's upload aside",
    "outlier": "its update is far larger than those of other sites; look at the records and the learning rate",
    "duplicate": "an earlier upload of this site already counts in it",
}
CUT_SHORT = 1.5  # A push that the close cut off would have taken longer than it did.


def last_pushed(latest: Latest) -> int:
    return latest.receipt.round if latest.receipt else 0


class Member(Protocol):
    """What a round needs of the Learner that takes part in it."""

    site: Site
    group: Group
    uplink: Uplink
    live: LiveModel
    send_losses: bool
    exact: bool

    @property
    def start(self) -> Stamp: ...

    @property
    def newest_round(self) -> "Round | None": ...

    def check(self) -> None: ...

    def check_setup(self, tokenizer: Any) -> None: ...


class Round:
    """Train `model`, then call `push`. With several processes, each makes every call."""

    def __init__(
        self, learner: Member, stamp: Stamp, deadline: Deadline, settings: Mapping[str, Any], size: float
    ) -> None:
        self.number = stamp.version + 1
        self.model = learner.live.model
        self.settings = dict(settings)
        self.metrics: dict[str, float] = {}
        self.receipt: Receipt | None = None
        self.counted = False  # whether the round has an upload from this site
        self.share = 1.0  # of its examples that the site got through, where the deadline stopped it
        self.timed_step: int | None = None
        self._learner, self._stamp, self._deadline, self._size = learner, stamp, deadline, size
        self._losses = LossMeter(self.model, learner.live.trained())
        self._untrained = frozen.fingerprint(learner.live.trained())
        self._sent: str | None = None
        self._step_ends: deque[float] = deque([time.monotonic()], maxlen=9)
        self._stopped_at: float | None = None  # What a trainer does from then on takes from the push's time too.
        self._over = False

    @property
    def seconds_left(self) -> float:
        """Until training must stop, for the push to arrive in time. Infinite if the round has no deadline."""
        return max(0.0, self._deadline.stop_at - time.monotonic())

    def time_is_up(self) -> bool:
        """Ask after each step. True if another would make the push late, or the round has ended."""
        group, ends = self._learner.group, self._step_ends
        if group.leads:
            self._deadline.follow()
        ends.append(time.monotonic())
        step_s = max(ends[i] - ends[i - 1] for i in range(min(2, len(ends) - 1), len(ends)))
        is_up = group.each("time_is_up", lambda: step_s > self.seconds_left)[0]
        self._stopped_at = ends[-1] if is_up else None
        return is_up

    def has_ended(self) -> bool:
        """Whether the round has gone on without this site. One that is past its deadline may still wait for it."""
        if self._learner.group.leads:
            self._deadline.follow()
        return self._learner.group.each("has_ended", lambda: self._deadline.round_has_ended)[0]

    def callback(self) -> RoundCallback:
        """For a transformers Trainer. It shuffles anew and stops in time, and `push` scales the weight to match."""
        return RoundCallback(self._under_way, self._learner.live.undo_casts, self._learner.check_setup)

    def push(
        self, examples: int, metrics: Mapping[str, float] | None = None, *, assume_start: bool = False
    ) -> Receipt | None:
        """Upload the adapter with this weight. Returns None if the round went on without it."""
        began_at, learner, self._stopped_at = self._stopped_at or time.monotonic(), self._learner, None
        if self._over:
            raise Refused(f"the model has moved on from round {self.number}; push inside the loop", "wrong_start")
        if learner.start.manifest == self._stamp.manifest:  # It may have been loaded again, in another shape.
            self._stamp = learner.start
        weight = max(1, round(whole_number(examples, "examples", 1) * self.share))
        learner.live.undo_casts()
        trained, *others = learner.group.each("push", lambda: frozen.fingerprint(learner.live.trained()))
        if trained == self._sent:
            return self.receipt
        if any(other != trained for other in others):
            raise Refused(
                "the processes hold different adapters, and only the first one's would count. "
                "Average their gradients, as Trainer and DistributedDataParallel do"
            )
        if trained == self._untrained:
            raise Refused(
                "the adapter has not changed in this round, so pushing it would only dilute the others. "
                "Train round.model, with an optimizer made from its parameters"
            )
        learner.group.each("push", learner.check)
        verdict = worst(learner.group.each("push", Verifier.of(learner.live.model.get_base_model()).verdict))
        self._deadline.end()
        own = self._own_metrics()
        sent = {name: value for name, value in own.items() if math.isfinite(value)} | dict(metrics or {})
        try:
            self.receipt = learner.group.lead("push", lambda: self._send(weight, sent, began_at, verdict, assume_start))
        except ExactMergeError as error:
            # The site's own folder also refuses a duplicate, of what it has sent under another site's name.
            unfounded = error.code == "duplicate" and not learner.group.lead("push", self._has_receipt)
            if error.code not in MISSED or self._sent or unfounded:
                raise
            if learner.group.leads:
                log.warning("this work is not part of round %d: %s", self.number, MISSED[error.code])
            self.counted = error.code == "duplicate"
        else:
            self.counted = True
        self._sent = trained
        self._losses.remove()
        return self.receipt

    def start_again(self) -> None:
        """The Learner has loaded a version. If it is this round's start, the model may have new parameters."""
        live = self._learner.live
        if self._over or self._sent or self._learner.start.manifest != self._stamp.manifest:
            return
        self.model, self.share, self._stopped_at = live.model, 1.0, None
        self._losses.remove()
        self._losses = LossMeter(self.model, live.trained(), self._losses.private)
        self._untrained = frozen.fingerprint(live.trained())

    def heed(self, latest: Latest) -> None:
        """An admin may set an upload aside after it was accepted, and a restore may lose it."""
        lost = max(latest.version, last_pushed(latest)) < self.number
        if lost or (latest.set_aside and last_pushed(latest) == self.number):
            self.counted = False

    def end(self) -> None:
        self._over = True
        self._deadline.end()
        self._losses.remove()

    def _under_way(self) -> "Round | None":
        newest = self._learner.newest_round or self
        return None if newest._over else newest

    def _has_receipt(self) -> bool:
        return last_pushed(patiently(self._learner.site.latest)) >= self.number

    def _own_metrics(self) -> dict[str, float]:
        learner = self._learner
        totals, counts = zip(*learner.group.each("push", self._losses.sums), strict=True)
        own = {"loss": sum(totals) / sum(counts)} if sum(counts) else {}
        # A loss has no noise, so it is outside the guarantee of Opacus.
        own = own | self.metrics if learner.send_losses and not self._losses.private else {}
        return own | ({BASE_BITS: learner.live.base_bits} if learner.live.base_bits else {})

    def _send(
        self, weight: int, metrics: Mapping[str, float], began_at: float, verdict: Verdict, assume_start: bool
    ) -> Receipt:
        learner, tries = self._learner, 0
        records = learner.live.records(self._stamp)
        declare(records, self._stamp, verdict)

        def send() -> Receipt:
            nonlocal tries
            tries += 1
            return learner.site.push_factors(
                records, weight, self._stamp, assume_start=assume_start, metrics=metrics, exact=learner.exact
            )

        try:
            receipt = patiently(send)
        except Refused as refusal:
            took_s = time.monotonic() - began_at
            if refusal.code == "round_closed" and tries == 1 and took_s > self._deadline.push_s > 0:
                learner.uplink.note(self._size, CUT_SHORT * took_s, late=True)
            raise
        if tries == 1:  # Otherwise it has timed an outage.
            learner.uplink.note(self._size, time.monotonic() - began_at)
        return receipt
