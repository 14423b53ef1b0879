"""Tiny random models of any of transformers' types, made by shrinking the type's default config."""

import torch
import transformers

SIZES = {
    32: "hidden_size d_model n_embd dim embed_dim out_hidden_size word_embed_proj_dim encoder_hidden_size",
    48: "intermediate_size d_ff ffn_dim hidden_dim encoder_ffn_dim decoder_ffn_dim intermediate_size_mlp",
    2: """num_hidden_layers num_layers num_decoder_layers n_layer n_layers depth encoder_layers decoder_layers
        num_experts_per_tok linear_num_key_heads""",
    4: """num_attention_heads num_key_value_heads num_heads n_head n_heads encoder_attention_heads patch_size
        decoder_attention_heads num_experts num_local_experts linear_num_value_heads mm_tokens_per_image
        mamba_n_heads""",
    8: "head_dim d_kv linear_key_head_dim linear_value_head_dim",
    16: "mamba_d_head image_size moe_intermediate_size shared_expert_intermediate_size",
    128: "vocab_size",
    1: "pad_token_id bos_token_id eos_token_id decoder_start_token_id cls_token_id sep_token_id",
}
SMALL = {field: size for size, fields in SIZES.items() for field in fields.split()}
TOKENS = torch.arange(2, 26).reshape(2, 12)


def _shrunk(config):
    fields = {field: SMALL[field] for field in config.to_dict() if field in SMALL}
    parts = {name: part for name in config.sub_configs if (part := getattr(config, name)) is not None}
    return fields | {name: _shrunk(part) | {"model_type": part.model_type} for name, part in parts.items()}


def tiny(class_name, **changes):
    kind = getattr(transformers, class_name)
    fields = _shrunk(kind.config_class())
    for name, value in changes.items():
        fields[name] = fields[name] | value if name.endswith("_config") else value
    torch.manual_seed(0)
    return kind(kind.config_class(**fields))


@torch.no_grad()
def outputs(model):
    config = model.config
    if model.main_input_name == "pixel_values":
        inputs = {"pixel_values": torch.linspace(0, 99, 3 * 16 * 16).sin().reshape(1, 3, 16, 16)}
    elif model.main_input_name == "input_features":
        inputs = {"input_features": torch.linspace(0, 99, config.num_mel_bins * 20).sin().reshape(1, -1, 20)}
    else:
        inputs = {"input_ids": TOKENS[:1]}
    return model.eval()(**inputs, **({"decoder_input_ids": TOKENS[1:]} if config.is_encoder_decoder else {}))[0]


def apart(found, expected):
    return float((found - expected).norm() / expected.norm())


@torch.no_grad()
def nudge(model, size=0.02):
    for parameter in model.parameters():
        if parameter.requires_grad:
            parameter.add_(size * torch.randn_like(parameter))
    return model
