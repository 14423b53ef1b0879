import pytest

from tests.faults.script import Script
from tests.faults.workload import Shape


@pytest.fixture
def script(tmp_path):
    def start(cluster, trainers=3, **shape):
        return Script(cluster, tmp_path / "clients", Shape(**{"sites": trainers, **shape}), trainers)

    return start
