"""Sites on mixed links train against a deadline, scaled down. Prints in how many rounds they counted.

    python -m examples.deadline --sites 20 --rounds 16

Each site is a process that trains a small model on a paced link: half with `exactmerge train`, half with a Trainer and
the callback. A round of 20 minutes becomes `--round-s`, and the links are slowed until an upload takes the same share
of it as at full size. A pause after each step stands in for a larger model, so that all sites fit on a few cores.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from exactmerge import Admin, Site
from exactmerge.bench.load.links import SiteLink, deal_links
from exactmerge.bench.load.pacing import pacing
from exactmerge.deploy.local import down, up
from examples.clinic_notes import CLINICS, held_out_notes, training_notes

FULL_ROUND_S, FULL_VALUES_PER_RANK = 1200, 224 * 2 * 4096
WIDTH, INNER, LAYERS = 128, 256, 2
VALUES_PER_RANK = LAYERS * (4 * 2 * WIDTH + 3 * (WIDTH + INNER))
RANKS = (64, 32, 16, 8, 4)
BATCH_SIZE, STEP_S = 4, 0.4


def make_base(folder: Path, width: int = WIDTH) -> None:
    import torch
    import transformers
    from tokenizers import Tokenizer, models, pre_tokenizers, trainers

    words = Tokenizer(models.WordLevel(unk_token="<unk>"))
    words.pre_tokenizer = pre_tokenizers.Whitespace()
    notes = [note for clinic in CLINICS for note in training_notes(clinic)]
    words.train_from_iterator(notes, trainers.WordLevelTrainer(special_tokens=["<unk>", "<end>"]))
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=words, unk_token="<unk>", eos_token="<end>")
    sizes = {"hidden_size": width, "intermediate_size": width * INNER // WIDTH, "num_hidden_layers": LAYERS}
    config = transformers.LlamaConfig(vocab_size=len(tokenizer), num_attention_heads=4, **sizes)
    transformers.LlamaForCausalLM(config).to(torch.bfloat16).save_pretrained(folder)
    tokenizer.save_pretrained(folder)


def be_site(plan: dict) -> None:
    import transformers

    from exactmerge.cli.main import run
    from exactmerge.cli.training import train as command
    from exactmerge.train import Learner, Round

    folder = Path(plan["folder"])
    site = Site(plan["url"], plan["token"], folder)
    site.transport.traces.append(pacing(SiteLink(*plan["link"])))
    asks = Round.time_is_up

    def slowly(round: Round) -> bool:
        time.sleep(STEP_S * random.uniform(0.5, 1.5))
        return asks(round) and plan["heeds"]

    Round.time_is_up = slowly
    notes, held_out = folder / "notes.txt", folder.parent / "held_out.txt"
    if plan["command"]:
        command.open_site = lambda *_: site
        options = ["--rank", plan["rank"], "--until", plan["rounds"], "--batch-size", BATCH_SIZE]
        sys.exit(run(["train", *map(str, [notes, "--held-out", held_out, *options])]))
    learner = Learner(site, plan["rank"], load=lambda path: transformers.LlamaForCausalLM.from_pretrained(path).float())
    learner.tokenizer.pad_token = "<unk>"
    data = [learner.tokenizer(note) for note in notes.read_text().splitlines()]
    collator = transformers.DataCollatorForLanguageModeling(learner.tokenizer, mlm=False)
    for round in learner.rounds(until=plan["rounds"]):
        options = {"per_device_train_batch_size": BATCH_SIZE, "num_train_epochs": 1, "save_strategy": "no"}
        arguments = transformers.TrainingArguments(folder, use_cpu=True, **options, **round.settings)
        transformers.Trainer(round.model, arguments, collator, data, callbacks=[round.callback()]).train()
        round.push(len(data))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--sites", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--round-s", type=float, default=40)
    parser.add_argument("--work", type=float, default=1.5, help="a pass over a site's records, in rounds")
    parser.add_argument("--ignore-deadline", action="store_true", help="always train one whole pass")
    parser.add_argument("--site", type=json.loads, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.site:
        return be_site(args.site)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        make_base(folder / "base")
        (folder / "held_out.txt").write_text("\n".join(note for c in CLINICS for note in held_out_notes(c, 1)))
        stack.callback(down, folder / "cluster")
        cluster = up(folder / "cluster", nodes=3)
        admin = Admin(cluster.url, cluster.admin_token)
        policy = {"round_every_s": args.round_s, "keep_versions": args.rounds + 1, "max_update": 10}
        admin.create_model("notes", folder / "base", settings={"learning_rate": 1e-3}, accept_exposure=True, **policy)
        scale = VALUES_PER_RANK / FULL_VALUES_PER_RANK * FULL_ROUND_S / args.round_s
        records, sites = round(args.work * args.round_s / STEP_S) * BATCH_SIZE, {}
        # The slowest links come first, and so get the largest ranks.
        for number, link in enumerate(sorted(deal_links("mixed", args.sites, 0), key=lambda link: link.up_mbit)):
            name, rank = f"site-{number}", RANKS[number % len(RANKS)]
            (folder / name).mkdir()
            notes = random.Random(number).choices(training_notes(CLINICS[number % len(CLINICS)]), k=records)
            (folder / name / "notes.txt").write_text("\n".join(notes))
            plan = {"folder": str(folder / name), "url": cluster.url, "token": admin.add_site("notes", name)}
            plan |= {"rank": rank, "rounds": args.rounds, "command": number % 2, "heeds": not args.ignore_deadline}
            plan["link"] = link.down_mbit * scale, link.up_mbit * scale, link.round_trip_s
            log = stack.enter_context(open(folder / name / "log", "w"))
            command = [sys.executable, "-m", "examples.deadline", "--site", json.dumps(plan)]
            process = subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, "OMP_NUM_THREADS": "1"})
            stack.callback(process.wait)
            stack.callback(process.terminate)
            sites[name] = link, rank
        watcher = Site(cluster.url, admin.add_site("notes", "watcher"), folder / "watcher")
        watcher.wait(after=args.rounds - 1)
        reports = [admin.round_report("notes", round=number) for number in range(1, args.rounds + 1)]
        show(sites, reports, records)


def show(sites: dict, reports: list, records: int) -> None:
    """A site's first round is the first in which it counted, or round 2 if it never did by then."""
    counted = later = 0
    print("link Mbit/s  rank  counted after its first  mean share of a pass")
    for name, (link, rank) in sites.items():
        weights = {report.round: row.examples for report in reports for row in report.sites if row.site == name}
        first = min([*weights, 2])
        own, due = sum(number > first for number in weights), len(reports) - first
        counted, later = counted + own, later + due
        share = statistics.mean(weights.values() or [0]) / records
        print(f"{link.down_mbit:5}/{link.up_mbit:<5} {rank:5} {own:12} of {due:<9} {share:12.2f}")
    losses = [report.means["eval_loss"] for report in reports if "eval_loss" in report.means]
    print(f"counted in {counted} of {later} rounds; held-out loss from {losses[0]:.2f} to {losses[-1]:.2f}")


if __name__ == "__main__":
    main()
