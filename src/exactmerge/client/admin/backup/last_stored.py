"""The last snapshot that this machine has stored in each backup. A new cluster cannot tell that it is gone."""

import logging
from contextlib import suppress
from pathlib import Path

from exactmerge.client.admin.backup.archive import Archive
from exactmerge.client.http.renewals import state_folder
from exactmerge.durable import write_private
from exactmerge.errors import Refused
from exactmerge.formats.pack import digest

log = logging.getLogger(__name__)


def _note_of(series: str) -> Path:
    """Not by its path, so that it holds for every spelling of that, and for a copy that lags."""
    return state_folder() / "backups" / digest(series.encode())[:32]


def note_stored(archive: Archive, snapshot: str) -> None:
    try:
        write_private(_note_of(archive.series()[0]), snapshot)
    except OSError as error:
        log.warning(
            "snapshot %s is stored, but this machine cannot remember that (%s). Keep its id elsewhere, or set "
            "XDG_STATE_HOME to a folder that can be written",
            snapshot,
            error,
        )


def check_has_last(archive: Archive, newest: str) -> None:
    """Before the newest snapshot is taken for the last that there was."""
    for series in archive.series():
        with suppress(FileNotFoundError, NotADirectoryError):
            if archive.has_lost(last := _note_of(series).read_text()):
                raise Refused(
                    f"{archive} lacks snapshot {last}, which this machine has stored in that backup and no prune has "
                    "dropped. It was put back to an earlier state, or is a copy that lags. To go on, give "
                    f"--snapshot {newest}",
                    "conflict",
                )
