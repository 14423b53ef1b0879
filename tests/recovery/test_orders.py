"""Orders that move a seat, beside faults and other orders, on hosts from `cluster init`."""

import asyncio
import sys
from contextlib import aclosing

import pytest

from exactmerge.deploy import bundle
from exactmerge.deploy.member.config import load_member_config
from exactmerge.deploy.ports import accepts_connections
from exactmerge.errors import Refused, Unavailable
from exactmerge.recovery.etcd import EtcdHome
from exactmerge.recovery.survey import Survey
from exactmerge.server.ledger import supervisors
from exactmerge.server.ledger.etcd_gateway import Gateway
from tests.drivers.programs import Program
from tests.ledger.members import CRASHING, eventually
from tests.recovery.scenes import EXACTMERGE


def order(hosts, old, new):
    bundle.add(hosts.cluster.dir, *hosts.seats(new), replaces=old)


def start_from(hosts, folder, name):
    """With the settings that this folder has."""
    arguments = [*EXACTMERGE, "ledger-member", "--config", folder / "ledger.toml"]
    hosts.programs[name] = Program(arguments, hosts.folder / f"{name}.log")
    hosts.programs[name].start()


def await_word(hosts, name, text):
    eventually(lambda: text in (hosts.folder / f"{name}.log").read_text())


def voting(hosts):
    return [member.name for member in hosts.admin.status().ledger_members if member.state == "voting"]


def home_of(hosts):
    return aclosing(EtcdHome(load_member_config(bundle.member_file(hosts.cluster.dir))))


def move_past_a_dead_host(hosts):
    hosts.kill("mc")
    order(hosts, "mc", "md")
    hosts.start("md")
    eventually(lambda: voting(hosts) == ["ma", "mb", "md"])


@pytest.mark.parametrize("replaced", ["mb", "md"])
def test_a_recovery_is_refused_while_a_silent_successor_may_have_a_quorum_with_a_silent_member(hosts, replaced):
    """Of the hosts that answer, one has missed the move and the other has lost its disk."""
    move_past_a_dead_host(hosts)
    successor = load_member_config(hosts.home("md") / "ledger.toml").seat
    hosts.lose("ma")
    hosts.kill("mb", "md")
    order(hosts, replaced, "me")
    hosts.start("ma", "me")
    start_from(hosts, hosts.home("mc"), "mc")
    silent = ["mb", successor.address if replaced == "md" else "md"]
    eventually(lambda: len(hosts.recover("--list")["unreachable"]) == 2 and hosts.candidates())

    async def check(lost):
        async with home_of(hosts) as home:
            await home.survey(survey := Survey())
            home.check(survey, lost)

    with pytest.raises(Refused, match="--lost") as refusal:
        asyncio.run(check([]))
    assert sorted(str(refusal.value).partition("--lost ")[2].split()) == sorted(silent)
    asyncio.run(check(silent))


def test_a_recovery_goes_by_the_present_seats_though_all_who_knew_them_fall_silent_meanwhile(hosts):
    move_past_a_dead_host(hosts)
    hosts.lose("ma")
    hosts.kill("md")

    async def retire():
        async with home_of(hosts) as home:
            await home.survey(Survey())
            hosts.kill("mb")
            hosts.start("ma")
            start_from(hosts, hosts.home("mc"), "mc")
            await asyncio.to_thread(eventually, lambda: all(map(accepts_connections, answering)))
            await home.retire(lost=[])

    answering = [load_member_config(hosts.home(name) / "ledger.toml").seat.supervisor_url for name in ("ma", "mc")]
    with pytest.raises(Unavailable, match="--lost"):
        asyncio.run(retire())


def test_a_member_rejoins_though_the_successor_of_another_has_left_its_learner_behind(hosts):
    order(hosts, "mb", "md")
    order(hosts, "mc", "me")
    hosts.start("md", program=(sys.executable, "-c", CRASHING, "after_member_added"))
    eventually(lambda: hosts.programs["md"].process.poll() is not None)
    hosts.kill("md")
    hosts.lose("mc")
    hosts.start("md")
    await_word(hosts, "md", "no quorum without mc")
    start_from(hosts, hosts.home("mc"), "mc")
    eventually(lambda: voting(hosts) == ["ma", "mc", "md"])


def test_status_gives_the_wait_of_a_successor_that_keeps_the_name(hosts):
    hosts.kill("mc")
    order(hosts, "mb", "mb")
    start_from(hosts, hosts.cluster.dir / "hosts/mb", "new")
    await_word(hosts, "new", "no quorum without mc")
    eventually(
        lambda: any("no quorum without mc" in str(each.problem) for each in hosts.admin.status().ledger_standbys)
    )
    assert voting(hosts) == ["ma", "mb"]


LISTED_TWICE = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each may be the successor")


@pytest.mark.parametrize("has_order", [False, pytest.param(True, marks=LISTED_TWICE)])
def test_members_that_are_reached_at_other_addresses_are_listed_once(hosts, has_order):
    if has_order:
        hosts.kill("mc")
        order(hosts, "mb", "md")
        hosts.start("md")
        eventually(lambda: hosts.admin.status().ledger_standbys)
    config = load_member_config(hosts.home("ma") / "ledger.toml")
    own = [seat.client_url for seat in config.members.values()]
    others = [url.replace("localhost", "127.0.0.1") for url in own]

    async def listed(earlier):
        gateway = Gateway(config.tls.client_context())
        try:
            return sorted(member.url for member in await supervisors.members(gateway, others, earlier))
        finally:
            await gateway.close()

    for found in (asyncio.run(listed([])), asyncio.run(listed(own))):
        if twice := set(found) & set(own):
            pytest.fail(f"it also lists {twice}")
        assert set(others) <= set(found) and len(found) == len(others) + has_order
