"""Turns one member's data into a new ledger of one member.

etcd's own way, a forced start, cuts the log at the last commit mark that reached the disk, and after a kill that mark
lags behind writes that were acknowledged. So a copy's mark is first moved to the end of its log. That may also keep a
write that had no answer yet, as any failover may. The forced start is made on that copy, which nobody can join, and a
snapshot of it becomes the ledger: members that join then get the database itself, and replay no log.
"""

import asyncio
import secrets
import shutil
import time
from pathlib import Path

from exactmerge import failpoints
from exactmerge.deploy import processes
from exactmerge.deploy.member_branches import partings_after_recovery
from exactmerge.deploy.member_config import MemberConfig, environment, require_etcd
from exactmerge.deploy.member_data import Data
from exactmerge.deploy.member_log import commit_all, end_of_log, first_index_after, read_log
from exactmerge.errors import ExactMergeError, Refused

REPLAY_S = 120.0
# Socket files in the scratch folder. etcd wants even these written with a port.
CLIENT_URL, PEER_URL = "unix://localhost:1", "unix://localhost:2"


def require_tools(config: MemberConfig) -> str:
    """Returns the program that restores a snapshot."""
    restorer = "etcdutl" if require_etcd(config.program) >= (3, 6) else "etcdctl"
    for program in ("etcdctl", restorer):
        if not shutil.which(program):
            raise Refused(
                f"--recover needs the program `{program}` on PATH; on Debian, run `apt install etcd-client`. "
                "Nothing was changed"
            )
    return restorer


async def recover(config: MemberConfig, data: Data) -> None:
    restorer, peer_url = require_tools(config), config.seat.peer_url
    try:
        data.scratch.mkdir(mode=0o700)
        await asyncio.to_thread(shutil.copytree, data.live, copy := data.scratch / "copy")
        partings = partings_after_recovery(await asyncio.to_thread(read_log, copy), data.partings())
        await asyncio.to_thread(commit_all, copy)
        (_, last), end = read_log(copy).position, end_of_log(copy)
        await _save_snapshot(config, data.scratch)
        # The forced start writes its own entries where it has cut the log.
        if not end or (first_index_after(copy, end) or 0) <= last:
            raise ExactMergeError("this release of etcd did not keep the log's last write; recover with 3.4 or 3.5")
        failure = await _failure_of(
            data.scratch,
            *(restorer, "snapshot", "restore", "snapshot", "--data-dir=rebuilt", f"--name={config.name}"),
            f"--initial-cluster={config.name}={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            # New ids, so that no member of the old ledger is taken for one of this.
            f"--initial-cluster-token={secrets.token_hex(8)}",
        )
        if failure:
            raise ExactMergeError(failure)
    except (ExactMergeError, OSError) as error:
        data.settle()
        raise ExactMergeError(f"cannot recover from {data.live}, which is unchanged: {error}") from error
    data.replace_with(data.scratch / "rebuilt", partings)


async def _save_snapshot(config: MemberConfig, scratch: Path) -> None:
    settings = {
        "name": config.name,
        "data-dir": "copy",
        "force-new-cluster": "true",
        "listen-client-urls": CLIENT_URL,
        "advertise-client-urls": CLIENT_URL,
        "listen-peer-urls": PEER_URL,
        "enable-grpc-gateway": "false",
        "quota-backend-bytes": config.quota_bytes,
    }
    program = Path(shutil.which(config.program) or config.program).absolute()
    etcd = await asyncio.create_subprocess_exec(program, cwd=scratch, env=environment(settings))
    try:
        processes.record(etcd.pid, config.pid_file)
        failpoints.reach("after_recovery_started")
        client, deadline_s = ("etcdctl", f"--endpoints={CLIENT_URL}"), time.monotonic() + REPLAY_S
        # A read is answered only once the whole log has been applied.
        while failure := await _failure_of(scratch, *client, "get", "any"):
            if etcd.returncode is not None:
                raise ExactMergeError("etcd stopped, and its own messages above say why")
            if time.monotonic() > deadline_s:
                raise ExactMergeError(failure)
            await asyncio.sleep(0.1)
        # A database that takes the log for applied already would have skipped it, and skips this write as well.
        if failure := await _failure_of(scratch, *client, "del", "any"):
            raise ExactMergeError(f"its database does not follow its log, so use another member's: {failure}")
        if failure := await _failure_of(scratch, *client, "snapshot", "save", "snapshot"):
            raise ExactMergeError(failure)
    finally:
        await _end(etcd)


async def _failure_of(folder: Path, *command: str) -> str | None:
    tool = await asyncio.create_subprocess_exec(
        *command, cwd=folder, env=environment({}), stdout=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.PIPE
    )
    try:
        _, said = await tool.communicate()
    finally:
        await _end(tool)
    return f"{command[0]} failed: {said.decode(errors='replace').strip()[-500:]}" if tool.returncode else None


async def _end(process: asyncio.subprocess.Process) -> None:
    if process.returncode is None:
        process.kill()
    await process.wait()
