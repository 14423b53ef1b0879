"""Putting a backup's lines into a cluster's log."""

import logging
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import islice

from msgspec.structs import replace

from exactmerge.client.admin.backup.archive import Blobs
from exactmerge.client.admin.backup.finding import lines_in
from exactmerge.client.admin.backup.taking import facts_of
from exactmerge.client.admin.oversight import Oversight
from exactmerge.client.http.transport import route
from exactmerge.errors import Refused, quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.rounds.archive import salvage
from exactmerge.rounds.archive.backup import Backup, batches_of_lines, in_gaps, lacking_lines, marks_of
from exactmerge.rounds.archive.snapshots import Snapshot, includes
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.state.facts import LOG_ID, BlobId

WORK_S = 600.0  # for which a node may be silent while it copies a blob or writes a model's facts

log = logging.getLogger(__name__)


def lines_of(blobs: Blobs, sources: Sequence[Backup], unread: list[str]) -> Iterator[Action]:
    """A volume that several of them share is read once."""
    read = set[object]()
    for source in sources:
        for volume in (each for each in source.log_volumes if each not in read):
            if (lines := lines_in(blobs, blob := BlobId(LOG_ID, volume.round, volume.hash))) is None:
                unread.append(str(blob))
            yield from islice(lines or (), volume.rows)
        read.update(source.log_volumes)
        yield from source.log


def _without_damaged(source: Backup, blobs: Blobs) -> Backup:
    whole = (each for each in source.log_volumes if blobs.has(BlobId(LOG_ID, each.round, each.hash), each.size))
    return replace(source, log_volumes=tuple(whole))


def _erased_since(sources: Sequence[Backup], cluster: Backup) -> set[tuple[str, str]]:
    """The models and sites that the cluster or the first source has erased since any source."""
    return {
        (was.name, site)
        for source in sources
        for was in source.models
        for now in filter(None, (cluster.model(was.id), sources[0].model(was.id)))
        for site in was.sites
        if tokens.was_erased_since(site, was.ended, now.ended)
    }


def _without_erased(line: Action, erased: Collection[tuple[str, str]]) -> Action:
    for name, site in erased:
        if name in chain.models_naming(line, site):
            line = chain.erased(line, quote(site))
    return line


def _send(admin: Oversight, lines: list[Action], **query: object) -> None:
    admin.run(admin.transport.ask("POST", route("restore", "log", **query), object, lines, WORK_S))


def _append(admin: Oversight, lines: Iterable[Action], own: Sequence[Action]) -> None:
    """Another restore may be adding the same lines, or a paused node an earlier attempt at them."""
    known, read = marks_of(own), len(own)
    for batch in batches_of_lines(lacking_lines(lines, frozenset(known))):
        while lacking := list(lacking_lines(batch, known)):
            try:
                _send(admin, lacking, after=read)
                break
            except Refused as refusal:
                if refusal.code != "stale":
                    raise
            news = list(admin.log_lines(read))
            known |= marks_of(news)
            read += len(news)


def _fill(admin: Oversight, lines: Iterable[Action], own: Sequence[Action], cluster: Backup, gives_up: bool) -> None:
    """To write a part of a lost file gives up the rest of it, which a disk might yet bring back."""
    found, places = {line.number: line for line in lines}, iter(own)
    for volume in cluster.log_volumes:
        gaps = [line.number for line in islice(places, volume.rows) if line == chain.lost(line.number)]
        offered = [found[number] for number in gaps if number in found]
        if gaps and (gives_up or len(offered) == len(gaps)):
            _send(admin, offered, file=volume.round, after=len(own))


def put_back_log(
    admin: Oversight, blobs: Blobs, taken: Backup, every: Sequence[Snapshot], cluster: Backup
) -> list[str]:
    """The lines of `taken` that the cluster lacks. Other snapshots fill the gaps of both, and know of later erasures.

    Returns the blobs that could not be read. Only if there are none does the cluster give up what is still lost.
    """
    own, unread, found = list(admin.log_lines()), list[str](), list[Action]()
    if has_lost := any(line.action == chain.LOST for line in own):
        cluster = facts_of(admin, look=True)  # With each file and each erasure of those lines.
    fillers = salvage.before([taken] * bool(taken.gaps) + [cluster] * has_lost, every)
    sources = [taken, *(_without_damaged(each, blobs) for each in fillers)]
    later = lines_of(blobs, salvage.last_after(taken, every), [])
    amended = {line.hash: line for line in later if chain.ERASED in line.detail}
    erased = _erased_since(sources, cluster)

    def cleaned(lines: Iterable[Action]) -> Iterator[Action]:
        return (_without_erased(amended.get(line.hash, line), erased) for line in lines)

    if has_lost:
        earlier = lines_of(blobs, [each for each in sources if includes(cluster, each)], unread)
        found = in_gaps(lines_of(blobs, sources, unread), own, earlier)
        try:
            _fill(admin, cleaned(found), own, cluster, gives_up=not unread)
        except Refused as refusal:
            if refusal.code != "stale":
                raise
            return put_back_log(admin, blobs, taken, every, cluster)
    placed = {line.hash for line in found}
    _append(admin, cleaned(line for line in lines_of(blobs, sources, unread) if line.hash not in placed), own)
    for blob in (unread := list(dict.fromkeys(unread))):
        log.warning("the backup's blob %s cannot be read, so its lines of the log are not restored", blob)
    return unread
