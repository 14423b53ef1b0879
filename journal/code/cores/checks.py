"""The gateway's work on uploads, on four threads beside a busy event loop. See journal/runs-of-records.md.

OPENBLAS_NUM_THREADS=1 taskset -c 0-3 python checks.py WIDTH [CHANGE,CHANGE ...]

Each argument is one trial, with `run=22`, `switch_ms=5`, `threads=4`, `busy=0.45` and `workers=0` unless it says else.
"""

import asyncio
import functools
import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace as Stub

import psutil
import workers

from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.bench.load.workload import RANKS, Training, Workload, blank_factors
from exactmerge.codec import upload
from exactmerge.formats.pack import Header, digest
from exactmerge.formats.upload import Cover, record_buffers
from exactmerge.server.gateway.upload.validation import Inspection
from exactmerge.server.node.tuning import tune_process
from exactmerge.server.store.intake import runs_of_parts

TRIAL_S, PERIOD_S, MATRICES = 1.5, 0.005, 28
DEFAULTS = {"run": 22, "switch_ms": 5, "threads": 4, "busy": 0.45, "workers": 0}

tune_process()
width = int(sys.argv[1])
work, cover = Workload(2000, MATRICES, width, 1e-5, 1), Cover("site", 1, "", 1, True, rounding_error=0.1)
layout = work.layout
head = Head((Training(work, 1)._signal(0) * work.moment(1)).astype(BFLOAT16), first_head(width, width, 64, 0).a)
older, training = first_head(width, width, 64, 1), Training(work, 2)
shared_head, shared_older, start = workers.share_head(head), workers.share_head(older), training.start(0, head)


def upload_of(site, rank):
    factors = training.train(0, site, start, blank_factors(width, rank))
    record = b"".join(record_buffers(upload.code_record(factors, head, 0.1, cover, "")[0]))
    header = Header.build([(0, digest())] + [(len(record), digest(record))] * MATRICES)
    return header, record, workers.share(record * MATRICES)


def new_inspection():
    origin = Stub(layout=layout, update_scale=functools.partial(max, 1e3))
    manifest = Stub(version=1, restores=None, matrices=[Stub(head_norm=1.0)] * MATRICES)
    call = Stub(model=Stub(entries={}, versions=(0, 1)))
    return Inspection(call, origin, manifest, Stub(cover=cover, max_update=1.0), from_form=False)


def on_this_thread(inspection, header, record, _, parts):
    records = header.split(record * len(parts), parts)
    inspection.check((part - 1, data, head) for part, data in zip(parts, records, strict=True))
    samples, inspection._to_compare = inspection._to_compare, []
    inspection._compare(samples, [{0: older}] * len(samples))


def in_a_worker(inspection, header, record, path, parts):
    records = [(part - 1, len(record), header.hash_of(part), shared_head, {0: shared_older}) for part in parts]
    pool_of(upload.RUN_VALUES).inspect(inspection, fixed, path, 0, records)


@functools.cache
def pool_of(run_values):
    return workers.Workers(4)


def check_until(end, check):
    for count, (header, *rest) in enumerate(itertools.cycle(uploads)):
        if count % len(uploads) == 0 and time.monotonic() > end:
            return count * MATRICES
        inspection = new_inspection()
        for parts in runs_of_parts(header, 1):
            check(inspection, header, *rest, parts)


def cpu_s():
    return time.process_time() + sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children())


async def trial(run, switch_ms, threads, busy, workers):
    upload.RUN_VALUES = 1 << int(run)
    sys.setswitchinterval(switch_ms / 1000)
    check = in_a_worker if workers and pool_of(upload.RUN_VALUES) else on_this_thread
    with ThreadPoolExecutor(int(threads)) as pool:
        before_s, began = cpu_s() - time.thread_time(), time.monotonic()
        jobs, loop_s = [pool.submit(check_until, began + TRIAL_S, check) for _ in range(int(threads))], 0.0
        while not all(job.done() for job in jobs):
            until, loop_s = time.thread_time() + busy * PERIOD_S, loop_s + busy * PERIOD_S
            while time.thread_time() < until:
                sum(range(200))
            await asyncio.sleep((1 - busy) * PERIOD_S)
        wall_s, used_s = time.monotonic() - began, cpu_s() - time.thread_time() - before_s
    count = sum(job.result() for job in jobs)
    return f"{count / wall_s:.0f} records/s, {1e6 * used_s / count:.0f} us of CPU each, loop {loop_s / wall_s:.2f}"


uploads, fixed = [upload_of(*one) for one in enumerate(RANKS)], workers.share_fixed(new_inspection())
for text in sys.argv[2:]:
    changes = {name: float(value) for name, value in (one.split("=") for one in text.split(","))}
    print(f"{width} {text:24}", asyncio.run(trial(**DEFAULTS | changes)), flush=True)
