"""Worker processes give a thread's bytes, and a node does not depend on them."""

import ctypes
import mmap
import os
import pickle
import resource
import signal
import time
import tracemalloc
from contextlib import closing
from dataclasses import replace
from functools import partial

import numpy as np
import psutil
import pytest
from threadpoolctl import threadpool_info, threadpool_limits

from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import BFLOAT16, Factors
from exactmerge.client.tiles import head_of as head_of_rows
from exactmerge.codec.deferring import baseline_of
from exactmerge.codec.shard import bases_in, heads_in, spill_bases_in
from exactmerge.flow.memory import deferring_bytes, finishing_bytes, merge_bytes, sent_bytes, sum_bytes
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.manifest import KINDS, Against, Piece
from exactmerge.limits import MIB
from exactmerge.server import parcels
from exactmerge.server import workers as module
from exactmerge.server.host import Threads
from exactmerge.server.merger import deferring
from exactmerge.server.merger.packing import Parent
from exactmerge.server.merger.results import Earlier, RecordedHead, first_version, fold, make
from exactmerge.server.node.tuning import M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, give_memory_back, tune_worker
from exactmerge.server.workers import Workers
from tests.arithmetic.common.counts import counted
from tests.drivers.programs import wait_until
from tests.simulation.runner import forking


@pytest.fixture(autouse=True, scope="module")
def single_threaded_blas():
    """As in a node."""
    with threadpool_limits(1):
        yield


@pytest.fixture
def workers():
    with closing(Workers(1)) as started:
        yield started


def summed(earlier):
    head = head_of(earlier)
    random, total = np.random.default_rng(0), Accumulator(head, 1)
    for _ in range(20):  # More than one batch holds, so part of the sum is already multiplied.
        b, a = (part + random.normal(0, 1e-3, part.shape).astype("f4") for part in starting_factors(head, 16, 2.0, 0))
        total.add(Factors(b, a, 2.0, 16), 1)
    total.add(*counted(random, head, 16, 1))
    total.close(21)
    return [total]


def with_its_process(work):
    return work(), os.getpid()


def signal_if_a_worker(node, number, *_):
    if os.getpid() != node:
        os.kill(os.getpid(), number)
    return os.getpid()


def fill(size):
    """New pages. malloc could reuse those that earlier tests freed, which a fork counts as shared."""
    ones = np.frombuffer(mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE), np.uint8)
    ones[:] = 1
    return int(ones.sum())


def layout_of(shape, rank, **options):
    return Layout((), (), (Matrix("key", "module", "linear", "BF16", *shape),), max_rank=rank, **options)


def first_state(layout, original=None):
    (shard,), piece = layout.shards, Piece(1, "")
    if original is None:
        original = np.random.default_rng(1).normal(0, 0.02, shard.tiles[0].shape).astype(BFLOAT16)
    pieces = dict(zip(KINDS, first_version(shard, [original]).parts, strict=True))
    norms = (float(np.linalg.norm(original.astype("f4"))),)
    return Earlier(shard, 1, 0, Parent(piece, piece, True), norms, pieces.pop("base"), pieces, pieces)


def state_after(made, earlier):
    pieces = {kind: bytes(made.parts[KINDS.index(kind)]) for kind in ("head", "residual", "grid")}
    return replace(earlier, number=earlier.number + 1, version=earlier.number, pieces=pieces, held=pieces)


def head_of(earlier):
    return heads_in(earlier.pieces["head"], earlier.shard)[0]


def peak_bytes(work):
    tracemalloc.start()
    try:
        work()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(("shape", "rank"), [((1024, 1024), 64), ((4096, 256), 256), ((256, 256), 256)])
def test_finishing_takes_no_more_than_the_plan_has_for_it_at_any_rank(shape, rank):
    state = first_state(layout := layout_of(shape, rank))
    for _ in range(2):
        state = state_after(make(state, summed(state)), state)
    work = partial(make, replace(state, original=bytes(state.original)), summed(state))
    # Unlike resident memory, these figures do not depend on what the allocator has kept from other tests.
    earlier = sum(map(len, (state.original, *state.pieces.values())))
    in_a_worker = len(parcel := pickle.dumps(work)) + peak_bytes(pickle.loads(parcel))
    assert merge_bytes(layout.shards[0]) / 2 < in_a_worker <= merge_bytes(layout.shards[0])
    assert finishing_bytes(layout.shards[0]) / 2 < earlier + peak_bytes(work) <= finishing_bytes(layout.shards[0])


@pytest.mark.parametrize("shape", [(40, 24), (520, 330)])
def test_a_worker_makes_the_same_result_as_a_thread(workers, shape):
    state = first_state(layout_of(shape, 16))
    for _ in range(3):
        work = partial(make, state, summed(state))
        there, process = workers.call(partial(with_its_process, work))
        here = work()
        assert process != os.getpid()
        assert (there.result, there.header) == (here.result, here.header)
        assert list(map(bytes, there.parts)) == list(map(bytes, here.parts))
        state = state_after(there, state)
    assert "patch" in there.result.update


def stacked(head, sites, tiles=None, move=1e-3):
    random, total = np.random.default_rng(0), Accumulator(head, 1, tiles)
    for _ in range(sites):
        b, a = (part + random.normal(0, move, part.shape).astype("f4") for part in starting_factors(head, 16, 2.0, 0))
        total.add(Factors(b, a, 2.0, 16), 1)
    total.close(sites)
    assert total.is_stacked
    return [total]


@pytest.mark.parametrize("sites", [1, 8])
def test_a_shard_that_a_worker_defers_is_folded_from_the_sum_that_the_node_still_has(workers, sites):
    state = first_state(layout_of((1024, 1024), 16))
    shard, known = state.shard, deferring.baselines(state, {0: head_of(state)})
    first = first_version(shard, bases_in(state.original, shard)).result
    previous = deferring.Previous(shard, 1, state.parent, state.norms, first, first)
    used, copied = stacked(head_of(state), sites), stacked(head_of(state), sites)
    work = partial(deferring.make, previous, copied, known, None, False)
    here = deferring.make(previous, used, known, None, False)
    there, process = workers.call(partial(with_its_process, work))
    assert process != os.getpid()
    assert there.result.deferred
    assert there.result == here.result
    in_a_worker = len(parcel := pickle.dumps(work)) + peak_bytes(pickle.loads(parcel))
    assert in_a_worker <= deferring_bytes(shard) + sum_bytes([shard]) + known[0].nbytes

    heads = heads_in(there.parts[KINDS.index("head")], shard)
    one, other = (fold(state, totals, heads, there.result, (), [None]).result for totals in (used, copied))
    assert one.residual.size
    assert one.residual == other.residual


def test_a_worker_makes_a_head_and_its_tiles_as_threads_do_one_by_one(workers):
    layout = layout_of((1024, 1024), 16, tile_weights=1 << 18)
    original = np.random.default_rng(1).normal(0, 0.02, (1024, 1024)).astype(BFLOAT16)
    first, given = first_version(layout.shards[0], []), []
    (head,), piece = heads_in(first.parts[KINDS.index("head")], layout.shards[0]), Piece(1, "")
    parent, norms = Parent(piece, piece, False), (float(np.linalg.norm(original.astype("f4"))),)
    for shard in layout.shards:
        rows = [(original[tile.slice], head_of_rows(head, tile), tile.number) for tile in shard.tiles]
        known = [baseline_of(base, b"", None, own, BFLOAT16, number) for base, own, number in rows]
        given.append((deferring.Previous(shard, 1, parent, norms, first.result, first.result), known))
    used, copied = (stacked(head, 3, [tile.rows for tile in layout.tiles], 8e-3) for _ in range(2))
    work = partial(deferring.make_part, given, copied, None)
    there, process = workers.call(partial(with_its_process, work))
    assert process != os.getpid()

    of_all = [baseline for _, known in given for baseline in known]
    made = deferring.make(given[0][0], used, of_all, None, False)
    pieces = dict(zip(KINDS, made.parts, strict=True))
    (following,), (basis,) = (
        heads_in(pieces["head"], layout.shards[0]),
        spill_bases_in(pieces["spill"], layout.shards[0]),
    )
    recorded = RecordedHead(following, Against(0, made.result.head_id), parent, basis)
    here = [made, *(deferring.make(previous, used, known, recorded, False) for previous, known in given[1:])]
    assert len(here) == 5
    assert len(basis)
    assert [each.result for each in there] == [each.result for each in here]
    of_tiles = workers.call(partial(deferring.make_part, given[3:], copied, recorded))
    assert [each.result for each in of_tiles] == [each.result for each in here[3:]]
    assert len(parcel := pickle.dumps(work)) + peak_bytes(pickle.loads(parcel)) <= sent_bytes(layout.shards)


def another_worker(workers):
    assert wait_until(lambda: workers.call(os.getpid) != os.getpid(), 60)
    return workers.call(os.getpid)


@pytest.mark.parametrize("is_busy", [True, False])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_worker_that_dies_or_is_stopped_is_not_waited_for_and_is_replaced(workers, caplog, number, is_busy):
    first = workers.call(os.getpid)
    if not is_busy:
        os.kill(first, number)
    # An argument that the link cannot hold keeps the node sending.
    assert workers.call(partial(signal_if_a_worker, os.getpid(), number, np.zeros(4 * MIB))) == os.getpid()
    assert "has not answered" not in caplog.text
    assert another_worker(workers) != first
    assert not psutil.pid_exists(first)
    assert caplog.text.count("is lost") == 1


def sleep_if_a_worker(node):
    time.sleep(600 * (os.getpid() != node))
    return os.getpid()


def test_a_worker_that_never_answers_is_given_up(workers, monkeypatch, caplog):
    monkeypatch.setattr(module, "SILENCE_S", 1)
    assert workers.call(partial(sleep_if_a_worker, os.getpid())) == os.getpid()
    assert "has not answered" in caplog.text


def test_a_slow_worker_is_waited_for(workers):
    assert workers.call(partial(with_its_process, partial(time.sleep, 3 * module.LOOK_S)))[1] != os.getpid()


def test_a_replacement_is_tuned_like_a_fork_and_makes_the_same_result():
    state = first_state(layout_of((520, 330), 16))
    with closing(Workers(1, give_memory_back, tune_worker)) as workers:
        workers.call(partial(signal_if_a_worker, os.getpid(), signal.SIGKILL))
        replacement = another_worker(workers)
        assert {pool["num_threads"] for pool in workers.call(threadpool_info)} == {1}
        work = partial(make, state, summed(state))
        assert workers.call(work).result == work().result
        assert workers.call(os.getpid) == replacement
    assert not psutil.pid_exists(replacement)


def test_a_replacement_takes_neither_the_priority_nor_the_fate_of_the_thread_that_lost_a_worker(workers):
    def lose_one():
        workers.call(partial(signal_if_a_worker, os.getpid(), signal.SIGKILL))
        return another_worker(workers)

    with Threads(1, "nice", os.nice(0) + 5) as threads:
        replacement = threads.submit(lose_one).result()
    assert psutil.Process(replacement).nice() == os.nice(0)
    assert workers.call(os.getpid) == replacement


def test_a_replacement_of_another_release_does_no_work_and_is_not_started_again_at_once(monkeypatch, caplog):
    monkeypatch.setattr(module, "version", lambda _: "0.0.1")
    with closing(Workers(1)) as workers:
        workers.call(partial(signal_if_a_worker, os.getpid(), signal.SIGKILL))
        assert wait_until(lambda: workers.call(os.getpid) != os.getpid() or caplog.text.count("is lost") == 2, 60)
        assert {workers.call(os.getpid) for _ in range(100)} == {os.getpid()}
        assert caplog.text.count("is lost") == 2


def test_a_worker_whose_answer_finds_no_memory_is_ended(workers, monkeypatch):
    """Or it would wait for good to be heard, and keep all that it holds."""

    def no_memory(*_):
        raise MemoryError

    worker = psutil.Process(workers.call(os.getpid))
    monkeypatch.setattr(parcels, "receive", no_memory)
    assert workers.call(partial(bytes, 8 * MIB)) == bytes(8 * MIB)
    assert wait_until(lambda: not worker.is_running() or worker.status() == psutil.STATUS_ZOMBIE, 10)


def test_an_error_reaches_the_caller_and_the_worker_goes_on(workers):
    with pytest.raises(ValueError, match="invalid literal"):
        workers.call(partial(int, "x"))
    assert workers.call(os.getpid) != os.getpid()


def test_what_workers_use_is_counted(workers):
    assert workers.call(partial(fill, 64 * MIB)) == 64 * MIB
    assert workers.cpu_s() > 0
    assert workers.memory().peak >= 32 * MIB


def data_bytes():
    """What `ulimit -d` counts: the native coder's memory too, and pages that are never written."""
    return psutil.Process().memory_info().data


def sum_of(kind, number, head, terms):
    random, total = np.random.default_rng(number), Accumulator(head, 1)
    b, a = starting_factors(head, 16, 1.0, 0)
    b += random.normal(0, 0.02, b.shape)
    if kind == "far move":
        a[0] *= 0.7
        a[0, 7], b[5, 0] = 0.7, 6000.0
    total.add(Factors(b, a, 1.0, 16), 1)
    if kind == "erased" and number == 2:
        total.add(Factors(*terms, -1.0, 0), 1)
    total.close(1)
    return [total]


def rounds_under_a_data_limit(shape, dtype, kind):
    """Two merges and a rollback, with no more memory than the plan has. Each reads the stored pieces of the last."""
    for setting, value in {M_MMAP_THRESHOLD: 1 << 17, M_TRIM_THRESHOLD: 1 << 17}.items():
        ctypes.CDLL(None).mallopt(setting, value)
    layout, random = layout_of(shape, 16, site_dtype=dtype), np.random.default_rng(0)
    terms = random.normal(0, 0.1, (shape[0], 8)).astype("f4"), random.normal(0, 0.1, (8, shape[1])).astype("f4")
    state = first_state(layout, original := (terms[0] @ terms[1]).astype(BFLOAT16))
    planned = merge_bytes(layout.shards[0]) - original.nbytes
    for number in (1, 2, 3):
        resource.setrlimit(resource.RLIMIT_DATA, (data_bytes() + planned, resource.RLIM_INFINITY))
        made = make(state, sum_of(kind, number, head_of(state), terms) if number < 3 else None)
        resource.setrlimit(resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
        state, has_own_base = state_after(made, state), made.result.base != state.parent.original
        del made
    return has_own_base


@pytest.mark.parametrize(("dtype", "kind"), [("F32", "ordinary"), ("BF16", "far move"), ("F32", "erased")])
@pytest.mark.parametrize("shape", [(1536, 1536), (4096, 4096), (768, 10_001), (3072, 5505), (32_768, 128)], ids=str)
def test_finishing_keeps_to_the_plan_for_float32_starts_and_for_a_far_move(shape, dtype, kind):
    with forking().Pool(1) as pool:
        assert pool.apply(rounds_under_a_data_limit, (shape, dtype, kind)) == (kind == "erased")  # It takes a base.
