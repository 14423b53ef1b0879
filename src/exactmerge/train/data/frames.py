"""What a chat template has the model write around an answer. A model that is trained on it writes that too."""

from os.path import commonprefix
from typing import Any, NamedTuple

from exactmerge.train.data.answers import TAG
from exactmerge.train.data.records import Record
from exactmerge.train.data.tokens import _render, _unformatted

ASKED, ANSWER = "qz7askedzq", "qz7answerzq"  # words that occur nowhere else


class Frame(NamedTuple):
    lead: str = ""  # between the prompt and the answer, such as a block of reasoning or the name of a channel
    tail: str = ""  # between the answer and the token that ends the turn
    stop: int | None = None  # that token
    ending: tuple[str, str] = ("", "")  # of the prompt, and what a conversation has in its place, if they differ


def frame_of(record: Record, tokenizer: Any) -> Frame:
    """Of the record's last answer."""
    if isinstance(record, str) or not tokenizer.chat_template:
        return Frame()
    record = _unformatted(record, tokenizer)
    *earlier, question, last = record.messages
    asked = [*earlier, {**question, "content": question["content"] + ASKED}]
    prompt = _render(tokenizer, record._replace(messages=asked), prompt=True)
    whole = _render(tokenizer, record._replace(messages=[*asked, {**last, "content": ANSWER}]))
    before, found, after = whole.rpartition(ANSWER)
    if not found:
        return Frame()
    # A template may write the earlier turns in another way once an answer follows them.
    prompt, before = prompt.rpartition(ASKED)[2], before.rpartition(ASKED)[2]
    bare = _render(tokenizer, record._replace(messages=[*asked, {"role": last["role"], "content": ANSWER}]))
    taught, ending = bare.rpartition(ANSWER)[0].rpartition(ASKED)[2], ("", "")
    if not before.startswith(prompt) and before.startswith(taught):
        prompt, ending = taught, (prompt, taught.rstrip(" "))  # A space is part of the answer's first token.
    lead = before[len(commonprefix([prompt, before])) :].strip()  # noqa: RUF071  These are not paths.
    stop, marker = next(iter(_markers(after, tokenizer)), (None, None))
    return Frame(lead, (after.partition(marker)[0] if marker else after).strip(), stop, ending)


def _markers(text: str, tokenizer: Any) -> list[tuple[int, str]]:
    """The tokens in it that were added to the vocabulary, and their texts."""
    added = tokenizer.added_tokens_decoder
    tokens = (token for token in tokenizer.encode(text, add_special_tokens=False) if token != tokenizer.unk_token_id)
    return [(token, added[token].content) for token in tokens if token in added and added[token].content.strip()]


def answer_in(written: str, frame: Frame, tokenizer: Any) -> str:
    """The model's reasoning need not be the record's, so the lead is known by its last word."""
    if frame.lead:
        last_word = frame.lead.split()[-1]
        markers = [marker for _, marker in _markers(last_word, tokenizer)] or TAG.findall(last_word)
        if markers:
            written = written.rpartition(last_word[last_word.rfind(markers[-1]) :])[2]
        else:
            written = written.split(last_word, frame.lead.count(last_word))[-1]
    if frame.tail:
        written = written.partition(frame.tail)[0]
    for token in tokenizer.added_tokens_decoder.values():
        written = written.replace(token.content, "") if token.special else written
    return written.strip()
