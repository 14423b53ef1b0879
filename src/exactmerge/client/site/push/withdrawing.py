"""Deletes a site's kept work, and tells the cluster that none of it may count."""

import contextlib
import shutil

from exactmerge.client.files import disk_errors
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import route
from exactmerge.client.http.versions import get_latest
from exactmerge.client.site.workspace import UNSENT, Workspace
from exactmerge.formats.withdrawal import Withdrawal, Withdrawing


def declare(client: Client, model: str, version: int) -> Withdrawal:
    path = route("models", model, "withdrawal")
    return client.run(client.transport.ask("PUT", path, Withdrawal, Withdrawing(version=version)))


def withdraw(client: Client, workspace: Workspace, model: str, site: str) -> Withdrawal:
    """The folder's part comes first, so that it holds even if the cluster is away."""
    with disk_errors(workspace.folder, "this withdrawal"):
        if (seen := workspace.history().seen) is not None:
            workspace.remember(lambda history: history.withdrew(site, seen))
        workspace.outbox.discard_all(site)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(workspace.folder / UNSENT)
    model = client.whoami().model or model  # Another may have taken the site over.
    return declare(client, model, client.run(get_latest(client.transport, model)).version)
