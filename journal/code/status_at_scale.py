"""Times `status` after each new score, with 600,000 values in the kept versions. Run it with the package installed.

One node on SQLite. The earlier scores are written into its ledger while it is down, and it binds them itself.
"""

import asyncio
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import save_file

from exactmerge import Admin, Site
from exactmerge.deploy import local
from exactmerge.rounds.scores.filing import _row
from exactmerge.rounds.scores.sheets import Batch, Line, Subject
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.server.ledger.sqlite import SqliteLedger

SITES, VERSIONS, BATCH = 7500, 80, 500


async def fill(path, manifests):
    ledger, model, draw = SqliteLedger(path), type("Model", (), {"name": "m"}), random.Random(0)
    for version, manifest in manifests.items():
        lines = [Line(site, 1e9, 100, (9 - version / 10 + draw.random(),), 1) for site in range(1, SITES + 1)]
        subject = Subject(version, manifest, True, ("loss",))
        rows = [_row(model, Batch(subject, lines[at : at + BATCH])) for at in range(0, SITES, BATCH)]
        assert await ledger.commit(Transaction((), tuple(rows)))
    await ledger.close()


def up(folder):
    words = [sys.executable, "-m", "exactmerge", "up", "--dir", folder / "c", "--nodes", "1", "--json"]
    return json.loads(subprocess.check_output(words))


with tempfile.TemporaryDirectory() as name:
    (base := (folder := Path(name)) / "base").mkdir()
    save_file({"model.layers.0.self_attn.q_proj.weight": np.ones((16, 16), "float32")}, base / "model.safetensors")
    (base / "config.json").write_text('{"tie_word_embeddings": false}')
    try:
        facts = up(folder)
        admin = Admin(url := facts["nodes"][0]["url"], facts["admin_token"], patience_s=120)
        admin.create_model("m", base, max_rank=2, keep_versions=100)
        tokens = list(admin.add_sites("m", [f"site {number}" for number in range(SITES)]).values())
        for number in range(1, VERSIONS):
            admin.discard_round("m", number)
        manifests = {each.version: each.manifest for each in admin.model_status("m").versions}
        local.down(folder / "c")
        asyncio.run(fill(folder / "c/ledger/ledger.db", manifests))
        node = psutil.Process(up(folder)["nodes"][0]["pid"])
        while admin.status().ledger_bytes > 4e6:
            time.sleep(1)
        admin.set_policy("m", best="loss")
        site, draw, took, named = Site(url, tokens[0], folder / "work"), random.Random(1), [], 0
        for _ in range(13):
            site.report(draw.choice((0, 40, 78, 79, 79, 79)), {"loss": draw.random()}, 100)
            began = time.monotonic()
            named += admin.model_status("m").best is not None
            took.append(time.monotonic() - began)
        first, *rest = took
        print(f"first {first:.2f} s, then median {statistics.median(rest):.2f} s and slowest {max(rest):.2f} s")
        print(f"{named} of 13 named the best; the node holds {node.memory_info().rss >> 20} MiB")
    finally:
        local.down(folder / "c")
