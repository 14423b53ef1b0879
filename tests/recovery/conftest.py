import pytest

from tests.client.conftest import no_settings_from_outside  # noqa: F401
from tests.recovery.scenes import OneMachine, SeveralHosts


@pytest.fixture
def one_machine(start_cluster, tmp_path):
    return lambda nodes=1, ledger="sqlite", **policy: OneMachine(
        start_cluster(nodes=nodes, ledger=ledger), tmp_path, **{"keep_versions": 2, "keep_uploads": 0} | policy
    )


@pytest.fixture
def hosts(tmp_path):
    with SeveralHosts(tmp_path) as scene:
        yield scene
