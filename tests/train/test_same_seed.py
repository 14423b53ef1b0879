"""A site that pulls at rank 0, and trains a fresh adapter from the same seed in each round, does nothing wrong."""

import pytest
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from exactmerge import Refused, Site
from tests.train.federation import TOKENS


def five_rounds(federation, rank, **options):
    site = Site(federation.url, federation.token("site"), federation.folder / "site")
    for _ in range(5):
        base = AutoModelForCausalLM.from_pretrained(site.pull(rank=0).base)
        torch.manual_seed(42)
        model = get_peft_model(base, LoraConfig(r=rank, lora_alpha=2 * rank, target_modules="all-linear"))
        optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], 1e-3)
        for _ in range(40):
            optimizer.zero_grad()
            model(input_ids=TOKENS, labels=TOKENS).loss.backward()
            optimizer.step()
        model.save_pretrained(federation.folder / "trained")
        site.push(federation.folder / "trained", examples=1, **options)
        federation.close()
    return site.latest().version


@pytest.mark.xfail(
    strict=True, raises=Refused, reason="training that goes on as before looks like PiSSA of the pulled base"
)
def test_it_is_not_taken_for_a_borrowed_start(federation):
    assert five_rounds(federation, 8) == 5


@pytest.mark.xfail(strict=True, raises=Refused, reason="a lone row near the head's passes for a pull at a higher rank")
def test_at_rank_1_it_can_be_vouched_for(federation):
    assert five_rounds(federation, 1, assume_start=True) == 5
