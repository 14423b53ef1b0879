"""The loss covers the words in brackets, and no others."""

import json
import re

import pytest
from tokenizers import Tokenizer, models, pre_tokenizers
from transformers import PreTrainedTokenizerFast

from exactmerge import Refused
from exactmerge.train.data.records import Conversation, read_records
from exactmerge.train.data.tokens import tokenize

WORDS = ["unk", "eos", "end", "done", "system", "user", "assistant", "tool", "think", "call"]
WORDS += ["scan", "go", "fever", "rest", "cough", "water", "clear", "hello"]
PROMPT = "{{ 'assistant ' if add_generation_prompt }}"
CALLS = "{% for c in m.tool_calls %}call {{ c.function.name }} {{ c.function.arguments.part }} {% endfor %}"


def template(ending="end", before="", after=PROMPT):
    turn = "{{ m.role }} " + before + " {{ m.content }} " + CALLS + ending
    return "{% for m in messages %}" + turn + " {% endfor %}" + after


def turns(*pairs):
    return [{"role": pair.split()[0], "content": pair.partition(" ")[2]} for pair in pairs]


CHAT = turns("user fever", "assistant rest", "user cough", "assistant water")
CALL = {"role": "assistant", "tool_calls": [{"function": {"name": "scan", "arguments": {"part": "cough"}}}]}
WITH_TOOL = [CHAT[0], CALL, *turns("tool clear"), *CHAT[1:]]
LAST = "loop.last and m.role == 'assistant'"
AFTER_QUESTIONS = "m.role == 'assistant' and 'user' not in messages[loop.index:] | map(attribute='role') | list"


@pytest.fixture
def covered(tmp_path):
    def covered(chat_template, messages, completions_only=True, ignore=()):
        words = Tokenizer(models.WordLevel({word: number for number, word in enumerate(WORDS)}, "unk"))
        words.pre_tokenizer = pre_tokenizers.Whitespace()
        tokenizer = PreTrainedTokenizerFast(tokenizer_object=words, eos_token="eos", chat_template=chat_template)
        (tmp_path / "chat.jsonl").write_text(json.dumps({"messages": messages}))
        (piece,) = tokenize(read_records(tmp_path / "chat.jsonl", ignore=ignore), tokenizer, 99, completions_only)
        shown = (WORDS[token] if label < 0 else f"[{WORDS[token]}]" for token, label in zip(*piece[:2], strict=True))
        return re.sub(r"\] \[", " ", " ".join(shown))

    return covered


@pytest.mark.parametrize(
    ("chat_template", "messages", "expected"),
    [
        pytest.param(
            template("{{ 'eos' if " + LAST + " else 'end' }}"),
            CHAT,
            "user fever end assistant [rest end] user cough end assistant [water eos]",
            id="the last answer has an ending of its own",
        ),
        pytest.param(
            template("{{ 'go' if m.tool_calls else 'eos' if " + LAST + " else 'end' }}"),
            WITH_TOOL[:4],
            "user fever end assistant [call scan cough go] tool clear end assistant [rest eos]",
            id="and so has a call",
        ),
        pytest.param(
            template(after="{{ 'assistant' if add_generation_prompt else 'eos' }}"),
            CHAT,
            "user fever end assistant [rest end] user cough end assistant [water end eos]",
            id="the conversation has an ending",
        ),
        pytest.param(
            template(
                before="{{ 'think done' if " + AFTER_QUESTIONS + " }}",
                after="{{ 'assistant think' if add_generation_prompt }}",
            ),
            WITH_TOOL,
            "user fever end assistant [call scan cough end] tool clear end assistant [rest end] "
            "user cough end assistant think [done water end]",
            id="only answers to the last question reason",
        ),
        pytest.param(
            template(""),
            WITH_TOOL,
            "user fever assistant [call scan cough tool] clear assistant [rest user] cough assistant [water user]",
            id="the next role stops an answer",
        ),
        pytest.param(
            template(""),
            WITH_TOOL[:2],
            "user fever assistant [call scan cough tool]",
            id="and a last call",
        ),
        pytest.param(
            template(after="go assistant").replace("{{ m.role }}", "go {{ m.role }}"),
            CHAT,
            "go user fever end go assistant [rest end] go user cough end go assistant [water end] go assistant",
            id="a prompt always follows, and begins as any turn does",
        ),
        pytest.param(
            template("done eos", after="assistant"),
            CHAT[:2],
            "user fever done eos assistant [rest done eos] assistant",
            id="a prompt always follows",
        ),
        pytest.param(
            template(before="{{ 'hello' if m.role == 'user' and messages | length - loop.index < 2 }}"),
            CHAT,
            "user fever end assistant [rest end] user hello cough end assistant [water end]",
            id="the last question carries the system's words",
        ),
        pytest.param(
            "{% for m in messages %}{{ m.content }} {% endfor %}",
            CHAT,
            "fever [rest] cough [water]",
            id="nothing stands between turns",
        ),
        pytest.param(
            "system go end " + template(),
            turns("assistant hello", "user hello", "assistant hello", "assistant hello"),
            "system go end assistant [hello end] user hello end assistant [hello end] assistant [hello end]",
            id="a greeting, and turns that repeat each other",
        ),
    ],
)
def test_the_loss_covers_each_answer_and_what_stops_it(covered, chat_template, messages, expected):
    assert covered(chat_template, messages) == expected


@pytest.mark.parametrize(
    ("chat_template", "cause"),
    [
        (template("{{ 'go' if m.content.endswith('fever') }} end"), "how a message ends"),
        (template(before="{{ messages[0].content if m.role == 'assistant' }}").replace(PROMPT, ""), "mixes message 2"),
    ],
)
def test_a_template_that_hides_its_answers_is_refused(covered, chat_template, cause):
    with pytest.raises(Refused, match=f"line 1.*{cause}"):
        covered(chat_template, CHAT)
    assert covered(chat_template, CHAT, completions_only=False)


@pytest.mark.parametrize("mark", [{"weight": 0}, {"Weight": "0"}, {"train": False}, {"loss": False}, {"masked": True}])
def test_an_answer_that_is_marked_is_context_only(covered, mark):
    chat = [CHAT[0], CHAT[1] | mark, CHAT[2], CHAT[3] | {"weight": 1}]
    assert covered(template(), chat) == "user fever end assistant rest end user cough end assistant [water end]"
    assert covered(None, chat) == "fever rest cough [water eos]"
    assert (
        covered(template(), chat, False) == "[user fever end assistant] rest end [user cough end assistant water end]"
    )
    assert covered(template(), chat, ignore=list(mark)) == covered(template(), CHAT)


def test_a_mark_that_cannot_be_followed_is_refused(covered):
    with pytest.raises(Refused, match=r"line 1.*'weight' must be 0 or 1"):
        covered(template(), [CHAT[0], CHAT[1] | {"weight": 0.5}])
    with pytest.raises(Refused, match=r"line 1: message 1.*--completions-only"):
        covered(template(), [CHAT[0] | {"train": False}, CHAT[1]], completions_only=False)


def test_roles_are_known_in_any_case_and_an_unknown_one_is_refused(covered):
    assert covered(template(), turns("Human fever", "Assistant rest", "USER cough", "model water")) == covered(
        template(), CHAT
    )
    with pytest.raises(Refused, match=r"line 1.*'Doctor'"):
        covered(template(), [*CHAT, *turns("user fever", "Doctor rest")])


def test_the_line_break_before_a_marker_is_no_part_of_an_answer():
    letters = Tokenizer(models.BPE({chr(code): code for code in range(128)}, []))
    turn = "{% for m in messages %}<|{{ m.role }}|>{{ m.content }}<|end|>\n{% endfor %}"
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=letters, eos_token="<|eos|>")
    tokenizer.chat_template = turn + "{{ '<|assistant|>' if add_generation_prompt else eos_token }}"
    tokenizer.add_tokens(["<|user|>", "<|assistant|>", "<|end|>"])
    (piece,) = tokenize([Conversation(CHAT)], tokenizer, 99, completions_only=True)
    covered = tokenizer.convert_ids_to_tokens([label for label in piece.labels if label >= 0])
    assert "".join(covered) == "rest<|end|>water<|end|>\n<|eos|>"


@pytest.mark.parametrize("field", [{"label": False}, {"loss_scale": 0}, {"scores": [0.5]}], ids=str)
@pytest.mark.parametrize("chat_template", [None, template()])
@pytest.mark.parametrize("in_a_part", [False, True])
def test_a_messages_unknown_number_or_truth_value_is_refused(covered, field, chat_template, in_a_part):
    answer = CHAT[1] | ({"content": [{"text": "rest"} | field]} if in_a_part else field) | {"index": 1, "turn_id": 2}
    with pytest.raises(Refused, match=f"--ignore '{next(iter(field))}'"):
        covered(chat_template, [CHAT[0], answer])
    assert covered(chat_template, [CHAT[0], answer], ignore=field) == covered(chat_template, CHAT[:2])


@pytest.mark.parametrize("is_error", [False, True])
def test_one_that_the_template_reads_is_not(covered, is_error):
    chat = [CHAT[0] | {"is_error": is_error}, CHAT[1]]
    assert ("scan" in covered(template(before="{{ 'scan' if m.is_error }}"), chat)) == is_error
