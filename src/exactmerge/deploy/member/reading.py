"""Reads the facts in one member's data, with no quorum.

Its database is restored into a scratch etcd. After a kill that database lags behind writes that were acknowledged, so
the later requests in its log are made again through the API. That may also keep a write that had no answer yet, as
any failover may.

Guards name revisions, so nothing but the log may take one. If a lease runs out and does, the replay begins again.
"""

import asyncio
import mmap
import shutil
import struct
import subprocess
import time
from collections.abc import Callable, Mapping
from contextlib import AbstractAsyncContextManager, aclosing, suppress
from pathlib import Path
from typing import Any

from msgspec import Struct

from exactmerge import failpoints
from exactmerge.deploy import processes
from exactmerge.deploy.member.calls import SLOW_CALL_S, Calls, answers_of
from exactmerge.deploy.member.config import MemberConfig, url_of
from exactmerge.deploy.member.data import UNUSED
from exactmerge.deploy.member.etcd import environment, tls_settings
from exactmerge.deploy.member.log import LogReader, fields, files_in, requests_after
from exactmerge.deploy.ports import take_ports
from exactmerge.durable import exists
from exactmerge.errors import Unavailable
from exactmerge.rounds.state.ledger import Snapshot, Transaction
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd import EtcdLedger
from exactmerge.server.ledger.etcd_gateway import CallFailed

START_S = 120.0
RENEW_S = 0.5
ATTEMPTS = 5
HEADER = 100  # the field that every logged request of the API has
# The API's messages, by field: a name, or a name with the form of a message, in a list if it repeats.
_PUT = {1: "key", 2: "value", 3: "lease"}
_DELETE = {1: "key", 2: "range_end"}
_WRITE = {2: ("request_put", _PUT), 3: ("request_delete_range", _DELETE)}
_GUARD = {1: "result", 2: "target", 3: "key", 6: "mod_revision", 64: "range_end"}
_CALLS: dict[int, tuple[str, Mapping[int, Any]]] = {
    4: ("kv/put", _PUT),
    5: ("kv/deleterange", _DELETE),
    6: ("kv/txn", {1: ("compare", [_GUARD]), 2: ("success", [_WRITE])}),
    8: ("lease/grant", {1: "TTL", 2: "ID"}),
    9: ("lease/revoke", {1: "ID"}),
    10: ("maintenance/alarm", {1: "action", 2: "memberID", 3: "alarm"}),  # While one is raised, writes fail.
}
_FAILED_BEFORE = ("lease not found", "lease already exists", "database space exceeded")  # and so fails again
_SENSELESS = (ValueError, LookupError, OverflowError, RecursionError, struct.error)
_NOTHING = wire.transaction_request(Transaction((), ()))["success"]


class _Leases(Struct):
    leases: list[wire.Lease] = []


def clear(scratch: Path) -> None:
    processes.stop([scratch / "pid"], grace_s=0)
    shutil.rmtree(scratch, ignore_errors=True)


async def read_facts(
    config: MemberConfig, data: Path, scratch: Path, at_rest: Callable[[], AbstractAsyncContextManager[None]]
) -> Snapshot:
    """`data` is an etcd data folder that does not change within `at_rest`. `scratch` is made and deleted."""
    if not shutil.which("etcdctl"):
        raise Unavailable("reading a ledger needs `etcdctl` on PATH; on Debian, run `apt install etcd-client`")
    try:
        for _ in range(ATTEMPTS):
            await asyncio.to_thread(clear, scratch)
            scratch.mkdir(mode=0o700)
            async with at_rest():
                if await asyncio.to_thread(_is_unused, data):
                    return Snapshot(0, [])
                leases, requests = await asyncio.to_thread(_unapplied, data)
                failpoints.reach("while_member_paused")
                await asyncio.to_thread(_restore, data, scratch)
            async with aclosing(Calls(config)) as calls:
                url = await _start(config, calls, scratch)
                if not requests or await _repeat(calls, url, leases, requests):
                    return await snapshot_at(config, url)
        raise Unavailable(f"this machine stalled for seconds in each of {ATTEMPTS} replays of its log")
    except (Unavailable, OSError) as error:
        raise Unavailable(f"cannot read the ledger in {data}, which is unchanged: {error}") from error
    finally:
        await asyncio.to_thread(clear, scratch)


async def snapshot_at(config: MemberConfig, url: str) -> Snapshot:
    ledger = EtcdLedger([url], config.tls.client_context() if config.tls else None)
    try:
        return await ledger.snapshot()
    finally:
        await ledger.close()


def _is_unused(data: Path) -> bool:
    """Whether etcd's first start was cut short. One that outlives its supervisor goes on with the marker in place."""
    if not exists(data / UNUSED) or LogReader(data).read().position[1]:
        return False
    with suppress(FileNotFoundError, *_SENSELESS):
        if _applied(_database(data))[0]:
            return False
    # A file whose beginning is damaged reads like one that was never finished, but it still has the facts' keys.
    files = (_database(data), *files_in(data / "member/wal", ".wal"))
    return not any(wire.ROOT in path.read_bytes() for path in files if exists(path))


def _database(data: Path) -> Path:
    """One that the leader has sent gets its final name only after its snapshot, TERM-INDEX.snap, is saved."""
    for snapshot in files_in(data / "member/snap", ".snap")[-1:]:
        if exists(sent := snapshot.with_name(f"{snapshot.name.partition('-')[2]}.db")):
            return sent
    return data / "member/snap/db"


def _unapplied(data: Path) -> tuple[set[int], list[tuple[str, wire.Request]]]:
    """The database's leases, and the calls that are in the log and not yet in the database, each with its path."""
    try:
        log, (applied, leases) = LogReader(data).read(), _applied(_database(data))
        if len(logged := requests_after(data, applied)) != log.position[1] - applied:
            raise Unavailable("its database does not follow its log")
        requests = [request for request in map(dict, map(fields, logged)) if HEADER in request]
        calls = [
            (path, _decoded(each[kind], form))
            for each in requests
            for kind, (path, form) in _CALLS.items()
            if kind in each
        ]
    except _SENSELESS as error:
        raise Unavailable("its database or its log is damaged") from error
    return leases, [(path, call) for path, call in calls if call.get("success") != _NOTHING]


def _restore(data: Path, scratch: Path) -> None:
    command = ("etcdctl", "snapshot", "restore", _database(data), "--skip-hash-check", "--data-dir", scratch / "etcd")
    done = subprocess.run(command, env=environment({}), capture_output=True)
    if done.returncode:
        raise Unavailable(f"etcdctl failed: {done.stderr.decode(errors='replace').strip()[-500:]}")


async def _start(config: MemberConfig, calls: Calls, scratch: Path) -> str:
    """Returns the URL of an etcd that has what was restored, and that no member can join."""
    client_port, peer_port = take_ports(2)
    url = url_of("127.0.0.1", client_port, bool(config.tls))
    settings = tls_settings(config.tls) | {
        "data-dir": scratch / "etcd",
        "listen-client-urls": url,
        "advertise-client-urls": url,
        "listen-peer-urls": url_of("127.0.0.1", peer_port, tls=False),
        "heartbeat-interval": 20,
        "election-timeout": 100,
        "quota-backend-bytes": 2 * config.quota_bytes,
        "enable-grpc-gateway": "true",
    }
    etcd = await asyncio.create_subprocess_exec(config.program, env=environment(settings))
    processes.record(etcd.pid, scratch / "pid")
    failpoints.reach("after_copy_started")
    deadline_s = time.monotonic() + START_S
    while not await answers_of([url], calls.write_nothing):
        if etcd.returncode is not None or time.monotonic() > deadline_s:
            raise Unavailable("etcd does not run from it, and says why in the member's log")
        await asyncio.sleep(0.05)
    return url


async def _repeat(calls: Calls, url: str, leases: set[int], requests: list[tuple[str, wire.Request]]) -> bool:
    """False if a lease has run out that the log did not end."""

    async def granted() -> set[int]:
        return {lease.id for lease in (await calls.call(url, "lease/leases", {}, _Leases, SLOW_CALL_S)).leases}

    renewed_s = 0.0
    for path, request in requests:
        if time.monotonic() > renewed_s + RENEW_S:
            renewed_s = time.monotonic()
            for lease in await granted():
                await calls.call(url, "lease/keepalive", {"ID": str(lease)}, wire.Renewal, SLOW_CALL_S)
        try:
            await calls.call(url, path, request, wire.Reply, SLOW_CALL_S)
            if path.startswith("lease/"):
                leases = leases ^ {request["ID"]}
        except CallFailed as failure:
            if not failure.reason.endswith(_FAILED_BEFORE):
                raise
    return leases == await granted()


def _decoded(message: Any, form: Mapping[int, Any]) -> wire.Request:
    request: wire.Request = {}
    for field, value in fields(message):
        match form[field]:
            case (name, [inner]):
                request.setdefault(name, []).append(_decoded(value, inner))
            case (name, inner):
                request[name] = _decoded(value, inner)
            case name:
                request[name] = value
    return request


def _applied(database: Path) -> tuple[int, set[int]]:
    """The index of the last entry in the database, a bbolt file, and its leases. None of etcd's tools tells them."""
    with database.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
        [page_bytes] = struct.unpack_from("<I", pages, 24)

        def values(page: int) -> dict[bytes, int]:
            """Where each key's value lies, in and under this page."""
            found, (is_leaf, count) = {}, struct.unpack_from("<HH", pages, page + 8)
            for at in range(page + 16, page + 16 + 16 * count, 16):
                if is_leaf & 2:
                    offset, size = struct.unpack_from("<II", pages, at + 4)
                    found[pages[at + offset : at + offset + size]] = at + offset + size
                else:
                    found |= values(number(at + 8) * page_bytes)
            return found

        def number(at: int) -> int:
            return int.from_bytes(pages[at : at + 8], "little")

        def bucket(name: bytes) -> dict[bytes, int]:
            newer = max(0, page_bytes, key=lambda meta: number(meta + 64))
            at = values(number(newer + 32) * page_bytes)[name]
            return values(number(at) * page_bytes or at + 16)  # A small one lies inline.

        at = bucket(b"meta").get(b"consistent_index")
        return int.from_bytes(pages[at : at + 8]) if at else 0, set(map(int.from_bytes, bucket(b"lease")))
