"""Open bugs: changes of the model that the verifier neither stops nor names."""

import json
import sys
from pathlib import Path

import pytest
import torch

from exactmerge.checkpoints import passed_over
from tests.train.architectures import tiny
from tests.verify.pulled import LLAMA, Pulled, alone

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a setting passes for read if the model's file spells it")
def test_a_newer_releases_setting_is_named_though_this_one_has_a_variable_of_that_name():
    """Llama's attention has a `scaling` of its own, and reads none from the config."""
    tiny(LLAMA).config.save_pretrained("base")
    stated = json.loads((path := Path("base/config.json")).read_text())
    path.write_text(json.dumps(stated | {"transformers_version": "99.1.0", "scaling": 2.0}))
    assert list(passed_over.objections(Path("base")))


def test_a_replaced_activation_of_alberts_pooler_is_named():
    model = (pulled := Pulled("AlbertForSequenceClassification", extras=["classifier"])).load()
    model.get_base_model().albert.pooler_activation = torch.nn.ReLU()
    assert pulled.outcome(model) == "named: torch.nn.modules.activation:ReLU"


class WithLargerEmbeddings(torch.nn.Sequential):
    def forward(self, tokens):
        return self[0](inputs_embeds=8 * self[0].get_input_embeddings()(tokens))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only code that is on the model is named")
def test_what_a_script_computes_between_the_models_parts_is_named():
    model = (pulled := Pulled(LLAMA)).load()
    assert pulled.outcome(model, run=WithLargerEmbeddings(model)) != "verified"


OWN_MODEL = """
import torch
from transformers import LlamaModel, LlamaPreTrainedModel

class OwnModel(LlamaPreTrainedModel):
    def __init__(self, config):
        super().__init__(config)
        self.model = LlamaModel(config)
        self.lm_head = torch.nn.Linear(config.hidden_size, config.vocab_size, bias=False)
        self.post_init()

    def forward(self, input_ids, **_):
        return (self.lm_head(self.model(input_ids)[0]),)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no twin is built of a model that brings its own code")
def test_an_edited_setting_is_named_in_a_model_that_comes_with_its_own_code(tmp_path, monkeypatch):
    monkeypatch.setattr("transformers.dynamic_module_utils.HF_MODULES_CACHE", str(tmp_path / "modules"))
    monkeypatch.setattr(sys, "path", sys.path.copy())
    monkeypatch.setattr("transformers.AutoModelForCausalLM.register", lambda *_, **__: None)  # for later tests
    Path("base").mkdir()
    Path("base/own.py").write_text(OWN_MODEL)
    pulled = Pulled(LLAMA, auto_map={"AutoModelForCausalLM": "own.OwnModel"})
    model = pulled.load("AutoModelForCausalLM", trust_remote_code=True)
    model.get_base_model().model.layers[0].self_attn.scaling *= 8
    assert pulled.outcome(model) != "verified"
