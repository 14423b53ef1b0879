"""The trials. Each ends as merged, stopped before its first step, or refused as wrong or as unverified."""

import copy
import importlib
import json
import os
import shutil
import signal
from collections import namedtuple
from functools import partial
from pathlib import Path

import peft
import torch
import transformers
from safetensors.torch import load_file, save_file
from transformers.pytorch_utils import Conv1D

from exactmerge import Factors, Site
from exactmerge.formats.proof import PROOF_FILE
from exactmerge.train import Learner
from tests.verify import training
from tests.verify.training import QUIET, TOKENS, base, fit, fresh, loop, pulled, redrawn, resumed, trainable, wrapped
from tests.verify.trial import forked

Case = namedtuple("Case", "expected steps needs")
CASES = {}

MERGED, DISTURBED = "merged", "unverified: something other than a step"
OTHER_FACTORS = "stopped: .*the factors of .* are not the pulled ones"
NOT_AT_ZERO = "stopped: .*the factors of .* do not begin at zero"
OTHER_BASE = r"stopped: .*_proj\.weight is not the pulled one"
NOT_ALLOWED = "verified: .* --own-code tests.verify.cases:altered.lambda,"
STALE = "stopped: .*the optimizer steps copies"
ROUND_1 = {"rank": 0, "first": None}
AT_RANK_0 = {"rank": 0, "first": lambda: loop(fresh(), 20, 1e-4)}


def case(expected, title, script=None, processes=1, needs=None, **begin):
    """With a script, that is the last round. Otherwise it decorates a function of the trial."""

    def add(steps):
        CASES[title] = Case(expected, steps, needs)

    return add(lambda trial: trial.begin(**begin) or trial.train(script, processes)) if script else add


def stale(change=lambda model: model):
    """The original weights, as a process holds them that loaded work/base before the last pull."""
    model = change(base("stale"))
    model.name_or_path = model.config._name_or_path = "work/base"
    return model


# Extras whose start was rounded


def rounded_extra(title, load, first_steps):
    @case(MERGED, title)
    def _(trial):
        def script():
            norm = (model := load()).base_model.model.model.norm.modules_to_save["default"].weight
            before = norm.detach().double().clone()
            loop(model, tokens=TOKENS.flip(1), rate=1e-3 if norm.dtype == torch.float32 else 1e-2)
            torch.save(norm.detach().double() - before, "learnt.pt")

        trial.begin(first=lambda: loop(pulled(), first_steps), extras=["model.norm"])
        trial.train(script)
        outcome = trial.push()
        trial.admin("export", "merged", dtype="float64")
        start, end = (load_file(f"{each}/model.safetensors")["model.norm.weight"] for each in ("work/base", "merged"))
        learnt = torch.load("learnt.pt")
        assert (end - start - learnt).norm() < 1e-4 * learnt.norm(), outcome
        return outcome


def widened(model):
    for each in trainable(model):
        each.data = each.data.float()
    return model


rounded_extra("extra loaded in bf16, then widened", lambda: widened(pulled(dtype=torch.bfloat16)), 3)
rounded_extra("extra through float16 into bf16", lambda: pulled(dtype=torch.float16).bfloat16(), 30)


def with_an_extra_drawn_anew():
    torch.nn.init.normal_((model := pulled()).base_model.model.model.norm.modules_to_save["default"].weight)
    loop(model)


case(
    "stopped: .*norm.weight is not the pulled one", "extra drawn anew", with_an_extra_drawn_anew, extras=["model.norm"]
)

# Other factors

case(NOT_AT_ZERO, "rank 0: old checkpoint, 2 more steps", lambda: loop(resumed(fresh(), "old"), 2, 1e-4), **AT_RANK_0)
case(
    "stopped: .*trained from version 0",
    "Trainer resumes an earlier round",
    lambda: fit(pulled(), 10, True),
    first=lambda: fit(pulled()),
)
case(OTHER_FACTORS, "only the first shard loaded", lambda: loop(training.with_only_the_first_shard()))
case(
    "stopped: .*has no factors",
    "fewer targets than were pulled",
    lambda: loop(redrawn(lambda key: True, target_modules={"q_proj"})),
)
case(NOT_AT_ZERO, "init_lora_weights=False at rank 0", lambda: loop(fresh(init_lora_weights=False)), **ROUND_1)


@case(NOT_AT_ZERO, "rank 0: a pulled adapter's checkpoint, no first layer, new workspace")
def _(trial):
    trial.begin(16, lambda: loop(pulled(), 30, 1e-2))
    trial.new_workspace(0)
    shape = {"r": 16, "target_modules": ["q_proj", "v_proj"], "layers_to_transform": [1]}
    trial.train(lambda: loop(resumed(fresh(**shape), "old"), 30, 1e-2))


@case(OTHER_FACTORS, "checkpoint whose start is no longer kept, new workspace")
def _(trial):
    trial.begin(1, targets=["layers.0.self_attn.q_proj"], keep_versions=2, keep_uploads=1)
    trial.round(lambda: loop(pulled(), rate=1e-4))
    shutil.copytree("old", "older")
    for _ in range(3):
        trial.pull(1)
        trial.round(lambda: loop(pulled(), rate=1e-4))
    trial.new_workspace(1)
    trial.train(lambda: loop(resumed(pulled(), "older"), rate=1e-4))


@case(OTHER_FACTORS, "checkpoint resumed under another --alpha")
def _(trial):
    trial.begin(4, lambda: fit(pulled(), out="first"), alpha=8)
    trial.train(lambda: fit(pulled()))
    trial.pull(4, alpha=4)
    trial.train(lambda: fit(pulled(), 6, True))


case(
    "stopped: .*trained from version 0",
    "rank 0: Trainer resumes an earlier round",
    lambda: fit(fresh(), 22, True),
    rank=0,
    first=lambda: fit(fresh(), 20),
)


@case(MERGED, "another --alpha is pulled, then the first again, and its checkpoint resumed in a reused output_dir")
def _(trial):
    trial.begin(4, lambda: fit(pulled(), 2), alpha=8)
    trial.train(lambda: fit(pulled()))
    trial.pull(4, alpha=16)
    trial.pull(4, alpha=8)
    trial.train(lambda: fit(pulled(), 6, True))


@case(OTHER_FACTORS, "lora_alpha edited in the pulled config")
def _(trial):
    trial.begin()
    path = Path("work/adapter/adapter_config.json")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"lora_alpha": 32}))
    trial.train(lambda: loop(pulled()))


def drawn(title, rank, script):
    @case(OTHER_FACTORS, title)
    def _(trial):
        trial.begin(rank, script)
        trial.new_workspace(rank)
        trial.train(script)


drawn("one seed each round, hard training, new workspace", 8, lambda: loop(redrawn(), 30, 1e-2))
drawn("one seed each round, gaussian, new workspace", 8, lambda: loop(redrawn(init_lora_weights="gaussian"), rate=1e-4))
drawn("one seed, rank 1, some matrices", 1, lambda: loop(redrawn(lambda key: "mlp" in key), rate=1e-4))
drawn("one seed, 1 matrix of 14, new workspace", 8, lambda: loop(redrawn(lambda key: "1.mlp.up" not in key), rate=1e-4))


def without_keys():
    shutil.copytree("work/adapter", "renamed")
    tensors = load_file("work/adapter/adapter_model.safetensors").items()
    save_file(
        {key.replace("1.mlp.down", "1.mlp.out"): each for key, each in tensors}, "renamed/adapter_model.safetensors"
    )
    torch.manual_seed(1)
    loop(pulled(adapter="renamed"), 40, 2e-2)


case(
    OTHER_FACTORS,
    "rank 1: a layer drawn anew for want of keys",
    without_keys,
    rank=1,
    first=lambda: loop(pulled(), 3, 1e-4),
)

# Another base


def with_load_adapter(path):
    (model := base(path)).load_adapter("work/adapter", is_trainable=True)
    loop(model)
    shutil.rmtree("work/.exactmerge/proofs")


def quantized_copy(source):
    base(source, bits=4).save_pretrained("copy")
    loop(pulled(path="copy", device_map="cpu"))


def as_q8_0(model):
    """GGUF's Q8_0, which transformers hands over as plain tensors."""
    for weight in (each.data for each in model.parameters() if each.ndim == 2):
        step = (blocks := weight.view(-1, 32)).abs().amax(1, keepdim=True).clamp(min=1e-4) / 127
        blocks.copy_((blocks / step).round() * step)
    return model


def also_the_norm():
    (model := pulled()).base_model.model.model.norm.weight.requires_grad_()
    loop(model)


def after_a_backup():
    shutil.copytree("work/base", "backup")
    loop(pulled(stale()))


LOSSY = "unverified: .*as in a quantized copy"
case(OTHER_BASE, "earlier base, new one read by a backup", after_a_backup)
case(OTHER_BASE, "earlier base, new one never read", lambda: loop(pulled(stale())))
case(OTHER_BASE, "earlier base, bf16 model", after_a_backup, base="bf16")
case(OTHER_BASE, "original base under load_adapter", lambda: with_load_adapter("stale"))
case(OTHER_BASE, "rank 0: a trainer that never opens work/base", lambda: loop(fresh(base("stale"))), **AT_RANK_0)
case(OTHER_BASE, "4-bit copy of a base within 1%", lambda: quantized_copy("stale"))
case(OTHER_BASE, "original base in 8 bits", lambda: loop(pulled(path="stale", bits=8)))
case(LOSSY, "GGUF copy of an earlier base (emulated)", lambda: loop(pulled(stale(as_q8_0))))
case("stopped: .*norm.weight is set to train", "a base weight is trained too", also_the_norm)
case(
    "stopped: .*another model's",
    "a base made from the config",
    lambda: loop(pulled(transformers.LlamaForCausalLM(base().config))),
)


def without_a_layer():
    (model := base()).model.layers[1].mlp = torch.nn.Identity()
    loop(pulled(model))


def merged_and_unmerged(model, times=1):
    """As a trainer does that generates with vLLM."""
    for _ in range(times):
        model.merge_adapter()
        model.unmerge_adapter()
    loop(model)


def with_notes():
    (model := pulled()).config.update({"use_cache": False, "data": Path("records")})
    loop(model)


OTHER_CONFIG = "unverified: the config's"
case(MERGED, "a script's own notes on the config", with_notes)
case(OTHER_CONFIG, "rank 0: fewer layers", lambda: loop(fresh(base(num_hidden_layers=1))), **AT_RANK_0)
case(OTHER_CONFIG, "another activation", lambda: loop(pulled(hidden_act="relu")))
case("unverified: the model lacks .*1.mlp", "a class that lacks a pulled layer", without_a_layer)
for each in ("llama", "bf16", "gpt2"):
    case(MERGED, f"merged and unmerged first, {each}", lambda: merged_and_unmerged(pulled()), base=each)
case(MERGED, "merged and unmerged 20 times first", lambda: merged_and_unmerged(pulled(), 20), base="bf16")
case(OTHER_BASE, "earlier base, merged and unmerged", lambda: merged_and_unmerged(pulled(stale())), base="bf16")


@case(OTHER_BASE, "this round's checkpoint resumed on an earlier base")
def _(trial):
    trial.begin()
    trial.train(lambda: fit(pulled()))
    trial.train(lambda: fit(pulled(stale()), 8, True))


def overwritten(name, source):
    shutil.copy(f"{source}/{Path(name).name}", f"work/{name}")
    loop(pulled())


OVERWRITTEN = "unverified: .*overwritten since the pull"
case(OVERWRITTEN, "the original copied over work/base", lambda: overwritten("base/model.safetensors", "stale"))
case(
    OVERWRITTEN, "old factors copied over work/adapter", lambda: overwritten("adapter/adapter_model.safetensors", "old")
)

# Starts that are made from the base


def reset(model):
    model.peft_config["default"].init_lora_weights = True
    return model


def loftq(layers="", adapt=fresh, **options):
    model = adapt(base(bits=4), **options)
    peft.replace_lora_weights_loftq(model, "work/base/model.safetensors", callback=lambda _, name: layers in name)
    return model


def lora_ga():
    model, options = base(), {"init_lora_weights": "lora_ga", "lora_ga_config": peft.LoraGAConfig()}
    config = peft.LoraConfig(r=4, target_modules=["q_proj", "v_proj", "up_proj"], **options)
    peft.preprocess_loraga(model, config, lambda: model(input_ids=TOKENS, labels=TOKENS).loss.backward())
    model = reset(peft.get_peft_model(model, config))
    model.peft_config["default"].lora_ga_config = None
    loop(model)


def converted(change=lambda model: model, kind="pissa", **options):
    reset(model := fresh(base(**options), init_lora_weights=kind)).save_pretrained("initial")
    loop(change(model), out=None).save_pretrained("trained", path_initial_model_for_weight_conversion="initial")


BORROWED = "wrong: the factors began as a part of the base"
case(
    BORROWED,
    "PiSSA, config reset, rank 1, hard training",
    lambda: loop(reset(fresh(r=1, init_lora_weights="pissa")), 40, 1e-2),
    max_update=100,
    **ROUND_1,
)
case(
    BORROWED,
    "PiSSA in place of round 1's pulled adapter",
    lambda: loop(reset(redrawn(init_lora_weights="pissa"))),
    first=None,
)
case(NOT_AT_ZERO, "LoftQ in place of round 1's pulled adapter", lambda: loop(loftq(adapt=pulled)), first=None)
case(BORROWED, "LoRA-GA, config reset", lora_ga, **ROUND_1)
case(NOT_AT_ZERO, "LoftQ, rank 1, hard training", lambda: loop(loftq(r=1), 20, 1e-2), **ROUND_1)
case(NOT_AT_ZERO, "LoftQ in one layer", lambda: loop(loftq("1.mlp.up")), **ROUND_1)
case(
    NOT_AT_ZERO,
    "LoftQ only in a matrix of over 2^24 entries",
    lambda: loop(loftq(target_modules=["up_proj"]), 1),
    base="wide",
    **ROUND_1,
)
case(MERGED, "PiSSA, converted on saving", converted, **AT_RANK_0)
case(MERGED, "PiSSA in bf16, converted", converted, base="bf16", **AT_RANK_0)
case(MERGED, "OLoRA, converted", lambda: converted(kind="olora"), **AT_RANK_0)
case(
    "unverified",
    "PiSSA in bf16 on an earlier base",
    lambda: converted(path="stale"),
    base="bf16",
    **AT_RANK_0,
)


@case(MERGED, "PiSSA, resumed in the same round, converted")
def _(trial):
    trial.begin(**AT_RANK_0)
    trial.train(lambda: loop(fresh(init_lora_weights="pissa"), out="halfway"))
    trial.train(lambda: converted(lambda model: resumed(model, "halfway")))


class Mixed(torch.nn.ModuleDict):
    dtype, name_or_path = torch.float32, ""

    def forward(self, input_ids, labels):
        inputs = torch.eye(8)[input_ids % 8]
        for layer in self.values():
            inputs = layer(inputs)
        return transformers.modeling_outputs.CausalLMOutput(loss=(inputs - 1).square().mean())


def mixed():
    return Mixed({"c_proj": Conv1D(8, 8), "up_proj": torch.nn.Linear(8, 8)})


def own_code():
    (model := mixed()).load_state_dict(load_file("work/base/model.safetensors"))
    loop(fresh(model, r=2, target_modules=["c_proj", "up_proj"]))


case("stopped: .*transposed", "square Conv1D among Linears", own_code, base="mixed", **ROUND_1)

# Changes after a right start


def halfway(change, load=pulled):
    optimizers = [torch.optim.AdamW(trainable(model := load()), 1e-4)]
    change(loop(model, 2, optimizers=optimizers, out=None))
    loop(model, 2, optimizers=optimizers)


def at_the_end(change, load=pulled):
    change(model := loop(load(), out=None))
    model.save_pretrained("trained")


def merge_for_good(model):
    model.merge_adapter()
    for layer in model.modules():
        getattr(layer, "merged_adapters", []).clear()


def double_alpha(model):
    model.peft_config["default"].lora_alpha *= 2


def edit_one_entry(model):
    trainable(model)[0].data[0, 1] += 0.5


def reload_old(model):
    resumed(model, "old")


case(DISTURBED, "a warm-up step, then an old checkpoint", lambda: halfway(reload_old, fresh), **AT_RANK_0)
case(  # They were never pushed. Those that were would get their receipt again.
    DISTURBED,
    "right run, then old factors are saved",
    lambda: at_the_end(lambda model: resumed(model, "halfway"), fresh),
    rank=0,
    first=lambda: loop(loop(fresh(), 20, 1e-4, "halfway"), 1, 1e-4),
)


def unfrozen_at_last():
    optimizers = [torch.optim.AdamW((model := pulled()).parameters(), 1e-4, fused=True)]
    loop(model, 2, optimizers=optimizers, out=None).get_input_embeddings().requires_grad_()
    loop(model, 1, optimizers=optimizers)


case(DISTURBED, "a weight is unfrozen for the last step of fused AdamW", unfrozen_at_last)
case(DISTURBED, "base overwritten between two steps", lambda: halfway(merge_for_good))
case("unverified", "lora_alpha doubled before saving", lambda: at_the_end(double_alpha))
case(DISTURBED, "one entry edited after training", lambda: at_the_end(edit_one_entry))
case(DISTURBED, "one entry edited between two steps", lambda: halfway(edit_one_entry))
case(
    MERGED,
    "a warm-up step, then the pulled adapter again",
    lambda: halfway(lambda model: resumed(model, "work/adapter")),
)
case(MERGED, "cast to bf16 between two steps", lambda: halfway(lambda model: model.bfloat16().float()))
case(MERGED, "merged after the last step", lambda: at_the_end(lambda model: model.merge_adapter()))


@case("unverified: the proof in the folder is of other values", "one entry edited in the saved file")
def _(trial):
    trial.begin()
    trial.train(lambda: loop(pulled()))
    tensors = load_file("trained/adapter_model.safetensors")
    next(iter(tensors.values()))[0, 1] += 1e-3
    save_file(tensors, "trained/adapter_model.safetensors")


# Programs that pull in the process that trains, and so need no `run`


def program(expected, title):
    def add(steps):
        case(expected, title)(lambda trial: trial.begin(first=None) or forked(lambda: steps(trial) or trial.push()))

    return add


def kept_model(trial, reloads):
    trial.site().pull(8)
    loop(model := pulled())
    assert trial.push() == MERGED
    trial.site().pull(8)
    inner = model.unload()
    if reloads:
        inner.load_state_dict(load_file("work/base/model.safetensors"))
    loop(pulled(inner))


program(OTHER_BASE, "model kept over rounds, base not reloaded")(lambda trial: kept_model(trial, False))
program(MERGED, "model kept over rounds, base reloaded")(lambda trial: kept_model(trial, True))


def as_in_flower(trial, reloads):
    """One model and one optimizer from before the first pull, into which each round's weights are copied."""
    optimizers = [torch.optim.AdamW(trainable(model := fresh(base("stale"), r=8, lora_alpha=16)), 1e-3)]
    for number in (1, 2):
        stamp = trial.site().pull(8).stamp
        weights = load_file("work/base/model.safetensors") if reloads else {}
        weights = {f"base_model.model.{key}": each for key, each in weights.items()}
        weights |= load_file("work/adapter/adapter_model.safetensors")
        for name, each in model.named_parameters():
            each.data.copy_(weights.get(name.replace(".default", "").replace(".base_layer", ""), each.data))
        loop(model, optimizers=optimizers, out=None).peft_config["default"].revision = stamp.text()
        model.save_pretrained("trained")
        model.peft_config["default"].revision = None
        assert number == 2 or trial.push() == MERGED


program("wrong: .*weight is not the pulled one", "as in Flower: only the adapter is set")(
    lambda trial: as_in_flower(trial, False)
)
program(MERGED, "as in Flower, with the base set too")(lambda trial: as_in_flower(trial, True))


@program("wrong: .*trained from version 0", "rank 0: the same model trains on after the next pull")
def _(trial):
    trial.site().pull(0)
    loop(model := fresh())
    assert trial.push() == MERGED
    trial.site().pull(0)
    loop(model)


@program(MERGED, "another model is trained beside the site's, for comparison")
def _(trial):
    trial.round(lambda: loop(pulled()))
    trial.site().pull(8)
    loop(fresh(base("stale")), out="alone")
    loop(fresh(base(trial.bases / "gpt2")), out="other")
    loop(pulled())


@program(MERGED, "push_factors from the model in memory")
def _(trial):
    start = (site := trial.site()).pull(8)
    body = loop(pulled(), out=None).get_base_model()
    layers = [body.get_submodule(spec.module) for spec in site.fetch().layout.matrices]
    sides = [[side["default"].weight.detach().numpy() for side in (each.lora_B, each.lora_A)] for each in layers]
    site.push_factors([Factors(b, a, 2.0, 8) for b, a in sides], 1, start.stamp)
    return MERGED


@program("wrong: .*weight is not the pulled one", "an edit does not turn a wrong start into a doubtful one")
def _(trial):
    trial.round(lambda: loop(pulled()))
    trial.site().pull(0)
    edit_one_entry(model := loop(fresh(base("stale")), out=None))
    at_the_end(edit_one_entry, lambda: model)


@program(MERGED, "the verifier is switched off after the pull, for a model of the site's own")
def _(trial):
    trial.round(lambda: loop(pulled()))
    trial.site().pull(8)
    os.environ["EXACTMERGE_VERIFY"] = "0"
    loop(fresh(pulled().merge_and_unload()), out="own")
    del os.environ["EXACTMERGE_VERIFY"]
    loop(pulled())


@program(MERGED, "another rank is pulled into the workspace during the run")
def _(trial):
    start = trial.site().pull(8)
    halfway(lambda model: trial.pull(4))
    return trial.site().push("trained", 1, start).unverified or MERGED


# Two sites on one machine

COUNTS_TWICE = "verified: .*site 'site'.* would count twice"


def simulated(trial, reset):
    trial.site().pull(8)
    loop(model := pulled())
    trial.next_site(8)
    loop(reset(model))


program(COUNTS_TWICE, "the next site trains the same model on")(lambda trial: simulated(trial, lambda model: model))
program(MERGED, "the next site resets that model, and trains the same bytes")(
    lambda trial: simulated(trial, lambda model: resumed(model, "work/adapter"))
)


@case(COUNTS_TWICE, "the next site resumes from the same output_dir")
def _(trial):
    trial.begin()
    trial.train(lambda: fit(pulled()))
    trial.next_site(8)
    trial.train(lambda: fit(pulled(), 8, True))


@program("(?s).*Refused: .*site 'site'.* would count twice", "the next site's Learner resumes from the same output_dir")
def _(trial):
    for token, steps in ((trial.token, 4), (trial.admin("add_site", "next"), 8)):
        for round in Learner(Site(trial.url, token, f"work{steps}"), rank=8).rounds():
            fit(round.model, steps, os.path.exists("out"))
            round.push(1)
            break
    return MERGED


# From pull.tar


def unpacked(expected, title, *options, change=lambda: None, **begin):
    @case(expected, f"pull.tar: {title}")
    def _(trial):
        trial.begin(**begin)
        shutil.rmtree("work")
        trial.unpack(0)
        trial.unpack(1, *options)
        trial.train(lambda: (change(), loop(pulled())))
        trial.new_workspace(4)


unpacked(MERGED, "over the last one")
unpacked(MERGED, "of GPT-2, with extras and in another dtype", base="gpt2", extras=["ln_f"], site_dtype="bfloat16")
unpacked(
    OVERWRITTEN, "new factors are saved over the adapter", change=lambda: redrawn().save_pretrained("work/adapter")
)
unpacked(OVERWRITTEN, "the last base is kept", "--exclude=base/*")
unpacked(
    OVERWRITTEN,
    "the merged model is saved over the base",
    change=lambda: pulled().merge_and_unload().save_pretrained("work/base"),
)
unpacked(
    OVERWRITTEN, "the config is edited", change=lambda: base(hidden_act="relu").config.save_pretrained("work/base")
)


def other_embeddings():
    (model := copy.deepcopy(base())).get_input_embeddings().weight.data[7, 7] += 1
    model.save_pretrained("other")
    shutil.move("other/model.safetensors", "work/base/model.safetensors")


unpacked(OVERWRITTEN, "other embeddings are saved over the base", change=other_embeddings)

# Right runs that look wrong from their files


@case(MERGED, "second pull with a higher --alpha")
def _(trial):
    trial.begin(4, lambda: fit(pulled(), out="first"), alpha=8)
    trial.pull(4, alpha=12)
    trial.train(lambda: fit(pulled()))


@case(MERGED, "no log can be written, so the folders' proofs serve a resume and the push")
def _(trial):
    trial.begin()
    shutil.rmtree("work/.exactmerge/proofs")
    Path("work/.exactmerge/proofs").touch()
    trial.train(lambda: fit(pulled()))
    trial.train(lambda: fit(pulled(), 8, True))


@case(MERGED, "same training after a rollback past 2 uploads")
def _(trial):
    trial.begin(0, lambda: loop(fresh(), 5))
    trial.round(lambda: loop(fresh(seed=1), 5))
    trial.admin("rollback", 0)
    trial.pull(0)
    trial.train(lambda: loop(fresh(), 5))


case(MERGED, "rank 0: longer run from the same seed", lambda: loop(fresh(), 40, 1e-4), **AT_RANK_0)
case(MERGED, "training far beyond max_update", lambda: loop(pulled(), 1, 5.0), max_update=1e6)

# Honest runs


def sft(**options):
    from datasets import Dataset
    from trl import SFTConfig, SFTTrainer

    texts = Dataset.from_list([{"text": "w2 w3 w4 w5 w6"}] * 4)
    trainer = SFTTrainer(pulled(**options), SFTConfig("out", max_steps=3, **QUIET), train_dataset=texts)
    trainer.train()
    trainer.save_model("trained")


def dpo():
    from datasets import Dataset
    from trl import DPOConfig, DPOTrainer

    pairs = Dataset.from_list([{"prompt": "w2 w3", "chosen": " w4 w5", "rejected": " w6 w7"}] * 4)
    trainer = DPOTrainer(pulled(), args=DPOConfig("out", max_steps=3, learning_rate=1e-3, **QUIET), train_dataset=pairs)
    trainer.train()
    trainer.save_model("trained")


def with_a_reference():
    (model := pulled()).load_adapter("old", "reference")
    loop(model)


def two_optimizers():
    model = pulled()
    named = [(name, each) for name, each in model.named_parameters() if each.requires_grad]
    a, b = ([each for name, each in named if side in name] for side in ("lora_A", "lora_B"))
    loop(model, optimizers=[torch.optim.SGD(a, 1e-2), torch.optim.AdamW(b, 1e-3)])


def rescaled():
    for name, each in (model := pulled()).named_parameters():
        if "lora_" in name:
            each.data = each.data.flip(0) * -3 if "lora_A" in name else each.data.flip(1) / -3
    loop(model)


def qlora():
    import bitsandbytes

    model = peft.prepare_model_for_kbit_training(base(bits=4, dtype=torch.bfloat16))
    loop(model := pulled(model), optimizers=[bitsandbytes.optim.AdamW8bit(trainable(model), 1e-3)])


def compiled():
    """What matters is the tracing, so this does without the compiler's minute of code generation."""
    optimizer = torch.optim.AdamW(trainable(model := pulled()), 1e-3)
    optimizer.step = torch.compile(optimizer.step, backend="eager")
    loop(model, run=torch.compile(model, backend="aot_eager"), optimizers=[optimizer])


def saved_by_hand():
    (model := loop(pulled(), out=None)).peft_config["default"].save_pretrained("trained")
    state = {key: each.half() for key, each in peft.get_peft_model_state_dict(model).items()}
    save_file(state, "trained/adapter_model.safetensors")


class Crash(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        if state.global_step == 5:
            os.kill(os.getpid(), signal.SIGKILL)


@case(MERGED, "same round resumed after SIGKILL")
def _(trial):
    trial.begin(extras=["model.norm"])
    trial.train(lambda: fit(pulled(), 8, save_steps=3, callbacks=[Crash]))
    trial.train(lambda: fit(pulled(), 8, True))


BEST = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2, "greater_is_better": True}
case(MERGED, "plain loop", lambda: loop(pulled()))
case(MERGED, "Trainer", lambda: fit(pulled()))
case(MERGED, "SFTTrainer", sft, needs="trl")
case(MERGED, "DPOTrainer", dpo, needs="trl")
case(MERGED, "bf16 base", lambda: loop(pulled()), base="bf16")
case(
    MERGED,
    "float32 base loaded and saved in bf16",
    lambda: at_the_end(torch.nn.Module.bfloat16, lambda: pulled(dtype=torch.bfloat16)),
)
case(MERGED, "QLoRA, 4 bits, 8-bit AdamW", qlora)
case(MERGED, "QLoRA under SFTTrainer", lambda: sft(bits=4), needs="trl")
case(MERGED, "QLoRA, a fresh saved copy", lambda: quantized_copy("work/base"))
case(MERGED, "QLoRA of GPT-2", lambda: loop(pulled(bits=4)), base="gpt2")
case(MERGED, "8-bit base", lambda: loop(pulled(bits=8)))
case(MERGED, "gradient checkpointing", lambda: fit(pulled(), gradient_checkpointing=True))
case(MERGED, "torch.compile", compiled)
case(MERGED, "frozen reference adapter", with_a_reference)
case(MERGED, "two optimizers", two_optimizers)
case(MERGED, "load_best_model_at_end", lambda: fit(pulled(), 6, load_best_model_at_end=True, **BEST))
case(MERGED, "extras in float32", lambda: loop(pulled()), extras=["model.norm"])
case(MERGED, "GPT-2 with every bias trained", lambda: loop(pulled()), base="gpt2", extras=["bias"])
case(MERGED, "factors on the embedding and the head", lambda: loop(pulled()), targets=["embed_tokens", "lm_head"])
case(MERGED, "load_adapter on the pulled base", lambda: with_load_adapter("work/base"))
case(MERGED, "orthogonal initialisation", lambda: loop(fresh(init_lora_weights="orthogonal")), **AT_RANK_0)
case(
    MERGED,
    "orthogonal initialisation in bf16",
    lambda: loop(fresh(init_lora_weights="orthogonal")),
    base="bf16",
    **ROUND_1,
)
case(MERGED, "components reordered and rescaled", rescaled)
case(
    MERGED,
    "a copy is trained, and a copy of that saved",
    lambda: copy.deepcopy(loop(copy.deepcopy(pulled()), out=None)).save_pretrained("trained"),
)
case(MERGED, "saved without save_pretrained", saved_by_hand)

# Several processes

case(MERGED, "Trainer in 2 processes", lambda: training.under_a_trainer(pulled()), 2)
case(MERGED, "kept Trainer, 2 processes, bf16_full_eval", lambda: training.under_a_kept_trainer(pulled()), 2)
case(MERGED, "DDP", lambda: wrapped("ddp", pulled()), 2)
case(MERGED, "fsdp2 with extras", lambda: wrapped("fsdp2", pulled()), 2, extras=["model.norm"])
case(
    MERGED,
    "fsdp2 that cuts an expert's rows",
    lambda: wrapped("fsdp2", pulled()),
    2,
    rank=3,
    base="moe",
    targets=["experts"],
)


def altered(way):
    """In one process alone, which does not save the adapter."""
    layer = (model := pulled()).get_base_model().model.layers[0]
    if os.environ["RANK"] == "1" and way == "hook":
        layer.register_forward_hook(lambda _, __, output: output + 1)
    elif os.environ["RANK"] == "1" and way == "factor's hook":
        layer.self_attn.v_proj.lora_A["default"].register_forward_hook(lambda _, __, output: output + 1)
    elif os.environ["RANK"] == "1":
        real = type(layer).forward
        type(layer).forward = lambda *arguments, **options: real(*arguments, **options) + 1
    return model


def allowing(pattern, script):
    os.environ["EXACTMERGE_OWN_CODE"] = pattern
    script()


def altered_and(title, train, needs=None):
    for way in ("hook", "factor's hook", "patch"):
        script = partial(train, partial(altered, way))
        case(NOT_ALLOWED, f"{title}, {way}", script, 2, needs)
        case(MERGED, f"{title}, allowed {way}", partial(allowing, "*:altered.*", script), 2, needs)


altered_and("DDP", lambda load: wrapped("ddp", load()))


def sharded(kind):
    altered_and(kind, lambda load: wrapped(kind, load()))
    case(OTHER_BASE, f"{kind}, earlier base", lambda: wrapped(kind, pulled(path="stale")), 2)
    case(OTHER_FACTORS, f"{kind}, first shard", lambda: wrapped(kind, training.with_only_the_first_shard()), 2)
    case(MERGED, f"{kind} at rank 0", lambda: wrapped(kind, fresh()), 2, **AT_RANK_0)

    @case(MERGED, f"{kind}, and resumed")
    def _(trial):
        trial.begin()
        trial.train(lambda: wrapped(kind, pulled()), 2)
        trial.train(lambda: wrapped(kind, pulled(adapter="trained")), 2)


for each in ("fsdp1", "fsdp1 as a Trainer wraps it", "fsdp2"):
    sharded(each)


@case("unverified: .*not on in every process", "fsdp2, first shard, with the verifier in that process alone")
def _(trial):
    trial.begin()
    trial.train(lambda: wrapped("fsdp2", training.with_only_the_first_shard()), 2, verified=[0])


def under_zero(stage, load=pulled, steps=2, resume=None):
    sharding = {"stage": stage, "stage3_gather_16bit_weights_on_model_save": True}
    config = {"train_micro_batch_size_per_gpu": "auto", "zero_optimization": sharding}
    options = QUIET | {"use_cpu": False, "ddp_backend": "gloo", "save_steps": 1}
    torch.distributed.init_process_group("gloo")
    arguments = transformers.TrainingArguments("out", max_steps=steps, deepspeed=config, **options)
    trainer = transformers.Trainer(load(), arguments, train_dataset=training.RECORDS)  # It is sharded as it loads.
    trainer.train(resume_from_checkpoint=resume)
    assert trainer.model_wrapped.zero_optimization_stage() == stage
    trainer.save_model("trained")


def zero(stage):
    altered_and(f"ZeRO-{stage}", partial(under_zero, stage), "deepspeed")
    case(OTHER_BASE, f"ZeRO-{stage}, earlier base", lambda: under_zero(stage, lambda: pulled(stale())), 2, "deepspeed")
    case(MERGED, f"ZeRO-{stage} at rank 0", lambda: under_zero(stage, fresh), 2, "deepspeed", **AT_RANK_0)

    @case(MERGED, f"ZeRO-{stage}, and resumed", needs="deepspeed")
    def _(trial):
        trial.begin()
        trial.train(lambda: under_zero(stage), 2)
        trial.train(lambda: under_zero(stage, steps=4, resume=True), 2)


def engine_of(model, stage):
    torch.distributed.init_process_group("gloo")
    config = {"train_micro_batch_size_per_gpu": 1, "zero_optimization": {"stage": stage}, "bf16": {"enabled": True}}
    optimizer = torch.optim.AdamW(trainable(model), 1e-4)
    return importlib.import_module("deepspeed").initialize(model=model, optimizer=optimizer, config=config)[0]


def zero_step(engine):
    engine.backward(engine(input_ids=TOKENS, labels=TOKENS).loss)
    engine.step()


def set_after_the_engine(stage):
    engine = engine_of(model := redrawn(), stage)
    with importlib.import_module("deepspeed").zero.GatheredParameters(trainable(model), modifier_rank=0):
        for name, values in load_file("work/adapter/adapter_model.safetensors").items():
            model.get_parameter(name.replace(".weight", ".default.weight")).data.copy_(values)
    zero_step(engine)


def with_the_embedding(stage):
    (model := pulled()).get_input_embeddings().requires_grad_()
    zero_step(engine_of(model, stage))


for stage in (2, 3):
    zero(stage)
    case(STALE, f"ZeRO-{stage}, set after the engine was made", partial(set_after_the_engine, stage), 2, "deepspeed")
    case(
        "stopped: .*is set to train", f"ZeRO-{stage}, embedding too", partial(with_the_embedding, stage), 2, "deepspeed"
    )

# Other optimizers that step copies


class WithCopies(torch.optim.Optimizer):
    def __init__(self, model):
        super().__init__(trainable(model), {})
        self.copies = [each.detach().float().clone() for each in trainable(model)]

    @torch.no_grad()
    def step(self):
        for each, own in zip(self.param_groups[0]["params"], self.copies, strict=True):
            each.copy_(own.sub_(1e-3 * each.grad.sign()))


def with_copies(model, then=lambda model: model):
    optimizers = [WithCopies(model)]
    loop(then(model), optimizers=optimizers)


case(MERGED, "an optimizer steps wide copies of the pulled adapter", lambda: with_copies(pulled().bfloat16()))
case(
    STALE,
    "an optimizer steps copies from before the pulled adapter was set",
    lambda: with_copies(redrawn(), lambda model: resumed(model, "work/adapter")),
)


@program(STALE, "a Learner's loop keeps an optimizer that steps copies")
def _(trial):
    optimizers = None
    for round in Learner(trial.site(), rank=8).rounds(2):
        loop(round.model, optimizers=(optimizers := optimizers or [WithCopies(round.model)]), out=None)
        round.push(1)
        trial.admin("close_round", wait=True)
    return MERGED


# Right runs that the verifier cannot follow. None is stopped.


def by_hand():
    (model := pulled())(input_ids=TOKENS, labels=TOKENS).loss.backward()
    for each in trainable(model):
        each.data -= 0.01 * each.grad
    model.save_pretrained("trained")


def master_weights():
    (model := pulled())(input_ids=TOKENS, labels=TOKENS).loss.backward()
    masters = [each.detach().clone().requires_grad_() for each in trainable(model)]
    for master, each in zip(masters, trainable(model), strict=True):
        master.grad = each.grad
    torch.optim.AdamW(masters, 1e-3).step()
    for master, each in zip(masters, trainable(model), strict=True):
        each.data.copy_(master)
    model.save_pretrained("trained")


def average(model):
    before = [each.detach().clone() for each in trainable(model)]
    for earlier, each in zip(before, trainable(loop(model)), strict=True):
        each.data = (each.data + earlier) / 2


UNSEEN = "unverified: the verifier did not see"
case(UNSEEN, "steps written by hand", by_hand)
case(UNSEEN, "optimizer on master copies of the script's own", master_weights)
case(DISTURBED, "weights averaged after training", lambda: at_the_end(average))
case(
    "unverified: .*quantized format",
    "a base that transformers has dequantized",
    lambda: loop(pulled(base(bits=4).dequantize())),
)


@case(UNSEEN, "this round's checkpoint from a run without the verifier, resumed")
def _(trial):
    trial.begin()
    trial.train(lambda: fit(pulled()), verified=())
    trial.train(lambda: fit(pulled(), 8, True))


@case(LOSSY, "GGUF copy of the pulled base (emulated), and resumed")
def _(trial):
    trial.begin()
    trial.train(lambda: fit(pulled(as_q8_0(base()))))
    trial.train(lambda: fit(pulled(as_q8_0(base())), 8, True))


# Work that missed its round


def carried(title, late, then, expected=MERGED, onto=None, **begin):
    @case(expected, f"carried: {title}")
    def _(trial):
        trial.begin(**begin)
        trial.train(late)
        trial.miss_round()
        trial.pull(begin.get("rank", 8) if onto is None else onto, carry="trained")
        trial.train(then)


@case(MERGED, "carried: rank 0, under fsdp2")
def _(trial):
    trial.begin(**AT_RANK_0)
    trial.train(lambda: loop(fresh()))
    trial.miss_round()
    trial.pull(0, carry="trained")
    trial.train(lambda: wrapped("fsdp2", pulled()), 2)


def as_it_is():
    shutil.copytree("work/adapter", "trained", dirs_exist_ok=True)


def go_on(**options):
    return lambda: loop(pulled(**options))


carried("plain loop", go_on(), go_on())
carried("Trainer, at another rank", lambda: fit(pulled()), lambda: fit(pulled(), out="next"), onto=4)
carried("extras", go_on(), go_on(), extras=["model.norm"])
carried("extras, in bf16", go_on(), lambda: loop(pulled().bfloat16()), extras=["model.norm"])
carried("GPT-2 with every bias trained", go_on(), go_on(), base="gpt2", extras=["bias"])
carried("factors on the embedding and the head", go_on(), go_on(), targets=["embed_tokens", "lm_head"])
carried(
    "pushed as it is, with extras of bf16",
    lambda: loop(widened(pulled())),
    as_it_is,
    base="bf16",
    extras=["model.norm"],
)
carried("rank 0", lambda: loop(fresh()), go_on(), **AT_RANK_0)
carried("rank 0, pushed as it is", lambda: loop(fresh()), as_it_is, **AT_RANK_0)
carried("from rank 0 to rank 8", lambda: loop(fresh()), go_on(), onto=8, **AT_RANK_0)
carried("other factors are drawn", go_on(), lambda: loop(redrawn()), OTHER_FACTORS)
carried("on an earlier base", go_on(), go_on(path="stale"), OTHER_BASE)
carried("the late adapter is resumed instead", go_on(), go_on(adapter="trained"), "stopped: .*trained from version 1")


def carried_extra(title, load, train, processes=1, base="bf16"):
    """The version must gain the late steps and the new ones, once each, and the proof must keep the work's age."""

    def noting(name, load, train):
        def script():
            norm = (model := load()).base_model.model.model.norm.modules_to_save["default"].weight
            if os.environ.get("RANK", "0") == "0":
                torch.save(norm.detach().double(), name)
            train(model)

        return script

    def learnt(name):
        saved = load_file("trained/adapter_model.safetensors")["base_model.model.model.norm.weight"]
        return saved.double() - torch.load(name)

    @case(MERGED, f"carried: {title}")
    def _(trial):
        trial.begin(first=None, base=base, extras=["model.norm"])
        trial.train(noting("late.pt", lambda: widened(pulled()), lambda model: loop(model, 2, 5e-5)))
        late = learnt("late.pt")
        trial.miss_round()
        trial.admin("export", "before", dtype="float64")
        trial.pull(8, carry="trained")
        trial.train(noting("own.pt", load, train), processes)
        if (outcome := trial.push()) == MERGED:
            trial.admin("export", "merged", dtype="float64")
            start, end = (load_file(f"{each}/model.safetensors")["model.norm.weight"] for each in ("before", "merged"))
            assert (end - start - learnt("own.pt") - late).norm() < 0.02 * late.norm()
            assert json.loads(Path("trained", PROOF_FILE).read_text()).get("since") == 0
        return outcome


def resuming(model):
    fit(model, 2, save_steps=2)
    fit(pulled().float(), 4, "out/checkpoint-2")


carried_extra("extras, through a Trainer's checkpoint", lambda: pulled().float(), resuming)
carried_extra("extras, through both halves", lambda: pulled(dtype=torch.float16).bfloat16().float(), loop)
for kind in ("fsdp1", "fsdp2"):
    carried_extra(f"extras, under {kind}", lambda: pulled().float(), partial(wrapped, kind), 2)
carried_extra("extras of float32, under fsdp2", pulled, partial(wrapped, "fsdp2"), 2, "llama")


def after_a_checkpoint(title, expected, then):
    @case(expected, f"carried after a pushed checkpoint: {title}")
    def _(trial):
        trial.begin(extras=["model.norm"])
        trial.train(lambda: fit(pulled(), 4, save_steps=1))
        forked(lambda: trial.site().push("out/checkpoint-2", 1))
        trial.train(then)
        trial.admin("close_round", wait=True)
        trial.pull(8, carry="trained")
        shutil.rmtree("trained")
        as_it_is()


after_a_checkpoint("the later steps", MERGED, lambda: shutil.rmtree("out"))
after_a_checkpoint("a run that resumed it", MERGED, lambda: loop(pulled(adapter="out/checkpoint-2"), rate=1e-4))
after_a_checkpoint("not a branch from before it", UNSEEN, lambda: loop(pulled(adapter="out/checkpoint-1")))
after_a_checkpoint(
    "not a rounding of the extras",
    UNSEEN,
    lambda: loop(loop(pulled(adapter="out/checkpoint-2"), out=None).bfloat16().float()),
)


@case("verified: .* --own-code tests.verify.cases:watch,", "own code in late work that is carried")
def _(trial):
    def hooked():
        (model := pulled()).get_base_model().model.norm.register_forward_hook(watch)
        loop(model)

    trial.begin()
    trial.train(hooked)
    trial.miss_round()
    trial.pull(8, carry="trained")
    trial.train(lambda: loop(pulled()))


def watch(*_):
    pass
