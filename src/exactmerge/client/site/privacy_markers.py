"""A site's own signs that it trains privately. They outrank the cluster, which a restore can make forget."""

from pathlib import Path

from exactmerge.client.files import disk_errors, write_whole
from exactmerge.client.http.renewals import state_folder
from exactmerge.durable import exists
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import digest

SPARE_JOB = "the privacy budget's second count (XDG_STATE_HOME)"
INTENT = b"no budget is open yet\n"


class FolderMarker:
    """A budget is written only once the model has loaded, and may be kept elsewhere."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / "trains-privately"

    def note_intent(self) -> None:
        with disk_errors(self.path.parent, "this site"):
            self.path.parent.mkdir(parents=True, exist_ok=True)
            if not exists(self.path):
                write_whole(self.path, [INTENT])

    def note_budget(self) -> None:
        with disk_errors(self.path.parent, "this site"):
            write_whole(self.path, [])

    def shows_budget(self) -> bool:
        with disk_errors(self.path.parent, "this site"):
            return exists(self.path) and self.path.read_bytes() != INTENT


class MachineMarker:
    """How many rounds the budget has paid for that a site last used on this machine, in whichever folder."""

    def __init__(self, model_id: str, site: str) -> None:
        self._name = digest(encode([model_id, site]))[:32]

    @property
    def path(self) -> Path:
        return state_folder() / "private-sites" / self._name

    def rounds(self) -> int:
        if _is_homeless():
            return 0
        with disk_errors(self.path.parent, SPARE_JOB):
            return decode(self.path.read_bytes(), int, f"the count in {self.path}") if exists(self.path) else 0

    def note(self, rounds: int) -> None:
        if rounds != self.rounds():
            with disk_errors(self.path.parent, SPARE_JOB):
                self.path.parent.mkdir(parents=True, exist_ok=True)
                write_whole(self.path, [encode(rounds)], mode=0o600)


def _is_homeless() -> bool:
    """An account that cannot reach its state folder cannot open a budget either, so it has counted no round."""
    try:
        state_folder().stat()
    except (RuntimeError, OSError) as error:
        return isinstance(error, RuntimeError | PermissionError)
    return False
