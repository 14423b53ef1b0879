"""What test_push.py shares with other tests."""


def kept(site):
    return list(site.workspace.outbox.folder.iterdir())


def counted(federation):
    return federation.admin.model_status(federation.model).accepted
