import pytest

from tests.client.conftest import no_settings_from_outside  # noqa: F401
from tests.platform.chart import run


@pytest.fixture
def own_network():
    assert not run("ip", "route"), "run this through its make target, which gives it namespaces of its own"
    run("ip", "link", "set", "lo", "up")
