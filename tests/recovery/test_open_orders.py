"""Open bugs of the orders that move a seat, on hosts from `cluster init`."""

import asyncio
import sys
from contextlib import aclosing, suppress

import pytest

from exactmerge.deploy import bundle
from exactmerge.deploy.member.config import load_member_config
from exactmerge.errors import Refused
from exactmerge.recovery.etcd import EtcdHome
from exactmerge.recovery.survey import Survey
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


def comes_true(condition):
    with suppress(AssertionError):
        return eventually(condition, timeout_s=20)
    return False


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@open_bug("an emptied member and a host that missed its own replacement pass for most of the ledger")
def test_a_recovery_is_refused_while_a_silent_successor_may_have_a_quorum_with_a_silent_member(hosts):
    hosts.kill("mc")
    order(hosts, "mc", "md")
    hosts.start("md")
    eventually(lambda: voting(hosts) == ["ma", "mb", "md"])
    hosts.lose("ma")
    hosts.kill("mb", "md")
    order(hosts, "mb", "me")
    hosts.start("ma", "me")
    start_from(hosts, hosts.home("mc"), "mc")
    hosts.wait_until_reachable(but=2)

    async def check():
        async with aclosing(EtcdHome(load_member_config(bundle.member_file(hosts.cluster.dir)))) as home:
            await home.survey(survey := Survey())
            home.check(survey, lost=[])

    with pytest.raises(Refused, match="--lost"):
        asyncio.run(check())


@open_bug("a successor's learner outranks a retired member, even while that successor waits for it")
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
    if not comes_true(lambda: "mc" in voting(hosts)):
        pytest.fail("it has no vote")


@open_bug("the members tell of their hosts by name, so the predecessor hides its successor")
def test_status_gives_the_wait_of_a_successor_that_keeps_the_name(hosts):
    hosts.kill("mc")
    order(hosts, "mb", "mb")
    start_from(hosts, hosts.cluster.dir / "hosts/mb", "new")
    await_word(hosts, "new", "no quorum without mc")
    if not comes_true(lambda: hosts.admin.status().ledger_standbys):
        pytest.fail("the successor is not listed")
