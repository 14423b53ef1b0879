"""`benchmarks.pull`, with what the disk can do first, and where each pull's time went. See journal/site-state.md.

python -m journal.code.pull_timeline --matrices 224 --mbit 100 --sites pull

With DIRECT=1 in the environment, the folded matrices bypass the page cache. That lost.
"""

import collections
import functools
import mmap
import os
import runpy
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

MATRIX_BYTES = 32 << 20


def disk(matrices=96):
    data = mmap.mmap(-1, MATRIX_BYTES)
    data.write(os.urandom(MATRIX_BYTES))
    for name, flags, threads in (("direct", os.O_DIRECT, 1), ("direct", os.O_DIRECT, 4), ("cached", 0, 4)):
        with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(threads) as pool:
            file = os.open(f"{folder}/probe", os.O_CREAT | os.O_WRONLY | flags)
            os.ftruncate(file, size := matrices * MATRIX_BYTES)
            began, worked = time.monotonic(), time.process_time()
            list(pool.map(functools.partial(os.pwrite, file, data), range(0, size, MATRIX_BYTES)))
            written = time.monotonic()
            os.fsync(file)
            synced, cpu_ms = time.monotonic(), 1e3 * (time.process_time() - worked) / matrices
            os.close(file)
        rate = size / 1e9 / (synced - (began if flags else written))
        print(f"{name} x{threads}: {rate:.2f} GB/s, {cpu_ms:.0f} CPU ms a matrix", end="; ", flush=True)
        os.sync()
    print()


def write_directly():
    """Only for this benchmark's matrices, which are all of one size and so all aligned."""
    import numpy as np

    from exactmerge.checkpoints import tensorfile
    from exactmerge.client.site.pull import folding

    class Aligned(folding.Scratch):
        def __init__(self):
            self.memory = mmap.mmap(-1, MATRIX_BYTES, mmap.MAP_PRIVATE)
            self.memory.madvise(mmap.MADV_HUGEPAGE)

        def empty(self, shape, dtype):
            return np.frombuffer(self.memory, dtype).reshape(shape)

    class Direct(folding.CheckpointWriter):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            for planned in self.plan.files:
                with open(self.folder / planned.name, "r+b") as file:
                    os.posix_fallocate(file.fileno(), 0, planned.size)

        def write_matrix(self, matrix, values):
            position = self.plan.positions[self._layout.matrices[matrix].key]
            file = os.open(self.folder / position.file, os.O_WRONLY | os.O_DIRECT)
            os.pwrite(file, values.view(np.uint8), position.offset)
            os.close(file)

    tensorfile.DATA_ALIGNMENT, folding.Scratch, folding.CheckpointWriter = 4096, Aligned, Direct


def site():
    began = time.monotonic()
    from exactmerge.cli.main import main
    from exactmerge.client import files
    from exactmerge.client.site.pull import folding, pieces, pulling, rebuilding

    if os.environ.get("DIRECT"):
        write_directly()
    spans = collections.defaultdict(list)

    def watch(owner, name):
        function = getattr(owner, name)

        def timed(*arguments, **options):
            at, cpu = time.monotonic(), time.thread_time()
            try:
                return function(*arguments, **options)
            finally:
                spans[name].append((at - began, time.monotonic() - began, time.thread_time() - cpu))

        setattr(owner, name, timed)

    watch(pulling.Pull, "_finish_matrix"), watch(pulling.Pull, "tidy"), watch(files, "sync_tree")
    for owner, names in (
        (rebuilding, "follow_traces follow_patch encode_trace digest"),
        (rebuilding.Rebuilder, "head base"),
        (pieces.Pieces, "write discard"),
        (folding, "start uncache"),
        (folding.CheckpointWriter, "write_matrix"),
        (folding.AdapterWriter, "add"),
        (folding.Folding, "finish"),
    ):
        for name in names.split():
            watch(owner, name)
    try:
        main()
    finally:
        matrices, syncs = spans.pop("_finish_matrix"), spans.pop("sync_tree")
        wall, cpu = sum(end - at for at, end, _ in matrices), sum(cpu for *_, cpu in matrices)
        line = f"  first {matrices[0][0]:.1f}, last {matrices[-1][1]:.1f}, synced {syncs[-1][1]:.1f}, "
        line += f"end {time.monotonic() - began:.1f}; busy {wall:.1f}, CPU {cpu:.1f}; ms"
        for name, each in spans.items():
            wall, cpu = sum(end - at for at, end, _ in each), sum(cpu for *_, cpu in each)
            if wall > 1e-3 * len(matrices):
                line += f" {name.split('_')[-1]} {1e3 * cpu / len(matrices):.0f}/{1e3 * wall / len(matrices):.0f}"
        print(line, file=sys.stderr)


if __name__ == "__main__":
    if sys.argv[1] == "pull":
        site()
    else:
        disk()
        run = subprocess.run
        subprocess.run = lambda words, **options: run([*words[:2], __spec__.name, *words[3:]], **options)
        runpy.run_module("benchmarks.pull", run_name="__main__", alter_sys=True)
