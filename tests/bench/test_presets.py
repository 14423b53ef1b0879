"""The national target and the pilot: what their options come to, and a small run of each."""

import argparse
import json
import os
import subprocess
import sys
from collections import Counter

import pytest

from exactmerge import Admin
from exactmerge.bench.cluster import Hardware, own_cluster
from exactmerge.bench.cores import Seating, deal_cores, own_cores
from exactmerge.bench.load.shapes import GEMMA_27B, read_layers
from exactmerge.cli import bench
from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from tests.bench.commands import finish, start


def parsed(options):
    parser = argparse.ArgumentParser()
    bench.register(parser.add_subparsers())
    args = parser.parse_args(["bench", *options.split()])
    plan = bench._plan(args)
    return plan, bench._hardware(args, plan)


@pytest.mark.parametrize(("layers", "nodes"), [(1, 3), (2, 3), (10, 16), (62, 96)])
def test_a_slice_keeps_the_sites_and_scales_nodes_links_and_cores(layers, nodes):
    plan, hardware = parsed(f"--preset national --layers {layers}")
    assert (plan.sites, plan.sites + plan.absent, plan.matrices) == (5000, 6229, 7 * layers)
    assert hardware == Hardware(nodes, "etcd", tls=True, zones=3, cores=4, memory_bytes=16 << 30)
    assert (plan.site_cores, plan.real_link(1, 0).down_mbit) == pytest.approx((8 * layers / 62, 100 * layers / 62))


def test_the_national_sites_are_those_of_the_target():
    plan, _ = parsed("--preset national")
    work, links = plan.workload(1), plan.site_links(1)
    assert (work.weights, work.shares[:5].sum()) == pytest.approx((25.6e9, 1 / 3), rel=1e-3)
    kinds = Counter(link.down_mbit for link in links)
    assert kinds.pop(25) == 31 and kinds == pytest.approx({100: 3500, 300: 1000, 1000: 500}, rel=0.02)
    assert max(rank for rank, link in zip(work.ranks, links, strict=True) if link.up_mbit == 5) == 16
    assert (len(plan.cuts(1, 2)), len(plan.repeats(1, 2))) == (100, 100)
    assert [plan.loss_in(round) for round in (1, 2, 3)] == [None, "uploads", "close"]


@pytest.mark.parametrize(
    ("options", "move"),
    [("pilot", 3e-5), ("pilot --long-rounds", 1.5e-4), ("national", 1e-5), ("national --long-rounds", 6e-5)],
)
def test_rounds_move_the_residual_as_far_as_training_does(options, move):
    assert parsed(f"--preset {options}")[0].residual == move


def test_a_model_keeps_what_a_users_does_unless_told_otherwise():
    def kept(options):
        plan, _ = parsed(options)
        policy = plan.policy(plan.workload(1))
        return policy.keep_uploads, policy.keep_versions

    assert kept("") == (Policy().keep_uploads, Policy().keep_versions)
    assert kept("--keep-uploads 0 --keep-versions 2") == (0, 2)


def test_shapes_come_from_the_text_model_of_any_config(tmp_path):
    pytest.importorskip("transformers")

    def layers(**config):
        (tmp_path / "config.json").write_text(json.dumps(config))
        return read_layers(tmp_path / "config.json")

    sizes = {"hidden_size": 5376, "intermediate_size": 21504, "num_hidden_layers": 62, "head_dim": 128}
    heads = {"num_attention_heads": 32, "num_key_value_heads": 16}
    assert layers(model_type="gemma3", text_config=sizes | heads) == GEMMA_27B
    assert layers(model_type="gpt2", n_layer=1) == (((2304, 768), (768, 768), (3072, 768), (768, 3072)),)
    with pytest.raises(Refused, match="--shapes"):
        layers(model_type="unheard-of")


def test_nodes_have_their_cores_to_themselves():
    seating = deal_cores(range(32), nodes=3, node_cores=4, has_ledger=True, sites=3, site_cores=0.26)
    groups = [*seating.nodes, seating.ledger, *seating.real_sites, seating.load]
    assert list(map(len, groups)) == [4, 4, 4, 2, 1, 1, 1, 15]
    assert sorted(core for group in groups for core in group) == list(range(32))
    crowded = deal_cores(range(8), nodes=1, node_cores=6, has_ledger=False, sites=8, site_cores=8)
    assert {core for group in (*crowded.real_sites, crowded.load) for core in group} == {6, 7}


def test_a_process_gets_no_more_than_its_share_of_a_core():
    program = """if True:
        import time
        from exactmerge.bench.cores import held_to, own_cores
        with held_to(own_cores()[-1:], worth=0.2):
            began, began_cpu_s = time.monotonic(), time.process_time()
            while time.process_time() < began_cpu_s + 0.3:
                pass
            print(time.monotonic() - began)
    """
    assert float(subprocess.check_output([sys.executable, "-c", program])) > 1.0


def test_a_cluster_is_in_its_zones_and_on_its_cores(tmp_path):
    cores = own_cores()
    seats = [[cores[node % len(cores)]] for node in range(4)]
    with own_cluster(tmp_path, Hardware(4, zones=3, cores=1), Seating(seats, [], [], [])) as cluster:
        nodes = Admin(cluster.access.url, cluster.access.token).status().nodes
        assert [node.zone for node in nodes] == ["zone0", "zone1", "zone2", "zone0"]
        for node, seat in zip(nodes, seats, strict=True):
            pid = (tmp_path / "run" / f"{node.name}.pid").read_text().split()[0]
            assert os.sched_getaffinity(int(pid)) == set(seat)


def test_a_national_round_has_its_faults_and_a_lost_node_is_replaced():
    small = "--shapes 512x256,128x512,256x256 --sites 30 --absent 5 --scale 0.01 --node-cores 0 --site-cores 0"
    options = f"--preset national {small} --cut 0.2 --repeated 0.1 --lose-node uploads --processes 2 --pulls 1"
    aged, *rounds = json.loads(finish(start(*options.split(), "--late-uploads", "--json")))["rounds"]
    assert (aged["lost_nodes"], aged["links"]) == ([], None)
    assert [one["lost_nodes"] for one in rounds] == [["node0"], ["node1"]]
    for one in rounds:
        assert (one["cut_uploads"], one["repeated_uploads"], one["checks"]["probed_matrices"]) == (6, 3, 3)
        assert one["phases_s"]["uploads"] > one["links"]["to_publish_s"] > 1
        assert one["floor_s"] < one["turnaround_p99_s"] < one["ready"]["p99_s"]
        assert sum(one["phases_s"].values()) == pytest.approx(one["ready"]["p99_s"])


@pytest.mark.parametrize("tolerance", [0, 0.1])
def test_a_pilots_sites_are_real(tolerance, tmp_path):
    options = f"--preset pilot --shapes 256x512,512x128 --sites 3 --upload-tolerance {tolerance} --json"
    last = json.loads(finish(start(*options.split(), "--out", tmp_path)))["rounds"][-1]
    assert not any(
        one["unverified"] for one in json.loads((tmp_path / "round-2.json").read_text())["receipts"]["counted"]
    )
    assert (len(last["pulls"]), last["calls"], last["checks"]["full_matrices"]) == (3, {"done": 9}, 2)
    assert last["download_bytes"] == 3 * last["update_bytes"]
    assert last["ready"]["p99_s"] == max(pull["turnaround_s"] for pull in last["pulls"])
