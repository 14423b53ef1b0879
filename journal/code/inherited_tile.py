"""How many of a node's cores are busy while it sums some shards of one matrix, for journal/cores-of-a-merge.md.

python -m journal.code.inherited_tile CORES
"""

import asyncio
import statistics
import sys
import time
from functools import partial
from types import SimpleNamespace

from threadpoolctl import threadpool_limits

from exactmerge.arithmetic.head import first_head
from exactmerge.bench.load.workload import HEAD_RANK, Training, Workload
from exactmerge.codec.upload import code_record
from exactmerge.formats.upload import Cover, record_buffers, record_digest
from exactmerge.server.host import Threads
from exactmerge.server.merger.cores import Cores
from exactmerge.server.merger.following import Slice
from exactmerge.server.merger.summing import Sums
from exactmerge.server.node.tuning import tune_process

SITES, TIMES = 48, 12


def slices(work, head):
    training = Training(work, 1)
    start = training.start(0, head)
    for site, weight in enumerate(work.examples.tolist()):
        (factors,) = training.records(site, [start])
        record = code_record(factors, head, 0.1, Cover(str(site), 0, "", weight, True), record_digest(factors))[0]
        yield Slice(SimpleNamespace(examples=weight), {1: memoryview(b"".join(record_buffers(record)))})


async def main(count):
    for shape in ((21504, 5376), (5376, 21504)):
        work, head = Workload(SITES, (shape,), 1e-5, 0), first_head(*shape, HEAD_RANK, 0)
        layout, wave, cores = work.layout.sharded(), list(slices(work, head)) * TIMES, Cores(Threads, count, "merge", 0)
        for name, shards in (("head", layout.shards[:1]), ("tile", layout.shards[1:2]), ("all", layout.shards)):
            sums, began, busy = Sums(layout, shards, {0: head}, 1, False), time.process_time(), []
            adding = asyncio.ensure_future(cores.run("m", partial(sums.add, wave, [1], cores)))
            while not (await asyncio.wait([adding], timeout=0.003))[0]:
                busy.append(count - cores.idle)
            cpu_s = (time.process_time() - began) * 5000 / len(wave)
            print(f"{shape}, {name}: {cpu_s:.1f} CPU s for 5,000 sites, on {statistics.fmean(busy):.1f} cores")


if __name__ == "__main__":
    tune_process()
    with threadpool_limits(1):
        asyncio.run(main(int(sys.argv[1])))
