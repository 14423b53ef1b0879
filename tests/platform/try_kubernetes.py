"""`make test-kubernetes`: the chart on a real control plane on loopback. Its machines are only records."""

import contextlib
import json
import os
import secrets
import subprocess
from collections import Counter

import pytest

from exactmerge.deploy.certificates import Authority
from tests.ops.common.manual import block
from tests.ops.tools import ROOT, until
from tests.platform.chart import ZONE, run

# Most of the room is in one zone, so a scheduler that was free to choose would crowd it.
MACHINES = [("north", 256)] * 6 + [("east", 6), ("west", 6)] * 2


@pytest.fixture
def shell(own_network, tmp_path):
    Authority.create(tmp_path).issue(tls := tmp_path / "tls", ["127.0.0.1"])
    (tmp_path / "tokens").write_text(f"{(token := secrets.token_hex(16))},tester,1,system:masters\n")
    (tmp_path / "deploy-examples").symlink_to(ROOT / "deploy-examples")
    path = f"{ROOT}/build/kubernetes/bin:{ROOT}/build/tools/bin:{os.environ['PATH']}"
    options = {"cwd": tmp_path, "env": {"PATH": path, "HOME": tmp_path, "KUBECONFIG": tmp_path / "config"}}

    def shell(script, input=""):
        return run("bash", "-eo", "pipefail", "-c", script, input=input, **options)

    def start(command):
        with open(tmp_path / f"{command.split()[0]}.log", "w") as log:
            running.enter_context(process := subprocess.Popen(command.split(), stdout=log, stderr=log, **options))
        running.callback(process.kill)

    shell(f"""
        openssl genrsa -out accounts.pem 2048
        kubectl config set-cluster here --server=https://127.0.0.1:6443 --certificate-authority={tls}/ca.pem
        kubectl config set-credentials tester --token={token}
        kubectl config set-context here --cluster=here --user=tester
        kubectl config use-context here
    """)
    with contextlib.ExitStack() as running:
        start("etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379")
        start(f"""
            kube-apiserver --etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --advertise-address=127.0.0.1
            --endpoint-reconciler-type=none --service-cluster-ip-range=10.8.0.0/24 --token-auth-file=tokens
            --authorization-mode=RBAC --tls-cert-file={tls}/certificate.pem --tls-private-key-file={tls}/key.pem
            --service-account-issuer=https://127.0.0.1:6443 --service-account-key-file=accounts.pem
            --service-account-signing-key-file=accounts.pem --disable-admission-plugins=TaintNodesByCondition
            --feature-gates=PodTopologyLabelsAdmission=true
        """)
        until(lambda: shell("kubectl get --raw /readyz || true") == "ok", "the API server")
        alone = "--kubeconfig=config --leader-elect=false --secure-port=0"
        start(f"kube-scheduler {alone}")
        controllers = "statefulset,disruption,serviceaccount,persistentvolume-binder"
        start(f"kube-controller-manager {alone} --controllers={controllers} --flex-volume-plugin-dir=plugins")
        yield shell


def records():
    for number, (zone, cores) in enumerate(MACHINES):
        name, room = f"machine{number}", {"cpu": cores, "memory": f"{4 * cores}Gi", "pods": 100}
        labels = {ZONE: zone, "kubernetes.io/hostname": name}
        yield {"kind": "Node", "metadata": {"name": name, "labels": labels}, "status": {"capacity": room}}
        volume = {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}
        yield {"kind": "PersistentVolume", "metadata": {"name": name}, "spec": volume}


def test_pods_are_admitted_spread_over_zones_and_evicted_one_at_a_time(shell):
    def items(what):
        return json.loads(shell(f"kubectl get {what} -o json"))["items"]

    def zones(part, count):
        def placed():
            found = items(f"pods -l app.kubernetes.io/component={part} --field-selector spec.nodeName!=")
            return len(found) == count and found

        return Counter(pod["metadata"]["labels"][ZONE] for pod in until(placed, f"{count} pods of the {part}"))

    def evict(pod):
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}}
        shell(f"kubectl create --raw /api/v1/namespaces/default/pods/{pod}/eviction -f -", json.dumps(eviction))

    shell("kubectl create -f -", "\n".join(json.dumps({"apiVersion": "v1"} | record) for record in records()))
    shell("kubectl label namespace default pod-security.kubernetes.io/enforce=restricted")
    assert "cluster found" in shell(block("docs/kubernetes.md", "cluster init") + block("docs/kubernetes.md", "tar -C"))
    assert zones("ledger", 3) == zones("node", 3) == {"north": 1, "east": 1, "west": 1}
    shell("helm upgrade merge deploy-examples/chart --reuse-values --set node.replicas=6")
    assert zones("node", 6) == {"north": 2, "east": 2, "west": 2}
    names = {f"{pod['spec']['hostname']}.{pod['spec']['subdomain']}" for pod in items("pods")}
    assert names > set(shell("ls cluster/hosts").split())

    ready = json.dumps({"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}})
    shell(f"kubectl patch $(kubectl get pods -o name) --subresource=status -p '{ready}'")
    until(lambda: [each["status"]["disruptionsAllowed"] for each in items("pdb")] == [1, 1], "the budgets")
    for part in ("ledger", "node"):
        evict(f"merge-{part}-0")
        with pytest.raises(AssertionError, match="disruption budget"):
            evict(f"merge-{part}-1")
    shell("helm uninstall merge")
    assert [claim["metadata"].get("ownerReferences") for claim in items("pvc")] == [None] * 9
