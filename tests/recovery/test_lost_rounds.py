"""After several rounds are lost, each is held, also one that only a returning node knows of."""

import shutil
from contextlib import nullcontext
from pathlib import Path

import pytest

from exactmerge import Admin
from exactmerge.deploy.local import down, up
from tests.ops.tools import until
from tests.recovery.scenes import recover, running


def held_rounds(scene, last):
    """Runs each round up to this one, and approves those that are held."""
    scene.admin.confirm_sites(scene.model)
    held = []
    while (number := scene.admin.model_status(scene.model).round) <= last:
        site = scene.site("site", folder="afterwards")
        site.push(scene.train(site.pull(rank=4)), examples=1)
        if scene.close().held:
            held.append(number)
            assert scene.admin.approve(scene.model, accept_exposure=True).published
    return held


@pytest.mark.parametrize(
    ("seems_lossless", "accepts", "is_back", "held"),
    [
        (True, False, True, [1, 2, 3]),
        (True, "at an earlier recovery", True, [1, 2, 3]),
        (False, False, True, [1, 2, 3, 4]),
        (False, False, False, [1, 2, 3, 4]),
        (False, True, True, []),
    ],
)
def test_those_that_only_a_returning_node_knows_of_are_held_too(one_machine, seems_lossless, accepts, is_back, held):
    scene = one_machine(nodes=3)
    scene.site("site")
    if accepts == "at an earlier recovery":
        copy, accepts = scene.copy_ledger("earlier.db"), False
        scene.admin.add_site(scene.model, "given up")
        down(scene.cluster.dir)
        scene.recover("--copy", copy, "--from", "copy:earlier.db", "--accept-exposure")
        scene.admin.confirm_sites(scene.model)
    until(lambda: not scene.admin.status().blobs_short_of_copies, "the third copies, as two disks will be missing")
    down(scene.cluster.dir)
    copy = scene.copy_ledger()
    for number in range(2):
        shutil.copytree(scene.data(number), scene.folder / f"disk{number}")
    up(scene.cluster.dir)
    scene.advance(3)
    scene.wait_until_noted(2, lambda model: model.version == 3)
    scene.roll_back(copy)
    for number in range(2):
        shutil.rmtree(scene.data(number))
        shutil.move(scene.folder / f"disk{number}", scene.data(number))
    if not seems_lossless:
        shutil.rmtree(scene.data(1))
    two = ["--config", *(Path(node.dir, "node.toml") for node in scene.cluster.nodes[:2])]
    recover(*two, "--from", recover(*two, "--list")["candidates"][0]["name"], *["--accept-exposure"] * accepts)
    with running(scene.node(0)), running(scene.node(1)), running(scene.node(2)) if is_back else nullcontext():
        scene.wait_for('"ready"', scene.urls[:2])
        if is_back:
            scene.wait_for("lacks writes that this node has seen", scene.urls[2:])
        scene.urls = scene.urls[:2]
        scene.admin = Admin(scene.urls, scene.cluster.admin_token)
        assert held_rounds(scene, 4) == held
        scene.admin.approve(scene.model, "all", accept_exposure=True)
        assert held_rounds(scene, 6) == []
