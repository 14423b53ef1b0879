"""A site that trains outlasts any outage of the cluster."""

import logging
import time
from collections.abc import Callable
from contextvars import ContextVar
from typing import TypeVar

from exactmerge.errors import ExactMergeError, Unavailable

log = logging.getLogger(__name__)

T = TypeVar("T")
RETRY_PAUSE_S = 1.0

# Set in a thread whose work may cease to be wanted.
is_called_off: ContextVar[Callable[[], bool]] = ContextVar("is_called_off", default=lambda: False)


class CalledOff(ExactMergeError):
    code = "unknown"


def check_wanted() -> None:
    if is_called_off.get()():
        raise CalledOff("the rounds ended before the cluster had answered")


def patiently(action: Callable[[], T]) -> T:
    """Repeat for as long as the cluster is away. Unavailable means that repeating is safe."""
    while True:
        check_wanted()
        try:
            return action()
        except Unavailable as error:
            log.warning("%s; trying again", error)
            time.sleep(RETRY_PAUSE_S)
