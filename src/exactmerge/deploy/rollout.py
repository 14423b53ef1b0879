"""Which hosts run with the secrets that their folders hold, and which one to restart next.

Only the nodes are asked, and they ask the ledger's members, whose ports are closed to the operator's machine.
"""

import asyncio
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import aiohttp
import msgspec
from msgspec import Struct

from exactmerge.deploy.bundle import Folder, Record
from exactmerge.deploy.member.config import load_member_config
from exactmerge.formats.api import LedgerMember, Running
from exactmerge.server.node.config import NodeConfig, load_config

ASK_S = 10.0

State = Literal["unreachable", "not ready", "behind", "current", "skipped"]
# A host that is away comes first: restarting another meanwhile could cost the quorum.
URGENCY: tuple[State, ...] = ("unreachable", "not ready", "behind", "current", "skipped")


class HostState(Struct, frozen=True):
    folder: Folder
    state: State
    detail: str


def survey(dir: Path, record: Record) -> tuple[list[HostState], list[str]]:
    """Also the nodes that belong to the running cluster and not to the record."""
    configs = {node.name: load_config(dir / "hosts" / node.name / "node.toml") for node in record.nodes}

    async def ask_all() -> dict[str, Running | str]:
        return dict(zip(configs, await asyncio.gather(*map(_ask, configs.values())), strict=True))

    answers, hosts = asyncio.run(ask_all()), []
    heard = [answer for answer in answers.values() if isinstance(answer, Running)]
    for folder in record.folders(dir):
        found = [_of_node(answers[folder.name], configs[folder.name].fingerprint())] if folder.name in configs else []
        if "ledger.toml" in folder.files:
            config = load_member_config(Path(folder.dir, "ledger.toml"))
            seen = [each for answer in heard for each in answer.ledger if each.url == config.seat.client_url]
            found.append(_of_member(seen, config.tls.fingerprint() if config.tls else ""))
        hosts.append(HostState(folder, *min(found, key=lambda each: URGENCY.index(each[0]))))
    return hosts, sorted({name for answer in heard for name in answer.nodes} - configs.keys())


def next_host(hosts: Sequence[HostState]) -> HostState | None:
    waiting = [host for host in hosts if host.state not in ("current", "skipped")]
    return min(waiting, key=lambda host: URGENCY.index(host.state), default=None)


def _of_node(answer: Running | str, fingerprint: str) -> tuple[State, str]:
    if isinstance(answer, str):
        return "unreachable", f"its node {answer}"
    if answer.problem:
        return "not ready", answer.problem
    return ("current", "") if answer.fingerprint == fingerprint else ("behind", "its node runs with other files")


def _of_member(seen: Sequence[LedgerMember], fingerprint: str) -> tuple[State, str]:
    reached = [member for member in seen if member.state != "unreachable"]
    voting = [member for member in reached if member.state == "voting"]
    if not reached:
        return "unreachable", "no node reaches its ledger member"
    if not voting:
        return "not ready", reached[0].problem or "its ledger member does not vote yet"
    if not any(member.fingerprint for member in voting):
        return "not ready", "its ledger member is slow to say which files it has"
    if any(member.fingerprint == fingerprint for member in voting):
        return "current", ""
    return "behind", "its ledger member runs with other files"


async def _ask(config: NodeConfig) -> Running | str:
    """Or why there is no answer."""
    headers, tls = {"Authorization": f"Bearer {config.peer_secret}"}, config.tls.peer_context() if config.tls else True
    try:
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(ASK_S)) as session,
            session.get(f"{config.url}/peer/running", headers=headers, ssl=tls) as response,
        ):
            if response.status != 200:
                return f"answers HTTP {response.status}"
            return msgspec.json.decode(await response.read(), type=Running)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        # Some of aiohttp's other errors print the request, and with it the secret.
        cause = error if isinstance(error, aiohttp.ClientConnectorError) else type(error).__name__
        return f"does not answer at {config.url} ({cause})"
