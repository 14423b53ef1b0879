"""An earlier release's own commands store two rounds and half a third. Today's go on, in place and from the backup.

    python -m journal.code.stored_by_releases COMMIT sqlite|etcd

See journal/fault-runs-0.10.1.md.
"""

import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import ml_dtypes
import numpy as np
from safetensors.numpy import load_file, save_file

from tests.upgrade.releases import built

release, ledger = sys.argv[1:3]
os.environ |= {"EXACTMERGE_ALLOW_UNVERIFIED": "1", "OPENBLAS_NUM_THREADS": "1", "PYTHONFAULTHANDLER": "1"}
OLD = {"PYTHONPATH": built(release)["PYTHONPATH"]}
assert subprocess.check_output(
    [sys.executable, "-c", "import exactmerge; print(exactmerge.__file__)"], env=os.environ | OLD, text=True
).startswith(OLD["PYTHONPATH"])
os.chdir(home := tempfile.mkdtemp())
os.environ |= {"XDG_STATE_HOME": home + "/x", "XDG_CONFIG_HOME": home + "/x"}
W, RANKS, N = 1536, {"a": 4, "b": 16, "c": 8, "d": 2}, {"a": 10, "b": 20, "c": 30, "d": 45}


def em(env, *words, ok=True):
    done = subprocess.run(
        [sys.executable, "-m", "exactmerge", *map(str, words)],
        env=os.environ | env,
        capture_output=True,
        text=True,
        timeout=400,
    )
    assert done.returncode == 0 or not ok, (words, done.returncode, done.stdout, done.stderr)
    return done.stdout.strip() if done.returncode == 0 else None


def up(env, folder):
    told = json.loads(em(env, "up", "--dir", folder, "--nodes", 3, "--ledger", ledger, "--json"))
    return env | {"EXACTMERGE_URL": told["url"], "EXACTMERGE_TOKEN": told["admin_token"]}


def read(folder):
    return {k: v.astype("f8") for p in sorted(Path(folder).glob("*.safetensors")) for k, v in load_file(p).items()}


def delta(folder):
    f, c = read(folder), json.loads(Path(folder, "adapter_config.json").read_text())
    assert not c.get("rank_pattern") and not c.get("use_rslora")
    return {
        k.removeprefix("base_model.model.").replace(".lora_A", ""): c["lora_alpha"]
        / c["r"]
        * f[k.replace("lora_A", "lora_B")]
        @ a
        for k, a in f.items()
        if "lora_A" in k
    }


def digest(folder):
    return [hashlib.sha256(p.read_bytes()).hexdigest() for p in sorted(Path(folder).glob("*.safetensors"))]


def site(env, s):
    return env | {"EXACTMERGE_TOKEN": tokens[s]}


def train(env, at, s, seed):
    em(site(env, s), "pull", "--rank", RANKS[s], "--out", f"{at}/{s}")
    shutil.rmtree(out := f"{at}/{s}-t", ignore_errors=True)
    shutil.copytree(f"{at}/{s}/adapter", out)
    rng, p = np.random.default_rng([seed, ord(s)]), f"{out}/adapter_model.safetensors"
    save_file({k: (x.astype("f4") + rng.normal(0, 2e-3, x.shape)).astype("f4") for k, x in load_file(p).items()}, p)
    began = delta(f"{at}/{s}/adapter")
    return {k: v - began[k] for k, v in delta(out).items()}


def push(env, at, s):
    em(site(env, s), "push", f"{at}/{s}-t", "--from", f"{at}/{s}", "--examples", N[s])


def mean(u):
    return {k: sum(N[s] * u[s][k] for s in u) / sum(N[s] for s in u) for k in next(iter(u.values()))}


def export(env, v):
    shutil.rmtree("e", ignore_errors=True)
    em(env, "export", "m", "--out", "e", "--version", v, "--dtype", "float64")
    return read("e")


worst = 0


def check(env, means):
    global worst
    got = export(env, len(means))
    for k in means[0]:
        error = np.linalg.norm(got[k] - base[k] - sum(m[k] for m in means)) / sum(np.linalg.norm(m[k]) for m in means)
        worst = max(worst, error)
        assert error <= 1e-6, (len(means), k, error)
    return got


def go_on(env, at):
    ms = list(means)
    for v, then in enumerate(olds, 1):
        now = check(env, ms[:v])
        assert all((now[k] == then[k]).all() for k in then), f"version {v} has changed"
    push(env, at, "a")  # a repeat; b is never heard again before the close
    push(env, at, "c")
    u = half | {"d": train(env, at, "d", 2)}
    push(env, at, "d")
    for seed in (3, 4):
        em(env, "round", "close", "m", "--wait", "--timeout", "200s")
        ms.append(mean(u))
        exact = check(env, ms)
        u = {s: train(env, at, s, seed) for s in "abd"}
        em(site(env, "a"), "pull", "--rank", RANKS["a"], "--out", f"{at}/new{seed}")
        assert digest(f"{at}/new{seed}/base") == digest(f"{at}/a/base"), "a newcomer has other bytes"
        for s in u:
            b = read(f"{at}/{s}/base")
            for k, d in delta(f"{at}/{s}/adapter").items():
                units = 2.0 ** (np.floor(np.log2(np.maximum(abs(exact[k]), 1e-38))) - 7)
                assert np.linalg.norm(b[k] + d - exact[k]) <= np.linalg.norm(units), "a start is off"
            push(env, at, s)
    auditor = json.loads(em(env, "admin", "add", "later", "--role", "auditor", "--json"))["token"]
    em(env | {"EXACTMERGE_TOKEN": auditor}, "audit", "m")


rng = np.random.default_rng(0)
Path("base").mkdir()
shapes = {
    "model.embed_tokens.weight": (50, W),
    "lm_head.weight": (50, W),
    "model.layers.0.self_attn.q_proj.weight": (W, W),
    "model.layers.0.self_attn.v_proj.weight": (128, W),
}
save_file(
    {k: rng.normal(0, 0.02, s).astype(ml_dtypes.bfloat16) for k, s in shapes.items()},
    "base/model.safetensors",
    {"format": "pt"},
)
Path("base/config.json").write_text('{"tie_word_embeddings": false}')
base = read("base")
try:
    old = up(OLD, "cluster")
    em(old, "model", "create", "m", "--base", "base", "--max-rank", 16, "--min-sites", 1)
    tokens, means, olds = {s: em(old, "site", "add", "m", s) for s in RANKS}, [], []
    for r in range(2):
        u = {s: train(old, "one", s, r) for s in ("abcd" if r == 0 else "abc")}
        for s in u:
            push(old, "one", s)
        em(old, "round", "close", "m", "--wait", "--timeout", "200s")
        means.append(mean(u))
        olds.append(export(old, r + 1))
    half = {s: train(old, "one", s, 2) for s in "abc"}
    for s in "ab":
        push(old, "one", s)
    told = em(old, "admin", "add", "keeper", "--role", "auditor", "--json", ok=False)
    em(old | ({"EXACTMERGE_TOKEN": json.loads(told)["token"]} if told else {}), "backup", "--out", "backup")
    em(OLD, "down", "--dir", "cluster")
    shutil.copytree("one", "two", symlinks=True)
    new = up({}, "cluster")
    em(new, "model", "policy", "m", "--allow-unverified")
    go_on(new, "one")
    em({}, "down", "--dir", "cluster")
    new = up({}, "second")
    em(new, "restore", "--from", "backup", "--accept-exposure")
    em(new, "site", "confirm", "m")
    em(new, "model", "policy", "m", "--allow-unverified")
    go_on(new, "two")
finally:
    for f in ("cluster", "second"):
        em({}, "down", "--dir", f, ok=False)
shutil.rmtree(home)
print(f"RIGHT {release} {ledger} worst {worst:.1e}")
