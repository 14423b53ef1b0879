"""The chair's side of a benchmark. It makes no load: it starts each round, gathers the records and judges them."""

import asyncio
import logging
import secrets
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from exactmerge.bench.checks import TOLERANCE, judge
from exactmerge.bench.cluster import OwnCluster
from exactmerge.bench.figures import Report, round_figures
from exactmerge.bench.floors import Floors
from exactmerge.bench.meeting import Group, sleep_until
from exactmerge.bench.model import Model
from exactmerge.bench.plan import Access, Plan
from exactmerge.bench.records import Ahead, Findings, Load, Pull, Reading, RoundRecord, Setup, VersionId
from exactmerge.bench.text import report_text
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import get_version
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.formats.documents import encode

log = logging.getLogger(__name__)

NOTICE_S = 0.3  # between the word to start and the start, so that every process has heard it
SAMPLE_S = (0.5, 5.0)  # between readings of the nodes' counters, at the start of a round and in a long one
NEWS_S = 20.0  # between lines on a long round, and the longest wait for the cluster's word


@dataclass(frozen=True)
class Conduct:
    """The options that only part 0 needs."""

    system: str = "exactmerge"
    floors: Floors | None = None
    start_times: Sequence[float] = ()  # before which the first rounds do not start
    tolerance: float = TOLERANCE
    out: Path | None = None
    cluster: OwnCluster | None = None  # Without it, someone else must see to it that a node is lost.


class Conductor:
    def __init__(self, everyone: Group, plan: Plan, access: Access, conduct: Conduct, admin: Transport) -> None:
        self._everyone, self._plan, self._access, self._conduct, self._admin = everyone, plan, access, conduct, admin
        self._loaders, self._real = Group(everyone.links[: plan.loaders]), Group(everyone.links[plan.loaders :])
        self._work = plan.workload(secrets.randbits(48) if plan.seed is None else plan.seed)
        self._model = Model(admin, plan.model or f"bench-{secrets.token_hex(4)}")

    async def run(self) -> Report:
        plan, conduct, work = self._plan, self._conduct, self._work
        report = Report(
            system=conduct.system, model=self._model.name, seed=work.seed, plan=plan, floors=conduct.floors, rounds=[]
        )
        if conduct.out:
            conduct.out.mkdir(parents=True, exist_ok=True)
        version = await self._set_up()
        self._everyone.announce(version)
        unchecked = []
        for index in range(plan.rounds):
            not_before = conduct.start_times[index] if index < len(conduct.start_times) else 0.0
            round = version.number + 1 + index
            if index and conduct.cluster and plan.loss_in(round - 1):
                log.info("replacing the lost node by an empty one")
                await asyncio.to_thread(conduct.cluster.replace_node)
            unchecked.append(await self._round(round, not_before))
            while unchecked and plan.checks_after(index):
                await self._check(unchecked.pop(0), report)
        return report

    async def _check(self, record: RoundRecord, report: Report) -> None:
        conduct, played = self._conduct, self._plan.of_round(record.version.version)
        log.info("checking round %d", record.version.version)
        record, work = replace(record, findings=await self._loaders.collect(Findings)), played.workload(report.seed)
        figures = round_figures(record, judge(record, played, work, conduct.tolerance), played, work, conduct.floors)
        report.rounds.append(figures)
        log.info("round %d is checked; turnaround p99 %.2f s", figures.round, figures.turnaround_p99_s)
        if conduct.out:  # after every round, so that a later failure loses nothing
            (conduct.out / f"round-{figures.round}.json").write_bytes(encode(record))
            (conduct.out / "report.json").write_bytes(encode(report))
            (conduct.out / "report.txt").write_text(report_text(report) + "\n")

    async def _set_up(self) -> VersionId:
        model = self._model
        draft = await model.draft(self._plan, self._work)
        log.info("%s model %s with seed %d", "creating" if draft else "continuing", model.name, self._work.seed)
        self._everyone.announce(Setup(model.name, self._work.seed, draft))
        await self._loaders.collect(type(None))
        if draft:
            await model.finish_draft(draft)
        else:
            await model.take_over(self._plan, self._work)
        await model.enrol(self._access, self._plan.sites + self._plan.absent)
        return await model.latest()

    async def _round(self, round: int, not_before: float) -> RoundRecord:
        model = self._model
        log.info("making the uploads of round %d", round)
        expected = sum(np.frombuffer(share) for share in await self._loaders.collect(bytes))
        await self._real.collect(type(None))
        settled = not self._plan.no_pause and await model.settle()
        before = await model.cluster()
        started_at = max(time.time() + NOTICE_S, not_before)
        if not_before and started_at > not_before:
            log.warning("round %d starts %.1f s later than was asked", round, started_at - not_before)
        log.info("round %d starts at %.2f", round, started_at)
        self._everyone.announce(started_at)
        losing, telling = asyncio.create_task(self._lose_node(round)), asyncio.create_task(self._tell_news())
        samples: list[Reading] = []
        sampling, folding = (
            asyncio.create_task(self._sample(started_at, samples)),
            asyncio.create_task(model.folded(round)),
        )
        try:
            async with asyncio.timeout(started_at - time.time() + self._plan.timeout_s):
                loads, pulls, readings = await self._play(round)
                sampling.cancel()
                lost_at, folded_at, ahead = await losing, None, []
                if not self._plan.no_pause:
                    ahead = [one for share in await self._everyone.collect(list[Ahead]) for one in share]
                    folded_at, readings["rest"] = await folding, await model.reading()
        except TimeoutError:
            raise ExactMergeError(f"round {round} ran past --timeout; {await self._news()}") from None
        finally:
            for task in (losing, telling, sampling, folding):
                task.cancel()

        log.info("round %d is over", round)
        status = await model.version(round)
        version = VersionId(round, status.manifest)
        self._everyone.announce(None)
        self._everyone.announce(version)
        return RoundRecord(
            started_at=started_at,
            version=status,
            manifest=(await get_version(self._admin, model.name, round, version.manifest)).manifest,
            receipts=await model.receipts(version),
            before=before,
            readings=readings,
            samples=samples,
            folded_at=folded_at,
            ahead=ahead,
            lost_at=lost_at,
            settled=settled,
            loads=loads,
            pulls=pulls,
            expected=np.reshape(expected, (self._plan.matrices, -1)).tolist(),
            findings=[],
        )

    async def _news(self) -> str:
        try:
            status = await asyncio.wait_for(self._model.status(), NEWS_S)
        except (TimeoutError, ExactMergeError):
            return "the cluster does not answer"
        return f"round {status.round} has {status.accepted} uploads, and the cluster says: {status.waiting_for}"

    async def _tell_news(self) -> None:
        while True:
            await asyncio.sleep(NEWS_S)
            log.info("%s", await self._news())

    async def _sample(self, started_at: float, samples: list[Reading]) -> None:
        await sleep_until(started_at)
        while True:
            with suppress(Unavailable):
                samples.append(await self._model.reading())
            await asyncio.sleep(np.clip((time.time() - started_at) / 10, *SAMPLE_S))

    async def _lose_node(self, round: int) -> float | None:
        if not (moment := self._plan.loss_in(round)):
            return None
        await self._model.reach(round, moment, self._plan.sites)
        log.info("round %d is to lose a node now", round)
        if self._conduct.cluster:
            self._conduct.cluster.lose_node()
        return time.time()

    async def _read_phases(self, round: int) -> dict[str, Reading]:
        closed = await self._model.reading()
        await self._model.published(round)
        log.info("round %d is published", round)
        return {"uploads": closed, "merge": await self._model.reading()}

    async def _play(self, round: int) -> tuple[list[Load], list[Pull], dict[str, Reading]]:
        if self._plan.ordered:
            for link in self._loaders.links:
                link.send(None)
                await link.receive(type(None))
        else:
            await self._loaders.collect(type(None))
        await self._real.collect(type(None))
        log.info("the uploads of round %d have ended", round)
        # A rush has closed itself by now, unless an upload was refused.
        await self._model.close(round)
        reading = asyncio.create_task(self._read_phases(round))
        try:
            loads, pulls = await self._loaders.collect(Load), await self._real.collect(Pull)
            return loads, pulls, await reading | {"downloads": await self._model.reading()}
        finally:
            reading.cancel()
