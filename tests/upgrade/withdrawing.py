"""Run under 0.10.1: leaves a stopped cluster whose sites have withdrawn, paid, moved or been erased, and two backups.

    python -m tests.upgrade.withdrawing FOLDER LEDGER

The model `new` has taken over the sites of `old`, and each site has an upload in its round 2. The backup `early` is
from before `late` withdrew and `erased` was erased, and `last` is from the end. Only its folder knows that `unheard`
has withdrawn.
"""

import json
import sys
from contextlib import suppress
from pathlib import Path

from exactmerge import Admin, Site, Unavailable
from exactmerge.client.admin.backup import back_up
from exactmerge.client.http.transport import route
from exactmerge.deploy.local import down, up
from exactmerge.formats.charges import Charge
from tests.upgrade.earlier import make_base, train

NAMES = ("plain", "early", "late", "unheard", "erased")
BUDGET, PAID = "b" * 32, 3


def pay(site, rounds):
    charge = Charge(f"{rounds:032}", BUDGET, rounds, 1)
    site.run(site.transport.ask("PUT", route("models", site.model, "charge"), type(None), charge))


def fill(cluster, folder):
    admin, base = Admin(cluster.url, cluster.admin_token), make_base(folder / "base", layers=1)
    auditor = Admin(cluster.url, admin.add_admin("backup", "auditor"))
    for model in ("old", "new"):
        admin.create_model(model, base=base, max_rank=16, min_sites=1, allow_unverified=True)
    tokens = admin.add_sites("old", [*NAMES, "private"])
    (folder / "tokens.json").write_text(json.dumps(tokens))

    def site(name):
        (found := Site(cluster.url, tokens[name], folder / "sites" / name, patience_s=1)).follow()
        return found

    def take_part(*names):
        for name in names:
            start = site(name).pull(rank=4)
            site(name).push(train(start, folder / "sites" / f"{name}-trained", (start.version, *name.encode())), 10)

    pay(site("private"), PAID)
    admin.take_over_sites("new", "old")
    take_part("plain", "early")
    site("early").withdraw()
    admin.close_round("new", wait=True, timeout=120)
    take_part(*NAMES)
    back_up(auditor, folder / "early")
    site("late").withdraw()
    admin.erase_site("new", "erased")
    back_up(auditor, folder / "last")
    return site("unheard")


def main(folder, ledger):
    try:
        unheard = fill(up(folder / "cluster", nodes=3, ledger=ledger), folder)
    finally:
        down(folder / "cluster")
    with suppress(Unavailable):
        unheard.withdraw()


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
