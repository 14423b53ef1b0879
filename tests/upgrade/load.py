"""Runs rounds of the model `notes` until FOLDER/stop exists, under any release. It fails if a call or a merge does.

    python -m tests.upgrade.load FOLDER URLS TOKEN

FOLDER/checked gets one line for each version that was found to be the exact mean of that round's uploads.
While FOLDER/training exists, the sites take their time over the next round, as real ones do.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import numpy as np

from exactmerge import Admin, Site
from tests.client.federation import make_base, weights, with_adapter
from tests.upgrade.earlier import EXAMPLES, RANKS, train


def main(folder, urls, token):
    admin = Admin(urls, token)
    admin.create_model("notes", base=(base := make_base(folder / "base", layers=1)), max_rank=16, min_sites=1)
    sites = {name: Site(urls, admin.add_site("notes", name), folder / name) for name in RANKS}

    def take_part(name):
        start = sites[name].pull(rank=RANKS[name])
        trained = train(start, folder / f"{name}-trained", (start.version, ord(name)))
        before, after = with_adapter(base, start.adapter), with_adapter(base, trained)
        sites[name].push(trained, EXAMPLES[name])
        return {key: EXAMPLES[name] * (after[key] - before[key]) for key in before}

    before = weights(base)
    for version in count(1):
        while (folder / "training").exists():
            time.sleep(0.05)
        with ThreadPoolExecutor(len(sites)) as threads:
            updates = list(threads.map(take_part, sites))
        admin.close_round("notes", round=version, wait=True, timeout=120)
        after = weights(admin.export("notes", folder / "export", version=version, dtype="float64").folder)
        for key in before:
            mean = sum(update[key] for update in updates) / sum(EXAMPLES.values())
            assert np.linalg.norm(after[key] - before[key] - mean) <= 1e-6 * np.linalg.norm(mean)
        before = after
        with (folder / "checked").open("a") as file:
            print(version, file=file)
        if (folder / "stop").exists():
            return


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2].split(","), sys.argv[3])
