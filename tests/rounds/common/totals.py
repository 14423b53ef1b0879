"""What test_totals.py shares with other tests."""

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.formats.review import Measures
from exactmerge.rounds.state.facts import Claims, Copies, Enrolment, Entry, Precedent
from exactmerge.rounds.state.ledger import Change
from tests.rounds.toy import Toy


class Watched:
    """One view that follows every change, as a node's does."""

    def __init__(self, sites):
        self.view = Toy().view()
        self.model, self.sites = self.view.models["m"], [f"site{number}" for number in range(sites)]
        self.set_round(version_bytes=0, precedent=Precedent(0, Claims(30, 2), ()))
        for site in self.sites:
            self.put(f"site/m/{site}", Enrolment("hash"))

    def put(self, key, value):
        self.view.apply([Change(key, None if value is None else encode(value), self.view.revision + 1)])

    def set_round(self, **changes):
        self.put("model/m", replace(self.model.round, **changes))

    def set_policy(self, **changes):
        self.put("policy/m", replace(self.model.policy, **changes))

    def upload(self, site, examples=1, mask=b"\xc0", size=10, rounds_ago=0):
        number, name = self.model.round.number - rounds_ago, f"{self.view.revision:x}"
        self.put(f"entry/m/{site}", Entry(number, name, examples, 0.0, (name,), Measures(changes=mask)))
        self.put(self.model.blob(name, number).key("upload"), Copies("upload", size, ("a", "b")))
