"""Which updates and losses stand apart from the rest. Medians throughout, so that the outliers do not hide each other.

A rank's updates are larger than a lower rank's at equal training, so norms are compared among sites of like rank.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence

from exactmerge.errors import Refused
from exactmerge.formats.review import Measures
from exactmerge.rounds.state.facts import Usual, UsualNorm
from exactmerge.rounds.state.view import Model

FEWEST = 3  # values, of which one can stand apart
FEWEST_FOR_SPREAD = 8
DEVIATIONS = 4  # In a normal scatter, 1 site in 16,000 is further out.
LEADING_BITS = 4  # of the number of uploads so far that the usual norm is taken over: at least 8 in 9 of them
NORM_TIMES, LOSS_TIMES = 3.0, 1.5  # the least that stands apart, however alike the others are


def usual(values: Sequence[float], least_times: float) -> Usual:
    """Of positive values, which scatter by factors rather than by amounts."""
    logs = [math.log(value) for value in values]
    middle = statistics.median(logs)
    deviation = 1.4826 * statistics.median(abs(log - middle) for log in logs) if len(logs) >= FEWEST_FOR_SPREAD else 0
    return Usual(math.exp(middle), max(least_times, math.exp(min(DEVIATIONS * deviation, 100))))


def usual_norms(uploads: Iterable[Measures]) -> tuple[UsualNorm, ...]:
    """One for each power of two that ranks are near. A rank with few sites borrows from the nearest."""
    norms = defaultdict[int, list[tuple[int, float]]](list)
    for upload in uploads:
        if upload.rank and upload.update_norm:
            norms[round(math.log2(upload.rank))].append((upload.rank, upload.update_norm))
    found = []
    for power in sorted(norms):
        like: list[tuple[int, float]] = []
        for _, other in sorted((abs(other - power), other) for other in norms):
            like += norms[other] if len(like) < FEWEST else []
        if len(like) >= FEWEST:
            plain = usual([norm for _, norm in like], NORM_TIMES)
            scaled = usual([norm / math.sqrt(rank) for rank, norm in like], NORM_TIMES)
            found.append(UsualNorm(2**power, plain, scaled))
    return tuple(found)


def norm_ratio(usuals: Sequence[UsualNorm], upload: Measures) -> float | None:
    """An outlier's norm over the usual one, or None if it is no outlier.

    A norm grows with the rank, by at most its square root. An outlier is one at both ends of that range.
    """
    rank, norm = upload.rank, upload.update_norm
    if not usuals or not rank or norm is None:  # An upload of extras alone has rank 0, and none is like it.
        return None
    like = min(usuals, key=lambda item: abs(math.log(item.rank / rank)))
    both = ((norm / like.plain.median, like.plain), (norm / math.sqrt(rank) / like.scaled.median, like.scaled))
    if all(ratio > item.times for ratio, item in both):
        return min(ratio for ratio, _ in both)
    if all(ratio < 1 / item.times for ratio, item in both):
        return max(ratio for ratio, _ in both)
    return None


def usual_losses(uploads: Iterable[Measures]) -> dict[str, Usual]:
    """By the names of the metrics that are losses. An optimizer such as Adam hides bad labels from the norm."""
    values = defaultdict[str, list[float]](list)
    for upload in uploads:
        for name, value in upload.metrics.items():
            if value > 0 and "loss" in name.lower():
                values[name].append(value)
    return {name: usual(found, LOSS_TIMES) for name, found in values.items() if len(found) >= FEWEST}


def flags(upload: Measures, norms: Sequence[UsualNorm], losses: dict[str, Usual]) -> list[str]:
    found = []
    if (ratio := norm_ratio(norms, upload)) is not None:
        found.append(f"its update is {ratio:.3g} times the usual size at its rank")
    for name, value in upload.metrics.items():
        if name in losses and value > losses[name].median * losses[name].times:
            found.append(f"its {name} is {value:.3g}, where the median is {losses[name].median:.3g}")
    return found


def _usual_so_far(model: Model) -> tuple[UsualNorm, ...]:
    """Worked out afresh only when the round has grown by a share, so that all its uploads together cost linear time."""
    count = len(model.accepted)
    count -= count % (1 << max(0, count.bit_length() - LEADING_BITS))
    kept = model.usual_norms
    if kept is None or kept[0] is not model.round or kept[1] != count:
        sites = (receipt.site for receipt in model.accepted[:count] if not model.is_set_aside(receipt.site))
        whole = (measures for site in sites if not (measures := model.entries[site].measures).cut_short)
        kept = model.usual_norms = (model.round, count, usual_norms(whole))
    return kept[2]


def check_not_outlier(model: Model, upload: Measures) -> None:
    """Refuses an update that is too large both for the last round and for this one so far, as far as each can tell."""
    last = model.round.precedent.norms if model.round.precedent else ()
    if last and (norm_ratio(last, upload) or 0) < 1:
        return
    if (ratio := norm_ratio(_usual_so_far(model) or last, upload) or 0) > 1:
        raise Refused(
            f"the update is {ratio:.3g} times the usual size at its rank, and the model refuses outliers; "
            "check the learning rate, the number of steps and the data",
            "outlier",
        )
