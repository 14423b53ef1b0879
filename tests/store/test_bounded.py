"""A node keeps within its memory and its open files, whatever its sites do at once."""

import asyncio
import json
import resource
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import numpy as np
import pytest
from safetensors.numpy import save_file

from exactmerge import Admin, Factors, Site
from exactmerge.deploy.local import down
from exactmerge.flow.memory import MemoryPlan
from exactmerge.limits import IDLE_S, MIB
from tests.client.federation import Federation
from tests.ops.tools import connect

SMALL = {"memory_bytes": 512 * MIB, "threads": 2}


def peak_bytes(node):
    lines = Path(f"/proc/{node.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))


def module(number):
    return f"model.layers.{number}.self_attn.q_proj"


def draw(*shape):
    return np.random.default_rng(shape).normal(0, 0.001, shape).astype(np.float32)


def push_form(url, token, folder, version):
    form = ["-F", "config=@config", "-F", "weights=@weights", "-H", f"Authorization: Bearer {token}"]
    command = ["curl", "-fsS", "--retry", "5", *form, f"{url}/v1/models/m/adapters?examples=1&version={version}&rank=0"]
    return json.loads(subprocess.run(command, cwd=folder, capture_output=True, check=True).stdout)["round"]


@pytest.fixture
def small_node(start_cluster, tmp_path):
    """Restarted once it has the model, so that its peak is that of the test."""

    def start(matrices, width, sites):
        (tmp_path / "base").mkdir()
        weights = draw(width, width).astype(np.float16)
        save_file({f"{module(at)}.weight": weights for at in range(matrices)}, tmp_path / "base/model.safetensors")
        cluster = start_cluster(tmp_path / "c", nodes=1, settings=SMALL)
        with Admin(cluster.nodes[0].url, cluster.admin_token) as admin:
            admin.create_model("m", base=tmp_path / "base", max_rank=256)
            tokens = admin.add_sites("m", [f"s{number}" for number in range(sites)])
        down(tmp_path / "c")
        return start_cluster(tmp_path / "c", settings=SMALL).nodes[0], list(tokens.values())

    return start


def test_many_forms_at_once_stay_within_the_memory(small_node, tmp_path):
    node, tokens = small_node(matrices=100, width=256, sites=12)
    factors = {
        f"base_model.model.{module(at)}.lora_{side}.weight": draw(256, 256) for at in range(100) for side in "AB"
    }
    save_file(factors, tmp_path / "weights")  # 52 MB
    (tmp_path / "config").write_text(json.dumps({"peft_type": "LORA", "r": 256, "lora_alpha": 16}))

    with ThreadPoolExecutor(len(tokens)) as pool:
        assert set(pool.map(lambda token: push_form(node.url, token, tmp_path, 0), tokens)) == {1}
    assert peak_bytes(node) < SMALL["memory_bytes"]


def test_many_small_forms_that_are_compared_with_a_large_base_stay_within_the_memory(start_cluster, tmp_path):
    width, cluster = 1536, start_cluster(nodes=1, settings=SMALL | {"threads": 8})
    (tmp_path / "base").mkdir()
    save_file({f"{module(0)}.weight": 20 * draw(width, width)}, tmp_path / "base/model.safetensors")
    (tmp_path / "config").write_text(json.dumps({"peft_type": "LORA", "r": 4, "lora_alpha": 4}))

    def push_all(tokens, version):
        random, shapes = np.random.default_rng(version), {"A": (4, width), "B": (width, 4)}
        factors = {
            f"base_model.model.{module(0)}.lora_{side}.weight": random.normal(0, 0.01, shape).astype(np.float32)
            for side, shape in shapes.items()
        }
        save_file(factors, tmp_path / "weights")
        with ThreadPoolExecutor(len(tokens)) as pool:
            return set(pool.map(lambda token: push_form(cluster.url, token, tmp_path, version), tokens))

    with Admin(cluster.url, cluster.admin_token) as admin:
        admin.create_model("m", base=tmp_path / "base", max_rank=4, min_sites=1)
        tokens = list(admin.add_sites("m", [f"s{number}" for number in range(32)]).values())
        assert push_all(tokens[:1], 0) == {1}
        admin.close_round("m", wait=True)  # From now on a start has a grid to decode.
    assert push_all(tokens, 1) == {2}
    plan = MemoryPlan(SMALL["memory_bytes"])
    assert peak_bytes(cluster.nodes[0]) < plan.total - plan.sums - plan.finishing  # A merge must fit beside them.


def test_a_small_upload_does_not_bring_in_all_the_heads_of_a_large_model(small_node, tmp_path):
    node, (token,) = small_node(matrices=1800, width=256, sites=1)  # Its heads take 450 MiB.
    with Site(node.url, token, tmp_path / "site") as site:
        site.push_factors([Factors(draw(256, 1), draw(1, 256), 1.0, 0)] * 1800, 1, site.fetch().stamp(0, None))
    assert peak_bytes(node) < SMALL["memory_bytes"]


def test_a_node_with_too_few_open_files_does_not_start(tmp_path):
    command = ["prlimit", "--nofile=64:64", sys.executable, "-m", "exactmerge", "up", "--dir", tmp_path, "--nodes", "1"]
    up = subprocess.run(command, capture_output=True, text=True)
    down(tmp_path)
    assert up.returncode and "a node needs at least 256 open files, and may have 64" in up.stderr


@pytest.mark.parametrize("is_planned", [True, False], ids=["at its limit", "out of files"])
def test_callers_without_a_token_give_way_and_no_others(start_cluster, tmp_path, is_planned):
    if is_planned:
        command = ["prlimit", "--nofile=512:512", sys.executable, "-m", "exactmerge", "up", "--dir", tmp_path / "c"]
        subprocess.run([*command, "--nodes", "1"], check=True, capture_output=True)
    cluster = start_cluster(tmp_path / "c", nodes=1)
    (node,), most_files = cluster.nodes, 256
    if not is_planned:
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (most_files, most_files))

    def status(link, path, token=""):
        link.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        with link.getresponse() as answer:
            answer.read()
            return answer.status

    with ExitStack() as links:
        known, public, wrong, new = (HTTPConnection(urlsplit(node.url).netloc, timeout=IDLE_S / 3) for _ in range(4))
        for link in (known, public, wrong, new):
            links.callback(link.close)
        assert status(known, "/v1/me", cluster.admin_token) == 200
        assert (status(public, "/live", "any"), status(wrong, "/v1/me", "any")) == (200, 401)
        for _ in range(most_files):
            links.enter_context(connect(node.url))
        new.timeout = 3
        assert status(new, "/live") == status(known, "/v1/me", cluster.admin_token) == 200
        assert public.sock.recv(1) == wrong.sock.recv(1) == b""


async def test_more_waiting_sites_than_open_files_leave_room_for_uploads_and_the_merge(start_cluster, tmp_path):
    command = ["prlimit", "--nofile=256:256", sys.executable, "-m", "exactmerge", "up", "--dir", tmp_path / "c"]
    subprocess.run(command, check=True, capture_output=True)
    federation = Federation(start_cluster(tmp_path / "c"), tmp_path)
    assert resource.prlimit(federation.cluster.nodes[0].pid, resource.RLIMIT_NOFILE) == (256, 256)
    tokens = federation.admin.add_sites(federation.model, [f"s{number}" for number in range(300)]).values()
    url, turned_away = f"{federation.urls[0]}/v1/models/{federation.model}/latest?after=0&wait=50", asyncio.Event()

    async def wait(session, token):
        while True:
            async with session.get(url, headers={"Authorization": f"Bearer {token}"}) as answer:
                if answer.status == 200:
                    return (await answer.json())["version"]
                assert (await answer.json())["code"] == "busy"
            turned_away.set()
            await asyncio.sleep(1)

    def take_part():
        site = federation.site("a", federation.urls[0])
        site.push(federation.train(site.pull(rank=4)), examples=1)
        federation.close()

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session, asyncio.timeout(45):
        waiting = asyncio.gather(*(wait(session, token) for token in tokens))
        await turned_away.wait()
        await asyncio.to_thread(take_part)
        assert set(await waiting) == {1}
    assert "Too many open files" not in Path(federation.cluster.nodes[0].log).read_text()
