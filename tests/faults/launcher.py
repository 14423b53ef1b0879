"""Starts a real node that a test can interfere with: `python -m tests.faults.launcher [--patch NAME] NODE_TOML`.

It reads three files beside NODE_TOML, whenever they exist:

    trap    "STEP COUNT kill" or "STEP COUNT hold". The COUNT-th time that the node reaches the step, it writes
            the file `sprung`, then kills itself, or stands still until `trap` is removed. With "STEP COUNT stall",
            only that step fails, each time from then on, and the node goes on answering.
    skew    seconds to add to the wall clock
    ailment "unreadable": every read of a blob fails with EIO. "hung": every read, write and sync of one stands still.
"""

import argparse
import errno
import os
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

from aiohttp import web

from exactmerge import failpoints
from exactmerge.errors import Unavailable
from exactmerge.server.files import File, Files
from exactmerge.server.node.tuning import exec_with_tunables

DURABLE_STEPS = ("blob_sync", "accept", "reply", "close", "result", "record", "manifest", "publish", "collect")
STEPS = [f"{side}_{step}" for step in DURABLE_STEPS for side in ("before", "after")]
PATCH_SERVED, UPLOAD_RESUMED = "served a patch", "accepted a resumed upload"


def read(path: Path) -> str:
    try:
        return path.read_text()
    except FileNotFoundError:
        return ""


class Trap:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.reached = 0
        self.lock = threading.Lock()

    def __call__(self, step: str) -> None:
        order = read(self.folder / "trap").split()
        with self.lock:
            if not order:
                self.reached = 0
            elif order[0] == step:
                self.reached += 1
                if order[2] == "stall" and self.reached >= int(order[1]):
                    raise Unavailable(f"stalled at {step}")
                if self.reached == int(order[1]):
                    self.spring(step, order[2])

    def spring(self, step: str, action: str) -> None:
        (self.folder / "sprung").write_text(step)
        if action == "kill":
            (self.folder / "trap").unlink(missing_ok=True)
            os.kill(os.getpid(), signal.SIGKILL)
        while read(self.folder / "trap"):
            time.sleep(0.05)
        self.reached = 0


def skew_clock(path: Path) -> None:
    true_time = time.time
    offset = 0.0

    def follow() -> None:
        nonlocal offset
        while True:
            offset = float(read(path) or 0)
            time.sleep(0.1)

    threading.Thread(target=follow, daemon=True).start()
    time.time = lambda: true_time() + offset


def ail_disk(path: Path) -> None:
    def ailing(call: Callable, can_fail: bool) -> Callable:
        def call_when_well(*args: object):
            while (ailment := read(path)) == "hung":
                time.sleep(0.05)
            if can_fail and ailment == "unreadable":
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return call(*args)

        return call_when_well

    File.read, File.append, File.sync = ailing(File.read, True), ailing(File.append, False), ailing(File.sync, False)
    Files.create_synced = ailing(Files.create_synced, False)


def mention_transfers() -> None:
    """Write a line for each patch served and each upload resumed, so that a run can show that it had some."""
    prepare = web.StreamResponse.prepare

    async def mentioning(response: web.StreamResponse, request: web.BaseRequest):
        if response.status < 300 and not response.prepared:
            if request.path.endswith("/patch") and "id" in request.query:  # The plain readers name no manifest.
                print(PATCH_SERVED, flush=True)
            if request.method == "PUT" and request.query.get("offset", "0") != "0":
                print(UPLOAD_RESUMED, flush=True)
        return await prepare(response, request)

    web.StreamResponse.prepare = mentioning


def main(config: Path, patch: str | None) -> None:
    exec_with_tunables()  # as `exactmerge node` does
    folder = config.parent
    skew_clock(folder / "skew")  # before the node's modules can take their own reference to the clock
    failpoints.hooks.append(Trap(folder))

    from exactmerge.server.node.main import run

    if patch:
        from tests.faults import patches

        getattr(patches, patch)()
    ail_disk(folder / "ailment")
    mention_transfers()
    run(config)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("config", type=Path)
    parser.add_argument("--patch", help="the name of a function in patches.py")
    main(**vars(parser.parse_args()))
