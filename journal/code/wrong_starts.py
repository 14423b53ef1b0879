"""How many wrong starts pass, and how many right ones are refused, in 0.5.0 and now. For journal/signed-starts.md.

python journal/code/wrong_starts.py pulled|hard|fresh [CACHE]     from the repository's root, with 0.5.0 in its history
"""

import itertools
import pickle
import subprocess
import sys
import types
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import torch
from transformers import LlamaConfig, LlamaForCausalLM

from exactmerge.arithmetic import ancestry, sketch
from exactmerge.arithmetic.grid import typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head, starting_factors
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.types import Factors, Head
from exactmerge.errors import Refused

WIDTH, WORDS, SCALE, ROUNDS, RANKS = 96, 96, 2.0, 6, (1, 2, 3, 4, 8, 16)


def released(name):
    module = sys.modules[f"released_{name}"] = types.ModuleType(f"released_{name}")
    exec(subprocess.check_output(["git", "show", f"2ad6f79:src/exactmerge/arithmetic/{name}.py"]), vars(module))
    return module


class Llama:
    """Two layers, with an adapter on all 14 matrices. Each word mostly decides the next, and sites share that rule."""

    def __init__(self):
        torch.set_num_threads(1)
        torch.manual_seed(0)
        config = LlamaConfig(
            vocab_size=WORDS, hidden_size=WIDTH, intermediate_size=2 * WIDTH, num_hidden_layers=2, num_attention_heads=4
        )
        self.model = LlamaForCausalLM(config).requires_grad_(False)
        self.weights = {name: each.numpy() for name, each in self.model.named_parameters() if "_proj" in name}

    def batch(self, site, seed):
        follows, random = np.random.default_rng(7).integers(WORDS, size=WORDS), np.random.default_rng([site, seed])
        follows[site::4] = np.random.default_rng(site).integers(WORDS, size=WORDS // 4)[: len(follows[site::4])]
        ids = random.integers(WORDS, size=(8, 12))
        for place in range(1, 12):
            ids[:, place] = np.where(random.random(8) < 0.2, ids[:, place], follows[ids[:, place - 1]])
        return torch.from_numpy(ids)

    def train(self, frozen, begun, site, seeds, rate, decay=None, state=None):
        """`decay` is the steps done and planned of a linear schedule. `state` is the optimizer's, and is kept."""
        pairs = [[torch.tensor(x, requires_grad=True) for x in pair] for pair in begun]
        optimizer = torch.optim.AdamW([x for pair in pairs for x in pair], rate, weight_decay=0)
        if state:
            optimizer.load_state_dict(pickle.loads(pickle.dumps(state)))
        frozen = [torch.tensor(x, dtype=torch.float32) for x in frozen]
        for step, seed in enumerate(seeds):
            optimizer.param_groups[0]["lr"] = rate * (1 - (decay[0] + step) / decay[1] if decay else 1)
            acting = {name: w + SCALE * b @ a for name, w, (b, a) in zip(self.weights, frozen, pairs, strict=True)}
            ids = self.batch(site, seed)
            torch.func.functional_call(self.model, acting, (ids,), {"labels": ids}).loss.backward()
            optimizer.step()
            optimizer.zero_grad()
        if state == {}:
            state.update(optimizer.state_dict())
        return [[x.detach().numpy() for x in pair] for pair in pairs]


def drawn(shape, rank, seed):
    bound = shape[1] ** -0.5
    a = np.random.default_rng(seed).uniform(-bound, bound, (rank, shape[1]))
    return [np.zeros((shape[0], rank), "f4"), a.astype("f4")]


def pulled_run(case, times=1):
    """Each version's heads, without signs, and what the first site trains from it."""
    rank, sites, rate = case
    llama, versions = Llama(), []
    bases = list(llama.weights.values())
    heads = [first_head(*base.shape, 32, at) for at, base in enumerate(bases)]
    residuals = [np.zeros(base.shape) for base in bases]
    for number in range(ROUNDS):
        begun = [starting_factors(head, rank, SCALE, 0) for head in heads]
        tails = [head.b[:, rank:].astype("f8") @ head.a[rank:].astype("f8") for head in heads]
        frozen = list(map(sum, zip(bases, residuals, tails, strict=True)))

        def train(pairs, site, first, steps=20, frozen=frozen):
            return llama.train(frozen, pairs, site, range(times * first, times * (first + steps)), rate)

        sent = [train(begun, site, 100 * number) for site in range(sites)]
        version = {"heads": list(heads), "once": sent[0], "twice": train(sent[0], 0, 100 * number + 20), "fresh": []}
        for at in (3 * number % 14, (3 * number + 7) % 14) if number else ():
            version["fresh"].append(train([*begun[:at], drawn(bases[at].shape, rank, at), *begun[at + 1 :]], 0, 0, 30))
        versions.append(version)
        for at, (b, a) in enumerate(begun):
            update = SCALE * (sum(x[at][0].astype("f8") @ x[at][1] for x in sent) / sites - b.astype("f8") @ a)
            scale = Scale(np.linalg.norm(update), typical_step(0.02 * WIDTH, WIDTH**2, heads[at].a.dtype))
            heads[at], residuals[at] = advance(heads[at], residuals[at], update, number, 0.0, scale)
    return case, versions


def with_signs(pair, matrix, version):
    """Training is symmetric in the signs, so this is what it would have made of the signed start."""
    ones = np.ones((1, len(pair[1])), "f2")
    signs = signed(Head(ones, ones.T), matrix, 0, version).b[0].astype(pair[1].dtype)
    return pair[0] * signs, pair[1] * signs[:, None]


def is_refused(module, trained, began, claimed, older, restores, vouched=False):
    """`claimed` is a version's number and heads, and `older` has others' by number. `began` is the true number."""
    is_new = module is ancestry
    sign = with_signs if is_new else lambda pair, *_: pair
    judge = module.Ancestry(claimed[0], vouched, restores)
    try:
        for at, pair in enumerate(trained):
            factors = Factors(*sign(pair, at, began), SCALE, len(pair[1]))
            every = {
                number: Head(*sign((heads[at].b, heads[at].a), at, number))
                for number, heads in (*older.items(), claimed)
            }
            head = every.pop(claimed[0])
            judge.add(*[at] * is_new, factors, head, "layer")
            if judge.takes_as_sample(factors):
                judge.compare(factors, head, every)
        judge.finish()
    except Refused:
        return True
    return False


def pulled_cases(versions, offset):
    """`offset` is added to the versions' numbers, so that each run has other signs."""

    def heads(*numbers):
        return {offset + number: versions[number]["heads"] for number in numbers}

    for at, version in enumerate(versions):
        number, random = offset + at, np.random.default_rng([at, offset])
        own, before = (number, version["heads"]), heads(*range(at))
        for steps in ("once", "twice"):
            yield "right", version[steps], number, own, before, None
        negated = [(b * signs, a * signs[:, None]) for b, a in version["once"] for signs in [_signs(random, len(a))]]
        yield "right, components negated at random", negated, number, own, before, None
        yield "right, components reversed", [(b[:, ::-1], a[::-1]) for b, a in version["once"]], number, own, {}, None
        for trained in version["fresh"]:
            yield "WRONG: one fresh matrix", trained, number, own, before, None
        for apart in range(1, min(at, 3) + 1):
            early, began = versions[at - apart], number - apart
            name = "from the version before" if apart == 1 else "from 2 or 3 versions back"
            yield f"WRONG: resumed {name}", early["twice"], began, own, before, None
            yield "WRONG: resumed, its start unknown", early["twice"], began, own, {}, None
            restored, kept = (number + 1, early["heads"]), heads(*range(at + 1))
            for restores, steps in itertools.product((began, None), ("once", "twice")):
                claimed = (
                    number + 1 + (restores is None)
                )  # Some rounds later, the start no longer says what was undone.
                yield "right, after a rollback", early[steps], claimed, (claimed, early["heads"]), kept, restores
            yield "WRONG: resumed from an undone version", version["twice"], number, restored, kept, began
            yield "WRONG: resumed from the restored version", early["twice"], began, restored, kept, began


def _signs(random, count):
    return random.choice(np.float32([-1, 1]), count)


def pulled_verdicts(numbered):
    offset, ((rank, *_), versions) = numbered
    modules = released("ancestry"), ancestry
    return [
        ((name, rank), [is_refused(module, *case) for module in modules])
        for name, *case in pulled_cases(versions, 10 * offset)
    ]


def hard_verdicts(numbered):
    _, ((rank, *_), versions) = numbered
    modules = released("ancestry"), ancestry
    return [
        (
            (name + ", vouched for" * vouched, rank),
            [is_refused(module, trained, 0, (0, version["heads"]), {}, None, vouched) for module in modules],
        )
        for version, vouched in itertools.product(versions[1:], (False, True))
        for name, each in (("right", (version["once"], version["twice"])), ("WRONG: one fresh", version["fresh"]))
        for trained in each
    ]


def fresh_run(case):
    """The first two matrices of a rank-0 site's upload, and of each kind of upload that may follow it."""
    rate, steps, decays, share = case
    llama, found = Llama(), []
    bases = list(llama.weights.values())
    begun = [drawn(base.shape, 8, at) for at, base in enumerate(bases)]

    def train(pairs, seeds, done=0, state=None):
        return llama.train(bases, pairs, 0, seeds, rate, (done, done + len(seeds)) if decays else None, state)

    for _ in range(2):
        last = train(begun, range(steps), state=(state := {}))
        bases = [base + share * SCALE * b @ a for base, (b, a) in zip(bases, last, strict=True)]
        kinds = {
            "right, the same batches": train(begun, range(steps)),
            "right, other batches": train(begun, range(1000, 1000 + steps)),
            "right, one more step, the same order": train(begun, range(steps + 1)),
            "right, 10% more, the same order": train(begun, range(steps + steps // 10)),
            "right, 10% more, shuffled": train(begun, np.random.default_rng(0).permutation(steps + steps // 10)),
            "right, twice the steps": train(begun, range(2 * steps)),
            "WRONG: resumed with no step left": last,
        }
        for more in (10, 15, 25, 100):
            seeds = range(steps, steps + steps * more // 100)
            kinds[f"WRONG: resumed for {more:3}% more"] = train(last, seeds, steps, state)
        found += [(name, last[:2], pairs[:2]) for name, pairs in kinds.items()]
    return case, found


def fresh_verdicts(numbered):
    def is_refused(module, last, pairs):
        sketches = module.Sketch(), module.Sketch()
        for each, adapter in zip(sketches, (last, pairs), strict=True):
            for pair in adapter:
                each.add(Factors(*pair, SCALE, 0))
        try:
            sketches[1].check(bytes(sketches[0]), 1)
        except Refused:
            return True
        return False

    _, ((rate, *_), found) = numbered
    modules = released("sketch"), sketch
    return [((name, rate), [is_refused(module, *case) for module in modules]) for name, *case in found]


def main(kind, cache=None):
    run, verdicts, cases = {
        "pulled": (pulled_run, pulled_verdicts, (RANKS, (1, 3), (2e-4, 3e-3, 1e-2))),
        "hard": (partial(pulled_run, times=4), hard_verdicts, (RANKS, (1,), (8e-3, 1.5e-2, 2.5e-2))),
        "fresh": (fresh_run, fresh_verdicts, ((2e-5, 2e-4, 2e-3, 1e-2), (20, 60), (True, False), (1, 0.1))),
    }[kind]
    found = defaultdict(list)
    with ProcessPoolExecutor(3) as pool:
        if cache and Path(cache).exists():
            runs = pickle.loads(Path(cache).read_bytes())
        else:
            runs = list(pool.map(run, itertools.product(*cases)))
            if cache:
                Path(cache).write_bytes(pickle.dumps(runs))
        for key, refused in itertools.chain.from_iterable(pool.map(verdicts, enumerate(runs))):
            found[key].append(refused)
    print("| Refused in 0.5.0, and now | Of |", *(f"{column} |" for column in cases[0]))
    for name in sorted({name for name, _ in found}):
        cells = ("{}, **{}** |".format(*np.sum(found[name, column], axis=0)) for column in cases[0])
        print(f"| {name} | {len(found[name, cases[0][0]])} |", *cells)


if __name__ == "__main__":
    main(*sys.argv[1:])
