"""The measurements of clinic_link.sh, which makes the links and the cluster and runs this beside the node.

pulls   Rounds of the benchmark's workload on matrices of 4096 x 4096. Some of its 20 sites are behind the links. Each
        is timed from the publish until its waiting `exactmerge pull` has ended.
pushes  Uploads of the full model's size, to a model of thin matrices that has the same factors and a 16th of the
        weights. Meanwhile a fourth site sends one at rank 64 over 10 Mbit/s, and its link is cut halfway. A neighbour
        with no limit on its link pushes and pulls during that and after it.

Each first pull is made beside the node. A share of the link counts payload only, so TCP's ceiling is 1448/1514.
"""

import argparse
import dataclasses
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.bench.load.shapes import squares
from exactmerge.bench.load.workload import (
    BASE_RMS,
    CONFIG,
    REFERENCE_RESIDUAL,
    Training,
    Workload,
    blank_uploads,
    site_name,
)
from exactmerge.bench.readback import read_heads
from exactmerge.checkpoints.peft.starting import ADAPTER_CONFIG, ADAPTER_WEIGHTS, adapter_file
from exactmerge.client.admin.admin import Admin
from exactmerge.client.admin.creating import create_model
from exactmerge.client.http.versions import get_version
from exactmerge.client.site.site import Site
from exactmerge.client.site.workspace import Workspace
from exactmerge.formats.api import NewPolicy

RANKS = (4, 16, 64)
DOWN_MBIT, UP_MBIT, SLOW_MBIT = 100, 20, 10
FULL_MATRICES, WIDTH, THIN_ROWS = 224, 4096, 128
SAMPLE_S, EDGE_BYTES = 0.02, 100_000  # A flow is all but this much at each end.
FLOOR_BYTES = 130_000_000
NEIGHBOUR_TURNS = 5
CUT_S = 20  # long enough for the client to give its connection up


class Values:
    """Stands in for a checkpoint, so that it takes no disk."""

    def remarks(self):
        return []

    def untrained(self, layout):
        return None

    def read(self, chunk):
        return CONFIG

    def read_shard(self, layout, shard):
        values = (np.random.default_rng(tile.number).standard_normal(tile.shape, np.float32) for tile in shard.tiles)
        return [(BASE_RMS * each).astype(BFLOAT16).tobytes() for each in values]


class Clinic:
    def __init__(self, net, folder, layout, sites):
        self.net, self.folder, self.layout = net, folder, layout
        self.url = os.environ["EXACTMERGE_URL"]
        self.admin = Admin(self.url, os.environ["EXACTMERGE_TOKEN"], progress=False)
        policy = NewPolicy(keep_versions=1, keep_uploads=0, allow_unverified=True, accept_exposure=True)
        self.admin.run(create_model(self.admin.transport, "m", Values(), layout, policy, None))
        self.tokens = list(self.admin.add_sites("m", map(site_name, range(sites))).values())

    def on(self, space, *words, token=""):
        command = ["ip", "netns", "exec", f"{self.net}-{space}", *map(str, words)]
        environment = {**os.environ, "EXACTMERGE_TOKEN": token}
        return subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, timeout=1200).stdout

    def pull(self, space, token, work, rank, *options):
        """The bytes fetched."""
        words = ("pull", "--json", "--rank", rank, "--out", self.folder / work, *options)
        return json.loads(self.on(space, "exactmerge", *words, token=token))["downloaded_bytes"]

    def save(self, work, factors):
        trained = self.folder / f"{work}-trained"
        trained.mkdir(exist_ok=True)
        shutil.copy(self.folder / work / "adapter" / ADAPTER_CONFIG, trained)
        with open(trained / ADAPTER_WEIGHTS, "wb") as file:
            file.writelines(adapter_file(self.layout, dict(enumerate(factors))))

    def push(self, space, token, work, examples=1):
        """The bytes of the adapter, and the seconds of the whole command."""
        trained, began = self.folder / f"{work}-trained", time.monotonic()
        self.on(space, "exactmerge", "push", trained, "--from", self.folder / work, "--examples", examples, token=token)
        return (trained / ADAPTER_WEIGHTS).stat().st_size, time.monotonic() - began

    def sent(self, space):
        """Bytes that have left the link's upward queue, less the headers of full packets."""
        (queue,) = json.loads(self.on(f"{space}-wire", "tc", "-s", "-j", "qdisc", "show", "dev", "to-node"))
        return queue["bytes"] * 1448 / 1514


def report(what, size, seconds, mbit, more=""):
    share = 8e-6 * size / seconds / mbit
    figures = f"{size / 1e6:.1f} MB in {seconds:.2f} s, {share:.1%} of the link"
    print(f"{what}: {figures}{more} (load {os.getloadavg()[0]:.0f})", flush=True)


def pulls(args, pool):
    work = Workload(sites=20, shapes=squares(args.matrices, WIDTH), residual=REFERENCE_RESIDUAL, seed=1)
    clinic = Clinic(args.net, args.folder, work.layout, work.sites)
    admin, linked = clinic.admin, list(zip(clinic.tokens, args.ranks, strict=False))
    list(pool.map(lambda site: clinic.pull("node", site[0], f"rank{site[1]}", site[1]), linked))
    uploads = blank_uploads(work, range(work.sites))

    def follow(token, rank):
        """The bytes fetched, and over time the bytes that the link has carried."""
        pull, samples = pool.submit(clinic.pull, f"rank{rank}", token, f"rank{rank}", rank, "--wait"), []
        while not pull.done():
            time.sleep(SAMPLE_S)
            samples.append((time.time(), psutil.net_io_counters(pernic=True, nowrap=False)[f"rank{rank}"].bytes_sent))
        return pull.result(), np.array(samples).T

    def floor(token, rank):
        """One TCP stream that never pauses shows what the link can carry."""
        size = min(FLOOR_BYTES, sum(matrix.size for matrix in work.layout.matrices))
        options = ("--noproxy", "*", "--cacert", os.environ["EXACTMERGE_CA"], "--oauth2-bearer", token)
        timed = ("-r", f"0-{size - 1}", "-o", os.devnull, "-w", "%{time_total}")
        seconds = clinic.on(f"rank{rank}", "curl", "-sf", *options, *timed, f"{clinic.url}/v1/models/m/versions/0/base")
        report(f"curl on the link of rank {rank}", size, float(seconds), DOWN_MBIT)

    list(pool.map(floor, clinic.tokens, args.ranks))
    for round in range(1, args.repeats + 1):
        version = admin.run(get_version(admin.transport, "m", round - 1))
        training = Training(work, round)
        for matrix, head in enumerate(admin.run(read_heads(admin.transport, version, work.layout))):
            start = training.start(matrix, head)
            for site, records in uploads.items():
                training.train(matrix, site, start, records[matrix])
        stamp = Workspace(args.folder / f"rank{args.ranks[0]}").stamp()
        for site, token in enumerate(clinic.tokens):
            with Site(clinic.url, token, args.folder / site_name(site), progress=False) as client:
                own = dataclasses.replace(stamp, rank=int(work.ranks[site]))
                client.push_factors(uploads[site], int(work.examples[site]), own)
            shutil.rmtree(args.folder / site_name(site))
        waiting = [pool.submit(follow, *site) for site in linked]
        admin.close_round("m", wait=True)
        (status,) = (status for status in admin.model_status("m").versions if status.version == round)
        for rank, pull in zip(args.ranks, waiting, strict=True):
            size, (times, carried) = pull.result()
            times -= status.published_at
            first = times[carried > np.interp(0, times, carried) + EDGE_BYTES][0]
            last = times[carried > carried[-1] - EDGE_BYTES][0]
            phases = f"; {first:.2f} s before the flow, {last - first:.2f} s in it and {times[-1] - last:.2f} s after"
            report(f"version {round} at rank {rank}", size, times[-1], DOWN_MBIT, phases)


def thin_layout():
    layout = Workload(sites=1, shapes=squares(FULL_MATRICES, WIDTH), residual=0, seed=1).layout
    rows, columns = THIN_ROWS, 2 * WIDTH - THIN_ROWS
    return replace(
        layout,
        tensors=tuple(replace(tensor, shape=(rows, columns)) for tensor in layout.tensors),
        matrices=tuple(replace(matrix, rows=rows, columns=columns) for matrix in layout.matrices),
    )


def pushes(args, pool):
    layout, random = thin_layout(), np.random.default_rng(1)
    clinic = Clinic(args.net, args.folder, layout, sites=1 + len(RANKS) * args.repeats + 2 * NEIGHBOUR_TURNS)
    tokens = iter(clinic.tokens)  # A site counts once in a round, so each push is another's.

    def noise(*shape):
        return 1e-3 * random.standard_normal(shape, np.float32)

    def prepare(work, rank):
        clinic.pull("node", clinic.tokens[0], work, rank)
        clinic.save(work, [(noise(spec.rows, rank), noise(rank, spec.columns)) for spec in layout.matrices])

    def reach(share, push):
        size = (args.folder / "slow-trained" / ADAPTER_WEIGHTS).stat().st_size
        while clinic.sent("slow") < share * size and not push.done():
            time.sleep(1)

    def slow_push():
        push = pool.submit(clinic.push, "slow", next(tokens), "slow")
        reach(0.5, push)
        before = clinic.on("slow", "ss", "-Htn", "state", "established").split()[2::4]
        clinic.on("slow-wire", "ip", "link", "set", "bridge-to-site", "down")
        time.sleep(CUT_S)
        clinic.on("slow-wire", "ip", "link", "set", "bridge-to-site", "up")
        mended, stalled_at = time.monotonic(), clinic.sent("slow")
        while clinic.sent("slow") < stalled_at + 100_000 and not push.done():
            time.sleep(0.2)
        print(f"the slow link carries data again {time.monotonic() - mended:.1f} s after a cut of {CUT_S} s")
        time.sleep(CUT_S)
        after = clinic.on("slow", "ss", "-Htn", "state", "established").split()[2::4]
        print(f"connections that outlived the cut: {len(set(before) & set(after))} of {len(before)}", flush=True)
        size, seconds = push.result()
        sent = clinic.sent("slow")
        report("slow push", size, seconds, SLOW_MBIT, f"; the link carried {sent / 1e6:.1f} MB, less headers")

    def linked_pushes(rank):
        for _ in range(args.repeats):
            report(f"push at rank {rank}", *clinic.push(f"rank{rank}", next(tokens), f"rank{rank}"), UP_MBIT)

    def neighbour(when):
        for _ in range(NEIGHBOUR_TURNS):
            token, began = next(tokens), time.monotonic()
            shutil.rmtree(args.folder / "near")
            clinic.pull("node", token, "near", 16)
            pull_s, push_s = time.monotonic() - began, clinic.push("node", token, "near")[1]
            load = round(os.getloadavg()[0])
            print(f"neighbour {when}: first pull {pull_s:.2f} s, push {push_s:.2f} s (load {load})", flush=True)

    prepare("slow", 64)
    slow, others = pool.submit(slow_push), []
    for rank in reversed(RANKS):
        prepare(f"rank{rank}", rank)
        others.append(pool.submit(linked_pushes, rank))
    prepare("near", 16)
    reach(0.9, slow)  # The two sets of turns are close in time, so other work on the machine weighs on both alike.
    neighbour("during the slow push")
    slow.result()
    neighbour("after it")
    for job in others:
        job.result()
    print(f"uploads accepted: {clinic.admin.model_status('m').accepted} of {len(clinic.tokens)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("net", help="the start of the namespaces' names")
    parser.add_argument("folder", type=Path)
    parser.add_argument("measurement", choices=["pulls", "pushes"])
    parser.add_argument("--matrices", type=int, default=28, help="for pulls; each takes 400 MB at the node")
    parser.add_argument(
        "--ranks", type=int, nargs="+", choices=RANKS, default=RANKS, help="for pulls; 100 MB a matrix each"
    )
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    {"pulls": pulls, "pushes": pushes}[arguments.measurement](arguments, ThreadPoolExecutor(8))
