"""SIGTERM ends `train` between two steps, once their work is safe. See journal/unattended-sites.md."""

import contextlib
import signal
import threading
from collections.abc import Iterator

GRACE_S = 80.0  # for a step and an upload to end. By default systemd kills a service after 90 s.


class Terminated(KeyboardInterrupt):
    """All that Ctrl-C tidies up is tidied up for this too."""


class Stop:
    def __init__(self) -> None:
        self.is_asked = self._is_deferred = self._has_struck = False
        self._timer = threading.Timer(GRACE_S, self._insist)

    @contextlib.contextmanager
    def on_sigterm(self) -> Iterator[None]:
        if threading.current_thread() is not threading.main_thread():  # The program around it has the signals.
            yield
            return
        before = signal.signal(signal.SIGTERM, self._hear)
        try:
            yield
        finally:
            self._timer.cancel()
            signal.signal(signal.SIGTERM, before)

    @contextlib.contextmanager
    def deferred(self, is_deferred: bool = True) -> Iterator[None]:
        """The block looks at `is_asked` itself, and has GRACE_S to end. With False, a part of it ends at once."""
        before = self._is_deferred
        try:
            self._is_deferred = is_deferred
            self.strike_if_due()
            yield
        finally:
            self._is_deferred = before
        self.strike_if_due()

    def _hear(self, *_: object) -> None:
        """A repeat adds no haste, since a launcher and its service manager may each send one."""
        was_asked, self.is_asked = self.is_asked, True
        if not was_asked:
            self._timer.start()
        self.strike_if_due()

    def strike_if_due(self) -> None:
        if self.is_asked and not (self._is_deferred or self._has_struck):
            self._has_struck = True
            raise Terminated

    def _insist(self) -> None:
        self._is_deferred = self._has_struck = False
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGTERM)
