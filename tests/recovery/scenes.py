"""Real clusters whose ledgers are lost, rolled back and recovered with the real command."""

import json
import re
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

from exactmerge import Admin, Refused, Site
from exactmerge.deploy import bundle
from exactmerge.deploy.local import down
from exactmerge.deploy.member.founding import found_first
from exactmerge.deploy.ports import ports_in_a_row, take_ports
from exactmerge.formats.people import NO_CHANGES
from exactmerge.rounds.review.returning import ACCEPTED
from exactmerge.server.files import Files
from exactmerge.server.node.config import load_config
from exactmerge.server.store.witness.folder import CURRENT, Folder
from tests.client.federation import Federation, contents
from tests.drivers import programs
from tests.drivers.programs import Program
from tests.ops.tools import request, until

EXACTMERGE = [sys.executable, "-m", "exactmerge"]
KILLED_AT = """
import os, sys
from exactmerge import failpoints
from exactmerge.cli.main import main
step = sys.argv.pop(1)
failpoints.hooks.append(lambda reached: reached == step and os._exit(9))
main()
"""


def recovering(*arguments, killed_at=None):
    program = [sys.executable, "-c", KILLED_AT, killed_at] if killed_at else EXACTMERGE
    return subprocess.Popen([*program, "recover", "--json", *arguments], stdout=subprocess.PIPE, text=True)


def recover(*arguments, code=0, killed_at=None):
    """Returns its JSON."""
    with recovering(*arguments, killed_at=killed_at) as command:
        output = command.communicate()[0]
    assert command.returncode == (9 if killed_at else code), output
    return json.loads(output or "{}")


@contextmanager
def running(node):
    node.start()
    try:
        yield
    finally:
        node.kill()


def noted(data):
    """The view in the note that a node has saved."""
    note = Folder(Files(), Path(data)).note(CURRENT)
    return note and note.view()


def readiness(url, ca=None):
    with suppress(OSError):
        return request(url, "GET", "/ready", ca=ca).body.decode()
    return ""


class Scene(Federation):
    def recover(self, *arguments, **options):
        found = recover("--dir", self.cluster.dir, *arguments, **options)
        self.admin = Admin(self.urls, self.cluster.admin_token, ca=self.cluster.ca)  # It may have seen later versions.
        return found

    def candidates(self, *arguments):
        return {each["name"]: each for each in self.recover("--list", *arguments)["candidates"]}

    def candidate(self, version, uploads=0, kind=""):
        """The name of one at which the model stands so."""
        state = {"version": version, "uploads": uploads}
        found = self.candidates().items()
        return next(name for name, each in found if each["models"].get(self.model) == state and name.startswith(kind))

    def furthest(self):
        return next(name for name, each in self.candidates().items() if each["is_furthest"])

    def push(self, name):
        site = self.site(name)
        return site.push(self.train(site.pull(rank=4)), examples=1)

    def unlock(self):
        self.admin.confirm_sites(self.model)
        if (status := self.admin.model_status(self.model)).returned and status.open:
            told = re.search(r"--round (?:(\d+)|(all))", status.waiting_for)  # No later round may then be held.
            self.admin.approve(self.model, told and (told[2] or int(told[1])), accept_exposure=True)
        shutil.rmtree(self.folder / "other", ignore_errors=True)  # `advance` then begins in a new folder.

    def state(self):
        """All that a lossless recovery must keep. The export reads every file of the newest version."""
        latest, status = self.admin.latest(self.model), self.admin.model_status(self.model)
        log = [line for line in self.admin.log() if line.action not in ("recover", "confirm_sites", *NO_CHANGES)]
        log = [line for line in log if not line.detail.endswith(ACCEPTED)]
        return (
            latest.manifest,
            latest.kept,
            (status.accepted, status.lost),
            contents(self.export())["model.safetensors"],
            log,
        )

    def works(self, token):
        try:
            return bool(Site(self.urls, token, self.folder / "anyone", ca=self.cluster.ca).whoami())
        except Refused as refusal:
            assert refusal.code == "unauthorized"
            return False

    def wait_for(self, words, urls=None):
        for url in urls or self.urls:
            until(lambda url=url: words in readiness(url, self.cluster.ca), f"{url} to say {words}")


class OneMachine(Scene):
    @property
    def ledger(self):
        return Path(self.cluster.dir, "ledger/ledger.db")

    def data(self, node=0):
        return Path(self.cluster.nodes[node].dir, "data")

    def wait_until_noted(self, node, condition):
        """`condition` is given the model, as the note that the node has saved has it."""

        def holds():
            return (view := noted(self.data(node))) and (model := view.models.get(self.model)) and condition(model)

        until(holds, f"the note of node {node}")

    def blobs(self, round):
        return {path.name for path in Path(self.cluster.dir).glob(f"node*/data/blobs/*.{round}.*")}

    def copy_ledger(self, name="copy.db"):
        copy_database(self.ledger, self.folder / name)
        return self.folder / name

    def roll_back(self, copy):
        down(self.cluster.dir)
        for ending in ("", "-wal", "-shm"):
            Path(f"{self.ledger}{ending}").unlink(missing_ok=True)
        shutil.copy(copy, self.ledger)

    def choose_copy(self, copy):
        return self.recover("--copy", copy, "--from", f"copy:{copy.name}")

    def node(self, number, *code):
        """Not yet started, and apart from `up`. Any code, with its arguments, stands in for the command."""
        program = [sys.executable, "-c", *code] if code else EXACTMERGE
        config = Path(self.cluster.nodes[number].dir, "node.toml")
        return Program([*program, "node", "--config", config], self.folder / f"node{number}.log")


def copy_database(source, target):
    with closing(sqlite3.connect(source, timeout=60)) as reading, closing(sqlite3.connect(target, timeout=60)) as to:
        reading.backup(to)


class SeveralHosts(Scene):
    """From `cluster init`, with TLS. The hosts a, b and c run nodes, and ma, mb and mc members."""

    def __init__(self, folder, members=("ma", "mb", "mc")):
        self.folder, self.programs, self._members = folder, {}, members

    def __enter__(self):
        dir = self.folder / "cluster"
        nodes = [f"localhost:{port},name={name}" for name, port in zip("abc", take_ports(3), strict=True)]
        written = bundle.init(dir, [f"{node},listen=127.0.0.1" for node in nodes], self.seats(*self._members))
        token, urls = (dir / "admin-token").read_text().strip(), [SimpleNamespace(url=url) for url in written.urls]
        self.cluster = SimpleNamespace(dir=dir, nodes=urls, admin_token=token, ca=written.ca)
        try:
            self.start(*self._members, *"abc")
            found_first(self.home("ma") / "ledger.toml")
            self.wait_for('"ready"', written.urls)
            super().__init__(self.cluster, self.folder, keep_versions=2, keep_uploads=0)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        programs.kill(list(self.programs.values()))

    def seats(self, *names):
        return [f"localhost:{ports_in_a_row()[0]},name={name},listen=127.0.0.1" for name in names]

    def home(self, name):
        return self.folder / "hosts" / name

    def url(self, name):
        return load_config(self.home(name) / "node.toml").url

    def install(self, *names):
        for name in names:
            shutil.copytree(self.cluster.dir / "hosts" / name, self.home(name), dirs_exist_ok=True)

    def start(self, *names, program=EXACTMERGE):
        self.install(*names)
        for name in names:
            command, file = ("ledger-member", "ledger.toml") if name.startswith("m") else ("node", "node.toml")
            arguments = [*program, command, "--config", self.home(name) / file]
            self.programs[name] = Program(arguments, self.folder / f"{name}.log")
            self.programs[name].start()

    def kill(self, *names):
        programs.kill([self.programs.pop(name) for name in names])

    def lose(self, *names):
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.home(name) / "data")

    def wait_until_reachable(self, but=0):
        until(lambda: len(self.recover("--list")["unreachable"]) == but, "the hosts to answer")
