"""Recovering a ledger on etcd, through its members' supervisors."""

import asyncio
from collections.abc import Collection
from contextlib import suppress
from dataclasses import replace

from exactmerge import failpoints
from exactmerge.deploy.member.config import MemberConfig
from exactmerge.deploy.member.founding import OUTDATED_SETTINGS, Copy, Holdings, Seats
from exactmerge.deploy.ports import accepts_connections
from exactmerge.errors import ExactMergeError, Refused, Unavailable, quote
from exactmerge.recovery import founding
from exactmerge.recovery.survey import Candidate, Survey, name_of
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.ledger.etcd import EtcdLedger


def _sits(copy: Copy, furthest: Copy) -> bool:
    """Whether it votes by its own log, and its seat has not moved to another host since."""
    voters, places = furthest.log.voters | furthest.log.next_voters, furthest.log.places
    is_replaced = copy.log.member_id in furthest.log.removed and all(
        (voter, copy.seat.peer_url) not in places for voter in voters
    )
    return copy.log.votes and not is_replaced


class EtcdHome:
    needs_stopped_nodes = False

    def __init__(self, config: MemberConfig) -> None:
        self._config, self._seats, self._found = config, Seats(config), Holdings([], [], [])
        self._worked: set[str] = set()  # the ledgers that a survey has seen commit a write

    async def survey(self, survey: Survey) -> None:
        async def read(copy: Copy) -> View | None:
            try:
                return View.of(await self._seats.read(copy))
            except ExactMergeError as error:
                survey.unreadable.append(f"{copy.folder} of member {copy.name} cannot be read: {error}")
                return None

        found = self._found = await self._seats.survey()
        survey.unreachable_members = found.silent
        # A restored snapshot has the shortest log, so the ledger's own data keeps the plain name.
        for copies in sorted(map(found.furthest, found.ledger_ids), key=lambda each: each[0].position, reverse=True):
            is_working = any(copy.running for copy in copies) and await self._commits(copies)
            # One that works is read once, since it moves on between any two reads.
            views = [await read(copies[0])] * len(copies) if is_working else await asyncio.gather(*map(read, copies))
            readable = [(copy, view) for copy, view in zip(copies, views, strict=True) if view]
            self._worked |= {copies[0].ledger_id} if is_working else set()
            # Without a quorum, as when its members start, the one that is missing may have the only copy of a write.
            voters = len(copies[0].log.voters)
            needed = voters // 2 + 1 if copies[0].ledger_id in self._worked else max(voters, 1)
            is_quorate = len({copy.name for copy, _ in readable if _sits(copy, copies[0])}) >= needed
            own = [
                Candidate(name_of("ledger", copy.name, view.founding.id), view, is_quorate) for copy, view in readable
            ]
            for (copy, _), mine in zip(readable, own, strict=True):
                # One that only lags stands for its ledger, as it does while that works.
                candidate = replace(next(filter(mine.is_behind, own), mine), name=mine.name)
                survey.add(candidate)
                if is_working and self._is_seated(copy) and candidate in survey.candidates:
                    survey.in_use = candidate

    def _is_seated(self, copy: Copy) -> bool:
        """Whether its ledger is at the addresses in the settings."""
        return set(copy.seats.values()) == set(self._config.members.values())

    async def _commits(self, copies: list[Copy]) -> bool:
        """Through any member, since one may be slow or cut off."""

        async def commits(copy: Copy) -> bool:
            ledger = EtcdLedger([copy.seat.client_url], self._seats.tls)
            try:
                with suppress(Unavailable):
                    return bool(await ledger.commit(Transaction((), ())))
                return False
            finally:
                await ledger.close()

        return any(await asyncio.gather(*(commits(copy) for copy in copies if copy.running)))

    def check(self, survey: Survey, lost: Collection[str]) -> None:
        """Before anything is changed: whether the old ledger can be stopped, and the new one started."""
        found, seats = self._found, self._config.members
        if found.reseated > self._config.reseated:
            raise Refused(
                f"{OUTDATED_SETTINGS}, and would move it back. "
                "Use the current folder, or run this with --config on a host that has a member",
                "conflict",
            )
        for name in lost:
            if name not in found.silent:
                raise Refused(f"--lost names {quote(name)}, which is not a member that is unreachable")
            if any(map(accepts_connections, (found.seats[name].peer_url, found.seats[name].supervisor_url))):
                raise Refused(f"member {name} still accepts connections, so it is not lost; stop it or wake it")
        if len(absent := [name for name in seats if name in found.silent]) * 2 >= len(seats):
            raise Refused(
                f"a new ledger needs most of its members. Start `ledger-member` on {', '.join(absent)}, with an empty "
                "disk if need be, or replace those hosts with `exactmerge cluster add --replaces`",
                "no_quorum",
            )
        if survey.may_run_elsewhere and found.silent and (doubt := self._doubt(lost)):
            raise Refused(doubt, "no_quorum")
        reached = {copy.seat for copy in found.copies} | {found.seats[name] for name in found.answered}
        for old in (copy for copy in found.copies if copy.seats):
            is_stopped = found.is_stopped_by(reached, old.ledger_id, old.seats) and not self._may_have_moved(old)
            if not is_stopped and (doubt := self._doubt(lost)):
                raise Refused(doubt, "no_quorum")

    def _may_have_moved(self, old: Copy) -> bool:
        """Through moves that no host which answers recalls. One that was seen to work has told its seats."""
        return old.ledger_id in self._found.may_have_moved - self._worked

    def _doubt(self, lost: Collection[str]) -> str | None:
        if set(self._found.silent) <= set(lost) and lost:
            return None
        return (
            "too few voting members of the old ledger answer, so it could go on beside the new one. Bring more back. "
            f"If they are switched off for good, say so with --lost {' '.join(self._found.silent) or 'NAME'}"
        )

    async def retire(self, lost: Collection[str]) -> None:
        found = self._found
        for ledger_id in found.ledger_ids:
            # Most seats of one that was replaced long ago may be gone, and its end was settled then.
            may_be_elsewhere = found.silent and ledger_id not in found.replaced
            charter = next((copy.charter for copy in found.furthest(ledger_id) if copy.charter), None)
            could_start = may_be_elsewhere or charter
            if not await self._seats.retire(ledger_id, charter) and could_start and (doubt := self._doubt(lost)):
                raise Unavailable(f"the cluster is stopped until a recovery ends, but {doubt}", "no_quorum")

    async def found(self, view: View) -> None:
        await self._seats.found()
        failpoints.reach("after_founding")
        ledger = EtcdLedger(self._seats.client_urls, self._seats.tls)
        try:
            await founding.fill(ledger, view)
        finally:
            await ledger.close()

    async def prune(self) -> None:
        for ledger_id in {copy.ledger_id for copy in self._found.copies if copy.retired}:
            await self._seats.prune(ledger_id)

    async def aclose(self) -> None:
        await self._seats.aclose()
