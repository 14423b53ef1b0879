"""Cuts the power of a site, in its pushes and pulls, and has the cluster lose every copy of what it sent."""

import subprocess
import time

import numpy as np

from exactmerge import Admin, Site
from tests.drivers.disks import Disk
from tests.independent import oracle, tensors
from tests.independent.hosts import EXACTMERGE, build, cut_power
from tests.independent.storm import wait_until_ready

MODEL, RANK, EXAMPLES = "notes", 64, 5000
SHARES = (0.3, 0.5, 0.7, 0.8, 0.9, 0.97)  # of the time that the command takes when it is left alone


class Clinic:
    """The only site of a model, with its workspace on a disk that can lose power."""

    def __init__(self, folder, urls, token, ca):
        self.folder, self.urls, self.ca, self.rng = folder, urls, ca, np.random.default_rng(0)
        self.admin = Admin(urls, token, ca=ca, progress=False)
        self.exact = [oracle.first(tensors.make_base(folder / "base", self.rng, modules=tensors.LARGE))]
        self.admin.create_model(MODEL, base=folder / "base", targets=list(tensors.SHAPES))
        self.token = self.admin.add_site(MODEL, "clinic")
        self.disk = Disk(folder / "images" / "clinic", folder / "clinic")
        self.disk.attach()
        self.work, self.failed = self.disk.mount / "work", False
        self.pull = ["pull", "--rank", RANK, "--out", self.work]
        self.push = ["push", folder / "trained", "--from", self.work, "--examples", EXAMPLES]

    def verdict(self, text, held):
        self.failed |= not held
        print(f"{'held' if held else 'BROKEN':8}Site: {text}", flush=True)

    def start(self, words):
        words = [*words, "--url", ",".join(self.urls), "--token", self.token, "--ca", self.ca]
        with open(self.folder / "site.log", "ab") as log:
            return subprocess.Popen([*EXACTMERGE, *map(str, words)], stdout=log, stderr=log)

    def run(self, words):
        began = time.monotonic()
        if self.start(words).wait():
            raise RuntimeError(f"{words[0]} failed; see site.log")
        return time.monotonic() - began

    def cut_after(self, seconds, words):
        """Returns whether the command was still running."""
        process = self.start(words)
        time.sleep(seconds)
        running = process.poll() is None
        self.disk.cut()
        process.kill()
        process.wait()
        self.reboot()
        return running

    def reboot(self):
        self.disk.detach()
        self.disk.attach()

    def holds(self, *versions):
        base, adapter = tensors.read(self.work / "base/model.safetensors"), tensors.read_adapter(self.work / "adapter")
        return any(oracle.start_error(version, base, adapter) <= 1 for version in versions)

    def train(self):
        """Returns the version that this training must give."""
        start = tensors.read_adapter(self.work / "adapter")
        adapter = tensors.train(start, self.rng)
        tensors.write_adapter(self.folder / "trained", adapter)
        return oracle.advance(self.exact[-1], [{"start": start, "adapter": adapter, "examples": EXAMPLES}])

    def export(self):
        self.admin.export(MODEL, self.folder / "merged", version=len(self.exact), dtype="float64")
        return tensors.read(self.folder / "merged" / "model.safetensors")

    def publishes(self, expected):
        self.admin.close_round(MODEL, round=len(self.exact), wait=True, timeout=90)
        error = oracle.export_error(expected, self.export())
        self.exact.append(expected)
        return error <= oracle.TOLERANCE


def cut_commands(clinic):
    clinic.run(clinic.pull)
    expected = clinic.train()
    push_s = clinic.run(clinic.push)
    clinic.verdict("a round without a cut is exact", clinic.publishes(expected))
    pull_s = clinic.run(clinic.pull)
    for share in SHARES:
        expected = clinic.train()
        met = clinic.cut_after(share * push_s, clinic.push)
        clinic.run(clinic.push)
        clinic.verdict(
            f"a push counts once after a power cut {'in' if met else 'after'} it", clinic.publishes(expected)
        )
        met = clinic.cut_after(share * pull_s, clinic.pull)
        whole = clinic.holds(*clinic.exact[-2:] if met else clinic.exact[-1:])
        clinic.run(clinic.pull)
        whole &= clinic.holds(clinic.exact[-1])
        clinic.verdict(f"a power cut {'in' if met else 'after'} a pull leaves one whole version", whole)


def lose_every_copy(clinic, hosts, tolerance):
    clinic.admin.set_policy(MODEL, upload_tolerance=tolerance)
    clinic.train()
    with Site(clinic.urls, clinic.token, folder=clinic.work, ca=clinic.ca, progress=False) as site:
        receipt = site.push(clinic.folder / "trained", examples=EXAMPLES)
        clinic.disk.cut()
    cut_power(hosts)
    clinic.reboot()
    copies = []
    for host in hosts:
        host.disk.attach()
        copies += [path.unlink() for path in (host.disk.mount / "node" / "blobs").glob(f"*.{receipt.upload}")]
        host.disk.detach()
        host.boot()
    wait_until_ready(clinic.urls, clinic.ca)
    clinic.admin.close_round(MODEL, round=receipt.round)
    sent = not clinic.start([*clinic.pull, "--wait", "--timeout", 60]).wait()
    text = f"after a power cut at its receipt, it sends an upload of tolerance {tolerance} again"
    clinic.verdict(f"{text}, whose {len(copies)} copies were lost", sent and len(copies) >= 2)
    if sent:
        (row,) = clinic.admin.round_report(MODEL, round=receipt.round).sites
        clinic.exact.append(oracle.first(clinic.export()))
        clinic.verdict(
            "that upload counts, and the site holds its version", not row.excluded and clinic.holds(clinic.exact[-1])
        )
    return sent


def outbox(folder):
    hosts, cluster = build(folder, "abc")
    for host in hosts:
        host.boot()
    hosts[0].found()
    urls, ca = [host.url for host in hosts], str(cluster / "ca.pem")
    wait_until_ready(urls, ca)
    clinic = Clinic(folder, urls, (cluster / "admin-token").read_text().strip(), ca)
    cut_commands(clinic)
    if lose_every_copy(clinic, hosts, 0):
        lose_every_copy(clinic, hosts, 0.1)
    return int(clinic.failed)
