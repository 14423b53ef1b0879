"""Whatever the speeds, cuts and restarts, an upload ends, and a node checks and stores each of its bytes about once."""

import asyncio
import random
import time
from collections import Counter
from functools import partialmethod
from itertools import cycle, product
from typing import NamedTuple

import numpy as np
import pytest

from benchmarks import crowd
from exactmerge import Admin, limits
from exactmerge.arithmetic.types import Factors
from exactmerge.client.http import uploading
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.transport import Transport
from exactmerge.errors import Refused
from exactmerge.formats.upload import Cover, upload_buffers
from exactmerge.server.gateway.upload import receiving
from exactmerge.server.gateway.upload.tries import Try
from exactmerge.server.gateway.upload.validation import Run
from exactmerge.server.store.disk import Partial
from exactmerge.server.store.intake import Source
from tests.simulation.cluster import DATA
from tests.simulation.disk import OpenFile
from tests.simulation.network import Socket
from tests.simulation.runner import simulate
from tests.simulation.world import Hardware

SCALE, MATRICES, WIDTH, RANK = 256, 24, 256, 4  # An upload stands for 50 MB, and each of its matrices is one step.
CLINIC, FAST = 2.5e6, 500e6


class Scene:
    """Sites with one upload each, and a count of what the nodes do with them."""

    def __init__(self, cluster, nodes=1, sites=1, check_s=0.0, first_times=1):
        self.cluster, world = cluster, cluster.world
        self.nodes = cluster.add_nodes(nodes, Hardware(cores=1), **({"copies": 1} if nodes == 1 else {}))
        crowd.MATRICES, crowd.WIDTH = MATRICES, WIDTH
        Admin.create_model = partialmethod(Admin.create_model, max_rank=RANK)
        manifest, self.tokens = crowd.create_model(cluster.admin(), cluster.folder / "base", sites + 1)
        b, a = np.random.default_rng(0).normal(0, 1e-3, (2, WIDTH, RANK)).astype(np.float32)
        records = [Factors(b * (1 if at else first_times), a.T.copy(), 1.0, 0) for at in range(MATRICES)]
        self.packs = {
            f"site{n}": upload_buffers(Cover(f"site{n}", 0, manifest, 10, True), records) for n in range(sites)
        }
        self.size = self.packs["site0"][0].total_size
        self.checks = Counter()  # by the life of a node, the upload and the part
        self.written = Counter()  # bytes of uploads, by node
        self.lapses, self.offsets, self.most_files = 0, [], 0
        check, append, abandon = Run.check, OpenFile.append, Attempt.abandon

        def slow_check(run):
            node = next(node for node in self.nodes if node.machine is world.running.machine)
            self.checks.update((node.process, run.header.name, part) for part in run.parts)
            world.sleep(check_s * len(run.parts) / MATRICES)
            return check(run)

        def counted_append(file, buffers):
            starts = self.starts(node := next(node for node in self.nodes if node.disk is file._disk))
            self.written[node.name] += sum(map(len, buffers)) * (file._inode in starts)
            self.most_files = max(self.most_files, len(starts))
            append(file, buffers)

        def counted_abandon(attempt):
            self.lapses += attempt.has_lapsed
            abandon(attempt)

        Run.check, OpenFile.append, Attempt.abandon = slow_check, counted_append, counted_abandon

    def starts(self, node):
        names = tuple(header.name for header, _ in self.packs.values())
        return [file for name, file in node.disk.folders[DATA / "partial"].items() if any(n in name for n in names)]

    def cut_at(self, shares, then=None):
        """Each upload's link breaks once at each of these shares of it. The first break waits for `then`."""
        stream, left, thens, main = uploading.Body._stream, {}, [then] if then else [], self.cluster.world.running

        async def breaking(body, attempt, part):
            self.offsets.append(part[0])
            cuts = left.setdefault(body, sorted(int(share * body.size) for share in shares))
            while cuts and cuts[0] <= part[0]:
                del cuts[0]
            async for block in stream(body, attempt, (part[0], cuts[0] if cuts else part[1])):
                yield block
            if cuts:
                del cuts[0]
                await asyncio.sleep(3)
                if thens:
                    done = main.start(thens.pop()).done
                    while not done.done():
                        await asyncio.sleep(0.1)
                    self.cluster.world.errors += filter(None, [done.exception()])
                raise ConnectionResetError

        uploading.Body._stream = breaking

    def push(self, link=FAST, times=1):
        async def send(site):
            async with Transport(self.cluster.urls, self.tokens[site]) as transport:
                return await uploading.send_upload(transport, "m", 1, self.packs[site][0].name, self.packs[site][1])

        sites = [*self.packs] * times
        pushes = [self.cluster.client(site, Hardware(up=link)).create_task(send(site)) for site in sites]
        while not all(push.done() for push in pushes):
            time.sleep(1)
        return [push.result() for push in pushes]

    def check_accepted(self, receipts):
        assert set(receipts) == set(self.cluster.ledger.view().model("m").accepted) and not self.cluster.world.errors
        for header, buffers in self.packs.values():
            files = (file for node in self.nodes for file in node.disk.folders[DATA / "blobs"].items())
            assert {bytes(file.data) for name, file in files if header.name in name} == {b"".join(buffers)}


class Case(NamedTuple):
    nodes: int
    check_s: float  # of one upload
    link: float
    cuts: int
    restart: str | None


def push_through(cluster, case):
    sites = 3
    scene, draw = Scene(cluster, case.nodes, sites, case.check_s), random.Random(str(case))
    node = scene.nodes[0]

    def restart():
        node.stop() if case.restart == "stop" else node.kill(loses_power=case.restart == "power cut")
        node.start()

    scene.cut_at([draw.uniform(0.3, 1) for _ in range(case.cuts)], case.restart and restart)
    scene.check_accepted(scene.push(case.link))
    return max(scene.checks.values()), max(scene.written.values()) / (sites * scene.size), scene.lapses


FAULTS = ((0, None), (12, None), (3, "stop"), (3, "kill"), (3, "power cut"))
SWEEP = [
    Case(nodes, check_s, link, *fault)
    for (nodes, check_s, fault), link in zip(product((1, 3), (0, 70), FAULTS), cycle((CLINIC, FAST)))
]


@pytest.mark.parametrize("case", SWEEP, ids=lambda case: "-".join(map(str, case)))
def test_no_byte_is_checked_twice_in_a_nodes_life_and_no_try_goes_unanswered(case):
    most_checks, stored, lapses = simulate(push_through, case, scale=SCALE)
    starts_over = case.restart == "power cut"  # It can tear a start, which the site must then send again.
    copies = 3 * (case.nodes - 1)  # that the other gateways may begin
    assert lapses == 0 and most_checks <= 1 + starts_over and stored <= 1 + starts_over + copies


def measured(cluster, cuts):
    scene = Scene(cluster, first_times=3)
    scene.cut_at(cuts)
    scene.check_accepted(scene.push(CLINIC))
    return cluster.ledger.view().model("m").entries["site0"].measures, scene.most_files


def test_what_earlier_tries_found_is_in_the_ledger_and_they_left_one_file():
    assert simulate(measured, [0.2, 0.5, 0.99], scale=SCALE) == simulate(measured, [], scale=SCALE)


def with_a_limit_that_is_lowered(cluster):
    scene = Scene(cluster, first_times=100)
    scene.cut_at([0.5], lambda: cluster.admin().set_policy("m", max_update=0.001))
    try:
        return scene.push(), []
    except Refused as refusal:
        time.sleep(1)
        return str(refusal), scene.starts(scene.nodes[0])


def test_a_start_is_judged_anew_once_the_terms_have_changed():
    refusal, starts = simulate(with_a_limit_that_is_lowered, scale=SCALE)
    assert "layers.0.q_proj: the update is too large" in refusal and not starts


def with_a_checked_byte_that_rots(cluster, at):
    def rot():
        scene.starts(scene.nodes[0])[0].data[at] ^= 128

    scene = Scene(cluster)
    scene.cut_at([0.5], rot)
    scene.check_accepted(scene.push())
    return scene.offsets[-1]


@pytest.mark.parametrize("at", [0, 7, 9, 20, 20_000])  # The third makes the header seem longer than the upload.
def test_a_start_that_was_damaged_after_its_check_is_sent_again(at):
    assert simulate(with_a_checked_byte_that_rots, at, scale=SCALE) == 0


def with_a_long_last_sync(cluster):
    scene, commit = Scene(cluster), Partial.commit

    async def slowly(partial):
        await asyncio.sleep(100)
        await commit(partial)

    Partial.commit = slowly
    scene.check_accepted(scene.push())
    return scene.lapses, scene.written["node0"] / scene.size


def test_a_whole_upload_is_answered_in_time_and_still_accepted():
    assert simulate(with_a_long_last_sync, scale=SCALE) == (0, 1)


def with_a_cut_that_the_node_does_not_hear(cluster):
    scene, began = Scene(cluster), time.monotonic()
    Socket._signal = lambda socket, what, signal=Socket._signal: socket.machine.name == "site0" or signal(socket, what)
    scene.cut_at([0.5])
    scene.check_accepted(scene.push())
    return time.monotonic() - began, scene.written["node0"] / scene.size


def test_a_try_that_has_stalled_gives_its_file_to_the_next():
    seconds, stored = simulate(with_a_cut_that_the_node_does_not_hear, scale=SCALE)
    assert seconds < limits.IDLE_S / 2 and stored == 1


def with_two_programs(cluster):
    scene = Scene(cluster)
    scene.cut_at([0.3])
    scene.check_accepted(scene.push(CLINIC / 10, times=2))
    return len(scene.offsets)


def test_two_programs_that_send_one_upload_do_not_end_each_others_tries():
    assert simulate(with_two_programs, scale=SCALE) <= 4


def with_slow_nodes(cluster):
    scene = Scene(cluster, nodes=3, check_s=700)
    scene.check_accepted(scene.push())
    return sum(scene.checks.values())


def test_a_site_stays_with_the_node_that_is_checking_its_upload_for_as_long_as_that_gets_on():
    assert simulate(with_slow_nodes, scale=SCALE) == MATRICES


def with_large_parts(cluster, cuts):
    """Returns the most memory that a node has lent out while it waits for a slow site."""
    receiving.LARGEST_BUFFER_BYTES, receiving.REQUEST_BYTES, receiving.STEP_BYTES = 0, 0, 1000
    scene, take, lent = Scene(cluster, nodes=3), Source.take, [0]

    async def noted(source, size):
        if isinstance(source, receiving.Resumable) and size:
            lent.append(size + sum(node.node.services.bulk.lent for node in scene.nodes))
        return await take(source, size)

    Source.take = noted
    scene.cut_at(cuts)
    scene.check_accepted(scene.push(CLINIC))
    return max(lent), max(scene.checks.values())


@pytest.mark.parametrize("cuts", [[], [0.3, 0.31, 0.7]])
def test_a_large_part_takes_memory_only_for_its_check(cuts):
    assert simulate(with_large_parts, cuts, scale=SCALE) == (1000, 1)


def with_a_node_that_answers_only_probes(cluster):
    scene, tries = Scene(cluster), []

    async def mute(this_try, take, answer=Try.answer):
        tries.append(this_try)
        return await (asyncio.sleep(1000) if len(tries) <= 2 else answer(this_try, take))

    Try.answer, Transport.__init__ = mute, partialmethod(Transport.__init__, patience_s=4)
    scene.check_accepted(scene.push())
    return scene.lapses


def test_a_site_does_not_give_up_on_a_node_that_answers_its_probes():
    assert simulate(with_a_node_that_answers_only_probes, scale=SCALE) == 2
