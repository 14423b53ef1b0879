"""Who counted in each version, for the model's life: a book with one bit for each site, by its number."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.formats.documents import decode, encode
from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.formats.pack import digest
from exactmerge.formats.people import SiteHistory, SiteVersion
from exactmerge.rounds.state import books, key_of
from exactmerge.rounds.state.facts import Enrolment
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.site_sets import last_number
from exactmerge.rounds.state.view import Model, View
from exactmerge.rounds.state.write_batches import cut

ERASED = "erased-"  # how each alias begins
BOOK = "counted"


class Part(Struct, frozen=True, array_like=True):
    version: int
    published_at: float
    counted: bytes  # the site with number 0 would be in the highest bit of the first byte
    set_aside: bytes


def alias(model: Model, enrolment: Enrolment) -> str:
    """What stands for a site once it is erased."""
    return f"{ERASED}{digest(encode([model.round.model_id, enrolment.number]))[:12]}"


def numbered(sites: Mapping[str, Enrolment], round: int) -> Iterator[tuple[str, Enrolment]]:
    """Those that a release before 0.7.0 has enrolled."""
    for number, site in enumerate((site for site in sites if not sites[site].number), last_number(sites) + 1):
        yield site, replace(sites[site], number=number, numbered_in=round)


def numbering(view: View) -> Iterator[Callable[[View], Transaction | None]]:
    """The steps that give those their numbers. Each node takes them as it starts, and all give the same."""

    def step(view: View, name: str, sites: list[tuple[str, Enrolment]]) -> Transaction | None:
        known = view.models[name].sites if name in view.models else {}
        left = ((site, each) for site, each in sites if site in known and not known[site].number)
        return view.put_new(Put(key_of.site(name, site), encode(each)) for site, each in left)

    for model in view.finished_models:
        for sites in cut(list(numbered(model.sites, model.round.number)), lambda item: len(encode(item))):
            yield partial(step, name=model.name, sites=sites)


def _bits(model: Model, receipts: Iterable[Receipt]) -> bytes:
    return bits_of(model, (receipt.site for receipt in receipts))


def bits_of(model: Model, sites: Iterable[str]) -> bytes:
    numbers = [model.sites[site].number for site in sites if site in model.sites]
    return np.packbits(np.bincount(numbers)).tobytes() if numbers else b""


def has(bits: bytes, number: int) -> bool:
    return number // 8 < len(bits) and bool(bits[number // 8] << number % 8 & 0x80)


def part(model: Model, number: int, published_at: float, receipts: Receipts) -> Part:
    return Part(number, published_at, _bits(model, receipts.counted), _bits(model, receipts.dropped))


def row(model: Model, published_at: float, receipts: Receipts) -> Put:
    """For the publish of the round under way."""
    return books.row(
        model.name, BOOK, f"{model.round.number:012}", part(model, model.round.number, published_at, receipts)
    )


def last_counted(view: View, model: Model) -> list[int]:
    """The numbers of the sites in the newest version that had uploads. A book's last row is always in the ledger."""
    _, last = books.loose(view, books.Title(model.name, BOOK))[-1]
    counted = decode(memoryview(last), Part, "a row of who counted").counted
    return [number for number in range(8 * len(counted)) if has(counted, number)]


def undone_versions(model: Model) -> set[int]:
    """The versions that the newest is not built on, because of rollbacks."""
    undone, reached = set[int](), model.version
    for number, to in sorted(model.rollbacks.items(), reverse=True):
        if number <= reached:
            undone.update(range(to + 1, number))
            reached = to
    return undone


def history(model: Model, site: str, enrolment: Enrolment, parts: Iterable[Part], lost_until: int = 0) -> SiteHistory:
    undone, versions, set_aside = undone_versions(model), [], []
    for each in parts:
        if has(each.counted, enrolment.number):
            versions.append(SiteVersion(each.version, each.published_at, each.version in undone))
        elif has(each.set_aside, enrolment.number):
            set_aside.append(each.version)
    if model.has_upload_of(site) and model.is_set_aside(site):
        set_aside.append(model.round.number)
    earlier = range(max(1, enrolment.first_round), enrolment.numbered_in)
    unknown = max((number for number in earlier if number not in model.versions), default=0)
    return SiteHistory(model.name, site, alias(model, enrolment), versions, set_aside, max(unknown, lost_until))
