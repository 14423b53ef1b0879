"""A record reaches the model as its chat template writes it, once, and the merged model stops where a turn ends."""

import json

import pytest
import transformers
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors

from exactmerge import Refused
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.formats.layout import Chunk
from exactmerge.train.data.frames import frame_of
from exactmerge.train.data.records import record_of
from exactmerge.train.data.tokens import IGNORED, question_of, tokenize
from exactmerge.train.model.loading import load_tokenizer
from tests.train.federation import Federation, as_the_card_says

MARKERS = ["<bos>", "<eos>", "<turn>", "<done>"]
ASK = "{% if add_generation_prompt %}<turn>assistant\n{% endif %}"
TURNS = "{% for m in messages %}<turn>{{ m.role }}\n{{ m.content }}CALLS<done>\n{% endfor %}" + ASK
PLAIN = "{{ bos_token }}" + TURNS.replace("CALLS", "")
OWN_SYSTEM = "{% if messages[0].role != 'system' %}<turn>system\nBe brief.<done>\n{% endif %}" + TURNS
BARE_SYSTEM = PLAIN.replace("<turn>{{ m.role }}\n", "{{ '' if m.role == 'system' else '<turn>' + m.role + '\n' }}")
SYSTEM, USER, ANSWER = ({"role": role, "content": f"Of the {role}."} for role in ("system", "user", "assistant"))


def tokenizer_with(template, around="<bos> $A"):
    pieces = [*MARKERS, *sorted(pre_tokenizers.ByteLevel.alphabet())]
    core = Tokenizer(models.BPE({piece: number for number, piece in enumerate(pieces)}, []))
    core.pre_tokenizer, core.decoder = pre_tokenizers.ByteLevel(add_prefix_space=False), decoders.ByteLevel()
    core.add_special_tokens(MARKERS)
    core.post_processor = processors.TemplateProcessing(single=around, special_tokens=[("<bos>", 0), ("<eos>", 1)])
    ends = {"bos_token": "<bos>", "eos_token": "<eos>"}
    return transformers.PreTrainedTokenizerFast(tokenizer_object=core, chat_template=template, **ends)


def read(record):
    return record_of(json.loads(json.dumps(record)), None, (), "line 1")


def learnt(record, tokenizer, completions_only=False):
    (piece,) = tokenize([read(record)], tokenizer, 9999, completions_only)
    return tokenizer.decode([label for label in piece.labels if label != IGNORED])


@pytest.mark.parametrize("around", ["$A", "<bos> $A", "<bos> $A <eos>"])
def test_a_text_has_one_start_and_one_end(around):
    assert learnt("<bos>Rest.<eos>", tokenizer_with(None, around)) == "<bos>Rest.<eos>"
    assert learnt("Rest.", tokenizer_with(None, around)) == "<bos>" * (around != "$A") + "Rest.<eos>"


@pytest.mark.parametrize("template", [PLAIN, OWN_SYSTEM.replace("CALLS", ""), BARE_SYSTEM])
@pytest.mark.parametrize("asked", [[USER], [SYSTEM, USER], [USER, ANSWER, USER], [SYSTEM, USER, ANSWER, USER]])
@pytest.mark.parametrize("ending", ["", "<done>\n"])
def test_a_formatted_prompt_is_not_formatted_again(template, asked, ending):
    tokenizer = tokenizer_with(template)
    prompt = tokenizer.apply_chat_template(asked, tokenize=False, add_generation_prompt=True)
    record = {"prompt": prompt, "completion": ANSWER["content"] + ending}
    assert learnt(record, tokenizer) == tokenizer.apply_chat_template([*asked, ANSWER], tokenize=False)
    assert learnt(record, tokenizer, completions_only=True) == ANSWER["content"] + "<done>"
    question = question_of(read(record), tokenizer)
    assert (tokenizer.decode(question.tokens), question.answer) == (prompt, ANSWER["content"])


DATED = PLAIN.replace("}}{% for", "}}<turn>system\nToday is {{ strftime_now('%d %b %Y') }}<done>\n{% for", 1)
# As in many that reason, an answer follows an empty block, and a prompt opens or closes that block.
REASONING = (
    "{% for m in messages %}<turn>{{ m.role }}{{ '<think></think>' * (m.role == 'assistant') }}{{ m.content }}"
    "{{ '<done>' * (m.role == 'assistant') }}{% endfor %}{% if add_generation_prompt %}<turn>assistant<think>"
    "{{ '</think>' * (enable_thinking is false) }}{% endif %}"
)
CHANNELS = PLAIN.replace("{{ m.content }}", "{{ '<final>' * (m.role == 'assistant') }}{{ m.content }}")


@pytest.mark.parametrize(
    ("template", "variables"),
    [
        (DATED, {"chat_template": DATED.replace("%d %b %Y", "03 Feb 2025")}),
        (REASONING, {"enable_thinking": False}),
        (REASONING, {}),
        (CHANNELS, {}),
        (PLAIN, {}),
    ],
    ids=["another day", "no reasoning", "reasoning", "channels", "plain"],
)
@pytest.mark.parametrize("asks", [True, False])
def test_a_formatted_conversation_that_was_cut_in_two_is_learnt_as_it_was(template, variables, asks):
    tokenizer = tokenizer_with(template)
    whole = tokenizer.apply_chat_template([USER, ANSWER], tokenize=False, **variables)
    prompt = tokenizer.apply_chat_template([USER], tokenize=False, add_generation_prompt=asks, **variables)
    record = {"prompt": prompt, "completion": whole.removeprefix(prompt)}
    assert learnt(record, tokenizer) == whole
    question = question_of(read(record), tokenizer)
    assert tokenizer.decode(question.tokens).startswith(prompt) and question.answer == ANSWER["content"]
    assert whole.startswith(tokenizer.decode(question.tokens) + frame_of(read(record), tokenizer).lead)


@pytest.mark.parametrize("template", [PLAIN, PLAIN.replace("<done>", "<done><eos>")])
@pytest.mark.parametrize("ending", ["<eos>", "<done>", "<done>\n<eos>"])
def test_an_answer_may_end_with_either_end_token(template, ending):
    tokenizer = tokenizer_with(template)
    record = {"prompt": USER["content"], "completion": ANSWER["content"] + ending}
    assert learnt(record, tokenizer) == tokenizer.apply_chat_template([USER, ANSWER], tokenize=False)


def test_a_prompt_that_is_formatted_in_another_way_is_refused():
    with pytest.raises(Refused, match=r"line 1.*markers"):
        learnt({"prompt": "<turn>human: Dose?<turn>bot:", "completion": "5 mg"}, tokenizer_with(PLAIN))


@pytest.mark.parametrize("prompt", ["<5 mg?", "[1] Dose?", "What does <turn> mean?"])
def test_other_prompts_stay_as_they_are(prompt):
    assert f"user\n{prompt}<done>" in learnt({"prompt": prompt, "completion": "5 mg"}, tokenizer_with(PLAIN))


def calling(arguments, **more):
    call = {"function": {"name": "dose", "arguments": arguments}}
    return {"messages": [USER, {"role": "assistant", "tool_calls": [call]}], **more}


def writing(expression):
    call = (
        "{% for c in m.tool_calls %}{% set given = c.function.arguments %}{{ c.function.name }} {{ WHAT }}{% endfor %}"
    )
    return tokenizer_with("{{ tools | tojson }}" + TURNS.replace("CALLS", call.replace("WHAT", expression)))


@pytest.mark.parametrize("expression", ["given | tojson", "given", "'' + given", "'' ~ given", "given.strip()"])
@pytest.mark.parametrize("as_text", [False, True])
def test_arguments_are_learnt_as_json_whichever_form_the_template_needs(expression, as_text):
    text = '{"drug": "éther", "daily": true}'
    record = calling(text if as_text else json.loads(text))
    assert learnt(record, writing(expression), completions_only=True) == f"dose {text}<done>"


def test_arguments_that_are_text_keep_their_spelling_and_their_nulls():
    text = '{"drug":"ether","mg":4.50,"route":null}'
    assert text in learnt(calling(text), writing("'' + given"))
    assert '"route": null' in learnt(calling(text), writing("given | tojson"))


def test_padding_is_left_out_and_nulls_that_mean_something_stay():
    route = {"type": ["string", "null"], "default": None, "enum": ["oral", None]}
    others = {"route": route, "times": {"items": {"properties": {"hour": {"type": "integer"}}}}}
    schema = {"properties": {"drug": {"type": "string"}, **others}, "required": ["drug", "route"]}
    padded = schema | {"properties": {"drug": {"type": "string", "default": None}, **others, "ward": None}}
    tools, padded_tools = ([{"function": {"name": "dose", "parameters": each}}] for each in (schema, padded))
    arguments = {"drug": "ether", "route": None, "times": [{"hour": 8}]}
    record = calling(arguments | {"ward": None, "times": [{"hour": 8, "bed": None}]}, tools=padded_tools)
    text = learnt(record, writing("given | tojson"))
    assert text.startswith(json.dumps(tools)) and f"dose {json.dumps(arguments)}<done>" in text


def test_a_null_that_is_meant_stays_though_no_schema_requires_it():
    assert '"allergy": null' in learnt(calling({"allergy": None}), writing("given | tojson"))


def base_in(folder, template=PLAIN, stops=1):
    (tokenizer := tokenizer_with(template)).save_pretrained(folder)
    sizes = {"hidden_size": 96, "intermediate_size": 96, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = transformers.LlamaConfig(vocab_size=len(tokenizer), bos_token_id=0, eos_token_id=stops, **sizes)
    transformers.LlamaForCausalLM(config).save_pretrained(folder)
    return folder


@pytest.mark.parametrize(
    ("template", "own", "expected"),
    [
        (PLAIN, 1, [1, 3]),
        (PLAIN, [1, 3], [1, 3]),
        (PLAIN.replace("<done>", "<done><eos>"), 1, 1),
        (PLAIN.replace("<done>\n", ""), 1, [1, 2]),
        (None, 1, 1),
        (None, 2, [2, 1]),
    ],
)
def test_a_model_stops_where_its_records_end(tmp_path, template, own, expected):
    checkpoint = Checkpoint(base_in(tmp_path, template, own))
    (file,) = (file for file in checkpoint.layout(None).files if file.name == "generation_config.json")
    assert json.loads(checkpoint.read(Chunk("file", file.name, 0, file.size)))["eos_token_id"] == expected


@pytest.mark.parametrize("has_file", [True, False])
def test_a_learner_and_each_export_of_a_base_model_stop_at_the_end_of_a_turn(cluster, tmp_path, has_file):
    base = base_in(tmp_path / "base")
    if not has_file:
        (base / "generation_config.json").unlink()
    federation = Federation(cluster, tmp_path, base)
    federation.admin.export(federation.model, tmp_path / "whole")
    federation.admin.export(federation.model, tmp_path / "lora", lora=2)
    whole = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "whole")
    for model in (whole, as_the_card_says(tmp_path / "lora", base), federation.learner("site", rank=2).model):
        assert (model.generation_config.bos_token_id, model.generation_config.eos_token_id) == (0, [1, 3])


@pytest.mark.parametrize("has_file", [True, False])
def test_so_does_the_export_of_a_model_that_an_earlier_release_created(cluster, tmp_path, monkeypatch, has_file):
    base = base_in(tmp_path / "base")
    if not has_file:
        (base / "generation_config.json").unlink()
    with monkeypatch.context() as earlier:
        earlier.setattr("exactmerge.checkpoints.text.stops.settle_stops", lambda *_: ({}, []))
        federation = Federation(cluster, tmp_path, base)
    for name, options in {"whole": {}, "lora": {"lora": 2}, "both": {"adapter": True}}.items():
        for _ in ("once", "in its own place"):
            federation.admin.export(federation.model, tmp_path / name, **options)
    for folder in (tmp_path / "whole", tmp_path / "both/base"):
        assert transformers.GenerationConfig.from_pretrained(folder).eos_token_id == [1, 3]
    assert as_the_card_says(tmp_path / "lora", base).generation_config.eos_token_id == [1, 3]


def test_a_sentencepiece_model_that_is_cut_short_makes_no_model(tmp_path):
    words = [b"dose", b"x" * 200]  # The second needs two bytes for its length.
    pieces, settings = b"\n\x06\n\x04%b\n\xcb\x01\n\xc8\x01%b" % tuple(words), b"\x12\x02\x18\x02"
    (path := base_in(tmp_path) / "tokenizer.model").write_bytes(pieces + settings)
    Checkpoint(tmp_path)
    for size in (0, 1, 5, 8, 10, len(pieces), len(pieces) + 3):
        path.write_bytes((pieces + settings)[:size])
        with pytest.raises(Refused, match=r"tokenizer\.model is cut short"):
            Checkpoint(tmp_path)


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("tokenizer.json", "version https://git-lfs.github.com/spec/v1\n", "pointer"),
        ("tokenizer.model", "version https://git-lfs.github.com/spec/v1\n", "pointer"),
        ("tokenizer.json", '{"version": "1.0", "model": {"vo', "cut short"),
        ("vocab.json", "", "cut short"),
    ],
)
def test_a_tokenizer_that_was_not_fetched_whole_makes_no_model(tmp_path, name, content, cause):
    (base_in(tmp_path) / name).write_text(content)
    with pytest.raises(Refused, match=f"{name}.*{cause}"):
        Checkpoint(tmp_path)


def test_a_site_is_told_of_a_tokenizer_that_does_not_load(tmp_path):
    (base_in(tmp_path) / "tokenizer.json").write_text("{}")
    with pytest.raises(Refused, match="tokenizer does not load"):
        load_tokenizer(tmp_path)
