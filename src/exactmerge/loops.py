"""The event loop that nodes and clients run on."""

import asyncio
from typing import Any

import uvloop


def _report(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # uvloop calls it fatal if it cannot say goodbye on a TLS connection that is already closed. Nothing is lost by it.
    if not (
        context["message"] == "Fatal error on SSL protocol" and "handler is closed" in str(context.get("exception"))
    ):
        loop.default_exception_handler(context)


def new_loop() -> asyncio.AbstractEventLoop:
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(_report)
    return loop
