"""Starts the processes of one part, and the plain server if that is what it measures."""

import asyncio
import logging
import multiprocessing
import resource
import secrets
import signal
import socket
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import NamedTuple

from threadpoolctl import threadpool_limits

from exactmerge.bench import baseline_http, meeting
from exactmerge.bench.conductor import Conduct, Conductor
from exactmerge.bench.cores import Cores, Seating
from exactmerge.bench.figures import Report
from exactmerge.bench.load import loader, real_site
from exactmerge.bench.meeting import Address
from exactmerge.bench.plan import Access, Plan
from exactmerge.errors import ExactMergeError
from exactmerge.loops import new_loop

ANY_LOOPBACK_PORT = Address("127.0.0.1", 0)
SPAWN = multiprocessing.get_context("spawn")


class Part(NamedTuple):
    """One load machine."""

    number: int
    folder: Path
    seating: Seating


def allow_many_connections() -> None:
    """Child processes inherit this."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most if most != resource.RLIM_INFINITY else 1 << 16, most))


@contextmanager
def scratch(within: Path | None) -> Iterator[Path]:
    if within:
        within.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="exactmerge-bench-", dir=within) as folder:
        yield Path(folder)


@contextmanager
def own_baseline(folder: Path) -> Iterator[Access]:
    with (
        socket.create_server(ANY_LOOPBACK_PORT, backlog=socket.SOMAXCONN) as listener,
        _running([SPAWN.Process(target=baseline_http.serve, args=(listener, folder))]),
    ):
        # The baseline checks no token. This one keeps strangers out of the meeting.
        yield Access(f"http://127.0.0.1:{listener.getsockname()[1]}", secrets.token_hex(32))


@contextmanager
def _running(processes: list[BaseProcess]) -> Iterator[None]:
    try:
        for process in processes:
            process.daemon = True
            process.start()
        yield
    finally:
        for process in processes:
            if process.pid is not None:
                process.kill()
                process.join()


def _member(
    plan: Plan, access: Access, member: int, coordinator: Address, folder: Path, cores: Cores, speaks: bool
) -> None:
    async def attend() -> None:
        async with meeting.attend(coordinator, member, plan.key(access)) as link:
            if member < plan.loaders:
                threadpool_limits(1)
                await loader.attend(link, plan, access, member, cores)
            else:
                await real_site.attend(link, plan, access, member, folder, cores)
            # Only part 0 can tell whether the checks passed.
            if failures := await link.receive(list[str]):
                raise ExactMergeError(failures[0])

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The part's own process ends its members.
    logging.getLogger("exactmerge.client").setLevel(logging.ERROR)
    try:
        with asyncio.Runner(loop_factory=new_loop) as runner:
            runner.run(attend())
    except ExactMergeError as error:
        if speaks:
            print(f"exactmerge: {error}", file=sys.stderr)
        sys.exit(1)


async def _conduct(listener: socket.socket, plan: Plan, access: Access, conduct: Conduct) -> Report:
    async with meeting.chair(listener, plan.loaders + plan.pulls, plan.key(access)) as everyone:
        async with plan.connect(access) as admin:
            report = await Conductor(everyone, plan, access, conduct, admin).run()
        everyone.announce(report.failures)
        return report


def _members(plan: Plan, access: Access, part: Part, coordinator: Address) -> list[BaseProcess]:
    members: list[BaseProcess] = []
    real_sites = iter(part.seating.real_sites)
    for member in plan.members(part.number):
        cores = part.seating.load if member < plan.loaders else next(real_sites)
        # All hear why a run has failed. One on each machine is enough to say it, and on part 0 the chair does.
        speaks = part.number > 0 and not members
        members.append(
            SPAWN.Process(target=_member, args=(plan, access, member, coordinator, part.folder, cores, speaks))
        )
    return members


def lead(plan: Plan, access: Access, conduct: Conduct, part: Part, coordinator: Address) -> Report:
    """Be part 0."""
    with socket.create_server(coordinator, backlog=socket.SOMAXCONN) as listener:
        address = Address(coordinator.host, listener.getsockname()[1])
        with _running(_members(plan, access, part, address)):
            return asyncio.run(_conduct(listener, plan, access, conduct))


def take_part(plan: Plan, access: Access, part: Part, coordinator: Address) -> None:
    """Be any other part."""
    members = _members(plan, access, part, coordinator)
    with _running(members):
        for member in members:
            member.join()
    if any(member.exitcode for member in members):
        raise ExactMergeError(f"part {part.number} did not finish; part 0 has the cause")
