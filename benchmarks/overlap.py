"""Real `exactmerge train` processes behind paced links. Checks the export against what they sent, in float64.

    python -m benchmarks.overlap busy     rounds by the clock that are half transfer, and a node is killed meanwhile
    python -m benchmarks.overlap race     five sites with --close-at 3: one computes slowly, and one has a slow link too
    python -m benchmarks.overlap learn    as busy, with no kill: the loss of the model in --small by the wall clock

Options that it does not know go to `train`, such as --no-overlap. Each step is a real one of a small model, and then
a wait that stands in for a GPU's work on a large one. With --calls it also makes that many tiny calls of torch, as a
trainer does that is bound by the interpreter. The time in steps is taken here, apart from `train`'s own figure.
"""

import argparse
import asyncio
import contextlib
import json
import os
import pickle
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from exactmerge import Admin, Site
from exactmerge.bench.load.links import SiteLink
from exactmerge.bench.load.pacing import pacing
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.timing import download_bytes, upload_bytes
from exactmerge.deploy.local import down, up
from examples.clinic_notes import CLINICS, training_notes
from examples.deadline import make_base

MODEL, RANK = "notes", 16
UP_SHARE, DOWN_SHARE = 0.3, 0.2  # of a round
PATCHES = 4  # times the usual estimate, since so small a model moves further in a round
# How many times slower each site's steps and link are.
SITES = {"busy": [(1, 1)] * 3, "learn": [(1, 1)] * 3, "race": [(1, 0.2), (1, 0.2), (1, 0.2), (3, 0.2), (2, 0.8)]}


def off_the_core_s():
    """A clock that runs while this thread neither computes nor queues for a core."""
    queued_ns = int(Path("/proc/thread-self/schedstat").read_text().split()[1])
    return time.monotonic() - time.thread_time() - queued_ns / 1e9


def be_site(plan):
    import torch
    from torch.optim.optimizer import register_optimizer_step_post_hook

    from exactmerge.cli.main import run
    from exactmerge.cli.training import train as command
    from exactmerge.train.command import steps

    folder, lifted, began = Path(plan["folder"]), asyncio.Event(), []
    site, events = Site(plan["urls"], plan["token"], folder), (folder / "events").open("w", buffering=1)
    lifted.set()  # for the first pull
    site.transport.traces.append(pacing(SiteLink(*plan["link"]), lifted))
    mean_loss, push, fetch, counter = steps.mean_loss, site.push_factors, site.fetch, torch.zeros(1)

    @contextlib.contextmanager
    def transfer():
        began_at = time.monotonic()
        try:
            yield
        finally:
            events.write(json.dumps(["transfer", began_at, time.monotonic(), 0]) + "\n")

    def begin_step(*arguments):
        (folder / "ready").touch()
        while not (folder.parent / "go").exists():
            time.sleep(0.05)
        began[:] = time.monotonic(), off_the_core_s()
        return mean_loss(*arguments)

    def end_step(*_):
        for _ in range(plan["calls"]):
            counter.add_(1)
        blocked_s = off_the_core_s() - began[1]
        time.sleep(plan["step_s"])
        events.write(json.dumps(["step", began[0], time.monotonic(), blocked_s]) + "\n")

    def recorded_push(records, examples, stamp, **options):
        lifted.clear()
        version = Unfolded.load(site, site.workspace.pieces, MODEL, stamp.version, stamp.manifest)
        sent = [(each, version.start_of(matrix, each.start_rank)) for matrix, each in enumerate(records)]
        (folder / f"sent-{stamp.version + 1}").write_bytes(pickle.dumps(sent))
        with transfer():
            return push(records, examples, stamp, **options)

    register_optimizer_step_post_hook(end_step)
    steps.mean_loss, site.push_factors, site.fetch = begin_step, recorded_push, transfer()(fetch)
    command.open_site = lambda *_: site
    sys.exit(run(["train", str(folder / "notes.txt"), "--json", *map(str, plan["options"])]))


def wait_until(condition, processes):
    while not condition():
        if failed := [name for name, process in processes.items() if process.poll() not in (None, 0, 3)]:
            sys.exit(f"{failed[0]} has failed")
        time.sleep(0.1)


def export_error(admin, folder, layout, reports):
    """The worst matrix's, as a share of the summed norms of its mean updates."""
    weights, errors = [], []
    for version in (0, len(reports)):
        admin.export(MODEL, folder / f"export-{version}", version=version, dtype="float64")
        paths = (folder / f"export-{version}").glob("*.safetensors")
        weights.append({key: tensor for path in paths for key, tensor in load_file(path).items()})
    sent = {
        (report.round, row.site): pickle.loads((folder / row.site / f"sent-{report.round}").read_bytes())
        for report in reports
        for row in report.sites
    }
    for matrix, spec in enumerate(layout.matrices):
        left, norms = weights[1][spec.key] - weights[0][spec.key], 0.0
        for report in reports:
            mean, total = 0.0, sum(row.examples for row in report.sites)
            for row in report.sites:
                own, head = sent[report.round, row.site][matrix]
                b, a, head_b, head_a = (each.astype(np.float64) for each in (own.b, own.a, head.b, head.a))
                mean = mean + row.examples / total * (own.scale * b @ a - head_b @ head_a)
            left, norms = left - mean, norms + np.linalg.norm(mean)
        errors.append(np.linalg.norm(left) / norms)
    return max(errors)


def show(folder, names, reports, first_at, last_at):
    """Between the first version and the last but one, since a site stops after its last push."""
    print("site    counted in  in transfer  in steps  steps blocked, s a round  train's own idle share, by round")
    for name in names:
        events = [json.loads(line) for line in (folder / name / "events").read_text().splitlines()]
        shares, blocked_s = {"step": 0.0, "transfer": 0.0}, 0.0
        for kind, began_at, ended_at, off_s in events:
            shares[kind] += max(0.0, min(ended_at, last_at) - max(began_at, first_at)) / (last_at - first_at)
            blocked_s += off_s * (first_at < ended_at <= last_at) / (len(reports) - 2)
        rows = [next((row for row in report.sites if row.site == name), None) for report in reports]
        idle = " ".join(f"{row.metrics['idle_share']:.1%}" if row else "-" for row in rows)
        counted = f"{sum(map(bool, rows))} of {len(reports)}"
        print(f"{name} {counted:>11} {shares['transfer']:12.0%} {shares['step']:9.2%} {blocked_s:25.3f}  {idle}")
    print(f"a round took {(last_at - first_at) / (len(reports) - 2):.1f} s")


def take_small_model(small, base, sites):
    """Gives it a tokenizer. Returns each site's records, and the held-out pieces."""
    import tokenizers
    import transformers

    from examples.small_model import holders

    letters = tokenizers.Tokenizer(tokenizers.models.BPE({chr(byte): byte for byte in range(256)}, []))
    transformers.PreTrainedTokenizerFast(tokenizer_object=letters).save_pretrained(shutil.copytree(small, base))
    found = holders(sites)
    records = [[json.dumps({"text": bytes(it.tokens).decode("latin-1")}) for it in each.training] for each in found]
    return records, [piece for each in found for piece in each.held_out]


def show_losses(admin, folder, held_out, seconds):
    from transformers import AutoModelForCausalLM

    from exactmerge.train.command import steps

    for version, second in enumerate([0, *seconds]):
        admin.export(MODEL, folder / "scored", version=version, dtype="float32")
        loss = steps.evaluate(AutoModelForCausalLM.from_pretrained(folder / "scored"), held_out)
        print(f"version {version} was published after {second:.1f} s, with a held-out loss of {loss:.4f}")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("case", choices=SITES)
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--round-s", type=float, default=40)
    parser.add_argument("--step-s", type=float, default=0.5, help="the wait in each step")
    parser.add_argument("--calls", type=int, default=0)
    parser.add_argument("--width", type=int, default=128, help="of the model")
    parser.add_argument("--small", type=Path, help="for learn: what `python -m examples.small_model` has made")
    parser.add_argument("--sites", type=int, help="take only the first few")
    parser.add_argument("--upload-tolerance", type=float, default=0.0)
    parser.add_argument("--site", type=json.loads, help=argparse.SUPPRESS)
    args, options = parser.parse_known_args()
    if args.site:
        return be_site(args.site)
    is_race, processes = args.case == "race", {}
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if args.case == "learn":
            notes, held_out = take_small_model(args.small or parser.error("give --small"), folder / "base", 3)
        else:
            make_base(folder / "base", args.width)
            notes = [random.Random(at).choices(training_notes(clinic), k=2000) for at, clinic in enumerate(CLINICS)]
        stack.callback(down, folder / "cluster")
        cluster = up(folder / "cluster", nodes=3)
        urls = [node.url for node in cluster.nodes]
        admin = Admin(urls, cluster.admin_token, patience_s=300)
        policy = {"keep_versions": 5, "max_update": 10, "min_sites": 1, "upload_tolerance": args.upload_tolerance}
        policy |= {"keep_versions": args.rounds} if args.case == "learn" else {}
        closing = {"close_at": 3} if is_race else {"round_every_s": 1e6}
        admin.create_model(MODEL, folder / "base", max_rank=RANK, **policy, **closing)
        created_at = time.monotonic()
        layout = Site(urls, admin.add_site(MODEL, "watcher"), folder / "watcher").fetch().layout
        up_mbit = 8e-6 * upload_bytes(layout, RANK, range(len(layout.matrices)), args.upload_tolerance) / UP_SHARE
        down_mbit = 8e-6 * PATCHES * download_bytes(layout) / DOWN_SHARE
        steps = round(args.round_s / args.step_s) if is_race else 100_000
        options = ["--rank", RANK, "--until", args.rounds, "--batch-size", 1, "--steps", steps, *options]
        for number, (slower, thinner) in enumerate(SITES[args.case][: args.sites]):
            (own := folder / f"site-{number}").mkdir()
            (own / "notes.txt").write_text("\n".join(notes[number]))
            plan = {"folder": str(own), "urls": urls, "token": admin.add_site(MODEL, own.name), "options": options}
            plan["link"] = down_mbit / args.round_s / thinner, up_mbit / args.round_s / thinner, 0.04
            plan |= {"step_s": slower * args.step_s, "calls": args.calls}
            command = [sys.executable, "-m", "benchmarks.overlap", args.case, "--site", json.dumps(plan)]
            process = subprocess.Popen(command, stdout=sys.stderr, env={**os.environ, "OMP_NUM_THREADS": "1"})
            stack.callback(process.wait)
            stack.callback(process.terminate)
            processes[own.name] = process
        wait_until(lambda: all((folder / name / "ready").exists() for name in processes), processes)
        (folder / "go").touch()
        began_at, published_at, reports = time.monotonic(), [], []
        for number in range(1, args.rounds + 1):
            if number <= 2 and not is_race:  # The first round has been open while the sites started.
                admin.set_policy(MODEL, round_every_s=args.round_s + (number == 1) * (time.monotonic() - created_at))
            if number == args.rounds // 2 and args.case == "busy":
                time.sleep((1 - UP_SHARE) * args.round_s)  # The uploads are on their way by then.
                os.kill(cluster.nodes[0].pid, signal.SIGKILL)
                print(f"round {number}: killed {cluster.nodes[0].name}")
            wait_until(lambda number=number: admin.model_status(MODEL).version >= number, processes)
            published_at.append(time.monotonic())
            reports.append(admin.round_report(MODEL, round=number))
        show(folder, processes, reports, published_at[0], published_at[-2])
        if args.case == "learn":
            show_losses(admin, folder, held_out, [at - began_at for at in published_at])
        error = export_error(admin, folder, layout, reports)
        print(f"the export is within {error:.1e} of the mean of what was sent")
        sys.exit(bool(error > 1e-6))


if __name__ == "__main__":
    main()
