"""What test_backup.py shares with other tests."""

import shutil

from exactmerge import Admin
from exactmerge.client.admin.backup import restore


def admin_of(cluster):
    return Admin([node.url for node in cluster.nodes], cluster.admin_token, ca=cluster.ca)


def push(federation, *names):
    for name in names:
        site = federation.site(name)
        site.push(federation.train(site.pull(rank=4)), examples=len(name))


def replace_with_backup(federation, folder, snapshot=None):
    federation.admin.delete_model(federation.model, federation.admin.model_status(federation.model).id)
    restore(federation.admin, folder, snapshot=snapshot, accept_exposure=True)
    shutil.rmtree(federation.folder / "other", ignore_errors=True)
    federation.admin = admin_of(federation.cluster)
