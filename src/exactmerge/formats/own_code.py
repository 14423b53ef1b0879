"""Names of code on a model that is not the libraries', and the patterns that allow them. See docs/starts.md.

A name is `module:function`, `module:Class` or `Class.attribute`. In a pattern, `*` stands for any letters.
"""

import re
import shlex
from collections import defaultdict
from collections.abc import Collection, Iterable
from fnmatch import fnmatchcase
from typing import Annotated

from msgspec import Meta

from exactmerge.errors import Refused, quote

OWN_CODE = "own_code"  # the code of a refusal
LETTERS, NAME_LETTERS = r"\w.:*-", 200
PATTERNS = 64
PROOF_NAME_BYTES, COVER_NAME_BYTES = 1 << 16, 1024  # The ledger keeps a cover's names for each site.
NAMES_SHOWN = 8
ANY = ("*",)
UNSEEN = "unseen"  # stands for the code of a run that has no proof, or one from before 0.8.0

Name = Annotated[str, Meta(pattern=rf"^[{LETTERS}]{{1,{NAME_LETTERS}}}\Z")]
Names = Annotated[tuple[Name, ...], Meta(max_length=PROOF_NAME_BYTES)]
Patterns = Annotated[tuple[Name, ...], Meta(max_length=PATTERNS)]


def as_name(text: str) -> str:
    """A function's or a class's name, in letters that need no quoting in a shell or a URL."""
    return re.sub(rf"[^{LETTERS}]|\*", "", text.replace(".<locals>", ""))[:NAME_LETTERS] or "_"


def patterns_of(given: str | Iterable[str]) -> tuple[str, ...]:
    """The patterns in what a user gave: one text or several, each of which may hold a few with commas between."""
    texts = list(given) if isinstance(given, Iterable) and not isinstance(given, str) else [given]
    if not all(isinstance(text, str) for text in texts):
        raise Refused('own_code takes names or patterns as text, such as ["__main__:log_norm", "unsloth*"]')
    patterns = tuple(dict.fromkeys(part.strip() for text in texts for part in text.split(",") if part.strip()))
    for pattern in patterns:
        if not re.fullmatch(rf"[{LETTERS}]{{1,{NAME_LETTERS}}}", pattern):
            raise Refused(
                f"{quote(pattern)} is no pattern for own code. Give a name as the verifier printed it, such as "
                "__main__:log_norm, with * for any letters"
            )
    if len(patterns) > PATTERNS:
        raise Refused(f"at most {PATTERNS} patterns can allow own code; use * to join some")
    return patterns


def unallowed(names: Iterable[str], patterns: Collection[str]) -> list[str]:
    return sorted(name for name in names if not any(fnmatchcase(name, pattern) for pattern in patterns))


def stricter(one: Collection[str], other: Collection[str]) -> tuple[str, ...]:
    """Patterns that allow only what both of these do."""
    left_out = {*unallowed(one, other), *unallowed(other, one)}
    return tuple(dict.fromkeys(pattern for pattern in (*one, *other) if pattern not in left_out))[:PATTERNS]


def shortened(names: Iterable[str], most_bytes: int) -> tuple[str, ...]:
    """The names, with those of a module or a package joined into one pattern for as long as they do not fit."""
    kept = set(names)
    for marks in (":", ".:"):
        groups = defaultdict[str, list[str]](list)
        for name in sorted(kept):
            groups[re.split(f"(?<=[{marks}])", name)[0]].append(name)
        for prefix, group in sorted(groups.items(), key=lambda item: -_size(item[1])):
            if _size(kept) > most_bytes and len(group) > 1:
                kept = kept.difference(group) | {f"{prefix[: NAME_LETTERS - 1]}*"}
    return tuple(sorted(kept)) if _size(kept) <= most_bytes else ANY


def _size(names: Iterable[str]) -> int:
    return sum(len(name.encode()) + len('"",') for name in names)


def advice(names: Collection[str], patterns: Collection[str]) -> str | None:
    """What a site must do about the names that these patterns do not allow. None if there is none."""
    if not (left := unallowed(names, patterns)):
        return None
    short = shortened(names, COVER_NAME_BYTES)
    option = ",".join(short if len(short) <= PATTERNS else ANY)
    return (
        f"the model runs with code or settings that are not the libraries' own: {_listed(left)}. No upload carries "
        "them, so leave out any that changes the model's answers. If none does, as with logging or a faster kernel, "
        f"give `exactmerge run` or `exactmerge push` the option --own-code {shlex.quote(option)}, a Learner or "
        f'Site.push own_code="{option}", or a form own_code={option} in its query'
    )


def check_allowed_by_site(names: Collection[str], patterns: Collection[str]) -> None:
    if reason := advice(names, patterns):
        raise Refused(f"{reason}. Then push again; no new training is needed", OWN_CODE)


def check_allowed_by_policy(model: str, names: Collection[str], patterns: Collection[str]) -> None:
    if left := unallowed(names, patterns):
        option = shlex.quote(",".join((*patterns, *left)))
        cause = f"does not let sites train with this own code: {_listed(left)}. Train without it"
        if left == [UNSEEN]:
            cause = (
                "limits own code, and this push has no proof of what code it was trained with. Train under the "
                "verifier of exactmerge 0.8.0 or later"
            )
        raise Refused(
            f"the policy of {model} {cause}, or push again once the admin has run "
            f"`exactmerge model policy {model} --own-code {option}`",
            OWN_CODE,
        )


def _listed(names: list[str]) -> str:
    more = f" and {len(names) - NAMES_SHOWN:,} more" if len(names) > NAMES_SHOWN else ""
    return ", ".join(names[:NAMES_SHOWN]) + more
