"""Times real rounds of two Learners on one GPU beside one node, and checks two matrices against a float64 mean.

python journal/code/gpu_round.py WIDTH LAYERS ROUNDS STEPS NODE_FOLDER. A width of 4096 gives Llama 3.1 8B's layers.
"""

import multiprocessing
import shutil
import sys
import time
from pathlib import Path

import torch
import transformers

from exactmerge import Admin, Site
from exactmerge.deploy.local import down, up
from exactmerge.train import Learner

WATCHED = ("model.layers.0.mlp.up_proj", "model.layers.0.self_attn.q_proj")
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


def make_base(width, layers):
    shape = {"hidden_size": width, "intermediate_size": width * 7 // 2, "num_hidden_layers": layers}
    config = transformers.LlamaConfig(vocab_size=2048, num_attention_heads=32, num_key_value_heads=8, **shape)
    with torch.device(DEVICE):
        transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained("base")


def load(folder):
    return transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.bfloat16, device_map={"": DEVICE})


def products(model):
    layers = {name: model.base_model.model.get_submodule(name) for name in WATCHED}
    return {
        name: each.scaling["default"]
        * (each.lora_B["default"].weight[:512].double() @ each.lora_A["default"].weight.double()).detach().cpu()
        for name, each in layers.items()
    }


def weights(model):
    """The first rows of each watched matrix, with its tail and its adapter."""
    found = {}
    for name in WATCHED:
        layer = model.base_model.model.get_submodule(name)
        inner = layer.base_layer
        tail = 0 if inner.tail_b is None else inner.tail_b[:512].double() @ inner.tail_a.double()
        found[name] = (inner.weight[:512].double() + tail).detach().cpu() + products(model)[name]
    return found


def site(url, token, rank, rounds, steps, together):
    began = time.time()
    learner, trained = Learner(Site(url, token, f"site-{rank}", patience_s=120), rank=rank, load=load), None
    for round in learner.rounds(rounds + 1):
        torch.cuda.synchronize() if DEVICE == "cuda" else None
        since = f"ready {time.time() - trained:.2f}" if trained else f"started in {time.time() - began:.1f}"
        print(f"rank {rank}, version {round.number - 1}: {since} s", flush=True)
        model = round.model.train()
        torch.save(weights(model), f"start-{rank}-{round.number}.pt")
        if round.number > rounds:
            break
        before, optimizer, began = products(model), torch.optim.AdamW(model.parameters(), 1e-4), time.time()
        for _ in range(steps):
            batch = torch.randint(2, 2000, (2, 256), device=DEVICE)
            with torch.autocast(DEVICE, torch.bfloat16):
                model(input_ids=batch, labels=batch, use_cache=False).loss.backward()
            optimizer.step()
            optimizer.zero_grad()
        update = {name: after - before[name] for name, after in products(model).items()}
        torch.save(update, f"update-{rank}-{round.number}.pt")
        together.wait(300)
        trained = time.time()
        round.push(100)
        print(f"rank {rank}: trained {trained - began:.1f} s, receipt {time.time() - trained:.2f} s", flush=True)


def check(rounds):
    exact = torch.load("start-16-1.pt")
    for number in range(1, rounds + 1):
        for name in WATCHED:
            exact[name] += sum(torch.load(f"update-{rank}-{number}.pt")[name] for rank in (16, 64)) / 2
            unit = (2.0 ** (exact[name].abs().log2().floor() - 7)).norm()
            off = [(torch.load(f"start-{rank}-{number + 1}.pt")[name] - exact[name]).norm() for rank in (16, 64)]
            print(f"version {number}, {name}: {[round(float(each / unit), 3) for each in off]} units off")


def main(width, layers, rounds, steps, folder):
    processes = multiprocessing.get_context("spawn")
    (maker := processes.Process(target=make_base, args=(width, layers))).start()
    maker.join()
    cluster = up(folder, 1, "sqlite", False, {"threads": 8, "memory_bytes": 32 << 30})
    try:
        admin, began, together = Admin(cluster.url, cluster.admin_token), time.time(), processes.Barrier(2)
        admin.create_model("m", "base", keep_versions=1, keep_uploads=0, min_sites=2, close_at=2)
        print(f"created in {time.time() - began:.1f} s", flush=True)
        shutil.rmtree("base")
        each = ((cluster.url, admin.add_site("m", f"s{rank}"), rank, rounds, steps, together) for rank in (16, 64))
        sites = [processes.Process(target=site, args=arguments) for arguments in each]
        for process in sites:
            process.start()
        for process in sites:
            process.join()
        check(rounds)
    finally:
        down(folder)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:5]), Path(sys.argv[5]))
