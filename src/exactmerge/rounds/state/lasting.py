"""The facts about sites that are never rolled back, as one ledger, note or snapshot has them."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace

from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import decode, encode
from exactmerge.rounds.identity import expiry, identities
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Identity
from exactmerge.rounds.state.tables import MERGE, TABLES
from exactmerge.rounds.state.view import Roster, View

PREFIXES = tuple(f"{name}/" for name, table in TABLES.items() if table.fate is MERGE)


@dataclass
class Lasting:
    models: list[Roster] = field(default_factory=list)  # for their sites that have no record yet; see old_sites.py
    records: identities.Records = field(default_factory=dict)
    ended: dict[str, set[str]] = field(default_factory=dict)  # by model id; see tokens.py
    dates: dict[str, dict[str, bytes]] = field(default_factory=dict)  # by model id and item; see expiry.py
    reached: dict[str, int] = field(default_factory=dict)  # by model id; see returning.py
    restored: frozenset[str] = frozenset()  # the ids of those of its models that are being restored

    @classmethod
    def of(cls, view: View) -> "Lasting":
        """It shares the view's records, which are most of the facts and are decoded already."""
        facts = view.values_under(*(prefix for prefix in PREFIXES if prefix != key_of.identity("")))
        old_dates = view.values_under("expiry/")
        for model in view.finished_models:
            old = f"expiry/{model.name}/"
            items = {key.removeprefix(old): value for key, value in old_dates.items() if key.startswith(old)}
            facts = expiry.from_format_7(model.round, model.policy, items) | facts
        return replace(cls.read(facts, view.finished_models), records=dict(view.identities))

    @classmethod
    def read(cls, facts: Mapping[str, bytes], models: Iterable[Roster] = ()) -> "Lasting":
        found = cls(list(models))
        for key, value in facts.items():
            match key.split("/"):
                case ["identity", site_id]:
                    found.records[site_id] = decode(value, Identity, "a site's record")
                case ["token", model_id, "ended", tombstone]:
                    found.ended.setdefault(model_id, set()).add(tombstone)
                case [expiry.TABLE, model_id, item]:
                    found.dates.setdefault(model_id, {})[item] = value
                case ["reached", model_id]:
                    found.reached[model_id] = decode(value, int, "a version's number")
                case _:
                    raise Refused(f"{quote(key)} is no fact about sites")
        return found

    def facts(self) -> Iterator[tuple[str, bytes]]:
        yield from ((key_of.identity(site_id), encode(record)) for site_id, record in self.records.items())
        yield from ((key_of.reached(model_id), encode(version)) for model_id, version in self.reached.items())
        for model_id, tombstones in self.ended.items():
            yield from ((key_of.token(model_id, tombstone), b"1") for tombstone in sorted(tombstones))
        for model_id, items in self.dates.items():
            yield from ((expiry.key(model_id, item), value) for item, value in items.items())
