"""`status` says whom the ledger waits for, and what ends the wait."""

import re
import sys
from pathlib import Path

from exactmerge.deploy import processes
from exactmerge.deploy.member_config import load_member_config
from exactmerge.deploy.member_memory import note_path
from tests.ledger.members import eventually
from tests.ops.test_deployment import stop


def test_status_names_the_member_that_is_awaited_and_a_command_that_works(start_cluster, command, monkeypatch):
    cluster = start_cluster(nodes=1, ledger="etcd", tls=True)
    stop(cluster, "ledger1", "ledger2")
    eventually(lambda: "ledger0 waits: there is no quorum without ledger1, ledger2" in command(cluster, "status"))

    monkeypatch.chdir(folder := Path(cluster.ledger[1].dir))
    note_path(load_member_config(folder / "ledger.toml")).unlink()  # as a reboot does
    member = [sys.executable, "-m", "exactmerge", "ledger-member", "--config", str(folder / "ledger.toml")]
    processes.start(member, Path(cluster.ledger[1].log), Path(cluster.dir, "run/ledger1.pid"))
    advice = r"ledger1 waits: no word from ledger2, .* run `exactmerge (.*)`"
    command(None, *eventually(lambda: re.search(advice, command(cluster, "status")))[1].split())
    eventually(lambda: "last knew" not in command(cluster, "status"))
