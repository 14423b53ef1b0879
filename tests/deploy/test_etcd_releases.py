"""What depends on the release of etcd, or on the environment that it is started in."""

import json
import sys

import pytest

from exactmerge.deploy.member_log import read_log
from tests.ledger.members import Members, Scene, eventually

# Claims a version, and when it is started only records its settings.
STAND_IN = """#!{python}
import json, os, sys
if sys.argv[1:]:
    print("etcd Version: {version}")
else:
    print("settings", json.dumps(sorted(name for name in os.environ if name.startswith("ETCD_"))))
    sys.stdout.flush()
    os.kill(os.getpid(), 9)
"""


def said_with(folder, version, count):
    program = folder / "stand-in"
    program.write_text(STAND_IN.format(python=sys.executable, version=version))
    program.chmod(0o755)
    with Members(folder, tls=True, count=count, settings=f'program = "{program}"\n') as members:
        members.start(*range(count))
        eventually(lambda: not all(map(members.supervisor, range(count))))
        return "".join(members.log(i).read_text() for i in range(count))


@pytest.mark.parametrize("version, prefix", [("3.4.21", "EXPERIMENTAL_"), ("3.5.5", "EXPERIMENTAL_"), ("3.7.1", "")])
def test_each_release_is_told_in_its_own_words_to_trust_a_peer_for_its_certificate(tmp_path, version, prefix):
    names = json.loads(said_with(tmp_path, version, 1).partition("settings ")[2].partition("\n")[0])
    assert [name for name in names if "SAN" in name] == [f"ETCD_{prefix}PEER_SKIP_CLIENT_SAN_VERIFICATION"]


@pytest.mark.parametrize("version, count, refused", [("3.4.20", 1, True), ("3.5.4", 1, True), ("3.5.4", 3, False)])
def test_a_release_that_loses_a_sole_members_writes_is_refused_only_there(tmp_path, version, count, refused):
    said = said_with(tmp_path, version, count)
    assert ("before it is on disk" in said, "settings [" in said) == (refused, not refused)


def test_settings_left_over_from_another_etcd_do_not_reach_a_member(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_CONFIG_FILE", str(tmp_path / "other.yml"))
    monkeypatch.setenv("ETCD_WAL_DIR", str(tmp_path / "other-log"))
    with Scene(tmp_path, count=1) as scene:
        scene.start(0)
        scene.write(count=1)
        assert read_log(scene.data(0) / "etcd").used
