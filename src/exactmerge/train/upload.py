"""Sends what a round trained, from a copy, so that the model is free meanwhile."""

import logging
import math
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.http.uploading import guarded_by
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.push.judging import check_records
from exactmerge.client.site.site import Site
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.proof import Verdict
from exactmerge.formats.upload import name_of
from exactmerge.train.carrier import Carrier, LateWork
from exactmerge.train.command.recoverable_refusals import mendable
from exactmerge.train.deadline import Uplink
from exactmerge.train.model.live import LiveModel
from exactmerge.train.patience import patiently
from exactmerge.train.unsent import Claim, Values
from exactmerge.verify.judging import declare

log = logging.getLogger(__name__)

# Why an upload did not count, where the right thing to do is to go on with the next round.
MISSED = {
    "round_closed": "it closed while this site was training",
    "forgotten": "it is long over",
    "set_aside": "an admin set this site's upload aside",
    "paused": "an admin has paused this site",
    "outlier": "its update is far larger than those of other sites; look at the records and the learning rate",
    "withdrawn": "this site has withdrawn records since it began",
    "duplicate": "an earlier upload of this site already counts in it",
}
CUT_SHORT = 1.5  # A push that the close cut off would have taken longer than it did.

Records = list[Factors | None]


class Answer(NamedTuple):
    receipt: Receipt | None = None
    counted: bool = False  # whether the round has an upload from this site
    code: str = ""  # of the refusal, if there is no receipt


class Timing(NamedTuple):
    began_at: float  # when the training stopped
    size: float  # as `upload_bytes` has it
    expected_s: float  # 0 without a deadline


class Fallback(NamedTuple):
    """For an upload that its late work may take past `max_update`."""

    late: LateWork
    examples: int  # without that work
    version: Unfolded


@dataclass(frozen=True)
class Upload:
    values: Values
    stamp: Stamp
    claim: Claim
    metrics: Mapping[str, float]
    verdict: Verdict
    timing: Timing
    assume_start: bool
    exact: bool
    is_second: bool  # in its round
    cut_short: bool = False
    fallback: Fallback | None = None


@dataclass(frozen=True)
class Uploader:
    """In the first process, on any thread."""

    site: Site
    live: LiveModel
    carrier: Carrier
    uplink: Uplink

    def deliver(self, upload: Upload, allow: Callable[[], object], allow_attempt: Callable[[], object]) -> Answer:
        """No byte leaves if `allow` raises, and no more once `allow_attempt` does."""
        number = upload.stamp.version + 1
        try:
            with mendable():
                records = self.live.records_of(upload.values)
            self.carrier.note_push(upload.values, lambda: name_of(records), upload.claim)  # before any wait
            examples = upload.claim.examples
            if upload.fallback and (own := self._without_late_work(records, upload.values, upload.fallback)):
                log.warning("this site's late work is dropped, since it would take round %d past max_update", number)
                records, examples = own, upload.fallback.examples
                # With the values as the model has them, so that only later steps are carried on if it counts.
                self.carrier.note_push(upload.values, lambda: name_of(records), upload.claim)
            allow()
            return Answer(self._send(upload, records, examples, allow_attempt), True)
        except ExactMergeError as error:
            if isinstance(error, Refused) and error.code != "round_closed":
                self.carrier.forget()
            # The site's own folder also refuses a duplicate, of what it has sent under another site's name.
            unfounded = error.code == "duplicate" and patiently(self.site.latest).last_pushed < number
            if error.code not in MISSED or upload.is_second or unfounded:
                raise
            log.warning("this work is not part of round %d: %s", number, MISSED[error.code])
            return Answer(None, error.code == "duplicate", error.code)
        finally:
            self.carrier.flush()

    def _without_late_work(self, records: Records, values: Values, fallback: Fallback) -> Records | None:
        """None unless these records are too large, and the round's own steps are not."""
        latest = patiently(self.site.latest)

        def fits(records: Records, room: float) -> bool:
            try:
                check_records(records, fallback.version, True, (latest.max_update or math.inf) / (1 + room))
            except Refused:
                return False
            return True

        if fits(records, latest.upload_tolerance) or not (rest := fallback.late.taken_out_of(values)):
            return None
        return own if fits(own := self.live.records_of(rest), 0.0) else None

    def _send(self, upload: Upload, records: Records, examples: int, allow_attempt: Callable[[], object]) -> Receipt:
        tries = 0
        declare(records, upload.stamp, upload.verdict)

        def send() -> Receipt:
            nonlocal tries
            tries += 1
            allow_attempt()
            with guarded_by(allow_attempt), mendable():
                return self.site.push_factors(
                    records,
                    examples,
                    upload.stamp,
                    assume_start=upload.assume_start,
                    metrics=upload.metrics,
                    exact=upload.exact,
                    cut_short=upload.cut_short,
                )

        (began_at, size, expected_s), sent_at = upload.timing, time.monotonic()
        try:
            receipt = patiently(send)
        except Refused as refusal:
            took_s = time.monotonic() - began_at
            if refusal.code == "round_closed" and tries == 1 and took_s > expected_s > 0:
                self.uplink.note(size, CUT_SHORT * took_s, late=True)
            raise
        self.uplink.last_push_s = time.monotonic() - sent_at
        if tries == 1:  # Otherwise it has timed an outage.
            self.uplink.note(size, time.monotonic() - began_at)
        return receipt
