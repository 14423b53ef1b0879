"""What test_incoming.py shares with other tests."""

import torch
from transformers import BitsAndBytesConfig

from tests.train.federation import TOKENS

LOADS = {
    "plain": {},
    "4bit": {"quantization_config": BitsAndBytesConfig(load_in_4bit=True, bnb_4bit_use_double_quant=True)},
    "8bit": {"quantization_config": BitsAndBytesConfig(load_in_8bit=True)},
}


@torch.no_grad()
def logits(learner):
    return learner.model.eval()(input_ids=TOKENS).logits
