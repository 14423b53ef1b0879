"""What a record costs a gateway and a merger on one thread: python intake_rates.py OUTxIN TOLERANCE [REPEATS].

The ranks are the benchmark's mix. `held` is the time outside the native runs, in which Python's lock is held.
"""

import sys
import time
from collections import Counter
from types import SimpleNamespace as Stub

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.bench.load.workload import RANKS, Training, Workload, blank_factors
from exactmerge.codec import _change
from exactmerge.codec.upload import Parsed, code_record, decode_to_merge, in_runs
from exactmerge.formats.upload import Cover, parse_record, record_buffers
from exactmerge.server.gateway.upload.validation import Inspection
from exactmerge.server.node.tuning import tune_process

tune_process()
shape, tolerance = tuple(map(int, sys.argv[1].split("x"))), float(sys.argv[2])
matrices, spent = max(2, 57344 // sum(shape)), Counter()
work = Workload(2000, (shape,) * matrices, 1e-5, 1)
cover, training = Cover("site", 1, "", 2000, True, rounding_error=tolerance), Training(work, 2)
head = Head((Training(work, 1)._signal(0) * work.moment(1)).astype(BFLOAT16), first_head(*shape, 64, 0).a)
heads, start = [Head(head.b.copy(), head.a.copy()) for _ in range(matrices)], training.start(0, head)


def record_of(site, rank):
    factors = training.train(0, site, start, blank_factors(shape, rank))
    return b"".join(record_buffers(code_record(factors, head, tolerance, cover, "")[0]))


def timed(name, function):
    def call(*args):
        began = time.thread_time()
        result = function(*args)
        spent[name] += time.thread_time() - began
        return result

    return call


def judge(record):
    call = Stub(model=Stub(policy=Stub(upload_tolerance=tolerance)))
    origin, manifest = Stub(layout=work.layout, update_scale=lambda _: 1e3), Stub(version=1, head_norms=[1] * matrices)
    inspection = Inspection(call, origin, manifest, Stub(cover=cover, max_update=1.0))
    inspection.check((matrix, record, head) for matrix, head in enumerate(heads))


def decode(record):
    parsed = (Parsed(parse_record(record, work.layout, matrix), matrix, head) for matrix in range(matrices))
    for run in in_runs(parsed, work.layout):
        decode_to_merge(run, work.layout)


records = [record_of(*one) for one in enumerate(RANKS)]
_change.decode, _kernels.measure = timed("decode", _change.decode), timed("measure", _kernels.measure)
for step in (judge, decode):
    trials = []
    for _ in range(int(sys.argv[3]) if sys.argv[3:] else 7):
        spent.clear()
        list(map(timed("all", step), records))
        spent["held"] = 2 * spent["all"] - spent.total()
        trials.append(spent.copy())
    best = {name: 1e6 * min(trial[name] for trial in trials) / (len(records) * matrices) for name in spent}
    print(f"{step.__name__}, us a record:", ", ".join(f"{name} {us:.0f}" for name, us in best.items()))
