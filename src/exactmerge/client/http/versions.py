"""Finds the newest version, waits for the next, and says where the pieces of each are served."""

import asyncio
import logging
import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import aiohttp
from msgspec.structs import replace

from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.caches import CachedPath
from exactmerge.client.http.download import Span
from exactmerge.client.http.transport import Transport, parse, route
from exactmerge.client.units import whole_number
from exactmerge.errors import Damaged, ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.manifest import KINDS, Kind, Manifest, Origin, Piece
from exactmerge.formats.pack import digest
from exactmerge.formats.scores import BEST, HELD, Which, uncompared_text

# A paused node looks like one with no news until the poll should have ended, so this bounds what such a node costs.
log = logging.getLogger(__name__)

POLL_S = 8.0
LONGEST_POLL_S = 20.0  # The manual promises that a proxy sees no longer silence, whatever a crowded node would like.


@dataclass(frozen=True)
class Version:
    manifest: Manifest
    digest: str
    _spans: dict[Kind, list[Span]] = field(default_factory=dict, compare=False, repr=False)

    @classmethod
    def of(cls, data: bytes) -> "Version":
        return cls(parse(data, Manifest), digest(data))

    @property
    def number(self) -> int:
        return self.manifest.version

    def spans(self, kind: Kind) -> list[Span]:
        """One for each shard."""
        if kind == "residual" and self.manifest.deferred:
            raise ValueError("only the version's exact manifest has its residuals; see get_exact")
        if kind not in self._spans:
            path = route("models", self.manifest.model, "versions", self.number, kind, id=self.digest)
            self._spans[kind] = _spans(kind, path, [result.piece(kind) for result in self.manifest.shards])
        return self._spans[kind]

    def update_spans(self) -> list[Span]:
        """What a site fetches if it holds the version before."""
        return [self.spans(kind)[at] for at, result in enumerate(self.manifest.shards) for kind in result.wanted]


def fixed_spans(origin: Origin) -> list[Span]:
    """One for each of `Layout.fixed_chunks()`."""
    # The node ignores `model`. It keeps a caching proxy from mixing up two models that had the same name.
    path = route("models", origin.model, "versions", 0, "fixed", model=origin.model_id)
    return _spans("fixed", path, [fixed.piece for fixed in origin.fixed])


def _spans(kind: str, path: str, pieces: Sequence[Piece]) -> list[Span]:
    spans, offset = [], 0
    for item, piece in enumerate(pieces):
        spans.append(Span(kind, item, path, offset, piece.size, piece.hash))
        offset += piece.size
    return spans


def _heeded(transport: Transport, latest: Latest) -> Latest:
    transport.nodes.note_all_down(latest.down, asyncio.get_running_loop().time())
    transport.replaced_ledgers = transport.replaced_ledgers.union(latest.replaced_ledgers)
    return replace(latest, drawn=True) if latest.may_rejoin else latest  # This client's pulls name the withdrawals.


async def get_latest(transport: Transport, model: str, seen: int | None = None, ranked: bool = False) -> Latest:
    """The newest version, which is never below `seen`. With `ranked`, its `best` goes by every score so far."""
    path = route("models", model, "latest", seen=seen, ranked="true" if ranked else None)
    return _heeded(transport, await transport.get(path, Latest))


def which_version(version: object) -> Which:
    return version if version in (HELD, BEST) else whole_number(version, "the version, unless it is best or held,", 0)


def best_version(latest: Latest) -> int:
    if latest.best is None:
        raise Refused(
            "the model has no best version yet: that takes `model policy --best METRIC`, and scores by that metric",
            "not_found",
        )
    if latest.uncompared:
        log.warning("%s", uncompared_text(latest.best, latest.uncompared))
    return latest.best


async def is_called_down(transport: Transport, model: str, through: str, url: str | None) -> bool:
    """By another node. Every second that a large upload stands still is a second more of the round.

    Without `url`, a proxy has hidden which node has the upload. Then any that has just failed may be the one.
    """
    path = route("models", model, "latest")
    with suppress(ExactMergeError, aiohttp.ClientError, OSError):
        if url is None:
            if not (nodes := transport.nodes).may_hide_nodes(through):
                return False
            _heeded(transport, parse(await transport.ask_once(through, path), Latest))
            return nodes.may_hide_nodes(through) and nodes.one_just_failed(asyncio.get_running_loop().time())
        if through != url:  # a load balancer
            return url in parse(await transport.ask_once(through, path), Latest).down
        if found := await transport.ask_around(url, path):
            return url in _heeded(transport, parse(found[1], Latest)).down
    return False


async def wait_for_version(
    transport: Transport,
    model: str,
    after: int,
    seen: int | None = None,
    timeout_s: float | None = None,
    is_news: Callable[[Latest], bool] | None = None,
    known_deadline: float | None = None,
) -> Latest:
    """Returns once there is a version above `after`, a request for a resend or other news, or the time is up.

    A node holds no poll if the round's deadline is not the `known_deadline`, so `is_news` must then say yes.
    """
    clock = asyncio.get_running_loop().time
    deadline = clock() + (math.inf if timeout_s is None else timeout_s)
    poll_s = POLL_S
    while True:
        wait_s = max(0.0, min(poll_s, deadline - clock()))
        path = route("models", model, "latest", seen=seen, after=after, wait=f"{wait_s:.3f}", deadline=known_deadline)
        latest = _heeded(transport, await transport.get(path, Latest, hold_s=wait_s, probes=False))
        if latest.version > after or latest.resend or (is_news and is_news(latest)) or clock() >= deadline:
            return latest
        seen, poll_s = latest.version, min(max(POLL_S, latest.poll_s), LONGEST_POLL_S)


async def get_document(transport: Transport, path: str, expected: str | None) -> bytes:
    cached = CachedPath(path)

    async def action(attempt: Attempt) -> bytes:
        with cached.tried_by(attempt) as asked:
            data = await attempt.read("GET", asked)
            if expected is not None and digest(data) != expected:
                raise Damaged(f"{path} does not match its hash")
        return data

    return await transport.call(action)


def manifest_path(model: str, version: int, manifest_digest: str | None) -> str:
    return route("models", model, "versions", version, "manifest", id=manifest_digest)


async def get_version(transport: Transport, model: str, version: int, manifest_digest: str | None = None) -> Version:
    return Version.of(await get_document(transport, manifest_path(model, version, manifest_digest), manifest_digest))


async def wait_for_fold(transport: Transport, model: str, number: int, is_urgent: bool = True) -> Latest:
    """For as long as that version's fold can go on. It `is_urgent` if the caller can do nothing else meanwhile."""
    clock, log_level = asyncio.get_running_loop().time, logging.INFO if is_urgent else logging.DEBUG
    urgent, went_on_at = "true" if is_urgent else None, clock()
    path = route("models", model, "latest", after=number, folded="true", urgent=urgent, wait=POLL_S)
    while True:
        latest = _heeded(transport, await transport.get(path, Latest, hold_s=POLL_S, probes=False))
        if latest.fold or latest.version != number:
            return latest
        if not latest.fold_lacks:
            went_on_at = clock()
        elif clock() - went_on_at > transport.patience_s:
            raise Unavailable(f"the fold of version {number} cannot go on. {latest.fold_lacks}", "folding")
        log.log(log_level, "waiting for the fold of version %d, which makes its exact weights", number)
        if latest.resend:  # No node holds such a poll, and the site may be training for a long time yet.
            await asyncio.sleep(POLL_S)


async def get_exact(transport: Transport, version: Version) -> Version:
    """The same version, with every residual and no spill. It waits for the fold."""
    if not version.manifest.deferred:
        return version
    await wait_for_fold(transport, version.manifest.model, version.number)
    path = route("models", version.manifest.model, "versions", version.number, "fold", id=version.digest)
    return Version.of(await get_document(transport, path, None))


async def get_expected(transport: Transport, version: Version) -> Version | None:
    """The next version as far as this one's fold shows it: with the new grids, and still with these heads.

    It waits for the fold. None if there is none, or if the next version has come or never will.
    """
    if not version.manifest.deferred:
        return None
    latest = await wait_for_fold(transport, version.manifest.model, version.number, is_urgent=False)
    if latest.manifest != version.digest or latest.ended:
        return None
    exact = await get_version(transport, version.manifest.model, version.number, latest.fold)
    pairs = enumerate(zip(version.manifest.shards, exact.manifest.shards, strict=True))
    sources = {at: exact if start.deferred and folded.grid.size else version for at, (start, folded) in pairs}
    rows = ((source.manifest.shards[at], source is exact) for at, source in sources.items())
    shards = tuple(replace(row, update=("patch" if row.patch.size else "grid",) * is_new) for row, is_new in rows)
    kinds: list[Kind] = [kind for kind in KINDS if kind != "residual"]
    spans = {kind: [source.spans(kind)[at] for at, source in sources.items()] for kind in kinds}
    manifest = replace(version.manifest, version=version.number + 1, parent=version.digest, shards=shards)
    return Version(manifest, exact.digest, spans)


async def get_origin(transport: Transport, manifest: Manifest) -> Origin:
    return parse(await get_document(transport, route("models", manifest.model, "origin"), manifest.origin), Origin)
