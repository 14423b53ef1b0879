"""Counts the ledger's transactions and bytes while uploads arrive. Run it from the root of any release's checkout."""

import sqlite3
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from exactmerge.deploy.local import down, up

sys.path.insert(0, ".")
from tests.client.federation import Federation
from tests.ops.tools import fresh_factors, layout_of, packed_upload, request

NODES, UPLOADS, PER_S = 8, 100, 10

with tempfile.TemporaryDirectory() as scratch:
    cluster = up(Path(scratch, "cluster"), nodes=NODES)
    try:
        federation = Federation(cluster, Path(scratch))
        layout, sites = layout_of(federation), [f"site{number}" for number in range(UPLOADS)]
        tokens = [federation.admin.add_site(federation.model, site) for site in sites]
        packs = [packed_upload(federation, site, fresh_factors(layout, n)) for n, site in enumerate(sites)]
        for token in tokens:  # A token's first use is a write of its own.
            request(cluster.url, "GET", "/v1/me", token)
        time.sleep(1)
        first, began = federation.admin.status().ledger_revision, time.monotonic()
        for number, (token, (path, body)) in enumerate(zip(tokens, packs, strict=True)):
            time.sleep(max(0, began + number / PER_S - time.monotonic()))
            assert request(cluster.nodes[number % NODES].url, "PUT", path, token, body).status == 200
        with closing(sqlite3.connect(Path(cluster.dir, "ledger/ledger.db"))) as ledger:
            totals = "count(DISTINCT revision), count(*), sum(length(key) + length(value))"
            found = ledger.execute(f"SELECT {totals} FROM history WHERE revision > ?", (first,)).fetchone()
        print("transactions, keys, bytes:", *found, f"in {time.monotonic() - began:.1f} s")
    finally:
        down(cluster.dir)
