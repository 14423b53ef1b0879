"""The log's hash chain, from which a site's name can be erased. docs/log.md has the format.

A line's hash covers each quoted text in its detail only through a salted digest. An erasure puts that digest in the
text's place and drops the salt. So the hash stays the same, and nothing else can be changed under it.

A line follows the one before it. The line after a restore also follows the last of those that the backup brought.
"""

import hashlib
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import pairwise

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.errors import ExactMergeError, quote
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode

SALT_BYTES, DIGEST_DIGITS = 12, 32
LOST = "lost"  # the action of a line that stands for a lost one
ERASED = "[erased "  # begins what stands in a line for an erased text
RESTORED = "restore_log"  # and of one that ties a backup's lines in
# As `quote` writes it: whole, or cut at 200 characters.
QUOTED = re.compile(r"""(?<![^ (])(['"])(?:[^'"]{199}\.\.\.|(?:\\.|(?!\1)[^\\])*\1)""")


class Verified(Struct, frozen=True):
    lines: int
    head: str  # vouches for all these lines and their order. It begins with the last one's hash.
    late: tuple[int, ...] = ()  # lines that stand after one that follows them, as after a repeated restore


def _sha256(*fields: object) -> str:
    return hashlib.sha256(encode(fields)).hexdigest()


def erased(line: Action, text: str | None = None) -> Action:
    """Without this quoted text, or without all."""
    salts, kept = iter(line.salts), list[str]()

    def hide(found: re.Match[str]) -> str:
        salt = next(salts, "")
        if text in (None, found[0]):
            return f"{ERASED}{_sha256(salt, found[0])[:DIGEST_DIGITS]}]"
        kept.append(salt)
        return found[0]

    return replace(line, detail=QUOTED.sub(hide, line.detail), salts=tuple(kept))


def models_naming(line: Action, site: str) -> set[str]:
    """Those that the line is about, if it names such a site."""
    if quote(site) not in line.detail:
        return set()
    words = QUOTED.sub("", line.detail)  # A site's name may read like them.
    return {leading or inner for leading, inner in re.findall(r"^([\w.-]+): | of ([\w.-]+) \(", words)}


def lost(number: int) -> Action:
    return Action(0.0, LOST, "no node has a copy of this line", "(node)", number=number)


def hash_of(line: Action) -> str:
    who = (line.actor, line.address, line.forwarded_for)
    return _sha256(line.previous, f"{line.time:.6f}", *who, line.action, erased(line).detail)


def linked(line: Action, previous: tuple[str, ...], new_salt: Callable[[int], str]) -> Action:
    line = replace(line, previous=previous, salts=tuple(new_salt(SALT_BYTES) for _ in QUOTED.finditer(line.detail)))
    return replace(line, hash=hash_of(line))


def identity(line: Action) -> tuple[float, str, str]:
    """The same before and after an erasure, and before and after a line of an earlier release is chained."""
    return line.time, line.action, re.sub(r"\[erased \w+\]", "", QUOTED.sub("", line.detail))


def _broken(cause: str) -> ExactMergeError:
    return ExactMergeError(f"the log is not whole: {cause}", "broken_log")


def _follow(start: str, previous: Mapping[str, tuple[str, ...]], followed: set[str]) -> None:
    ahead = [start]
    while ahead:
        if (each := ahead.pop()) not in followed:
            followed.add(each)
            ahead += previous[each]


def _beside(head: str, order: Sequence[str], previous: Mapping[str, tuple[str, ...]]) -> tuple[int, ...]:
    """The places before this line of gaps, of repeats, and of lines that it does not follow, even by way of others."""
    followed, others = set[str](), []
    _follow(head, previous, followed)
    for place, each in enumerate(order[: order.index(head)], 1):
        if each not in followed:
            others.append(place)
        followed.discard(each)
    return tuple(others)


def _late(places: Mapping[str, int], previous: Mapping[str, tuple[str, ...]]) -> tuple[int, ...]:
    """The places of the lines that an earlier one follows, even by way of others."""
    followed, late = set[str](), []
    for each, place in places.items():
        if each in followed:
            late.append(place)
        _follow(each, previous, followed)
    return tuple(late)


def _head_of(order: Sequence[str], previous: Mapping[str, tuple[str, ...]]) -> str:
    """Hashes fix the order of one plain chain. Of any other log, the head has a digest of the order too."""
    is_plain = all(previous.get(each) == (before,) for before, each in pairwise(order))
    return "".join(order[-1:]) + ("" if is_plain else f"_{_sha256(*order)[:DIGEST_DIGITS]}")


def verify(lines: Iterable[Action], head: str | None = None) -> Verified:
    """`head` is from an earlier check. Without it, whoever can write the log could have made all of it anew."""
    seen, tips, found = dict[str, tuple[str, ...]](), dict[str, int](), Verified(0, "")
    order, places = list[str](), dict[str, int]()
    first_lost = last_lost = last_restored = last_false_join = 0
    owed = dict[str, int]()  # hashes that a line follows and no line has had yet, which a restore may bring
    for place, line in enumerate(lines, 1):
        if line == lost(place):
            first_lost, last_lost = first_lost or place, place
            order.append("")
            continue
        if hash_of(line) != line.hash:
            raise _broken(f"line {place} does not match its hash")
        if line.number != place:
            raise _broken(f"a line is missing or out of place before line {place}")
        owed |= {each: place for each in line.previous if each not in seen}
        seen[line.hash] = line.previous
        order.append(line.hash)
        places.setdefault(line.hash, place)
        if line.action == RESTORED:
            owed, last_restored = {each: at for each, at in owed.items() if each not in seen}, place
        elif len(line.previous) > 1:
            last_false_join = place
        tips = {tip: at for tip, at in tips.items() if tip not in line.previous} | {line.hash: place}
        found = Verified(place, line.hash)
    if last_lost and (owed or last_lost > last_restored):
        raise _broken(
            f"lines were lost with their disks, from line {first_lost} to {last_lost}; all others match their hashes"
        )
    if owed:
        raise _broken(f"a line is missing or out of place before line {min(owed.values())}")
    if len(tips) > 1:
        raise _broken(f"no line follows line {min(tips.values())}")
    found = Verified(found.lines, _head_of(order, seen), _late(places, seen))
    if head is None:
        return found
    last, _, stated_order = head.partition("_")
    if last not in seen:
        raise _broken(f"it has no line with the hash {last}, so it was cut or rewritten since")
    vouched = places[last] if head == _head_of(order[: places[last]], seen) else 0
    if stated_order and not vouched and last_restored <= places[last]:
        raise _broken(f"lines before line {places[last]} were moved or put in since that head")
    if (others := () if vouched else _beside(last, order, seen)) and last_false_join > places[last]:
        raise _broken(f"line {others[0]} was put in before the line with the hash {last}")
    followed = [order[place - 1] for place in sorted({*range(1, places[last] + 1)}.difference(others))]
    moved = range(1, places[last] + 1) if stated_order and head != _head_of(followed, seen) else ()
    if doubtful := sorted({*others, *moved, *(place for place in found.late if place > vouched)}):
        raise ExactMergeError(
            f"all hashes hold, but your head does not vouch for {len(doubtful):,} lines or their order, from line "
            f"{doubtful[0]} to {doubtful[-1]}. Line {last_restored} says that a backup was restored. If none was, "
            f"they are forged. If one was, read them, and from now on give --head {found.head}",
            "restored_log",
        )
    return found
