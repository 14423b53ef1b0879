"""Run under an earlier release: leaves a stopped cluster whose sites have met every fate, and three backups of it.

    python -m tests.upgrade.eventful FOLDER LEDGER

The model `new` has taken over the sites of `old`, and its round 2 is half full. The tokens of `timed` have a lifetime.
`gone` is deleted. The backup `unmoved` is from before the take-over, `early` from before any token of `new` ended or a
limit was tightened, and `last` from the end. Each site's name says what became of it.
"""

import json
import os
import sys
from pathlib import Path

from exactmerge import Admin, Site
from exactmerge.client.admin.backup import back_up
from exactmerge.deploy.local import down, up
from tests.upgrade.earlier import make_base, train

DAY = 86400
EXAMPLES, CAP = 10, 5
LOSSES = {"moved": 1.5, "plain": 2.5, "erased": 3.5}  # of version 1 of `new`
MOVERS = ("moved", "moved-capped", "moved-revoked", "moved-rotated", "moved-erased")
# Nodes load this as they start.
CLOCK = """
import time
real = time.time

def shifted():
    with open({!r}) as file:
        return real() - float(file.read())

time.time = shifted
"""


def fill(cluster, folder, set_back):
    admin, tokens = Admin(cluster.url, cluster.admin_token), {}
    auditor = Admin(cluster.url, admin.add_admin("backup", "auditor"))
    base = make_base(folder / "base", layers=1)

    def create(model, names, **policy):
        admin.create_model(model, base=base, max_rank=16, min_sites=1, allow_unverified=True, **policy)
        tokens.update(admin.add_sites(model, names))

    def site(name):
        (found := Site(cluster.url, tokens[name], folder / "sites" / name)).follow()
        return found

    def trained(name):
        start = site(name).pull(rank=4)
        return train(start, folder / "sites" / f"{name}-trained", (start.version, *name.encode()))

    def take_part(*names):
        for name in names:
            site(name).push(trained(name), EXAMPLES)

    create("timed", ["expired", "renewed"], token_lifetime="2d")
    set_back(1.5 * DAY)
    site("renewed").pull(rank=4)
    set_back(0)
    tokens["fresh"] = admin.add_site("timed", "fresh")

    create("gone", ["deleted"])
    create("old", [*MOVERS, "revoked-unmoved"])
    admin.cap_site("old", "moved-capped", CAP)
    take_part("moved", "moved-erased", "revoked-unmoved")
    admin.close_round("old", wait=True, timeout=120)
    back_up(auditor, folder / "unmoved")
    admin.revoke_token("old", "revoked-unmoved")
    admin.delete_model("gone", admin.model_status("gone").id)

    create("new", ["plain", "capped", "private", "revoked", "rotated", "erased"])
    admin.take_over_sites("new", "old")
    take_part("moved", "plain", "erased", "revoked")
    admin.close_round("new", wait=True, timeout=120)
    for name, loss in LOSSES.items():
        site(name).pull(rank=4)
        site(name).report(1, {"loss": loss}, EXAMPLES)
    back_up(auditor, folder / "early")

    admin.cap_site("new", "capped", CAP)
    admin.change_settings("new", {"epsilon": 3}, site="private")
    for prefix in ("", "moved-"):
        admin.revoke_token("new", f"{prefix}revoked")
        admin.erase_site("new", f"{prefix}erased")
        tokens[f"{prefix}rotated-before"] = tokens[f"{prefix}rotated"]
        tokens[f"{prefix}rotated"] = admin.rotate_token("new", f"{prefix}rotated")
    take_part("moved", "rotated")
    trained("plain")
    back_up(auditor, folder / "last")
    (folder / "tokens.json").write_text(json.dumps(tokens))


def main(folder, ledger):
    (hook := folder / "hook").mkdir()

    def set_back(seconds):
        (hook / "next").write_text(str(seconds))
        (hook / "next").rename(hook / "seconds")

    set_back(3 * DAY)
    (hook / "sitecustomize.py").write_text(clock := CLOCK.format(str(hook / "seconds")))
    exec(clock, {})
    os.environ["PYTHONPATH"] += f"{os.pathsep}{hook}"
    try:
        fill(up(folder / "cluster", nodes=3, ledger=ledger), folder, set_back)
    finally:
        down(folder / "cluster")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
