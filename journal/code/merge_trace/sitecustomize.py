"""Makes a node append each step of its merges to the file that MERGE_TRACE names. See journal/whole-pilot.md.

PYTHONPATH=journal/code/merge_trace MERGE_TRACE=trace exactmerge bench ...
python journal/code/merge_trace/show.py trace
"""

import functools
import inspect
import os
import resource
import sys
import time


def trace(file, owner, name, label):
    plain = getattr(owner, name)

    async def awaited(*args, **options):
        began = time.time()
        try:
            return await plain(*args, **options)
        finally:
            os.write(file, f"{label} {began} {time.time()} 0 0\n".encode())

    def called(*args, **options):
        began, before = time.time(), resource.getrusage(resource.RUSAGE_THREAD)
        try:
            return plain(*args, **options)
        finally:
            after = resource.getrusage(resource.RUSAGE_THREAD)
            used = f"{after.ru_utime - before.ru_utime} {after.ru_stime - before.ru_stime}"
            os.write(file, f"{label} {began} {time.time()} {used}\n".encode())

    setattr(owner, name, functools.wraps(plain)(awaited if inspect.iscoroutinefunction(plain) else called))


def trace_merges(file):
    from exactmerge.server import workers
    from exactmerge.server.merger import deferring, finisher, following, job, reserving, results, summing

    for owner, name, label in (
        (job.Job, "_merge", "job"),
        (reserving.SumMemory, "_evict", "evicting"),
        (following, "_read_wave", "reading"),
        (summing.Sums, "_add_part", "adding"),
        (deferring, "baselines", "baseline"),
        (workers.Workers, "call", "call"),
        (deferring, "make_part", "deferring"),
        (deferring, "make", "on_threads"),
        (results, "make", "dense"),
        (finisher.Finisher, "_record", "recording"),
    ):
        trace(file, owner, name, label)


# A node starts itself over with its tunables, and must not import numpy before that.
if "MERGE_TRACE" in os.environ and "node.toml" in str(sys.orig_argv) and "GLIBC_TUNABLES" in os.environ:
    trace_merges(os.open(os.environ["MERGE_TRACE"], os.O_WRONLY | os.O_APPEND | os.O_CREAT))
