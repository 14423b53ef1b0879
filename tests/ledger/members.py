"""Real etcd members under their supervisors, with no nodes, for tests that harm them."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import aclosing, asynccontextmanager, suppress

from msgspec.structs import replace

from exactmerge.deploy import processes
from exactmerge.deploy.certificates import Authority
from exactmerge.deploy.local_plan import member_text, revise
from exactmerge.deploy.member.config import load_member_config
from exactmerge.deploy.member.founding import Seats, found_first
from exactmerge.deploy.member.log import LogReader
from exactmerge.deploy.member.memory import note_path
from exactmerge.deploy.ports import ports_in_a_row
from exactmerge.durable import write_private
from exactmerge.errors import Unavailable
from exactmerge.rounds.state.ledger import Is, Put, Transaction
from exactmerge.server.ledger.etcd import EtcdLedger
from tests.drivers.programs import is_stopped

# Runs the command, and dies at the step that its first argument names.
CRASHING = """
import os, sys
from exactmerge import failpoints
from exactmerge.cli.main import main
step = sys.argv.pop(1)
failpoints.hooks.append(lambda reached: reached == step and os._exit(9))
main()
"""
# Runs the command with an etcd that takes no stall of the machine for the loss of a leader.
PATIENT = """
from exactmerge.cli.main import main
from exactmerge.deploy.member import running
usual = running.member_environment
running.member_environment = lambda *arguments: usual(*arguments) | {"ETCD_ELECTION_TIMEOUT": "50000"}
main()
"""


def pause(*programs):
    """A signal takes effect on each thread only once that thread runs."""
    for program in programs:
        program.suspend()
    eventually(lambda: all(map(is_stopped, programs)))


def read_log(data):
    return LogReader(data).read()


def files_in(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def eventually(condition, timeout_s=60):
    deadline_s = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s, f"{condition} is still false after {timeout_s} s"
        time.sleep(0.05)
    return result


class Members:
    def __init__(self, folder, tls=False, count=3, settings=""):
        self.folder = folder
        seats = {f"ledger{i}": ports_in_a_row() for i in range(count)}
        self.plan = replace(revise(folder, None, 1, "etcd", tls, {}), members=seats)
        self.names = list(self.plan.members)
        self.urls = [self.plan.url(client) for client, *_ in self.plan.members.values()]
        if tls:
            Authority.create(folder / "tls").issue(folder / "tls", ["127.0.0.1"])
        for i, name in enumerate(self.names):
            write_private(self.config_path(i), settings + member_text(self.plan, name))
        self.tls = self.config(0).tls

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.cut_power(*range(len(self.names)))
        for log in sorted(self.folder.glob("logs/*")):
            lines = [line for line in log.read_text(errors="replace").splitlines() if " variable" not in line]
            print(log, *lines[-30:], sep="\n")

    def config_path(self, i):
        return self.folder / self.names[i] / "ledger.toml"

    def config(self, i):
        return load_member_config(self.config_path(i))

    def data(self, i):
        return self.folder / self.names[i] / "data"

    def log(self, i):
        return self.folder / "logs" / f"{self.names[i]}.log"

    def supervisor(self, i):
        return processes.find(self._pid_files(i)[0])

    def etcd(self, i):
        return processes.find(self._pid_files(i)[1])

    def start(self, *which, program=("-m", "exactmerge"), options=()):
        for i in which:
            command = [sys.executable, *program, "ledger-member", "--config", str(self.config_path(i)), *options]
            processes.start(command, self.log(i), self._pid_files(i)[0])

    def found(self, count=None):
        """Start a new ledger on the first seats."""
        which = range(count or len(self.names))
        self.start(*which)
        found_first(self.config_path(0))
        self.wait(*which)

    def found_steadily(self):
        """Start a ledger of three, which keeps its leader until the test takes it away."""
        self.start(1, 2, program=("-c", PATIENT))
        self.start(0)
        found_first(self.config_path(0))
        self.wait(0, 1, 2)
        eventually(lambda: self.etcdctl(0, "move-leader", f"{self.voters(1)['ledger1']:x}") or self.leader())
        self.kill(0)
        self.log(0).write_text("")
        self.start(0, program=("-c", PATIENT))
        self.wait(0)

    def give_settings(self, seats, *which, settings=""):
        plan = replace(self.plan, members={self.names[i]: self.plan.members[self.names[i]] for i in seats})
        for i in which:
            self.config_path(i).write_text(settings + member_text(plan, self.names[i]))

    def ask(self, i, call, *arguments):
        """One of an operator's calls, made with this member's settings."""

        async def ask():
            async with aclosing(Seats(self.config(i))) as seats:
                return await getattr(seats, call)(*arguments)

        return asyncio.run(ask())

    def await_answers(self, *which):
        eventually(lambda: all(self.names[i] in self.ask(i, "survey").answered for i in which))

    def kill(self, *which):
        for process in filter(None, [find(i) for i in which for find in (self.supervisor, self.etcd)]):
            with suppress(ProcessLookupError):
                os.killpg(os.getpgid(process.pid), signal.SIGKILL)
        processes.stop([file for i in which for file in self._pid_files(i)])

    def cut_power(self, *which):
        """The machine's memory goes too, and with it all evidence that its disk is the same."""
        self.kill(*which)
        for i in which:
            note_path(self.config(i)).unlink(missing_ok=True)

    def etcdctl(self, i, *arguments):
        """The output of etcd's own client, or None if it fails."""
        command = ["etcdctl", f"--endpoints={self.urls[i]}", "--command-timeout=2s", "--dial-timeout=1s", *arguments]
        if self.tls:
            command += [f"--cacert={self.tls.ca}", f"--cert={self.tls.certificate}", f"--key={self.tls.key}"]
        done = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"ETCDCTL_API": "3"})
        return done.stdout if done.returncode == 0 else None

    def serves(self, i):
        return self.etcdctl(i, "get", "any") is not None

    def wait(self, *which):
        for i in which:
            eventually(lambda i=i: self.serves(i))

    def leader(self):
        return eventually(lambda: list(filter(self._leads, range(len(self.names)))))[0]

    def _leads(self, i):
        replies = json.loads(self.etcdctl(i, "endpoint", "status", "-w=json") or "[]")
        return any(reply["Status"].get("leader") == reply["Status"]["header"]["member_id"] for reply in replies)

    def voters(self, i):
        self.wait(i)  # etcd 3.4 lists them as far as this member has applied its log.
        members = json.loads(eventually(lambda: self.etcdctl(i, "member", "list", "-w=json")))["members"]
        voters = [member for member in members if not member.get("isLearner")]
        assert len(voters) <= len(self.names), voters  # By name, an old id and its successor would count as one.
        return {member.get("name"): member["ID"] for member in voters}

    def ledger(self, *which):
        """A client that tries these members in this order."""
        urls = [self.urls[i] for i in which or range(len(self.names))]
        ledger = EtcdLedger(urls, self.tls and self.tls.client_context())
        ledger._members.sort(key=lambda member: urls.index(member.url))
        return ledger

    @asynccontextmanager
    async def client(self, *which):
        try:
            yield (ledger := self.ledger(*which))
        finally:
            await ledger.close()

    def _pid_files(self, i):
        return [self.folder / "run" / f"{self.names[i]}{ending}" for ending in (".pid", ".etcd.pid")]


async def _revision_of(ledger, key):
    return {change.key: change.revision for change in (await ledger.snapshot()).entries}[key]


class Scene(Members):
    """Remembers every write that was acknowledged."""

    def __init__(self, folder, **options):
        super().__init__(folder, **options)
        self.written = {}

    def write(self, *through, count=20, size=10):
        async def commit_all():
            ledger, goal = self.ledger(*through), len(self.written) + count
            async with asyncio.timeout(60):
                while len(self.written) < goal:
                    key = f"k{len(self.written)}"
                    try:
                        # An attempt that timed out may still land, even after its repeat, and must not overwrite it.
                        revision = await ledger.commit(Transaction((Is(key, 0),), (Put(key, bytes(size)),)))
                        self.written[key] = revision or await _revision_of(ledger, key)
                    except Unavailable:
                        await asyncio.sleep(0.1)
            await ledger.close()

        asyncio.run(commit_all())

    def outrun_the_log(self):
        """After so many writes each member has made a snapshot, and a newcomer is sent the leader's database."""

        async def write_nothing():
            ledger = self.ledger()
            await asyncio.gather(*(ledger.commit(Transaction((), ())) for _ in range(500)), return_exceptions=True)
            await ledger.close()

        while not all(any(self.data(i).glob("etcd/member/snap/*.snap")) for i in range(len(self.names))):
            asyncio.run(write_nothing())

    def held_by(self, i):
        entries = json.loads(eventually(lambda: self.etcdctl(i, "get", "--prefix", "/exactmerge/k", "-w=json")))
        return sorted(entry["mod_revision"] for entry in entries.get("kvs", []))

    def said(self, i, text):
        return text in self.log(i).read_text()

    def copy_disk(self, i):
        """As a disk snapshot does: at one instant, while etcd runs."""
        etcd, supervisor = eventually(lambda: self.etcd(i)), self.supervisor(i)
        pause(supervisor, etcd)
        self.copy_stopped_disk(i)
        etcd.resume()
        supervisor.resume()

    def copy_stopped_disk(self, i):
        subprocess.run(["cp", "-a", "--sparse=always", self.data(i), self.folder / f"copy{i}"], check=True)

    def wipe(self, *which):
        self.kill(*which)
        for i in which:
            shutil.rmtree(self.data(i))

    def roll_back(self, i):
        self.wipe(i)
        (self.folder / f"copy{i}").rename(self.data(i))

    def confirm_empty(self, i):
        """Once that member asks for it."""
        eventually(lambda: self.said(i, "run `exactmerge cluster confirm-empty"))
        assert not self.etcd(i)
        return self.ask(i, "confirm_empty")

    def recover(self, *answering):
        """The members' part of `exactmerge recover`, with the first one's settings. It must find every write."""
        self.await_answers(*answering)
        i = answering[0]
        for old in self.ask(i, "survey").ledger_ids:
            self.ask(i, "retire", old)
        found = self.ask(i, "survey")
        assert self.written in [self.read(i, found.furthest(old)[0]) for old in found.ledger_ids]
        self.ask(i, "found")
        count, self.written = len(self.written), {}
        self.write(i, count=count)

    def read(self, i, copy):
        return {entry.key: entry.revision for entry in self.ask(i, "read", copy).entries if entry.key[0] == "k"}

    def check_whole(self, *which):
        which = which or range(len(self.names))
        for i in which:
            held = self.held_by(i)
            assert held == sorted(self.written.values()), f"member {i} holds {held} of {self.written}"
        assert sorted(self.voters(which[0])) == sorted(self.names[i] for i in which)
