"""How a Learner's loop ends: what the cluster is told, and a refusal that no call of the program was left to raise."""

import atexit
import ctypes
import logging
import os
import sys
import threading
import weakref
from collections.abc import Callable, Generator
from typing import Any, Generic, TypeVar

from exactmerge.client.http.blocking import THREAD_NAME
from exactmerge.client.site.site import Site
from exactmerge.errors import Refused
from exactmerge.formats.presence import Activity, Trouble
from exactmerge.train.command import recoverable_refusals

log = logging.getLogger(__name__)

T = TypeVar("T")
EXIT_ERROR, EXIT_REFUSED = 1, 3  # as the commands have them
HEARD = "_was_heard"  # on an error that has been raised to the program

_endings: weakref.WeakSet["Ending"] = weakref.WeakSet()
_lost: list[Exception] = []  # These outlive their Learners.
os.register_at_fork(after_in_child=_endings.clear)
os.register_at_fork(after_in_child=_lost.clear)


def note_heard(error: Exception) -> None:
    vars(error)[HEARD] = True


class Ending:
    """One for each Learner. Only its first process tells the cluster."""

    def __init__(self, site: Site, tells: bool) -> None:
        self.tells = tells
        self._site, self._earlier_crash = site, _crash()
        self._lost: Exception | None = None
        _endings.add(self)
        atexit.unregister(_at_exit)  # It must run before the handler that closes the site's connections.
        atexit.register(_at_exit)

    def tell(self, state: Activity, trouble: Trouble | None = None) -> None:
        # The garbage collector may close a loop on the very thread that would have to send this.
        if self.tells and threading.current_thread().name != THREAD_NAME:
            recoverable_refusals.tell(self._site, state, trouble)

    def keeping_errors(self, leave: Callable[[], None]) -> None:
        """Call it where Python would only print an error."""
        try:
            leave()
        except Exception as error:
            if HEARD not in vars(error):
                log.error("the last push has failed after the loop was left: %s", error)
                _lost.append(error)
                self._lost = error

    def raise_lost(self) -> None:
        error, self._lost = self._lost, None
        if error and HEARD not in vars(error):
            note_heard(error)
            raise error

    def at_exit(self) -> None:
        if (crash := _crash()) is not self._earlier_crash and crash:
            self.tell("stopped", "failed" if isinstance(crash, Exception) else None)
        self.tells = False  # No thread runs once the exit handlers have.


class Rounds(Generator[T, None, None], Generic[T]):
    """A generator that knows whether the program closed it, or only dropped it, as `break` does."""

    def __init__(self, rounds: Generator[T, None, None], ending: Ending) -> None:
        self._rounds, self._ending = rounds, ending

    def send(self, value: None) -> T:
        return self._rounds.send(value)

    def throw(self, *error: Any) -> T:
        return self._rounds.throw(*error)

    def close(self) -> None:
        self._rounds.close()

    def __del__(self) -> None:
        self._ending.keeping_errors(self._rounds.close)


def _crash() -> BaseException | None:
    """The last error that nothing has caught. At a prompt or in a notebook, none ends the program."""
    return None if hasattr(sys, "ps1") else getattr(sys, "last_value", None)


def _at_exit() -> None:
    for ending in list(_endings):
        ending.at_exit()
    if error := next((error for error in _lost if HEARD not in vars(error)), None):
        _exit_with(EXIT_REFUSED if isinstance(error, Refused) else EXIT_ERROR)


def _exit_with(code: int) -> None:
    """Set the exit code, once Python has shut down. `os._exit` here would lose what open files still buffer."""
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(code), None)
