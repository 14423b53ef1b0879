"""What a backup, a check or a restore reports."""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from exactmerge.rounds.archive.backup import SavedModel, Withheld, sizes_of
from exactmerge.rounds.archive.snapshots import Snapshot


class Summary(msgspec.Struct, frozen=True):
    folder: Path | str  # or an s3:// URL
    snapshot: str  # its id
    time: float  # at which it was taken
    versions: dict[str, int]  # the newest of each model
    manifests: dict[str, str]  # and its hash
    blobs: int
    bytes: int
    lost: dict[str, list[str]]  # by model, the sites whose accepted upload is not in it
    gaps: tuple[str, ...]  # in words, the versions that could not be read and are not in it
    moved_bytes: int = 0  # by this run
    deleted: dict[str, str] = {}  # by id, the names of the deleted models that older snapshots keep
    restored: tuple[str, ...] = ()  # the models that this run put on a cluster
    unread: tuple[str, ...] = ()  # the blobs of the log that it could not read; a repeat adds their lines
    locked: tuple[str, ...] = ()  # those whose sites are locked there until the admin confirms them
    withheld: dict[str, Withheld] = {}  # by model, why the `lost` are, unless no copy could be reached

    @classmethod
    def of(cls, folder: Path | str, snapshot: Snapshot, models: Sequence[SavedModel]) -> "Summary":
        sizes = sizes_of(models) | snapshot.backup.log_sizes
        return cls(
            folder=folder,
            snapshot=snapshot.id,
            time=snapshot.backup.time,
            versions={model.name: model.version for model in models},
            manifests={model.name: model.versions[model.version].manifest for model in models},
            blobs=len(sizes),
            bytes=sum(sizes.values()),
            lost={model.name: model.lost for model in models if model.lost},
            withheld={model.name: model.withheld for model in models if model.lost and model.withheld},
            gaps=snapshot.backup.gaps,
        )
