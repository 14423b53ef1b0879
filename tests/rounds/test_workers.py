"""Worker processes give a thread's bytes, and a node does not depend on them."""

import mmap
import os
import pickle
import signal
import tracemalloc
from contextlib import closing
from dataclasses import replace
from functools import partial

import numpy as np
import psutil
import pytest
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic.accumulate import Accumulator
from exactmerge.arithmetic.head import first_head, starting_factors
from exactmerge.arithmetic.types import BFLOAT16, FLOATS, Factors
from exactmerge.codec.head import decode_head
from exactmerge.codec.patch import decode_grid
from exactmerge.codec.residual import unpack_residual
from exactmerge.flow.memory import copy_bytes, finishing_bytes
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.manifest import KINDS, Piece
from exactmerge.limits import MIB
from exactmerge.server import parcels
from exactmerge.server import workers as module
from exactmerge.server.merger.results import SiteState, Weights, from_sum
from exactmerge.server.workers import Workers
from tests.arithmetic.test_counts import counted
from tests.drivers.programs import wait_until


@pytest.fixture
def workers():
    with threadpool_limits(1), closing(Workers(1)) as started:
        yield started


def summed(head, precise):
    random, total = np.random.default_rng(0), Accumulator(head, 1, precise)
    for _ in range(20):  # More than one batch holds, so part of the sum is already multiplied.
        b, a = (part + random.normal(0, 1e-3, part.shape).astype("f4") for part in starting_factors(head, 16, 2.0, 0))
        total.add(Factors(b, a, 2.0, 16), 1)
    total.add(*counted(random, head, 16, 1))
    return total


def with_its_process(work):
    return work(), os.getpid()


def signal_if_a_worker(node, number):
    if os.getpid() != node:
        os.kill(os.getpid(), number)
    return os.getpid()


def fill(size):
    """New pages. malloc could reuse those that earlier tests freed, which a fork counts as shared."""
    ones = np.frombuffer(mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE), np.uint8)
    ones[:] = 1
    return int(ones.sum())


def first_state(shape, rank):
    original, piece = np.random.default_rng(1).normal(0, 0.02, shape).astype(BFLOAT16), Piece(1, "")
    head = first_head(*shape, rank, 0)
    return Weights(head, None, None), SiteState(original, piece, piece, head, None, BFLOAT16)


def state_after(made, held):
    parts, shape = dict(zip(KINDS, made.parts, strict=True)), held.original.shape
    head, grid = decode_head(parts["head"], *shape, held.head.rank), decode_grid(parts["grid"], *shape, 0)
    residual = unpack_residual(parts["residual"], held.original.size).reshape(shape)
    return Weights(head, residual, grid), replace(held, head=head, grid=grid)


def peak_bytes(work):
    tracemalloc.start()
    try:
        work()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(("shape", "rank"), [((1024, 1024), 64), ((4096, 256), 256), ((256, 256), 256)])
def test_finishing_takes_no_more_than_the_plan_has_for_it_at_any_rank(shape, rank):
    layout = Layout((), (), (Matrix("key", "module", "linear", "BF16", *shape),), max_rank=rank)
    weights, held = first_state(shape, rank)
    for number in (1, 2):
        weights, held = state_after(from_sum(summed(held.head, False), 21, map, number, weights, held, 0), held)
    work = partial(from_sum, summed(held.head, False), 21, map, 3, weights, held, 0)
    # Unlike resident memory, these figures do not depend on what the allocator has kept from other tests.
    earlier = weights.residual.nbytes + held.original.nbytes + held.grid.cells.nbytes
    in_a_worker = len(parcel := pickle.dumps(work)) + peak_bytes(pickle.loads(parcel))
    assert copy_bytes(layout, 0) / 2 < in_a_worker <= copy_bytes(layout, 0)
    assert finishing_bytes(layout, 0) / 2 < earlier + peak_bytes(work) <= finishing_bytes(layout, 0)


@pytest.mark.parametrize("precise", [False, True])
@pytest.mark.parametrize("shape", [(40, 24), (520, 330)])
def test_a_worker_makes_the_same_result_as_a_thread(workers, shape, precise):
    weights, held = first_state(shape, 16)
    for number in (1, 2, 3):
        work = partial(from_sum, summed(held.head, precise), 21, map, number, weights, held, 0)
        there, process = workers.call(partial(with_its_process, work))
        here = work()
        assert process != os.getpid()
        assert (there.result, there.header) == (here.result, here.header)
        assert list(map(bytes, there.parts)) == list(map(bytes, here.parts))
        weights, held = state_after(there, held)
    assert "patch" in there.result.update


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_caller_does_the_work_of_a_worker_that_dies_or_stalls(monkeypatch, caplog, number):
    monkeypatch.setattr(module, "SILENCE_S", 1)
    with closing(Workers(1)) as workers:
        assert workers.call(partial(signal_if_a_worker, os.getpid(), number)) == os.getpid()
        assert workers.call(os.getpid) == os.getpid()
        assert caplog.text.count("is lost") == 1


def test_a_worker_whose_answer_finds_no_memory_is_ended(workers, monkeypatch):
    """Or it would wait for good to be heard, and keep all that it holds."""

    def no_memory(_):
        raise MemoryError

    worker = psutil.Process(workers.call(os.getpid))
    monkeypatch.setattr(parcels, "receive", no_memory)
    assert workers.call(partial(bytes, 8 * MIB)) == bytes(8 * MIB)
    assert wait_until(lambda: worker.status() == psutil.STATUS_ZOMBIE, 10)


def test_an_error_reaches_the_caller_and_the_worker_goes_on(workers):
    with pytest.raises(ValueError, match="invalid literal"):
        workers.call(partial(int, "x"))
    assert workers.call(os.getpid) != os.getpid()


def test_what_workers_use_is_counted(workers):
    assert workers.call(partial(fill, 64 * MIB)) == 64 * MIB
    assert workers.cpu_s() > 0
    assert workers.memory().peak >= 32 * MIB


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the plan leaves out float32 grids and the fallbacks")
@pytest.mark.parametrize(("dtype", "spike"), [("F32", 0.0), ("BF16", 60.0)])
def test_finishing_keeps_to_the_plan_for_float32_starts_and_for_a_far_move(dtype, spike):
    layout = Layout((), (), (Matrix("key", "module", "linear", "BF16", 1024, 1024),), site_dtype=dtype)
    weights, held = first_state((1024, 1024), 64)
    held, random = replace(held, dtype=FLOATS[dtype]), np.random.default_rng(0)
    for number in (1, 2):
        total, (b, a) = Accumulator(held.head, 1), starting_factors(held.head, 16, 1.0, 0)
        b += random.normal(0, 0.02, b.shape)
        if spike:
            a[0] *= 0.7
            a[0, 7], b[5, 0] = 0.7, spike
        total.add(Factors(b, a, 1.0, 16), 1)
        work = partial(from_sum, total, 1, map, number, weights, held, 0)
        if number == 1:
            weights, held = state_after(work(), held)
    earlier = weights.residual.nbytes + held.original.nbytes + held.grid.cells.nbytes
    assert earlier + peak_bytes(work) - 8 * held.original.size <= finishing_bytes(layout, 0)  # less the sum itself
