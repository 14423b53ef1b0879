"""Real etcd members beside replaced machines that have another ledger, or an older one."""

import json

import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from exactmerge.deploy.local_plan import member_text
from tests.ledger.members import Scene, eventually


def retire(scene, replaced, *earlier, edition=0):
    """Writes the settings with which the first scene's members replace the second's."""
    retired = json.dumps([*earlier, *(replaced.config(i).seat.peer_url for i in range(len(replaced.names)))])
    for i, name in enumerate(scene.names):
        scene.config_path(i).write_text(f"edition = {edition}\nretired = {retired}\n{member_text(scene.plan, name)}")


def seat_table(name, seat):
    return f"\n[members.{name}]\n" + "".join(f'{key} = "{url}"\n' for key, url in to_builtins(seat).items())


def join_cluster(scene, other):
    scene.plan = replace(scene.plan, id=other.plan.id)


def found_without(new, old):
    names = [old.config(i).seat.peer_url.removeprefix("http://") for i in range(len(old.names))]
    new.start(*range(len(new.names)))
    eventually(lambda: all(new.said(i, "--without") for i in range(len(new.names))))
    assert new.go_on_without(0, *names).returncode == 0
    new.write()


@pytest.mark.parametrize("address", ["the same", "another"])
def test_a_sole_member_that_returns_with_its_old_disk_waits_and_its_successor_goes_on(tmp_path, address):
    with Scene(tmp_path / "a", count=1) as a, Scene(tmp_path / "d", count=1) as d, Scene(tmp_path / "e", count=1) as e:
        a.start(0)
        a.write(count=1)
        a.cut_power(0)
        join_cluster(d, a), join_cluster(e, a), retire(d, a)
        found_without(d, a)
        if address == "the same":
            retire(back := a, d, edition=3)
        else:
            retire(back := e, d, a.config(0).seat.peer_url)
            a.data(0).rename(e.data(0))
        back.start(0)
        eventually(lambda: back.said(0, "holds a ledger too") or back.serves(0))
        assert not back.serves(0)

        d.cut_power(0)
        d.start(0)
        d.write()
        assert not back.serves(0)

        back.wipe(0)
        back.start(0)
        eventually(lambda: back.serves(0) and len(back.voters(0)) == 1)
        d.cut_power(0), back.cut_power(0)
        back.start(0)
        assert back.held_by(0) == sorted(d.written.values())


@pytest.mark.parametrize("note", ["kept", "missing", "unreadable"])
def test_a_replaced_host_keeps_waiting_when_its_successors_data_counts_as_outdated(tmp_path, note):
    with Scene(tmp_path / "z", count=1) as z, Scene(tmp_path / "a", count=1) as a, Scene(tmp_path / "d", count=1) as d:
        join_cluster(a, z), join_cluster(d, z), retire(a, z)
        found_without(a, z)
        a.cut_power(0)
        retire(d, a, z.config(0).seat.peer_url)
        d.start(0)
        eventually(lambda: d.said(0, "--without"))
        assert d.go_on_without(0, *d.config(0).retired_seats).returncode == 0
        d.write()
        d.cut_power(0)
        retire(d, a, z.config(0).seat.peer_url, edition=5)  # A further move was begun, and undone.
        if note == "missing":
            (d.data(0) / "etcd/replacements").unlink()
        elif note == "unreadable":
            (d.data(0) / "etcd/replacements").write_text("?")
        d.start(0)
        a.start(0)
        eventually(lambda: a.said(0, "holds a ledger of its own") or a.serves(0))
        assert not a.serves(0)
        eventually(lambda: d.said(0, "this one may be the later"))


def test_a_sole_member_goes_on_when_the_host_that_it_replaced_returns_with_its_old_disk_in_a_growth(tmp_path):
    with Scene(tmp_path / "a", count=1) as a, Scene(tmp_path / "d", count=1) as d, Scene(tmp_path / "e", count=1) as e:
        a.start(0)
        a.write(count=1)
        a.cut_power(0)
        join_cluster(d, a), retire(d, a)
        found_without(d, a)
        d.cut_power(0)
        tables = seat_table("d", d.config(0).seat) + seat_table("e", e.config(0).seat)
        a.config_path(0).write_text(f"edition = 4\n{member_text(a.plan, a.names[0])}{tables}")
        a.start(0)
        eventually(lambda: a.said(0, "no word from"))
        d.start(0)
        d.write()
        assert not a.serves(0)


def test_the_word_is_taken_against_a_replaced_address_that_leads_to_the_waiting_member_itself(tmp_path):
    with Scene(tmp_path, count=1) as d:
        alias = d.config(0).seat.peer_url.replace("127.0.0.1", "localhost")
        d.config_path(0).write_text(f'retired = ["{alias}"]\n{member_text(d.plan, d.names[0])}')
        d.start(0)
        eventually(lambda: d.said(0, "--without"))
        assert d.go_on_without(0, *d.config(0).retired_seats).returncode == 0
        d.write()


def test_a_replaced_host_does_not_take_the_seat_of_a_silent_successor_whose_address_its_old_file_retires(tmp_path):
    with Scene(tmp_path / "ledger") as ledger, Scene(tmp_path / "d", count=1) as d:
        for i, name in enumerate(ledger.names):
            ledger.config_path(i).write_text(f"edition = 5\n{member_text(ledger.plan, name)}")
        ledger.start(0, 1, 2)
        ledger.wait(0, 1, 2)
        ledger.kill(2)
        join_cluster(d, ledger)
        tables = seat_table("a", ledger.config(0).seat) + seat_table("b", ledger.config(1).seat)
        retired = f'retired = ["{ledger.config(2).seat.peer_url}"]'
        d.config_path(0).write_text(f"{retired}\n{member_text(d.plan, d.names[0])}{tables}")
        d.start(0)
        eventually(lambda: d.said(0, "wait: the ledger has a member at") or d.said(0, "rejoin:"))
        assert not d.said(0, "rejoin:")


@pytest.mark.xfail(strict=True, reason="etcd keeps the lost host's peer URL, so no member can join")
def test_a_successor_that_starts_on_a_plain_copy_of_the_data_is_listed_at_its_own_address(tmp_path):
    with Scene(tmp_path / "a", count=1) as a, Scene(tmp_path / "d", count=1) as d:
        a.start(0)
        a.write(count=1)
        a.cut_power(0)
        join_cluster(d, a), retire(d, a)
        a.data(0).rename(d.data(0))
        found_without(d, a)
        assert d.config(0).seat.peer_url in d.etcdctl(0, "member", "list")


@pytest.fixture
def two_ledgers(tmp_path):
    """Both serve. The replaced machines' is the longer, and each was founded while the other's members were off."""
    with Scene(tmp_path / "old") as old, Scene(tmp_path / "new") as new:
        join_cluster(new, old), retire(new, old)
        found_without(new, old)
        new.check_whole()
        new.kill(0, 1, 2)
        old.start(0, 1, 2)
        old.write(count=50)
        old.check_whole()
        new.start(0, 1, 2)
        new.wait(0, 1, 2)
        yield old, new


def test_members_that_were_founded_anew_do_not_join_the_replaced_ones_when_those_return(two_ledgers):
    old, new = two_ledgers
    new.cut_power(0, 1, 2)
    new.start(0, 1, 2)
    eventually(lambda: new.said(0, "hold another ledger") or new.serves(0))
    old.kill(0, 1, 2)
    new.check_whole()
    assert not any(new.said(i, "rejoin:") for i in range(3))


def test_a_member_that_rejoins_is_promoted_though_replaced_machines_serve_a_longer_ledger(two_ledgers):
    _, new = two_ledgers
    for i in range(3):  # Any quorum may answer first.
        new.wipe(i)
        new.start(i)
        eventually(lambda i=i: new.serves(i) and len(new.voters(i)) == 3)
    new.check_whole()
