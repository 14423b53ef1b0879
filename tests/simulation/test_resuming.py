"""A cut upload goes on from the start that the cluster has, and few nodes are asked for it."""

import asyncio
import time
from collections import Counter
from itertools import count

import numpy as np
import pytest

from benchmarks import crowd
from benchmarks.crowd import MATRICES, WIDTH
from exactmerge.arithmetic.types import Factors
from exactmerge.client.http import uploading
from exactmerge.client.http.transport import Transport
from exactmerge.flow.constants import PASSED_OVER_S, UNANSWERED_S
from exactmerge.formats.resumption import Sent
from exactmerge.formats.upload import Cover, upload_buffers
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Budget
from exactmerge.server.gateway.overload import admission
from exactmerge.server.gateway.overload.sending_on import SendingOn
from exactmerge.server.gateway.upload import starts
from exactmerge.server.store import intake, writing
from exactmerge.server.store.peers import Peers
from tests.simulation.common.folds import federation
from tests.simulation.runner import simulate

NODES, RANK, STEP_BYTES = 12, 64, 16 << 10


def cut_and_resume(cluster, gateway_is_lost, has_moved=False):
    """Returns how many nodes were asked for a start, and the share of the upload from which it went on."""
    nodes = cluster.add_nodes(NODES)
    manifest, tokens = crowd.create_model(cluster.admin(), cluster.folder / "base", 2)
    time.sleep(5)
    intake.STEP_BYTES, starts.IN_TRANSIT_BYTES = STEP_BYTES, 4 * STEP_BYTES
    b, a = np.random.default_rng(0).normal(0, 1e-3, (2, WIDTH, RANK)).astype(np.float32)
    records = [Factors(b, np.ascontiguousarray(a.T), 1.0, 0)] * MATRICES
    header, buffers = upload_buffers(Cover("site0", 0, manifest, 10, True), records)
    asked, offsets, call, send = Counter(), [], Peers.call, uploading.Body.send

    def counted(self, node, method, path, **options):
        asked[node] += path.endswith("/size")
        return call(self, node, method, path, **options)

    async def cut_at_first(self, attempt, method, path, headers, offset, **options):
        offsets.append(offset)
        if offsets[1:]:
            return await send(self, attempt, method, path, headers, offset, **options)
        stream = self._stream

        async def most_of_it(attempt, part):
            async for block in stream(attempt, (0, self.size * 7 // 8)):
                yield block
            await asyncio.sleep(1)
            gateway = next(node for node in nodes if node.url == attempt.url)
            if has_moved:  # as when the nodes have changed meanwhile
                starts.homes = lambda *_: ()
            if gateway_is_lost:
                gateway.kill()
            self._stream = stream
            raise ConnectionResetError

        self._stream = most_of_it
        return await send(self, attempt, method, path, headers, offset, **options)

    async def push():
        async with Transport(cluster.urls, tokens["site0"], None) as transport:
            return await uploading.send_upload(transport, "m", 1, header.name, buffers)

    Peers.call, uploading.Body.send = counted, cut_at_first
    assert cluster.world.wait_for(push()) in cluster.ledger.view().model("m").accepted
    return len(+asked), offsets[-1] / header.total_size


@pytest.mark.parametrize("gateway_is_lost", [False, True])
def test_a_resume_asks_only_the_homes_and_the_last_gateway(gateway_is_lost):
    asked, resumed_at = simulate(cut_and_resume, gateway_is_lost)
    assert asked <= writing.HOMES + 1 and resumed_at > 0.7


def test_a_start_that_lies_elsewhere_is_still_found():
    asked, resumed_at = simulate(cut_and_resume, True, True)
    assert asked >= NODES - 2 and resumed_at > 0.7


@pytest.mark.parametrize("text", ["", "12", "-1 http://a", "1e3 http://a", "٣ http://a", f"{'9' * 5000} http://a"])
def test_a_hint_that_makes_no_sense_is_none(text):
    assert Sent.parse(text) is None


def with_lines_that_never_move(cluster):
    """Each node sends on what it can, and checks only the uploads that go first."""
    model, claim, tries = federation(cluster), Budget.claim, []

    def only_the_first(budget, amount, timeout_s, priority=0, *others, **options):
        is_stuck = budget._what == "checks" and priority < 1e6 * admission.RESUMED_S
        tries.extend([host.now()] * is_stuck)
        return claim(Budget(0, "nothing") if is_stuck else budget, amount, timeout_s, priority, *others, **options)

    def fits(budget, claim, fits=Budget._fits):
        return budget._what != "nothing" and fits(budget, claim)

    Budget.claim, Budget._fits, SendingOn._choose = only_the_first, fits, lambda *figures: list(figures[-1])
    model.push("a")
    return model.status().accepted, cluster.world.errors, max(tries) - min(tries)


def test_an_upload_that_was_sent_on_jumps_no_line_until_it_starves_and_its_site_does_not_give_up():
    accepted, errors, in_lines_s = simulate(with_lines_that_never_move)
    assert (accepted, errors) == (1, [])
    assert PASSED_OVER_S - UNANSWERED_S - 5 < in_lines_s <= PASSED_OVER_S


def with_a_site_that_names_no_tries(cluster):
    """As an old release, a push that is repeated, or one that has been to more nodes than it can name."""
    uploading.MOST_GATEWAYS = 0
    return with_lines_that_never_move(cluster)


def test_an_upload_does_not_starve_if_its_site_says_nothing_of_its_earlier_tries():
    accepted, errors, in_lines_s = simulate(with_a_site_that_names_no_tries)
    assert (accepted, errors) == (1, []) and PASSED_OVER_S < in_lines_s <= 2 * PASSED_OVER_S


def with_a_line_that_stops_halfway(cluster):
    """Returns the offset of each try, and how many the node still holds once the site has its receipt."""
    cluster.add_nodes(1, copies=1)
    manifest, tokens = crowd.create_model(cluster.admin(), cluster.folder / "base", 2)
    intake.STEP_BYTES = STEP_BYTES
    b, a = np.random.default_rng(0).normal(0, 1e-3, (2, WIDTH, RANK)).astype(np.float32)
    records = [Factors(b, np.ascontiguousarray(a.T), 1.0, 0)] * MATRICES
    header, buffers = upload_buffers(Cover("site0", 0, manifest, 10, True), records)
    claim, send, checks, offsets, full = Budget.claim, uploading.Body.send, count(1), [], Budget(1, "checks")
    full.lent = 1

    def stuck_at_the_second(budget, *arguments, **options):
        return claim(full if budget._what == "checks" and next(checks) == 2 else budget, *arguments, **options)

    def noted(self, attempt, method, path, headers, offset, **options):
        offsets.append(offset)
        return send(self, attempt, method, path, headers, offset, **options)

    async def push():
        async with Transport(cluster.urls, tokens["site0"]) as transport:
            return await uploading.send_upload(transport, "m", 1, header.name, buffers)

    Budget.claim, uploading.Body.send = stuck_at_the_second, noted
    assert cluster.world.wait_for(push()) in cluster.ledger.view().model("m").accepted
    return offsets, full.waiting


def test_a_try_leaves_the_line_of_checks_before_its_site_abandons_it_and_the_next_goes_on_from_there():
    offsets, still_in_line = simulate(with_a_line_that_stops_halfway)
    assert still_in_line == 0 and len(offsets) == 2 and offsets[1] > STEP_BYTES
