"""How many uploads a node takes in at once, as a window of their buffers' bytes.

When sites are the limit, as clinics are, every one must be let in. When the node is, a few at full speed let the merge
begin at once, and those that wait can still go to a quicker node. A node cannot see which it is. So it finds out as TCP
does: it doubles the window, keeps that only if its intake grows, and backs off when queues build up.
An upload that has shown its own link to be its limit takes only memory, and no longer fills the window.
So a node can be left with more than its share. It then sends some on, by lateness.py.
"""

import statistics
from collections import deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from exactmerge import limits
from exactmerge.flow.constants import (
    BACK_OFF,
    CONGESTED_GROWTH,
    CONGESTED_S,
    FAST_PER_S,
    FEWEST_SAMPLES,
    FIRST_WINDOW_BYTES,
    GROWTH,
    HEDGE_S,
    LEAST_GAIN,
    LEAST_SLOT_BYTES,
    LEAST_TRY,
    LEAST_WINDOW_BYTES,
    REDIRECTS_PER_S,
    RETRY_TICKS,
    SAMPLES,
    SLOW_STREAM_BYTES_PER_S,
    TICK_S,
)
from exactmerge.flow.rates import Rate


class IntakeSample(NamedTuple):
    """One tick. Rates are in bytes a second."""

    held: float  # of the window, on average
    has_queue: bool
    uploads: float  # from sites
    intake: float  # from sites and peers, since all share the link
    queueing_s: float = 0.0  # by which the link or the loop holds things up
    waits_for_cores: bool = False  # all through the tick
    waits_for_disk: bool = False

    @property
    def is_congested(self) -> bool:
        """A congested node's intake may fall, which must never pass for room."""
        return self.queueing_s > CONGESTED_S

    @property
    def is_overloaded(self) -> bool:
        return self.waits_for_cores or self.waits_for_disk or self.queueing_s > TICK_S

    @property
    def speed(self) -> float:
        """Of the streams, for each byte of the window."""
        return self.uploads / max(1.0, self.held)


class Stream:
    """One upload's speed while the node waits for its bytes. The node's own delays do not show in it."""

    def __init__(self) -> None:
        self.bytes, self._waited_s = 0, 0.0
        self._first_s_per_byte = 0.0
        self.asked_at: float | None = None  # while the node waits for its next bytes

    def awaited_s(self, now: float) -> float:
        return self._waited_s + (0.0 if self.asked_at is None else now - self.asked_at)

    def note(self, size: int, waited_s: float) -> None:
        self.asked_at = None
        self.bytes += size
        self._waited_s += waited_s

    def end_first_look(self) -> None:
        """The node has read without a pause so far. Later bytes may wait in buffers, and so seem to come at once."""
        self._first_s_per_byte = self.seconds_for(1) if self.is_slow else 0.0

    def seconds_for(self, size: int) -> float:
        return size * max(self._first_s_per_byte, self._waited_s / max(1, self.bytes))

    @property
    def is_slow(self) -> bool:
        return self._waited_s >= TICK_S and self.bytes < SLOW_STREAM_BYTES_PER_S * self._waited_s


def self_paced(buffers: Mapping[Stream, int], intake: Rate) -> list[int]:
    """The buffers of the streams that are slow although the node's link has room, and so are held back by their own."""
    return [size for stream, size in buffers.items() if stream.is_slow] if GROWTH * intake.per_s < intake.peak else []


class Reading(NamedTuple):
    """A node's counters at one moment."""

    at: float
    uploads_bytes: float
    intake_bytes: float


class IntakeMeter:
    """Makes a sample of each tick, from the uploads and the checks that begin and end in it."""

    def __init__(self, checkers: int) -> None:
        self._checkers, self._checks, self._fewest_checks = checkers, 0, 0
        self._held = self._held_byte_s = self._held_at = 0.0
        self._last = Reading(0.0, 0, 0)

    def hold(self, now: float, more_bytes: int) -> None:
        self._held_byte_s += self._held * (now - self._held_at)
        self._held, self._held_at = self._held + more_bytes, now

    def count_checks(self, more: int) -> None:
        """Those that wait for a thread count too."""
        self._checks += more
        self._fewest_checks = min(self._fewest_checks, self._checks)

    def begin_tick(self, reading: Reading) -> None:
        self.hold(reading.at, 0)
        self._last, self._held_byte_s, self._fewest_checks = reading, 0.0, self._checks

    def end_tick(self, reading: Reading, has_queue: bool, queueing_s: float) -> IntakeSample:
        """A tick that ends late has waited for the loop, which is a queue too. The next begins at once."""
        self.hold(reading.at, 0)
        seconds = max(TICK_S, reading.at - self._last.at)
        sample = IntakeSample(
            self._held_byte_s / seconds,
            has_queue,
            (reading.uploads_bytes - self._last.uploads_bytes) / seconds,
            (reading.intake_bytes - self._last.intake_bytes) / seconds,
            max(seconds - TICK_S, queueing_s),
            waits_for_cores=self._fewest_checks > self._checkers,
        )
        self.begin_tick(reading)
        return sample


class Window:
    def __init__(self, memory_bytes: int) -> None:
        self._most, self.size = memory_bytes, min(memory_bytes, FIRST_WINDOW_BYTES)
        self._trying: IntakeSample | None = None  # the tick before the window was doubled
        self._has_fast_senders = False  # in this burst or the last
        self._is_climbing = False  # whether the last try gained
        self._plateau = 0.0  # the intake that more uploads did not raise
        self._ticks_since_try = self._ticks_off_plateau = 0
        self._saturated: deque[float] = deque(maxlen=SAMPLES)
        self._best_uploads = self._best_speed = self._most_held = 0.0

    @property
    def is_growing(self) -> bool:
        return self._trying is not None or self._is_climbing or not self._plateau

    @property
    def capacity(self) -> float | None:
        """The intake while uploads had to wait. Without a queue, intake shows only what sites asked for."""
        return statistics.median(self._saturated) if len(self._saturated) >= FEWEST_SAMPLES else None

    def size_beside(self, self_paced: Sequence[int], step_bytes: int) -> int:
        """With room for those buffers. One that holds a step is only half used, since slow streams take half steps."""
        unused_bytes = sum(step_bytes // 2 for size in self_paced if step_bytes <= size < step_bytes + LEAST_SLOT_BYTES)
        return min(self._most + unused_bytes, max(self.size, min(self.size, FIRST_WINDOW_BYTES) + sum(self_paced)))

    def observe(self, sample: IntakeSample, weight: float) -> None:
        self._best_uploads, self._most_held = max(self._best_uploads, sample.uploads), max(self._most_held, sample.held)
        if sample.held >= LEAST_SLOT_BYTES:  # Less than a stream for a tick shows only socket buffers.
            self._best_speed = max(self._best_speed, sample.speed)
        self._has_fast_senders = self._has_fast_senders or self._best_speed > FAST_PER_S
        if BACK_OFF * sample.intake > (self.capacity or sample.intake):
            self._saturated.clear()  # The node has become quicker.
        before, self._trying = self._trying, None
        self._ticks_since_try += 1
        self._ticks_off_plateau = 0 if self._is_on_plateau(sample) else self._ticks_off_plateau + 1
        if not sample.has_queue:
            return
        if before or sample.is_overloaded:
            self._is_climbing = before is not None and not sample.is_overloaded and self._has_gained(before, sample)
            if not self._is_climbing:
                self._back_off(before or sample, sample, weight)
                return
        if self._is_worth_trying(sample):
            # On the plateau, a gain must be over its best, or every dip would pass for one.
            baseline = max(sample.intake, self._plateau) if self._is_on_plateau(sample) else sample.intake
            self._trying, self._ticks_since_try = sample._replace(intake=baseline), 0
            self._resize((CONGESTED_GROWTH if sample.is_congested else GROWTH) * sample.held, weight)
        else:
            self._saturated.append(sample.intake)

    def _back_off(self, before: IntakeSample, sample: IntakeSample, weight: float) -> None:
        self._plateau, self._ticks_off_plateau, self._ticks_since_try = max(before.intake, sample.intake), 0, 0
        self._resize(BACK_OFF * min(self.size, before.held), weight)
        self._saturated.append(sample.intake)

    def _has_gained(self, before: IntakeSample, after: IntakeSample) -> bool:
        if after.is_congested and after.speed <= BACK_OFF * before.speed:
            return False
        added = self.size / max(1.0, before.held) - 1
        is_stalled = not after.uploads  # Senders that send nothing must not keep the others out.
        return is_stalled or (added > LEAST_TRY and after.intake - before.intake > LEAST_GAIN * added * before.uploads)

    def _is_on_plateau(self, sample: IntakeSample) -> bool:
        return BACK_OFF * self._plateau < sample.intake < self._plateau / BACK_OFF

    def _is_worth_trying(self, sample: IntakeSample) -> bool:
        if self._is_climbing and sample.speed > BACK_OFF * self._best_speed:
            return True
        # One low tick says little: uploads that began together end together, and the next take a moment to start.
        if self._ticks_off_plateau >= 2 and (not sample.is_congested or 0 < self._plateau < sample.intake):
            return True
        return self._ticks_since_try >= RETRY_TICKS and BACK_OFF * sample.held < self.size

    def settle(self, weight: float) -> None:
        """A burst has ended. The next begins with twice what it took to reach the best intake at the best speed."""
        if self._most_held >= LEAST_WINDOW_BYTES and self._best_speed:
            self._has_fast_senders = self._best_speed > FAST_PER_S
            self._resize(min(FIRST_WINDOW_BYTES, GROWTH * self._best_uploads / self._best_speed), weight)
        self.size, self._plateau = min(self.size, FIRST_WINDOW_BYTES), 0.0
        self._trying, self._is_climbing, self._best_speed, self._most_held = None, False, 0.0, 0.0
        self._ticks_since_try = self._ticks_off_plateau = 0

    def _resize(self, size: float, weight: float) -> None:
        least = weight * LEAST_WINDOW_BYTES if self._has_fast_senders else FIRST_WINDOW_BYTES
        self.size = int(min(self._most, max(size, least)))


def redirect_after_s(waiting: int, nodes: int) -> float:
    """How long an upload waits at a saturated node before it is told to try another."""
    return min(limits.QUEUE_S, max(HEDGE_S, waiting / REDIRECTS_PER_S)) if nodes > 1 else limits.QUEUE_S
