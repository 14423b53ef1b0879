"""Which stacks a new model trains. None is a default target, since experts cost a site many times the bytes."""

from collections.abc import Iterator, Mapping, Sequence

from exactmerge.checkpoints.architecture import Stack, ends_in
from exactmerge.checkpoints.experts.naming import is_named, ways_to_name
from exactmerge.checkpoints.peft.whole import within
from exactmerge.formats.layout import Matrix


def reasons_by_key(stacks: Sequence[Stack]) -> dict[str, str]:
    """Why a model would not train these."""
    kinds = ((stack, "among packed experts" if len(stack) > 1 else "a router") for stack in stacks)
    reasons = ((stack, f"is {kind}, and is trained only if --targets names it") for stack, kind in kinds)
    return {key: reason for stack, reason in reasons for spec in stack for key in spec.keys}


def chosen(
    stacks: Sequence[Stack], targets: Sequence[str], extras: Sequence[str], objections: Mapping[str, str]
) -> Iterator[Matrix]:
    for stack in stacks:
        if is_named(first := stack[0], targets) and not within(first.module, extras) and first.module not in objections:
            yield from stack


def obstacles(
    stacks: Sequence[Stack], target: str, targets: Sequence[str], objections: Mapping[str, str]
) -> Iterator[str | None]:
    """For each stack that this one of the targets touches, why it is left out, if it is."""
    for first, *_ in stacks:
        if not (touched := [way for way in ways_to_name(first) if any(ends_in(name, target) for name in way)]):
            continue
        if not is_named(first, targets):
            both = " and ".join(name.rpartition(".")[2] for name in touched[0])
            yield f"{first.parameter} holds {both} of its packed experts as one, so the targets must name both"
        elif first.module in objections:
            yield f"{first.parameter} is a parameter that PEFT cannot adapt: {objections[first.module]}"
        else:
            yield None
