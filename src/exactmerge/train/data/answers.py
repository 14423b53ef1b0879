"""Which tokens of a conversation the model would write itself, under any chat template.

A template may write a turn in one way while it is the last and in another afterwards, so the text of a conversation's
beginning is no prefix of the whole. Each message therefore gets a pin, a word that occurs nowhere else, and two texts
are only ever compared onwards from a pin that both have. See journal/answer-mask.md.
"""

import functools
import re
from bisect import bisect_right
from collections.abc import Callable, Sequence
from os.path import commonprefix
from typing import NamedTuple

from exactmerge.errors import Refused
from exactmerge.train.data.records import Conversation, Message

TAG = re.compile(r"(</?\w+>)")  # Templates take a message apart at tags such as <think>, and space the parts anew.
PIN = re.compile(r"qz7pin\d+n\d+zq")  # Letters and digits pass through JSON and every other escaping.
Span = tuple[int, int]  # of characters
PROBE = Conversation([{"role": role, "content": "word"} for role in ("user", "assistant", "user")])


class _Text(NamedTuple):
    plain: str
    pins: dict[str, int]  # where each first stands in the plain text
    places: list[tuple[int, str]]  # of every pin, repeated or not

    def of(self, message: int) -> list[str]:
        """In the order in which they are written."""
        return [pin for pin in self.pins if pin.startswith(f"qz7pin{message}n")]

    def shared(self, other: "_Text", pin: str) -> int:
        """Where this text parts from the other, onwards from the pin."""
        rests = [self.plain[self.pins[pin] :], other.plain[other.pins[pin] :]]
        return self.pins[pin] + len(commonprefix(rests))  # noqa: RUF071  These are not paths.


class Answers:
    """`render` writes a conversation, with or without the prompt for an answer. `offsets` locates a text's tokens."""

    def __init__(
        self, render: Callable[[Conversation, bool], str], offsets: Callable[[str], Sequence[Span]], end: str | None
    ) -> None:
        self._render, self._offsets, self._end = render, offsets, end

    def find(self, chat: Conversation, text: str, offsets: Sequence[Span], numbers: Sequence[int]) -> list[range]:
        """For each of these messages, its tokens: from the end of its prompt, through the token that ends it."""
        pinned = _pinned(chat)
        whole, ends, full_ends = self._written(pinned), _ends(text, offsets), [end for _, end in offsets]
        if whole.plain != text:
            raise _unclear(chat, "it acts on how a message ends")
        found = []
        for number in numbers:
            start, (end, handed_over) = self._start(chat, pinned, whole, number), self._stop(pinned, whole, number)
            if {pin for place, pin in whole.places if start < place <= end} != set(whole.of(number)):
                raise _unclear(chat, f"it mixes message {number + 1} with another")
            last = _next_word(text, offsets, ends, end) + 1 if handed_over else bisect_right(ends, end)
            first, last = bisect_right(full_ends, start), min(last, len(offsets))
            while last > first and not text[slice(*offsets[last - 1])].strip():
                last -= 1  # Space before a marker that only begins as the next turn's does.
            found.append(range(first, last))
        return found

    @property
    def next_role_stops(self) -> bool:
        """Whether an answer has no ending, so that the model stops by writing the next turn's first token."""
        return self._last_ending == ""

    def _start(self, chat: Conversation, pinned: Conversation, whole: _Text, number: int) -> int:
        if not number:  # No prompt asks for a greeting, so it starts with its first word.
            greeting = PIN.split(pinned.messages[0]["content"])[0]
            if greeting and (start := whole.plain.rfind(greeting, 0, whole.pins.get(_pin(0, 0), 0))) >= 0:
                return start
            raise _unclear(chat, "nothing comes before the first")
        prompt = self._written(pinned, number, prompt=True)
        # Some templates leave the results of tools to the next turn, or write them in an order of their own.
        if not (before := [pin for pin in prompt.pins if pin in whole.pins]):
            raise _unclear(chat, f"it writes nothing before message {number + 1}")
        return whole.shared(prompt, before[-1])

    def _stop(self, pinned: Conversation, whole: _Text, number: int) -> tuple[int, bool]:
        """Where the answer's text ends, and whether the token that follows is the one that stops it."""
        through = self._written(pinned, number + 1)
        if not (own := [pin for pin in through.of(number) if pin in whole.pins]):
            raise _unclear(pinned, f"it does not write message {number + 1}")
        place, end = whole.pins[own[-1]], whole.shared(through, own[-1])
        if self._end and (stop := whole.plain.find(self._end, place, end)) >= 0:
            return stop + len(self._end), False
        if self._prompt_after and through.plain.endswith(self._prompt_after):
            end = min(end, place + len(through.plain) - len(self._prompt_after) - through.pins[own[-1]])
        end = place + len(whole.plain[place:end].rstrip())
        if number + 1 == len(pinned.messages) or (ending := self._last_ending) is None:
            return end, False
        return end, through.plain.rstrip().endswith(ending)

    @functools.cached_property
    def _last_ending(self) -> str | None:
        """How the last answer ends, if the earlier ones end otherwise. It is empty where the next role stops them."""
        pinned = _pinned(PROBE)
        whole, through, pin = self._written(pinned), self._written(pinned, 2), _pin(1, 0)
        offsets = self._offsets(whole.plain)
        ends = _ends(whole.plain, offsets)
        if not {pin, _pin(2, 0)} <= whole.pins.keys() or pin not in through.pins:
            return None
        following = _next_word(whole.plain, offsets, ends, whole.pins[pin])
        question = whole.pins[_pin(2, 0)] - len("word")
        if following == len(ends) or not whole.shared(through, pin) < ends[following] <= question:
            return None
        return through.plain[through.pins[pin] :].strip()

    @functools.cached_property
    def _prompt_after(self) -> str:
        """What the template adds after any last turn's ending, even unasked. It is no part of an answer."""
        pinned, pin = _pinned(PROBE), _pin(1, 0)
        try:
            asked, through, whole = (self._written(pinned, count) for count in (1, 2, 3))
        except Refused:
            return ""
        if pin not in through.pins or pin not in whole.pins:
            return ""
        text, shared = through.plain, through.shared(whole, pin)
        spans = [span for span in self._offsets(text) if text[slice(*span)].strip()]
        openers = {text[slice(*span)].strip() for span in spans[:2]}  # The first may begin only the whole text.
        ending = [span for span in spans if span[1] > through.pins[pin]]
        if not ending or ending[0][1] > shared:
            return ""
        start = next((at for at, end in ending[1:] if end > shared or text[at:end].strip() in openers), len(text))
        return text[start:] if asked.plain.endswith(text[start:]) else ""

    def _written(self, pinned: Conversation, count: int | None = None, prompt: bool = False) -> _Text:
        text = self._render(pinned._replace(messages=pinned.messages[:count]), prompt)
        pins: dict[str, int] = {}
        places, removed = [], 0
        for pin in PIN.finditer(text):
            pins.setdefault(pin[0], pin.start() - removed)
            places.append((pin.start() - removed, pin[0]))
            removed += len(pin[0])
        return _Text(PIN.sub("", text), pins, places)


def _pin(message: int, part: int) -> str:
    return f"qz7pin{message}n{part}zq"


def _pinned(chat: Conversation) -> Conversation:
    messages = [_with_pins(message, number) for number, message in enumerate(chat.messages)]
    # Templates look for switches in the system's message, and only an answer right after it needs its pin.
    if [message["role"] for message in chat.messages[:2]] == ["system", "user"]:
        messages[0] = chat.messages[0]
    return chat._replace(messages=messages)


def _with_pins(message: Message, number: int) -> Message:
    """One after the content's last word, and one after the name of each tool that it calls."""
    pinned, calls = dict(message), message.get("tool_calls")
    if isinstance(calls, list):
        pinned["tool_calls"] = [_named(call, _pin(number, part)) for part, call in enumerate(calls, 1)]
    if message["content"] or not calls:
        parts = TAG.split(message["content"])
        last = max((at for at in range(0, len(parts), 2) if parts[at].strip()), default=len(parts) - 1)
        words = parts[last].rstrip()
        parts[last] = words + _pin(number, 0) + parts[last][len(words) :]
        pinned["content"] = "".join(parts)
    return pinned


def _named(call: object, pin: str) -> object:
    if not isinstance(call, dict):
        return call
    if "function" in call:
        return call | {"function": _named(call["function"], pin)}
    return call | {"name": f"{call['name']}{pin}"} if "name" in call else call


def _ends(text: str, offsets: Sequence[Span]) -> list[int]:
    """Where each token ends, without the spaces that some swallow."""
    return [start + (len(text[start:end].rstrip()) or end - start) for start, end in offsets]


def _next_word(text: str, offsets: Sequence[Span], ends: Sequence[int], place: int) -> int:
    """The first token that reaches past this place and is more than space."""
    following = range(bisect_right(ends, place), len(ends))
    return next((token for token in following if text[slice(*offsets[token])].strip()), len(ends))


def _unclear(chat: Conversation, cause: str) -> Refused:
    return Refused(
        f"{chat.where}: the model's chat template does not show which tokens are the answers, since {cause}. "
        "Change the record, or train on whole conversations, without --completions-only and marks on turns"
    )
