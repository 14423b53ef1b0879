"""The loss is the next token's, whatever a class does with its `labels`."""

import pytest
import torch
import transformers

from exactmerge import Refused
from exactmerge.train.command import steps
from exactmerge.train.data.tokens import Piece
from exactmerge.train.model.loading import language_loader

PIECES = [Piece(tokens, tokens, number) for number, tokens in enumerate([[5, 9, 7, 12, 3], [8, 4, 6]])]
DECODER = {"d_model": 16, "decoder_layers": 1, "decoder_attention_heads": 2, "decoder_ffn_dim": 16, "init_std": 0.5}


@pytest.mark.parametrize("kind", ["bart", "pegasus", "trocr"])
def test_a_decoder_that_does_not_shift_its_labels_is_not_taught_to_copy(kind):
    config = transformers.AutoConfig.for_model(kind, vocab_size=20, **DECODER)
    model = transformers.AutoModelForCausalLM.from_config(config).eval()
    logits = [model(input_ids=torch.tensor([piece.tokens]), use_cache=False).logits[0, :-1] for piece in PIECES]
    following = torch.tensor([token for piece in PIECES for token in piece.tokens[1:]])
    expected = torch.nn.functional.cross_entropy(torch.cat(logits), following).item()
    assert steps.evaluate(model, PIECES) == pytest.approx(expected, rel=1e-5)


def test_a_router_loss_that_the_config_asks_for_is_trained_and_not_scored():
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2, "num_key_value_heads": 2}
    routing = {"output_router_logits": True, "router_aux_loss_coef": 0.5}
    config = transformers.MixtralConfig(vocab_size=20, num_hidden_layers=1, **sizes, **routing)
    model, tokens = transformers.MixtralForCausalLM(config), torch.tensor([PIECES[0].tokens])
    expected = model(input_ids=tokens, labels=tokens).loss.item()
    assert steps.mean_loss(model, PIECES[:1]).item() == pytest.approx(expected, rel=1e-5)
    plain = torch.nn.functional.cross_entropy(model(input_ids=tokens).logits[0, :-1], tokens[0, 1:]).item()
    assert steps.evaluate(model, PIECES[:1]) == pytest.approx(plain, rel=1e-5)
    padded = torch.tensor([[5, 9, 7, 12, 3], [8, 4, 6, -100, -100]])
    masked = model(input_ids=padded.abs() % 20, attention_mask=padded > 0, labels=padded).loss.item()
    assert steps.mean_loss(model, PIECES).item() == pytest.approx(masked, rel=1e-5)


@pytest.mark.parametrize(
    "config",
    [
        transformers.XLMConfig(vocab_size=20, emb_dim=16, n_layers=1, n_heads=2),
        transformers.XLNetConfig(vocab_size=20, d_model=16, n_layer=1, n_head=2, d_inner=16),
        transformers.CpmAntConfig(vocab_size=20, hidden_size=16, dim_head=2, dim_ff=16, num_hidden_layers=1),
    ],
)
def test_a_causal_class_that_attends_both_ways_is_refused(tmp_path, config):
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(tmp_path)
    with pytest.raises(Refused, match="sees the tokens"):
        language_loader("cpu", None, None)(tmp_path)
