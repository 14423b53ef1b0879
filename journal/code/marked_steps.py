"""Random histories of a Learner that overlaps. Each step moves its own entry of a module that is trained whole.

Copy it to tests/train/test_marked_steps.py to run it. See journal/carrying-as-a-user.md.
"""

import functools
import math
import random

import pytest
import torch
from transformers import AutoModelForCausalLM

from exactmerge import Unavailable
from exactmerge.train import carrier
from tests.train.federation import TOKENS, Federation, take_version
from tests.train.test_incoming import LOADS, logits
from tests.train.test_overlap import NORM, hold_uploads

pytestmark = [pytest.mark.usefixtures("always_short_of_time"), pytest.mark.filterwarnings("ignore")]
MARK = 2.0**-7
DROPPING = ("excluded", "discarded", "rolled back", "late and discarded")
EVENTS = ("on time", "late", "very late", "receipt lost", "passed by", "settings", *DROPPING)


@pytest.mark.parametrize("seed", range(9))
def test_history(seed, cluster, tiny_model, tmp_path, monkeypatch):
    monkeypatch.setattr(carrier, "SAVE_EVERY_S", 0)
    monkeypatch.setattr(carrier, "SAVING_SHARE", math.inf)
    draw, sizes = random.Random(seed), {"tile_weights": 6000, "group_weights": 6000}
    base = tiny_model("llama", ("float32", "bfloat16")[seed % 2])
    federation = Federation(cluster, tmp_path, base, ["q_proj", "up_proj"], max_rank=2, extras=["norm"], **sizes)
    load = functools.partial(AutoModelForCausalLM.from_pretrained, **LOADS["4bit" if seed % 3 == 2 else "plain"])
    options = {"rank": 2, "fresh": seed % 4 == 3, "load": load}
    plain, other = federation.learner("plain", **options), federation.learner("other", rank=2, fresh=True)
    admin, model, file = federation.admin, federation.model, tmp_path / "site" / carrier.FOLDER / "work"
    counts, may_count, must_count, files = [], [], [], []
    weights = [federation.merged().get_submodule(NORM).weight.detach().clone()]

    def start():
        learner = federation.learner("site", held_out=lambda it: it(input_ids=TOKENS).logits.sum(), **options)
        return learner, hold_uploads(learner), learner.rounds(overlap=True)

    def step(round, marked=True):
        optimizer = torch.optim.SGD(round.model.parameters(), 1.0)
        (0.05 * round.model.train()(input_ids=TOKENS, labels=TOKENS).loss).backward()
        gradient = round.model.get_base_model().get_submodule(NORM).weight.grad.zero_()
        if marked:
            gradient[len(counts)] = -MARK
            counts.append([]), may_count.append(True), must_count.append(True)
        optimizer.step()
        optimizer.zero_grad()
        round.time_is_up()

    def note(factor):
        weights.append(federation.merged().get_submodule(NORM).weight.detach().clone())
        for at, times in enumerate(((weights[-1] - weights[-2]) / MARK * factor).tolist()):
            if abs(times) > 0.01:
                assert may_count[at] and not counts[at] and 0.49 < times < 1.01, (at, times)
                counts[at].append(times)

    def close():
        step(theirs := next(other.rounds()), marked=False)
        theirs.push(1)
        receipt = learner.site.latest().receipt
        federation.close()
        note(1 + 1 / receipt.examples if receipt and receipt.round == theirs.number else 1)

    def lose_the_receipt(push, *arguments, **given):
        learner.site.push_factors = push
        push(*arguments, **given)
        raise Unavailable("no answer")

    learner, released, turns = start()
    round = next(turns)
    for event in [*draw.choices(EVENTS, k=7), "on time", "on time"]:
        restart = draw.choice([None, None, "with its file", "with an old file"])
        print(round.number, len(counts), event, restart)
        plain.load_newest()
        assert round.metrics["eval_loss"] == float(logits(plain).sum())
        step(round)
        released.clear()
        if event == "receipt lost":
            learner.site.push_factors = functools.partial(lose_the_receipt, learner.site.push_factors)
        round.push(1)
        last, round = round, next(turns)
        step(round)
        for _ in range(("late" in event) + (event == "very late")):
            close()
        released.set()
        assert (last.receipt is None) == ("late" in event)
        if "late" not in event:
            step(round)
        learner.carrier.flush()
        files.append(file.read_bytes())
        if event == "settings":
            admin.set_policy(model, settings={"steps": len(counts)})
        if event == "excluded":
            admin.exclude(model, ["site"], round=last.number)
        if "discarded" in event:
            admin.discard_round(model, round=last.number + ("late" in event), wait=True), note(0)
        elif "late" not in event:
            close()
        if event == "passed by":
            close()
        if event == "rolled back":
            admin.rollback(model, last.number - 1, wait=True), note(0)
        if event in DROPPING:
            may_count[:] = [False] * len(counts)
        if restart:
            learner.call_off()
            turns.close()
            if restart == "with an old file":
                file.parent.mkdir(exist_ok=True)
                file.write_bytes(draw.choice(files[-3:]))
                must_count[:] = [False] * len(counts)
            learner, released, turns = start()
            round = next(turns)
        take_version(round)
        # The version that it prepared may have been passed by.
        while round.is_put_off or round.number <= learner.site.latest().version:
            released.set()
            step(round, marked=False)
            round.push(1)
            take_version(round := next(turns))
    turns.close()
    assert [at for at in range(len(counts) - 2) if may_count[at] and must_count[at] and not counts[at]] == []
    print("steps", len(counts), "counted", sum(map(len, counts)))
