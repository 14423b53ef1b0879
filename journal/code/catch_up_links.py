"""Times a site that is 6 versions behind, by whole grids and by catching up, on links of several speeds.

python journal/code/catch_up_links.py FOLDER MBIT... It shapes the loopback, so give it a network namespace of its own.
A speed of 0 is no limit. The first run trains the model, and later ones use it again.
Each run's first catch-up finds no syndrome made.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

from exactmerge import Site
from exactmerge.client.site.pull import pulling
from exactmerge.deploy.local import down, up
from tests.drivers import folded

RUNS = 4


def train(cluster, folder):
    folded.SHAPES.clear()
    folded.SHAPES.update({f"model.layers.{layer}.mlp.up_proj": (2048, 1536) for layer in range(48)})
    folded.TILE_WEIGHTS = 2048 * 1536
    model = folded.Folded(cluster.url, cluster.admin_token, folder, keep_versions=2, keep_uploads=0)
    for number in range(8):
        model.push(size=folded.USUAL * (6 if number < 2 else 0.25))
        model.close()
        if number == 1:
            with model.site(folder="away") as site:
                site.fetch()
    (folder / "token").write_text(model.tokens["a"])


def fetch(cluster, folder, catches_up):
    shutil.rmtree(copy := folder / "copy", ignore_errors=True)
    shutil.copytree(folder / "away", copy)
    has_syndrome = pulling.has_syndrome if catches_up else lambda *_: False
    site = Site(cluster.url, (folder / "token").read_text(), copy, progress=False)
    run = mock.patch.object(pulling.Pull, "run", autospec=True, side_effect=pulling.Pull.run)
    with site, mock.patch.object(pulling, "has_syndrome", has_syndrome), run as calls:
        began = time.perf_counter()
        site.fetch(each=lambda matrix, change, head: change.whole())
        return time.perf_counter() - began, calls.call_args_list[0].args[0].downloaded_bytes / 1e6


def main(folder, speeds):
    cluster = up(folder / "cluster", 3, "sqlite", False, {"threads": 2, "memory_bytes": 2 << 30})
    try:
        if not (folder / "token").exists():
            train(cluster, folder)
            time.sleep(20)  # for the last fold
        for mbit in speeds:
            link = f"tbf rate {mbit}mbit burst 256kb latency 200ms" if mbit else "pfifo"
            subprocess.run(f"tc qdisc replace dev lo root {link}".split(), check=True)
            runs = [[fetch(cluster, folder, way) for way in (False, True)] for _ in range(RUNS)]
            for name, own in zip(("whole", "catching up"), zip(*runs, strict=True), strict=True):
                print(f"{mbit} Mbit/s, {name}:", "; ".join(f"{seconds:.2f} s, {mb:.0f} MB" for seconds, mb in own))
    finally:
        down(folder / "cluster")


if __name__ == "__main__":
    main(Path(sys.argv[1]), list(map(int, sys.argv[2:])))
