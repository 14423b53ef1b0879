"""Times each of a site's commands against one real node. It also runs on 0.6.0. See journal/site-by-tiles.md.

python journal/code/site_operations.py 70b        # one layer of those shapes, or else a model's name on the hub
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

LAYER = {"hidden_size": 8192, "intermediate_size": 28672, "num_attention_heads": 64, "num_key_value_heads": 8}


def make():
    import torch
    import transformers

    config = transformers.LlamaConfig(num_hidden_layers=1, vocab_size=1000, **LAYER)
    transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained("70b")


def train():
    import numpy as np
    from safetensors.numpy import load_file, save_file

    shutil.copytree("work/adapter", "trained", dirs_exist_ok=True)
    factors, random = load_file(path := "trained/adapter_model.safetensors"), np.random.default_rng()
    save_file({key: (x + random.normal(0, 1e-3, x.shape)).astype(x.dtype) for key, x in factors.items()}, path)


def learn():
    from exactmerge import Site
    from exactmerge.train import Learner

    def step(name, action):
        began, cpu_s, result = time.monotonic(), time.process_time(), action()
        print(f"  {name}: {time.monotonic() - began:.2f} s, {time.process_time() - cpu_s:.1f} CPU s", file=sys.stderr)
        return result

    site = Site(os.environ["EXACTMERGE_URL"], os.environ["SITE"], "work")
    learner = step("Learner()", lambda: Learner(site))
    step("first load", learner.load_newest)
    step("load with no news", learner.load_newest)
    step("save", lambda: learner.model.save_pretrained("out"))


def timed(name, *words):
    """This process stays small, since a child's peak memory includes its parent's."""
    began, child = time.monotonic(), subprocess.Popen([sys.executable, *words], stdout=subprocess.PIPE, text=True)
    said, (_, status, used) = child.stdout.read(), os.wait4(child.pid, 0)
    assert not status, name
    print(
        f"{name}: {time.monotonic() - began:.2f} s, {used.ru_utime + used.ru_stime:.1f} CPU s, "
        f"{used.ru_maxrss / 1e6:.2f} GB peak, {512e-9 * used.ru_oublock:.2f} GB written",
        *said.splitlines()[: "pull" in name],
        flush=True,
    )
    shutil.rmtree("out", ignore_errors=True)
    return said


def run(name, line):
    return timed(name, "-m", "exactmerge", *line.split())


def main(base):
    from exactmerge.deploy.local import down, up

    if base == "70b":
        timed("make", __file__, "make")
    cluster = up(Path("cluster").absolute(), nodes=1)
    try:
        os.environ.update(EXACTMERGE_URL=cluster.url, EXACTMERGE_TOKEN=cluster.admin_token)
        run("create", f"model create m --base {base} --min-sites 1")
        os.environ["SITE"] = run("add", "site add m a").strip()
        site = f"--token {os.environ['SITE']}"
        if "--base" in run("help", "pull --help"):
            run("first pull, own base", f"pull --out out --base {base} {site}")
        os.environ["HF_HUB_CACHE"] = "none"
        run("first pull", f"pull --rank 64 {site}")
        run("check", f"check {site}")
        for rank in (64, 16):
            timed("train", __file__, "train")
            run("push", f"push trained --examples 1 --assume-start {site}")
            run("close", "round close m --wait")
            run(f"next pull, rank {rank}", f"pull --rank {rank} {site}")
        run("pull of another rank", f"pull --rank 8 {site}")
        run("wait", f"wait --after 0 {site}")
        run("export", "export m --out out")
        run("export --lora 64", "export m --out out --lora 64")
        timed("Learner", __file__, "learn")
    finally:
        down(Path("cluster").absolute())


if sys.argv[1] in ("make", "train", "learn"):
    globals()[sys.argv[1]]()
else:
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        main(sys.argv[1])
