"""Sites that take no part in the rounds, and question the cluster while it is being broken."""

import hashlib
import itertools
import json

import numpy as np

from exactmerge import Site
from tests.independent import tensors
from tests.independent.line import Line

SITE_FILES = ("manifest", "head", "patch", "grid", "head_patch")


def wait_for_versions(load, url, token):
    """Long polls that bring no memory of versions, so that only the node can keep them from going back."""
    line = Line(url, token, load.ca)
    for behind in itertools.cycle((0, 0, 1)):
        if load.stopped.wait(0.05):
            return
        with load.call("latest", url, waited=True) as event:
            latest = json.loads(line.ask(f"{load.path}/latest?after={max(0, load.newest - behind)}&wait=2"))
            event.update(version=latest["version"], manifest=latest["manifest"])
            load.newest = max(load.newest, latest["version"])  # Faults are timed by it, so it must not lag the record.


def ask_too_early(load, url, token):
    """For files of the version under way. Nodes have them before the publish, and must keep them back."""
    line = Line(url, token, load.ca)
    for file, by_id in itertools.cycle(itertools.product(SITE_FILES, (False, True))):
        if load.stopped.wait(0.1):
            return
        number, manifest = load.candidate if by_id and load.candidate else (load.newest + 1, None)
        with load.call("early", url, version=number, file=file, may=("http",)) as event:
            body = line.ask(f"{load.path}/versions/{number}/{file}" + (f"?id={manifest}" if manifest else ""))
            event["digest"] = hashlib.sha256(body).hexdigest()


def enrol_a_leaver(load):
    """A model of three sites and the default `min_sites`. Two have uploaded, and the third only pulled."""
    model, rng = f"leaver-{load.model}", np.random.default_rng(load.seed)
    load.admin.create_model(model, base=load.folder / "base", targets=list(tensors.SHAPES), max_rank=32)
    for name, token in load.admin.add_sites(model, ["one", "two", "leaver"]).items():
        with Site(load.urls, token, folder=load.folder / "left" / name, ca=load.ca, progress=False) as site:
            start = site.pull(rank=4)
            if name != "leaver":
                trained = load.folder / "left" / f"{name}-trained"
                tensors.write_adapter(trained, tensors.train(tensors.read_adapter(start.adapter), rng))
                site.push(trained, examples=100, start=start)
    load.admin.revoke_token(model, "leaver")
    return model


def close_without_the_leaver(load, model):
    while not load.stopped.is_set():
        with load.call("close short", "admin", may=("too_few_sites",)):
            load.admin.close_round(model, round=1)
        load.stopped.wait(1)
