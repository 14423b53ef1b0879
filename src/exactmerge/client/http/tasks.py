"""What every transfer in several lanes needs."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable

Progress = Callable[[int], object]


async def together(jobs: Iterable[Awaitable[object]]) -> None:
    """Run all. The first error stops the others and is raised as itself, where a TaskGroup would wrap it."""
    tasks = [asyncio.ensure_future(job) for job in jobs]
    try:
        await asyncio.gather(*tasks)
    except BaseException:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        raise
