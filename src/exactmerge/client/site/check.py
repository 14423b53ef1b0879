"""Tests a site's set-up before any training, and says what to mend. It uploads nothing of the site's."""

import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

import aiohttp
from msgspec import Struct

from exactmerge.checkpoints.peft.adapter import Adapter, stamp_of
from exactmerge.client.http.addresses import Urls, parse_urls
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.download import download
from exactmerge.client.http.links import proxy_for
from exactmerge.client.http.trial import TRIAL_BYTES, certificate_end, try_upload
from exactmerge.client.http.versions import Version, get_latest, get_origin, get_version
from exactmerge.client.site.notes import objection_to_plain
from exactmerge.client.site.pull.pieces import Pieces
from exactmerge.client.site.pull.space import pull_bytes
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.push import dropped
from exactmerge.client.site.push.judging import check_records, check_saved_model, read_saved
from exactmerge.client.site.push.pushes import saved_digest
from exactmerge.client.site.timing import download_bytes, reserve_s, upload_bytes
from exactmerge.client.site.workspace import Workspace
from exactmerge.client.units import size_text, time_text, whole_number
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.api import Identity, Latest
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Origin
from exactmerge.formats.upload import check_verdict, lack_of_proof, largest_upload, name_of
from exactmerge.limits import MIB, RECENT_ADAPTERS

SAMPLE_BYTES = 4 * MIB
RENEW_DAYS = 30
PATIENCE_S = 3.0


class Finding(Struct, frozen=True):
    check: Literal[
        "link", "certificate", "token", "download", "upload", "time", "disk", "adapter",
        "records", "gpu", "tokens", "training",
    ]  # fmt: skip
    state: Literal["ok", "warning", "failed"]
    message: str


def _certificate(url: str, ca: str | None) -> Finding:
    """For an address whose certificate the client has just accepted."""
    parts = urlsplit(url)
    if parts.scheme == "http":
        if parts.hostname in ("127.0.0.1", "::1", "localhost"):
            return Finding("certificate", "ok", f"{url} is on this machine and needs none")
        return Finding("certificate", "failed", f"{url} is not encrypted; ask the admin for the https:// address")
    try:
        end = Client.run(certificate_end(url, ca, PATIENCE_S))
    except (OSError, aiohttp.ClientError) as error:
        return Finding("certificate", "warning", f"{url} is trusted, but its expiry could not be read: {error}")
    days = (end - time.time()) // 86400
    text = f"{url} is trusted by {ca or 'this system'} and valid for {days:.0f} more days"
    return Finding("certificate", "ok", text) if days > RENEW_DAYS else Finding("certificate", "warning", text)


def _connect(url: str, token: str, ca: str | None) -> tuple[list[Finding], Identity | None]:
    started, client, me, refusal = time.monotonic(), None, None, None
    try:
        with Client(url, token, ca=ca, patience_s=PATIENCE_S) as client:
            me = client.whoami()
    except ExactMergeError as error:
        if error.code == "certificate":
            return [Finding("certificate", "failed", str(error))], None
        if error.code != "unauthorized":
            return [Finding("link", "failed", str(error))], None
        refusal = Finding("token", "failed", str(error))
        if client is None:  # Nothing was sent.
            return [refusal], None
    via = f" through the proxy {proxy.url}" if (proxy := proxy_for(url)) else ""
    link = Finding("link", "ok", f"{url} answers{via} in {1000 * (time.monotonic() - started):.0f} ms")
    return [link, _certificate(url, ca), *filter(None, [refusal])], me


def _download(client: Client, version: Version) -> tuple[Finding, float]:
    """Also gives the bytes a second."""
    sample, size = [], 0
    for span in (*version.spans("head"), *version.spans("base")):
        if size < SAMPLE_BYTES:
            sample.append(span)
            size += span.size
    started = time.monotonic()
    client.run(download(client.transport, sample))
    seconds = time.monotonic() - started
    text = f"{size_text(size)} of version {version.number} arrived whole"
    if size >= SAMPLE_BYTES:  # Less would time the round trips and not the link.
        base_s = sum(result.base.size for result in version.manifest.shards) * seconds / size
        text += f" at {8e-6 * size / seconds:.0f} Mbit/s, so a first pull takes about {time_text(base_s)}"
    return Finding("download", "ok", text), size / seconds


def _upload(client: Client, origin: Origin) -> tuple[Finding, float, float]:
    """Also gives the bytes a second, and the model's max_update or else the most that it can be."""
    largest = largest_upload(origin.layout)
    try:
        trial, bytes_per_s = client.run(try_upload(client.transport, origin.model, largest))
    except ExactMergeError as error:
        return Finding("upload", "failed", str(error)), 0.0, 1e9
    text = f"a trial of {size_text(TRIAL_BYTES)} arrived whole at {8e-6 * bytes_per_s:.0f} Mbit/s"
    text += f", so a push takes at most about {time_text(largest / bytes_per_s)}"
    return Finding("upload", "ok", text), bytes_per_s, trial.max_update


def _time(layout: Layout, version: Version, now: Latest, rank: int, down_bytes_s: float, up_bytes_s: float) -> Finding:
    if rank > layout.max_rank:
        return Finding("time", "failed", f"rank {rank} is above this model's largest rank, {layout.max_rank}")
    size = sum(span.size for span in version.update_spans()) if version.number else download_bytes(layout)
    pull_s, round_s = size / down_bytes_s, now.round_s

    def push_s(rank: int) -> float:
        return upload_bytes(layout, rank, range(len(layout.matrices)), now.upload_tolerance) / up_bytes_s

    text = f"at rank {rank} a round's pull takes about {time_text(pull_s)} and its push {time_text(push_s(rank))}"
    if round_s is None:
        return Finding("time", "ok", f"{text}; rounds have no deadline")
    left_s = {each: round_s - pull_s - reserve_s(push_s(each), round_s) for each in range(1, rank + 1)}
    left = time_text(left_s[rank]) if left_s[rank] > 0 else "nothing"
    text += f", which leaves {left} of a round of {time_text(round_s)} for training"
    if left_s[rank] >= round_s / 2:
        return Finding("time", "ok", text)
    roomy = max((each for each, seconds in left_s.items() if seconds >= round_s / 2), default=None)
    advice = f"rank {roomy} would leave half" if roomy else "ask the admin for longer rounds"
    return Finding("time", "warning" if left_s[rank] > 0 else "failed", f"{text}; {advice}")


def _disk(folder: Path, origin: Origin) -> Finding:
    is_first = not Workspace(folder).stamp()
    needed = pull_bytes(origin.layout, is_first)
    existing = next(path for path in (folder, *folder.parents) if path.exists())
    try:
        tempfile.TemporaryFile(dir=existing).close()
    except OSError as error:
        return Finding("disk", "failed", f"cannot write in {existing} ({error.strerror}); choose another --from")
    free = shutil.disk_usage(existing).free
    text = f"{folder} needs {size_text(needed)} and its disk has {size_text(free)} free"
    if free < needed:
        return Finding("disk", "failed", f"{text}; free some space, or choose a folder on another disk")
    if is_first and free < (later := needed + pull_bytes(origin.layout, is_first=False)):
        return Finding("disk", "warning", f"{text}; later pulls keep the last start too, and need {size_text(later)}")
    return Finding("disk", "ok", text)


def _check_new(folder: Path, read: Adapter, space: Workspace, site: str, pulled: Unfolded, now: Latest) -> None:
    """What a push learns only as it is sent, as far as the workspace can tell."""
    factors, saved_as = name_of(read.records), saved_digest(folder)
    space.pushes.check_own(factors, pulled.origin.model_id, site)
    if now.receipt and now.receipt.round <= pulled.version and read.verdict.state != "verified":
        for pushed in space.pushes.before(now.receipt.round + 1, pulled.origin.model_id, site)[-RECENT_ADAPTERS:]:
            if pushed.factors == factors or (saved_as and pushed.saved_as == saved_as):
                raise Refused(f"it was already pushed in round {pushed.round}; train a new one from the newest pull")


def _adapter(
    client: Client,
    site: str,
    folder: Path,
    workspace: Path,
    origin: Origin,
    version: Version,
    now: Latest,
    max_update: float,
) -> Finding:
    layout, space = origin.layout, Workspace(workspace)
    stamp = stamp_of(folder, layout)
    if stamp and stamp.model_id != origin.model_id:
        raise Refused("it started from another model or cluster; pull from this one and train again")
    with tempfile.TemporaryDirectory() as scratch:
        start = space.stamp() or stamp
        if start and (start.manifest != version.digest):
            raise Refused(f"it started from version {start.version} and the newest is {now.version}; pull again")
        pulled = Unfolded(client, space.pieces if space.stamp() else Pieces(Path(scratch)), origin, version)
        read = read_saved(folder, space, pulled, start or pulled.stamp(0), assume_start=False)
        records, verified = read.records, read.verdict.state == "verified"
        check_saved_model(folder, space)
        check_verdict(read.verdict, site, vouched=False)
        dropped.check(space.folder, read.verdict.training)
        check_records(records, pulled, verified, max_update)
        _check_new(folder, read, space, site, pulled, now)
    ranks = sorted(
        {factors.rank for factors, spec in zip(records, layout.matrices, strict=True) if factors and not spec.whole}
    )
    text = f"{folder} trains {sum(map(bool, records))} of {len(records)} matrices at rank {', '.join(map(str, ranks))}"
    if not now.open or now.last_pushed > now.version:
        why = "already has this site's upload" if now.open else "is closed"
        return Finding("adapter", "warning", f"{text}, but round {now.version + 1} {why}")
    if not (verified or now.allow_unverified):
        raise lack_of_proof(origin.model, read.verdict.reason)
    text += " from a verified start" if verified else " from an unverified start, which this model allows"
    if objection := objection_to_plain(now, {}):  # The push may yet be given the metric.
        return Finding("adapter", "warning", f"{text}, but {objection}")
    return Finding("adapter", "ok", text)


def check(
    urls: Urls,
    token: str,
    ca: str | None = None,
    workspace: str | Path = "work",
    adapter: str | Path | None = None,
    rank: int | None = None,
) -> Iterator[Finding]:
    """Each address is tried on its own. A check is left out if one that it rests on fails.

    `rank` is by default that of the last pull, or else the admin's setting.
    """
    working: dict[str, Identity] = {}
    for url in parse_urls(urls):
        findings, me = _connect(url, token, ca)
        yield from findings
        working |= {url: me} if me else {}
    if not working:
        return
    me = next(iter(working.values()))
    if me.model is None:
        yield Finding("token", "failed", "this is the admin's token; a site needs one from `exactmerge site add`")
        return
    yield Finding("token", "ok", f"site {me.site} of model {me.model}")
    folder = Path(workspace).expanduser().resolve()
    with Client(list(working), token, ca=ca) as client:
        try:
            latest = client.run(get_latest(client.transport, me.model))
            version = client.run(get_version(client.transport, me.model, latest.version, latest.manifest))
            origin = client.run(get_origin(client.transport, version.manifest))
            finding, down_bytes_s = _download(client, version)
            yield finding
        except ExactMergeError as error:
            yield Finding("download", "failed", str(error))
            return
        finding, up_bytes_s, max_update = _upload(client, origin)
        yield finding
        if up_bytes_s:
            pulled, setting = Workspace(folder).stamp(), latest.settings.get("rank")
            usual = setting if isinstance(setting, int) and setting > 0 else min(16, origin.layout.max_rank)
            rank = whole_number(rank or (pulled and pulled.rank) or usual, "the rank", 1)
            yield _time(origin.layout, version, latest, rank, down_bytes_s, up_bytes_s)
        yield _disk(folder, origin)
        if adapter is not None:
            try:
                yield _adapter(
                    client, me.site or "", Path(adapter).expanduser(), folder, origin, version, latest, max_update
                )
            except ExactMergeError as error:
                yield Finding("adapter", "failed", f"{adapter}: {error}")
