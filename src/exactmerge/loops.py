"""The event loop that nodes and clients run on."""

import asyncio
from typing import Any

import uvloop


def _report(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # uvloop and aiohttp each raise an alarm over a write to a connection that has closed. Its user is told anyway.
    error = str(context.get("exception"))
    if not ("the handler is closed" in error or error == "Cannot write to closing transport"):
        loop.default_exception_handler(context)


def new_loop(kind: type[uvloop.Loop] = uvloop.Loop) -> asyncio.AbstractEventLoop:
    loop = kind()
    loop.set_exception_handler(_report)
    return loop
