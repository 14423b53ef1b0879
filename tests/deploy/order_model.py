"""Several orders at once, on hosts with faults. The real steps of a move run, and take turns at random at each call.

member_model.py shows that no step loses a write. Here every log is whole, and the question is whether each order ends.
etcd is a list of members and two keys, and a host's loop is that of running.py and upkeep.py without the processes.
"""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from random import Random
from types import SimpleNamespace

from msgspec.structs import replace

from exactmerge.deploy.member import standby
from exactmerge.deploy.member.calls import Calls, Roll
from exactmerge.deploy.member.config import Charter, MemberConfig, Seat
from exactmerge.deploy.member.log import Log
from exactmerge.deploy.member.rules import Enrolled, Standing
from exactmerge.deploy.member.voters import Voters
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd_gateway import CallFailed

TURNS = 40  # of each host, which is several times what the longest row of moves takes


def seat_at(name):
    return Seat(*(f"http://{name}:{port}" for port in (1, 2, 3)))


@dataclass
class Host:
    config: MemberConfig
    charter: Charter | None = None  # on its disk
    id: int = 0  # of its log
    is_on: bool = True
    is_full: bool = False  # Its etcd runs on, but nothing new can be stored or started.
    is_broken: bool = False  # Its folder can be made, but etcd never starts from it.
    said: str = ""

    @property
    def address(self):
        return self.config.seat.address.partition(":")[0]

    def rename(self, name):
        members = {other: seat for other, seat in self.config.members.items() if seat != self.config.seat}
        self.config = replace(self.config, name=name, members=members | {name: self.config.seat})

    def store(self, charter):
        if self.charter and self.charter.precedes(charter) and not self.is_full:
            self.charter = charter


class World:
    def __init__(self, seats, orders, seed):
        """`orders` has each successor's predecessor. Hosts go by their addresses, and are first named so too."""
        self.rng, self.ids, self.revisions, self.orders = Random(seed), count(1), count(1), orders
        self.first = Charter("1", {name: seat_at(name) for name in seats})
        last = {name: seat_at(name) for name in (*seats, *orders) if name not in orders.values()}
        retired = tuple(seat_at(old).peer_url for old in orders.values())
        self.hosts, self.members, self.keys = {}, {}, {}
        self.cuts, self.peer_cuts = set(), set()  # of all ports, and of those between two etcds
        self.firewalls = set()  # each drops one host's calls to another
        for name in (*seats, *orders):
            config = MemberConfig(name=name, cluster="", members=self.first.seats, dir=Path(), pid_file=Path())
            if name in orders:
                order = {"retired": retired, "replaces": (seat_at(orders[name]).peer_url,), "reseated": len(orders)}
                self.hosts[name] = Host(replace(config, members=last, **order))
            else:
                self.hosts[name] = Host(config, self.first, self.enrol(seat_at(name).peer_url, is_learner=False))
        self.leader = self.rng.choice(list(self.members))

    def enrol(self, peer_url, is_learner):
        member = Enrolled(next(self.ids), [peer_url], is_learner, [f"{peer_url[:-1]}1"])
        self.members[member.id] = member
        return member.id

    def runs(self, host):
        return host.is_on and not host.is_broken and host.id in self.members

    def reaches(self, one, other):
        pair = (one.address, other.address)
        return other.is_on and frozenset(pair) not in self.cuts and pair not in self.firewalls

    def connects(self, one, other):
        return self.reaches(one, other) and frozenset([one.address, other.address]) not in self.peer_cuts

    @property
    def voters(self):
        return {member.id for member in self.members.values() if not member.is_learner}

    @property
    def voting(self):
        return {name for name, host in self.hosts.items() if self.runs(host) and host.id in self.voters}

    def follows(self, host):
        """Whether it has a leader."""
        able = {self.hosts[name].id: self.hosts[name] for name in sorted(self.voting)}
        if len(able) <= len(self.voters) // 2:
            return False
        self.leader = self.leader if self.leader in able else self.rng.choice(list(able))
        return self.runs(host) and self.connects(able[self.leader], host)

    def standing(self, host):
        voters, places = frozenset(self.voters), {(each.id, each.peer_urls[0]) for each in self.members.values()}
        log = Log(host.id, 1, (1, 1), 1, 1, voters, voters, places=frozenset(places)) if self.runs(host) else Log()
        state = {"running": self.runs(host), "silent_s": {}, "replaces": host.config.replaces}
        return Standing(host.config.seat, host.charter, log, **state)

    def answer(self, host, path, request):
        """As etcd does."""
        if path == "kv/range":
            return SimpleNamespace(kvs=[*filter(None, [self.keys.get(request["key"])])])
        if path == "kv/txn":
            found = {key: entry.mod_revision for key, entry in self.keys.items()}
            if all(found.get(each["key"], 0) == int(each["mod_revision"]) for each in request["compare"]):
                for put in (each["request_put"] for each in request["success"]):
                    self.keys[put["key"]] = wire.Entry(put["key"], put["value"], mod_revision=next(self.revisions))
        elif path == "maintenance/status":
            header = SimpleNamespace(member_id=host.id)
            return SimpleNamespace(leader=self.leader, header=header, index=next(self.revisions))
        elif path == "maintenance/transfer-leadership":
            self.leader = int(request["targetID"])
        elif path == "cluster/member/add":
            if any(each.is_learner or each.peer_urls == request["peerURLs"] for each in self.members.values()):
                raise CallFailed("", "there is a learner already")
            self.enrol(request["peerURLs"][0], is_learner=True)
        elif path != "cluster/member/list":
            if not (member := self.members.pop(int(request["ID"]), None)):
                raise CallFailed("", "member not found")
            if path != "cluster/member/remove":
                change = {"peer_urls": request["peerURLs"]} if "peerURLs" in request else {"is_learner": False}
                self.members[member.id] = replace(member, **change)
        assert len(self.first.seats) - 1 <= len(self.voters) <= len(self.first.seats)
        return Roll(list(self.members.values()))

    async def settle(self):
        """Until each host has had its turns."""
        turns = dict.fromkeys(self.hosts, 0)

        async def keep_going(name):
            while min(turns.values()) < TURNS:
                await (calls := Link(self, self.hosts[name])).wait()
                with suppress(CallFailed):
                    await self.turn(self.hosts[name], calls)
                turns[name] += 1

        await asyncio.gather(*map(keep_going, self.hosts))

    async def turn(self, host, calls):
        config, near = host.config, [each for each in self.hosts.values() if self.reaches(host, each)]
        serving = [each for each in near if each.id in self.voters and self.follows(each)]
        if not host.is_on or not serving:
            host.said = "there is no quorum"
            return
        voters = Voters(calls, self.first, self.rng.choice(serving).config.seat.client_url)
        host.store(charter := await voters.read_charter())
        if not self.runs(host):
            await self.join(host, voters, calls, charter)
        elif host.id == self.leader:
            await voters.make_way_for_successor(host.id)
            await voters.finish_removals([each for each in self.members.values() if not each.is_learner])
        elif host.id not in self.voters:
            host.said = "it has yet to hear from a leader"
            if self.follows(host):
                may_vote, host.said = await voters.claim_seat(config, host.id), voters.trouble
                if may_vote:
                    await voters.promote(host.id)

    async def join(self, host, voters, calls, charter):
        config = host.config
        if config.seat not in charter.seats.values():
            if config.seat not in (charter := await voters.amend(config)).standbys.values():
                return
            heard = await voters.announce(await calls.survey(charter.seats.values()))
            name, host.said = standby.seat_to_take(charter, config, heard)
            if not name:
                return
        if host.is_full:
            host.said = "its data cannot be written"
            return
        await voters.vacate(config.seat)
        host.charter, host.id, host.said = charter, 0, "it cannot join yet"
        await voters.add_learner(config.name, config.seat)
        host.id = next((each.id for each in self.members.values() if each.peer_urls == [config.seat.peer_url]), 0)


class Link(Calls):
    """From one host."""

    def __init__(self, world, host):
        self._world, self._host = world, host

    async def wait(self):
        for _ in range(self._world.rng.randint(1, 3)):
            await asyncio.sleep(0)

    async def _reach(self, url):
        await self.wait()
        if not self._world.reaches(self._host, host := self._world.hosts[url[len("http://") : -2]]):
            raise CallFailed(url, "it does not answer")
        return host

    async def call(self, url, path, request, *_):
        if not self._world.follows(host := await self._reach(url)):
            raise CallFailed(url, "it has no leader")
        return self._world.answer(host, path, request)

    async def connects(self, url):
        await self.wait()
        return self._world.connects(self._host, self._world.hosts[url[len("http://") : -2]])

    async def ask(self, seat, path, *_, charter=None, **__):
        host = await self._reach(seat.supervisor_url)
        if path == "survey":
            return self._world.standing(host)
        host.store(charter)
        return [host.charter] if host.charter else []

    asker = None
