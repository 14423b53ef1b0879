"""A site's tokenizer is held to one rule, whether it is saved beside an adapter or is in a Learner's memory."""

import contextlib
import json
import shutil

import pytest
import torch
import transformers
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers

from exactmerge import Refused
from exactmerge.checkpoints.text.tokenizer import check_tokenizer
from exactmerge.train.model.frozen import Setup
from tests.train.federation import TOKENS

pytestmark = pytest.mark.filterwarnings("ignore")
TEMPLATE = "{% for m in messages %}<{{ m['role'] }}>\n{{ m['content'] }}</s>{% endfor %}"
WORDS = {word: number for number, word in enumerate(["<s>", "</s>", "<eot>", "<unk>", *"abcA \n", "ab", "bc", "abc"])}
MERGES = [("a", "b"), ("b", "c"), ("ab", "c")]


@pytest.fixture
def base(tmp_path):
    core = Tokenizer(models.BPE(WORDS, MERGES, unk_token="<unk>"))
    ends = {"bos_token": "<s>", "eos_token": "</s>"}
    own = transformers.PreTrainedTokenizerFast(tokenizer_object=core, chat_template=TEMPLATE, **ends)
    own.save_pretrained(tmp_path / "base")
    return tmp_path / "base"


def setting(path, value):
    def change(tokenizer):
        owner, _, name = path.rpartition(".")
        setattr(getattr(tokenizer, owner) if owner else tokenizer, name, value)

    return change


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (setting("eos_token", "<eot>"), "eos_token is '<eot>'"),
        (setting("bos_token", "<eot>"), "bos_token is '<eot>'"),
        (setting("chat_template", TEMPLATE.replace("\n", "\n\n")), "chat template"),
        (setting("chat_template", TEMPLATE.replace("\n", " ")), "chat template"),
        (setting("chat_template", {"default": TEMPLATE, "tool_use": "{{ tools }}"}), "chat template"),
        (setting("backend_tokenizer.normalizer", normalizers.Lowercase()), "splits"),
        (setting("backend_tokenizer.model", models.BPE(WORDS, MERGES[::-1][1:], unk_token="<unk>")), "splits 'abc'"),
        (lambda tokenizer: tokenizer.add_tokens(["bc"]), "splits"),
        (setting("chat_template", TEMPLATE.replace("%}<", "-%}\n  <").replace("{{ ", "{{") + "{# end #}\n"), None),
        (setting("backend_tokenizer.normalizer", normalizers.Sequence([])), None),
        (setting("add_eos_token", True), None),
        (setting("padding_side", "left"), None),
        (lambda tokenizer: tokenizer.add_special_tokens({"pad_token": "<pad>"}), None),
        (lambda tokenizer: tokenizer("abc", truncation=True, max_length=2), None),
    ],
)
def test_a_change_is_refused_in_a_folder_and_in_memory_or_in_neither(base, tmp_path, change, cause):
    tokenizer, setup = transformers.AutoTokenizer.from_pretrained(base), Setup(torch.nn.Module(), base)
    setup.watch(tokenizer)
    change(tokenizer)
    tokenizer.save_pretrained(tmp_path / "saved")
    for check in (
        lambda: check_tokenizer(tmp_path / "saved", base),
        setup.check,
        lambda: Setup(torch.nn.Module(), base).check_other(tokenizer),
    ):
        with pytest.raises(Refused, match=cause) if cause else contextlib.nullcontext():
            check()


def test_merges_in_an_older_spelling_are_the_same(base, tmp_path):
    saved = shutil.copytree(base, tmp_path / "saved")
    main = json.loads((saved / "tokenizer.json").read_text())
    main["model"]["merges"] = [" ".join(pair) for pair in MERGES]
    (saved / "tokenizer.json").write_text(json.dumps(main))
    check_tokenizer(saved, base)


def test_a_vocabulary_that_only_transformers_can_read_is_compared(tmp_path):
    base, saved = tmp_path / "base", tmp_path / "saved"
    (tokenizer := transformers.ByT5Tokenizer()).save_pretrained(base)
    tokenizer.save_pretrained(saved)
    check_tokenizer(saved, base)
    tokenizer.add_tokens(["hypertensive"])
    tokenizer.save_pretrained(saved)
    with pytest.raises(Refused, match="'hypertensive', a new one"):
        check_tokenizer(saved, base)


def test_another_sentencepiece_model_is_refused(base, tmp_path):
    (base / "tokenizer.model").write_bytes(b"one")
    saved = shutil.copytree(base, tmp_path / "saved")
    check_tokenizer(saved, base)
    (saved / "tokenizer.model").write_bytes(b"two")
    with pytest.raises(Refused, match=r"another tokenizer\.model"):
        check_tokenizer(saved, base)


def test_a_trainer_with_another_end_token_is_refused_before_its_first_step(federation, tmp_path, tiny_model):
    learner = federation.learner("site")
    round, data = next(learner.rounds()), [{"input_ids": TOKENS[0], "labels": TOKENS[0]}]
    for tokenizer in (transformers.AutoTokenizer.from_pretrained(tiny_model()), learner.tokenizer):
        tokenizer.eos_token = "<unk>"
        arguments = transformers.TrainingArguments(tmp_path / "out", use_cpu=True)
        trainer = transformers.Trainer(
            round.model, arguments, train_dataset=data, processing_class=tokenizer, callbacks=[round.callback()]
        )
        with pytest.raises(Refused, match="eos_token is '<unk>'"):
            trainer.train()
        assert trainer.state.global_step == 0


@pytest.mark.parametrize("published", [False, True])
def test_a_site_may_add_a_space_before_its_texts_but_not_drop_the_models(tmp_path, published):
    pieces = ["<s>", "<pad>", "</s>", "<unk>", "<mask>", *sorted(pre_tokenizers.ByteLevel.alphabet())]
    vocabulary = {piece: number for number, piece in enumerate(pieces)}
    for name, spaced in (("base", published), ("saved", not published)):
        tokenizer = transformers.RobertaTokenizer(vocab=vocabulary, merges=[], add_prefix_space=spaced)
        tokenizer.save_pretrained(tmp_path / name)
    for check in (
        lambda: check_tokenizer(tmp_path / "saved", tmp_path / "base"),
        lambda: Setup(torch.nn.Module(), tmp_path / "base").check_other(tokenizer),
    ):
        with pytest.raises(Refused, match="splits") if published else contextlib.nullcontext():
            check()
