"""Threads that files which hang cannot use up."""

import asyncio
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Generic, ParamSpec, TypeVar

from exactmerge.server.host import Threads
from exactmerge.server.store.hanging import hung_error

P = ParamSpec("P")
T = TypeVar("T")


@dataclass(eq=False)
class _Call(Generic[T]):
    unbegun: list[Callable[[], T]]  # The work, until a thread takes it or it is recalled. Only one `pop` can win.
    paths: Collection[Path]
    limit: asyncio.Timeout
    is_recalled: bool = False

    def take(self) -> Callable[[], T] | None:
        try:
            return self.unbegun.pop()
        except IndexError:
            return None

    def __call__(self) -> Any:
        return work() if (work := self.take()) else None


class Crew:
    def __init__(self, threads: Threads) -> None:
        self._threads = threads
        self._calls: dict[_Call[Any], None] = {}

    def submit(self, function: Callable[..., object], *args: object) -> None:
        self._threads.submit(function, *args)

    async def run(self, function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
        return await self.read((), partial(function, *args, **kwargs))

    async def read(self, paths: Collection[Path], work: Callable[[], T]) -> T:
        """For work that only reads these files. If one turns out to hang, the caller gets an OSError."""
        while True:
            call = _Call([work], paths, asyncio.timeout(None))
            try:
                async with call.limit:
                    self._calls[call] = None
                    result: T = await self._threads.run(call)
                if not call.is_recalled:
                    return result
            except TimeoutError:
                if not call.limit.expired():
                    raise
                if not call.is_recalled:
                    raise hung_error() from None
            finally:
                del self._calls[call]

    def renew(self, hangs: Callable[[Path], bool]) -> None:
        """Work that has not begun moves to new threads. The old ones end when their work does, if ever."""
        self._threads = self._threads.another()
        for call in self._calls:
            call.is_recalled |= call.take() is not None
            if (call.is_recalled or any(map(hangs, call.paths))) and call.limit.when() is None:
                call.limit.reschedule(0)
