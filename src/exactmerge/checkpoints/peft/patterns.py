"""PEFT's `rank_pattern` and `alpha_pattern`, looked up so that no pattern can stall the reader."""

import math
import re
import time
from collections.abc import Callable, Iterable, Mapping
from typing import TypeVar

import regex

from exactmerge import limits
from exactmerge.errors import Refused, quote

BUDGET_S = 2.0  # Of this thread's processor time, for all the patterns of one adapter.
QUICK_S = 0.005  # A match that takes longer is run again without holding the GIL.
PATTERN_CHARACTERS = 1024
EXPANDED_CHARACTERS = 50_000
PLAIN = re.compile(r"\^?(\w|\\?\.)*", re.ASCII)
COUNTED = re.compile(r"\{(\d{0,4})(?:,\d{0,4})?\}")

T = TypeVar("T")


class Patterns:
    """Lookups that share one budget of time."""

    def __init__(self) -> None:
        self._deadline = time.thread_time() + BUDGET_S

    def look_up(self, patterns: Mapping[str, T], modules: Iterable[str], option: str) -> dict[str, T]:
        """For each module that a key matches, the value of the first such key."""
        if len(patterns) > limits.MATRICES:
            raise Refused(f"{option} has {len(patterns)} keys; the limit is {limits.MATRICES}", "too_large")
        found: dict[str, T] = {}
        left = list(modules)
        for key, value in patterns.items():
            try:
                self._remaining_s()
                matches = self._matcher(key, option)
                hits = {module: value for module in _candidates(key, left) if matches(module)}
            except (TimeoutError, MemoryError) as error:
                raise Refused(f"{option} takes too long to match, at {quote(key)}; use plain module names") from error
            if hits:
                found |= hits
                left = [module for module in left if module not in hits]
        # PEFT falls back on the module's exact name, which matters if the name is no pattern for itself.
        return found | {module: patterns[module] for module in left if module in patterns}

    def _matcher(self, key: str, option: str) -> Callable[[str], object]:
        if len(key) > PATTERN_CHARACTERS or _expanded_size(key) > EXPANDED_CHARACTERS:
            raise Refused(f"{option} has a key that is too long or too intricate: {quote(key)}", "too_large")
        source = rf"(.*\.)?({key})$"
        try:
            # PEFT uses `re`, so `re` says what is valid. It has no timeout, so it only runs keys that cannot backtrack.
            standard = re.compile(source)
            if PLAIN.fullmatch(key):
                return standard.match
            compiled = regex.compile(source, regex.VERSION0, cache_pattern=False)
        except (re.error, regex.error, RecursionError, OverflowError, ValueError, Warning) as error:
            raise Refused(f"{option} has a key that is not a regular expression: {quote(key)}") from error

        def match(module: str) -> object:
            remaining_s = self._remaining_s()
            try:
                return compiled.match(module, timeout=QUICK_S, concurrent=False)
            except TimeoutError:
                return compiled.match(module, timeout=remaining_s, concurrent=True)

        return match

    def _remaining_s(self) -> float:
        remaining_s = self._deadline - time.thread_time()
        if remaining_s <= 0:
            raise TimeoutError
        return remaining_s


def _candidates(key: str, modules: list[str]) -> list[str]:
    """EVA writes a key for every module, and trying each key on each module would spend the whole budget."""
    if PLAIN.fullmatch(key):
        for word in re.findall(r"\w+", key)[:-5:-1]:
            modules = [module for module in modules if word in module]
    return modules


def _expanded_size(key: str) -> float:
    """An upper bound on a compiled pattern's size. `regex` unrolls repeats while compiling, where no timeout helps."""
    counts = COUNTED.findall(key)
    if len(counts) != key.count("{") or "[:" in key:
        return math.inf  # These mean one thing to `re` and another to `regex`.
    nested_pluses = min(key.count("+"), key.count("(") + 1)
    return len(key) * math.prod(int(count or 0) + 1 for count in counts) << nested_pluses
