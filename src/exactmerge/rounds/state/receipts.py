"""The book that keeps each version's receipts for the model's life. See journal/receipts.md.

It only answers questions. No rule that accepts or counts an upload reads it.
"""

from collections import defaultdict
from collections.abc import Container, Iterator, Set

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.errors import Unavailable
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.formats.review import Measures
from exactmerge.rounds.state import books, key_of
from exactmerge.rounds.state.facts import BlobId, Identity
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import Model, View

BOOK = "receipts"
PAGE_SITES = 2_000  # A page is written in one transaction, and takes up to 170 bytes for each.


class Line(Struct, frozen=True, array_like=True):
    """One accepted upload."""

    site: int  # its number
    upload: str
    examples: int
    rounding_error: float
    unverified: bool | None
    factors: str  # these two as in its measures
    values: str
    set_aside: bool

    def receipt(self, model: str, site: str, round: int) -> Receipt:
        return Receipt(model, site, round, self.upload, self.examples, self.rounding_error, self.unverified)


class Page(Struct, frozen=True, array_like=True):
    """A round's lines for PAGE_SITES numbers in a row. One without lines shows that those sites had no upload."""

    round: int
    index: int
    lines: msgspec.Raw  # decoded only for the site that asks

    def read(self) -> list[Line]:
        return msgspec.json.decode(self.lines, type=list[Line])


def key(round: int, index: int) -> str:
    return f"{round:012}.{index:06}"


def page_count(model: Model) -> int:
    return model.next_number // PAGE_SITES + 1


def last_filed(view: View, model: Model) -> int:
    """The newest kept version whose last page is in the ledger, as a book's last row always is."""
    rows, index = books.Title(model.name, BOOK).rows, page_count(model) - 1
    return next((number for number in sorted(model.versions)[::-1] if rows + key(number, index) in view.rows), 0)


def counted_in(view: View, model: Model, round: int) -> set[str]:
    """The names of a round's uploads that counted, as far as its pages are still in the ledger."""
    keys = (books.Title(model.name, BOOK).rows + key(round, index) for index in range(page_count(model)))
    pages = (msgspec.json.decode(view.rows[each], type=Page) for each in keys if each in view.rows)
    return {line.upload for page in pages for line in page.read() if not line.set_aside}


def may_be_elsewhere(view: View, record: Identity, searched: Set[str], model_id: str) -> bool:
    """Whether an adapter of that model, or of any if none is named, may have counted at one that cannot tell."""
    lost, moved = record.models.keys() - searched, record.moved
    if moved and moved.times >= len(record.models) and moved.made_for != record.models[record.home]:
        lost |= {model_id} - {each.id for each in view.models.values()}  # 0.7.0 kept no id of those that it deleted.
    return model_id in lost if model_id else bool(lost)


def _line(model: Model, receipt: Receipt, measures: Measures, set_aside: bool) -> Line:
    own = (receipt.upload, receipt.examples, receipt.rounding_error, receipt.unverified)
    return Line(model.sites[receipt.site].number, *own, measures.factors, measures.values, set_aside)


def latest_line(model: Model, site: str) -> Line | None:
    receipt = model.receipt(site)
    return _line(model, receipt, model.entries[site].measures, model.is_set_aside(site)) if receipt else None


def lines_in(model: Model, receipts: Receipts, sites: Container[str]) -> Iterator[Line]:
    for set_aside, some in ((False, receipts.counted), (True, receipts.dropped)):
        for receipt in (each for each in some if each.site in sites):
            yield _line(model, receipt, receipts.measures.get(receipt.site, Measures()), set_aside)


def pages(model: Model, round: int, receipts: Receipts) -> list[Page]:
    """They leave erased sites out."""
    lines = defaultdict[int, list[Line]](list)
    for line in lines_in(model, receipts, {site for site, each in model.sites.items() if not each.erased}):
        if not line.site:
            raise Unavailable("the sites of an earlier release have yet to get their numbers")
        lines[line.site // PAGE_SITES].append(line)
    return [Page(round, index, msgspec.Raw(encode(lines[index]))) for index in range(page_count(model))]


def file(view: View, name: str, page: Page, read_from: BlobId) -> Transaction | None:
    """An erasure gives the version another blob before it reads the book, so no page can bring its site back."""
    model = view.model(name)
    if page.round not in model.versions or model.version_blob(page.round) != read_from:
        raise Unavailable(f"version {page.round} changed while its receipts were being filed")
    row = books.row(name, BOOK, key(page.round, page.index), page)
    if view.rows.get(row.key) == row.value:
        return None
    return Transaction((view.unchanged(key_of.version(name, page.round)), view.unchanged(key_of.model(name))), (row,))


def without(value: bytes, site: int) -> bytes:
    """A page without the site that has this number."""
    page = msgspec.json.decode(value, type=Page)
    if page.index != site // PAGE_SITES:
        return value
    return encode(replace(page, lines=msgspec.Raw(encode([line for line in page.read() if line.site != site]))))
