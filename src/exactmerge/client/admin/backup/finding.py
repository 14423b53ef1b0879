"""Reads a backup's log, and finds the snapshots that name a site."""

from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path

from exactmerge.client.admin.backup.archive import Blobs, archive_in
from exactmerge.client.admin.backup.store import place_of
from exactmerge.client.admin.backup.verifying import snapshots
from exactmerge.formats.api import Action
from exactmerge.formats.chain import models_naming
from exactmerge.formats.documents import decode
from exactmerge.formats.pack import Header
from exactmerge.rounds.state import books
from exactmerge.rounds.state.facts import BlobId


def lines_in(blobs: Blobs, blob: BlobId) -> Iterator[Action] | None:
    """Of a volume of the log. None if that is missing or damaged."""
    if (data := blobs.get(blob)) is None:
        return None
    rows = books.rows_in(memoryview(data)[len(Header.parse(data, blob.hash).raw) :])
    return (decode(bytes(value), Action, "a line of the log") for _, value in rows)


def snapshots_naming(
    source: str | Path, model: str, site: str, key_file: str | Path | None, logged: list[str]
) -> list[str]:
    """Their ids. A volume that cannot be read may still hold the name.

    `logged` is how the ids of the cluster's backups begin. The last stands for a run that has not ended.
    """

    def names_it(lines: Iterable[Action] | None) -> bool:
        return lines is None or any(model in models_naming(line, site) for line in lines)

    with archive_in(place_of(source), "the listing", key_file) as archive:
        is_running = archive.has_unfinished_run()  # First, so that one which ends meanwhile is not missed.
        is_first_run = is_running and not any(archive.read())
        found, blobs = [] if is_first_run else snapshots(source, key_file=key_file), archive.blobs()
        volume_names_it = cache(lambda blob: names_it(lines_in(blobs, blob)))
        return [
            each.id
            for each in found
            if any(saved.name == model and site in saved.sites for saved in each.backup.every_model)
            or names_it(each.backup.log)
            or any(map(volume_names_it, each.backup.log_sizes))
        ] + (logged[-1:] if is_running else [])
