"""What an operator does to a cluster while it runs."""

import contextlib
import itertools
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

from exactmerge import Admin, Refused, Site
from exactmerge.client.admin.audit import audit
from tests.client.federation import Federation, weights
from tests.client.roles import auditor
from tests.ops.common.deployment import stop
from tests.ops.proxies import example, haproxy, nginx
from tests.ops.tools import connect, fresh_factors, head, layout_of, request, until


@contextlib.contextmanager
def steady_uploads(federation, urls):
    """New sites keep uploading to the open round. Yields their receipts; any failure fails the test."""
    stop, receipts, numbers, layout = threading.Event(), [], itertools.count(), layout_of(federation)

    def lane(folder):
        while not stop.wait(0.1):
            number = next(numbers)
            token = federation.admin.add_site(federation.model, f"site-{number}")
            with Site(urls, token, federation.folder / folder, ca=federation.cluster.ca) as site:
                stamp = site.fetch().stamp(0)
                receipts.append(site.push_factors(fresh_factors(layout, number, rank=16), 1 + number, stamp))

    def some_more():
        wanted = len(receipts) + 4
        until(lambda: len(receipts) >= wanted or [job.result() for job in jobs if job.done()], "uploads")

    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(lane, folder) for folder in "abc"]
        try:
            yield some_more
        finally:
            stop.set()
    for job in jobs:
        job.result()
    federation.close()
    report = audit(auditor(federation.admin), federation.model)
    assert report.verdict == "passed"
    assert sorted(item.upload for item in report.counted) == sorted(receipt.upload for receipt in receipts)


def test_nodes_are_restarted_added_and_drained_behind_one_url_with_no_failed_upload(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, ledger="etcd", tls=True)
    federation = Federation(cluster, tmp_path)
    admin = federation.admin

    def settled():
        status = admin.status()
        return not status.problem and "down" not in {node.state for node in status.nodes}

    with haproxy(cluster, tmp_path) as url, steady_uploads(federation, url) as some_more:
        for node, member in zip(cluster.nodes, cluster.ledger, strict=True):
            some_more()
            stop(cluster, node.name, member.name)
            some_more()
            start_cluster(dir=cluster.dir)
            until(settled, "the node to be back")
        start_cluster(dir=cluster.dir, nodes=4)
        some_more()
        admin.drain("node0")
        until(lambda: admin.status().nodes[0].state == "drained", "the drain")
        assert request(cluster.url, "GET", "/ready", ca=cluster.ca).status == 503
        stop(cluster, "node0")
        shutil.rmtree(Path(cluster.nodes[0].dir, "data"))
        admin.forget_node("node0")
        some_more()
    until(lambda: not admin.status().blobs_short_of_copies, "every copy")
    assert [node.name for node in admin.status().nodes] == ["node1", "node2", "node3"]


def test_forgetting_the_last_holder_takes_the_word_that_its_disk_is_lost(start_cluster, tmp_path, command):
    cluster = start_cluster(nodes=2)
    federation = Federation(cluster, tmp_path)
    site = federation.site("clinic")
    site.push(federation.train(site.pull(rank=4)), examples=1)
    stop(cluster, "node0", "node1")
    config = Path(cluster.nodes[0].dir, "node.toml").read_text()
    assert "node0" in config
    (new := Path(cluster.dir, "empty")).mkdir()
    (new / "node.toml").write_text(config.replace("node0", "empty"))
    with subprocess.Popen([sys.executable, "-m", "exactmerge", "node", "--config", new / "node.toml"]) as node:
        try:
            until(lambda: [each.state for each in federation.admin.status().nodes].count("down") == 2, "their leases")
            assert "there is no node" in command(cluster, "nodes", "forget", "nod0", code=3)
            assert "is forgotten" in command(cluster, "nodes", "forget", "node0")
            refusal = command(cluster, "nodes", "forget", "node1", code=3)
            assert all(words in refusal for words in (f"version 0 of {federation.model}", "'clinic'", "--disk-lost"))
            command(cluster, "nodes", "forget", "node1", "--disk-lost")
            assert [each.name for each in federation.admin.status().nodes] == ["empty"]
        finally:
            node.kill()


def test_a_node_that_is_forgotten_while_it_runs_is_not_restarted_by_its_unit(start_cluster):
    cluster = start_cluster(nodes=4)
    stop(cluster, "node3")
    command = [sys.executable, "-m", "exactmerge", "node", "--config", Path(cluster.nodes[3].dir, "node.toml")]
    with Admin(cluster.url, cluster.admin_token) as admin, subprocess.Popen(command) as node:
        try:
            until(lambda: admin.status().nodes[3].state != "down", "the node to be back")
            admin.drain("node3")
            until(lambda: admin.status().nodes[3].state == "drained", "the drain")
            admin.forget_node("node3")
            status = node.wait(60)
        finally:
            node.kill()
    unit = Path(__file__).parents[2] / "deploy-examples" / "exactmerge-node.service"
    assert f"RestartPreventExitStatus={status}" in unit.read_text().splitlines()


def test_a_node_without_a_quorum_is_live_and_not_ready_and_says_why(start_cluster):
    cluster = start_cluster(nodes=3)
    stop(cluster, "node1", "node2")
    until(lambda: request(cluster.url, "GET", "/ready").status == 503, "the node to notice")
    assert request(cluster.url, "GET", "/live").status == 200
    assert b"exactmerge_ready 0.0" in request(cluster.url, "GET", "/metrics").body
    assert "quorum" in request(cluster.url, "GET", "/v1/status", cluster.admin_token).json["problem"]


def test_a_rollback_moves_sites_forward_to_the_earlier_weights(federation):
    federation.advance()
    good, site = weights(federation.export(dtype="float64")), federation.site("a")
    good_base = weights(site.pull(rank=0).base)
    federation.advance(step=1e-2)
    weights((start := site.pull(rank=4)).base)  # As a trainer does. Otherwise it would hold the earlier base.
    site.push(federation.train(start), examples=1)
    with pytest.raises(Refused, match="discard"):
        federation.admin.rollback(federation.model, 1)
    assert federation.admin.rollback(federation.model, 1, discard_uploads=True).round == 3
    start = site.pull(rank=0)
    assert start.version == 3
    np.testing.assert_equal(weights(start.base), good_base)
    np.testing.assert_equal(weights(federation.export(dtype="float64")), good)
    assert [receipt.site for receipt in audit(auditor(federation.admin), federation.model).dropped] == ["a"]
    federation.advance()
    assert audit(auditor(federation.admin), federation.model).verdict == "passed"


def test_nginx_serves_versions_from_its_cache_and_access_is_still_checked(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, tls=True)
    federation, elsewhere = Federation(cluster, tmp_path, width=1024), Federation(cluster, tmp_path / "elsewhere")
    admin, model = federation.admin, federation.model
    elsewhere.site("a")

    def sent_bytes():
        return admin.status().nodes[0].usage.sent_bytes

    with nginx(cluster, cluster.url, tmp_path) as url:
        sites = [federation.site(name, url) for name in "abc"]
        for _ in range(2):
            first, before = sites[0].pull(rank=4), sent_bytes()
            for site in sites[1:]:
                start = site.pull(rank=4)
                np.testing.assert_equal(weights(start.base), weights(first.base))
                assert start.downloaded_bytes > 100_000
            assert sent_bytes() == before
            sites[0].push(federation.train(first), examples=1)
            federation.close()

        def get(file, token, headers=None, through=url, version=2):
            path = f"/v1/models/{model}/versions/{version}/{file}?id={manifest}"
            return request(through, "GET", path, token, headers=headers, ca=cluster.ca)

        manifest, token = admin.latest(model).manifest, federation.tokens["a"]
        whole = get("base", token)
        assert whole.body == get("base", token, through=cluster.url).body
        part = get("base", federation.tokens["b"], {"Range": "bytes=4194000-4194999"})
        assert (part.status, part.headers["X-Cache"], part.body) == (206, "HIT", whole.body[4194000:4195000])
        assert get("base", token, {"If-None-Match": whole.headers["ETag"]}).status == 304
        assert get("residual", cluster.admin_token).status == 200
        admin.revoke_token(model, "b")
        for file, caller, code in (
            ("base", None, "unauthorized"),
            ("base", federation.tokens["b"], "unauthorized"),
            ("base", elsewhere.tokens["a"], "forbidden"),
            ("residual", token, "forbidden"),
        ):
            assert get(file, caller).json["code"] == code
        admin.set_policy(model, keep_versions=1, keep_uploads=0)
        federation.advance()
        until(lambda: 2 not in admin.latest(model).kept, "version 2 to expire")
        assert get("base", token).json["code"] == "not_found"


def test_nginx_keeps_no_held_merge_that_it_could_serve_once_another_is_published(start_cluster, tmp_path):
    federation = Federation(cluster := start_cluster(nodes=1, tls=True), tmp_path, width=16, hold=True)
    admin, model = federation.admin, federation.model
    for site in map(federation.site, "abc"):
        site.push(federation.train(site.pull(rank=2)), examples=1)
    federation.close()
    admin.request_scores(model, "held", ["a"])
    path = f"/v1/models/{model}/versions/1/head?model={admin.model_status(model).id}"
    with nginx(cluster, cluster.url, tmp_path) as url:
        withdrawn = request(url, "GET", path, federation.tokens["a"], ca=cluster.ca)
        admin.exclude(model, ["c"], accept_exposure=True)
        admin.approve(model)
        cached, true = (
            request(each, "GET", path, federation.tokens["b"], ca=cluster.ca) for each in (url, cluster.url)
        )
    assert withdrawn.status == true.status == 200 and cached.body == true.body != withdrawn.body


def test_a_revocation_ends_a_download_from_the_cache_of_nginx(start_cluster, tmp_path):
    cluster, size = start_cluster(nodes=1, tls=True), 96 << 20
    admin, base = Admin(cluster.url, cluster.admin_token, ca=cluster.ca), tmp_path / "base"
    base.mkdir()
    shapes = {"model.layers.0.self_attn.q_proj.weight": (16, 16), "model.embed_tokens.weight": (size >> 12, 1024)}
    save_file({key: np.ones(shape, np.float32) for key, shape in shapes.items()}, base / "model.safetensors")
    path = f"/v1/models/m/versions/0/fixed?model={admin.create_model('m', base, ['q_proj'], max_rank=2).id}"
    token = admin.add_site("m", "a")
    with nginx(cluster, cluster.url, tmp_path) as url, connect(url, cluster.ca) as link:
        assert len(request(url, "GET", path, token, ca=cluster.ca).body) >= size
        link.sendall(head("GET", path, token, "Connection: close"))
        assert b"X-Cache: HIT" in link.recv(4096)
        admin.revoke_token("m", "a")
        got = 0
        with contextlib.suppress(ConnectionError):
            while data := link.recv(1 << 20):
                got += len(data)
    assert got < size / 2


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_the_units_are_valid(tmp_path):
    units = [tmp_path / f"exactmerge-{name}.service" for name in ("node", "ledger", "shutdown")]
    for unit in units:
        unit.write_text(example(unit.name, {"/opt/exactmerge/bin/exactmerge": f"{sys.executable} -m exactmerge"}))
    done = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert (done.returncode, [line for line in done.stderr.splitlines() if "exactmerge" in line]) == (0, [])
