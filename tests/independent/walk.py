"""Follows the deployment and operating pages on three hosts behind haproxy, with the commands that they give."""

import json
import os
import subprocess
from pathlib import Path

import numpy as np

from tests.drivers.programs import run, wait_until
from tests.independent import oracle, tensors
from tests.independent.evidence import RECOVERY_S
from tests.independent.hosts import EXACTMERGE, PUBLIC_NAME, build, cut_power
from tests.independent.storm import wait_until_ready

URL = f"https://{PUBLIC_NAME}"
RANKS = {"clinic-1": 4, "clinic-2": 16, "clinic-3": 0}


class Operator:
    def __init__(self, folder, cluster):
        self.folder, self.rng = folder, np.random.default_rng(0)
        self.tokens = {"admin": (cluster / "admin-token").read_text().strip()}
        self.environment = {**os.environ, "EXACTMERGE_URL": URL, "EXACTMERGE_CA": str(cluster / "ca.pem")}
        self.exact = [oracle.first(tensors.make_base(folder / "llama", self.rng))]
        self.uploads, self.failed = [], False

    def type(self, command, who="admin"):
        environment = {**self.environment, "EXACTMERGE_TOKEN": self.tokens[who]}
        output = run(*EXACTMERGE, *command.split(), env=environment, cwd=self.folder)
        with open(self.folder / "transcript.txt", "a") as transcript:
            transcript.write(f"$ exactmerge {command}\n{output}")
        return output

    def take_part(self, site):
        self.type(f"pull --rank {RANKS[site]} --out {site}/", site)
        start = tensors.read_adapter(self.folder / site / "adapter") if RANKS[site] else None
        base = tensors.read(self.folder / site / "base" / "model.safetensors")
        if not oracle.start_error(self.exact[-1], base, start) <= 1:
            self.verdict(f"{site} pulls version {len(self.exact) - 1}", False)
        upload = {"start": start, "adapter": tensors.train(start, self.rng), "examples": 5000 + RANKS[site]}
        tensors.write_adapter(self.folder / "trained", upload["adapter"])
        self.type(f"push trained/ --from {site}/ --examples {upload['examples']}", site)
        self.uploads.append(upload)

    def close(self, text):
        self.type("round close notes --wait")
        self.exact.append(oracle.advance(self.exact[-1], self.uploads))
        self.uploads = []
        self.verdict(text, oracle.export_error(self.exact[-1], self.export()) <= oracle.TOLERANCE)

    def round(self, text):
        for site in RANKS:
            self.take_part(site)
        self.close(text)

    def export(self, version=None):
        self.type("export notes --out merged/ --dtype float64" + (f" --version {version}" if version else ""))
        return tensors.read(self.folder / "merged" / "model.safetensors")

    def hashes(self):
        return [version["manifest"] for version in json.loads(self.type("status --json"))["models"][0]["versions"]]

    def wait_for_repair(self):
        """The promises are for one lost disk at a time, and a host's disk holds its ledger member's data too."""

        def is_whole():
            status = json.loads(self.type("status --json"))
            are_voting = all(member["state"] == "voting" for member in status["ledger_members"])
            return are_voting and not status["blobs_short_of_copies"]

        if not wait_until(is_whole, 150, interval_s=1):
            raise RuntimeError("a member does not vote, or blobs stay short of copies")

    def survey(self, unreachable):
        def look():
            return json.loads(self.type("recover --dir cluster/ --list --json"))

        wait_until(lambda: len(look()["unreachable"]) == unreachable, RECOVERY_S)
        return look()

    def verdict(self, text, held):
        self.failed |= not held
        print(f"{'held' if held else 'BROKEN':8}Operator: {text}", flush=True)


def same(one, other):
    return one.keys() == other.keys() and all(one[key].tobytes() == other[key].tobytes() for key in one)


def walk(folder):
    (*hosts, spare), cluster = build(folder, "abc", spare="d")
    ca = str(cluster / "ca.pem")
    for host in hosts:
        host.boot()
    hosts[0].found()
    example = Path(__file__).parents[2] / "deploy-examples" / "haproxy.cfg"
    (folder / "haproxy.cfg").write_text(example.read_text().replace("/etc/exactmerge/ca.pem", ca))
    with open(folder / "haproxy.log", "wb") as log:
        subprocess.Popen(["haproxy", "-f", folder / "haproxy.cfg"], stdout=log, stderr=log)
    wait_until_ready([*(host.url for host in hosts), URL], ca)

    operator = Operator(folder, cluster)
    operator.type("status")
    operator.type("model create notes --base llama/ --round-every 20m --min-sites 3 --accept-exposure")
    for site in RANKS:
        operator.tokens[site] = operator.type(f"site add notes {site}").strip()
    operator.type("check", "clinic-1")
    operator.round("three TLS hosts behind one URL run an exact round")

    operator.take_part("clinic-1")
    cut_power(hosts[1:2])
    operator.take_part("clinic-2")
    operator.take_part("clinic-3")
    operator.close("a round goes on while a host is dead")
    operator.type("status")
    hosts[1].disk.erase()
    hosts[1].install(cluster)
    hosts[1].boot()
    wait_until_ready([hosts[1].url], ca)
    operator.wait_for_repair()
    cut_power(hosts[:1])
    operator.round("its empty replacement catches up, and carries a round while another host is dead")
    hosts[0].boot()
    wait_until_ready([hosts[0].url], ca)
    operator.tokens["auditor"] = operator.type("admin add privacy-office --role auditor").strip()
    operator.type("audit notes", "auditor")

    operator.type("version list notes")
    operator.type("round rollback notes --to 1")
    operator.exact.append(operator.exact[1])
    operator.verdict("a rollback publishes version 1's weights as 4", same(operator.export(4), operator.export(1)))

    operator.take_part("clinic-1")
    hashes, weights = operator.hashes(), operator.export(3)
    operator.type("backup --out backup/", "auditor")
    operator.type("snapshot verify --from backup/")
    cut_power(hosts)
    for host in hosts:
        host.disk.erase()
        host.install(cluster)
        host.boot()
    hosts[0].found()
    wait_until_ready([*(host.url for host in hosts), URL], ca)
    operator.type("restore --from backup/")
    operator.type("site confirm notes")
    operator.type("round approve notes --accept-exposure --round all")
    restored = len(hashes) == 5 and operator.hashes() == hashes and same(operator.export(3), weights)
    operator.verdict("a restore on empty hosts gives the same hashes", restored)
    operator.take_part("clinic-2")
    operator.take_part("clinic-3")
    operator.close("the restored round goes on with its upload and the old tokens")
    replace_under_a_new_name(operator, hosts, spare, cluster)
    recover_the_ledger(operator, [hosts[0], hosts[2], spare], ca)
    return int(operator.failed)


def replace_under_a_new_name(operator, hosts, new, cluster):
    a, dead, c = hosts
    ca, hashes = str(cluster / "ca.pem"), operator.hashes()
    cut_power([dead])
    operator.type(f"cluster add --dir cluster/ {new.name},data={new.disk.mount} --replaces {dead.name}")
    new.install(cluster)
    new.boot()
    wait_until_ready([new.url], ca)
    has_a_vote = wait_until(lambda: "serving as voter" in (new.folder / "ledger.log").read_text(), RECOVERY_S)
    operator.verdict("the new host's member gets its vote, with no restart of the others", has_a_vote)
    operator.verdict("the ledger moves to its new members with no loss", operator.hashes() == hashes)
    wait_until_ready([a.url, c.url, new.url, URL], ca)
    operator.wait_for_repair()
    operator.type(f"nodes forget {dead.name}")
    cut_power([a])
    operator.round("a host replaced under a new name carries a round while another is dead")
    a.boot()
    wait_until_ready([a.url], ca)


def recover_the_ledger(operator, hosts, ca):
    hashes = operator.hashes()
    for host in hosts:
        host.kill()
    for host in hosts[:-1]:
        (host.disk.mount / "ledger").rename(host.disk.mount / "ledger-moved-away")
    for host in hosts:
        host.start_all()
    operator.survey(unreachable=0)
    operator.type("recover --dir cluster/")
    wait_until_ready([*(host.url for host in hosts), URL], ca)
    operator.verdict("the ledger is recovered from one member, with the same hashes", operator.hashes() == hashes)
    operator.type("site confirm notes")
    operator.type("round approve notes --accept-exposure --round all")
    operator.type("recover --dir cluster/ --prune")
    operator.round("the recovered cluster runs an exact round")
