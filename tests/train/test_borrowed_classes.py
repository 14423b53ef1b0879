"""A type that has no classes of its own, and so is loaded into another type's class with a config of its own."""

import json

import pytest
import torch
import transformers

from exactmerge import Refused
from tests.train.architectures import SMALL, apart, outputs
from tests.train.common.experts import fit, load
from tests.train.federation import Federation

pytestmark = pytest.mark.filterwarnings("ignore")
SIZES = ("hidden_size", "intermediate_size", "num_hidden_layers", "num_attention_heads", "num_key_value_heads")


def save_sarvam(folder, spelled):
    sizes = {name: SMALL[name] for name in (*SIZES, "head_dim", "vocab_size", "moe_intermediate_size")}
    config = transformers.AutoConfig.for_model("sarvam_moe", num_experts=8, initializer_range=0.1, **sizes)
    torch.manual_seed(0)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(folder)
    settings = json.loads((folder / "config.json").read_text())
    if spelled == "with defaults":
        del settings["rope_parameters"]  # The two types have other defaults.
    (folder / "config.json").write_text(json.dumps(settings))


@pytest.mark.parametrize("spelled", ["in full", "with defaults"])
@pytest.mark.parametrize("options", [{}, {"load": load}], ids=["default", "auto"])
def test_a_learner_trains_and_saves_the_model_that_the_auto_class_loads(cluster, tmp_path, spelled, options):
    save_sarvam(tmp_path / "base", spelled)
    federation = Federation(cluster, tmp_path, tmp_path / "base", max_rank=4)
    for round in federation.learner("a", rank=2, **options).rounds(1, overlap=False):
        assert apart(outputs(round.model), outputs(load(tmp_path / "base"))) < 1e-5
        trained = outputs(fit(round.model))
        assert not round.push(4).unverified
        federation.close()
    assert apart(outputs(federation.merged().float()), trained) < 1e-5
    round.model.merge_and_unload().save_pretrained(tmp_path / "whole")
    assert apart(outputs(load(tmp_path / "whole")), trained) < 1e-5


def test_a_learner_may_load_by_the_borrowed_class_only_if_that_reads_the_config_right(cluster, tmp_path):
    def first_round(spelled):
        save_sarvam(base := tmp_path / spelled.replace(" ", "-") / "base", spelled)
        federation = Federation(cluster, base.parent, base, max_rank=4)
        learner = federation.learner("a", rank=2, load=transformers.Glm4MoeForCausalLM.from_pretrained)
        return next(iter(learner.rounds(1, overlap=False)))

    assert apart(outputs(first_round("in full").model), outputs(load(tmp_path / "in-full/base"))) < 1e-5
    with pytest.raises(Refused, match=r"rotary_emb|rope"):
        first_round("with defaults")
