"""What test_architectures.py shares with other tests."""

import pytest
import torch

ROPE = {"rope_parameters": {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [2, 1, 1]}}
QWEN35 = {"text_config": {"layer_types": ["linear_attention", "full_attention"]}}


def as_medgemma(key):
    return key.replace("vision_tower.", "vision_tower.vision_model.", "vision_model" not in key)


def as_hub_bert(key):
    return key.replace("LayerNorm.weight", "LayerNorm.gamma").replace("LayerNorm.bias", "LayerNorm.beta")


def case(saved, config=None, *, loaded=None, keys=None, targets=None):
    return pytest.param(saved, config or {}, loaded or saved, keys, targets, id="-".join(filter(None, [saved, loaded])))


CASES = [
    case("Qwen2ForCausalLM", {"tie_word_embeddings": True}),
    case("GPTNeoXForCausalLM", targets=["all-linear", "embed_in", "lm_head"]),
    case("GPT2LMHeadModel", keys=lambda key: key.removeprefix("transformer."), targets=["all-linear", "wpe"]),
    case("FalconForCausalLM"),
    case("Gemma2ForCausalLM", {"tie_word_embeddings": False}, targets=["q_proj", "embed_tokens"]),
    case("OPTForCausalLM", targets=["all-linear", "embed_positions"]),
    case("MambaForCausalLM", targets=["in_proj", "x_proj", "out_proj"]),
    case("MixtralForCausalLM"),
    case("Qwen2MoeForCausalLM"),
    case("Gemma3ForConditionalGeneration", keys=as_medgemma),
    case("LlavaForConditionalGeneration"),
    case("Qwen2_5_VLForConditionalGeneration", {"text_config": ROPE}),
    case("Qwen3_5ForConditionalGeneration", QWEN35),
    case("Qwen3_5ForConditionalGeneration", QWEN35, loaded="AutoModelForCausalLM"),
    case("Llama4ForConditionalGeneration", loaded="AutoModelForCausalLM"),
    case("BertForPreTraining", loaded="BertForMaskedLM", keys=as_hub_bert),
    case("BertForTokenClassification", targets=["query", "word_embeddings", "token_type_embeddings"]),
    case("ModernBertForSequenceClassification"),
    case("T5ForConditionalGeneration"),
    case("WhisperForConditionalGeneration", {"max_source_positions": 10, "begin_suppress_tokens": None}),
    case("ViTForImageClassification"),
    case("Dinov2Model"),
    # Each of these stores several layers as one tensor.
    case("Dinov2WithRegistersModel", {"use_swiglu_ffn": True}),
    case("NomicBertForMaskedLM", targets=["k_proj", "v_proj"]),
    case("JinaEmbeddingsV3Model"),
]


def assert_same_weights(found, expected):
    expected = expected.state_dict()
    for name, values in found.state_dict().items():
        torch.testing.assert_close(values, expected[name], rtol=0, atol=1e-6, msg=name)
