"""How long the thread beside the training keeps the interpreter from a loop of tiny torch calls, phase by phase.

PYTHONPATH=. python journal/code/switch_lock.py        One layer of Gemma 3 27B's shapes, in bfloat16, at rank 16.
"""

import resource
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import torch
import transformers

from benchmarks.overlap import off_the_core_s
from exactmerge import Admin, Site
from exactmerge.deploy.local import down, up
from exactmerge.train import Learner
from exactmerge.train.model import incoming


def beside(name, action):
    def clocks():
        waits = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        return time.monotonic(), off_the_core_s(), time.process_time() - time.thread_time(), waits

    counter, before = torch.zeros(1), clocks()
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(action)
        while not future.done():
            counter.add_(1)
    wall_s, blocked_s, cpu_s, waits = (now - then for now, then in zip(clocks(), before, strict=True))
    print(f"{name}: {wall_s:.2f} s, {cpu_s:.2f} CPU s; the loop was blocked {waits} times, for {blocked_s:.3f} s")
    return future.result()


torch.set_num_threads(1)
with tempfile.TemporaryDirectory() as name:
    folder, sizes = Path(name), {"hidden_size": 5376, "intermediate_size": 21504, "num_key_value_heads": 16}
    config = transformers.LlamaConfig(vocab_size=64, num_hidden_layers=1, head_dim=128, **sizes)
    transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained(folder / "base")
    cluster = up(folder / "cluster", nodes=1)
    try:
        admin = Admin(cluster.url, cluster.admin_token)
        admin.create_model("wide", folder / "base", min_sites=1, max_rank=16, allow_unverified=True)
        site = Site(cluster.url, admin.add_site("wide", "site"), folder / "site")
        learner = Learner(site, fresh=True)  # Each round then has new directions, which leave a residual.
        for number in range(4):
            stamp = learner.load_newest()
            for b, _ in learner.live.factors().values():
                b.data.normal_(0, 3e-4 if number else 3e-3)
            beside("nothing", partial(time.sleep, 2))
            beside("push", partial(site.push_factors, learner.live.records(stamp), 5, stamp))
            admin.close_round("wide", wait=True)
            beside("prepare", partial(incoming.prepare, site, learner.live, learner.group, *learner.held)).close()
    finally:
        down(folder / "cluster")
