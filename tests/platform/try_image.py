"""`make test-image`: the chart's pods under runc, each with a network of its own. This stands in for a kubelet."""

import contextlib
import json
import os
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from exactmerge.client.admin.audit import audit
from exactmerge.deploy.ports import is_listening
from tests.client.federation import Federation
from tests.client.roles import auditor
from tests.ops.common.manual import block
from tests.ops.tools import ROOT, request, until
from tests.platform.chart import pods, run, write_secret

IMAGE = ROOT / "build/image"


class Machine:
    def __init__(self, folder):
        self.folder, self.pods, self.running = folder, pods(), {}
        self.runc, self.ca = ("runc", "--root", folder / "runc"), str(folder / "cluster/ca.pem")

    def connect(self):
        script = ["mount -t tmpfs tmpfs /run", "ip link add pods up type bridge", "ip address add 10.7.0.1/24 dev pods"]
        names = ["127.0.0.1 localhost"]
        for number, pod in enumerate(self.pods, 2):
            names.append(f"10.7.0.{number} {pod.host}")
            script += [
                f"ip netns add {pod.name}",
                f"ip link add pod{number} up master pods type veth peer name eth0 netns {pod.name}",
                f"ip -n {pod.name} address add 10.7.0.{number}/24 dev eth0",
                *(f"ip -n {pod.name} link set {link} up" for link in ("lo", "eth0")),
            ]
        (self.folder / "names").write_text("\n".join(names) + "\n")
        run("sh", "-ec", "\n".join([*script, f"mount --bind {self.folder}/names /etc/hosts"]))

    def _id(self, pod):
        return f"{pod.name}-{os.getpid()}"

    def _command(self, pod, container):
        (bundle := self.folder / pod.name).mkdir(exist_ok=True)
        (file := bundle / "config.json").unlink(missing_ok=True)
        run("runc", "spec", cwd=bundle)
        spec, image = json.loads(file.read_text()), json.loads((IMAGE / "image.json").read_text())["OCIv1"]["config"]
        user, group = (pod.spec["securityContext"][key] for key in ("runAsUser", "runAsGroup"))
        assert image["User"] == f"{user}:{group}"
        spec["root"] = {
            "path": str((IMAGE / "root").resolve()),
            "readonly": container["securityContext"]["readOnlyRootFilesystem"],
        }
        spec["process"] |= {
            "terminal": False,
            "user": {"uid": user, "gid": group},
            "args": container.get("command", image["Entrypoint"]) + container.get("args", []),
            "env": image["Env"] + [f"{name}={value}" for name, value in pod.environment(container).items()],
            "capabilities": {},
            "rlimits": [],
        }
        (network,) = (each for each in spec["linux"]["namespaces"] if each["type"] == "network")
        network["path"] = f"/run/netns/{pod.name}"
        spec["mounts"].append({"destination": "/etc/hosts", "source": "/etc/hosts", "options": ["bind", "ro"]})
        for mount in container["volumeMounts"]:
            (volume := (self.folder if mount["name"] == "hosts" else bundle) / mount["name"]).mkdir(exist_ok=True)
            os.chown(volume, 0, pod.spec["securityContext"]["fsGroup"])
            volume.chmod(0o2770)
            options = ["bind", "ro" if mount.get("readOnly") else "rw"]
            spec["mounts"].append({"destination": mount["mountPath"], "source": str(volume), "options": options})
        file.write_text(json.dumps(spec))
        return (*self.runc, "run", "--bundle", bundle, self._id(pod))

    def start(self, pod):
        run(*self._command(pod, pod.first), input="")
        with open(self.folder / f"{pod.name}.log", "a") as log:
            command = self._command(pod, pod.main)
            self.running[pod.name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def delete(self, pod):
        """With its volumes. Returns its exit status."""
        with self.running.pop(pod.name) as process:
            process.terminate()
        shutil.rmtree(self.folder / pod.name)
        return process.returncode

    def execute(self, pod, *command):
        return subprocess.run([*self.runc, "exec", self._id(pod), *command], input="", capture_output=True, text=True)

    def passes(self, pod, kind):
        assert self.running[pod.name].poll() is None, (self.folder / f"{pod.name}.log").read_text()
        probe, ports = pod.main[kind], {each["name"]: each["containerPort"] for each in pod.main["ports"]}
        if "exec" in probe:
            return self.execute(pod, *probe["exec"]["command"]).returncode == 0
        if "tcpSocket" in probe:
            return is_listening(pod.host, ports[probe["tcpSocket"]["port"]])
        with contextlib.suppress(OSError):
            get = probe["httpGet"]
            return request(f"https://{pod.host}:{ports[get['port']]}", "GET", get["path"], ca=self.ca).status == 200

    def wait(self, kind):
        until(lambda: all(self.passes(pod, kind) for pod in self.pods), kind)


@pytest.fixture
def machine(own_network, tmp_path):
    run("bash", "-ec", block("docs/kubernetes.md", "cluster init"), cwd=tmp_path)
    write_secret(tmp_path)
    (machine := Machine(tmp_path)).connect()
    yield machine
    for process in machine.running.values():
        with process:
            process.terminate()


def test_the_image_runs_rounds_and_never_founds_a_ledger_by_itself(machine, tmp_path):
    member, other, _, *nodes = machine.pods
    for pod in machine.pods:
        machine.start(pod)
    machine.wait("livenessProbe")
    assert "etcd Version: 3.5." in machine.execute(member, "etcd", "--version").stdout
    founding = block("docs/kubernetes.md", "kubectl exec").partition(" -- ")[2].split()
    assert "is founded" in machine.execute(member, *founding).stdout
    machine.wait("readinessProbe")
    reached = [SimpleNamespace(url=f"https://{pod.host}:7420") for pod in nodes]
    token = (tmp_path / "cluster/admin-token").read_text().strip()
    federation = Federation(SimpleNamespace(nodes=reached, admin_token=token, ca=machine.ca), tmp_path)
    federation.advance()

    for pod in (member, other, nodes[0]):
        assert machine.delete(pod) == 0
        federation.advance()
        machine.start(pod)
        machine.wait("readinessProbe")
    assert "a ledger already" in machine.execute(member, *founding).stdout
    assert federation.admin.latest(federation.model).version == 4
    assert audit(auditor(federation.admin), federation.model).verdict == "passed"

    assert {machine.delete(pod) for pod in machine.pods} == {0}
    for pod in machine.pods:
        machine.start(pod)
    machine.wait("livenessProbe")
    assert not any(machine.passes(pod, "readinessProbe") for pod in machine.pods)
    assert not list(tmp_path.glob("*/data/**/*.wal"))
    assert not [log for log in tmp_path.glob("*.log") if "Traceback" in log.read_text()]
