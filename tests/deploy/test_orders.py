"""Every order ends, in the seat that it names. Until it can, it costs no vote and says why it waits."""

from random import Random

import pytest
from msgspec.structs import replace

from exactmerge.deploy.member import standby, voters
from exactmerge.deploy.member.voters import Voters
from tests.deploy.order_model import Link, World, seat_at

SEEDS = 60


@pytest.fixture(autouse=True)
def _no_write_hangs(monkeypatch):
    monkeypatch.setattr(voters, "PEER_WRITE_S", 0)


def drawn(seed):
    rng = Random(seed)
    seats = rng.choice(["abc", "abcde"])
    return World(seats, dict(zip("xyz", rng.sample(seats, rng.randint(1, 3)), strict=False)), seed), rng


def wanted(world):
    return {name for name in world.hosts if name not in world.orders.values()}


async def replace_failed_hosts(seed):
    """Each fault is one for which an operator replaces a host, and lasts. Successors are set up one by one, or not."""
    world, rng = drawn(seed)
    for new, old in list(world.orders.items())[: len(world.first.seats) // 2]:
        fault = rng.choice(["none", "off", "full", "emptied", "broken", "cut", "firewall", "peers cut"])
        host = world.hosts[old]
        host.is_on, host.is_full, host.is_broken = fault != "off", fault == "full", fault == "broken"
        host.id *= fault != "emptied"
        world.cuts |= {frozenset([old, new])} if fault == "cut" else set()
        world.peer_cuts |= {frozenset([old, new])} if fault == "peers cut" else set()
        world.firewalls |= {(new, old)} if fault == "firewall" else set()
    if rng.random() < 0.5:
        for new in list(world.orders)[1:]:
            world.hosts[new].is_on = False
        untouched = world.voting.intersection(list(world.orders.values())[1:])
        await world.settle()
        assert untouched <= world.voting, seed
        for new in world.orders:
            world.hosts[new].is_on = True
    await world.settle()
    assert world.voting == wanted(world), seed


async def hinder(seed):
    """The fault is on a host that stays, or on a successor."""
    world, rng = drawn(seed)
    names = rng.sample(sorted(wanted(world)), 2)
    if rng.random() < 0.7:
        for name in names[: len(world.first.seats) // 2]:
            world.hosts[name].is_full = True
    elif not set(names).isdisjoint(world.orders) and not set(names) <= set(world.orders):
        world.cuts.add(frozenset(names))
    await world.settle()
    assert len(world.voting) == len(world.first.seats), seed
    assert all(world.hosts[new].said for new in world.orders if new not in world.voting), seed
    assert all((new in world.voting) != (old in world.voting) for new, old in world.orders.items()), seed
    world.cuts.clear()
    for host in world.hosts.values():
        host.is_full = False
    await world.settle()
    assert world.voting == wanted(world), seed


async def leave_a_learner_behind(seed):
    """A successor has lost power as it caught up, and so has a member, which returns empty. It may be retired too."""
    world, rng = drawn(seed)
    (new, old), *later = world.orders.items()
    for name, _ in later:
        world.hosts[name].is_on = False
    await Voters(Link(world, world.hosts[new]), world.first, seat_at(old).client_url).amend(world.hosts[new].config)
    world.hosts[rng.choice(sorted(world.first.seats.keys() - {old}))].id = 0
    world.enrol(seat_at(new).peer_url, is_learner=True)
    await world.settle()
    assert world.voting == world.first.seats.keys() - {old} | {new}, seed


async def change_orders(seed):
    """While no successor can be stored, some get other names, or the first order is lost with a copy of `cluster/`."""
    world, rng = drawn(seed)
    stayers = [world.hosts[name] for name in world.first.seats]
    for host in stayers:
        host.is_full = True
    forgotten, *others = world.orders
    if others and rng.random() < 0.5:
        for name in world.orders:
            config, is_first = world.hosts[name].config, name == forgotten
            retired = config.retired[:1] if is_first else config.retired[1:]
            world.hosts[name].config, world.hosts[name].is_on = replace(config, retired=retired), is_first
        await world.settle()
        del world.orders[forgotten]
        for name in (forgotten, *others):
            world.hosts[name].is_on = name != forgotten
    await world.settle()
    names = rng.sample([*world.orders.values(), "new", "newer"], len(world.orders))
    for new, name in zip(world.orders, names, strict=True):
        world.hosts[new].rename(name)
    for host in stayers:
        host.is_full = False
    for new, old in world.orders.items():  # one by one, so that a wrong seat shows
        for other in world.orders.keys() - world.voting:
            world.hosts[other].is_on = other == new
        await world.settle()
        assert new in world.voting and old not in world.voting, seed
    charter = max((host.charter for host in world.hosts.values() if host.charter), key=lambda each: each.edition)
    assert len(charter.seats) == len(stayers) and {*charter.seats.values()}.isdisjoint(charter.standbys.values()), seed
    assert [charter.hosts[seat_at(new)] for new in world.orders] == names, seed


@pytest.mark.parametrize("story", [replace_failed_hosts, hinder, leave_a_learner_behind, change_orders])
async def test_every_order_ends(story):
    for seed in range(SEEDS):
        await story(seed)


def all_that_are_retired(charter, _):
    return [name for name, seat in charter.seats.items() if seat in charter.retired]


async def keep_place_by_rank(self, learner, rival):
    return bool(learner and await self._calls.survey([learner])) and self._rank(learner) >= self._rank(rival)


async def keep_leading(*_):
    pass


@pytest.mark.parametrize(
    "story, owner, rule, broken",
    [
        (replace_failed_hosts, Voters, "_rank", lambda self, seat: seat in self.charter.seats.values()),
        (replace_failed_hosts, Voters, "make_way_for_successor", keep_leading),
        (hinder, standby, "_hindrance", lambda *_: ""),
        (replace_failed_hosts, standby, "_due", all_that_are_retired),
        (leave_a_learner_behind, Voters, "_keeps_place", keep_place_by_rank),
    ],
    ids=[
        "a retired host keeps its rank",
        "a leader that is cut off leads on",
        "no step is looked at first",
        "any seat will do",
        "a successor that waits keeps its place",
    ],
)
async def test_the_model_finds_what_each_rule_prevents(monkeypatch, story, owner, rule, broken):
    monkeypatch.setattr(owner, rule, broken)
    with pytest.raises(AssertionError):
        for seed in range(SEEDS):
            await story(seed)
