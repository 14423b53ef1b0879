"""An admin rests one site: no round asks it, waits for it or takes its upload. See journal/steering-sites.md."""

from msgspec.structs import replace

from exactmerge.errors import Refused, quote
from exactmerge.rounds import admin
from exactmerge.rounds.identity import identities
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View


def set_pause(view: View, name: str, site: str, paused: bool, now: float) -> Transaction | None:
    """It is in the site's lasting record, as a cap is, so neither a restore nor a take-over lifts it."""
    model, enrolment = view.model(name), admin.enrolment_of(view, name, site)
    if enrolment.moved_to:
        raise Refused(f"model {enrolment.moved_to} has taken {quote(site)} over; name that model", "conflict")
    if enrolment.token_hash is None:
        raise Refused(f"the token of {quote(site)} is revoked; `site rotate` lets the site back in", "conflict")
    site_id, record = identities.of(view, model, site)
    if record.paused == paused:
        return None
    records = {site_id: identities.after(record, "pause", model.id, now, paused=paused)}
    change = identities.recorded(view, site, records, {name: replace(enrolment, id=site_id)})
    return admin.logged(change, now, "pause_site" if paused else "resume_site", f"{name}: {quote(site)}")
