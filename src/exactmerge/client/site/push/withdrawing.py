"""Deletes a site's kept work, and tells the cluster that none of it may count."""

import contextlib
import logging
import shutil

from exactmerge.client.files import disk_errors
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import route
from exactmerge.client.http.versions import get_latest
from exactmerge.client.site.workspace import UNSENT, Workspace
from exactmerge.formats.api import Latest
from exactmerge.formats.withdrawal import Withdrawal, Withdrawals, Withdrawing, new_withdrawal_id

log = logging.getLogger(__name__)

TOLD = "the cluster did not know that this site has withdrawn records, and has been told"


def declare(client: Client, model: str, asked: Withdrawing) -> Withdrawal:
    return client.run(client.transport.ask("PUT", route("models", model, "withdrawal"), Withdrawal, asked))


def withdraw(client: Client, workspace: Workspace, model: str, site: str) -> Withdrawal:
    """The folder's part comes first, so that it holds if the cluster is away. If it fails, the cluster is told too."""
    own_id = new_withdrawal_id()
    try:
        with disk_errors(workspace.folder, "this withdrawal"):
            workspace.create()
            model_id = dict([workspace.history().model]).get(model)
            workspace.note_withdrawals(lambda notes: notes.with_new(site, model, model_id, own_id))
            _drop_work(workspace, site)
    finally:
        home = client.whoami().model or model  # Another may have taken the site over.
        done = declare(client, home, Withdrawing(id=own_id))
    with disk_errors(workspace.folder, "this withdrawal"):
        _exchange(client, workspace, home, site)
    return done


def settled(client: Client, workspace: Workspace, model: str, site: str, latest: Latest) -> Latest:
    """This answer, or a later one if the folder and the cluster had to tell each other of withdrawals."""
    if workspace.withdrawals().agree_with(site, latest):
        return latest
    _exchange(client, workspace, model, site)
    return client.run(get_latest(client.transport, model))


def _exchange(client: Client, workspace: Workspace, model: str, site: str) -> None:
    """Tells the cluster of the withdrawals that only the folder has, and heeds those that only the cluster has."""
    path = route("models", model, "withdrawal")
    known = client.run(client.transport.get(path, Withdrawals))
    if untold := workspace.withdrawals().ids(site, known).difference(known.ids):
        for each in sorted(untold):
            declare(client, model, Withdrawing(id=each))
        log.warning(TOLD)
        known = client.run(client.transport.get(path, Withdrawals))
    if not workspace.withdrawals().ids(site, known).issuperset(known.ids):
        latest = client.run(get_latest(client.transport, model))
        if latest.set_aside or not (latest.receipt and latest.receipt.round > latest.version):
            _drop_work(workspace, site)  # But an upload that still counts may have to be sent again.
    workspace.note_withdrawals(lambda notes: notes.having_heard(site, known))


def _drop_work(workspace: Workspace, site: str) -> None:
    workspace.remember(lambda history: history.without_receipt_of(site))
    workspace.outbox.discard_all(site)
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(workspace.folder / UNSENT)
