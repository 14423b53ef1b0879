"""All that acts on a model's output is matched with what was published. Each case also has a right run."""

import json
import os
from pathlib import Path

import numpy as np
import pytest
import torch
import transformers
from peft import PeftModel
from safetensors.torch import load_file, save_file

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.formats.documents import encode
from exactmerge.formats.proof import PROOF_FILE, Proof
from exactmerge.limits import MATRICES
from exactmerge.train import hold_statistics
from exactmerge.verify import proofs
from exactmerge.verify.pulls import PULL_FILE
from tests.verify.pulled import LLAMA, WEIGHTS, Pulled, alone, tensor

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")
GLM = {"n_routed_experts": 4}
YARN = {"rope_type": "yarn", "rope_theta": 1e4, "factor": 4.0, "original_max_position_embeddings": 8}


def edit_config():
    path = Path("base/config.json")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"rope_parameters": YARN}))


def edit_embedding():
    tensors = {key: each.clone() for key, each in load_file(WEIGHTS).items()}
    tensors["model.embed_tokens.weight"][20, 3] += 1
    save_file(tensors, WEIGHTS)


def edit_a_target_in_place():
    entry = load_file(WEIGHTS)["model.layers.0.mlp.up_proj.weight"][-1, -1].item()
    mapped = np.memmap(WEIGHTS, np.float32)
    mapped[mapped == entry] += 1


@pytest.mark.parametrize("edit", [edit_config, edit_embedding, edit_a_target_in_place])
def test_a_pull_that_was_edited_on_disk_is_not_the_start(edit):
    pull = Pulled(LLAMA)
    Path("base/generation_config.json").write_text("{}")
    assert pull.outcome(pull.load()) == "verified"
    edit()
    assert "overwritten since the pull" in pull.outcome(pull.load())


def test_a_pull_that_an_earlier_release_described_is_still_verified():
    pull, described = Pulled(LLAMA), json.loads(Path(PULL_FILE).read_text())
    del described["hashes"]
    Path(PULL_FILE).write_text(json.dumps(described))
    assert pull.outcome(pull.load()) == "verified"


@pytest.mark.parametrize(
    ("kind", "config", "ending"),
    [
        ("Qwen3MoeForCausalLM", {}, "1.mlp.experts.gate_up_proj"),
        ("MixtralForCausalLM", {}, "1.mlp.experts.down_proj"),
        ("Glm4MoeForCausalLM", GLM, "e_score_correction_bias"),
        (LLAMA, {}, "rotary_emb.inv_freq"),
        (LLAMA, {}, "embed_tokens.weight"),
        ("BertForMaskedLM", {"max_position_embeddings": 12}, "token_type_ids"),
        ("MarianMTModel", {}, "embed_positions.weight"),
    ],
)
def test_one_changed_entry_of_any_tensor_ends_the_proof(kind, config, ending):
    def change():
        tensor(model, ending).data.view(-1)[-2] += 1

    pull = Pulled(kind, **config)
    assert pull.outcome(pull.load()) == pull.outcome(pull.load(dtype=torch.bfloat16)) == "verified"
    assert pull.outcome(model := pull.load(), change).startswith("unverified: something other than a step")
    model = pull.load()
    change()
    assert ending in pull.outcome(model)


def test_two_rows_that_are_swapped_between_steps_end_it_too():
    def swap():
        rows = tensor(model, "embed_tokens.weight").data
        rows[[4, 5]] = rows[[5, 4]]

    pull = Pulled(LLAMA)
    model = pull.load()
    assert pull.outcome(model, swap).startswith("unverified")


def test_frequencies_that_the_model_itself_stretches_for_a_long_text_are_no_change():
    rope = {"rope_type": "dynamic", "rope_theta": 1e4, "factor": 2.0}
    pull = Pulled(LLAMA, rope_parameters=rope, max_position_embeddings=4)
    assert pull.outcome(model := pull.load()) == "verified"
    assert not torch.equal(tensor(model, ".inv_freq"), tensor(model, "original_inv_freq"))


def test_a_head_that_was_drawn_at_random_stops_the_run():
    pull = Pulled(LLAMA)
    assert pull.outcome(pull.load("LlamaModel")) == "verified"
    outcome = pull.outcome(pull.load("LlamaForSequenceClassification"))
    assert outcome.startswith("stopped") and "score.weight is not in the pulled base" in outcome


def test_another_familys_class_ends_the_proof_even_with_the_pulled_config():
    pull = Pulled("GraniteForCausalLM", logits_scaling=8.0)
    assert pull.outcome(pull.load()) == "verified"
    assert "not a class for" in pull.outcome(pull.load(LLAMA, config=transformers.AutoConfig.from_pretrained("base")))


def test_a_whole_tower_may_be_dropped_but_no_layer():
    pull = Pulled("LlavaForConditionalGeneration")
    del (model := pull.load()).get_base_model().model.vision_tower
    assert pull.outcome(model) == "verified"
    del (model := pull.load()).get_base_model().model.language_model.layers[1]
    assert "the model lacks model.language_model.layers.1" in pull.outcome(model)


def test_batch_norm_must_keep_its_statistics():
    pull = Pulled("MobileViTForImageClassification", hidden_sizes=[16] * 3, neck_hidden_sizes=[8] * 7)
    outcome = pull.outcome(pull.load())
    assert outcome.startswith("stopped") and "hold_statistics" in outcome
    hold_statistics(model := pull.load())
    assert pull.outcome(model) == "verified"


def test_a_plain_load_may_round_what_is_only_stored_in_float32():
    def mix(tensors):
        return {key: torch.rand_like(each) if "norm" in key else each.bfloat16() for key, each in tensors.items()}

    pull = Pulled(LLAMA, change=mix)
    assert pull.outcome(pull.load(dtype=torch.bfloat16)) == "verified"


def test_a_t5_with_a_head_of_its_own_is_verified_whichever_is_stored_last():
    def with_head(tensors):  # safetensors puts the narrower dtype last.
        return tensors | {"lm_head.weight": torch.randn_like(tensors["shared.weight"]).half()}

    pull = Pulled("T5ForConditionalGeneration", change=with_head)
    assert pull.layout.tensors[-1].key == "lm_head.weight"
    assert pull.outcome(pull.load()) == "verified"


def test_an_extra_may_have_a_buffer():
    pull = Pulled("Glm4MoeForCausalLM", ["gate"], **GLM)
    assert pull.outcome(pull.load()) == "verified"


def test_a_proof_has_room_for_the_longest_stamp():
    matrices = np.flatnonzero(np.random.default_rng(0).random(MATRICES) < 0.5)
    stamp = Stamp("m" * 64, 10**17, "a" * 64, 64, (0, *map(int, matrices), MATRICES - 1), 1.23456e-5)
    Path(PROOF_FILE).write_bytes(encode(proof := Proof(stamp=stamp.text(), marks=(), state="verified")))
    assert proofs.beside(Path.cwd()) == [proof]


@pytest.mark.parametrize(
    ("kind", "config", "harmless", "acting"),
    [
        ("EsmForMaskedLM", {"mask_token_id": 9}, {"hidden_dropout_prob": 0.3}, {"token_dropout": True}),
        ("PhimoeForCausalLM", {}, {"input_jitter_noise": 0.1, "pad_token_id": 0}, {"router_jitter_noise": 0.0}),
        ("RobertaForMaskedLM", {}, {"eos_token_id": 0}, {"pad_token_id": 0}),
        ("DPRQuestionEncoder", {}, {"eos_token_id": 0}, {"pad_token_id": 3}),
        ("OPTForCausalLM", {}, {"layerdrop": 1e-9}, {"_remove_final_layer_norm": True}),
    ],
)
def test_a_setting_is_free_only_if_it_changes_no_answer(kind, config, harmless, acting):
    pull = Pulled(kind, **config)
    assert pull.outcome(pull.load(**harmless)) == "verified"
    assert "in the published model" in pull.outcome(pull.load(**acting))


@pytest.mark.parametrize(("name", "state"), [("use_cache", "verified"), ("sliding_window", "unverified")])
def test_a_setting_that_changes_between_steps_is_judged_too(name, state):
    pull = Pulled("MistralForCausalLM")
    assert pull.outcome(
        model := pull.load(), lambda: setattr(model.config, name, name != "use_cache" and 2)
    ).startswith(state)


def test_an_i_bert_with_its_norms_as_extras_is_verified():
    pull = Pulled("IBertForMaskedLM", ["LayerNorm"])
    assert pull.outcome(pull.load()) == "verified"
    base = transformers.IBertForMaskedLM.from_pretrained("base")
    assert pull.outcome(PeftModel.from_pretrained(base, "trained", is_trainable=True)) == "verified"
    tensor(model := pull.load(), "LayerNorm.modules_to_save.default.weight").data.neg_()
    assert pull.outcome(model).startswith("stopped")


def test_a_type_that_borrows_a_class_may_be_loaded_by_that_class():
    def retype(tensors):
        path = Path("base/config.json")
        path.write_text(path.read_text().replace('"glm4_moe"', '"sarvam_moe"'))
        return tensors

    pull = Pulled("Glm4MoeForCausalLM", change=retype, head_dim=8, **GLM)
    assert pull.outcome(pull.load()) == "verified"
    assert "rms_norm_eps" in pull.outcome(pull.load(rms_norm_eps=0.1))


class Embedder(torch.nn.Sequential):
    def forward(self, tokens):
        return self[1](self[0](tokens)[0])


def test_a_step_after_the_model_must_be_the_pulled_one_and_frozen():
    def outcome(step):
        return pull.outcome(model := pull.load(), run=Embedder(model, step))

    Path("base/dense").mkdir(parents=True)
    Path("base/modules.json").write_text('[{"path": ""}, {"path": "dense"}]')
    save_file((dense := torch.nn.Linear(32, 4)).state_dict(), "base/dense/model.safetensors")
    pull = Pulled("LlamaModel")
    assert "in a step after the model, is set to train" in outcome(dense)
    assert outcome(torch.nn.Linear(32, 4).requires_grad_(False)).startswith("unverified: 1.weight")
    dense.zero_grad()
    assert outcome(dense.requires_grad_(False)) == "verified"


@pytest.mark.parametrize("first", [torch.float32, torch.bfloat16], ids=str)
def test_a_resumed_extra_may_be_rounded_only_as_its_start_was(first):
    def widened(model):
        for each in (each for each in model.parameters() if each.requires_grad):
            each.data = each.data.float()
        return model

    pull = Pulled("LlamaForSequenceClassification", ["score"])
    with torch.autocast("cpu", torch.bfloat16, cache_enabled=False):
        assert pull.outcome(widened(pull.load(dtype=first))) == "verified"
        base = transformers.LlamaForSequenceClassification.from_pretrained("base", dtype=torch.bfloat16)
        outcome = pull.outcome(widened(PeftModel.from_pretrained(base, "trained", is_trainable=True)))
    assert outcome == "verified" if first == torch.bfloat16 else "rounded to bfloat16 and widened" in outcome


def test_a_pull_is_noticed_though_its_archive_gives_it_the_last_ones_time():
    def pull_again():
        pull.stamp = Stamp("model", 1, "next", 0, (0,))
        Path(PULL_FILE).write_text(json.dumps(json.loads(Path(PULL_FILE).read_text()) | {"stamp": pull.stamp.text()}))
        os.utime(PULL_FILE, (0, 0))
        for name, each in model.named_parameters():
            each.data *= "lora_B" not in name

    pull = Pulled(LLAMA)
    os.utime(PULL_FILE, (0, 0))
    model = pull.load()
    assert pull.outcome(model, pull_again) == "verified"


def test_a_longer_context_that_changes_no_answer_keeps_the_proof():
    pull = Pulled(LLAMA)
    assert pull.outcome(pull.load(max_position_embeddings=1 << 16)) == "verified"


def test_one_that_stretches_the_positions_ends_it():
    pull = Pulled(LLAMA, rope_parameters={"rope_type": "dynamic", "rope_theta": 1e4, "factor": 2.0})
    assert "max_position_embeddings" in pull.outcome(pull.load(max_position_embeddings=1 << 16))


@pytest.mark.parametrize("rows", [126, 200], ids=["trimmed", "grown"])
def test_a_resized_vocabulary_is_stopped_before_it_trains(rows):
    (model := (pull := Pulled(LLAMA)).load()).resize_token_embeddings(rows, mean_resizing=False)
    assert pull.outcome(model).startswith("stopped: ") and "Leave out resize_token_embeddings" in pull.outcome(model)
