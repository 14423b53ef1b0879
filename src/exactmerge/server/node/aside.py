"""An event loop beside the node's own, for work that its load must not delay."""

import asyncio
import threading
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager

from exactmerge.loops import new_loop
from exactmerge.rounds.ledger import Ledger


def start_aside(
    open_ledger: Callable[[], AbstractAsyncContextManager[Ledger]], work: Callable[[Ledger], Awaitable[None]]
) -> None:
    """The thread is a daemon, so that a call to the ledger cannot hold up the node's exit."""

    async def with_ledger() -> None:
        async with open_ledger() as ledger:
            await work(ledger)

    def run() -> None:
        with asyncio.Runner(loop_factory=new_loop) as runner:
            runner.run(with_ledger())

    threading.Thread(target=run, name="aside", daemon=True).start()
