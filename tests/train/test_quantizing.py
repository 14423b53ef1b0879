"""`train --quantize`, for models that read some layers' weights themselves."""

import pytest
import torch
import transformers

from exactmerge.cli.main import run
from exactmerge.train.model.loading import language_loader
from exactmerge.train.model.weights import quantized_bits
from examples.clinic_notes import CLINICS, training_notes
from tests.train.architectures import TOKENS, apart, tiny
from tests.train.federation import Federation

pytestmark = pytest.mark.filterwarnings("ignore")
CONFIGS = {
    "Gemma3nForCausalLM": {
        **{"vocab_size_per_layer_input": 512, "hidden_size_per_layer_input": 8, "laurel_rank": 4},
        **{"layer_types": ["sliding_attention", "full_attention"], "activation_sparsity_pattern": [0.0, 0.0]},
        "num_kv_shared_layers": 0,
    },
    "LongcatFlashForCausalLM": {
        **{"ffn_hidden_size": 32, "expert_ffn_hidden_size": 16, "n_routed_experts": 4, "zero_expert_num": 2},
        **{"q_lora_rank": 16, "kv_lora_rank": 16, "qk_nope_head_dim": 8, "qk_rope_head_dim": 8, "v_head_dim": 8},
        "moe_topk": 2,
    },
    "BloomForCausalLM": {},
}


@pytest.mark.parametrize("bits", ["4bit", "8bit"])
@pytest.mark.parametrize(
    ("kind", "spared"),
    [
        ("Gemma3nForCausalLM", {"prediction_coefs", "correction_coefs", "2"}),  # transformers spares the last layer.
        ("LongcatFlashForCausalLM", {"classifier"}),
        ("BloomForCausalLM", set()),
    ],
)
def test_only_the_head_and_layers_whose_weights_are_read_stay_unquantized(tmp_path, kind, spared, bits):
    (original := tiny(kind, **CONFIGS[kind])).save_pretrained(tmp_path)
    model = language_loader("cpu", "float32", bits)(tmp_path)
    layers = [(name, layer) for name, layer in model.named_modules() if isinstance(layer, torch.nn.Linear)]
    plain = {name.rpartition(".")[2] for name, layer in layers if not quantized_bits(layer.weight)}
    assert plain == {"lm_head", *spared}
    assert apart(*(each.train()(input_ids=TOKENS).logits.detach() for each in (model, original))) < 0.5


@pytest.mark.parametrize("kind", ["Gemma3nForCausalLM", "LongcatFlashForCausalLM"])
def test_the_command_trains_them_in_four_bits(cluster, tmp_path, tiny_model, kind):
    tokenizer = transformers.AutoTokenizer.from_pretrained(tiny_model())
    model = tiny(kind, **CONFIGS[kind], vocab_size=len(tokenizer))
    model.save_pretrained(tmp_path / "base"), tokenizer.save_pretrained(tmp_path / "base")
    (tmp_path / "notes.txt").write_text("\n".join(notes := training_notes(CLINICS[0])[:16]))
    federation = Federation(cluster, tmp_path, tmp_path / "base", close_at=1)
    site = ["--url", federation.url, "--token", federation.token("a"), "--dir", tmp_path / "a"]
    options = ["--rounds", 1, "--steps", 4, "--learning-rate", 3e-3, "--quantize", "4bit", "--device", "cpu"]
    assert not run(list(map(str, ["train", tmp_path / "notes.txt", *options, *site])))
    federation.admin.close_round(federation.model, round=1, wait=True)
    tokens = tokenizer(notes[0], return_tensors="pt").input_ids
    merged = federation.merged().float()
    assert merged(input_ids=tokens, labels=tokens).loss < model(input_ids=tokens, labels=tokens).loss
