"""What depends on the release of etcd, or on the environment that it is started in."""

import pytest

from exactmerge.deploy.member.etcd import require_etcd
from exactmerge.errors import Refused
from tests.ledger.members import Scene, read_log


@pytest.mark.parametrize("version", ["3.3.27", "3.4.20", "3.5.4", "3.6.9", "3.7.1", "4.4.30", ""])
def test_a_release_that_can_lose_a_write_or_is_untested_is_refused(tmp_path, version):
    (program := tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}")
    program.chmod(0o755)
    with pytest.raises(Refused, match=r"install etcd 3\.5"):
        require_etcd(str(program))


def test_settings_left_over_from_another_etcd_do_not_reach_a_member(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_CONFIG_FILE", str(tmp_path / "other.yml"))
    monkeypatch.setenv("ETCD_WAL_DIR", str(tmp_path / "other-log"))
    leftovers = {"VERSION": "v3.5.16", "PROXY": "on", "MAX_TXN_OPS": "1"}
    for name, value in (leftovers | {"AUTO_TLS": "maybe", "MAX_REQUEST_BYTES": "1"}).items():
        monkeypatch.setenv(f"ETCD_{name}", value)
    require_etcd()
    with Scene(tmp_path, count=1) as scene:
        scene.found()
        scene.write(count=1)
        assert read_log(scene.data(0) / "etcd").votes
