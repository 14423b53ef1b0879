"""What would change for sites that move from one model to another. See journal/carrying-the-recipe.md."""

import json
from collections.abc import Iterable, Iterator

from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.formats.layout import Layout
from exactmerge.formats.review import plain
from exactmerge.rounds.archive.safeguards import least_sites

# These say only when rounds close and how long their results stay. Every other field is compared, so that a new
# safeguard cannot be forgotten here.
NOT_COMPARED = frozenset({"close_at", "round_every_s", "sample", "keep_versions", "keep_uploads", "paused", "ended"})


def _compared(policy: Policy) -> dict[str, object]:
    rules = {name: getattr(policy, name) for name in policy.__struct_fields__ if name not in NOT_COMPARED}
    rules["allow_unverified"] = bool(policy.allow_unverified)
    del rules["settings"]
    return {f"the setting {plain(name)}": value for name, value in policy.settings.items()} | rules


def _text(value: object) -> str:
    return "none" if value is None else json.dumps(value, ensure_ascii=False)


def between(old: Policy, new: Policy) -> Iterator[str]:
    """Each setting or safeguard that differs, in words."""
    before, after = _compared(old), _compared(new)
    if least_sites(new) >= least_sites(old):  # Like a higher `close_at`, that only makes rounds wait.
        after["min_sites"] = before["min_sites"]
    for name in before | after:
        if before.get(name) != after.get(name):
            yield f"{name} from {_text(before.get(name))} to {_text(after.get(name))}"


def of_layouts(old: Layout, new: Layout) -> Iterator[str]:
    """In what sites train whole, such as a classifier's head."""
    before, after = (sorted({*each.extras, *(["bias"] if each.biases else [])}) or None for each in (old, new))
    if before != after:
        yield f"extras from {_text(before)} to {_text(after)}"


def check_none(source: str, old: Policy, name: str, new: Policy, others: Iterable[str] = ()) -> None:
    """Running sites follow a take-over at once, so the admin must hear of a difference before it."""
    if found := "; ".join((*others, *between(old, new))):
        raise Refused(
            f"moving the sites of {source} to {name} would change {found}. Make the models alike with `model set` and "
            f"`model policy`, or create the new one with --like {source}. If the changes are meant, give "
            "--accept-differences (accept_differences)",
            "conflict",
        )
