"""A site that pulls at rank 0, and trains a fresh adapter from the same seed in each round, does nothing wrong."""

import pytest
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from exactmerge import Refused, Site
from tests.train.federation import TOKENS


def trained(site, folder, rank, rate=1e-3, steps=40, start=True):
    base = AutoModelForCausalLM.from_pretrained(site.pull(rank=0).base)
    torch.manual_seed(42)
    config = LoraConfig(r=rank, lora_alpha=2 * rank, target_modules="all-linear", init_lora_weights=start)
    model = get_peft_model(base, config)
    model.peft_config["default"].init_lora_weights = True  # as in PEFT's recipe for PiSSA
    optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], rate)
    for _ in range(steps):
        optimizer.zero_grad()
        model(input_ids=TOKENS, labels=TOKENS).loss.backward()
        optimizer.step()
    model.save_pretrained(folder / "trained")
    return folder / "trained"


def five_rounds(federation, rank, rate=1e-3):
    site = Site(federation.url, federation.token("site"), federation.folder / "site")
    for number in range(1, 6):
        assert site.push(trained(site, federation.folder, rank, rate), examples=1).round == number
        federation.close()
    return site


def test_it_is_not_taken_for_a_borrowed_start_and_one_from_the_same_base_is_refused(federation):
    site = five_rounds(federation, 8)
    for start in ("pissa", "olora"):
        with pytest.raises(Refused, match="a part of the base itself"):
            site.push(trained(site, federation.folder, 8, steps=10, start=start), examples=1)


def test_at_rank_1_rows_that_are_as_short_as_drawn_ones_pass(federation):
    five_rounds(federation, 1, 1e-4)


def test_at_rank_1_hard_training_passes(federation):
    five_rounds(federation, 1)
