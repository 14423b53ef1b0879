"""The files that a recovery or a restore leaves behind, beside drains, deletions, erasures and a disk's limit."""

import pytest
from msgspec.structs import replace

from exactmerge import Admin, Refused
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.deploy.local import down, up
from exactmerge.rounds.cluster.retention import note_left
from exactmerge.rounds.reports.status import hindrances
from tests.ledger.members import files_in
from tests.ops.conftest import command  # noqa: F401
from tests.ops.tools import logs_of, until
from tests.recovery.scenes import KILLED_AT, noted, recover, running
from tests.rounds.toy import Toy

NAME = "clinic-that-leaves"
# Runs a node that joins again at once, and is forgotten just before that write.
FORGOTTEN = """
from exactmerge.cli.main import main
from exactmerge.rounds import admin
from exactmerge.server.node.membership import Membership
usual = Membership.join
async def join(self):
    await usual(self)
    await self._mirror.transact(lambda view: admin.forget_node(view, self._name, 0, disk_lost=True))
    await usual(self)
Membership.join = join
main()
"""


def left(scene):
    return [path for path in scene.data().glob("left/*/*") if "note" not in path.name]


def go_back(scene):
    copy = scene.copy_ledger()
    scene.advance(2)
    assert not scene.choose_copy(copy)["is_lossless"]
    scene.wait_for('"ready"')
    assert left(scene)


def test_a_node_is_not_forgotten_with_the_undo_of_a_recovery_until_that_is_pruned(one_machine, command):  # noqa: F811
    go_back(scene := one_machine())
    up(scene.cluster.dir, nodes=2)
    scene.admin.drain("node0")
    until(lambda: scene.admin.status().nodes[0].state == "drained", "the drain")
    assert "recover --prune" in command(scene.cluster, "status")
    with pytest.raises(Refused, match="recover --prune"):
        scene.admin.forget_node("node0")
    scene.recover("--prune", "--id", scene.recover("--prune", code=3)["message"].split()[-1])
    until(lambda: "left/node0" not in noted(scene.data()).raw, "the node to say so")
    scene.admin.forget_node("node0")


def test_nor_is_one_that_has_not_started_since_the_recovery(one_machine):
    scene = one_machine(nodes=3)
    copy = scene.copy_ledger()
    scene.advance()
    scene.roll_back(copy)
    configs = [scene.data(number).parent / "node.toml" for number in range(3)]
    recover("--config", *configs, "--copy", copy, "--from", "copy:copy.db")
    with running(scene.node(0)), running(scene.node(1)):
        scene.wait_for('"ready"', scene.urls[:2])
        with pytest.raises(Refused, match="recover --prune"):
            scene.admin.forget_node("node2")
        scene.admin.forget_node("node2", disk_lost=True)


def test_a_node_that_joins_again_does_not_undo_its_being_forgotten(one_machine):
    scene = one_machine(nodes=3)
    down(scene.cluster.dir)
    with running(scene.node(0)), running(scene.node(1)), running(scene.node(2, FORGOTTEN)):
        log = scene.folder / "node2.log"
        until(lambda: "was removed" in log.read_text() or "joined the cluster" in log.read_text(), "its second joining")
        assert "was removed" in log.read_text()
        until(lambda: [node.name for node in scene.admin.status().nodes] == ["node0", "node1"], "it to be unlisted")


def test_they_count_as_used_and_go_with_their_model(one_machine):
    go_back(scene := one_machine())
    size = sum(path.stat().st_size for path in left(scene))
    for path in scene.data().glob("blobs/*.[12].*"):  # as the sweep does, once the new history has passed them
        path.unlink()
    until(lambda: "joins again" in logs_of(scene.cluster), "the node to miss them")
    until(lambda: (usage := scene.admin.status().nodes[0].usage) and usage.disk_bytes >= size, "them to count")
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
    until(lambda: not left(scene), "the deletion to reach them")


def test_a_full_disk_is_blamed_on_them():
    toy = Toy()
    toy.put("alive/a", replace(toy.view().presence["a"], full=True))
    assert "--prune" not in "".join(hindrances(toy.view(), toy.model()))
    assert toy.commit(note_left(toy.view(), "a", has_any=True))
    assert "recover --prune" in "".join(hindrances(toy.view(), toy.model()))


def test_a_deletion_that_only_came_with_the_chosen_history_spares_them(one_machine):
    scene = one_machine()
    back_up(scene.admin, scene.folder / "backup")
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
    copy = scene.copy_ledger()
    restore(scene.admin, scene.folder / "backup")
    right = scene.state()
    scene.choose_copy(copy)
    until(lambda: not scene.blobs(0), "the removal of the deleted model")
    scene.recover("--from", scene.candidate(0))
    assert scene.state()[:4] == right[:4]


@pytest.mark.parametrize("way_back", ["recovery", "restore", "restore to before its enrolment"])
def test_an_erasure_reaches_the_files_of_rounds_that_were_given_up(one_machine, way_back):
    scene = one_machine(keep_uploads=2)
    blobs = scene.data() / "blobs"
    if "enrolment" not in way_back:
        scene.site(NAME)
    copy = scene.copy_ledger()
    back_up(scene.admin, scene.folder / "backup")
    for _ in range(2):
        scene.push(NAME)
        scene.close()
    down(scene.cluster.dir)
    given_up = {blobs / name: data for name, data in files_in(blobs).items() if NAME.encode() in data}
    assert len(given_up) >= 2
    if way_back == "recovery":
        scene.choose_copy(copy)
    else:
        up(scene.cluster.dir)
        scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
        restore(scene.admin, scene.folder / "backup")
        down(scene.cluster.dir)
        for path, data in list(given_up.items()):
            given_up[scene.data() / "partial" / f"{path.name}.cut"] = data
        for path, data in given_up.items():  # as on a node that was away meanwhile
            path.write_bytes(data)
        up(scene.cluster.dir)
        scene.admin = Admin(scene.urls, scene.cluster.admin_token)
    scene.admin.erase_site(scene.model, NAME)
    until(lambda: not any(path.exists() for path in given_up), "the erasure to reach them")
    scene.unlock()
    scene.advance()
    if way_back == "recovery":
        scene.recover("--from", scene.candidate(2))
        assert scene.state()[2] == (0, []) and scene.admin.latest(scene.model).version == 2


def prune(scene, where=(), **options):
    arguments = (*(where or ("--dir", scene.cluster.dir)), "--prune")
    recover(*arguments, "--id", recover(*arguments, code=3)["message"].split()[-1], **options)


def prune_while_draining(scene):
    up(scene.cluster.dir, nodes=2)
    scene.admin.drain("node0")
    prune(scene)


def prune_until_killed(scene):
    """As the node is about to save the list."""
    down(scene.cluster.dir)
    with running(scene.node(0, KILLED_AT, "before_pruned_listed")):
        scene.wait_for('"ready"')
        prune(scene, ("--config", scene.data().parent / "node.toml"), code=4)
    up(scene.cluster.dir)
    scene.recover("--prune")


@pytest.mark.parametrize("pruning", [prune, prune_while_draining, prune_until_killed])
def test_a_prune_takes_the_files_of_a_site_that_only_the_history_which_was_left_had(one_machine, pruning):
    scene = one_machine(keep_uploads=2)
    blobs, copy = scene.data() / "blobs", scene.copy_ledger()
    scene.push(NAME)
    scene.close()
    scene.choose_copy(copy)
    scene.wait_for('"ready"')
    given_up, before = [blobs / name for name, data in files_in(blobs).items() if NAME.encode() in data], scene.state()
    assert len(given_up) >= 2
    with pytest.raises(Refused, match="no site"):
        scene.admin.erase_site(scene.model, NAME)
    pruning(scene)
    until(lambda: not any(path.exists() for path in given_up), "the prune to reach them")
    until(lambda: not any(scene.data().glob("*pruned*")), "their list to go")
    scene.admin.undrain("node0")
    scene.wait_for('"ready"')
    assert scene.state()[:4] == before[:4]
    scene.unlock()
    scene.advance()
