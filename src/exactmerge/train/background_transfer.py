"""An upload's way out and the next version's way back, on a thread beside the training. See journal/training-on.md."""

from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import Any, Generic, TypeVar

from exactmerge.client.http.blocking import SIGNALS_S
from exactmerge.client.threads import Threads
from exactmerge.errors import ExactMergeError
from exactmerge.train.group import side_group
from exactmerge.train.patience import check_wanted, is_called_off

T = TypeVar("T")
R = TypeVar("R")


class Trip(Generic[T]):
    """Every process of a site makes one. Their threads have a group of their own."""

    def __init__(self, deliver: Callable[["Trip[T]"], None], bring: Callable[["Trip[T]"], T]) -> None:
        self.group = side_group()
        self._called_off: Future[None] = Future()

        def come_back() -> T:
            self._delivered.result()
            return bring(self)

        self._delivered = self._beside(lambda: deliver(self))
        self._brought = self._beside(come_back)

    def lead(self, step: str, action: Callable[[], R]) -> R:
        """As a group's, but nobody waits for the action once the trip is called off."""

        def unless_called_off() -> R:
            outcome = self._beside(action)
            either: list[Future[Any]] = [outcome, self._called_off]
            wait(either, return_when=FIRST_COMPLETED)
            check_wanted()
            return outcome.result()

        return self.group.lead(step, unless_called_off)

    def is_back(self) -> bool:
        """Raises an error that only this process has met, since the others would wait for ever."""
        if (is_back := self._brought.done()) and not isinstance(self._brought.exception(), ExactMergeError):
            self._brought.result()
        return is_back

    def awaiter(self) -> Callable[[], None]:
        """Waits for the upload's answer, and does not keep the version in memory."""
        return self._delivered.result

    def brought(self) -> T:
        return self._after(self._brought).result()

    def end(self) -> None:
        """Let the upload arrive, and do without the version."""
        if not self._called_off.done():
            self._after(self._delivered)
            self.call_off()
            self._after(self._brought)
            self._delivered.result()

    def call_off(self) -> None:
        if not self._called_off.done():
            self._called_off.set_result(None)

    def _after(self, future: Future[R]) -> Future[R]:
        try:
            while not future.done():  # A signal that comes to another thread would not end the wait.
                wait([future], SIGNALS_S)
        except KeyboardInterrupt:
            self.call_off()
            raise
        return future

    def _beside(self, action: Callable[[], R]) -> Future[R]:
        def run() -> R:
            is_called_off.set(self._called_off.done)
            return action()

        thread = Threads(1, "exactmerge-trip")
        future = thread.submit(run)
        thread.shutdown(wait=False)
        return future
