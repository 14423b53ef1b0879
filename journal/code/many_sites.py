"""Times an enrolment, a backup, a restore and a recovery with many sites, on three nodes and etcd.

    unshare --pid --fork --mount-proc python journal/code/many_sites.py [SITES]

Run it from the root of any checkout since 0.7.0. The last line gives the seconds, and the snapshot's size.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

sys.path.insert(0, ".")

from exactmerge import Admin, Site
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.deploy.local import down, up
from tests.client.federation import make_base

SITES = int(sys.argv[1]) if len(sys.argv) > 1 else 50_000
figures = {}


def cpu_s():
    """By program, of all the processes in this namespace, and of those that they have waited for."""
    used = Counter()
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            name, _, fields = stat.read_text().rpartition(")")
            used["etcd" if name.endswith("(etcd") else "python"] += sum(map(int, fields.split()[11:15])) / 100
    return used


@contextmanager
def timed(name):
    began, before = time.monotonic(), cpu_s()
    yield
    used = {f"{program}_cpu_s": round(seconds, 1) for program, seconds in sorted((cpu_s() - before).items())}
    figures[name] = {"s": round(time.monotonic() - began, 1), **used}


def check(cluster, tokens, folder):
    listed = Admin(cluster.url, cluster.admin_token).sites("m")
    assert {site.name for site in listed if not site.revoked} == tokens.keys()
    Site(cluster.url, tokens[f"site{SITES - 1}"], tempfile.mkdtemp(dir=folder)).pull(rank=4)


def main(folder):
    cluster = up(folder / "first", nodes=3, ledger="etcd")
    admin = Admin(cluster.url, cluster.admin_token)
    admin.create_model("m", base=make_base(folder / "base", 64, layers=1), max_rank=8)
    with timed("enrol"):
        tokens = admin.add_sites("m", [f"site{number}" for number in range(SITES)])
    check(cluster, tokens, folder)
    with timed("backup"):
        back_up(admin, folder / "backup")
    figures["snapshot_mb"] = round(sum(each.stat().st_size for each in folder.glob("backup/snapshots/*")) / 1e6, 1)
    down(folder / "first")
    for member in list(folder.glob("first/**/etcd")):
        shutil.rmtree(member)
    with timed("recover"):
        done = subprocess.run(["exactmerge", "recover", "--json", "--dir", folder / "first"], capture_output=True)
    assert done.returncode == 0 and json.loads(done.stdout)["is_lossless"], done
    check(cluster, tokens, folder)
    down(folder / "first")
    cluster = up(folder / "second", nodes=3, ledger="etcd")
    admin = Admin(cluster.url, cluster.admin_token)
    with timed("restore"):
        restore(admin, folder / "backup")
    admin.confirm_sites("m")
    check(cluster, tokens, folder)
    print(json.dumps(figures))


assert os.getpid() == 1, "it counts the CPU time of all processes, so it needs a namespace of its own"
with tempfile.TemporaryDirectory() as name:
    try:
        main(Path(name))
    finally:
        for each in Path(name).glob("*/cluster.json"):
            down(each.parent)
