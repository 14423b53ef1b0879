import copy
import gzip
import json

import pytest
from transformers import AutoTokenizer, BertConfig, BertForMaskedLM

from exactmerge import Admin, Refused
from exactmerge.cli.main import run
from exactmerge.train import Round
from exactmerge.train.command.steps import tokenize
from exactmerge.train.data.records import Conversation, read_records
from tests.train.common.records import CHAT, read
from tests.train.federation import Federation, take_version, train

NOTES = ["Fièvre à 39 °C", "a line\u2028separator"]
LINES = [json.dumps({"id": 1, "text": note}, ensure_ascii=False) for note in NOTES]


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("notes.txt", "\n".join(NOTES)),
        ("notes.txt", "\ufeff" + "  \r\n\r\n".join(NOTES) + "\r\n"),
        ("notes.jsonl", "\r\n\r\n".join(f"\ufeff{line}" for line in LINES)),
        ("notes.jsonl.txt", "\n".join(LINES)),
        ("notes.JSONL", "\n".join(map(json.dumps, NOTES))),
        ("notes.json", json.dumps([{"Text": note} for note in NOTES], indent=2)),
        ("notes.jsonl", "".join(json.dumps({"text": note}, indent=2) for note in [*NOTES, None, " "])),
    ],
)
def test_files_as_people_save_them_give_the_same_records(tmp_path, name, content):
    assert read(tmp_path, name, content) == NOTES


@pytest.mark.parametrize(
    "record",
    [
        CHAT,
        {"messages": CHAT},
        {"messages": [CHAT[0], {"role": "assistant", "content": [{"type": "text", "text": "5 mg"}]}]},
        {"conversations": [{"from": "human", "value": "Dose?"}, {"from": "gpt", "value": "5 mg"}]},
        {"prompt": "Dose?", "completion": " 5 mg"},
        {"prompt": CHAT[:1], "completion": CHAT[1:]},
        {"instruction": "Dose?", "input": "", "output": "5 mg"},
    ],
)
def test_the_usual_forms_of_a_conversation_are_read(tmp_path, record):
    assert [each.messages for each in read(tmp_path, "chat.jsonl", json.dumps(record))] == [CHAT]


CALL = {"id": "7", "type": "function", "function": {"name": "scan", "arguments": '{"part": "KEEP"}'}}
RICH = [
    {"instruction": "I", "input": "KEEP", "response": "R"},
    {"instruction": "I", "context": "KEEP", "output": "R", "category": "qa"},
    {"context": "KEEP", "question": "Q", "answer": "A", "patient_id": "P7"},
    {"system": "KEEP", "prompt": "Q", "completion": "A"},
    {"system": "KEEP", "conversations": [{"from": "human", "value": "Q"}]},
    {"history": [["KEEP", "A"]], "query": "Q", "response": "A"},
    {"prompt": "KEEP", "completion": ""},
    {"instruction": "KEEP", "output": "A", "text": "Task: KEEP. Answer: A"},
    {"text": None, "messages": [{"role": "user", "content": "KEEP"}]},
    {"messages": [CHAT[0], {"role": "assistant", "content": None, "tool_calls": [CALL]}]},
    {"messages": [CHAT[0], {**CHAT[1], "reasoning_content": "KEEP"}]},
    {"messages": CHAT, "tools": json.dumps([{"name": "KEEP"}])},
]
WHOLE = (
    "{{ tools | tojson }}{% for m in messages %} {{ m.reasoning_content }} {{ m.content }} "
    "{% for call in m.tool_calls %}{{ call.function.name }} {{ call.function.arguments.part }}{% endfor %}{% endfor %}"
)


@pytest.mark.parametrize("template", [None, WHOLE])
def test_all_of_a_records_text_is_trained_on(tmp_path, tiny_model, template):
    tokenizer = AutoTokenizer.from_pretrained(tiny_model(), chat_template=template)
    tokenizer.add_tokens(["KEEP"])
    pieces = tokenize(read(tmp_path, "rich.jsonl", "\n".join(map(json.dumps, RICH))), tokenizer, 512)
    assert [piece.tokens.count(len(tokenizer) - 1) for piece in pieces] == [1] * len(RICH)


@pytest.mark.parametrize(
    ("record", "field"), [(3, "system"), (9, "tool_calls"), (10, "reasoning_content"), (11, "tools")]
)
def test_text_that_the_chat_template_drops_is_refused_by_field_and_line(tmp_path, tiny_model, record, field):
    template = "{% for m in messages if m.role != 'system' %}Age {{ m.content }} {% endfor %}"
    tokenizer = AutoTokenizer.from_pretrained(tiny_model(), chat_template=template)
    records = read(tmp_path, "rich.jsonl", "\n" + json.dumps(RICH[record]))
    with pytest.raises(Refused, match=f"line 2.*{field}"):
        tokenize(records, tokenizer, 512)
    assert tokenize(read_records(tmp_path / "rich.jsonl", ignore=[field]), tokenizer, 512)


@pytest.mark.parametrize(
    ("template", "expected"),
    [
        (None, "5 mg 6 mg <end>"),
        (
            "{% for m in messages %}Age {{ m.content }} <end> {% endfor %}{{ 'Age ' if add_generation_prompt }}",
            "5 mg <end> 6 mg <end>",
        ),
        (  # Like Qwen's, it writes the last answer differently from those before it.
            "{% for m in messages %}Age {{ '9 ' if loop.last and m.role == 'assistant' }}{{ m.content }}<end>"
            "{% endfor %}{{ 'Age ' if add_generation_prompt }}",
            "5 mg <end> 9 6 mg <end>",
        ),
    ],
)
def test_the_loss_can_cover_the_answers_only(tiny_model, template, expected):
    tokenizer = AutoTokenizer.from_pretrained(tiny_model(), chat_template=template)
    chat = Conversation([*CHAT, CHAT[0], {"role": "assistant", "content": "6 mg"}])
    labels = [label for piece in tokenize([chat], tokenizer, 4, completions_only=True) for label in piece.labels[1:]]
    assert [label for label in labels if label >= 0] == tokenizer(expected).input_ids


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.jsonl", '{"text": "x"}\n\n{"text": "secret', "line 3 is not valid JSON"),
        ("a.jsonl", '{"text": "secret\n{"text": "y"}', "line 1 is not valid JSON"),
        ("a.jsonl", '{"text": "x"}\n{"note": "secret"}', "line 2.*'note'.*--field"),
        ("a.jsonl", '{"text": {"secret": 1}}', "line 1: expected text"),
        ("a.jsonl", '{"text": "x", "title": "secret"}', "line 1.*'title'.*--ignore"),
        ("a.jsonl", '{"text": "x", "Text": "secret"}', "line 1.*--ignore"),
        ("a.jsonl", '{"prompt": "x", "response": "y", "reasoning": ["secret"]}', "line 1.*'reasoning'"),
        ("a.jsonl", '{"question": "secret", "answer": ["x"]}', "line 1.*field 'answer'.*no 'role'"),
        ("a.jsonl", json.dumps({"messages": str([{"role": "user", "content": "secret"}])}), "'messages'.*not JSON"),
        ("a.jsonl", '{"prompt": "x", "response": "secret", "train": false}', "line 1.*'train'.*--ignore"),
        ("a.jsonl", json.dumps({"messages": CHAT, "loss_mask": [0, 1]}), "line 1.*'loss_mask'.*--ignore"),
        ("a.jsonl", '{"messages": [{"role": "user", "content": [{"text": null}]}]}', "must be text"),
        ("a.jsonl", "[" * 100_000, "too deep"),
        ("a.txt", "secret é".encode("cp1252"), "UTF-8"),
        ("a.txt", "secret".encode("utf-16-le"), "UTF-8"),
        ("a.jsonl.gz", gzip.compress(b"secret"), "uncompressed"),
        ("a.csv", "id,text\n1,secret", "table"),
        ("a.txt", " \n\n", "no text"),
    ],
    ids=range(18),
)
def test_a_bad_file_is_refused_without_quoting_a_record(tmp_path, name, content, cause):
    with pytest.raises(Refused, match=cause) as refusal:
        read(tmp_path, name, content)
    assert "secret" not in str(refusal.value)


@pytest.mark.parametrize(
    "record",
    [
        {"messages": json.dumps(CHAT), "weight": 72.5},
        {"Messages": [{"Role": turn["role"].title(), "Content": turn["content"]} for turn in CHAT]},
    ],
)
def test_a_conversation_that_went_through_a_table_is_read(tmp_path, record):
    assert read(tmp_path, "a.jsonl", json.dumps(record))[0].messages == CHAT
    marked = {"messages": json.dumps([CHAT[0], CHAT[1] | {"train": "FALSE"}])}
    assert read(tmp_path, "a.jsonl", json.dumps(marked), "messages")[0].untrained == (1,)


@pytest.mark.parametrize("turns", [{"instruction": "Dose?", "output": "5 mg"}, {"messages": CHAT}])
def test_completions_only_does_not_train_on_the_prompt_within_a_text(tmp_path, tiny_model, turns):
    tokenizer = AutoTokenizer.from_pretrained(tiny_model())
    records = read(tmp_path, "a.jsonl", json.dumps(turns | {"text": "user: Dose? assistant: 5 mg"}))
    assert tokenize(records, tokenizer, 64) == tokenize(["user: Dose? assistant: 5 mg"], tokenizer, 64)
    with pytest.raises(Refused, match=r"line 1.*--ignore 'text'"):
        tokenize(copy.deepcopy(records), tokenizer, 64, True)
    assert read_records(tmp_path / "a.jsonl", ignore=["text"])[0].messages == CHAT


MARKED = [CHAT[0], CHAT[1] | {"weight": 0}]
PART = {"type": "text", "text": "5 mg"}


@pytest.mark.parametrize(
    ("record", "field", "cause"),
    [
        ({"messages": CHAT, "train": False}, "messages", "record's 'train'"),
        ({"messages": [CHAT[0], CHAT[1] | {"content": "no"}], "train": "no"}, None, "record's 'train'"),
        ({"messages": CHAT, "masked": 2}, None, "record's 'masked'"),
        ({"messages": MARKED, "text": "user Dose? assistant 5 mg"}, None, "field 'messages' is marked"),
        ({"messages": json.dumps(MARKED), "text": "Dose? 5 mg"}, "text", "field 'messages' is marked"),
        ({"messages": [CHAT[0], CHAT[1] | {"content": [PART | {"train": False}]}]}, None, "a part of a message"),
        ({"messages": [CHAT[0], CHAT[1] | {"tool_calls": [CALL | {"weight": 0}]}]}, None, "a part of a message"),
        ({"messages": [CHAT[0], CHAT[1] | {"content": [PART | {"thinking": "Why"}]}]}, None, "'thinking'"),
        ({"text": "Triage note: cough", "answer": "no"}, None, "field 'answer'"),
        ({"text": "Cough, no fever. Urgent?", "answer": "no"}, None, "field 'answer'"),
        ({"text": "Say yes or no.", "prompt": "Say yes or no.", "answer": "no"}, None, "field 'answer'"),
        ({"messages": CHAT, "answer": "Dose"}, None, "field 'answer'"),
        ({"text": "Give fluids", "diagnosis": "flu"}, None, "field 'diagnosis'"),
    ],
)
def test_a_mark_or_a_text_that_would_be_passed_over_is_refused(tmp_path, record, field, cause):
    with pytest.raises(Refused, match=f"line 1.*{cause}"):
        read(tmp_path, "a.jsonl", json.dumps(record), field)


@pytest.mark.parametrize(
    ("record", "field"),
    [
        ({"text": "Urgent? no.<|im_end|>", "answer": "no"}, None),
        ({"text": "Urgent? It is 42 days", "question": "Urgent?", "answer": "42"}, None),
        ({"text": "发烧吗没有", "question": "发烧吗", "answer": "没有"}, None),
        ({"messages": CHAT, "answer": "5", "train": True, "loss": 2.3}, None),
        ({"chosen": CHAT, "rejected": MARKED, "weight": "72 kg"}, "chosen"),
        ({"messages": [CHAT[0], MARKED[1] | {"content": [PART | {"train": False}]}]}, None),
    ],
)
def test_true_repeats_and_marks_that_bar_nothing_are_read(tmp_path, record, field):
    assert len(read(tmp_path, "a.jsonl", json.dumps(record), field)) == 1


@pytest.mark.parametrize("empty", [None, "", " ", []])
def test_a_tables_empty_columns_do_not_choose_the_form(tmp_path, empty):
    columns = dict.fromkeys(("text", "prompt", "completion", "messages"), empty)
    records = [columns | {"messages": CHAT}, columns | {"prompt": "Dose?", "completion": "5 mg"}, columns]
    assert [each.messages for each in read(tmp_path, "a.jsonl", json.dumps(records))] == [CHAT, CHAT]


OTHER_CALL = {"function": {"name": "scan", "arguments": {"part": "Dose"}}}


@pytest.mark.parametrize(
    "record",
    [
        {"messages": [CHAT[0], CHAT[1] | {"tool_calls": [CALL, OTHER_CALL]}]},
        {"messages": [CHAT[0], CHAT[1] | {"tool_calls": [{"function": {"name": "scan", "parameters": {"a": "b"}}}]}]},
        {"messages": [*CHAT, {"role": "tool", "content": "5 mg"}]},
        {"messages": CHAT, "tools": [{"name": "scan"}, {"name": "look"}]},
    ],
)
def test_a_template_that_writes_only_part_of_a_field_is_refused(tmp_path, tiny_model, record):
    first_only = "{{ (tools or [])[:1] }}{% for m in messages if m.role != 'tool' %} {{ m.content }} "
    first_only += "{% for c in (m.tool_calls or [])[:1] %}{{ c.function.name }} {{ c.function.arguments }}{% endfor %}"
    tokenizer = AutoTokenizer.from_pretrained(tiny_model(), chat_template=first_only + "{% endfor %}")
    with pytest.raises(Refused, match=r"line 1.*template drops"):
        tokenize(read(tmp_path, "a.jsonl", json.dumps(record)), tokenizer, 512)


@pytest.mark.parametrize("calls", [CALL, json.dumps([CALL])])
def test_calls_are_read_as_one_object_and_as_text(tmp_path, calls):
    records = [{"messages": [CHAT[1] | {"tool_calls": form}]} for form in (calls, [CALL])]
    given, usual = read(tmp_path, "a.jsonl", json.dumps(records))
    assert given.messages == usual.messages


def test_an_empty_answer_is_passed_over(tiny_model):
    template = "{% for m in messages %}{{ m.role }} {{ m.content }}<end>{% endfor %}"
    template += "{% if add_generation_prompt %}assistant {% endif %}"
    tokenizer = AutoTokenizer.from_pretrained(tiny_model(), chat_template=template)
    (piece,) = tokenize([Conversation([CHAT[0], CHAT[1] | {"content": ""}, *CHAT])], tokenizer, 64, True)
    assert [label for label in piece.labels if label >= 0] == tokenizer("5 mg<end>").input_ids


def test_a_long_record_loses_no_token(tiny_model):
    tokenizer = AutoTokenizer.from_pretrained(tiny_model())
    text = " ".join(map(str, range(2, 52)))
    pieces = [piece.tokens for piece in tokenize([text], tokenizer, 8)]
    assert max(map(len, pieces)) == 8
    assert [token for piece in pieces for token in piece[1:]] == [*tokenizer(text).input_ids[1:], 1]


def test_a_conversation_goes_through_the_models_chat_template(tiny_model):
    tokenizer = AutoTokenizer.from_pretrained(tiny_model())
    tokenizer.chat_template = "{% for turn in messages %}Age {{ turn.content }} {% endfor %}"
    assert tokenize([Conversation(CHAT)], tokenizer, 64)[0].tokens == tokenizer("Age Dose? Age 5 mg").input_ids


def test_the_command_trains_on_a_chosen_field(cluster, tiny_model, tmp_path, capsys):
    admin = Admin(cluster.url, cluster.admin_token)
    admin.create_model("notes", tiny_model("gpt2"), close_at=1)
    (tmp_path / "notes.jsonl").write_text(
        '{"note": "Triage: arrived by ambulance"}\n' * 9 + '{"note": "%s"}' % ("5 " * 99)
    )
    command = ["train", str(tmp_path / "notes.jsonl"), "--dir", str(tmp_path / "work"), "--rounds", "2", "--json"]
    command += ["--url", cluster.url, "--token", admin.add_site("notes", "clinic")]
    assert run(command) == 3
    capsys.readouterr()
    assert run([*command, "--field", "note"]) == 0
    lines = [json.loads(line) for line in capsys.readouterr().out.splitlines()]
    assert [(line["round"], line["examples"], line["accepted"]) for line in lines] == [(1, 10, True), (2, 10, True)]


def test_the_command_fails_if_no_round_counted(cluster, tiny_model, tmp_path, capsys, monkeypatch):
    federation = Federation(cluster, tmp_path, tiny_model())
    other, push = federation.learner("other"), Round.push

    def too_late(round, *arguments, **options):
        take_version(round)
        theirs = next(other.rounds())
        train(other, theirs)
        push(theirs, 5)
        federation.close()
        return push(round, *arguments, **options)

    monkeypatch.setattr(Round, "push", too_late)
    (tmp_path / "notes.txt").write_text("Triage: arrived by ambulance")
    command = ["train", str(tmp_path / "notes.txt"), "--dir", str(tmp_path / "work"), "--rounds", "2"]
    assert run([*command, "--url", cluster.url, "--token", federation.token("late")]) == 3
    assert "none of its 2 rounds" in capsys.readouterr().err


def test_the_command_refuses_a_model_that_sees_the_tokens_it_predicts(cluster, tmp_path, capsys):
    config = BertConfig(vocab_size=50, hidden_size=16, intermediate_size=16, num_hidden_layers=1, num_attention_heads=2)
    BertForMaskedLM(config).save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base")
    (tmp_path / "notes.txt").write_text("Triage: arrived by ambulance")
    command = ["train", str(tmp_path / "notes.txt"), "--dir", str(tmp_path / "work"), "--rounds", "1"]
    assert run([*command, "--url", cluster.url, "--token", federation.token("site")]) == 3
    assert "needs a Learner" in capsys.readouterr().err


@pytest.mark.parametrize("length", [2, 5, 9, 14, 30])
def test_no_cut_parts_a_prompt_from_its_answer(tiny_model, length):
    tokenizer = AutoTokenizer.from_pretrained(tiny_model())
    chat = Conversation([{"role": "user", "content": "Age " * 7}, {"role": "assistant", "content": "5 mg " * 2}] * 3)
    (whole,), tokens = tokenize([chat], tokenizer, 99, True), []
    for piece in tokenize([chat], tokenizer, length, True):
        last = max(at for at, label in enumerate(piece.labels) if label >= 0)  # What follows it has no effect.
        tokens += piece.tokens[bool(tokens) : last + 1]
    assert tokens == whole.tokens
