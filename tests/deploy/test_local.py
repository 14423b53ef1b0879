"""`up` and `down`, with real processes."""

import http.client
import json
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

from exactmerge.cli.main import run
from exactmerge.deploy import processes
from exactmerge.deploy.files import read_settings, update_settings
from exactmerge.deploy.local import down, up
from exactmerge.deploy.ports import take_ports
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.names import token_hash
from exactmerge.server.node.config import load_config
from tests.client.federation import Federation
from tests.ledger.members import eventually


def pids(cluster):
    return [server.pid for server in (*cluster.nodes, *cluster.ledger)]


def listens(url):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", urlsplit(url).port)) == 0


def command(*arguments):
    done = subprocess.run([sys.executable, "-m", "exactmerge", *arguments, "--json"], capture_output=True, timeout=180)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def test_the_commands_start_and_stop_a_cluster_in_a_folder_of_any_name(tmp_path):
    folder = tmp_path / 'é "x" y'
    try:
        cluster = command("up", "--dir", folder, "--nodes", "2")
        assert cluster["url"] == cluster["nodes"][0]["url"] and cluster["ledger"] == []
        assert all(listens(node["url"]) for node in cluster["nodes"])
        assert command("up", "--dir", folder) == cluster
        secrets = [folder / "cluster.json", *folder.glob("*/node.toml")]
        assert [path.stat().st_mode & 0o777 for path in secrets] == [0o600] * 3
    finally:
        command("down", "--dir", folder)
    assert not any(listens(node["url"]) for node in cluster["nodes"])


def test_up_again_restarts_only_what_is_down_on_the_same_ports(start_cluster):
    first = start_cluster(ledger="etcd", tls=True)
    assert [psutil.Process(member.pid).name() for member in first.ledger] == ["etcd"] * 3
    for victim in (first.nodes[1], first.ledger[2]):
        psutil.Process(victim.pid).kill()
        eventually(lambda victim=victim: not processes.find(Path(first.dir, "run", f"{victim.name}.pid")))
        assert not listens(victim.url)
        shutil.rmtree(victim.dir)
    psutil.Process(first.nodes[2].pid).suspend()
    second = up(first.dir)
    kept = [old == new for old, new in zip(pids(first), pids(second), strict=True)]
    assert kept == [True, False, True, True, True, False]
    assert [node.url for node in second.nodes] == [node.url for node in first.nodes]
    assert (second.admin_token, second.ca) == (first.admin_token, first.ca)

    for pid in pids(second):
        psutil.Process(pid).kill()
    third = up(first.dir)
    assert not set(pids(third)) & set(pids(second))
    psutil.Process(third.nodes[0].pid).suspend()
    psutil.Process(third.ledger[0].pid).suspend()
    down(first.dir)
    assert not any(listens(server.url) for server in (*third.nodes, *third.ledger))


def test_a_cluster_that_grows_rises_to_three_copies(start_cluster, tmp_path):
    small = start_cluster(nodes=1, settings={"threads": 1})
    federation = Federation(small, tmp_path)
    federation.advance()
    grown = up(small.dir, nodes=4)
    assert federation.admin.status().copies == 3
    eventually(lambda: not federation.admin.status().blobs_short_of_copies)
    federation.advance()
    configs = [load_config(Path(node.dir, "node.toml")) for node in grown.nodes]
    assert [(config.copies, config.threads) for config in configs] == [(1, 1)] * 4
    for mistake in (
        {"nodes": 3},
        {"nodes": 0},
        {"ledger": "etcd"},
        {"tls": True},
        {"settings": {"copies": 3}},
        {"settings": {"thread": 1}},
    ):
        with pytest.raises(Refused):
            up(small.dir, **mistake)
    assert up(small.dir) == grown


def test_more_nodes_keep_an_operators_settings_and_changed_admin_token(start_cluster):
    small = start_cluster(nodes=1)
    path = Path(small.nodes[0].dir, "node.toml")
    path.write_text('zone = "mine"\n' + path.read_text().replace(token_hash(small.admin_token), token_hash("new")))
    grown = up(small.dir, nodes=2, settings={"threads": 1})
    configs = [load_config(Path(node.dir, "node.toml")) for node in grown.nodes]
    assert [(config.admin_token_hash, config.threads) for config in configs] == [(token_hash("new"), 1)] * 2
    assert (configs[0].zone, grown.admin_token) == ("mine", "")


def test_a_process_whose_pid_cannot_be_recorded_is_not_left_running(tmp_path):
    (tmp_path / "node0.new").symlink_to("/dev/full")
    with pytest.raises(Unavailable, match="No space left"):
        processes.start(["sleep", "600"], tmp_path / "log", tmp_path / "node0.pid")
    eventually(lambda: not [child for child in psutil.Process().children() if child.name() == "sleep"])


def test_a_lost_ledger_is_refused_until_it_is_recovered(start_cluster, capsys):
    cluster = start_cluster(nodes=1)
    witness = Path(cluster.nodes[0].dir, "data", "witness.json")
    eventually(witness.exists)
    seen = witness.read_bytes()
    down(cluster.dir)
    shutil.rmtree(Path(cluster.dir, "ledger"))
    with pytest.raises(Unavailable, match="exactmerge recover"):
        up(cluster.dir)
    run(["status", "--url", cluster.url, "--token", cluster.admin_token])
    assert "exactmerge recover" in (said := capsys.readouterr().out) and "No models" not in said
    assert run(["recover", "--dir", cluster.dir]) == 0
    eventually(lambda: witness.read_bytes() != seen)
    down(cluster.dir)
    assert up(cluster.dir).url == cluster.url


def test_up_does_not_wait_for_a_drained_node(start_cluster):
    cluster = start_cluster(nodes=4)
    drain = http.client.HTTPConnection(urlsplit(cluster.url).netloc)
    drain.request("PUT", "/v1/nodes/node0/drain", headers={"Authorization": f"Bearer {cluster.admin_token}"})
    assert drain.getresponse().status == 204
    drain.close()
    assert up(cluster.dir) == cluster


def test_a_node_that_cannot_start_is_reported_with_its_log(start_cluster):
    cluster = start_cluster(nodes=1)
    down(cluster.dir)
    Path(cluster.nodes[0].dir, "node.toml").write_text("colour = 1")
    with pytest.raises(ExactMergeError, match=r"(?s)node0 stopped before it was ready.*colour"):
        up(cluster.dir)


def test_a_process_that_has_inherited_a_recorded_pid_is_left_alone(tmp_path):
    pid_file = tmp_path / "node0.pid"
    processes.start(["sleep", "60"], tmp_path / "log", pid_file)
    record = pid_file.read_text()
    pid, started_s = record.split()
    pid_file.write_text(f"{pid}\n{float(started_s) - 1}\n")
    processes.stop([pid_file])
    pid_file.write_text(record)
    assert processes.find(pid_file).pid == int(pid)
    processes.stop([pid_file])
    assert processes.find(pid_file) is None


@pytest.mark.parametrize("version", [None, "3.3.25", "3.5.2"])
def test_a_missing_or_unsafe_etcd_is_refused(tmp_path, monkeypatch, version):
    if version:
        (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}")
        (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(Refused, match=version or "apt install"):
        up(tmp_path / "cluster", ledger="etcd")


def test_down_refuses_a_folder_without_a_cluster_and_makes_nothing(tmp_path):
    with pytest.raises(Refused, match="there is no cluster"):
        down(tmp_path / "mistyped")
    assert not any(tmp_path.iterdir())


def test_ports_taken_at_the_same_time_differ_though_nothing_listens_on_them():
    with ThreadPoolExecutor(8) as pool:
        ports = [port for taken in pool.map(take_ports, [5] * 16) for port in taken]
    assert len(set(ports)) == 80


@pytest.mark.parametrize("ledger", ["sqlite", "etcd"])
def test_a_copy_of_a_running_clusters_folder_neither_stops_it_nor_passes_for_it(
    start_cluster, tmp_path, monkeypatch, ledger
):
    original = start_cluster(nodes=1, ledger=ledger)
    for copy in ("for-down", "for-up"):
        shutil.copytree(original.dir, tmp_path / copy, ignore=shutil.ignore_patterns("data"))
    assert not down(tmp_path / "for-down")
    with pytest.raises(Refused, match="is a copy"):
        start_cluster(dir=tmp_path / "for-up")
    assert up(original.dir) == original
    assert down(Path(original.dir).rename(tmp_path / "moved"))
    assert not listens(original.url)
    if ledger == "etcd":  # The copy has no data, and `up` founds a cluster's ledger only once.
        with monkeypatch.context() as patch, pytest.raises(Unavailable, match="no member that answers has a ledger"):
            patch.setattr("exactmerge.deploy.local.LOST_LEDGER_S", 0)
            up(tmp_path / "for-up")
        assert run(["cluster", "found", "--config", str(tmp_path / "for-up/ledger0/ledger.toml")]) == 0
    assert start_cluster(dir=tmp_path / "for-up").url == original.url


def test_up_says_what_its_cluster_does_not_survive(start_cluster, capsys):
    assert run(["up", "--dir", start_cluster(nodes=1).dir]) == 0
    said = capsys.readouterr().out
    assert all(words in said for words in ("one machine", "SQLite ledger has one copy", "single node"))
    assert all(line.startswith(("# ", "export ")) for line in said.splitlines())


def test_more_nodes_change_only_the_shares_that_were_not_edited(start_cluster):
    cluster = start_cluster(nodes=1)
    file = Path(cluster.nodes[0].dir, "node.toml")
    update_settings(file, {}, {"memory_bytes": 1_500_000_000})
    up(cluster.dir, nodes=2)
    assert read_settings(file)["memory_bytes"] == 1_500_000_000
