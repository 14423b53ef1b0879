"""Refuses a site's token that has expired, and renews one that is due. The rules are in rounds/identity/expiry.py."""

from itertools import islice

from exactmerge.formats.names import SiteName
from exactmerge.formats.renewals import RENEWAL_HEADER
from exactmerge.rounds.identity import expiry
from exactmerge.server import host
from exactmerge.server.gateway.call import Call
from exactmerge.server.gateway.services import Services

NOTED_AT_ONCE = 60  # in one transaction, to stay within etcd's limit
NOTE_EVERY_S = 1.0


def end_of_token(call: Call, named: SiteName) -> float | None:
    view = call.services.view
    model = view.model(named.model, unfinished=True)
    return expiry.end_of(view, model, named.site, call.renewal) if named.site in model.sites else None


async def dating(call: Call, lifetime_s: float | None) -> float:
    """The time for an admin's change from which this lifetime of tokens will run."""
    return (await call.services.clock.read()).agreed() if lifetime_s else host.wall()


async def check_expiry(call: Call, named: SiteName) -> None:
    """As the request begins, so a long transfer is not cut."""
    if end_of_token(call, named) is None:
        return
    call.time = time = await call.services.clock.read()

    def check(_: object) -> None:
        if (end := end_of_token(call, named)) is not None and end <= time.latest:
            expiry.check(named, end, time.earliest)
            time.agreed()

    await call.services.mirror.check(check)


def renew(call: Call) -> float | None:
    """Returns when the token expires as it was sent. Only for routes whose answers no cache may keep."""
    view, named = call.services.view, call.caller
    if not (call.site and named and (end := end_of_token(call, named))):
        return None
    model = view.models[named.model]
    if call.renewal and int(end) > (expiry.known_end(view, model, named.site) or end):
        call.services.renewals_seen[named] = call.renewal
    if time := call.time:
        dated = min(time.latest, max(time.earliest, expiry.surely_past(view, model, named.site, call.renewal)))
        if renewal := expiry.renewal_due(view, model, named.site, end, time.latest, dated):
            call.answer_headers[RENEWAL_HEADER] = str(renewal)
    return end


async def heed_other_signatures(services: Services, lifetime_s: float = 0) -> None:
    now = (await services.clock.read()).latest
    await services.mirror.transact(lambda view: expiry.heed_other_signatures(view, now, lifetime_s))


async def note_seen(services: Services) -> None:
    """What a failure or a restart loses is seen again at the site's next poll."""
    if expiry.lacks_own_key(services.view) and services.store.holdings.incarnation:  # By then no older node runs.
        await heed_other_signatures(services)
    seen = services.renewals_seen
    if batch := {named: seen.pop(named) for named in list(islice(seen, NOTED_AT_ONCE))}:
        await services.mirror.transact(lambda view: expiry.note_seen(view, batch))
