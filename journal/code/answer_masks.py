"""Judges the loss mask under many chat templates: python answer_masks.py TOKENIZER FOLDER_OF_TEMPLATES"""

import collections
import copy
import itertools
import re
import sys
from pathlib import Path

from transformers import AutoTokenizer

from exactmerge.errors import Refused
from exactmerge.train.data.records import Conversation
from exactmerge.train.data.tokens import tokenize


def user(number):
    return {"role": "user", "content": f"USER{number}"}


def answer(text, **fields):
    return {"role": "assistant", "content": text, **fields}


def call(name, number):
    function = {"name": name, "arguments": {"part": f"ARG{number}"}}
    return {"id": f"abcdefgh{number}", "type": "function", "function": function}


def result(name, number):
    return {"role": "tool", "name": name, "tool_call_id": f"abcdefgh{number}", "content": f"TOOL{number}"}


PART = {"type": "object", "properties": {"part": {"type": "string", "description": "d"}}, "required": ["part"]}
TOOLS = [
    {"type": "function", "function": {"name": name, "description": "DESC", "parameters": PART}}
    for name in ("scan", "look")
]
FIRST, CALLS = [user(1), answer("ANS1")], [call("scan", 1), call("look", 2)]
CHATS = {
    "one": FIRST,
    "three": [{"role": "system", "content": "SYS"}, *FIRST, user(2), answer('ANS2.\n\n"x"'), user(3), answer("ANS3")],
    "unanswered": [*FIRST, user(2), answer("ANS2"), user(3)],
    "greeting": [answer("ANS0"), *FIRST],
    "think": [*FIRST, user(2), answer("<think>\nANS8\n</think>\n\nANS2")],
    "reasoning": [*FIRST, user(2), answer("ANS2", reasoning_content="ANS8")],
    "tool": [user(1), answer("", tool_calls=CALLS[:1]), result("scan", 1), answer("ANS1"), user(2), answer("ANS2")],
    "tools": [user(1), answer("ANS0", tool_calls=CALLS), result("scan", 1), result("look", 2), answer("ANS1")],
}
MARKER, OWN, OTHERS = r"<[|\uff5c]?/?[\w\u2581]+[|\uff5c]?>|\[/?[A-Z_]+\]", r"ANS\d|ARG\d", r"USER\d|TOOL\d|SYS\b|DESC"


def judge(chat, tokenizer):
    try:
        tokenize([chat], tokenizer, 9999)
    except Refused:
        return "not taken", ""
    try:
        (piece,) = tokenize([chat], tokenizer, 9999, completions_only=True)
    except Refused as refusal:
        return "refused", refusal
    runs = itertools.groupby(piece.labels, lambda label: label >= 0)
    covered = " | ".join(tokenizer.decode(list(run)) for counts, run in runs if counts)
    complete = set(re.findall(OWN, tokenizer.decode(piece.tokens))) == set(re.findall(OWN, covered))
    return "right" if complete and not re.search(OTHERS, covered) else "wrong", covered


plain, verdicts = AutoTokenizer.from_pretrained(sys.argv[1], bos_token="<BOS>", eos_token="<EOS>"), []
for path in sorted(path for path in Path(sys.argv[2]).glob("*.jinja") if "_training" not in path.name):
    tokenizer = copy.deepcopy(plain)
    tokenizer.chat_template = path.read_text()
    markers = {*re.findall(MARKER, tokenizer.chat_template), "<|user|>", "<|assistant|>", "<|end|>"}
    tokenizer.add_tokens(sorted(markers), special_tokens=True)
    for name, messages in CHATS.items():
        verdict, shown = judge(Conversation(messages, TOOLS if "tool" in name else None), tokenizer)
        verdicts.append(verdict)
        print(path.stem, name, verdict, repr(shown))
print(collections.Counter(verdicts))
