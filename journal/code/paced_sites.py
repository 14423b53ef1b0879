"""A TLS node's CPU time for each GB that it sends to, or takes from, many paced sites.

Run it with and without plain_uvloop.patch. Uploads go to the trial's route, which hashes them and stores nothing.
"""

import http.client
import multiprocessing
import socket
import ssl
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import save_file

from exactmerge import Admin
from exactmerge.deploy.local import down, up

SECONDS, PROCESSES, REQUEST_BYTES, STEP_BYTES = 8, 4, 8 << 20, 64 << 10
# A site of 100/20 Mbit/s downloads in four lanes and uploads in one. The last load is as fast as it can be.
LOADS = [("GET", 160, 3e6), ("PUT", 52, 2.4e6), ("GET", 8, 1e12)]


def stream(url, ca, token, method, rate):
    link = http.client.HTTPSConnection(url.removeprefix("https://"), context=ssl.create_default_context(cafile=ca))
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)  # about what such a link has in flight
    began, moved, step = time.monotonic(), 0, bytearray(STEP_BYTES)

    def paced():
        nonlocal moved
        for _ in range(REQUEST_BYTES // STEP_BYTES):
            yield step
            moved += STEP_BYTES
            if (early_s := began + moved / rate - time.monotonic()) > 0:
                time.sleep(early_s)

    headers = {"Authorization": f"Bearer {token}"}
    while time.monotonic() < began + SECONDS:
        if method == "PUT":
            link.request(method, "/v1/models/m/trial", paced(), headers | {"Content-Length": REQUEST_BYTES})
        else:
            link.request(method, "/v1/models/m/versions/0/base", None, headers | {"Range": f"bytes=-{REQUEST_BYTES}"})
        answer = link.getresponse()
        assert answer.status < 300, answer.read()
        for room in paced() if method == "GET" else ():
            assert answer.readinto(room) == STEP_BYTES
        answer.read()
    return moved


def streams(url, ca, tokens, method, rate):
    with ThreadPoolExecutor(len(tokens)) as threads:
        return sum(threads.map(lambda token: stream(url, ca, token, method, rate), tokens))


def cpu_s(node):
    loop = next(thread for thread in node.threads() if thread.id == node.pid)
    return np.array([sum(node.cpu_times()[:2]), loop.user_time + loop.system_time])


def main(folder, pool):
    cluster = up(folder / "cluster", 1, "sqlite", True, {"threads": 4, "memory_bytes": 16 << 30})
    (folder / "base").mkdir()
    weights = np.random.default_rng(0).normal(0, 0.02, (4096, 2048)).astype(np.float16)
    save_file({"layers.0.q_proj.weight": weights}, folder / "base/model.safetensors")
    with Admin(cluster.url, cluster.admin_token, ca=cluster.ca, progress=False) as admin:
        admin.create_model("m", base=folder / "base")
        tokens = list(admin.add_sites("m", [f"site{number}" for number in range(160)]).values())
    node = psutil.Process(cluster.nodes[0].pid)
    for method, count, rate in LOADS:
        before, began = cpu_s(node), time.monotonic()
        shares = [(cluster.url, cluster.ca, tokens[at:count:PROCESSES], method, rate) for at in range(PROCESSES)]
        size = sum(pool.starmap(streams, shares))
        whole, loop = (cpu_s(node) - before) / size * 1e9
        speed = size / (time.monotonic() - began) / 1e6
        print(f"{count} x {method}: {speed:.0f} MB/s, {whole:.2f} CPU s a GB, {loop:.2f} on the loop", flush=True)


if __name__ == "__main__":
    with multiprocessing.Pool(PROCESSES) as pool, tempfile.TemporaryDirectory() as name:
        try:
            main(Path(name), pool)
        finally:
            down(Path(name) / "cluster")
