"""Real nodes and real etcd members, each of which can be killed, paused and started again."""

import json
import shutil
import sys
import time
import urllib.request
from base64 import b64decode, b64encode
from collections.abc import Callable
from pathlib import Path

from exactmerge.deploy.local_plan import member_text, node_text, revise
from exactmerge.deploy.member.founding import found_first
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.pack import Header
from exactmerge.rounds.state.view import Model
from exactmerge.server.files import Files
from exactmerge.server.ledger.etcd_wire import ROOT as LEDGER_ROOT
from exactmerge.server.store.witness.folder import Folder
from tests.drivers import programs
from tests.drivers.programs import ROOT, Program, wait_until
from tests.faults.network import Endpoint
from tests.recovery.scenes import noted, recover

FIRST_GROUP = 5001
START_S = 90.0


def fetch(url: str, body: dict | None = None) -> bytes | None:
    """One try, with no token. None for any failure."""
    try:
        with urllib.request.urlopen(url, body if body is None else json.dumps(body).encode(), timeout=2) as response:
            return response.read()
    except OSError:
        return None


def is_whole(blob: Path) -> bool:
    try:
        return is_whole_pack(blob.read_bytes(), blob.name)
    except FileNotFoundError:
        return False


def is_whole_pack(data: bytes, name: str) -> bool:
    try:
        header = Header.parse(data, name.rpartition(".")[2])
        for part in range(len(header.sizes)):
            header.check(part, data[header.offsets[part] : header.offsets[part + 1]])
    except (Damaged, Refused):
        return False
    return len(data) == header.total_size


class Server(Program):
    """A node, or a ledger member together with the command that supervises it."""

    def __init__(self, folder: Path, data: str, url: str, endpoint: Endpoint, command: list, own_group: bool) -> None:
        super().__init__(command, folder / "log", cwd=ROOT, group=endpoint.group if own_group else None)
        self.name, self.folder, self.data, self.url, self.endpoint = folder.name, folder, folder / data, url, endpoint

    def start(self, *arguments: str) -> None:
        (self.folder / "sprung").unlink(missing_ok=True)
        super().start(*arguments)

    def order(self, file: str, text: str | None) -> None:
        """Write or remove one of the files that the launcher reads."""
        if text is None:
            (self.folder / file).unlink(missing_ok=True)
        else:
            (self.folder / "order").write_text(text)
            (self.folder / "order").replace(self.folder / file)

    @property
    def sprung(self) -> bool:
        return (self.folder / "sprung").exists()

    def has_saved(self, is_true_of: Callable[[Model], bool]) -> bool:
        """Whether a node's note has such a model, and its witness is as far."""
        view, seen = noted(self.data), Folder(Files(), self.data).witness().position
        return bool(view and any(map(is_true_of, view.models.values())) and seen.revision >= view.position.revision)

    def blobs(self) -> list[Path]:
        return sorted(path for path in (self.data / "blobs").rglob("*.*.*") if len(path.suffix) == 65)


class Cluster:
    def __init__(
        self, folder: Path, nodes: int = 3, patch: str | None = None, own_groups: bool = False, **settings: object
    ) -> None:
        # The data is one level down, so that `disk` can be a file system of its own.
        plan = revise(folder, None, nodes, "etcd", False, {"threads": 2, "dir": "disk/data", **settings})
        groups = iter(range(FIRST_GROUP, FIRST_GROUP + nodes + len(plan.members)))

        def server(name: str, ports: tuple[int, ...], text: str, data: str, command: list[str]) -> Server:
            (folder / name / "disk").mkdir(parents=True)
            (folder / name / "config.toml").write_text(text)
            command = [sys.executable, "-m", *command, str(folder / name / "config.toml")]
            endpoint = Endpoint(next(groups), ports)
            return Server(folder / name, data, plan.url(ports[0]), endpoint, command, own_groups)

        self.token = plan.admin_token
        self.members = [
            server(name, ports, member_text(plan, name), "data", ["exactmerge", "ledger-member", "--config"])
            for name, ports in plan.members.items()
        ]
        launcher = ["tests.faults.launcher", *(["--patch", patch] if patch else [])]
        self.nodes = [
            server(name, (port,), node_text(plan, name), "disk/data", launcher) for name, port in plan.nodes.items()
        ]
        self.servers = self.members + self.nodes
        self.urls = [node.url for node in self.nodes]

    def __enter__(self) -> "Cluster":
        try:
            self.revive()
            self.found()
            self.wait_until_ready()
        except BaseException:
            self.kill()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()

    def found(self) -> None:
        found_first(self.members[0].folder / "config.toml")

    def kill(self) -> None:
        programs.kill(self.servers)

    def revive(self) -> None:
        for server in self.servers:
            if not server.running:
                server.start()

    def disarm(self) -> None:
        """Remove every trap, and restart the nodes that sprang one."""
        for node in self.nodes:
            node.order("trap", None)
        time.sleep(0.1)  # A node may have read its trap just before it was removed.
        for node in self.nodes:
            if node.sprung:
                node.kill()
                node.start()

    def empty_disk(self, node: Server) -> None:
        node.kill()
        node.order("trap", None)
        shutil.rmtree(node.data)
        node.start()

    def wait_until_ready(self) -> None:
        for node in self.nodes:
            if not wait_until(lambda node=node: fetch(f"{node.url}/ready") is not None, START_S):
                raise TimeoutError(f"{node.name} is not ready:\n{node.log.read_text()[-3000:]}")

    def recover(self, *arguments: str) -> dict:
        """Runs `exactmerge recover` once every node and member answers it, and returns its JSON."""
        settings = ["--config", *(node.folder / "config.toml" for node in self.nodes)]
        settings += ["--member-config", self.members[0].folder / "config.toml"]
        assert wait_until(lambda: all(fetch(f"{url}/live") for url in self.urls), START_S)
        assert wait_until(lambda: not recover(*settings, "--list")["unreachable"], START_S)
        return recover(*settings, *arguments)

    def ledger_revision(self, member: Server) -> int | None:
        """Only a voter that reaches a quorum can answer."""
        answer = fetch(f"{member.url}/v3/kv/range", {"key": "AA=="})
        return answer and int(json.loads(answer)["header"]["revision"])

    def ledger_entries(self, table: str) -> dict[bytes, bytes] | None:
        """Asked of etcd itself."""
        prefix = LEDGER_ROOT + table.encode()
        keys = {"key": b64encode(prefix).decode(), "range_end": b64encode(prefix + b"\xff").decode()}
        answer = fetch(f"{self.members[0].url}/v3/kv/range", keys)
        entries = json.loads(answer or "{}").get("kvs", [])
        return answer and {b64decode(entry["key"]): b64decode(entry.get("value", "")) for entry in entries}

    def ledger_sizes(self, table: str = "") -> list[int] | None:
        entries = self.ledger_entries(table)
        return None if entries is None else [len(key + value) for key, value in entries.items()]

    def listed_blobs(self) -> set[str] | None:
        """By their files' names. Two models can have a blob of the same hash."""
        entries = self.ledger_entries("blob/")
        keys = (key.decode().split("/")[-3:] for key in entries or ())
        return None if entries is None else {f"{model_and_round}.{name}" for model_and_round, _, name in keys}

    def leader(self) -> Server:
        deadline = time.monotonic() + START_S
        while time.monotonic() < deadline:
            for member in self.members:
                status = json.loads(fetch(f"{member.url}/v3/maintenance/status", {}) or "{}")
                if status and status.get("leader") == status["header"]["member_id"]:
                    return member
        raise TimeoutError("the ledger has no leader")

    def _roll(self, member: Server) -> list[dict]:
        return json.loads(fetch(f"{member.url}/v3/cluster/member/list", {}) or "{}").get("members", [])

    def is_learner(self, joiner: Server) -> bool:
        other = next(member for member in self.members if member is not joiner)
        return any(entry.get("isLearner") for entry in self._roll(other))

    def ledger_is_whole(self) -> bool:
        for member in self.members:
            voters = [entry for entry in self._roll(member) if not entry.get("isLearner")]
            if len(voters) != len(self.members) or not self.ledger_revision(member):
                return False
        return True

    def logged(self, text: str) -> list[str]:
        return [line for node in self.nodes for line in node.log.read_text().splitlines() if text in line]

    def blob_names(self) -> set[str]:
        return {blob.name for node in self.nodes for blob in node.blobs()}

    def whole_copies(self, blob: str) -> int:
        return sum(is_whole(node.data / "blobs" / blob) for node in self.nodes)
