"""A token with its latest renewal. The token itself is never written, so it may come from anywhere.

A renewal is kept as the name of an empty file. That is made whole or not at all, and needs no lock between processes.
"""

import logging
import os
from contextlib import suppress
from pathlib import Path

from exactmerge.durable import sync
from exactmerge.formats.names import token_hash
from exactmerge.formats.renewals import Renewal, split_renewal

log = logging.getLogger(__name__)


def state_folder() -> Path:
    """For what outlives any one workspace."""
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state") / "exactmerge"


def _kept_in(folder: Path) -> list[Renewal]:
    with suppress(OSError):
        return [renewal for _, renewal in map(split_renewal, os.listdir(folder)) if renewal]
    return []


class Credential:
    def __init__(self, text: str) -> None:
        self.token, self._renewal = split_renewal(text)
        self._folders: list[Path] = []
        with suppress(RuntimeError):  # An account may have no home.
            self.keep_in(state_folder())

    @property
    def bearer(self) -> str:
        return f"Bearer {self.token}{self._renewal or ''}"

    def keep_in(self, folder: Path) -> None:
        self._folders.append(folder / "renewals" / token_hash(self.token)[:32])
        self.reread()

    def reread(self) -> None:
        """Another process may have renewed the token."""
        kept = [renewal for folder in self._folders for renewal in _kept_in(folder)]
        self._renewal = max([*kept, self._renewal] if self._renewal else kept, default=None)

    def renew(self, text: str) -> None:
        """The node's word outranks the renewal that it was shown, even if a wrong clock dated that one later."""
        shown, renewal = self._renewal, split_renewal(text)[1]
        if renewal is None or renewal == shown:
            return
        self._renewal, errors = renewal, []
        for folder in self._folders:
            try:
                folder.mkdir(mode=0o700, parents=True, exist_ok=True)
                (folder / str(renewal)).touch()
                for each in (folder, folder.parent):
                    sync(each)
                for old in _kept_in(folder):
                    if old < renewal or old == shown:
                        (folder / str(old)).unlink(missing_ok=True)
            except OSError as error:
                errors.append(error)
        if len(errors) == len(self._folders):
            log.warning(
                "the token's renewal cannot be saved (%s), so other processes will find the token expired; "
                "set XDG_STATE_HOME to a folder that can be written",
                errors[0] if errors else "this account has no home",
            )
