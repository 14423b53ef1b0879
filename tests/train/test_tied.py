"""A tied embedding and head that are trained whole, and options of PEFT that act only in training."""

import pytest
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from peft.tuners.lora.config import MontecloraConfig, VeloraConfig
from safetensors.torch import load_file, save_file
from transformers import AutoModelForCausalLM

from exactmerge import Refused, Site
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.adapter import read_adapter
from exactmerge.cli.main import run
from exactmerge.client.admin.fingerprint import FINGERPRINT, first_difference
from exactmerge.formats.documents import decode
from exactmerge.formats.manifest import Origin
from examples.clinic_notes import CLINICS, training_notes
from tests.train.architectures import TOKENS, apart, outputs, tiny
from tests.train.federation import Federation, as_the_card_says

pytestmark = pytest.mark.filterwarnings("ignore")
PAIR = ["lm_head", "embed_tokens"]
load = AutoModelForCausalLM.from_pretrained


def weights(base, adapter=None):
    model = load(base, dtype=torch.float64)
    return (PeftModel.from_pretrained(model, adapter).merge_and_unload() if adapter else model).state_dict()


def fit(model):
    optimizer = torch.optim.AdamW([each for each in model.train().parameters() if each.requires_grad], 1e-3)
    for _ in range(3):
        model(input_ids=TOKENS, labels=TOKENS, use_cache=False).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    return model


@pytest.mark.parametrize(
    ("kind", "extras", "options"),
    [
        ("Gemma3ForConditionalGeneration", PAIR, {}),
        ("Qwen3ForCausalLM", PAIR, {"ensure_weight_tying": True}),
        ("Qwen3ForCausalLM", ["lm_head"], {"velora_config": VeloraConfig(num_groups=4)}),
        ("LlamaForCausalLM", ["embed_tokens"], {"monteclora_config": MontecloraConfig()}),
    ],
)
def test_rounds_and_exports_equal_pefts_merge(cluster, tmp_path, kind, extras, options):
    tiny(kind, tie_word_embeddings=True).save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base", ["o_proj"], max_rank=4, extras=extras)
    admin, model, examples = federation.admin, federation.model, {"plain": 3, "fresh": 1}
    sites = {name: Site(federation.url, federation.token(name), tmp_path / name) for name in examples}
    exact = weights(tmp_path / "base")
    moved = dict.fromkeys(exact, 0.0)
    for version in range(2):
        for name, count in examples.items():
            base, out = tmp_path / name / "base", tmp_path / f"{name}-{version}"
            start = tmp_path / name / "adapter" if name == "plain" else None
            sites[name].pull(rank=4 if start else 0)
            if start:
                trainee = PeftModel.from_pretrained(load(base), start, is_trainable=True)
            else:
                config = LoraConfig(r=2, target_modules=["o_proj"], modules_to_save=list(extras), **options)
                trainee = get_peft_model(load(base), config)
            fit(trainee).save_pretrained(out)
            sites[name].push(out, examples=count)
            before, after = weights(base, start), weights(base, out)
            for key in exact:
                change = count / 4 * (after[key] - before[key])
                exact[key], moved[key] = exact[key] + change, moved[key] + change.norm()
        federation.close()
        merged = weights(admin.export(model, tmp_path / "out", dtype="float64").folder)
        for key in exact:
            assert (merged[key] - exact[key]).norm() <= 1e-6 * moved[key], key
    assert {name for name in PAIR if any(moved[key] for key in exact if name in key)} == set(extras)
    lora = admin.export(model, tmp_path / "lora", lora=16).folder
    on_the_tied_original = PeftModel.from_pretrained(load(tmp_path / "base"), lora)
    assert apart(outputs(on_the_tied_original), outputs(load(tmp_path / "out", dtype=torch.float32))) < 1e-5


@pytest.mark.parametrize("is_target", [False, True])
@pytest.mark.parametrize("extra", PAIR)
def test_a_lora_export_brings_the_half_of_the_pair_that_the_original_lacks(cluster, tmp_path, extra, is_target):
    tiny("LlamaForCausalLM", tie_word_embeddings=True).save_pretrained(base := tmp_path / "base")
    if extra == "lm_head":
        tensors = {key: each.clone() for key, each in load_file(base / "model.safetensors").items()}
        tensors["lm_head.weight"] = tensors.pop("model.embed_tokens.weight")
        save_file(tensors, base / "model.safetensors")
    targets = ["o_proj", *(name for name in PAIR if is_target and name != extra)]
    federation = Federation(cluster, tmp_path, base, targets, max_rank=4, extras=[extra], tile_weights=1500)
    start = (site := Site(federation.url, federation.token("a"), tmp_path / "a")).pull(rank=2)
    trained = fit(PeftModel.from_pretrained(load(start.base), start.adapter, is_trainable=True))
    trained.save_pretrained(tmp_path / "trained")
    site.push(tmp_path / "trained", 1)
    federation.close()
    lora = federation.admin.export(federation.model, tmp_path / "lora", lora=4).folder
    assert apart(outputs(as_the_card_says(lora, base)), outputs(trained)) < 1e-5
    assert first_difference(decode((lora / FINGERPRINT).read_bytes(), Origin, FINGERPRINT), base) is None


def test_a_learner_trains_the_pair_apart(cluster, tmp_path):
    tiny("Gemma3ForCausalLM", tie_word_embeddings=True).save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base", extras=PAIR)
    for round in federation.learner("a", patience_s=120, rank=4).rounds(2):
        trained = outputs(fit(round.model))
        round.push(examples=1)
        federation.close()
        merged = federation.merged().float()
        assert apart(outputs(merged), trained) < 1e-5
    assert not torch.equal(merged.lm_head.weight, merged.model.embed_tokens.weight)


def test_the_train_command_trains_the_pair_apart(cluster, tmp_path, tiny_model):
    base = tiny_model("gpt2", "bfloat16")
    federation = Federation(cluster, tmp_path, base, extras=["wte", "lm_head"])
    (tmp_path / "notes.txt").write_text("\n".join(training_notes(CLINICS[0])[:16]))
    where = ["--dir", tmp_path / "a", "--url", federation.url, "--token", federation.token("a")]
    assert run(list(map(str, ["train", tmp_path / "notes.txt", "--rank", 2, "--rounds", 1, *where]))) == 0
    federation.close()
    merged, original = federation.merged(), load(base).lm_head.weight
    changes = [layer.weight - original for layer in (merged.lm_head, merged.transformer.wte)]
    assert all(change.any() for change in changes)
    assert not torch.equal(*changes)


@pytest.mark.parametrize(("kind", "extra"), [("T5ForConditionalGeneration", "lm_head"), ("BertForMaskedLM", "decoder")])
def test_other_ties_are_refused(tmp_path, kind, extra):
    tiny(kind).save_pretrained(tmp_path)
    with pytest.raises(Refused, match="Leave them out of --extras"):
        Checkpoint(tmp_path).layout(None, extras=[extra])


def test_rows_that_fsdp2_did_not_gather_are_named_as_the_cause(tmp_path):
    tiny("LlamaForCausalLM").save_pretrained(tmp_path / "base")
    checkpoint, path = Checkpoint(tmp_path / "base"), tmp_path / "adapter" / "adapter_model.safetensors"
    layout = checkpoint.layout(None, extras=["lm_head"])
    get_peft_model(load(tmp_path / "base"), LoraConfig(r=4, modules_to_save=["lm_head"])).save_pretrained(path.parent)
    save_file({key: values.chunk(2)[0].clone() for key, values in load_file(path).items()}, path)
    with pytest.raises(Refused, match="With FSDP2, gather"):
        read_adapter(path.parent, layout, None, lambda at: checkpoint.matrix(layout.matrices[at]), checkpoint.tensor)
