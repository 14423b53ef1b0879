"""Data from before 0.7.0 has no charter. It starts by itself only where the settings fit it."""

import json

import msgspec
import pytest

from tests.ledger.members import Scene, eventually

JOINS_ANY_QUORUM = """
from exactmerge.cli.main import main
from exactmerge.deploy.member import rules
rules.may_leave = lambda *_: True
rules.Standing.running = property(lambda _: True)
main()
"""


def make_older(scene, *which):
    scene.cut_power(*which)
    for i in which:
        (scene.data(i) / "etcd/charter.json").unlink()
        scene.log(i).write_text("")


@pytest.mark.parametrize("count", [1, 3])
def test_it_is_taken_up_in_place_also_after_replacements(tmp_path, count):
    with Scene(tmp_path, count=count + 2) as scene:
        retired = [scene.config(i).seat.peer_url for i in (-1, -2)]
        scene.give_settings(seats := range(count), *seats, settings=f"retired = {retired}\n")
        scene.found(count)
        scene.write(0)
        voters = scene.voters(0)
        make_older(scene, *seats)
        scene.start(*seats)
        scene.check_whole(*seats)
        assert scene.voters(0) == voters
        eventually(lambda: all((scene.data(i) / "etcd/charter.json").exists() for i in seats))
        assert len(scene.ask(0, "survey").ledger_ids) == 1


@pytest.mark.parametrize(
    "seats, settings", [(3, ""), (1, "reseated = true\n"), (1, "edition = 3\n")], ids=["grown", "moved", "returned"]
)
def test_a_sole_members_data_waits_if_the_ledger_has_left_it(tmp_path, seats, settings):
    with Scene(tmp_path, count=seats) as scene:
        scene.give_settings([0], 0)
        scene.found(1)
        scene.write(0)
        make_older(scene, 0)
        (scene.data(0) / "etcd/replacements").write_text("0")
        scene.give_settings(range(seats), 0, settings=settings)
        scene.start(*range(seats))
        eventually(lambda: scene.said(0, "there is no ledger on the seats") or scene.etcd(0))
        assert scene.etcd(0) is None
        scene.recover(*range(seats))
        scene.check_whole()


def test_a_founder_that_ran_its_ledger_from_before_a_growth_gives_way_to_the_others(tmp_path):
    with Scene(tmp_path) as scene:
        scene.give_settings([0], 0)
        scene.found(1)
        scene.write(0)
        make_older(scene, 0)
        scene.start(0)
        eventually((label := scene.data(0) / "etcd/charter.json").exists)
        scene.copy_disk(0)
        # The others join under the same id, as they did before 0.7.0.
        grown = json.loads(label.read_text())
        grown["charter"]["seats"] = msgspec.to_builtins(scene.config(1).members)
        scene.kill(0)
        label.write_text(json.dumps(grown))
        scene.start(0, 1, 2, program=("-c", JOINS_ANY_QUORUM))
        scene.check_whole()
        scene.write()
        scene.cut_power(0, 1, 2)

        scene.roll_back(0)
        scene.start(0)
        scene.wait(0)  # Nothing on its machine knows of the growth.
        scene.start(1, 2)
        eventually(lambda: scene.said(0, "its data is from before the ledger grew"))
        scene.check_whole()
