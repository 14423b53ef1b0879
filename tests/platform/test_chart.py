"""What needs no container. The files named try_*.py have make targets of their own."""

import contextlib
import os
import subprocess
import sys
import tomllib
from types import SimpleNamespace

import pytest
import yaml

from exactmerge.deploy import bundle
from exactmerge.deploy.ports import accepts_connections, ports_in_a_row, take_ports
from exactmerge.server.node.config import load_config
from tests.client.federation import Federation
from tests.ops.tools import ROOT, request, until
from tests.platform.chart import CHART, helm, objects, pods, run, write_secret

EXACTMERGE = (sys.executable, "-m", "exactmerge")


def test_the_chart_is_well_formed_and_runs_nothing_but_its_two_sets_of_pods():
    helm("lint", "--strict")
    assert sorted(each["kind"] for each in objects()) == sorted(["PodDisruptionBudget", "Service", "StatefulSet"] * 2)
    release = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert yaml.safe_load((CHART / "Chart.yaml").read_text())["appVersion"] == release


def test_the_pods_settings_and_commands_wait_to_be_founded_and_then_run_a_round(tmp_path):
    members, nodes = (every := pods())[:3], every[3:]
    ports = [ports_in_a_row() for _ in members]

    def hosts(pods, ports):
        return [f"127.0.0.1:{port},name={pod.host}" for pod, port in zip(pods, ports, strict=True)]

    def in_pod(pod, words):
        places = {"/etc/exactmerge": tmp_path / pod.name, "/run/hosts": tmp_path / "hosts"}
        assert places.keys() == {mount["mountPath"] for mount in pod.first["volumeMounts"]}
        for mounted, place in places.items():
            words = [word.replace(mounted, str(place)) for word in words]
        return words

    def prepare(pod, zone=""):
        (tmp_path / pod.name).mkdir(exist_ok=True)
        run(*in_pod(pod, pod.first["command"]), env=os.environ | pod.environment(pod.first, zone))

    def probed(kind):
        with contextlib.suppress(OSError):
            path = nodes[0].main[kind]["httpGet"]["path"]
            return {request(url, "GET", path, ca=written.ca).status for url in written.urls}

    written = bundle.init(tmp_path / "cluster", hosts(nodes, take_ports(3)), hosts(members, [row[0] for row in ports]))
    own = tmp_path / "cluster/hosts" / nodes[1].host / "node.toml"
    own.write_text("threads = 2\n" + own.read_text())
    write_secret(tmp_path)
    with pytest.raises(AssertionError, match="The Secret has no folder merge-node-3"):
        prepare(nodes[0]._replace(name="merge-node-3"))
    for pod in every:
        prepare(pod, "north")
    prepare(nodes[0])  # An init container may run again.
    configs = [load_config(tmp_path / pod.name / "node.toml") for pod in nodes[:2]]
    assert [(config.zone, config.threads) for config in configs] == [("127.0.0.1", 4), ("north", 2)]

    with contextlib.ExitStack() as running:
        for pod in every:
            process = subprocess.Popen([*EXACTMERGE, *in_pod(pod, pod.main["args"])])
            running.enter_context(process)
            running.callback(process.terminate)
        until(lambda: probed("livenessProbe") == {200}, "the nodes", 240)
        until(lambda: all(accepts_connections(f"https://127.0.0.1:{row[2]}") for row in ports), "the members", 240)
        until(lambda: probed("readinessProbe") == {503}, "the nodes to say that they are not ready")
        assert "is founded" in run(*EXACTMERGE, "cluster", "found", "--config", tmp_path / "merge-ledger-0/ledger.toml")
        until(lambda: probed("readinessProbe") == {200}, "a quorum", 240)
        token = (tmp_path / "cluster/admin-token").read_text().strip()
        reached = [SimpleNamespace(url=url) for url in written.urls]
        federation = Federation(SimpleNamespace(nodes=reached, admin_token=token, ca=written.ca), tmp_path)
        federation.advance()
        assert federation.admin.latest(federation.model).version == 1

        for pod, vouching in ((members[2], "stopped.\n"), (members[1], "merge-ledger-0.merge-pods will vouch")):
            hook = in_pod(pod, pod.main["lifecycle"]["preStop"]["exec"]["command"])
            assert hook[0] == "exactmerge" and vouching in run(*EXACTMERGE, *hook[1:]) + "\n"
