import pytest

from tests.client.federation import Federation
from tests.client.link import Link


@pytest.fixture(autouse=True)
def no_settings_from_outside(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    for name in ("URL", "TOKEN", "CA", "BACKUP_KEY_FILE"):
        monkeypatch.delenv(f"EXACTMERGE_{name}", raising=False)


@pytest.fixture
def federation(cluster, tmp_path):
    return Federation(cluster, tmp_path, max_rank=16)


@pytest.fixture
def link():
    links = []
    yield lambda target: links.append(Link(target)) or links[-1]
    for made in links:
        made.close()
