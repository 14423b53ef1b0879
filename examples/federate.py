"""Eight clinics of ranks 4 to 64 train one model through a real cluster, while a node and a site are killed.

    python -m examples.federate

Each clinic is an `exactmerge train` process with a file of its own notes. The node dies in round 2 and stays dead.
The site dies in the middle of its training in round 3, and is started again with the same command.
"""

import argparse
import functools
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

import peft
import torch
import transformers

from exactmerge import Admin, Site
from exactmerge.deploy.local import down, up
from exactmerge.train import Learner
from exactmerge.train.command import steps
from examples.clinic_notes import CLINICS, Clinic, held_out_notes, training_notes

MODEL = "notes"
NODE_DIES_IN, SITE_DIES_IN = 2, 3


class SiteProcess:
    def __init__(self, clinic: Clinic, folder: Path, urls: list[str], token: str, options: list[str]) -> None:
        notes, self.log = folder / f"{clinic.name}.jsonl", folder / f"{clinic.name}.log"
        notes.write_text("".join(json.dumps({"text": note}) + "\n" for note in training_notes(clinic)))
        self._command = [sys.executable, "-m", "exactmerge", "train", str(notes), "--rank", str(clinic.rank)]
        self._command += ["--dir", str(folder / clinic.name), *options]
        self._settings = {"EXACTMERGE_URL": ",".join(urls), "EXACTMERGE_TOKEN": token, "OMP_NUM_THREADS": "1"}
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self._command, env=os.environ | self._settings, stdout=log, stderr=log)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def wait_until(condition, sites: list[SiteProcess]) -> None:
    while not condition():
        for site in sites:
            if site.process.poll():
                raise SystemExit(f"a site failed:\n{site.log.read_text()}")
        time.sleep(0.1)


def measure(observer: Learner, held_out: list[list[int]]) -> dict:
    """The newest version's loss on every clinic's held-out notes, and what a site downloaded to get it."""
    observer.load_newest()
    version = observer.site.fetch()
    manifest, weights = version.published.manifest, sum(spec.rows * spec.columns for spec in version.layout.matrices)
    update, base = version.published.update_spans(), sum(result.base.size for result in manifest.matrices)
    head = sum(span.size for span in update if span.kind in ("head", "head_patch"))
    patch = sum(span.size for span in update if span.kind in ("patch", "grid"))
    row = {"version": version.version, "sites": manifest.sites, "loss": steps.evaluate(observer.model, held_out)}
    row |= {"patch_bits": 8 * patch / weights, "patch_bytes": patch, "head_bytes": head, "dense_bytes": base}
    print(
        f"version {version.version}: {manifest.sites} sites, held-out loss {row['loss']:.3f}, "
        f"patch {patch / 1e6:.2f} MB ({row['patch_bits']:.3f} bits a weight), head {head / 1e6:.1f} MB, "
        f"dense base {base / 1e6:.0f} MB",
        flush=True,
    )
    return row


def compare_exports(admin: Admin, base: str, folder: Path, ranks: Sequence[int], held_out: list[list[int]]) -> None:
    """The held-out loss of the whole model, and of an adapter of each rank on the original base."""
    load = functools.partial(transformers.AutoModelForCausalLM.from_pretrained, dtype=torch.float32)
    for rank in (None, *ranks):
        done = admin.export(MODEL, folder, dtype="float32", lora=rank)
        model = peft.PeftModel.from_pretrained(load(base), folder) if rank else load(folder)
        name = f"rank {rank}, {done.left_out:.1%} left out" if rank else "whole"
        size = sum(file.stat().st_size for file in folder.glob("*.safetensors"))
        print(f"export, {name}: {size / 1e6:.0f} MB, held-out loss {steps.evaluate(model, held_out):.3f}", flush=True)


def federate(
    base: str, folder: Path, rounds: int, options: list[str], ledger: str, clinics=CLINICS, lora=()
) -> list[dict]:
    with ExitStack() as stack:
        stack.callback(down, folder / "cluster")
        cluster = up(folder / "cluster", nodes=3, ledger=ledger)
        urls = [node.url for node in cluster.nodes]
        admin = Admin(urls, cluster.admin_token, patience_s=300)
        # The observer never uploads. The records are made up, so it does no harm if one site has the top ranks.
        admin.create_model(MODEL, base, keep_versions=2, min_sites=len(clinics), accept_exposure=True)
        sites = []
        for clinic in clinics:
            token = admin.add_site(MODEL, clinic.name)
            sites.append(SiteProcess(clinic, folder, urls, token, ["--until", str(rounds), *options]))
            stack.callback(sites[-1].kill)
        observer = Learner(Site(urls, admin.add_site(MODEL, "observer"), folder / "observer"), rank=64)
        notes = [note for clinic in clinics for note in held_out_notes(clinic, 16)]
        held_out = steps.tokenize(notes, observer.tokenizer, 128)

        def accepted() -> int:
            return admin.model_status(MODEL).accepted

        rows = []
        for number in range(1, rounds + 1):
            if number == SITE_DIES_IN:
                wait_until(lambda: f"round {SITE_DIES_IN}: training" in sites[-1].log.read_text(), sites)
                sites[-1].kill()
                sites[-1].start()
                print(f"round {number}: killed site {clinics[-1].name} and started it again", flush=True)
            if number == NODE_DIES_IN:
                wait_until(accepted, sites)
                os.kill(cluster.nodes[0].pid, signal.SIGKILL)
                print(f"round {number}: killed {cluster.nodes[0].name}", flush=True)
            rows.append(measure(observer, held_out))
            wait_until(lambda: accepted() == len(sites), sites)
            admin.close_round(MODEL, number, wait=True)
        rows.append(measure(observer, held_out))
        if lora:
            compare_exports(admin, base, folder / "export", lora, held_out)
        return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--base", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--steps", default="10")
    parser.add_argument("--learning-rate", default="1e-3")
    parser.add_argument("--dtype", default="float32", help="bfloat16 is faster on processors that have it")
    parser.add_argument("--ledger", choices=("sqlite", "etcd"), default="sqlite")
    parser.add_argument("--lora", type=int, nargs="+", default=(), metavar="RANK", help="score exports of these ranks")
    args = parser.parse_args()
    transformers.logging.disable_progress_bar()
    options = ["--steps", args.steps, "--learning-rate", args.learning_rate, "--dtype", args.dtype]
    with tempfile.TemporaryDirectory() as folder:
        federate(args.base, Path(folder), args.rounds, options, args.ledger, lora=args.lora)


if __name__ == "__main__":
    main()
