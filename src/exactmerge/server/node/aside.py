"""Event loops beside the node's own, for work that its load must not delay."""

import asyncio
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import AbstractAsyncContextManager

from exactmerge.loops import new_loop
from exactmerge.rounds.state.ledger import Ledger


class AsideLoops:
    """They must be closed: a loop's timer that fires while the interpreter is being torn down crashes the process."""

    def __init__(self, open_ledger: Callable[[], AbstractAsyncContextManager[Ledger]]) -> None:
        self._open_ledger = open_ledger
        self._threads: dict[threading.Thread, Future[None]] = {}  # each with the order to stop

    def start(self, work: Callable[[Ledger], Awaitable[None]]) -> None:
        stop: Future[None] = Future()
        stop.set_running_or_notify_cancel()
        thread = threading.Thread(target=self._run, args=(work, stop), name="aside", daemon=True)
        self._threads[thread] = stop
        thread.start()

    async def close(self) -> None:
        """Work under way is cancelled, so a call to the ledger cannot hold up the node's exit."""
        for stop in self._threads.values():
            stop.set_result(None)
        for thread in self._threads:
            await asyncio.to_thread(thread.join)

    def _run(self, work: Callable[[Ledger], Awaitable[None]], stop: Future[None]) -> None:
        async def until_stopped() -> None:
            async with self._open_ledger() as ledger, asyncio.TaskGroup() as tasks:
                working = tasks.create_task(do(ledger))
                await asyncio.wrap_future(stop)
                working.cancel()

        async def do(ledger: Ledger) -> None:
            await work(ledger)

        with asyncio.Runner(loop_factory=new_loop) as runner:
            runner.run(until_stopped())
