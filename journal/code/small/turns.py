"""Lets one thread at a time do work that is many short array calls. journal/small-cases.md has the measurements.

Each such call lets go of the interpreter's lock. If another thread is waiting for that, the caller must sleep and be
woken, which costs more than the call did. Threads that wait for their turn here do not wait for the interpreter.
"""

import functools
import os
import threading
from collections.abc import Callable
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

_turn = threading.RLock()
os.register_at_fork(before=_turn.acquire, after_in_parent=_turn.release, after_in_child=_turn.release)


def in_turn(function: Callable[P, T]) -> Callable[P, T]:
    """For calls of up to some 50 µs each. Longer ones are worth a core of their own."""

    @functools.wraps(function)
    def taking_turns(*args: P.args, **kwargs: P.kwargs) -> T:
        with _turn:
            return function(*args, **kwargs)

    return taking_turns
