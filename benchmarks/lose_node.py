"""Kills this machine's node at the moment when a benchmark that was given --url wants to lose one.

    python -m benchmarks.lose_node --url URLS --model trial --round 2 --at uploads --sites 5000 --pid PID

Start it on that node's machine before the round, with the admin's token in EXACTMERGE_TOKEN.
"""

import argparse
import asyncio
import os

import psutil

from exactmerge.bench.model import Model
from exactmerge.client.http.transport import Transport


async def main(args):
    node = psutil.Process(args.pid)
    async with Transport(args.url, os.environ["EXACTMERGE_TOKEN"], os.environ.get("EXACTMERGE_CA")) as admin:
        model = Model(admin, args.model)
        while all(other.name != args.model for other in (await model.cluster()).models):
            await asyncio.sleep(1)
        await model.reach(args.round, args.at, args.sites)
    node.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, kind in {"url": str, "model": str, "round": int, "sites": int, "pid": int}.items():
        parser.add_argument(f"--{name}", type=kind, required=True)
    parser.add_argument("--at", choices=("uploads", "close"), required=True)
    asyncio.run(main(parser.parse_args()))
