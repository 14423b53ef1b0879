"""A whole cluster on this machine, as background processes that listen on loopback.

Logs, pid files and certificates are kept beside the nodes' folders, not in them, so that a node's folder can be
wiped or rolled back like the disk that it stands for.
"""

import fcntl
import http.client
import ssl
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from types import MappingProxyType

import msgspec
import psutil
from msgspec import Struct

from exactmerge.deploy import processes
from exactmerge.deploy.files import TLS_FILES, admin_hash_in, update_settings
from exactmerge.deploy.local_plan import (
    HOST,
    PLAN_FILE,
    SHARES,
    LedgerKind,
    Plan,
    member_settings,
    node_settings,
    read_plan,
    revise,
    write_plan,
)
from exactmerge.deploy.member.etcd import require_etcd
from exactmerge.deploy.member.rules import CONFIRM_EMPTY
from exactmerge.deploy.ports import accepts_connections, is_listening
from exactmerge.durable import exists
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Problem
from exactmerge.formats.names import token_hash
from exactmerge.server.ledger.etcd_wire import Failure
from exactmerge.server.node.config import Tls

READY_S = 90.0  # The longest wait for one more process to become ready
LOST_LEDGER_S = 20.0  # A member that asks for an operator for this long is not merely the first to have started.
STALE_LEDGER_S = 5.0  # A node that refuses the ledger for this long is not merely reading a stale member.
WITHDRAWN_ACCEPTANCE = "--accept-ledger is withdrawn. Start without it, and run `exactmerge recover --dir FOLDER`"


class LocalNode(Struct, frozen=True):
    name: str
    url: str
    pid: int
    dir: str
    log: str


class LocalMember(Struct, frozen=True):
    name: str
    url: str
    pid: int  # of etcd itself
    dir: str
    log: str


class LocalCluster(Struct, frozen=True):
    url: str
    admin_token: str  # empty once an operator has changed it
    nodes: list[LocalNode]
    ledger: list[LocalMember]  # empty with SQLite
    ca: str | None
    dir: str
    does_not_survive: list[str]  # in words


@dataclass
class _Service:
    """A node or a ledger member."""

    cluster: Path
    name: str
    port: int
    is_node: bool
    starts: int = 0

    @property
    def config(self) -> Path:
        return self.cluster / self.name / ("node.toml" if self.is_node else "ledger.toml")

    @property
    def log(self) -> Path:
        return self.cluster / "logs" / f"{self.name}.log"

    @property
    def pid_file(self) -> Path:
        return self.cluster / "run" / f"{self.name}.pid"

    @property
    def server_pid_file(self) -> Path:
        return self.pid_file if self.is_node else self.pid_file.with_name(f"{self.name}.etcd.pid")

    def runs(self) -> bool:
        return any(map(processes.find, (self.pid_file, self.server_pid_file)))

    def settings(self, plan: Plan) -> dict[str, object]:
        return node_settings(plan, self.name) if self.is_node else member_settings(plan, self.name)


def up(
    dir: Path,
    nodes: int | None = None,
    ledger: LedgerKind | None = None,
    # Encrypts every connection. Off, since all stay on loopback, and each client would need the CA. Turn it on to try
    # what a deployment does, or where others can watch the machine's traffic. See journal/defaults.md.
    tls: bool = False,
    settings: Mapping[str, object] = MappingProxyType({}),
    accept_ledger: bool = False,
) -> LocalCluster:
    """Make the cluster in `dir` if it is new, start whatever is down, and return once all of it is ready."""
    if accept_ledger:
        raise Refused(WITHDRAWN_ACCEPTANCE)
    dir = Path(dir).resolve()
    with _alone_in(dir):
        before = read_plan(dir)
        plan = revise(dir, before, nodes, ledger, tls, settings)
        if plan.ledger == "etcd":
            require_etcd()
        if plan.tls and before is None:
            from exactmerge.deploy.certificates import Authority  # slow to import, and seldom needed

            Authority.create(dir / "tls").issue(dir / "tls", [HOST, "localhost"])
        services = _services(dir, plan)
        unwritten = [service for service in services if not exists(service.config)]
        admin_hash = _admin_hash(services) if any(service.is_node for service in unwritten) else None
        if before:
            _require_own_ports(_services(dir, before))
            stale = [old for old in _services(dir, before) if old.settings(before) != old.settings(plan)]
            processes.stop([service.pid_file for service in stale])
            for service in stale:
                if service not in unwritten:
                    shares = [name for name in SHARES if name not in plan.settings]
                    update_settings(service.config, service.settings(before), service.settings(plan), shares)
        if plan != before:
            write_plan(dir, plan)
        for service in unwritten:
            changed = {"admin_token_hash": admin_hash} if admin_hash and service.is_node else {}
            update_settings(service.config, None, service.settings(plan) | changed)
        try:
            if not plan.founded:
                _found_ledger(dir, plan, services)
            return _describe(dir, plan, services, _bring_up(dir, plan, services))
        except BaseException:
            if before is None:
                _stop(services)
            raise


def down(dir: Path) -> bool:
    """Stop the cluster in `dir`, and return whether any of it was running. Its data stays."""
    dir = Path(dir).resolve()
    if read_plan(dir) is None:
        raise Refused(f"there is no cluster in {dir}; give the folder that `exactmerge up` was given")
    with _alone_in(dir):
        plan = read_plan(dir)
        services = _services(dir, plan) if plan else []
        was_running = any(service.runs() for service in services)
        _stop(services)
    return was_running


@contextmanager
def members_running(dir: Path) -> Iterator[None]:
    """For a recovery, which has the cluster to itself meanwhile. If nothing ran before, nothing runs afterwards."""
    with _alone_in(dir):
        services = _services(dir, plan) if (plan := read_plan(dir)) else []
        _require_own_ports(services)
        was_running, deadline = any(service.runs() for service in services), time.monotonic() + READY_S
        try:
            for member in (service for service in services if not service.is_node):
                _keep_running(member)
            for url in [plan.url(port) for *_, port in plan.members.values()] if plan else ():
                while not accepts_connections(url) and time.monotonic() < deadline:
                    time.sleep(0.02)
            yield
        finally:
            if not was_running:
                _stop(services)


def stop_nodes(dir: Path) -> None:
    """Within `members_running`."""
    services = _services(dir, plan) if (plan := read_plan(dir)) else []
    _stop([service for service in services if service.is_node])


@contextmanager
def _alone_in(dir: Path) -> Iterator[None]:
    try:
        dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        (dir / "run").mkdir(exist_ok=True)
        lock = (dir / "run" / "lock").open("ab")
    except OSError as error:
        raise Refused(f"cannot keep a cluster in {dir}: {error.strerror}") from error
    with lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        _drop_copied_pid_files(dir)
        yield


def _drop_copied_pid_files(dir: Path) -> None:
    """A copy of a running cluster's folder names the original's processes, each of which works in its own logs/."""
    for pid_file in (dir / "run").glob("*.pid"):
        with suppress(psutil.NoSuchProcess):
            process = processes.find(pid_file)
            home = Path(process.cwd()).parent if process else dir
            if (home / PLAN_FILE).exists() and not home.samefile(dir):
                pid_file.unlink()


def _require_own_ports(services: list[_Service]) -> None:
    """A copy has the original's ports and secrets, so it would take the original's answers for its own."""
    for service in services:
        if not service.runs() and is_listening(HOST, service.port):
            raise Refused(
                f"port {service.port}, which {service.name} needs, is in use. If {service.cluster} is a copy of "
                "another cluster's folder, stop that cluster first. Nothing was started",
                "conflict",
            )


def _services(dir: Path, plan: Plan) -> list[_Service]:
    members = [_Service(dir, name, client, is_node=False) for name, (client, *_) in plan.members.items()]
    return members + [_Service(dir, name, port, is_node=True) for name, port in plan.nodes.items()]


def _admin_hash(services: list[_Service]) -> str | None:
    return admin_hash_in(service.config for service in services if service.is_node and exists(service.config))


def _stop(services: list[_Service]) -> None:
    """Nodes go first, so that they can still tell the ledger."""
    members = [service for service in services if not service.is_node]
    processes.stop([service.pid_file for service in services if service.is_node])
    # Asked to stop, an etcd leader spends seconds handing over to members that are stopping too.
    processes.stop([member.pid_file for member in members], grace_s=0.2)
    processes.stop([member.server_pid_file for member in members], grace_s=0)


def _found_ledger(dir: Path, plan: Plan, services: list[_Service]) -> None:
    from exactmerge.deploy.member.founding import found_first  # slow to import, and seldom needed

    members = [service for service in services if not service.is_node]
    for member in members:
        _keep_running(member)
    try:
        found_first(members[0].config)
    except Unavailable as error:
        raise Unavailable(f"{error}. The members' logs are in {members[0].log.parent}", "not_ready") from error
    write_plan(dir, msgspec.structs.replace(plan, founded=True))


def _bring_up(dir: Path, plan: Plan, services: list[_Service]) -> dict[str, int]:
    """Returns the pid of each service."""
    files = {setting: dir / "tls" / file for setting, file in TLS_FILES.items()}
    tls = Tls(**files).client_context() if plan.tls else None
    pids: dict[str, int] = {}
    progress_s = time.monotonic()
    while waiting := [service for service in services if service.name not in pids]:
        for service in waiting:
            _keep_running(service)
        service = waiting[0]
        trouble = _trouble(service, tls)
        if trouble is None and (server := processes.find(service.server_pid_file)):
            pids[service.name], progress_s = server.pid, time.monotonic()
            continue
        waited_s = time.monotonic() - progress_s
        for member in (each for each in waiting if not each.is_node):
            _attend(member, waited_s)
        if waited_s > (STALE_LEDGER_S if service.is_node and "exactmerge recover`" in (trouble or "") else READY_S):
            raise Unavailable(
                f"{service.name} is not ready after {waited_s:.0f} s: {trouble}. {_log_end(service)}", "not_ready"
            )
        time.sleep(0.02)
    return pids


def _attend(member: _Service, waited_s: float) -> None:
    """If it asks for an operator."""
    if CONFIRM_EMPTY in (said := processes.last_lines(member.log, 1)):  # On one machine no seat ever moves.
        from exactmerge.deploy.member.founding import confirm_empty

        confirm_empty(member.config)
    elif waited_s > LOST_LEDGER_S and "recover`" in said:
        raise Unavailable(f"the ledger does not start: {said}", "no_quorum")


def _keep_running(service: _Service) -> None:
    if processes.find(service.pid_file):
        for process in filter(None, map(processes.find, {service.pid_file, service.server_pid_file})):
            with suppress(psutil.NoSuchProcess):
                if process.status() == psutil.STATUS_STOPPED:
                    process.resume()
        return
    if service.starts:
        raise ExactMergeError(f"{service.name} stopped before it was ready. {_log_end(service)}")
    command = "node" if service.is_node else "ledger-member"
    processes.start(
        [sys.executable, "-m", "exactmerge", command, "--config", str(service.config)], service.log, service.pid_file
    )
    service.starts += 1


def _trouble(service: _Service, tls: ssl.SSLContext | None) -> str | None:
    """Why it is not ready, or None if it is."""
    if tls:
        connection: http.client.HTTPConnection = http.client.HTTPSConnection(HOST, service.port, timeout=2, context=tls)
    else:
        connection = http.client.HTTPConnection(HOST, service.port, timeout=2)
    with closing(connection), suppress(OSError, http.client.HTTPException, msgspec.DecodeError):
        if service.is_node:
            connection.request("GET", "/ready")
        else:
            # Only a voting member that is in touch with a quorum serves a linearizable read.
            connection.request("POST", "/v3/kv/range", b'{"key": "AA=="}', {"Grpc-Metadata-hasleader": "true"})
        response = connection.getresponse()
        if response.status == 200:
            return None
        if not service.is_node:
            return msgspec.json.decode(response.read(), type=Failure).message
        problem = msgspec.json.decode(response.read(), type=Problem)
        # A drained node is working, and stays out of service until an admin says otherwise.
        return None if problem.code == "draining" else problem.message
    return "it does not answer"


def _log_end(service: _Service) -> str:
    return f"The end of {service.log}:\n{processes.last_lines(service.log)}"


def _describe(dir: Path, plan: Plan, services: list[_Service], pids: Mapping[str, int]) -> LocalCluster:
    def facts(service: _Service) -> tuple[str, str, int, str, str]:
        return service.name, plan.url(service.port), pids[service.name], str(service.config.parent), str(service.log)

    nodes = [LocalNode(*facts(service)) for service in services if service.is_node]
    members = [LocalMember(*facts(service)) for service in services if not service.is_node]
    ca = str(dir / "tls" / TLS_FILES["ca"]) if plan.tls else None
    token = plan.admin_token
    if _admin_hash([next(service for service in services if service.is_node)]) != token_hash(token):
        token = ""
    return LocalCluster(nodes[0].url, token, nodes, members, ca, str(dir), _weak_points(dir, plan))


def _weak_points(dir: Path, plan: Plan) -> list[str]:
    points = ["It is all on one machine, and does not survive the loss of its disk. Take backups to another."]
    if plan.ledger == "sqlite":
        points.append(f"Its SQLite ledger has one copy. If {dir / 'ledger'} is lost, run `exactmerge recover`.")
    if len(plan.nodes) == 1:
        points.append("Its single node keeps one copy of each upload and version, and cannot mend a damaged file.")
    if len(plan.nodes) < 3:
        points.append("With fewer than three nodes, rounds stop while any node is down.")
    return points
