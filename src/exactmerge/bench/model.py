"""The admin's side of a benchmark: its model, and what the cluster says of itself."""

import asyncio
import secrets
import time
from contextlib import suppress

from msgspec.structs import asdict, replace

from exactmerge import limits
from exactmerge.bench.load.workload import Workload, site_name
from exactmerge.bench.plan import Access, Moment, Plan
from exactmerge.bench.records import Reading, VersionId
from exactmerge.client.admin.changing import change
from exactmerge.client.http.transport import Transport, route
from exactmerge.client.http.versions import get_latest, get_origin, get_version, wait_for_fold, wait_for_version
from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats import api
from exactmerge.formats.manifest import Receipts
from exactmerge.formats.names import token_hash

SETTLE_S = 180.0
SETTLE_POLL_S = 0.5
MOMENT_POLL_S = 0.2


class Model:
    def __init__(self, admin: Transport, name: str) -> None:
        self.name, self._admin = name, admin

    def _path(self, *segments: object, **query: object) -> str:
        return route("models", self.name, *segments, **query)

    async def status(self) -> api.ModelStatus:
        return await self._admin.get(self._path(), api.ModelStatus)

    async def cluster(self) -> api.ClusterStatus:
        return await self._admin.get(route("status"), api.ClusterStatus)

    async def reading(self) -> Reading:
        return Reading(time.time(), replace(await self.cluster(), models=[]))

    async def reach(self, round: int, moment: Moment, sites: int) -> None:
        """Wait until the round is closed, or for "uploads" until half of so many sites have their receipts."""
        while True:
            with suppress(Unavailable):
                status = await self.status()
                is_due = not status.open or (moment == "uploads" and 2 * status.accepted >= sites)
                if status.round > round or (status.round == round and is_due):
                    return
            await asyncio.sleep(MOMENT_POLL_S)

    async def published(self, round: int) -> None:
        while True:
            with suppress(Unavailable):
                await wait_for_version(self._admin, self.name, round - 1)
                return

    async def folded(self, round: int) -> float | None:
        """Wait for the work that the round has left for after its publish. Returns when it ended, if there was any."""
        await self.published(round)
        while True:
            with suppress(Unavailable):
                version = await get_version(self._admin, self.name, round, (await self.latest(seen=round)).manifest)
                if not version.manifest.deferred:
                    return None
                await wait_for_fold(self._admin, self.name, round, is_urgent=False)
                return time.time()

    async def latest(self, seen: int | None = None) -> VersionId:
        latest = await get_latest(self._admin, self.name, seen)
        return VersionId(latest.version, latest.manifest)

    async def draft(self, plan: Plan, workload: Workload) -> str | None:
        """Begin to create the model and return its draft, or None if it is there to be continued."""
        if not any(model.name == self.name and model.version is not None for model in (await self.cluster()).models):
            policy = api.NewPolicy(**asdict(plan.policy(workload)))
            request = api.NewModel(name=self.name, layout=workload.layout, policy=policy, id=secrets.token_hex(8))
            return (await change(self._admin, "POST", route("models"), api.Draft, request)).id
        latest = await self.latest()
        version = await get_version(self._admin, self.name, latest.number, latest.manifest)
        if (await get_origin(self._admin, version.manifest)).layout != workload.layout:
            raise Refused(
                f"model {quote(self.name)} was not made by a benchmark with these shapes, so it is "
                "left alone; give the same sizes or another --model"
            )
        return None

    async def finish_draft(self, draft: str) -> None:
        await self._admin.ask("POST", self._path("ready", id=draft), api.ModelStatus, hold_s=limits.LONGEST_WAIT_S)

    async def take_over(self, plan: Plan, workload: Workload) -> None:
        """Finish a round that an earlier run left half done, and set this run's policy."""
        status = await self.status()
        if status.accepted or not status.open:
            await self.close(status.round)
            await wait_for_version(self._admin, self.name, status.round - 1, timeout_s=plan.timeout_s)
        await change(self._admin, "PATCH", self._path("policy"), api.Policy, plan.policy(workload))

    async def enrol(self, access: Access, count: int) -> None:
        sites = [
            api.NewSite(name=site_name(site), token_hash=token_hash(access.site_token(self.name, site)))
            for site in range(count)
        ]
        for first in range(0, count, limits.SITES_PER_REQUEST):
            request = api.NewSites(sites=sites[first : first + limits.SITES_PER_REQUEST])
            await change(self._admin, "POST", self._path("sites"), list[api.Enrolled], request)

    async def close(self, round: int) -> None:
        while True:
            with suppress(Unavailable):
                await change(self._admin, "POST", self._path("rounds", round, "close"), api.Closed)
                return

    async def version(self, number: int) -> api.VersionStatus:
        await self.latest(seen=number)
        for version in (await self.status()).versions:
            if version.version == number:
                return version
        raise Unavailable(f"the status of model {self.name} does not list version {number}")

    async def receipts(self, version: VersionId) -> Receipts:
        return await self._admin.get(self._path("versions", version.number, "receipts", id=version.manifest), Receipts)

    async def settle(self) -> bool:
        """Wait until the last round's copying and collecting are over, so that they do not count against the next."""
        deadline, seen = time.monotonic() + SETTLE_S, None
        while time.monotonic() < deadline:
            status = await self.cluster()
            stored = (status.blobs, [node.usage and node.usage.disk_bytes for node in status.nodes])
            # With too few nodes left, the missing copies have nowhere to go.
            copying = status.blobs_short_of_copies > status.blobs_unreachable
            room = sum(node.state in ("up", "slow") for node in status.nodes) >= status.copies
            if stored == seen and not (copying and room):
                return True
            seen = stored
            await asyncio.sleep(SETTLE_POLL_S)
        return False
