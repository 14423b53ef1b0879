"""How long `train`, a `Learner` and a plain `pull` wait between two rounds. It also runs on 54fc1d94.

python journal/code/site_waits.py

The three are the sites of one model, a layer of an 8B Llama. Each has four cores, and so has the node. Each trains one
step and then sleeps, which stands for the rest of a round. A wait runs from when the last of them has trained until the
site could train again. The first round is a warm-up.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

LAYER = {"hidden_size": 4096, "intermediate_size": 14336, "num_attention_heads": 32, "num_key_value_heads": 8}
ROUNDS, TRAINING_S, CORES, NOISE = 5, 10, 4, 3e-3
RUN = [sys.executable, "-m", "exactmerge"]


def note(event):
    with open(f"{sys.argv[1]}.{event}", "a") as times:
        print(time.time(), file=times)


def make():
    import tokenizers
    import torch
    import transformers

    config = transformers.LlamaConfig(num_hidden_layers=1, vocab_size=1000, **LAYER)
    transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained("base")
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({str(at): at for at in range(1000)}, "0"))
    words.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    transformers.PreTrainedTokenizerFast(tokenizer_object=words, eos_token="1", pad_token="0").save_pretrained("base")
    Path("records.txt").write_text("5 6 7 8\n")


def pull():
    import numpy as np
    from safetensors.numpy import load_file, save_file

    for number in range(ROUNDS + 1):
        if number:
            subprocess.run([*RUN, "wait", "--after", str(number - 1), "--from", "pull"], check=True)
        subprocess.run([*RUN, "pull", "--rank", "16", "--out", "pull"], check=True)
        note("ready")
        if number < ROUNDS:
            shutil.copytree("pull/adapter", "trained", dirs_exist_ok=True)
            factors, random = load_file(path := "trained/adapter_model.safetensors"), np.random.default_rng(number)
            save_file({key: (x + random.normal(0, NOISE, x.shape)).astype(x.dtype) for key, x in factors.items()}, path)
            time.sleep(TRAINING_S)
            note("trained")
            subprocess.run([*RUN, "push", "trained", "--examples", "1", "--assume-start", "--from", "pull"], check=True)


def learner():
    import torch

    from exactmerge import Site
    from exactmerge.train import Learner

    site = Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], "learner")
    for round in Learner(site, rank=16).rounds(ROUNDS + 1, overlap=False):
        note("ready")
        optimizer = torch.optim.AdamW([each for each in round.model.parameters() if each.requires_grad], 2e-4)
        round.model(input_ids=(words := torch.tensor([[9, 8, 7, 6]])), labels=words).loss.backward()
        optimizer.step()
        time.sleep(TRAINING_S)
        note("trained")
        round.push(1)


def train():
    from torch.optim.optimizer import register_optimizer_step_post_hook

    from exactmerge.cli.main import main

    def write(text, plain=sys.stderr.write):
        if "training for" in text:
            note("ready")
        return plain(text)

    def after_step(*_):
        time.sleep(TRAINING_S)
        note("trained")

    sys.stderr.write = write
    register_optimizer_step_post_hook(after_step)
    sys.argv[2:] = f"records.txt --dir train --rounds {ROUNDS + 1} --steps 1 --no-overlap".split()
    main()


def times(site, event):
    path = Path(f"{site}.{event}")
    return list(map(float, path.read_text().split())) if path.exists() else []


def conduct():
    from exactmerge.deploy.local import down, up

    subprocess.run([sys.executable, __file__, "make"], check=True, capture_output=True)
    cores, sites, names = sorted(os.sched_getaffinity(0)), [], ("train", "learner", "pull")
    os.sched_setaffinity(0, cores[:CORES])
    cluster = up(Path("cluster").absolute(), nodes=1, settings={"memory_bytes": 16 << 30})
    try:
        os.environ.update(EXACTMERGE_URL=cluster.url, EXACTMERGE_TOKEN=cluster.admin_token)
        options = ["--base", "base", "--max-rank", "16", "--close-at", "3", "--allow-unverified"]
        subprocess.run([*RUN, "model", "create", "m", *options], check=True, capture_output=True)
        for at, name in enumerate(names, 1):
            token = subprocess.check_output([*RUN, "site", "add", "m", name], text=True, stderr=subprocess.DEVNULL)
            os.sched_setaffinity(0, cores[at * CORES :][:CORES])
            env, log = os.environ | {"EXACTMERGE_TOKEN": token.strip()}, open(f"{name}.log", "w")  # noqa: SIM115
            sites.append(subprocess.Popen([sys.executable, __file__, name], env=env, stdout=log, stderr=log))
        while any(len(times(name, "ready")) <= ROUNDS for name in names):
            for name, site in zip(names, sites, strict=True):
                if site.poll():
                    sys.exit(Path(f"{name}.log").read_text()[-1500:])
            time.sleep(0.2)
    finally:
        for site in sites:
            site.kill()
        down(Path("cluster").absolute())
    trained = [max(each) for each in zip(*(times(name, "trained")[:ROUNDS] for name in names), strict=True)]
    for name in names:
        waits = [ready - last for last, ready in zip(trained, times(name, "ready")[1:], strict=False)]
        print(f"{name}: {', '.join(f'{wait:.2f}' for wait in waits[1:])} s")


if sys.argv[1:]:
    globals()[sys.argv[1]]()
else:
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        conduct()
