"""Telling sites of new versions, and serving their files."""

import asyncio
import re
from bisect import bisect_left, bisect_right
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.flow.constants import TRICKLE_BYTES, TRICKLE_S
from exactmerge.formats.api import Latest
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import KINDS, Manifest, Origin, Receipts
from exactmerge.formats.names import SiteName
from exactmerge.formats.pack import Buffer, digest
from exactmerge.formats.scores import Goal
from exactmerge.rounds import rules, sampling, settings
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.reports import history, status
from exactmerge.rounds.review import exposure
from exactmerge.rounds.scores import asking, filing, ranking
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.gateway import access_log
from exactmerge.server.gateway.access import check_site_token
from exactmerge.server.gateway.call import BYTES, MODEL, WRITE_BYTES, Access, BadRange, Call, Number, Routes, Wait
from exactmerge.server.gateway.overload.fair_share import CROWD
from exactmerge.server.gateway.overload.polling import Poll
from exactmerge.server.gateway.renewing import renew
from exactmerge.server.gateway.routes import derived
from exactmerge.server.store.catalog import MANIFEST, ORIGIN, RECEIPTS, PieceFile, check_folded
from exactmerge.wire.transport import PAUSE_BYTES

CACHE_HEADER = "Exactmerge-Cache"  # of a request; see deploy-examples/nginx-cache.conf
BYPASS_CACHE = 418  # the status on which that cache asks again, for the whole answer at once
# `private`, so that no cache hands weights to a caller whose token it has not had checked.
IMMUTABLE = "private, max-age=31536000, immutable"
RESEND_AFTER_S = 4.0
LARGE_PIECE_BYTES = 4 * limits.MIB

routes = Routes()


class LatestQuery(Struct):
    seen: Number = 0  # the highest version that the caller knows of
    after: Number | None = None  # wait for a version above this one...
    wait: Wait = 0.0  # ...for at most so many seconds
    deadline: float | None = None  # that the caller knows of, or 0 for none. Any other ends the wait.
    ranked: bool = False  # `best` must go by every score so far. A poll for versions need not wait for that.
    folded: bool = False  # the wait also ends once the newest version has no fold under way
    urgent: bool = False  # an admin needs that fold, which then gives way to the sites' downloads only for a while


class FreshQuery(Struct):
    fresh: str = ""  # any text, which gets the request past a cache that has a damaged copy


class FileQuery(FreshQuery):
    id: str | None = None  # the digest of the manifest that describes the file: the published one, or the exact one
    model: str | None = None  # the model's id. A cache keeps files by these two, and the node vouches for them.
    # FIRST-LAST: only these bytes, as a file of their own. It gets past a proxy that drops the Range header.
    range: Annotated[str, Meta(pattern=r"^[0-9]{1,18}-[0-9]{1,18}(?!\n)$")] | None = None


@routes.add("GET", MODEL + "/latest", Access.MODEL, query=LatestQuery, answer=Latest, current=False)
async def latest(call: Call) -> Latest | web.StreamResponse:
    """The newest version. With `after` and `wait`, the answer comes as soon as there is a newer one."""
    asked, services, mirror = call.query(LatestQuery), call.services, call.services.mirror
    # The answer needs a view that is current as of the request. Sites that wait can share one write for that.
    syncs_begun = mirror.syncs_begun
    services.check_serving()
    if call.site is None:
        await mirror.sync()
    await mirror.check(lambda _: call.model)
    renew(call)
    if asked.urgent and call.site is None:
        services.hurry_fold(call.model)

    def resend() -> bool:
        if call.site is None or not rules.wanted_again(services.view, call.model, call.site):
            return False
        copies = services.view.upload_copies(call.model.blob(call.model.entries[call.site].upload))
        return not mirror.just_left(copies.holders, RESEND_AFTER_S)

    had_ended, requests = call.model.has_ended, call.model.asked

    def has_news() -> bool:
        model = call.model
        if model.has_ended != had_ended or (model.asked is not requests and asking.open_requests(model, call.site)):
            return True
        if asked.deadline not in (None, model.deadline or 0) or (asked.folded and not model.is_folding):
            return True
        return asked.after is None or model.version > asked.after or resend() or services.stopping

    await Poll(call, asked.wait, has_news).wait(syncs_begun)
    await mirror.sync_since(syncs_begun)
    standing = await services.standings.of(call.model) if asked.ranked else None
    if call.site:
        check_site_token(services.view, SiteName(call.path("model"), call.site), call.token)
    model = call.model
    ranked = model.ranked(standing) if standing else model
    if model.version < asked.seen:
        raise Unavailable(
            f"this cluster is at version {model.version}, and the caller has seen {asked.seen}; "
            "if the admin has restored it from a backup, pull into a new folder",
            "behind",
        )
    waiting_for, stalled = status.told_to_sites(model, model.round.opened_at + mirror.seen_open_s(model.name))
    if call.site in model.roll.paused and not model.has_ended:
        waiting_for, stalled = "other sites, since an admin has paused this one", True
    if placement.lack_of_quorum(services.view, placement.serving(services.view)):
        waiting_for = f"the cluster's own nodes, of which fewer than {services.view.quorum} are up and can take uploads"
        stalled = True
    # As the round's close goes by it. This node's time of day may be wrong.
    age_s = mirror.age(model.name).believed_s(host.now(), services.view, services.store.holdings.incarnation)
    is_drawn, sits_out = call.site is None or sampling.is_drawn(model, call.site), model.sits_out(call.site or "")
    answer = Latest(
        version=model.version,
        manifest=model.versions[model.version].manifest,
        open=model.round.open and not model.has_ended,
        deadline=model.deadline,
        now=model.round.opened_at + age_s,
        round_s=model.policy.round_every_s,
        kept=sorted(model.versions),
        receipt=model.receipt(call.site) if call.site else None,
        resend=resend(),
        down=services.down(),
        model_id=model.round.model_id,
        set_aside=model.is_set_aside(call.site or ""),
        waiting_for=waiting_for,
        stalled=stalled,
        settings=settings.of(model, call.site),
        upload_tolerance=model.policy.upload_tolerance,
        max_update=model.policy.max_update,
        allow_unverified=bool(model.policy.allow_unverified),
        poll_s=call.request.app[CROWD].poll_s,
        metrics=model.entries[call.site].measures.metrics if call.site in model.entries else {},
        exposed=exposure.told_to(model, call.site or ""),
        forks=tuple(fork for fork in model.round.forks if fork[0] < model.version),
        factors=model.entries[call.site].recent[0] if call.site in model.entries else "",
        restored_to=model.round.forks[-1][0] if model.round.forks else None,
        restored_at=model.round.forks[-1][1] if model.round.forks else None,
        sampled=sampling.takes_turns(model),
        drawn=is_drawn and not sits_out,
        may_rejoin=is_drawn and sits_out,
        ended=model.has_ended,
        best=ranked.best,
        uncompared=ranking.uncompared(ranked),
        best_by=Goal.of(model.policy.best or "").metric,
        score_turn=filing.turn(services.view, model),
        asked=asking.open_requests(model, call.site),
        why_private=filing.why_private(services.view, model, call.site) if call.site else "",
        paused=model.policy.paused or call.site in model.roll.paused,
        sealed=model.seals(model.version + 1),
        refuse_outliers=model.policy.refuse_outliers,
        receipts_from=erasure.receipts_from(services.view, model, call.site) if call.site else 0,
        withdrawn=model.sites[call.site].withdrawn if call.site else None,
        heeded=model.sites[call.site].heeded if call.site else "",
        took_back=model.took_back(call.site or ""),
        replaced_ledgers=services.view.founding.replaces,
        fold=model.versions[model.version].exact_manifest,
        fold_lacks=status.fold_lacks(services.view, model),
    )
    if answer.receipt and answer.receipt.round > answer.version:
        await services.confirm_receipt(answer.receipt)
    await services.confirm_version(model)
    if call.response is None:
        return answer
    await call.response.write_eof(encode(answer))
    return call.response


def byte_range(header: str | None, size: int) -> tuple[int, int] | None:
    """The start and end that a Range header asks for. As HTTP allows, any other form means the whole file."""
    match = re.fullmatch(r"bytes=(\d{0,18})-(\d{0,18})", header or "", re.ASCII)
    if match is None or not any(match.groups()):
        return None
    first, last = match.groups()
    start, end = (int(first), min(size, int(last or size) + 1)) if first else (max(0, size - int(last)), size)
    if start >= end:
        raise BadRange(size)
    return start, end


def _tags(header: str) -> set[str]:
    return {tag.strip() for tag in header.split(",")}


async def _send_ahead(call: Call, parts: Sequence[Buffer]) -> None:
    """It gives way to a round. A refusal would cost a handshake at each try, and stop nothing under way."""
    for left in (memoryview(part) for part in parts):
        while left:
            is_trickle = not call.services.admission.has_a_step_ahead()
            step = TRICKLE_BYTES if is_trickle else WRITE_BYTES
            await call.write(left[:step])
            left = left[step:]
            if is_trickle:
                await asyncio.sleep(TRICKLE_S)


async def _send_pieces(
    call: Call, file: PieceFile, start: int, end: int, begin: Callable[[], Awaitable[object]], is_ahead: bool
) -> None:
    """Small pieces that are at hand share a step."""
    (addresses, offsets, cache), gathered, gathered_bytes = file, list[Buffer](), 0

    async def send(*parts: Buffer) -> None:
        if size := sum(map(len, parts)):
            await begin()  # Only now, so that a first piece that cannot be read is an error with a cause.
            call.services.store.meters.for_sites.bytes += size
            if is_ahead and (call.services.admission.is_behind or not parts[1:]):
                await _send_ahead(call, parts)
            else:
                await (call.write_together(parts) if parts[1:] else call.write(parts[0]))

    for number in range(bisect_right(offsets, start) - 1, bisect_left(offsets, end)):
        part = slice(max(0, start - offsets[number]), end - offsets[number])
        at_hand = cache.peek(addresses[number]) if addresses[number].size <= WRITE_BYTES else None
        if at_hand is not None:
            gathered.append(wanted := at_hand[part])
            gathered_bytes += len(wanted)
        if at_hand is None or gathered_bytes >= WRITE_BYTES:
            await send(*gathered)
            gathered, gathered_bytes = [], 0
        if at_hand is None:
            async with cache.hold(addresses[number]) as data:
                wanted = data[part]
                # What a stalled reader leaves unsent would keep a large piece in memory after the cache has let it go.
                copied = min(len(wanted), PAUSE_BYTES) if len(data) > LARGE_PIECE_BYTES else 0
                await send(wanted[: len(wanted) - copied])
                await send(bytes(wanted[len(wanted) - copied :]))
    await send(*gathered)


def _is_too_long_for_cache(headers: Mapping[str, str], size: int) -> bool:
    """Whether a region's cache asks for this slice for an answer that is longer than it can hold open."""
    if not re.fullmatch(r"[0-9]{1,18}", most := headers.get(f"{CACHE_HEADER}-Bytes", "")):
        return False
    start, end = byte_range(headers.get(f"{CACHE_HEADER}-Range"), size) or (0, size)
    return end - start > int(most)


async def _send(
    call: Call, tag: str, file: PieceFile | memoryview, may_change: bool = False, is_exact: bool = False
) -> web.StreamResponse:
    """A file that is either one document or pieces end to end. What a site fetches ahead is no part of its wait."""
    headers, etag = call.request.headers, f'"{tag}"'
    size = len(file) if isinstance(file, memoryview) else file.offsets[-1]
    if _is_too_long_for_cache(headers, size):
        return web.Response(status=BYPASS_CACHE, headers={"Cache-Control": "no-store", "X-Accel-Expires": "0"})
    lasting = call.number("version") in call.model.versions and not may_change  # A held one may be merged again.
    fixed = {"ETag": etag, "Cache-Control": IMMUTABLE if lasting else "no-store", "Accept-Ranges": "bytes"}
    if lasting and headers.get(CACHE_HEADER) == "revalidates":
        fixed["X-Accel-Expires"] = "@1"  # nginx keeps it as expired since 1970, and so asks again before each use.
    if not {etag, "*"} & _tags(headers.get("If-Match", "*")):
        raise Refused("the file has another ETag than If-Match names", "changed")
    if {etag, f"W/{etag}", "*"} & _tags(headers.get("If-None-Match", "")):
        return web.Response(status=304, headers=fixed)
    start, end = byte_range(f"bytes={call.request.query.get('range', '')}", size) or (0, size)
    asked = byte_range(headers.get("Range"), end - start) if headers.get("If-Range", etag) == etag else None
    if asked:
        fixed["Content-Range"] = f"bytes {asked[0]}-{asked[1] - 1}/{end - start}"
        start, end = start + asked[0], start + asked[1]

    async def begin() -> web.StreamResponse:
        return call.response or await call.start(end - start, 206 if asked else 200, **fixed)

    if isinstance(file, memoryview):
        fixed["Content-Type"] = "application/json"
        response = await begin()
        await call.write(file[start:end])
        return response
    if call.request.method != "HEAD":
        await _send_pieces(call, file, start, end, begin, is_ahead=bool(call.site) and is_exact)
    if call.site and end == size and call.request.method != "HEAD" and "-" not in (name := call.path("file")):
        if not is_exact:
            call.services.timings.note(call.path("model"), call.number("version"), name, call.site)
        elif name in history.GRID_FILES:
            call.services.timings.note(call.path("model"), call.number("version") + 1, history.AHEAD, call.site)
    return await begin()


async def kept_version(call: Call) -> tuple[Model, int]:
    """The version in the path. A node hears of a new one a moment after the node that told the caller."""
    number, mirror = call.number("version"), call.services.mirror
    call.services.check_serving()
    await mirror.check(lambda view: view.model(call.path("model")).kept(number))
    return call.model, number


@routes.add("GET", MODEL + "/origin", Access.MODEL, query=FreshQuery, answer=Origin)
async def origin(call: Call) -> web.StreamResponse:
    """The model's layout, and all else about it that never changes."""
    data, _ = await call.services.catalog.document(call.model.version_blob(0), ORIGIN, Origin)
    return web.Response(body=bytes(data), content_type="application/json")


@routes.add(
    "GET",
    MODEL + "/versions/{version}/{file}",
    Access.SITE | Access.EXPORTERS,
    query=FileQuery,
    answer=BYTES,
    current=False,
)
async def version_file(call: Call) -> web.StreamResponse:
    """An immutable file of a version: manifest, fold, head, head_patch, spill, base, grid, patch or fixed.

    The admin may also read residual and receipts. A held version is for the admin, and for the sites that were asked
    by name to score it. One Range and the ETag are honoured. `fold` is the exact manifest, which describes the
    residual, and with its digest as `id` any other file. Only version 0 has `fixed`. `syndrome-N` and `history-N`
    are of shard N, for a site that catches up.
    """
    number, file, catalog = call.number("version"), call.path("file"), call.services.catalog
    asked = call.query(FileQuery)

    def find_manifest(_: object = None) -> str:
        found = filing.shown_to(call.model, call.site, number) if call.site else call.model.stored(number)
        if asked.model not in (None, call.model.round.model_id):
            raise Refused(f"this cluster's model {call.model.name} has another id", "not_found")
        if asked.id not in (None, found.manifest, found.exact_manifest):
            raise Refused(f"this cluster's version {number} has another manifest", "not_found")
        if file not in ("fold", "residual"):
            return asked.id or found.manifest
        check_folded(call.model, number)
        if file == "residual" and asked.id not in (None, found.exact_manifest):
            raise Refused(f"the residual of version {number} is described by its file `fold`", "not_found")
        return found.exact_manifest or ""

    call.services.check_serving()
    if call.admin and file == "receipts":  # An erasure rewrites them, so an old view may name a site that has left.
        await call.services.mirror.sync()
    await call.services.mirror.check(find_manifest)
    if number not in call.model.versions:  # A held merge may have been withdrawn, and another published in its place.
        await call.services.mirror.sync()
        if (site := call.site) and call.model.asked.shown != number:
            await call.services.mirror.transact(
                lambda view: asking.show(view, call.model.name, site, number, host.wall()), "show"
            )
    model, manifest = call.model, find_manifest()
    if call.site and file in ("residual", "receipts"):
        raise Refused(f"only the admin may read a version's {file}", "forbidden")
    call.services.store.health.check_not_degraded()
    pieces: PieceFile | memoryview
    is_exact = manifest != model.stored(number).manifest
    if file in ("manifest", "fold") and is_exact:
        pieces, _ = await catalog.exact_document(model, number)
    elif file in ("manifest", "fold"):
        pieces, _ = await catalog.document(model.version_blob(number), MANIFEST, Manifest)
    elif file == "receipts":
        pieces, _ = await catalog.document(model.version_blob(number), RECEIPTS, Receipts)
        return await _send(call, digest(pieces), pieces, may_change=True)
    elif file == "fixed" and number == 0:
        pieces = await catalog.file(model, 0, None)
    elif derived.FILE.fullmatch(file) and not is_exact:
        pieces = await derived.file_of(call.services, model, number, file)
    elif file in KINDS:
        pieces = await catalog.file(model, number, file, is_exact)
    else:
        raise Refused(f"version {number} has no file {quote(file)}", "not_found")
    if call.admin and file not in ("manifest", "fold", "receipts"):
        await access_log.release_version(call, model, number)
    may_change = file == "fold" and is_exact and asked.id != manifest  # A recovery may repeat the fold.
    return await _send(call, f"{manifest}-{file}", pieces, may_change, is_exact)
