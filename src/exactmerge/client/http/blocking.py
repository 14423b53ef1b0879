"""Runs the async core for callers that are not async: scripts, notebooks and any number of threads."""

import asyncio
import atexit
import concurrent.futures
import contextlib
import functools
import os
import sys
import threading
import weakref
from collections.abc import Coroutine, Iterator
from pathlib import Path
from typing import Any, Self, TypeVar

from exactmerge.client.http.addresses import Urls
from exactmerge.client.http.download import Progress
from exactmerge.client.http.transport import PATIENCE_S, Transport, route
from exactmerge.client.threads import Threads
from exactmerge.formats.api import Identity
from exactmerge.loops import new_loop

T = TypeVar("T")

THREAD_NAME = "exactmerge"
CLOSE_S = 2.0
SIGNALS_S = 0.2
HELPERS = 32  # threads, for the loop's work on files
_starting = threading.Lock()


class _Parker:
    """Parks the loop's thread for good when it is dropped. A callback after the interpreter's end would crash."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop, self._process = loop, os.getpid()

    def __del__(self) -> None:
        def park() -> None:
            parked.set()
            threading.Event().wait()

        if os.getpid() == self._process:
            parked = threading.Event()
            self._loop.call_soon_threadsafe(park)
            parked.wait(CLOSE_S)


@functools.cache
def _start_loop(_process: int) -> asyncio.AbstractEventLoop:
    loop = new_loop()
    loop.set_default_executor(Threads(HELPERS, f"{THREAD_NAME}-helper"))
    threading.Thread(target=loop.run_forever, name=THREAD_NAME, daemon=True).start()
    atexit.register(id, _Parker(loop))  # atexit drops it after the last handler, and any of them may use a client.
    return loop


def _loop() -> asyncio.AbstractEventLoop:
    """One for each process, since a fork leaves the thread behind."""
    with _starting:
        return _start_loop(os.getpid())


def run(job: Coroutine[Any, Any, T]) -> T:
    """Wait for `job`. Ctrl-C cancels it and lets it tidy up first."""
    finished = threading.Event()

    async def tracked() -> T:
        try:
            return await job
        finally:
            finished.set()

    future = asyncio.run_coroutine_threadsafe(tracked(), _loop())
    try:
        while not future.done():  # A signal that comes just before a wait, or to another thread, does not end it.
            concurrent.futures.wait([future], SIGNALS_S)
        return future.result()
    except BaseException:
        if future.cancel():
            finished.wait(30)
        raise


def _close(transports: dict[int, Transport]) -> None:
    # A forked child leaves its parent's connections alone.
    if transport := transports.get(os.getpid()):
        closing = asyncio.run_coroutine_threadsafe(transport.close(), _start_loop(os.getpid()))
        if threading.current_thread().name != THREAD_NAME:  # The garbage collector may call this from any thread.
            with contextlib.suppress(TimeoutError):
                closing.result(CLOSE_S)


class Client:
    """What `Admin` and `Site` share. Closing is optional."""

    def __init__(
        self,
        url: Urls,
        token: str,
        *,
        ca: str | Path | None = None,
        patience_s: float = PATIENCE_S,
        progress: bool | None = None,
    ) -> None:
        self._connect = functools.partial(Transport, url, token, ca or os.environ.get("EXACTMERGE_CA"), patience_s)
        self._transports = {os.getpid(): self._connect()}
        self._shows_progress = bool(sys.stderr and sys.stderr.isatty()) if progress is None else progress
        _loop()
        weakref.finalize(self, _close, self._transports)

    @property
    def transport(self) -> Transport:
        """For coroutines that are given to `run`."""
        if os.getpid() not in self._transports:
            forked, parents = self._connect(), next(reversed(self._transports.values()))
            forked.nodes.learn([*parents.nodes.urls, *parents.nodes.spares])
            forked.credential, forked.replaced_ledgers = parents.credential, parents.replaced_ledgers
            forked.witness = parents.witness
            self._transports[os.getpid()] = forked
        return self._transports[os.getpid()]

    run = staticmethod(run)

    def whoami(self) -> Identity:
        return run(self.transport.get(route("me"), Identity))

    def close(self) -> None:
        _close(self._transports)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @contextlib.contextmanager
    def progress_bar(self, label: str, total_bytes: int) -> Iterator[Progress | None]:
        """A bar that appears only once a transfer has taken a second."""
        if not self._shows_progress:
            yield None
            return
        from tqdm import tqdm

        with tqdm(desc=label, total=total_bytes, unit="B", unit_scale=True, delay=1, leave=False) as bar:
            yield bar.update
