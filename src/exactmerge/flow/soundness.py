"""Whether a node's own disk still takes writes, by a small one that it tries again and again."""

from exactmerge.flow.constants import FAILED_TRIES, HUNG_FOR_GOOD_S, HUNG_S


class Soundness:
    def __init__(self) -> None:
        self._began: float | None = None
        self._failures = 0

    def begin(self, now: float) -> None:
        self._began = now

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
