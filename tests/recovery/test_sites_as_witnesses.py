"""When every host goes back, with its witness, only a site can know of that."""

import shutil
import sys
from pathlib import Path

import pytest

from exactmerge import Unavailable
from exactmerge.deploy.local import down, up
from tests.drivers import programs
from tests.ops.tools import until

# Runs a node whose task for the witness gets no turn after its first save.
UNHURRIED = """
import asyncio
from exactmerge.cli.main import main
from exactmerge.server.store.witness.ledger_checkpoint import WITNESS, Memory
async def save_once(memory):
    await memory._save(WITNESS, memory.witness)
    await asyncio.Event().wait()
Memory.keep_witness = save_once
main()
"""


def copy_hosts(scene):
    down(scene.cluster.dir)
    shutil.copytree(scene.cluster.dir, scene.folder / "earlier")
    up(scene.cluster.dir)


def roll_hosts_back(scene):
    down(scene.cluster.dir)
    shutil.rmtree(scene.cluster.dir)
    shutil.move(scene.folder / "earlier", scene.cluster.dir)
    up(scene.cluster.dir)


def test_a_site_sends_nothing_to_a_ledger_that_it_has_seen_replaced(one_machine):
    scene = one_machine()
    scene.site("a")
    copy_hosts(scene)
    assert scene.recover("--from", scene.furthest())["is_lossless"]
    trained = scene.train(scene.site("a").pull(rank=4))
    roll_hosts_back(scene)
    with pytest.raises(Unavailable, match="which a recovery has replaced"):
        scene.site("a", patience_s=3).push(trained, examples=1)
    with pytest.raises(Unavailable, match="--from"):  # So is any other request, such as a cut upload's repeat.
        scene.site("a", patience_s=3).whoami()
    assert scene.admin.model_status(scene.model).accepted == 0
    scene.recover("--from", scene.furthest())
    assert scene.site("a").push(trained, examples=1).round == 1


def test_a_site_sends_again_what_all_the_hosts_have_forgotten(one_machine):
    scene = one_machine()
    scene.site("a")
    copy_hosts(scene)
    receipt = scene.push("a")
    roll_hosts_back(scene)
    assert scene.admin.model_status(scene.model).accepted == 0
    assert scene.site("a").latest().receipt.upload == receipt.upload


@pytest.mark.parametrize("answer", ["receipt", "enrolment"])
def test_a_node_that_is_killed_just_after_an_answer_refuses_a_ledger_that_lacks_it(one_machine, answer):
    scene = one_machine()
    trained = scene.train(scene.site("a").pull(rank=4))
    down(scene.cluster.dir)
    (witness := scene.data() / "witness.json").unlink()
    config = Path(scene.cluster.nodes[0].dir, "node.toml")
    node = programs.Program([sys.executable, "-c", UNHURRIED, "node", "--config", config], scene.folder / "log")
    node.start()
    try:
        until(witness.exists, "the first witness")
        scene.wait_for('"ready"')
        copy = scene.copy_ledger()
        if answer == "receipt":
            scene.site("a").push(trained, examples=1)
        else:
            scene.admin.add_site(scene.model, "b")
    finally:
        programs.kill([node])
    scene.roll_back(copy)
    with pytest.raises(Unavailable, match="rolled back"):
        up(scene.cluster.dir)
