"""What a site that trains privately tells the cluster before an upload, and asks before it pays for one."""

from typing import Annotated

from msgspec import Meta, Struct

from exactmerge.errors import Refused

TIMES_MEDIAN = 100

Random = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]
Positive = Annotated[int, Meta(ge=1, le=1 << 40)]


class Charge(Struct, frozen=True):
    """A round that a site has paid for from its privacy budget, whatever becomes of the upload."""

    id: Random  # by which a repeat is told from another payment
    budget: Random  # the same in every copy of the budget's file
    rounds: Positive  # that the budget has paid for, with this one
    round: Positive


class Standing(Struct, frozen=True):
    """The site judges its claim itself: its count of records must not leave it before that is paid for."""

    cap: int | None
    most: int | None  # that it may claim if it has no cap
    charge: Charge | None  # its last
    earlier: dict[str, int] = {}  # the rounds that its other budgets have paid for, by their ids
    paid_before: int | None = None  # private rounds, if its last push was to a model that this one took it over from
    has_precedent: bool = False  # whether an earlier round's claims and updates are the measure in this one

    def paid_by(self, budget: str) -> int:
        return self.charge.rounds if self.charge and self.charge.budget == budget else self.earlier.get(budget, 0)

    def claim(self, examples: int) -> int:
        if self.cap:
            return min(examples, self.cap)
        check_not_dominant(examples, self.most)
        return examples


def check_not_dominant(examples: int, most: int | None) -> None:
    if most is not None and examples > most:
        raise Refused(
            f"the upload claims {examples:,} examples: going by the last round, that is over half of the weight and "
            f"over {TIMES_MEDIAN} times the median claim. If it is right, ask the admin for a cap that covers it "
            "(`exactmerge site cap`)",
            "dominant_site",
        )
