"""What a snapshot can still hold when the cluster cannot read some blobs."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from itertools import islice

from msgspec.structs import replace

from exactmerge.rounds import participation
from exactmerge.rounds.archive.backup import Backup, SavedBlob, SavedModel
from exactmerge.rounds.archive.snapshots import Snapshot, builds_on, includes, tips
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.state.books import Title
from exactmerge.rounds.state.facts import LOG_ID, BlobId


def lost_uploads(model: SavedModel) -> dict[str, BlobId]:
    sites = () if model.withheld == "sealed" else model.lost
    return {site: BlobId(model.id, model.round.number, model.entries[site].upload) for site in sites}


def with_uploads(model: SavedModel, sizes: Mapping[BlobId, int]) -> SavedModel:
    """With those of its lost uploads that the backup has already, since that may be their last copy."""
    found = {site: blob for site, blob in lost_uploads(model).items() if blob in sizes}
    blobs = (SavedBlob(blob.round, blob.hash, "upload", sizes[blob]) for blob in found.values())
    return replace(model, blobs=[*model.blobs, *blobs], lost=[site for site in model.lost if site not in found])


def of_broken_versions(backup: Backup, unreadable: Collection[BlobId]) -> set[BlobId]:
    """All blobs of the versions that lack one. No snapshot keeps them, so nobody need wait for the rest."""
    pieces = {model.id_of(blob) for model in backup.models for blob in model.blobs if blob.kind == "version"}
    broken = {(blob.model_id, blob.round) for blob in pieces.intersection(unreadable)}
    return {blob for blob in pieces if (blob.model_id, blob.round) in broken}


def _without(model: SavedModel, numbers: Collection[int], unreadable: Collection[BlobId]) -> SavedModel:
    uploads = {blob.hash for blob in model.blobs if blob.kind == "upload" and model.id_of(blob) in unreadable}
    return replace(
        model,
        versions={number: version for number, version in model.versions.items() if number not in numbers},
        pins=[number for number in model.pins if number not in numbers],
        blobs=[
            blob
            for blob in model.blobs
            if (blob.round not in numbers or blob.kind == "records") and model.id_of(blob) not in unreadable
        ],
        lost=[site for site, entry in model.uploads.items() if site in model.lost or entry.upload in uploads],
    )


def _past(model: SavedModel, snapshots: Sequence[Snapshot]) -> Iterator[SavedModel]:
    """The states that it builds on, newest first."""
    own = {each.id: each for each in snapshots if (was := each.backup.model(model.id)) and builds_on(model, was)}
    while newest := tips(list(own.values())):
        yield from filter(None, [own.pop(newest[-1].id).backup.model(model.id)])


def _standing_in(was: SavedModel, model: SavedModel) -> SavedModel:
    """With the safeguards that came since, and without the uploads of sites that were erased since."""
    erased = {
        entry.upload for site, entry in was.uploads.items() if tokens.was_erased_since(site, was.ended, model.ended)
    }
    blobs = [blob for blob in was.blobs if blob.kind != "upload" or blob.hash not in erased]
    return replace(was.as_strict_as(model), blobs=blobs)


def home_of(model: SavedModel, taken: Snapshot, snapshots: Sequence[Snapshot]) -> Snapshot:
    """The snapshot whose log goes with the model. That is an earlier one if `taken` could not read the model."""
    position = model.lives[-1].lineage.position
    return next((each for each in (taken, *snapshots) if each.backup.lineage.position == position), taken)


def all_but(
    backup: Backup, unreadable: Collection[BlobId], earlier: Sequence[Snapshot], is_sound: Callable[[SavedModel], bool]
) -> Backup:
    """A model that cannot go on without one of these blobs, or lacks a fold, is as its last sound snapshot has it."""
    models, gaps = [], []
    for model in backup.models:
        numbers = {blob.round for blob in model.blobs if blob.kind == "version" and model.id_of(blob) in unreadable}
        moved = {
            number: BlobId(model.id, each.moved_to or number, each.blob) for number, each in model.versions.items()
        }
        numbers |= {number for number, blob in moved.items() if blob in unreadable}
        numbers |= {model.version} if model.is_folding else set()
        gap = f"version {', '.join(map(str, sorted(numbers)))} of model {model.name}"
        records = (blob for blob in model.blobs if blob.kind == "records" and model.id_of(blob) in unreadable)
        gaps += [f"some records of model {model.name} (file {blob.hash[:8]})" for blob in records]
        if numbers.isdisjoint({0, model.version, model.round.restores}):
            models.append(_without(model, numbers, unreadable))
            gaps += [gap] if numbers else []
            continue
        models += (_standing_in(was, model) for was in islice(filter(is_sound, _past(model, earlier)), 1))
        gaps.append(f"{gap}, and all else that is new in that model")
    volumes = tuple(blob for blob in backup.log_volumes if BlobId(LOG_ID, blob.round, blob.hash) not in unreadable)
    gaps += [f"a part of the log (file {blob.hash[:8]})" for blob in backup.log_volumes if blob not in volumes]
    return replace(backup, log_volumes=volumes, models=models, gaps=tuple(gaps))


def _erased(model: SavedModel) -> set[int]:
    return {each.number for each in model.sites.values() if each.erased}


def with_earlier_records(model: SavedModel, others: Sequence[Snapshot]) -> SavedModel:
    """For each volume that it lacks, the rows that an earlier snapshot has, unless a site was erased since."""
    unrecorded, lost_a_volume = [life.unrecorded_until for life in model.lives], bool(model.lacking_volumes)
    for key, lost in model.lacking_volumes.items():
        title, regained = Title(*key.split("/")[1:3]), 0
        own = (was for was in _past(model, others) if key not in was.lacking_volumes and _erased(was) == _erased(model))
        for was in islice(own, 1):
            rows = title.rows
            found = {name: row for name, row in was.books.items() if rows + lost.first <= name <= rows + lost.last}
            model = replace(model, books=found | model.books)
            regained = len(found)
            if old := was.volumes.get(key):
                regained += old.rows
                blob = SavedBlob(old.round, old.hash, "records", old.size)
                model = replace(model, books=model.books | {key: was.books[key]}, blobs=[*model.blobs, blob])
        if title == Title(model.name, participation.BOOK) and regained < lost.rows:
            unrecorded.append(int(lost.last))
    last = replace(model.lives[-1], unrecorded_until=max(unrecorded), lost_a_volume=lost_a_volume)
    return replace(model, lives=(*model.lives[:-1], last))


def before(with_gaps: Sequence[Backup], others: Sequence[Snapshot]) -> list[Backup]:
    """Those that may have lines that these logs have lost, newest first."""
    return [each.backup for each in reversed(others) if any(includes(log, each.backup) for log in with_gaps)]


def last_after(backup: Backup, others: Sequence[Snapshot]) -> list[Backup]:
    """The newest of each history that went on from it."""
    later = [each for each in others if includes(each.backup, backup) and not includes(backup, each.backup)]
    return [each.backup for each in tips(later)]
