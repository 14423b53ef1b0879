"""The etcd client while members die, pause and lose replies. Each call must come through within its one deadline."""

import asyncio
from contextlib import aclosing, suppress
from urllib.parse import urlsplit

import pytest

from exactmerge.errors import Unavailable
from exactmerge.rounds.state.ledger import Is, Put, Transaction
from exactmerge.server.ledger.etcd import PROBE_AFTER_S, EtcdLedger
from exactmerge.server.ledger.etcd_gateway import Gateway
from tests.ledger.members import Members, eventually, pause


@pytest.fixture
def members(tmp_path):
    """Not shared, since a write that one test has given up could land in the next."""
    with Members(tmp_path) as members:
        members.found()
        yield members


class Relay:
    """Stands between a client and one member, and can lose the replies."""

    def __init__(self, url, hidden_at=None):
        """With `hidden_at`, the member listens on that address, and this takes its place."""
        self.port, self.hidden_at = urlsplit(url).port, hidden_at
        self.cut_replies = False
        self.muted = set()
        self.connections = []

    async def __aenter__(self):
        self.server = await asyncio.start_server(self._relay, "127.0.0.1", self.port if self.hidden_at else 0)
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self.server.close()
        for connection in self.connections:
            connection.close()
        await asyncio.sleep(0.05)

    async def _relay(self, client_in, client_out):
        self.connections.append(client_out)
        try:
            member_in, member_out = await asyncio.open_connection(self.hidden_at or "127.0.0.1", self.port)
        except ConnectionError:
            return client_out.close()

        async def pump(source, sink):
            with suppress(ConnectionError):
                while (data := await source.read(65536)) and not (sink is client_out and self.cut_replies):
                    if sink not in self.muted:
                        sink.write(data)
            sink.close()

        await asyncio.gather(pump(client_in, member_out), pump(member_in, client_out))


def put(key, *guards):
    return Transaction(guards, (Put(key, b""),))


@pytest.mark.parametrize("role", ["leader", "follower"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_calls_move_to_another_member_and_the_lease_lives(members, role, fault):
    first = (members.leader() + (role == "follower")) % 3
    clients = renewing, reading, writing = [members.ledger(first, (first + 1) % 3, (first + 2) % 3) for _ in range(3)]
    lease = await renewing.grant(3)
    revision = await writing.commit(put("before"))
    async with aclosing(reading.watch(revision)) as watch:
        watching = asyncio.ensure_future(anext(watch))
        await reading.snapshot()
        members.kill(first) if fault == "kill" else pause(members.etcd(first))
        renewed, snapshot, _ = await asyncio.gather(renewing.renew(lease), reading.snapshot(), _try(writing, "during"))
        with pytest.raises(Unavailable):
            await asyncio.wait_for(watching, 10)
    assert renewed and snapshot.revision >= revision
    assert await writing.commit(put("after"))
    for client in clients:
        await client.close()


async def test_a_renewal_that_loses_its_race_is_left_to_end_so_that_it_keeps_its_connection(members, monkeypatch):
    ledger, call, go_on, calls = members.ledger(0, 1, 2), Gateway.call, asyncio.Event(), []
    lease = await ledger.grant(60)

    async def first_is_late(*arguments):
        calls.append(asyncio.current_task())
        if len(calls) == 1:
            await go_on.wait()
        return await call(*arguments)

    monkeypatch.setattr(Gateway, "call", first_is_late)
    assert await ledger.renew(lease)
    go_on.set()
    await asyncio.wait(calls)
    assert not calls[0].cancelled() and calls[0].result()
    await ledger.close()


async def _try(ledger, key):
    with suppress(Unavailable):
        await ledger.commit(put(key))


@pytest.mark.parametrize("meanwhile", ["fails", "renews"])
async def test_a_slow_write_is_not_given_up_for_an_election_before_it(members, monkeypatch, meanwhile):
    leader = members.leader()
    others = (leader + 1) % 3, (leader + 2) % 3
    writing, reading = members.ledger(*[leader] * (meanwhile == "fails"), *others), members.ledger(*others)
    lease, call = await writing.grant(60), Gateway.call
    members.kill(leader)
    await reading.snapshot()  # A new leader has answered.
    if meanwhile == "renews":
        assert await writing.renew(lease)

    async def slow_to_write(gateway, url, path, *rest):
        await asyncio.sleep(2 * PROBE_AFTER_S * (path == "kv/txn" and url != members.urls[leader]))
        return await call(gateway, url, path, *rest)

    monkeypatch.setattr(Gateway, "call", slow_to_write)
    assert await writing.commit(put("after"))
    await writing.close()
    await reading.close()


async def test_a_commit_whose_reply_is_lost_is_unknown_and_not_sent_again(members):
    async with Relay(members.urls[0]) as relay:
        ledger = EtcdLedger([relay.url, relay.url + "/"], None)
        before = await ledger.commit(put("first"))
        relay.cut_replies = True
        with pytest.raises(Unavailable):
            await ledger.commit(put("once", Is("once", 0)))
        with pytest.raises(Unavailable):
            await ledger.commit(put("unguarded"))
        relay.cut_replies = False
        assert await ledger.commit(put("last")) == before + 3
        await ledger.close()


async def test_a_watch_whose_connection_goes_silent_reconnects_and_misses_nothing(members):
    async with Relay(members.urls[0]) as relay:
        watcher, writer = EtcdLedger([relay.url], None), members.ledger()
        first = await writer.commit(put("heard"))
        async with aclosing(watcher.watch(first - 1)) as watch:
            assert [change.revision for change in await anext(watch)] == [first]
            relay.muted.add(relay.connections[0])
            second = await writer.commit(put("unheard"))
            assert [change.revision for change in await asyncio.wait_for(anext(watch), 20)] == [second]
        await watcher.close()
        await writer.close()


async def test_a_leader_that_the_others_cannot_call_hands_over_so_that_leases_live(tmp_path):
    """It keeps its followers over the connections that it makes, but they pass on a renewal by calling it."""
    with Members(tmp_path) as members:
        members.give_settings(range(3), 0, settings='host = "127.0.0.2"\n')
        seat = members.config(0).seat
        async with Relay(seat.client_url, "127.0.0.2"), Relay(seat.supervisor_url, "127.0.0.2"):

            def lead():
                members.found()
                move = ("move-leader", f"{members.voters(0)['ledger0']:x}")
                eventually(lambda: members.etcdctl(members.leader(), *move))

            async with Relay(seat.peer_url, "127.0.0.2"):
                await asyncio.to_thread(lead)
            ledger, renewed = members.ledger(1, 2), None
            async with asyncio.timeout(60):
                while not renewed:
                    with suppress(Unavailable):
                        renewed = await ledger.renew(await ledger.grant(60))
            await ledger.close()


async def test_a_member_without_a_quorum_ends_its_watch_and_answers_nothing(members):
    ledger = members.ledger(0)
    lease, revision = await ledger.grant(60), await ledger.commit(put("before"))
    pause(members.etcd(1), members.etcd(2))
    with pytest.raises(Unavailable):
        await asyncio.wait_for(anext(ledger.watch(revision)), 20)
    calls = ledger.commit(put("during")), ledger.snapshot(), ledger.renew(lease), ledger.grant(3)
    for outcome in await asyncio.gather(*calls, return_exceptions=True):
        assert isinstance(outcome, Unavailable) and outcome.code == "no_quorum" and "no leader" in str(outcome)
    await ledger.close()


async def test_keys_of_other_users_of_etcd_are_left_alone(members):
    ledger = members.ledger(0)
    before = await ledger.snapshot()
    for key in ("/exactmerge", "/exactmerge0"):
        assert members.etcdctl(0, "put", "--command-timeout=60s", key, "other")
    assert (await ledger.snapshot()).entries == before.entries
    await ledger.close()
