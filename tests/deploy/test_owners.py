"""A repair that is made as root must not lock the service's own user out."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest

from exactmerge.deploy import bundle
from exactmerge.deploy.owners import require_access
from exactmerge.errors import Refused
from tests.ledger.members import Scene, eventually

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="giving files to another user takes root")

NOBODY = 65534
# Runs the command as another user, who may be unable to read the modules.
AS_NOBODY = f"""
import os, sys
import encodings.idna, encodings.utf_8_sig, concurrent.futures.thread
from exactmerge.cli.main import main
from exactmerge.deploy.member import supervisor as member
run = member.run
member.run = lambda *arguments: (os.setuid({NOBODY}), run(*arguments))
main()
"""


@pytest.mark.parametrize("command, option, name", [("recover", "--list", "node")])
def test_root_is_told_to_repair_as_the_services_user(tmp_path, command, option, name):
    bundle.init(tmp_path, ["localhost"])
    host = tmp_path / "hosts" / "localhost"
    (host / "data" / name).mkdir(parents=True)
    os.chown(host / "data" / name, NOBODY, NOBODY)
    arguments = [sys.executable, "-m", "exactmerge", command, "--config", host / f"{name}.toml", option]
    done = subprocess.run(arguments, capture_output=True, text=True, timeout=30)
    assert done.returncode == 3 and "runuser -u nobody --" in done.stderr
    assert list((host / "data").rglob("*")) == [host / "data" / name]


def test_a_read_only_disk_is_not_taken_for_a_wrong_owner(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_flag=os.ST_RDONLY))
    with pytest.raises(Refused, match="read-only file system"):
        require_access(tmp_path)


def test_a_member_that_may_not_read_its_data_says_so_and_stays_a_voter():
    # Only its owner may enter the folder that holds tmp_path.
    with tempfile.TemporaryDirectory() as folder, Scene(Path(folder)) as scene:
        scene.found()
        scene.write()
        voters = scene.voters(1)
        scene.kill(0)
        scene.write(1, 2)
        for path in (scene.folder, *scene.folder.rglob("*")):
            if not path.is_relative_to(scene.data(0) / "etcd"):
                shutil.chown(path, NOBODY)
        scene.start(0, program=("-c", AS_NOBODY))
        eventually(lambda: not scene.supervisor(0))
        assert scene.voters(1) == voters
        assert scene.said(0, "chown -R")
