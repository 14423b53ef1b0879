"""A site's calls and a round's end on the real rules, beside the admin's commands of fleet_rules.py."""

from typing import NamedTuple

from exactmerge.client.site.withdrawal_notes import WithdrawalNotes
from exactmerge.formats.api import Latest
from exactmerge.formats.charges import Charge
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.formats.review import Measures
from exactmerge.formats.upload import Cover
from exactmerge.formats.withdrawal import Withdrawals, Withdrawing
from exactmerge.rounds import charges, refusals, rules
from exactmerge.rounds.identity import identities, pausing, withdrawal
from exactmerge.rounds.scores import filing
from exactmerge.rounds.state.facts import Placed, Version


class Pull(NamedTuple):
    version: int
    manifest: str
    heeded: str


class Folder:
    """It does what client/site/push/withdrawing.py does, with the same notes."""

    def __init__(self, site):
        self.site, self.notes, self.seen = site, WithdrawalNotes(), {}

    def note_withdrawal(self, name, own_id):
        self.notes = self.notes.with_new(self.site, name, self.seen.get(name), own_id)

    def call(self, fleet, name, now):
        model = fleet.view.models[name]
        self.seen = {name: model.id}
        latest = Latest(model.version, "", True, None, [], model_id=model.id, heeded=model.sites[self.site].heeded)
        if not self.notes.agree_with(self.site, latest):
            for each in sorted(self.notes.ids(self.site, self._known(fleet, name))):
                fleet.commit(withdrawal.declare(fleet.view, name, self.site, Withdrawing(id=each), "", now))
            self.notes = self.notes.having_heard(self.site, self._known(fleet, name))

    def _known(self, fleet, name):
        _, record = identities.of(fleet.view, fleet.view.models[name], self.site)
        return Withdrawals(record.withdrawal_ids, record.heeded, record.models)


def pull(fleet, name, site):
    model = fleet.view.models[name]
    return Pull(model.version, model.versions[model.version].manifest, model.sites[site].heeded)


def push(fleet, name, site, start, upload, is_proven, metrics, now):
    holders, model = fleet.running_nodes(), fleet.view.models[name]
    claims = start.version, start.manifest, 1, is_proven, not is_proven
    cover = Cover(site, *claims, verified=is_proven, heeded=start.heeded, format=Cover.NEWEST)
    hashed, measures = model.sites[site].token_hash, Measures(metrics=metrics)
    offer = rules.Offer(
        name, upload, cover, upload, hashed, model.policy.max_update, refusals.of(model, site).count, measures
    )
    fleet.commit(rules.accept(fleet.view, offer, Placed(model.blob(upload, start.version + 1), 1, holders), now))


def publish(fleet, name, now):
    """As on a cluster, the same uploads on the same parent make the same version."""
    model = fleet.view.models[name]
    manifest = digest(encode([model.versions[model.version].manifest, [each.upload for each in model.counted]]))
    version = Version(manifest, "blob", len(model.counted), now, now, 0, 0, None)
    fleet.commit(rules.move_on(fleet.view, model, version))


def pause(fleet, name, site, paused, now):
    fleet.commit(pausing.set_pause(fleet.view, name, site, paused, now))


def pay(fleet, name, site, budget, rounds, own_id):
    model = fleet.view.models[name]
    fleet.commit(charges.note(fleet.view, model, site, Charge(own_id, budget, rounds, model.round.number)))


def is_private(fleet, name, site):
    """To `train`, and to the route of scores."""
    model = fleet.view.models[name]
    standing = charges.standing(fleet.view, model, site)
    return bool(standing.charge or standing.paid_before) and bool(filing.why_private(fleet.view, model, site))
