"""Withdraws an upload that still waits in its round, once a record that it was trained on has left the file.

See journal/bugs/opt-out-misses-the-waiting-upload.md.
"""

import contextlib
import logging
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from exactmerge.client.http.versions import get_latest
from exactmerge.client.site.push.outbox import Outbox
from exactmerge.client.site.site import Site
from exactmerge.errors import ExactMergeError
from exactmerge.train.data.source import BadRecords, Source

log = logging.getLogger(__name__)

LOOK_S = 1.0  # A file must also rest for this long, or one that is being written would seem to lack records.
ASK_S = 5.0  # between questions about an upload that may still be on its way


@contextlib.contextmanager
def heeding_opt_outs(open_site: Callable[[], Site], source: Source) -> Iterator[None]:
    """`source` must be its own. The first look comes before the block, for what has changed since the last run."""
    with open_site() as site:
        outbox, name, stop = site.workspace.outbox, site.name, threading.Event()

    def states() -> object:
        return _state(source.path), _state(outbox.folder)

    def is_settled() -> bool:
        try:
            return not _outdated(outbox, name, source) or _withdraw_if_waiting(open_site, source)
        except BadRecords as error:
            log.warning("%s. If records were removed, run `exactmerge withdraw`, or the last upload counts", error)
            return True
        except (ExactMergeError, OSError) as error:
            log.warning("records may have left %s, and their upload is not withdrawn yet: %s", source.path, error)
            return False

    def watch(seen: object, settled: object) -> None:
        while not stop.wait(LOOK_S):
            before, seen = seen, states()
            if before == seen != settled:
                if is_settled():
                    settled = seen
                else:
                    stop.wait(ASK_S)

    first = states()
    arguments = (first, first if is_settled() else None)
    threading.Thread(target=watch, args=arguments, name="opt-outs", daemon=True).start()
    try:
        yield
    finally:
        stop.set()


def _state(path: Path) -> object:
    with contextlib.suppress(OSError):
        found = path.stat()
        return found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns
    return None


def _outdated(outbox: Outbox, site: str, source: Source) -> list[tuple[str, int]]:
    """The model's id and the round of each upload that holds a record which the file has lost."""
    return [upload for upload, basis in outbox.bases(site).items() if source.has_lost_any(basis)]


def _withdraw_if_waiting(open_site: Callable[[], Site], source: Source) -> bool:
    """False if such an upload has no receipt, and may yet get one."""
    with open_site() as site:
        outbox = site.workspace.outbox
        latest = site.run(get_latest(site.transport, site.whoami().model or site.model))
        # Read after the answer: a basis is written before its upload, so an older one cannot stand for this receipt.
        outdated = _outdated(outbox, site.name, source)
        has_left = any(model_id != latest.model_id for model_id, _ in outdated)  # Such a model tells the site nothing.
        unpublished = {round for model_id, round in outdated if model_id == latest.model_id and round > latest.version}
        # An upload that was taken back may be an earlier one, whose replacement is on its way.
        is_accepted = latest.receipt is not None and latest.receipt.round in unpublished and not latest.took_back
        if not (has_left or (is_accepted and not latest.set_aside)):
            return is_accepted or not unpublished
        log.warning("records were removed from %s, so the upload that holds them is withdrawn", source.path)
        site.withdraw()
        for model_id, round in outdated:
            outbox.discard_basis(model_id, round, site.name)
        return True
