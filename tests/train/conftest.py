import functools

import pytest
import torch
import transformers
from tokenizers import Tokenizer, models, pre_tokenizers, trainers

from examples.clinic_notes import CLINICS, training_notes
from tests.train.federation import Federation

# Wider than the largest rank, so that there is a residual as well as a head.
CONFIGS = {
    "llama": functools.partial(
        transformers.LlamaConfig, hidden_size=96, intermediate_size=112, num_key_value_heads=4, num_hidden_layers=2
    ),
    "gpt2": functools.partial(transformers.GPT2Config, n_embd=96, n_inner=112, n_layer=2),
}


@pytest.fixture(autouse=True)
def one_thread(monkeypatch):
    torch.set_num_threads(1)
    monkeypatch.setenv("OMP_NUM_THREADS", "1")


@pytest.fixture(scope="session")
def tiny_model(tmp_path_factory):
    """Makes a random model's folder, with a tokenizer for the clinics' notes."""
    words = Tokenizer(models.WordLevel(unk_token="<unk>"))
    words.pre_tokenizer = pre_tokenizers.Whitespace()
    notes = [note for clinic in CLINICS for note in training_notes(clinic)]
    words.train_from_iterator(notes, trainers.WordLevelTrainer(special_tokens=["<unk>", "<end>"]))
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=words, unk_token="<unk>", eos_token="<end>")

    @functools.cache
    def make(kind="llama", dtype="float32"):
        folder = tmp_path_factory.mktemp(kind)
        torch.manual_seed(0)
        config = CONFIGS[kind](
            vocab_size=len(tokenizer), num_attention_heads=4, max_position_embeddings=64, bos_token_id=1, eos_token_id=1
        )
        transformers.AutoModelForCausalLM.from_config(config).to(getattr(torch, dtype)).save_pretrained(folder)
        tokenizer.save_pretrained(folder)
        return folder

    return make


@pytest.fixture
def always_short_of_time(monkeypatch):
    """Whether a site gains by training on is a matter of timing, which no test may depend on."""
    monkeypatch.setattr("exactmerge.train.round.gains_by_training_on", lambda *_: True)


@pytest.fixture
def federation(cluster, tmp_path, tiny_model):
    return Federation(cluster, tmp_path, tiny_model())
