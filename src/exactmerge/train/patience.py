"""A site that trains outlasts any outage of the cluster."""

import logging
import time
from collections.abc import Callable
from typing import TypeVar

from exactmerge.errors import Unavailable

log = logging.getLogger(__name__)

T = TypeVar("T")
RETRY_PAUSE_S = 1.0


def patiently(action: Callable[[], T]) -> T:
    """Repeat for as long as the cluster is away. Unavailable means that repeating is safe."""
    while True:
        try:
            return action()
        except Unavailable as error:
            log.warning("%s; trying again", error)
            time.sleep(RETRY_PAUSE_S)
