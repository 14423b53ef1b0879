"""`status` and the metrics show each ledger member, whom it waits for, and what ends the wait."""

import re
import shutil
import sys
from pathlib import Path

from exactmerge.deploy import processes
from exactmerge.deploy.local import down
from exactmerge.deploy.member.config import load_member_config
from exactmerge.deploy.member.memory import note_path
from exactmerge.deploy.ports import accepts_connections
from tests.ledger.members import eventually
from tests.ops.common.deployment import stop
from tests.ops.tools import request


def test_status_names_a_dead_member_and_the_one_that_awaits_it(start_cluster, command):
    def shows(pattern):
        return eventually(lambda: re.search(pattern, command(cluster, "status")))

    def gauges():
        text = request(cluster.url, "GET", "/metrics", ca=cluster.ca).body.decode()
        return re.findall(r'exactmerge_ledger_member_up\{member="ledger."\} (.)', text)

    cluster = start_cluster(nodes=1, ledger="etcd", tls=True)
    shows(r"(ledger. +voting .*\n){3}The zone 127.0.0.1 holds 3 of the ledger's 3 members")
    stop(cluster, "ledger2")
    shows("ledger2 +unreachable")
    eventually(lambda: gauges() == ["1", "1", "0"])
    stop(cluster, "ledger1")
    shows("ledger0 waits: there is no quorum without ledger1, ledger2")

    folder = Path(cluster.ledger[1].dir)
    note_path(load_member_config(folder / "ledger.toml")).unlink()  # as a reboot does
    member = [sys.executable, "-m", "exactmerge", "ledger-member", "--config", str(folder / "ledger.toml")]
    processes.start(member, Path(cluster.ledger[1].log), Path(cluster.dir, "run/ledger1.pid"))
    shows("ledger1 waits: no word from ledger2, .* run `exactmerge recover`")


def test_status_prints_the_command_that_an_emptied_member_needs_after_a_power_cut(start_cluster, command):
    cluster = start_cluster(nodes=1, ledger="etcd")
    down(Path(cluster.dir))
    configs = [Path(member.dir, "ledger.toml") for member in cluster.ledger]
    for config in map(load_member_config, configs):
        note_path(config).unlink()
    shutil.rmtree(config.dir)
    node = cluster.nodes[0]
    for each, kind, path in [
        *((member, "ledger-member", path) for member, path in zip(cluster.ledger, configs, strict=True)),
        (node, "node", Path(node.dir, "node.toml")),
    ]:
        words = [sys.executable, "-m", "exactmerge", kind, "--config", str(path)]
        processes.start(words, Path(each.log), Path(cluster.dir, f"run/{each.name}.pid"))
    eventually(lambda: accepts_connections(cluster.url))
    eventually(lambda: re.search("ledger0 waits: .* ledger2 .* cluster confirm-empty", command(cluster, "status")))
    assert start_cluster(dir=cluster.dir).url == cluster.url  # `up` gives the word, since its seats never move.
