"""Times the SQLite ledger as shipped, writing in a thread, without group commit, and on SQLite's own polled lock.

Run from the repository's root: python -m journal.code.ledger_sqlite
"""

import asyncio
import multiprocessing
import statistics
import tempfile
import time
from contextlib import nullcontext
from pathlib import Path

from exactmerge.rounds.state.ledger import Is, Put, Transaction
from exactmerge.server.ledger import sqlite
from exactmerge.server.ledger.sqlite_writer import Writer

SECONDS = 3.0


async def write(ledger, name, tasks, pause_s=0.0):
    latencies, end_s = [], time.monotonic() + SECONDS

    async def one(task):
        while (started_s := time.monotonic()) < end_s:
            key = f"{name}/{task}/{started_s}"
            await ledger.commit(Transaction((Is(key, 0),), (Put(key, f"{started_s:300}".encode()),)))
            latencies.append(time.monotonic() - started_s)
            await asyncio.sleep(pause_s)

    await asyncio.gather(*map(one, range(tasks)))
    await ledger.close()
    return latencies


def writer(path, variant, name, tasks, pause_s=0.0):
    if variant == "no group commit":
        sqlite.MOST_IN_A_GROUP = 1
    if variant in ("in a thread", "polled lock"):
        sqlite.WriterProcess = Writer
    if variant == "polled lock":
        Writer._locked = lambda _: nullcontext()
    return asyncio.run(write(sqlite.SqliteLedger(path), name, tasks, pause_s))


def percentiles(latencies):
    cuts = statistics.quantiles(latencies, n=100, method="inclusive")
    return f"p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms, worst {max(latencies) * 1e3:.0f} ms"


async def watch(path, seconds):
    ledger, delays = sqlite.SqliteLedger(path), []
    try:
        async with asyncio.timeout(seconds):
            async for changes in ledger.watch((await ledger.snapshot()).revision):
                delays += [time.monotonic() - float(change.value) for change in changes]
    except TimeoutError:
        await ledger.close()
    return delays


def main():
    processes = multiprocessing.get_context("spawn")
    for variant in ("shipped", "in a thread", "no group commit", "polled lock"):
        with tempfile.TemporaryDirectory() as folder, processes.Pool(4) as pool:
            path = Path(folder, "ledger.db")
            asyncio.run(watch(path, 0.5))
            runs = pool.starmap(writer, [(path, variant, name, 16) for name in range(4)], chunksize=1)
        latencies = [latency for run in runs for latency in run]
        print(f"{variant}: {len(latencies) / SECONDS:.0f} commits/s, {percentiles(latencies)}")
    with tempfile.TemporaryDirectory() as folder, processes.Pool(1) as pool:
        path = Path(folder, "ledger.db")
        for pause_s in (0.005, 0.5):
            writing = pool.apply_async(writer, (path, "shipped", pause_s, 1, pause_s))
            print(f"commit to watch, {pause_s} s apart: {percentiles(asyncio.run(watch(path, SECONDS + 0.5)))}")
            writing.get()
        used_s = time.process_time()
        asyncio.run(watch(path, 10))
        print(f"idle watch: {(time.process_time() - used_s) * 10:.1f}% of a core")


if __name__ == "__main__":
    main()
