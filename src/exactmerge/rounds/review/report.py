"""A round, site by site, and the means of its metrics."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from exactmerge.formats.manifest import Receipt, Receipts, Result
from exactmerge.formats.review import BASE_BITS, Measures, RoundMetrics, RoundReport, SiteReport
from exactmerge.rounds.review import exposure, obstacles, outliers, returning
from exactmerge.rounds.state.view import Model

METRICS_A_ROUND = 32  # those that the most sites sent; sites choose the names, and the means are kept for ever
COPIES_NAMED = 3
UNMEASURED = Measures()


def rounding_error(receipts: Receipts, results: Iterable[Result]) -> float:
    """Of the mean update, relative to its norm. Sites' errors are unbiased and independent, so their squares add."""
    total = sum(receipt.examples for receipt in receipts.counted)
    errors = (
        item.examples / total * receipts.measures.get(item.site, UNMEASURED).rounding_norm for item in receipts.counted
    )
    return math.hypot(*errors) / (math.hypot(*(result.update_norm for result in results)) or 1.0)


def metrics_of(number: int, receipts: Receipts) -> RoundMetrics:
    sent = defaultdict[str, list[tuple[int, float]]](list)
    for receipt in receipts.counted:
        for name, value in receipts.measures.get(receipt.site, UNMEASURED).metrics.items():
            sent[name].append((receipt.examples, value))
    kept = sorted(sent, key=lambda name: (-len(sent[name]), name))[:METRICS_A_ROUND]
    means = {
        name: math.fsum(weight * value for weight, value in sent[name]) / sum(weight for weight, _ in sent[name])
        for name in sorted(kept)
    }
    sites, examples = len(receipts.counted), sum(receipt.examples for receipt in receipts.counted)
    senders = {name: len(sent[name]) for name in means if len(sent[name]) < sites}
    return RoundMetrics(number, sites, examples, means, senders)


def _by_factors(receipts: Receipts) -> dict[str, list[str]]:
    senders = defaultdict[str, list[str]](list)
    for receipt in receipts.counted:
        if factors := receipts.measures.get(receipt.site, UNMEASURED).factors:
            senders[factors].append(receipt.site)
    return senders


def _rows(receipts: Receipts, exposed: Mapping[str, str]) -> list[SiteReport]:
    """Excluded sites stay in the comparison, so that an exclusion does not change who stands apart."""
    senders = _by_factors(receipts)
    total = sum(receipt.examples for receipt in receipts.counted)
    norms, losses = outliers.usual_norms(receipts.measures.values()), outliers.usual_losses(receipts.measures.values())

    withdrawn = frozenset(receipts.withdrawn)

    def row(receipt: Receipt, excluded: bool) -> SiteReport:
        measures = receipts.measures.get(receipt.site, UNMEASURED)
        flags = outliers.flags(measures, norms, losses)
        if others := [site for site in senders.get(measures.factors, [])[: COPIES_NAMED + 1] if site != receipt.site]:
            flags.append(f"its adapter is identical to that of {obstacles.listed(others[:COPIES_NAMED])}")
        if receipt.upload in withdrawn and not excluded:
            flags.append("its site has withdrawn it, but only after a site had fetched the version")
        suspect = bool(flags)
        if receipt.site in exposed:
            flags.append(f"the version gives much of its update away, since {exposed[receipt.site]}")
        return SiteReport(
            site=receipt.site,
            examples=receipt.examples,
            share=0.0 if excluded else receipt.examples / total,
            rank=measures.rank,
            update_norm=measures.update_norm,
            metrics=measures.metrics,
            quantized=measures.metrics.get(BASE_BITS, 16) < 16,
            flagged=bool(flags),
            flags=flags,
            excluded=excluded,
            upload=receipt.upload,
            suspect=suspect,
            unverified=receipt.unverified,
            own_code=measures.own_code,
            withdrawn=receipt.upload in withdrawn,
        )

    rows = [*(row(receipt, False) for receipt in receipts.counted), *(row(item, True) for item in receipts.dropped)]
    return sorted(rows, key=lambda row: (not row.suspect, not row.flagged, row.site))


def published(model: Model, number: int, receipts: Receipts) -> RoundReport:
    version, metrics, exposed = model.kept(number), metrics_of(number, receipts), exposure.find(model, number, receipts)
    return RoundReport(
        model=model.name,
        round=number,
        state="published",
        manifest=version.manifest,
        means=metrics.means,
        obstacles=[],
        sites=_rows(replace(receipts, withdrawn=(*receipts.withdrawn, *version.kept_withdrawn)), exposed),
        exposed=exposed,
        senders=metrics.senders,
        restores=version.restores,
    )


def under_way(model: Model) -> RoundReport:
    number, found = model.round.number, obstacles.of(model)
    if "report" not in model.memo:
        receipts, exposed = model.receipts, exposure.under_way(model)
        model.memo["report"] = metrics_of(number, receipts), exposed, _rows(receipts, exposed)
    metrics, exposed, rows = model.memo["report"]
    return RoundReport(
        model=model.name,
        round=number,
        state="open" if model.round.open else "blocked" if found else "held" if model.held else "merging",
        manifest=model.held.manifest if model.held else None,
        means=metrics.means,
        obstacles=found,
        sites=rows,
        exposed=exposed,
        senders=metrics.senders,
        restores=model.round.restores,
        returned=model.round.has_returned,
        missing=returning.missing(model),
    )
