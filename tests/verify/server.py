"""python -m tests.verify.server BASES: answers each line of [title, url, token, folder] with the outcome."""

import copy
import gc
import json
import os
import sys
import traceback
from pathlib import Path

import bitsandbytes  # noqa: F401
import tokenizers
import torch
import transformers
from safetensors.torch import save_file

import exactmerge.verify.trainer.hooks  # noqa: F401  It is only loaded, and not switched on.
from exactmerge.checkpoints.base import Checkpoint
from tests.verify.cases import CASES, mixed
from tests.verify.training import base, fresh, loop
from tests.verify.trial import Stopped, Trial, forked


def make_bases(folder):
    torch.manual_seed(0)
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({f"w{n}": n for n in range(64)}, "w0"))
    words.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=words, eos_token="w1", pad_token="w0")
    ends = {"vocab_size": 64, "eos_token_id": 1, "pad_token_id": 0, "bos_token_id": None}
    sizes = {"hidden_size": 128, "intermediate_size": 128, "num_hidden_layers": 2, "num_attention_heads": 4} | ends
    llama, wide = (
        transformers.LlamaForCausalLM(transformers.LlamaConfig(**sizes | more))
        for more in ({}, {"intermediate_size": 131200, "num_hidden_layers": 1})
    )
    gpt2 = transformers.GPT2LMHeadModel(transformers.GPT2Config(n_embd=64, n_layer=2, n_head=2, n_positions=64, **ends))
    models = {"wide": wide.bfloat16(), "llama": llama, "bf16": copy.deepcopy(llama).bfloat16(), "gpt2": gpt2}
    few = {"num_key_value_heads": 4, "num_local_experts": 4}
    models["moe"] = transformers.MixtralForCausalLM(transformers.MixtralConfig(**sizes | few))
    for name, model in models.items():
        model.save_pretrained(folder / name)
        tokenizer.save_pretrained(folder / name)
    (folder / "mixed").mkdir()
    save_file(mixed().state_dict(), folder / "mixed/model.safetensors")
    (folder / "mixed/config.json").write_text("{}")


def attempt(bases, title, url, token, folder):
    os.chdir(folder)
    try:
        return CASES[title].steps(trial := Trial(url, token, bases)) or trial.push()
    except Stopped as stopped:
        return f"stopped: {stopped}"
    except Exception:
        return traceback.format_exc()


if __name__ == "__main__":
    answers, bases = os.fdopen(os.dup(1), "w"), Path(sys.argv[1])
    os.dup2(2, 1)
    forked(lambda: make_bases(bases))
    Checkpoint(bases / "llama").layout(None)  # So that no fork has anything left to import.
    loop(fresh(base(bases / "llama")), out=bases / "warm")
    transformers.AutoTokenizer.from_pretrained(bases / "llama")
    gc.freeze()
    for line in sys.stdin:
        print(json.dumps(forked(lambda line=line: attempt(bases, *json.loads(line)))), file=answers, flush=True)
