"""Makes a refusal final. A paused node may hold an earlier attempt at the same upload, and accept it much later.

So a site is told of a refusal only once the ledger has it, under a number. An attempt says the highest number that its
sender knew of, and cannot be accepted if its upload has been refused since. A new push of the same bytes can, as after
the admin has raised a cap.

An upload is the adapter and its weight. Its bytes vary with the tolerance and the route, so a refusal has both names.
Those depend on the start, which a refused form may not state, so it is also known by its values. A form whose values
cannot be read is known by its files.

There is no exception for an attempt that adds `assume_start` or a proof. Only the number shows which came first.
"""

from typing import NamedTuple

from msgspec.structs import replace

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.formats.review import Refusal
from exactmerge.formats.text import printable
from exactmerge.formats.upload import adapter_name
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import MISSES, Entry, Refusals
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import Model, View

KEPT = 5  # for each site
NAMES_KEPT, NAME_CHARACTERS = 128, 12  # of those before them. Past that, a site must show that it knows of them all.
MESSAGE_CHARACTERS = 500


class Named(NamedTuple):
    """An upload to a round."""

    round: int
    pack: str
    adapter: str = ""  # its `adapter_name`, if that is known
    values: str = ""  # likewise, from its `values_digest`

    def has_adapter(self, factors: str, values: str, examples: int) -> bool:
        """An adapter has other bytes by another route, and other factors from another start. It is still one upload."""
        pairs = ((self.adapter, factors), (self.values, values))
        return any(name and name == adapter_name(known_by, examples) for name, known_by in pairs)

    def is_entry(self, entry: Entry) -> bool:
        is_alike = self.has_adapter(entry.recent[0], entry.measures.values, entry.examples)
        return self.pack == entry.upload or (is_alike and self.round == entry.round)

    def is_refused_by(self, refusal: Refusal) -> bool:
        is_alike = bool(self.adapter) and self.adapter == refusal.adapter
        return self.pack == refusal.upload or (is_alike and self.round == refusal.round)

    @property
    def short_names(self) -> list[str]:
        return [self.pack[:NAME_CHARACTERS], short(self.adapter)]


def short(name: str) -> str:
    return name and digest(name.encode())[:NAME_CHARACTERS]


def key(model: Model, site: str) -> str:
    return key_of.refusal(model.name, site)


def of(model: Model, site: str) -> Refusals:
    return model.refusals.get(site, Refusals())


def newest(model: Model) -> list[Refusal]:
    return sorted((item for known in model.refusals.values() for item in known.recent), key=lambda item: -item.time)


def check_not_refused(model: Model, site: str, upload: Named, again: int, form: str = "") -> None:
    """`again` is the number of the last refusal that the sender knew of."""
    known = of(model, site)
    earlier = next(filter(upload.is_refused_by, known.recent), None)
    if earlier and earlier.number > again:
        raise Refused(f"this upload was refused before: {earlier.message}", "refused_before")
    names = [form, short(upload.values), *(() if earlier else upload.short_names)]
    last = max([known.forgotten, *(known.named.get(name, 0) for name in names if name)])
    if upload.round <= known.forgotten_round and last > again:
        raise Refused("this upload may be one of those that were refused before", "refused_before")


def of_all_so_far(model: Model, known: Refusals) -> Refusals:
    """For a site that was turned away for its token, which left no record of what it had sent."""
    return replace(known, forgotten=known.count + 1, forgotten_round=model.round.number)


def _is_accepted(model: Model, entry: Entry, upload: Named | None, form: str) -> bool:
    if upload:
        return upload.is_entry(entry)
    has_values = bool(form) and form == short(adapter_name(entry.measures.values, entry.examples))
    return has_values and entry.round == model.round.number


def refuse(
    view: View, model: Model, site: str, upload: Named | None, error: Refused, now: float, form: str = ""
) -> Transaction:
    if site not in model.sites or model.sites[site].erased:
        raise Unavailable("the site has been erased meanwhile")
    known, entry = of(model, site), model.entries.get(site)
    if entry and _is_accepted(model, entry, upload, form) and not model.is_set_aside(site):
        raise Unavailable(f"{error}. But another attempt at this upload is accepted; ask again")
    cause = (error.code, printable(str(error))[:MESSAGE_CHARACTERS])
    same = [item for item in known.recent if upload and upload.is_refused_by(item)]
    if same and error.code in ("refused_before", "round_closed"):  # Or the work would pass for merely late.
        cause = (same[0].code, same[0].message)
    number, pack, adapter, _ = upload or (None, None, "", "")
    # It takes the place of an earlier refusal of the same bytes, so it must hold for all that one held for.
    adapter = adapter or next((item.adapter for item in same), "")
    fresh = Refusal(now, site, number, pack, *cause, known.count + 1, adapter)
    recent = [fresh, *(item for item in known.recent if not (pack and item.upload == pack))]
    forgotten, forgotten_round, named = known.forgotten, known.forgotten_round, dict(known.named)
    if forgotten_round < model.round.number:  # No attempt at an earlier round can be accepted any more.
        forgotten, named = 0, {}
    if len(recent) > KEPT and (oldest := recent.pop()).round is not None:
        named |= dict.fromkeys(Named(oldest.round, oldest.upload or "", oldest.adapter).short_names, oldest.number)
        forgotten_round = max(forgotten_round, oldest.round)
    if (start_free := form or (upload and short(upload.values))) and error.code not in ("round_closed", "set_aside"):
        named[start_free], forgotten_round = fresh.number, max(forgotten_round, model.round.number)
    if len(named) > NAMES_KEPT:
        forgotten, named = max(named.values()), {}
    relied_on = (key(model, site), key_of.entry(model.name, site), key_of.site(model.name, site))
    noted = replace(known, recent=tuple(recent), forgotten=forgotten, forgotten_round=forgotten_round, named=named)
    if number and error.code == "round_closed":
        noted = replace(noted, missed=tuple(sorted({*known.missed, number})[-MISSES:]))
    return Transaction(tuple(map(view.unchanged, relied_on)), (Put(key(model, site), encode(noted)),))
