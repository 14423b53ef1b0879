"""How far a script's changes may move a model's answers. See journal/altered-code.md."""

from torch.nn import Module

from exactmerge.verify.trainer.asking import Answers
from exactmerge.verify.trainer.passes import Passes
from exactmerge.verify.trainer.rounding import Routing, gaps, usual_gap

# Of an answer's norm. Another kernel rounds otherwise, and may work in fewer bits than the weights have.
APART, APART_IN_FEW_BITS = 0.02, 0.1
ROUNDINGS = 2  # Between those two, the limit is this many times what another rounding does to this very model.
ROUNDINGS_AT_A_POSITION, DRAWS = 4, 8  # One position varies far more than the median, so the worst draw counts.
REPEATS = 4


def beyond_rounding(passes: Passes, asked: list[Module], here: Answers, published: Answers) -> float:
    """How far apart the answers are, or 0 if another rounding explains that."""
    if apart := _at_most_positions(passes, asked, here, published):
        return apart
    if are_alike(asked, here, published):
        return 0.0
    here = passes.altered(asked, chosen := Routing())
    return _by_hooks(passes, asked, here, chosen) or _at_any_position(passes, asked, here, chosen)


def are_alike(asked: list[Module], these: Answers, those: Answers) -> bool:
    pairs = [(these.get(each), those.get(each)) for each in asked]
    return all(usual_gap(*pair) <= APART and gaps(*pair).max() <= APART for pair in pairs)


def _at_most_positions(passes: Passes, asked: list[Module], here: Answers, published: Answers) -> float:
    apart = {each: usual_gap(here.get(each), published.get(each)) for each in asked}
    if (most := max(apart.values())) <= APART:
        return 0.0
    if most > APART_IN_FEW_BITS or not passes.is_coarse:
        return most
    # A head may give too few numbers for one pass to show how far rounding moves them.
    inner = [each for each in asked if len(set(each.modules()).intersection(asked)) == 1]
    rounded = passes.published(inner, seed=0)
    limits = {each: max(APART, ROUNDINGS * usual_gap(rounded.get(each), published.get(each))) for each in inner}
    return most if any(apart[each] > limit for each, limit in limits.items()) else 0.0


def _by_hooks(passes: Passes, asked: list[Module], here: Answers, chosen: Routing) -> float:
    """Hooks that leave half of the positions exactly as they are do not round otherwise, so they have no excuse."""
    unhooked = passes.unhooked(asked, Routing(chosen)) if passes.hooks else here
    for each in asked:
        if (apart := gaps(here.get(each), unhooked.get(each))).median() == 0 and apart.max() > APART:
            # A kernel on a GPU may not give the same sum twice.
            runs = ((passes.altered, here[each]), (passes.unhooked, unhooked[each])) * REPEATS
            if not any(gaps(run(asked, Routing(chosen)).get(each), first).any() for run, first in runs):
                return float(apart.max())
    return 0.0


def _at_any_position(passes: Passes, asked: list[Module], here: Answers, chosen: Routing) -> float:
    published = passes.published(asked, repeated := Routing(chosen))
    if not repeated.is_followed:
        return 0.0
    left = {each: gaps(here.get(each), published.get(each)) for each in asked}
    for seed in range(DRAWS):
        if not (left := {each: apart for each, apart in left.items() if apart.max() > APART}):
            break
        rounded = passes.published(asked, Routing(repeated), seed)
        for each, apart in left.items():
            left[each] = apart.where(apart > ROUNDINGS_AT_A_POSITION * gaps(rounded.get(each), published[each]), 0)
    return max((float(apart.max()) for apart in left.values() if apart.max() > APART), default=0.0)
