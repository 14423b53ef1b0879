"""Run under an earlier release: leaves a stopped cluster, its backup and some sites' folders, in mid-round.

    python -m tests.upgrade.earlier FOLDER LEDGER MODEL...

In round 4 of each model, sites `a` and `b` have pushed, `c` has trained, and `d` is still at version 1. The round of
the model `open` is open. That of `merged` is closed and has all its results, but its manifest was never stored. The
model `rounded` is like `open`, with an upload tolerance, and with one more site, whose upload the admin has excluded.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

import exactmerge
from exactmerge import Admin, Site
from exactmerge.deploy import local_plan
from exactmerge.deploy.local import down, up
from exactmerge.formats import upload
from exactmerge.formats.pack import Header
from tests.client.federation import WEIGHTS, make_base

LEDGERS = {"sqlite": ("sqlite", 0), "etcd": ("etcd", 3), "one-member": ("etcd", 1)}
RANKS = {"a": 4, "b": 16, "c": 8, "d": 2}
EXAMPLES = {"a": 10, "b": 20, "c": 30, "d": 40}
TOLERANCE = 0.1
EXCLUDED = "a clinic whose name is longer than a tag"
# Nodes load this as they start.
STALL = """
import pathlib
from exactmerge import failpoints
from exactmerge.errors import Unavailable

def stall(step):
    folder = pathlib.Path(__file__).parent
    if (folder / step).exists():
        (folder / "stalled").touch()
        raise Unavailable("stalled by the test")

failpoints.hooks.append(stall)
"""


def train(start, out, seed):
    shutil.rmtree(out, ignore_errors=True)
    shutil.copytree(start.adapter, out)
    random = np.random.default_rng(seed)
    factors = load_file(out / WEIGHTS)
    save_file({key: (x + random.normal(0, 2e-3, x.shape)).astype("f4") for key, x in factors.items()}, out / WEIGHTS)
    return out


def sent_by(site, folder):
    """The tag of each record of the one upload in the site's workspace, and its update, as this release decodes it."""
    from exactmerge.codec.upload import read_record  # Before 0.4.0 there was none.

    (path,) = (folder / ".exactmerge/uploads").iterdir()
    data, version, tags, updates = path.read_bytes(), site.fetch(), set(), {}
    header = Header.parse(data, path.name.partition(".")[2])
    for matrix, spec in enumerate(version.layout.matrices):
        record, head = data[header.offsets[1 + matrix] :][: header.sizes[1 + matrix]], version.head(matrix)
        sent = read_record(record, version.layout, matrix, head)
        start = head.b[:, : sent.start_rank].astype("f8") @ head.a[: sent.start_rank].astype("f8")
        updates[spec.key] = sent.scale * sent.b.astype("f8") @ sent.a.astype("f8") - start
        tags.add(record[4:8])
    return tags, updates


def fill(admin, url, model, folder):
    policy = {"open": {}, "merged": {"min_sites": 2}, "rounded": {"upload_tolerance": TOLERANCE}}[model]
    admin.create_model(model, base=make_base(folder / "base", layers=1), max_rank=16, **policy)
    tokens = {name: admin.add_site(model, name) for name in RANKS}
    (folder / "tokens.json").write_text(json.dumps(tokens))
    sites = {name: Site(url, token, folder / name) for name, token in tokens.items()}
    for version in range(4):
        admin.export(model, folder / f"version-{version}", dtype="float64")
        for number, (name, site) in enumerate(sites.items()):
            if name != "d" or version < 2:
                trained = train(site.pull(rank=RANKS[name]), folder / f"{name}-trained", (version, number))
                if name != "c" or version < 3:
                    site.push(trained, EXAMPLES[name])
        if version < 3:
            admin.close_round(model, wait=True, timeout=120)
    if model == "rounded":
        for name in "ab":
            tags, updates = sent_by(sites[name], folder / name)
            assert tags == {getattr(upload, "COUNTED", b"rF32")}  # From 0.5.0 a rounded upload is in counts.
            np.savez(folder / f"{name}-sent.npz", **updates)
        tokens[EXCLUDED] = admin.add_site(model, EXCLUDED)
        (folder / "tokens.json").write_text(json.dumps(tokens))
        excluded = Site(url, tokens[EXCLUDED], folder / "excluded")
        excluded.push(train(excluded.pull(rank=4), folder / "excluded-trained", 0), 1000)
        admin.exclude(model, [EXCLUDED])


def hooked(folder):
    """A folder in which a file with the name of a step stalls that step, on the nodes that start from now on."""
    hook = folder / "hook"
    hook.mkdir()
    (hook / "sitecustomize.py").write_text(STALL)
    os.environ["PYTHONPATH"] += f"{os.pathsep}{hook}"
    return hook


def until_stalled(hook):
    while not (hook / "stalled").exists():
        time.sleep(0.05)


def main(folder, ledger, models):
    hook = hooked(folder)
    kind, local_plan.MEMBERS = LEDGERS[ledger]
    try:
        cluster = up(folder / "cluster", nodes=3, ledger=kind)
        admin = Admin(cluster.url, cluster.admin_token)
        for model in models:
            fill(admin, cluster.url, model, folder / model)
        (hook / "before_manifest").touch()
        admin.close_round("merged", wait=False)
        until_stalled(hook)
        token = admin.add_admin("backup", "auditor") if hasattr(admin, "add_admin") else cluster.admin_token
        options = ["--url", cluster.url, "--token", token, "--out", folder / "backup"]
        subprocess.run([sys.executable, "-m", "exactmerge", "backup", *options], check=True)
    finally:
        down(folder / "cluster")


if __name__ == "__main__":
    assert exactmerge.__file__.startswith(os.environ["PYTHONPATH"])
    main(Path(sys.argv[1]), sys.argv[2], sys.argv[3:])
