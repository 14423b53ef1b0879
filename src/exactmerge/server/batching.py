"""For work that is done once for many callers, any of whom may have given up meanwhile."""

import asyncio
from collections.abc import Iterable
from typing import TypeVar

T = TypeVar("T")


def resolve(outcome: "asyncio.Future[T]", result: T | Exception) -> None:
    if outcome.done():
        return
    if isinstance(result, Exception):
        outcome.set_exception(result)
    else:
        outcome.set_result(result)


def fail(outcomes: Iterable["asyncio.Future[T]"], error: Exception) -> None:
    for outcome in outcomes:
        resolve(outcome, error)
