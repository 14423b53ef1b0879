"""What sites cost, and are told, while they wait for a version."""

import asyncio
import time
from unittest.mock import AsyncMock

import aiohttp
import pytest

from exactmerge import Admin
from exactmerge.client.http import blocking
from exactmerge.client.http.transport import Transport, route
from exactmerge.client.http.versions import wait_for_version
from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.server.gateway import warming
from exactmerge.server.gateway.routes import dashboard
from tests.faults.workload import Trainer
from tests.simulation import switches
from tests.simulation.common.disks import create
from tests.simulation.common.waiting import push, set_up
from tests.simulation.network import Connector
from tests.simulation.runner import simulate

SITES, WAIT_S = 20, 40


def writes_while_sites_wait(cluster):
    nodes, _, tokens = set_up(cluster, SITES)

    async def wait(number, token):
        await asyncio.sleep(number / 3)
        async with Transport(nodes[0].url, token) as transport:
            await wait_for_version(transport, "notes", 0, timeout_s=WAIT_S)

    async def wait_all():
        await asyncio.gather(*(wait(*item) for item in enumerate(tokens.values())))

    time.sleep(10)
    before = len(cluster.ledger.history)
    blocking.run(wait_all())
    return sum(change.key.startswith("beat/") for change in cluster.ledger.history[before:])


def test_waiting_sites_share_their_writes():
    assert 0 < simulate(writes_while_sites_wait) <= 10  # They make 100 polls.


def measures_while_a_site_stays_away(cluster):
    _, load, tokens = set_up(cluster, 1)
    trainer, measure, times = Trainer(load, *tokens.popitem()), dashboard._measure, []
    dashboard._measure = lambda *args: times.append(cluster.world.now) or measure(*args)
    trainer.settings = {"rank": 8, "alpha": 4}  # Every matrix moves, so the pull reaches the end of each file.
    trainer.pull()
    trainer.train()
    trainer.push()
    cluster.admin().close_round("notes", 1)
    time.sleep(600)
    count = len(times)
    trainer.pull()
    time.sleep(160)
    return count, dashboard.round_figures(cluster.ledger.view(), "notes")[0].turnaround_p99_s


def test_a_version_that_a_site_does_not_fetch_is_asked_about_ever_less_often_and_still_measured():
    count, turnaround_s = simulate(measures_while_a_site_stays_away)
    assert 10 < count < 25 and 600 < turnaround_s < 610  # Every 5 s would make 120.


def poll_at_a_node_that_is_behind(cluster, revokes):
    nodes, load, tokens = set_up(cluster, 1)
    (site, token), admin = tokens.popitem(), Admin(nodes[1].url, cluster.token)
    push(load, site, token)
    if revokes:
        cluster.ledger.lag_s[nodes[0].machine] = 2.0
        admin.revoke_token("notes", site)
    else:
        admin.close_round("notes", 1)
        cluster.ledger.lag_s[nodes[0].machine] = 2.0
        while cluster.ledger.view().model("notes").version < 1:
            time.sleep(0.01)

    async def poll():
        async with Transport(nodes[0].url, token) as transport:
            assert nodes[0].node.store.mirror.view.revision < cluster.ledger.revision
            return await transport.get(route("models", "notes", "latest", after=0, wait=0), Latest, hold_s=5)

    try:
        return blocking.run(poll()).version
    except Refused as refusal:
        return refusal.code


def test_a_poll_that_ends_without_news_still_names_the_newest_version():
    assert simulate(poll_at_a_node_that_is_behind, False) == 1


def test_a_poll_is_refused_if_its_token_was_revoked_before_it_began():
    assert simulate(poll_at_a_node_that_is_behind, True) == "unauthorized"


def pieces_at_hand_before_the_publish(cluster):
    nodes, load, tokens = set_up(cluster, 1)
    push(load, *tokens.popitem())
    slow = max(nodes, key=lambda node: node.name)
    switches.cover()  # Or the round would not wait for long.

    def withhold():
        """A pause would also hold up reads of the copies that it has, until they are hedged."""
        slow.traps["before_record"] = withhold
        raise Unavailable("this result is withheld")

    slow.traps["before_record"] = withhold
    cluster.admin().close_round("notes", 1)
    time.sleep(2)
    model = cluster.ledger.view().model("notes")
    wanted = warming._updates(model, 1, [recorded.result for recorded in model.results.values()])
    caches = [node.node.services.catalog.updates for node in nodes if node is not slow]
    return model.version, bool(wanted), all(cache.peek(address) is not None for cache in caches for address in wanted)


@pytest.mark.parametrize("seed", range(3))
def test_nodes_fetch_the_results_that_are_there_while_the_round_waits_for_one(seed):
    assert simulate(pieces_at_hand_before_the_publish, seed=seed) == (0, True, True)


def piece_beside_large_records(cluster):
    (server,) = cluster.add_nodes(1, copies=1)
    _, (site,) = create(cluster)
    server.node.services.staging.add = AsyncMock()  # It needs real files.

    async def stage():
        url, headers = f"{cluster.urls[0]}/v1/staged/{'a' * 16}?offset=0", {"Authorization": f"Bearer {site.token}"}
        async with (
            (bulk := server.node.services.bulk).claim(
                bulk._total, None
            ),  # as slow uploads with one large record each do
            aiohttp.ClientSession(connector=Connector(cluster.network)) as session,
            session.put(url, data=bytes(1000), headers=headers) as answer,
        ):
            return answer.status, await answer.text()

    return cluster.world.wait_for(stage())


def test_a_staged_piece_does_not_wait_for_slow_uploads_with_large_records():
    assert simulate(piece_beside_large_records) == (204, "")
