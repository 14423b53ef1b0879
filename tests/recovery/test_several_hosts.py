"""`exactmerge recover` on the folder of `cluster init`, while the nodes and the members' supervisors run."""

import asyncio
import shutil
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from unittest import mock

import pytest

from exactmerge.client.admin.audit import audit
from exactmerge.deploy import bundle
from exactmerge.deploy.member import founding
from exactmerge.deploy.member.config import load_member_config
from exactmerge.deploy.member.founding import Seats
from exactmerge.deploy.member.memory import note_path
from exactmerge.errors import Refused
from exactmerge.recovery.etcd import EtcdHome
from exactmerge.recovery.survey import Survey
from exactmerge.server.node.seats import LEARNT
from tests.client.roles import auditor
from tests.drivers import programs
from tests.ops.tools import request, until
from tests.recovery.scenes import SeveralHosts, recover, recovering

MEMBERS = ("ma", "mb", "mc")
# Runs the command. As a successor it waits, so that the recovery comes before any move.
NO_MOVES = """
from exactmerge.cli.main import main
from exactmerge.deploy.member import standby
standby.seat_to_take = lambda *_: ("", "it is held back")
main()
"""


def busy(hosts):
    hosts.advance()
    hosts.push("a")
    return hosts.state()


def assert_whole(hosts, before, members=3):
    hosts.wait_for('"ready"')
    assert hosts.state() == before
    until(
        lambda: [member.state for member in hosts.admin.status().ledger_members] == ["voting"] * members, "every member"
    )
    hosts.advance()


async def copies_of(hosts):
    async with aclosing(Seats(load_member_config(hosts.home("ma") / "ledger.toml"))) as seats:
        async with asyncio.timeout(90):
            while (found := await seats.survey()).silent:
                await asyncio.sleep(0.1)
    return found.copies


def test_members_that_were_all_rolled_back_are_replaced_from_the_running_nodes(hosts):
    with programs.paused([hosts.programs[name] for name in MEMBERS]):
        for name in MEMBERS:
            programs.run("cp", "-a", "--sparse=always", hosts.home(name) / "data", hosts.folder / name)
    before = busy(hosts)
    assert hosts.recover()["founded_from"] is None
    hosts.lose(*MEMBERS)
    for name in MEMBERS:
        programs.run("cp", "-a", "--sparse=always", hosts.folder / name, hosts.home(name) / "data")
    hosts.start(*MEMBERS)
    hosts.wait_for("rolled back")
    assert "is refused by the node 'a', 'b', 'c'" in hosts.recover("--prune", code=3)["message"]
    assert hosts.recover()["is_lossless"]
    hosts.wait_for('"ready"')

    # One member is then rolled back to before the recovery, and all restart together.
    hosts.kill(*MEMBERS)
    shutil.rmtree(hosts.home("ma") / "data")
    shutil.move(hosts.folder / "ma", hosts.home("ma") / "data")
    hosts.start(*MEMBERS)
    assert_whole(hosts, before)


@pytest.mark.long
@pytest.mark.parametrize(
    "steps",
    [
        (),
        ("after_retiring_nodes", "after_retiring_members", "after_seat_founded"),
        ("after_founding", "before_opening"),
    ],
    ids=["whole", "killed early", "killed late"],
)
def test_two_hosts_of_three_come_back_with_empty_disks(hosts, steps):
    before = busy(hosts)
    until(lambda: not hosts.admin.status().blobs_short_of_copies, "every copy")
    hosts.lose("b", "c", "mb", "mc")
    hosts.start("b", "c", "mb", "mc")
    hosts.wait_until_reachable()
    for step in steps:
        hosts.recover(killed_at=step)
        if step == "after_founding":  # The empty ledger is no new cluster's, even to a node that was not told.
            hosts.lose("c")
            hosts.start("c")
            hosts.wait_for("a recovery of the ledger has begun", hosts.urls[1:])
            assert {
                request(url, "GET", "/v1/me", hosts.tokens["a"], ca=hosts.cluster.ca).status for url in hosts.urls
            } == {503}
    done = hosts.recover()
    assert not done["is_lossless"] and not done["nodes_behind"]  # The two may have confirmed a write by themselves.
    hosts.unlock()
    assert_whole(hosts, before)


def test_two_recoveries_at_once_leave_one_ledger(hosts):
    before = busy(hosts)
    hosts.lose("mb", "mc")
    hosts.start("mb", "mc")
    hosts.wait_until_reachable()
    for command in [recovering("--dir", hosts.cluster.dir) for _ in range(2)]:
        with command:
            command.communicate()
    hosts.recover()
    assert_whole(hosts, before)


def test_a_recovery_with_the_settings_of_a_running_node_leaves_it_running(hosts):
    before = busy(hosts)
    settings = ("--config", hosts.home("a") / "node.toml", "--member-config", hosts.home("ma") / "ledger.toml")
    assert not recover(*settings, "--from", hosts.furthest())["nodes_behind"]
    assert_whole(hosts, before)


def test_the_ledger_grows_with_no_loss(hosts):
    before = busy(hosts)
    bundle.grow_ledger(hosts.cluster.dir, hosts.seats("md", "me"))
    hosts.install(*"abc")
    hosts.kill(*MEMBERS)
    hosts.start(*MEMBERS, "md", "me")
    hosts.wait_until_reachable()
    assert hosts.recover()["is_lossless"]
    assert_whole(hosts, before, members=5)
    hosts.kill("ma", "md")
    hosts.advance()


def test_every_upload_that_is_confirmed_around_a_recovery_counts_once(hosts):
    def upload(prefix):
        receipts, after = [], 2
        while after:
            after -= is_over.is_set()
            site = hosts.site(f"{prefix}{len(receipts)}", patience_s=90)
            receipts.append(site.push(hosts.train(site.pull(rank=4)), examples=1))
        return receipts

    hosts.admin.set_policy(hosts.model, keep_uploads=1)
    hosts.tokens |= hosts.admin.add_sites(hosts.model, [f"{prefix}{n}" for prefix in "xyz" for n in range(1000)])
    is_over = threading.Event()
    with ThreadPoolExecutor() as pool:
        uploading = [pool.submit(upload, prefix) for prefix in "xyz"]
        try:
            assert hosts.recover("--from", chosen := hosts.furthest())["is_lossless"]
            assert hosts.recover("--from", chosen)["founded_from"] is None
        finally:
            is_over.set()
    receipts = [receipt for each in uploading for receipt in each.result()]
    assert hosts.admin.model_status(hosts.model).accepted == len(receipts) > 9
    hosts.close()
    assert audit(auditor(hosts.admin), hosts.model).verdict == "passed"


def seats_of(hosts):
    status = hosts.admin.status()
    voting = [member.name for member in status.ledger_members if member.state == "voting"]
    return len(voting) == len(status.ledger_members) and voting, [each.name for each in status.ledger_standbys]


def test_hosts_are_replaced_while_no_other_host_gets_new_settings(hosts):
    before = busy(hosts)
    hosts.kill("mc")
    assert bundle.add(hosts.cluster.dir, *hosts.seats("md"), replaces="mc").successor == "md"
    hosts.start("md")
    until(lambda: seats_of(hosts) == (["ma", "mb", "md"], []), "the successor's vote")

    assert bundle.add(hosts.cluster.dir, *hosts.seats("me"), replaces="mb").successor == "me"
    hosts.start("me")
    until(lambda: seats_of(hosts) == (["ma", "md", "me"], []), "the vote of a live host's successor")
    assert hosts.recover()["founded_from"] is None

    # No member that the nodes' settings name has a vote after this.
    learnt = [hosts.home(name) / "data/node" / LEARNT for name in "abc"]
    seats = {seat.client_url for seat in load_member_config(bundle.member_file(hosts.cluster.dir)).members.values()}
    until(lambda: all(each.exists() and set(each.read_text().split()) == seats for each in learnt), "the nodes' notes")
    hosts.kill("ma", "mb")
    hosts.programs["a"].kill()
    hosts.programs["a"].start()
    hosts.wait_for('"ready"')
    assert hosts.state() == before
    hosts.push("b")

    before = hosts.state()
    hosts.lose("md")
    hosts.start("ma", "md")
    hosts.wait_until_reachable()
    hosts.recover("--from", hosts.furthest())
    hosts.unlock()
    assert_whole(hosts, before)
    until(lambda: seats_of(hosts) == (["ma", "md", "me"], []), "the seats of the settings")


def test_a_member_at_the_old_address_gives_the_seat_its_name_and_needs_no_recovery(hosts):
    before = busy(hosts)
    hosts.lose("mc")
    port = bundle.read_record(hosts.cluster.dir).members[2].port
    bundle.add(hosts.cluster.dir, f"localhost:{port},name=md,listen=127.0.0.1", replaces="mc")
    hosts.start("md")
    until(lambda: seats_of(hosts) == (["ma", "mb", "md"], []), "the new name")
    assert hosts.recover()["founded_from"] is None
    assert_whole(hosts, before)


def test_paused_members_are_not_lost_though_their_successors_have_their_names(hosts):
    with programs.paused([hosts.programs[name] for name in ("mb", "mc")]):
        for name in ("mb", "mc"):
            bundle.add(hosts.cluster.dir, *hosts.seats(name), replaces=name)

        async def check():
            async with aclosing(EtcdHome(load_member_config(bundle.member_file(hosts.cluster.dir)))) as home:
                await home.survey(survey := Survey())
                home.check(survey, lost=[name for name in survey.unreachable_members if ":" in name])

        with mock.patch.object(founding, "ANSWER_S", 3), pytest.raises(Refused, match="still accepts connections"):
            asyncio.run(check())


def test_nodes_keep_the_members_whose_successors_have_yet_to_run(hosts):
    before = busy(hosts)
    until(lambda: all((hosts.home(name) / "data/node" / LEARNT).exists() for name in "abc"), "the nodes' notes")
    for old, new in (("mb", "md"), ("mc", "me")):
        bundle.add(hosts.cluster.dir, *hosts.seats(new), replaces=old)
    hosts.kill("ma", *"abc")
    hosts.install(*"abc")
    hosts.start(*"abc")
    hosts.wait_for('"ready"')
    assert hosts.state() == before
    hosts.push("b")


def reboot(hosts, *names):
    hosts.kill(*names)
    for name in names:
        note_path(load_member_config(hosts.home(name) / "ledger.toml")).unlink()


@pytest.mark.parametrize("dead", ["mc", "mb"])
def test_a_host_is_replaced_by_a_recovery_with_no_loss_while_it_or_another_is_dead(hosts, dead):
    before = busy(hosts)
    if dead == "mc":  # The others must reboot, or its successor would need no recovery.
        hosts.kill(dead)
        reboot(hosts, "ma", "mb")
    else:
        hosts.kill("ma", "mb")
    bundle.add(hosts.cluster.dir, *hosts.seats("md"), replaces="mc")
    hosts.install(*"abc")
    hosts.start(*{"ma", "mb", "md"} - {dead})
    hosts.wait_until_reachable(but=1)
    assert f"member {dead}" in hosts.recover(code=3)["message"]
    assert hosts.recover("--from", hosts.candidate(1, uploads=1))["is_lossless"]
    hosts.wait_for('"ready"')
    hosts.start(*{"mb"} & {dead})
    assert_whole(hosts, before)


def test_a_second_dead_host_is_replaced_though_the_first_ledger_is_kept_and_most_of_its_seats_are_gone(hosts):
    before = busy(hosts)
    for old, new, others, steps in (
        ("mb", "md", ("ma", "mc"), ()),
        ("mc", "me", ("ma", "md"), ["after_retiring_members"]),
    ):
        hosts.kill(old)
        reboot(hosts, *others)  # They then wait for the dead host, or its successor would need no recovery.
        bundle.add(hosts.cluster.dir, *hosts.seats(new), replaces=old)
        hosts.install(*"abc")
        hosts.start(new, *others)
        hosts.wait_until_reachable(but=1)
        choice = ("--from", hosts.furthest())
        for step in steps:  # No member runs a ledger after that.
            hosts.recover(*choice, killed_at=step)
        assert hosts.recover(*choice)["founded_from"]
        hosts.wait_for('"ready"')
        until(lambda: [each.state for each in hosts.admin.status().ledger_members] == ["voting"] * 3, "every member")
    assert_whole(hosts, before)


def test_nodes_that_get_no_new_settings_follow_the_moves_of_all_seats_at_once(hosts):
    before = busy(hosts)
    for old, new in zip(MEMBERS, ("md", "me", "mf"), strict=True):
        bundle.add(hosts.cluster.dir, *hosts.seats(new), replaces=old)
    hosts.start("md", "me", "mf")
    until(lambda: seats_of(hosts) == (["md", "me", "mf"], []), "the successors' votes")
    assert_whole(hosts, before)


@pytest.mark.parametrize("seats", [3, 5])
def test_nodes_that_get_no_new_settings_follow_a_ledger_that_keeps_none_of_its_seats(hosts, seats):
    before = busy(hosts)
    shutil.copytree(hosts.cluster.dir, outdated := hosts.folder / "outdated")
    for old, new in zip(MEMBERS, ("md", "me", "mf"), strict=True):
        bundle.add(hosts.cluster.dir, *hosts.seats(new), replaces=old)
    hosts.kill("c")
    if seats == 5:
        bundle.grow_ledger(hosts.cluster.dir, hosts.seats("mg", "mh"))
        hosts.start("md", "me", "mf", "mg", "mh")
    else:
        hosts.start("md", "me", "mf", program=(sys.executable, "-c", NO_MOVES))
    hosts.start("c")  # Only this node gets new settings, and must not be sent to the old seats.
    hosts.wait_until_reachable()
    done = hosts.recover()
    assert done["founded_from"]
    assert done["is_lossless"] and not done["nodes_behind"] and "has moved" not in (hosts.folder / "c.log").read_text()
    assert "would move it back" in recover("--dir", outdated, code=3)["message"]
    hosts.wait_for('"ready"')
    assert hosts.state() == before


@pytest.mark.long
def test_a_majority_that_was_given_up_and_comes_back_serves_no_node(hosts):
    before = busy(hosts)
    bundle.grow_ledger(hosts.cluster.dir, hosts.seats("md", "me"))
    hosts.install(*"abc")
    hosts.kill("ma")
    hosts.start("ma", "md", "me")
    given_up = [hosts.programs[name] for name in ("mb", "mc")]
    programs.stop(given_up)
    hosts.wait_until_reachable(but=2)
    (choice, *_) = (("--from", name) for name, each in hosts.candidates().items() if each["is_furthest"])
    assert "still accepts connections" in hosts.recover(*choice, "--lost", "mb", "mc", code=3)["message"]
    programs.kill(given_up)
    hosts.wait_until_reachable(but=2)
    assert "--lost mb mc" in hosts.recover(*choice, code=3)["message"]
    assert "not a member that is unreachable" in hosts.recover(*choice, "--lost", "ma", code=3)["message"]
    hosts.recover(*choice, "--lost", "mb", "mc")
    for member in given_up:  # with their old settings and data, which make a majority of the old ledger
        member.start()
    until(lambda: not any(copy.seats and len(copy.seats) == 3 for copy in asyncio.run(copies_of(hosts))), "its end")
    hosts.kill("mb", "mc")
    hosts.start("mb", "mc")
    assert_whole(hosts, before, members=5)


def test_an_only_member_grows_to_three_and_an_etcd_snapshot_of_those_is_a_candidate(tmp_path):
    with SeveralHosts(tmp_path, members=["ma"]) as hosts:
        hosts.admin.set_policy(hosts.model, keep_uploads=2)  # so that the snapshot's files outlast the next round
        before = busy(hosts)
        bundle.grow_ledger(hosts.cluster.dir, hosts.seats("mb", "mc"))
        hosts.install(*"abc")
        hosts.kill("ma")
        hosts.start(*MEMBERS)
        hosts.wait_until_reachable()
        assert hosts.recover()["is_lossless"]
        config, file = load_member_config(hosts.home("ma") / "ledger.toml"), tmp_path / "snapshot.db"
        tls = ("--cacert", config.tls.ca, "--cert", config.tls.certificate, "--key", config.tls.key)
        programs.run("etcdctl", "--endpoints", config.seat.client_url, *tls, "snapshot", "save", file)
        assert_whole(hosts, before)

        hosts.lose("ma")
        programs.run("etcdctl", "snapshot", "restore", file, "--data-dir", config.dir / "etcd")
        hosts.start("ma")
        until(lambda: sum(name.startswith("ledger:ma/") for name in hosts.candidates()) == 2, "both of its ledgers")
        assert f"version 2 of {hosts.model}" in hosts.recover("--from", hosts.candidate(1, 1, "ledger:ma/"))["gave_up"]
        hosts.unlock()
        assert hosts.state() == before
