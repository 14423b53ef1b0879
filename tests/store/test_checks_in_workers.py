"""An upload's records are judged by a worker process, against heads in shared memory. It finds what a thread finds."""

import os
from contextlib import closing
from dataclasses import replace
from functools import partial
from types import SimpleNamespace as Stub

import numpy as np
import pytest

from exactmerge.arithmetic.head import first_head, starting_factors
from exactmerge.arithmetic.types import Factors
from exactmerge.codec.upload import Draft
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.manifest import Origin
from exactmerge.formats.upload import Cover
from exactmerge.server._batch import join
from exactmerge.server.files import Files
from exactmerge.server.gateway.upload import validation
from exactmerge.server.gateway.upload.validation import Inspection, Run, check_runs
from exactmerge.server.host import Threads
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.meter import Meter
from exactmerge.server.store.shared_heads import Lent, SharedHeads
from exactmerge.server.workers import Workers, memory_of

SPECS = tuple(Matrix(f"m{at}.weight", f"m{at}", "linear", "F32", 48 + at % 3, 40) for at in range(24))
LAYOUT = Layout(tensors=(), files=(), matrices=SPECS, max_rank=8).sharded(group_weights=2 * 50 * 40)
HEADS = [first_head(spec.rows, spec.columns, 8, at) for at, spec in enumerate(SPECS)]
COVER = Cover(site="a", version=0, manifest="", examples=3, stamped=True)
LEFT_OUT = (2, 3, 7)  # a whole part, and half of one


@pytest.fixture
def disk(tmp_path):
    with closing(Workers(1)) as workers, closing(Files()) as files:
        yield Disk(tmp_path, None, Meter(), files, *[Threads(1, "disk")] * 2, workers)


async def at_once(work):
    return work()


def records():
    rng = np.random.default_rng(0)

    def trained(head, rank):
        b, a = (side + rng.normal(0, 1e-3, side.shape).astype("f4") for side in starting_factors(head, rank, 2.0, 0))
        return Factors(b, a, 2.0, rank)

    return [None if at in LEFT_OUT else trained(head, 2 + at % 5) for at, head in enumerate(HEADS)]


async def outcome(disk, lend, sent, tolerance=0.0, damage=lambda data: data):
    """In two runs, as a stream is checked."""
    draft = Draft(COVER, sent, LAYOUT)
    header, buffers = draft.code(HEADS.__getitem__, tolerance)
    data, origin = memoryview(damage(b"".join(buffers))), Origin("m", "id", LAYOUT, (1.0,) * len(SPECS), ())
    offer = Stub(cover=Stub(vouched=False, verified=False, rounding_error=tolerance), max_update=1.0)

    async def heads(matrices):
        return lend(matrices)

    start = Stub(version=0, head_norms=[0.0] * len(SPECS))
    inspection = Inspection(origin, start, offer, lambda: Stub(upload_tolerance=tolerance), heads)
    for parts in (range(1, 6), range(6, len(header.sizes))):
        own = data[header.offsets[parts.start] : header.offsets[parts.stop]]
        (found,) = check_runs([Run(header, parts, own, await inspection.judge(header, parts))], disk)
        if isinstance(found, Exception):
            return type(found), str(found)
        inspection.note(found)
    return found


async def both_ways(disk, sent, **options):
    shared = SharedHeads(1 << 20, at_once)
    copies = await shared.copy(HEADS)
    on_a_thread = await outcome(disk, lambda matrices: Lent([HEADS[at] for at in matrices]), sent, **options)
    assert not disk._workers.cpu_s()
    in_a_worker = await outcome(disk, lambda matrices: shared.lend([copies[at] for at in matrices]), sent, **options)
    assert disk._workers.cpu_s() and in_a_worker == on_a_thread
    return in_a_worker


@pytest.mark.parametrize("tolerance", [0.0, 0.1])
async def test_a_sound_upload_gives_the_same_findings(disk, tolerance):
    found = await both_ways(disk, records(), tolerance=tolerance)
    assert (found.rank, found.start_rank) == (6, 6) and found.square > 0
    assert found.changes == [at not in LEFT_OUT for at in range(len(SPECS))]


async def test_a_refusal_names_its_matrix(disk):
    sent = records()
    sent[17] = replace(sent[17], b=1e3 * sent[17].b)
    kind, message = await both_ways(disk, sent)
    assert kind is Refused and message.startswith("m17: ") and "too large" in message


async def test_damage_is_no_refusal(disk):
    kind, _ = await both_ways(disk, records(), damage=lambda data: data[:-1] + bytes([data[-1] ^ 1]))
    assert kind is Damaged


async def test_a_worker_that_cannot_reach_the_heads_fails_no_upload(disk):
    shared = SharedHeads(1 << 20, at_once)
    copies, shared._path = await shared.copy(HEADS), "/proc/self/none"
    found = await outcome(disk, lambda matrices: shared.lend([copies[at] for at in matrices]), records())
    assert found == await outcome(disk, lambda matrices: Lent([HEADS[at] for at in matrices]), records())


async def test_records_with_large_heads_are_judged_on_the_thread(disk, monkeypatch):
    monkeypatch.setattr(validation, "WORKER_HEAD_BYTES", 1000)
    shared = SharedHeads(1 << 20, at_once)
    copies = await shared.copy(HEADS)
    found = await outcome(disk, lambda matrices: shared.lend([copies[at] for at in matrices]), records())
    assert found.rank == 6 and not disk._workers.cpu_s()


def bytes_of(heads):
    return [(head.b.tobytes(), head.a.tobytes()) for head in heads]


async def test_a_head_keeps_its_place_while_any_view_of_it_lives(disk):
    shared = SharedHeads(2 * os.sysconf("SC_PAGESIZE"), at_once)
    first, second, third = await shared.copy(HEADS[:3])
    assert third is HEADS[2] and not shared.lend([first, third]).mapped
    row = first.a[1]
    del first
    assert (await shared.copy(HEADS[3:4]))[0] is HEADS[3] and row.tobytes() == HEADS[0].a[1].tobytes()
    del row
    lent = shared.lend([*await shared.copy(HEADS[3:4]), second])
    assert lent.mapped and disk._workers.call(partial(bytes_of, lent)) == bytes_of([HEADS[3], HEADS[1]])


async def test_the_memory_of_heads_is_given_back():
    shared, head = SharedHeads(1 << 30, at_once), first_head(4096, 4096, 64, 0)
    copies = await shared.copy([head] * 64)
    before = memory_of().now
    del copies
    assert before - memory_of().now > 60 << 20


@pytest.mark.parametrize("size", [0, 1, 1 << 19])
def test_join_takes_views(size):
    data = os.urandom(size)
    assert join([memoryview(data)[1:], b"", bytearray(data), data]) == data[1:] + 2 * data
    with pytest.raises(TypeError):
        join([data, "text"])
