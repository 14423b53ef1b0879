"""A cluster goes on, and says what is so, when it loses a data folder or whole zones, or lacks memory."""

import asyncio
import os
import shutil
import signal
from pathlib import Path

import psutil
import pytest

from exactmerge import Admin, Refused
from exactmerge.deploy import local
from exactmerge.deploy.local import down
from exactmerge.flow.memory import MemoryPlan, least_memory
from exactmerge.flow.queueing import Urgency
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.limits import MIB
from exactmerge.server.files import Files
from exactmerge.server.merger.reserving import SumMemory, Work
from tests.client.federation import Federation
from tests.ops.tools import until


def holders(folder):
    """The nodes that have each blob on their disks."""
    found = {}
    for path in folder.glob("node*/data/blobs/*"):
        found.setdefault(path.name, set()).add(path.parts[-4])
    return found


@pytest.mark.parametrize("removed", ["data", "data/*", "data/blobs/*"])
def test_a_running_node_whose_files_are_removed_disowns_them_and_gets_them_back(start_cluster, tmp_path, removed):
    federation = Federation(start_cluster(tmp_path / "c", nodes=3), tmp_path, min_sites=1)
    federation.advance()
    until(lambda: not federation.admin.status().blobs_short_of_copies, "the third copies")
    blobs, data = set(holders(tmp_path / "c")), tmp_path / "c/node1/data"
    for path in list(data.parent.glob(removed)):
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink()
    until(lambda: "joins again" in Path(federation.cluster.nodes[1].log).read_text(), "the node to notice", 10)
    until(lambda: all(len(holders(tmp_path / "c")[blob]) == 3 for blob in blobs), "the repair", 30)
    federation.advance()
    assert (data / "witness.json").exists()
    with pytest.raises(Refused, match="already using"):
        Files().lock(data)


def test_two_nodes_of_one_zone_keep_rounds_going_and_the_copies_spread_out_later(start_cluster, tmp_path, monkeypatch):

    zones, settings = {"node0": "a", "node1": "a", "node2": "b", "node3": "c"}, local.node_settings
    monkeypatch.setattr(local, "node_settings", lambda plan, name: settings(plan, name) | {"zone": zones[name]})
    federation = Federation(start_cluster(tmp_path / "c", nodes=4), tmp_path, min_sites=1)
    until(lambda: not federation.admin.status().blobs_short_of_copies, "the third copies")
    for node in federation.cluster.nodes[2:]:
        os.kill(node.pid, signal.SIGKILL)
    federation.advance(2)
    assert federation.admin.latest(federation.model).version == 2
    start_cluster(tmp_path / "c")

    def is_spread():
        return all(sorted(map(zones.get, nodes)) == ["a", "b", "c"] for nodes in holders(tmp_path / "c").values())

    until(is_spread, "one copy in each zone")


def test_a_matrix_that_cannot_fit_is_refused_and_never_started_on_nodes_that_have_shrunk(start_cluster, tmp_path):
    cluster = start_cluster(tmp_path / "c", nodes=3, settings={"memory_bytes": 2048 * MIB})
    large = Federation(cluster, tmp_path, width=2560, min_sites=1)
    site = large.site()
    site.push(large.train(site.pull(rank=4)), examples=1)
    down(tmp_path / "c")
    cluster = start_cluster(tmp_path / "c", settings={"memory_bytes": 512 * MIB})
    with Admin(large.urls, cluster.admin_token) as admin:
        with pytest.raises(Refused, match=r"q_proj \(2560 x 2560\) takes a node with 0.6 GB.* has 0.5 GB"):
            admin.create_model("again", base=large.base)
        admin.close_round(large.model)
        Federation(cluster, tmp_path / "small", min_sites=1).advance()
        status = admin.model_status(large.model)
        assert (status.merged, status.waiting_for.partition(":")[0]) == (0, "more memory")
    down(tmp_path / "c")
    start_cluster(tmp_path / "c", settings={"memory_bytes": 640 * MIB})
    until(lambda: large.admin.latest(large.model).version == 1, "the merge, one matrix at a time")


@pytest.mark.parametrize("rows", [4096, 32_000, 262_144])
def test_the_memory_that_a_refusal_asks_for_is_enough_and_not_much_more(rows):
    layout = Layout(tensors=(), files=(), matrices=(Matrix("key", "module", "linear", "BF16", rows, 4096),))
    (shard,) = layout.shards
    enough, short = MemoryPlan(least_memory(shard) + 8), MemoryPlan(least_memory(shard) * 9 // 10)
    assert enough.need([shard]) <= enough.sums and short.need([shard]) > short.sums


@pytest.mark.parametrize(
    ("shape", "mib"),
    [
        ((2048, 2048), 512),
        ((4096, 4096), 1086),
        ((14336, 4096), 2983),
        ((128256, 4096), 22206),
        ((128256, 8192), 37300),
    ],
)
def test_a_node_that_could_merge_a_matrix_before_there_were_tiles_still_can(shape, mib):
    layout, plan = Layout((), (), (Matrix("key", "module", "linear", "BF16", *shape),)), MemoryPlan(mib * MIB)
    assert plan.need(layout.shards) <= plan.sums


async def test_sums_wait_for_room_and_an_open_round_gives_way_to_a_closed_one():
    memory, running = SumMemory(10), []

    async def job(name, size, is_urgent):
        async with memory.reserve(size, Work(name, lambda: Urgency.AWAITED if is_urgent else Urgency.OPEN)):
            running.append(name)
            try:
                await asyncio.Event().wait()
            finally:
                running.remove(name)

    tasks = []
    for arguments, expected in [
        (("open", 6, False), ["open"]),
        (("also open", 6, False), ["open"]),
        (("closed", 8, True), ["closed"]),
        (("also closed", 8, True), ["closed"]),
    ]:
        tasks.append(asyncio.create_task(job(*arguments)))
        await asyncio.sleep(0.05)
        assert running == expected
    for task in tasks:
        task.cancel()


def test_a_node_ends_when_it_is_told_to_though_a_file_hangs(start_cluster, tmp_path):
    """To open a pipe that nobody writes to hangs in the kernel. The scrub does."""
    (node,) = Federation(start_cluster(tmp_path / "c", nodes=1), tmp_path, min_sites=1).cluster.nodes
    for path in Path(node.dir, "data/blobs").iterdir():
        os.mkfifo(tmp_path / "pipe")
        (tmp_path / "pipe").replace(path)
    until(lambda: "hangs, so other copies" in Path(node.log).read_text(), "the node to notice", 90)
    process = psutil.Process(node.pid)
    process.terminate()
    until(lambda: not process.is_running() or process.status() == psutil.STATUS_ZOMBIE, "the node to end", 60)
