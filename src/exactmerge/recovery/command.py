"""The steps of a recovery: survey, choose, retire the old ledger, survey again, and found the new one.

Nothing is deleted, and the new ledger opens with its last write. So a recovery that is cut at any step is simply run
again. See journal/named-history.md, and journal/word-for-a-loss.md for why a repeat gives up no more than was chosen.
"""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import aclosing, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from exactmerge import failpoints
from exactmerge.deploy import local
from exactmerge.deploy.ports import accepts_connections
from exactmerge.errors import ExactMergeError, Refused, Unavailable, unless_landed
from exactmerge.recovery import bound, founding, sqlite
from exactmerge.recovery.backups import add_snapshots
from exactmerge.recovery.etcd import EtcdHome
from exactmerge.recovery.nodes import Nodes, RunningNode, StoppedNode
from exactmerge.recovery.settings import Settings
from exactmerge.recovery.sqlite import SqliteHome
from exactmerge.recovery.survey import MOST_NAMED, Candidate, Survey, name_of, without_mark
from exactmerge.rounds.review.obstacles import listed
from exactmerge.rounds.state.facts import Cluster
from exactmerge.rounds.state.lineage import NOWHERE
from exactmerge.rounds.state.view import View
from exactmerge.server.store.witness.folder import Report

T = TypeVar("T")

FOLLOW_S = 30.0  # for running nodes to take up the new ledger


@dataclass(frozen=True)
class Request:
    source: str | None = None  # a candidate's name
    lost: Sequence[str] = ()  # members that are switched off for good
    copies: Sequence[Path] = ()
    backup: str | Path | None = None
    only_list: bool = False
    prune: bool = False
    prune_id: str | None = None  # confirms what a refused prune has listed
    key_file: str | Path | None = None  # the backup's
    accepts_exposure: bool = False  # Rounds that come back are then not held.


@dataclass(frozen=True, repr=False)  # `asyncio.run` takes the repr of its result: seconds, for a large ledger.
class Founded:
    chosen: Candidate
    view: View
    losses: list[str]  # in words, up to the old ledger's last write
    behind: list[str]  # running nodes that have not taken it up


def recover(
    settings: Settings,
    request: Request,
    show: Callable[[Survey], object] = id,
    describe: Callable[[Founded], str] = lambda _: "A new ledger was founded.",
) -> Founded | None:
    """None if no ledger was founded. `show` is given the survey before anything is changed."""

    async def run() -> Founded | None:
        path, nodes = settings.nodes[0].sqlite, Nodes(settings.nodes, settings.are_here)
        async with aclosing(nodes), aclosing(SqliteHome(path) if path else EtcdHome(settings.member)) as home:
            return await _Recovery(settings, request, nodes, home).run(show)

    with local.members_running(settings.local) if settings.local else nullcontext():
        founded = asyncio.run(run())
    if settings.local and not (request.only_list or request.prune):
        try:
            local.up(settings.local)
        except ExactMergeError as error:
            if founded:
                raise Unavailable(f"{describe(founded)}\nBut the cluster is not up: {error}", "not_ready") from error
            raise
    return founded


@dataclass(frozen=True)
class _Recovery:
    settings: Settings
    request: Request
    nodes: Nodes
    home: SqliteHome | EtcdHome

    async def run(self, show: Callable[[Survey], object]) -> Founded | None:
        request, survey = self.request, await self._survey()
        show(survey)
        if request.prune:
            await self._prune(survey)
        if request.prune or request.only_list or self._is_needless(survey):
            return None
        was_furthest = survey.descends_from_all(chosen := survey.choose(request.source))
        self.home.check(survey, request.lost)
        self._stop_nodes()
        with unless_landed(lambda: "the old ledger is retired, so the cluster waits for `exactmerge recover`"):
            await self._retire(survey)
            retired, survey = survey.ledgers, await self._survey()  # It may have taken writes until it was retired.
            if survey.ledgers - retired:
                raise Unavailable("another recovery has founded a ledger meanwhile; run this again", "conflict")
            chosen = survey.choose_again(chosen, was_furthest) if request.source else survey.choose(None)
            new = Cluster(secrets.token_hex(8), self.settings.nodes[0].copies, format=Cluster.NEWEST)
            view = founding.first_view(survey, chosen, new, time.time(), request.accepts_exposure)
            await self.home.found(view)
        failpoints.reach("after_opening")
        return Founded(chosen, view, survey.given_up(chosen), await self._wait_for_nodes(survey.witnesses, view))

    def _is_needless(self, survey: Survey) -> bool:
        if survey.in_use is None or not survey.is_accepted:
            return False
        if self.request.source:
            return survey.is_done(self.request.source)
        return not survey.has_stuck_node and survey.descends_from_all(survey.in_use)

    async def _each(
        self, names: Iterable[str], call: Callable[[StoppedNode | RunningNode], Awaitable[T]], failed: dict[str, str]
    ) -> dict[str, T]:
        """The answers of these nodes. The others are put in `failed`."""
        answers: dict[str, T] = {}

        async def ask(name: str) -> None:
            try:
                answers[name] = await call(self.nodes[name])
            except (Unavailable, OSError) as error:
                failed[name] = str(error)

        await asyncio.gather(*map(ask, names))
        return dict(sorted(answers.items()))

    async def _survey(self) -> Survey:
        """Nodes are asked before the ledger, so that one which is in use has all that they saw."""
        while True:
            survey = Survey()
            reports = await self._each(self.nodes.urls, lambda node: node.report(), survey.unreachable_nodes)
            survey.witnesses = {name: report.witness for name, report in reports.items()}
            survey.missed_by = {name: report.missed_by for name, report in reports.items()}
            survey.has_stuck_node = any(report.is_stuck for report in reports.values())
            survey.unreadable = [f"node {name}: {why}" for name, each in reports.items() for why in each.unreadable]
            await self.home.survey(survey)
            await self._add_notes(survey, reports)
            for path in self.request.copies:
                survey.add(Candidate(f"copy:{path.name}", sqlite.read(path)))
            known = {name: member.url for each in survey.tips() for name, member in each.view.members.items()}
            if known.keys() <= self.nodes.urls.keys():
                break
            self.nodes.urls = known | self.nodes.urls
        for forgotten in survey.unreachable_nodes.keys() - known.keys() - self.nodes.configured:
            del survey.unreachable_nodes[forgotten]
        if self.request.backup:
            add_snapshots(survey, self.request.backup, self.request.key_file)
        held = await self._each(reports, lambda node: node.blobs(), survey.unreachable_nodes)
        survey.blobs.update(*held.values())
        await self._add_volumes(survey, held)
        return survey

    async def _add_volumes(self, survey: Survey, held: dict[str, set[str]]) -> None:
        """They only put losses into words, so a node that cannot give them, like one of 0.7.0, stops nothing."""
        wanted = bound.to_read([each.view for each in survey.candidates])
        for name, blobs in held.items():
            with suppress(Unavailable, OSError):
                for blob in wanted:
                    if str(blob) in blobs and not survey.volumes.get(blob):
                        survey.volumes[blob] = await self.nodes[name].log_volume(str(blob))

    async def _add_notes(self, survey: Survey, reports: dict[str, Report]) -> None:
        """A note is as large as the ledger, so one that a candidate includes is fetched only if it is asked for."""
        notes = [(seen, name, which) for name, report in reports.items() for which, seen in report.notes.items()]
        for seen, name, which in sorted(notes, key=lambda each: -each[0].position.revision):
            views = (each.view for each in survey.candidates if each.view.founding.id == seen.ledger)
            is_included = seen.position != NOWHERE and any(map(seen.is_in, views))
            source = name_of("note", name, seen.ledger)
            if source == without_mark(self.request.source or "") or not is_included:
                fetched = await self._each([name], lambda node: node.note(which), survey.unreachable_nodes)  # noqa: B023
                if note := fetched.get(name):
                    survey.add(Candidate(source, note.view()))

    def _stop_nodes(self) -> None:
        if self.settings.local:
            local.stop_nodes(self.settings.local)
            self.nodes.running.clear()
        for name, url in self.nodes.urls.items() if self.home.needs_stopped_nodes else ():
            is_locked = name in self.nodes.configured and isinstance(self.nodes[name], RunningNode)
            if is_locked or accepts_connections(url):
                raise Refused(f"node {name} is running, and has the ledger's file open; stop every node first")

    async def _retire(self, survey: Survey) -> None:
        failed: dict[str, str] = {}
        if survey.ledgers:
            await self._each(survey.witnesses, lambda node: node.retire(survey.ledgers), failed)
        for name, cause in failed.items():
            raise Unavailable(f"node {name} could not retire the old ledger ({cause}); mend or stop it, and try again")
        failpoints.reach("after_retiring_nodes")
        await self.home.retire(self.request.lost)
        failpoints.reach("after_retiring_members")

    async def _wait_for_nodes(self, names: Iterable[str], view: View) -> list[str]:
        behind = [name for name in names if isinstance(self.nodes[name], RunningNode)]
        deadline = time.monotonic() + FOLLOW_S
        while behind and time.monotonic() < deadline:
            await asyncio.sleep(0.2)
            reports = await self._each(behind, lambda node: node.report(), {})
            behind = [n for n in behind if n not in reports or reports[n].witness.ledger != view.founding.id]
        return behind

    async def _prune(self, survey: Survey) -> None:
        if survey.in_use is None:
            raise Refused("nothing is pruned while the cluster has no working ledger; start it, or recover it first")
        if survey.objectors:
            raise Refused(
                f"nothing is pruned while the ledger is refused by the node {listed(survey.objectors, MOST_NAMED)}. "
                "Run this with --list, and choose the history that goes on with --from"
            )
        pruning = survey.pruning(survey.in_use.view)
        if pruning.losses and self.request.prune_id != pruning.id:
            raise Refused(
                f"pruning destroys what the current ledger lacks: {'; '.join(pruning.losses)}. "
                f"To go ahead, run this again with --id {pruning.id}",
                "undecided",
            )
        failed = dict(survey.unreachable_nodes)  # What they hold may not have been listed.
        # A node that has not taken the ledger up may yet need to bring back some of what it has left.
        ledger = survey.in_use.view.founding.id
        moved = [name for name, seen in survey.witnesses.items() if ledger in (seen.ledger, survey.missed_by[name])]
        await self._each(set(moved) - failed.keys(), lambda node: node.prune(), failed)
        await self.home.prune()
        if missed := sorted({*failed, *survey.unreachable_members, *survey.witnesses.keys() - moved}):
            raise Unavailable(f"all is pruned but for {', '.join(missed)}; start them, and run this again")
