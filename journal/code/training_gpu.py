"""Real rounds on a GPU at full width: the time from a version's arrival to the first step, and a step's time.

    python -m journal.code.training_gpu FOLDER [LAYERS] [WIDTH] [ROUNDS]

32 layers of width 4096 are the full size: 224 matrices of 4096 x 4096. The weights and the tokens are random.
"""

import contextlib
import functools
import os
import shutil
import sys
import time
from pathlib import Path

import psutil
import torch
import transformers

from exactmerge import Admin, Site
from exactmerge.bench.load.links import SiteLink
from exactmerge.bench.load.pacing import pacing
from exactmerge.deploy.local import down, up
from exactmerge.train import Learner
from exactmerge.train.command import steps
from exactmerge.train.data.tokens import Piece
from exactmerge.train.model.loading import language_loader
from journal.code.training_tail_gpu import DEVICE, LENGTH, step_ms

BEGAN = time.monotonic()


def say(text):
    print(f"[{time.monotonic() - BEGAN:4.0f} s] {text}", flush=True)


def written_bytes():
    """Bytes that this process has dirtied in files, by writing or through a mapping."""
    return psutil.Process().io_counters().write_bytes


def batch(records=8):
    return [Piece(tokens, tokens, 0) for tokens in torch.randint(1000, (records, LENGTH)).tolist()]


def first_step(name, learner, arrivals):
    """From the publish. The link is as fast as the loopback unless the site's name says otherwise."""
    began, worked, written = time.monotonic(), time.process_time(), written_bytes()
    round = next(learner.rounds())
    if DEVICE == "cuda":
        torch.cuda.synchronize()
    ready = time.monotonic()
    written = written_bytes() - written
    text = (
        f"{name}, round {round.number}: ready after {ready - began:.2f} s ({time.process_time() - worked:.1f} s of CPU)"
    )
    last = max([at for at in arrivals if at > began] or [began])
    say(f"{text}, {ready - last:.2f} s after its last byte; wrote {written / 1e6:.0f} MB")
    return round


def note_arrivals(site):
    """The times at which pieces of a version have arrived whole."""
    import exactmerge.client.site.pull.pulling as pulling

    arrivals, download = [], pulling.download

    async def timed(transport, spans, *arguments, **options):
        await download(transport, spans, *arguments, **options)
        if transport is site.transport:
            arrivals.append(time.monotonic())

    pulling.download = timed
    return arrivals


def main(folder, layers=32, width=4096, rounds=2):
    sizes = {"hidden_size": width, "intermediate_size": width, "num_hidden_layers": layers, "vocab_size": 1000}
    with torch.device(DEVICE):
        config = transformers.LlamaConfig(**sizes)
        transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained(folder / "base")
    cluster = up(folder / "cluster", nodes=1)
    try:
        admin = Admin(cluster.url, cluster.admin_token, patience_s=600)
        admin.create_model("m", folder / "base", min_sites=1, keep_versions=2, keep_uploads=0)
        shutil.rmtree(folder / "base")
        say("created")
        learners, arrivals = {}, {}
        for name, rank, quantize in (("rank 64", 64, None), ("rank 16 at 100 Mbit/s", 16, None), ("4-bit", 16, "4bit")):
            connect = functools.partial(Site, cluster.url, admin.add_site("m", str(len(learners))), folder / name[:7])
            site = connect(patience_s=600)
            learners[name] = Learner(site, rank, load=language_loader(DEVICE, "bfloat16", quantize))
            if "Mbit" in name:  # The first pull is not paced.
                learners[name].site = site = connect(patience_s=600)
                site.transport.traces.append(pacing(SiteLink(100, 10_000, 0.04)))
            arrivals[name] = note_arrivals(site)
            say(f"{name}: loaded")
        cores = sorted(os.sched_getaffinity(0))[-4:]
        for thread in psutil.Process().threads():  # From here on, a site has 4 cores.
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cores)
        torch.set_num_threads(4)
        for number in range(rounds + 1):
            for name, learner in learners.items():
                round = first_step(name, learner, arrivals[name])
                if number == rounds:
                    say(f"{name}: a step of 8 x {LENGTH} tokens takes {step_ms(round.model, batch()):.0f} ms")
                    continue
                began = time.monotonic()
                loss = steps.train(round.model, iter(functools.partial(batch), None), 2, 2e-4)
                trained, written = time.monotonic(), written_bytes()
                round.push(100)
                pushed = f"push {time.monotonic() - trained:.1f} s, wrote {(written_bytes() - written) / 1e6:.0f} MB"
                say(f"{name}: loss {loss:.3f} in {trained - began:.1f} s, {pushed}")
            if number < rounds:
                admin.close_round("m", wait=True)
                size = admin.model_status("m").versions[-1].download_bytes
                say(f"published {size / 1e6:.0f} MB; {shutil.disk_usage(folder).used / 1e9:.0f} GB on disk")
    finally:
        down(folder / "cluster")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
