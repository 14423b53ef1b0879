"""The chart's pods, as a kubelet would be given them."""

import os
import subprocess
from typing import NamedTuple

import yaml

from tests.ops.tools import ROOT, tool

CHART = ROOT / "deploy-examples/chart"
ZONE = "topology.kubernetes.io/zone"


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def helm(*arguments):
    return run(tool("helm"), *arguments, CHART, "--set=image=localhost/exactmerge", env={"KUBECONFIG": os.devnull})


class Pod(NamedTuple):
    name: str
    host: str
    spec: dict

    @property
    def first(self):
        (container,) = self.spec["initContainers"]
        return container

    @property
    def main(self):
        (container,) = self.spec["containers"]
        return container

    def environment(self, container, zone=""):
        fields, found = {"metadata.name": self.name, f"metadata.labels['{ZONE}']": zone}, {}
        for each in container.get("env", ()):
            value = each["value"] if "value" in each else fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            for name, earlier in found.items():
                value = value.replace(f"$({name})", earlier)
            found[each["name"]] = value
        return found


def objects():
    return list(yaml.safe_load_all(helm("template", "merge")))


def pods():
    """The ledger's, and then the nodes'."""
    return [
        Pod(name, f"{name}.{each['spec']['serviceName']}", each["spec"]["template"]["spec"])
        for each in objects()
        if each["kind"] == "StatefulSet"
        for name in (f"{each['metadata']['name']}-{number}" for number in range(each["spec"]["replicas"]))
    ]


def write_secret(folder):
    (folder / "hosts").mkdir()
    run("tar", "-C", folder / "cluster/hosts", "-czf", folder / "hosts/hosts.tar.gz", ".")
