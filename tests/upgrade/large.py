"""Run under an earlier release: leaves a stopped cluster at version 2 of a model that is large enough for folds.

    python -m tests.upgrade.large FOLDER [STEP]

With a step, the fold of version 2 has come that far and no further.
"""

import sys
from pathlib import Path

from exactmerge import Admin, Site
from exactmerge.deploy.local import down, up
from tests.client.federation import make_base
from tests.upgrade.earlier import hooked, train, until_stalled

WIDTH = 1536


def main(folder, step=None):
    hook = hooked(folder)
    try:
        cluster = up(folder / "cluster", nodes=1, ledger="sqlite")
        admin = Admin(cluster.url, cluster.admin_token)
        admin.create_model("m", base=make_base(folder / "base", WIDTH, layers=1), max_rank=16, min_sites=1)
        (folder / "token").write_text(token := admin.add_site("m", "a"))
        site = Site(cluster.url, token, folder / "a")
        for version in range(2):
            site.push(train(site.pull(rank=8), folder / "trained", version), 10, assume_start=True)
            if step and version:
                admin.export("m", folder / "export")  # It waits for the fold of version 1.
                (hook / step).touch()
            admin.close_round("m", wait=True, timeout=120)
        site.pull(rank=8)
        if step:
            until_stalled(hook)
    finally:
        down(folder / "cluster")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
