"""Whether a node's own disk still takes writes, by a small one that it tries again and again."""

from collections.abc import Iterable

from exactmerge.flow.constants import FAILED_TRIES, HUNG_FOR_GOOD_S, HUNG_S, STUCK_S


class Soundness:
    def __init__(self) -> None:
        self._began: float | None = None  # the wait for the trial that is under way
        self._ahead: set[object] = set()  # calls that the disk was given before that trial
        self._failures = 0
        self._seen_at: dict[object, float] = {}
        self.is_stuck = False  # on some file, which the trial cannot show

    def see_calls(self, now: float, under_way: Iterable[object]) -> None:
        """A disk that still ends the calls ahead of the trial is only slow. Later ones excuse nothing."""
        self._seen_at = {call: self._seen_at.get(call, now) for call in under_way}
        if self._began is not None and not self._ahead.issubset(self._seen_at):
            self._began, self._ahead = now, self._ahead.intersection(self._seen_at)
        self.is_stuck = now - min(self._seen_at.values(), default=now) >= STUCK_S

    def begin(self, now: float, under_way: Iterable[object] = ()) -> None:
        self._began, self._ahead = now, set(under_way)

    def end(self, now: float, is_written: bool) -> None:
        """A disk that gives its error only after a long wait has failed as surely."""
        errors = FAILED_TRIES if self.is_hung(now) else self._failures + 1
        self._began, self._failures = None, 0 if is_written else errors

    def _waited_s(self, now: float) -> float:
        return 0.0 if self._began is None else now - self._began

    def is_hung(self, now: float) -> bool:
        """Its work should go elsewhere, while its copies still count."""
        return self._waited_s(now) >= HUNG_S

    def has_failed(self, now: float) -> bool:
        """Its copies should be made again."""
        return self._failures >= FAILED_TRIES or self._waited_s(now) >= HUNG_FOR_GOOD_S
