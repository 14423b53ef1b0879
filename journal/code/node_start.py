"""Times the steps of a node's start on a large ledger, which is copied from the keys of one real model.

Usage: node_start.py KEYS COPIES, where KEYS is a pickled list of that ledger's (key, value, revision).
"""

import asyncio
import base64
import http.client
import json
import pickle
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from exactmerge.rounds.state.checksums import opened, with_checksums
from exactmerge.rounds.state.ledger import Change, Put, Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.ledger.etcd import EtcdLedger
from exactmerge.server.ledger.etcd_wire import ROOT

URL = "http://127.0.0.1:2379"


def facts():
    real = [opened(Change(*each)) for each in pickle.loads(Path(sys.argv[1]).read_bytes())]
    model_id = json.loads(next(each.value for each in real if each.key == "model/m0"))["model_id"]
    for copy in range(int(sys.argv[2])):
        new_id = f"{copy:04x}{model_id[4:]}" if copy else model_id
        for fact in sorted(real, key=lambda fact: fact.revision):
            key = fact.key.replace("/m0", f"/m{copy}").replace(model_id, new_id)
            key = f"identity/{copy:02x}{key[11:]}" if key.startswith("identity/") and copy else key
            if key != fact.key or not copy:
                yield Put(key, fact.value.replace(model_id.encode(), new_id.encode()))


def fill():
    link, puts = http.client.HTTPConnection("127.0.0.1", 2379), with_checksums(Transaction((), tuple(facts()))).writes
    for start in range(0, len(puts), 500):
        pairs = ({"key": ROOT + put.key.encode(), "value": put.value} for put in puts[start : start + 500])
        body = {"success": [{"request_put": pair} for pair in pairs]}
        link.request("POST", "/v3/kv/txn", json.dumps(body, default=lambda data: base64.b64encode(data).decode()))
        assert b"succeeded" in link.getresponse().read()


def read():
    """The task returns nothing, since `asyncio.run` takes seconds to spell out a result so large."""

    async def fetch():
        found.append(await (ledger := EtcdLedger([URL], None)).snapshot())
        await ledger.close()

    found = []
    asyncio.run(fetch())
    return found[0]


def timed(step, call, server):
    wall, own, its = time.time(), time.process_time(), sum(server.cpu_times()[:2])
    result = call()
    own, its = time.process_time() - own, sum(server.cpu_times()[:2]) - its
    print(f"{step}: {time.time() - wall:.1f} s, with {own:.1f} CPU s here and {its:.1f} in etcd", flush=True)
    return result


with tempfile.TemporaryDirectory() as folder:
    options = ["--data-dir", folder, "--max-txn-ops", "2000", "--listen-client-urls", URL]
    etcd = psutil.Popen(["etcd", *options, "--advertise-client-urls", URL], stderr=subprocess.DEVNULL)
    try:
        time.sleep(3)
        fill()
        for _ in range(3):
            snapshot = timed("read", read, etcd)
            timed(f"View.of {len(snapshot.entries)} keys", lambda: bool(View.of(snapshot)), etcd)  # noqa: B023
        by_grpc = ["etcdctl", "--command-timeout=100s", "get", "--prefix", ROOT.decode(), "-w", "protobuf"]
        timed("read by gRPC", lambda: subprocess.run(by_grpc, stdout=subprocess.DEVNULL, check=True), etcd)
    finally:
        etcd.kill()
        etcd.wait()
