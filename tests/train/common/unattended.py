"""What test_unattended.py shares with other tests."""

import pytest

from exactmerge.deploy.local import down, up
from exactmerge.train.command import recoverable_refusals


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """With one node, a stall cannot keep a site's word from the admin."""
    yield up(folder := tmp_path_factory.mktemp("cluster"), nodes=1)
    down(folder)


@pytest.fixture(autouse=True)
def unhurried(monkeypatch):
    monkeypatch.setattr(recoverable_refusals, "FAREWELL_S", 120)


def status(federation):
    return next(site for site in federation.admin.sites(federation.model) if site.name == "site")
