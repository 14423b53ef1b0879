"""The routes by which a site declares that it has withdrawn records, and learns what the cluster has of that."""

from exactmerge import limits
from exactmerge.formats.names import SiteName
from exactmerge.formats.withdrawal import Withdrawal, Withdrawals, Withdrawing, new_withdrawal_id
from exactmerge.rounds.identity import identities, withdrawal
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.gateway.access import check_site_token
from exactmerge.server.gateway.call import MODEL, Access, Call, Routes

routes = Routes()


@routes.add("PUT", MODEL + "/withdrawal", Access.SITE, body=Withdrawing, answer=Withdrawal)
async def withdraw(call: Call) -> Withdrawal:
    """Declare that records were withdrawn. No work that this site has done so far can count from then on."""
    site, asked, spare_id = call.site or "", await call.json(Withdrawing, limits.SITE_JSON_BYTES), new_withdrawal_id()

    def decide(view: View) -> Transaction | None:
        check_site_token(view, SiteName(call.model.name, site), call.token)
        return withdrawal.declare(view, call.model.name, site, asked, spare_id, host.wall())

    await call.services.mirror.transact(decide, "withdraw")
    model = call.model
    check_site_token(call.services.view, SiteName(model.name, site), call.token)
    return Withdrawal(model.name, model.sites[site].withdrawn or 0, model.receipt(site), model.is_set_aside(site))


@routes.add("GET", MODEL + "/withdrawal", Access.SITE, answer=Withdrawals)
async def withdrawals(call: Call) -> Withdrawals:
    """The ids of this site's withdrawals. A site that keeps them can tell a cluster that has lost some."""
    _, record = identities.of(call.services.view, call.model, call.site or "")
    return Withdrawals(record.withdrawal_ids, record.heeded, record.models)
