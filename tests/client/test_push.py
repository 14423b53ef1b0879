import json
import os
import shutil
import signal
from pathlib import Path

import numpy as np
import psutil
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Admin, ExactMergeError, Refused, Unavailable
from exactmerge.arithmetic.types import Factors
from tests.client.common.push import counted, kept
from tests.client.federation import CONFIG, WEIGHTS, Federation, weights, with_adapter
from tests.drivers.programs import wait_until


def test_rounds_of_mixed_ranks_merge_to_the_mean_of_the_sites_updates(federation):
    expected, moved = weights(federation.base), dict.fromkeys(weights(federation.base), 0.0)
    sites = {rank: federation.site(f"rank {rank}") for rank in (0, 4, 16)}
    for round in (1, 2):
        mean = dict.fromkeys(expected, 0.0)
        for rank, site in sites.items():
            start = site.pull(rank=rank)
            trained = federation.train(start, fresh_rank=None if rank else 2)
            before, after = with_adapter(start.base, start.adapter), with_adapter(start.base, trained)
            assert site.push(trained, examples=rank + 1).round == round
            mean = {key: mean[key] + (rank + 1) / 23 * (after[key] - before[key]) for key in mean}
        assert federation.close().sites == 3
        expected = {key: expected[key] + mean[key] for key in mean}
        moved = {key: moved[key] + np.linalg.norm(mean[key]) for key in mean}
    found = weights(federation.export(dtype="float64"))
    assert all(np.linalg.norm(found[key] - expected[key]) <= 1e-6 * moved[key] for key in expected)


def test_the_same_push_gets_the_same_receipt_and_another_is_refused(federation):
    site = federation.site()
    start = site.pull(rank=4)
    trained, other = federation.train(start), federation.train(start)
    receipt = site.push(trained, examples=5)
    assert federation.site().push(trained, examples=5) == receipt
    with pytest.raises(Refused) as refusal:
        site.push(other, examples=5)
    assert refusal.value.code == "duplicate"
    assert len(kept(site)) == 1
    federation.close()
    site.pull(rank=4)
    assert kept(site) == []
    assert site.push(trained, examples=5, start=start) == receipt


def wrong_start(site, trained, **options):
    with pytest.raises(Refused) as refusal:
        site.push(trained, examples=1, **options)
    return refusal.value.code in ("wrong_start", "round_closed")


def test_a_fresh_adapter_on_a_base_that_expects_the_head_is_refused(federation):
    federation.advance()
    site = federation.site()
    assert wrong_start(site, federation.train(site.pull(rank=4), fresh_rank=4))


def test_a_stragglers_adapter_is_refused(federation):
    site = federation.site()
    trained = federation.train(start := site.pull(rank=4))
    for _ in range(2):
        federation.advance()
        newer = site.pull(rank=4)
        assert wrong_start(site, trained)
        assert wrong_start(site, trained, start=start)
    assert counted(federation) == 0
    assert site.push(federation.train(newer), examples=1).round == 3


def test_assume_start_lets_a_rebuilt_config_through(federation):
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    config = json.loads((trained / CONFIG).read_text())
    (trained / CONFIG).write_text(json.dumps(config | {"revision": None}))
    assert wrong_start(site, trained)
    assert site.push(trained, examples=1, assume_start=True).round == 1


def test_a_start_from_elsewhere_or_none_is_refused(federation, cluster):
    start = Federation(cluster, federation.folder).site("b").pull(rank=4)
    trained = federation.train(start)
    assert wrong_start(federation.site(), trained)
    assert wrong_start(federation.site(), trained, start=start)


@pytest.mark.parametrize("examples", [0, -1, 1.5, "many", True, float("nan"), 10**13, 10**400])
def test_bad_weights_are_refused(federation, examples):
    with pytest.raises(Refused, match="examples"):
        federation.site().push("anywhere", examples)


def test_a_refused_upload_is_not_kept(federation):
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    save_file({key: value + 1 for key, value in load_file(trained / WEIGHTS).items()}, trained / WEIGHTS)
    with pytest.raises(Refused, match="max_update"):
        site.push(trained, examples=1)
    assert kept(site) == []


def test_factors_can_come_from_memory(federation):
    site = federation.site()
    version = site.fetch()
    b, a = np.full((96, 1), 0.25, np.float32), np.full((1, 96), 2.0**-8, np.float32)
    site.push_factors([Factors(b, a, 2.0, 0), None, None, None], np.int64(3), version.stamp(0))
    federation.close()
    key = version.layout.matrices[0].key
    change = weights(federation.export(dtype="float64"))[key] - weights(federation.base)[key]
    np.testing.assert_allclose(change, 2.0**-9, rtol=1e-6)


@pytest.mark.filterwarnings("ignore:the matrix subclass")
def test_what_is_not_factors_is_refused_with_its_cause(federation):
    site = federation.site()
    stamp = site.fetch().stamp(0)
    b, a = np.full((96, 1), 0.25, np.float32), np.full((1, 96), 2.0**-8, np.float32)
    for record, cause in [
        ((b, a, 1.0, 0), "Factors or None, not tuple"),
        (Factors(b.tolist(), a.tolist(), 1.0, 0), "NumPy arrays, not list"),
        (Factors(b, np.asmatrix(a), 1.0, 0), "NumPy arrays, not matrix"),
        (Factors(b, np.array(1, np.float32), 1.0, 0), "A has shape"),
        (Factors(b, a, None, 0), "the scale"),
        (Factors(b, a, 1.0, 0.0), "the start rank"),
    ]:
        with pytest.raises(Refused, match=f"q_proj: .*{cause}"):
            site.push_factors([record, None, None, None], 1, stamp)
    assert site.push_factors([Factors(b, a, np.float32(1), np.int64(0)), None, None, None], 1, stamp).round == 1


def test_a_cut_upload_resumes_through_another_node(cluster, tmp_path, link):
    federation = Federation(cluster, tmp_path, width=2048, max_rank=256)
    trained = federation.train(federation.site().pull(rank=256), step=1e-5)
    size = (trained / WEIGHTS).stat().st_size
    first, second = link(federation.urls[0]), link(federation.urls[1])

    def cut(direction, data):
        if first.bytes["up"] < 0.8 * size:
            return data
        # Buffers can hold most of this upload, and what a node has not yet written is no start to resume from.
        wait_until(lambda: any(path.stat().st_size > 0.5 * size for path in Path(cluster.dir).rglob("partial/*")), 10)

    first.rule = cut
    second.rule = lambda direction, data: data if first.bytes["up"] >= 0.8 * size else None
    assert federation.site(urls=[first.url, second.url]).push(trained, examples=1).round == 1
    assert second.bytes["up"] < 0.6 * size
    assert federation.close().sites == 1


def test_a_lost_receipt_is_found_again(federation, link):
    trained = federation.train(federation.site().pull(rank=4))
    relay, lost = link(federation.urls[0]), []
    relay.rule = lambda direction, data: lost.append(data) if b'"examples"' in data[-60:] and not lost else data
    assert federation.site(urls=relay.url).push(trained, examples=1).round == 1
    assert lost and counted(federation) == 1


def test_an_upload_that_may_have_counted_is_never_called_refused(federation, link):
    trained = federation.train(federation.site().pull(rank=4))
    relay = link(federation.urls[0])
    relay.rule = lambda direction, data: None if direction == "down" and b'"examples"' in data else data
    with pytest.raises(Unavailable):
        federation.site(urls=relay.url, patience_s=1).push(trained, examples=1)
    federation.admin.revoke_token(federation.model, "a")
    for node in federation.urls:
        try:
            assert federation.site(urls=node).push(trained, examples=1).round == 1  # It has not heard yet.
        except ExactMergeError as error:
            assert error.code == "unknown"
    assert counted(federation) == 1


def test_a_push_after_a_power_cut_mends_the_kept_upload_and_counts_once(federation):
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    receipt, (path,) = site.push(trained, examples=1), kept(site)
    whole = path.read_bytes()
    for left in (b"", whole[: len(whole) // 2].ljust(len(whole), b"\0")):
        path.write_bytes(left)
        assert site.push(trained, examples=1) == receipt
        assert path.read_bytes() == whole
    assert counted(federation) == 1


def test_an_upload_that_a_power_cut_has_damaged_is_never_called_refused(federation):
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    site.push(trained, examples=1)
    kept(site)[0].write_bytes(b"")
    federation.admin.revoke_token(federation.model, "a")
    with pytest.raises(ExactMergeError) as raised:
        site.push(trained, examples=1)
    assert (raised.value.code, counted(federation)) == ("unknown", 1)


def test_a_restarted_site_sends_a_lost_upload_again(start_cluster, tmp_path):
    cluster = start_cluster(dir=tmp_path / "cluster", nodes=1)
    federation = Federation(cluster, tmp_path)
    site = federation.site()
    receipt = site.push(federation.train(site.pull(rank=4)), examples=1)
    node = psutil.Process(cluster.nodes[0].pid)
    node.kill()
    psutil.wait_procs([node], timeout=10)
    copies = list((tmp_path / "cluster").rglob(f"*.{receipt.upload}"))
    assert copies
    for copy in copies:
        copy.unlink()
    shutil.rmtree(next(tmp_path.glob("trained-*")))
    start_cluster(dir=tmp_path / "cluster")
    federation.admin.close_round(federation.model)
    assert federation.site().wait(timeout=120) == 1
    assert kept(site) == []


def test_a_paused_node_is_worked_around(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, ledger="etcd")
    federation = Federation(cluster, tmp_path)
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    paused = next(node for node in cluster.nodes if node.url == site.transport.nodes.urls[0])
    os.kill(paused.pid, signal.SIGSTOP)
    try:
        site.push(trained, examples=1)
        federation.close()
        assert site.pull(rank=4).version == 1
    finally:
        os.kill(paused.pid, signal.SIGCONT)


def test_one_url_outlives_its_node(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    federation, node = Federation(cluster, tmp_path), cluster.nodes[0]
    admin = Admin(node.url, cluster.admin_token)
    admin.status()
    trained = federation.train(federation.site(urls=node.url).pull(rank=4))
    os.kill(node.pid, signal.SIGKILL)
    federation.site(urls=node.url).push(trained, examples=1)
    admin.close_round(federation.model, wait=True)
    assert federation.site(urls=node.url).pull(rank=4).version == 1


def rewrite(trained, change):
    save_file({key: change(key, value) for key, value in load_file(trained / WEIGHTS).items()}, trained / WEIGHTS)
    return trained


@pytest.mark.parametrize("afresh", ["", "layers.1.self_attn.v_proj"])
def test_factors_made_afresh_under_the_pulled_config_are_refused_even_if_vouched_for(federation, afresh):
    federation.advance()
    site, random = federation.site(), np.random.default_rng(2)

    def initialise(key, value):
        fresh = random.uniform(-1, 1, value.shape) * (0.1 if "lora_A" in key else 1e-4)
        return fresh.astype(np.float32) if afresh in key else value

    trained = rewrite(federation.train(site.pull(rank=4)), initialise)
    assert wrong_start(site, trained) and wrong_start(site, trained, assume_start=True)


def test_an_adapter_without_a_layer_that_was_pulled_is_refused(federation):
    federation.advance()
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    save_file({key: value for key, value in load_file(trained / WEIGHTS).items() if ".1." in key}, trained / WEIGHTS)
    assert wrong_start(site, trained)


def test_an_adapter_that_did_not_move_counts_only_if_vouched_for(federation):
    federation.advance()
    site = federation.site()
    idle = federation.train(site.pull(rank=4), step=0)
    with pytest.raises(Refused) as refusal:
        site.push(idle, examples=1)
    assert refusal.value.code == "untrained"
    assert site.push(idle, examples=1, assume_start=True).round == 2
