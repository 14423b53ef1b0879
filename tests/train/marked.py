"""Records with a token each. The embedding is an extra, so a version shows which records its round was trained on."""

import torch
from safetensors.torch import load_file
from tokenizers import Tokenizer, models, pre_tokenizers
from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

from exactmerge import Site
from tests.train.federation import Federation

COUNT = 20


class Marked(Federation):
    def __init__(self, cluster, folder):
        words = [*(f"patient{number}" for number in range(COUNT)), "<end>", "<unk>", "coughs"]
        core = Tokenizer(models.WordLevel({word: number for number, word in enumerate(words)}, "<unk>"))
        core.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
        PreTrainedTokenizerFast(tokenizer_object=core, eos_token="<end>").save_pretrained(folder / "base")
        torch.manual_seed(0)
        sizes = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 1, "num_attention_heads": 2}
        LlamaForCausalLM(LlamaConfig(vocab_size=len(words), **sizes)).save_pretrained(folder / "base")
        super().__init__(cluster, folder, folder / "base", extras=["embed_tokens"])
        self.write(range(COUNT))

    def write(self, numbers):
        (draft := self.folder / "next.txt").write_text("".join(f"patient{number} coughs\n" for number in numbers))
        draft.replace(self.folder / "notes.txt")

    def close(self):
        """Another site sends no change, so that the round can always close."""
        with Site(self.url, self.token("idle"), self.folder / "idle") as site:
            site.push(site.pull(2).adapter, 1, assume_start=True)
        return super().close()

    def seen_in(self, round):
        before, after = (self._embedding(version) for version in (round - 1, round))
        return set(((after - before).norm(dim=1) > 1e-6).nonzero().flatten().tolist())

    def _embedding(self, version):
        self.admin.export(self.model, self.folder / "out", version=version, dtype="float64")
        return load_file(self.folder / "out/model.safetensors")["model.embed_tokens.weight"][:COUNT].clone()
