"""A node keeps within its memory and its open files, whatever its sites do at once."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

from exactmerge import Admin, Factors, Site
from exactmerge.deploy.local import down
from exactmerge.limits import MIB

SMALL = {"memory_bytes": 512 * MIB, "threads": 2}


def peak_bytes(node):
    lines = Path(f"/proc/{node.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))


def module(number):
    return f"model.layers.{number}.self_attn.q_proj"


def draw(*shape):
    return np.random.default_rng(shape).normal(0, 0.001, shape).astype(np.float32)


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

    def push(token):
        form = ["-F", "config=@config", "-F", "weights=@weights", "-H", f"Authorization: Bearer {token}"]
        command = [
            "curl",
            "-fsS",
            "--retry",
            "5",
            *form,
            f"{node.url}/v1/models/m/adapters?examples=1&version=0&rank=0",
        ]
        return json.loads(subprocess.run(command, cwd=tmp_path, capture_output=True, check=True).stdout)["round"]

    with ThreadPoolExecutor(len(tokens)) as pool:
        assert set(pool.map(push, tokens)) == {1}
    assert peak_bytes(node) < SMALL["memory_bytes"]


def test_a_small_upload_does_not_bring_in_all_the_heads_of_a_large_model(small_node, tmp_path):
    node, (token,) = small_node(matrices=1800, width=256, sites=1)  # Its heads take 450 MiB.
    with Site(node.url, token, tmp_path / "site") as site:
        site.push_factors([Factors(draw(256, 1), draw(1, 256), 1.0, 0)] * 1800, 1, site.fetch().stamp(0, None))
    assert peak_bytes(node) < SMALL["memory_bytes"]
