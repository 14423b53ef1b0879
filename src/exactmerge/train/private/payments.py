"""What the cluster knows of the private rounds that a site has paid for."""

import secrets

from exactmerge.client.http.transport import route
from exactmerge.client.site.site import Site
from exactmerge.formats.api import Latest
from exactmerge.formats.charges import Charge, Standing
from exactmerge.formats.review import PRIVATE_ROUNDS
from exactmerge.train.patience import patiently


def standing(site: Site) -> Standing:
    return patiently(lambda: site.run(site.transport.get(route("models", site.model, "charge"), Standing)))


def tell(site: Site, budget: str, rounds: int, round: int) -> None:
    """No byte of the upload may leave before this has returned."""
    path, charge = route("models", site.model, "charge"), Charge(secrets.token_hex(16), budget, rounds, round)
    patiently(lambda: site.run(site.transport.ask("PUT", path, type(None), charge)))


class Payments:
    """With `new_records`, what the cluster shows as `train` starts was paid for other records. Nothing later was."""

    def __init__(self, latest: Latest, standing: Standing, new_records: bool) -> None:
        self._other_receipt, self._other_charge = (latest.receipt, standing.charge) if new_records else (None, None)
        self._new_records = new_records

    def has_pushed(self, latest: Latest, standing: Standing) -> bool:
        elsewhere = standing.paid_before is not None and not self._new_records
        return elsewhere or latest.receipt != self._other_receipt or standing.charge != self._other_charge

    def rounds(self, latest: Latest, standing: Standing, budget: str = "") -> int:
        """That were paid for on this file's records. `budget` is the id of the one in use."""
        uploaded = 0 if latest.receipt == self._other_receipt else int(latest.metrics.get(PRIVATE_ROUNDS, 0))
        if (charge := standing.charge) is None:
            return max(uploaded, standing.paid_by(budget), 0 if self._new_records else standing.paid_before or 0)
        is_last = charge != self._other_charge and charge.round > latest.last_pushed
        return max(uploaded, charge.rounds if is_last else 0, standing.paid_by(budget))
