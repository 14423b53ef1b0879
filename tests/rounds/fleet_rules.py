"""An admin's commands on the real rules, in a ledger that is a dict. Each does what its route and its client do."""

import secrets
from itertools import starmap

from msgspec.structs import replace

from exactmerge.errors import ExactMergeError
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.names import SiteName, named_in, token_hash
from exactmerge.recovery.founding import first_view
from exactmerge.recovery.survey import Candidate, Survey
from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup, going_back
from exactmerge.rounds.archive.saved_view import as_view
from exactmerge.rounds.identity import erasure, expiry, takeover
from exactmerge.rounds.state import lineage
from exactmerge.rounds.state.checksums import with_checksums
from exactmerge.rounds.state.facts import Cluster, Enrolment, Member, Placed, Presence, Round, Version
from exactmerge.rounds.state.lasting import Lasting
from exactmerge.rounds.state.ledger import Change, Is, NotWritten, Put, Snapshot, Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.gateway.access import check_site_token
from exactmerge.server.ledger.bounds import check_transaction


class Fleet:
    def __init__(self):
        self.view, self.stretch = View(), secrets.token_hex(6)
        self.put({"cluster": Cluster(secrets.token_hex(6), 3, format=Cluster.NEWEST)})

    def commit(self, transaction):
        if transaction is None:
            return
        view, transaction = self.view, lineage.following(lineage.NOWHERE, self.stretch, transaction)
        check_transaction(with_checksums(transaction))
        for guard in transaction.guards:
            assert guard == (view.unchanged(guard.key) if isinstance(guard, Is) else guard)
            assert not isinstance(guard, NotWritten) or guard.after == view.revision
        changes, revision = [], view.revision + 1
        for write in transaction.writes:
            if isinstance(write, Put):
                changes.append(Change(write.key, write.value, revision))
            else:
                keys = [key for key in view.raw if key.startswith(write.key)] if write.prefix else [write.key]
                changes += [Change(key, None, revision) for key in keys if key in view.raw]
        view.apply(changes)

    def put(self, facts):
        self.commit(Transaction((), tuple(Put(key, encode(value)) for key, value in facts.items())))

    def running_nodes(self):
        """They are started once a blob needs holders, also after a recovery."""
        for node in {"a", "b"} - self.view.live:
            self.commit(admin.start_node(self.view, node, Member(f"http://{node}", node)))
            self.put({f"alive/{node}": Presence(self.view.revision)})
        return {node: self.view.incarnation(node) for node in "ab"}

    def create(self, name, model_id, lifetime_s=None):
        self.put(
            {
                f"model/{name}": Round(model_id, "layout", 1, 1, True, 0),
                f"policy/{name}": Policy(token_lifetime_s=lifetime_s),
                f"version/{name}/0": Version("manifest", "blob", 0, 0, 0, 0, 0, None),
            }
        )

    def delete(self, name, now):
        self.commit(admin.delete_model(self.view, name, self.view.models[name].id, now))

    def add(self, name, site, token, now):
        self.commit(admin.add_sites(self.view, name, {site: Enrolment(token_hash(token))}, now))

    def set_token(self, name, site, token, now):
        self.commit(admin.set_token(self.view, name, site, token and token_hash(token), now))

    def cap(self, name, site, cap, now):
        self.commit(admin.set_cap(self.view, name, site, cap, now))

    def set_epsilon(self, name, site, epsilon, now):
        self.commit(admin.set_site_settings(self.view, name, site, {"epsilon": epsilon}, now))

    def set_lifetime(self, name, seconds, now):
        self.commit(admin.set_policy(self.view, name, {"token_lifetime_s": seconds}, now))

    def take_over(self, name, source, now):
        sites = sorted(self.view.models[source].sites)
        for first in range(0, len(sites) or 1, takeover.AT_ONCE):
            batch = sites[first : first + takeover.AT_ONCE]
            self.commit(takeover.move(self.view, source, name, batch, now, accepts_differences=True))

    def confirm(self, name, now):
        self.commit(admin.confirm_sites(self.view, name, now))

    def erase(self, name, site, now):
        if name in self.view.models and site in self.view.models[name].sites:
            self.commit(erasure.begin(self.view, name, site, now))
            while alias := erasure.alias_during(self.view.models[name], site):
                self.commit(erasure.next_write(self.view, name, site, alias))
        self.commit(erasure.leave_earlier_models(self.view, name, site, (), now))

    def back_up(self, now):
        return decode(encode(backup.snapshot(self.view, now)), backup.Backup, "the snapshot")

    def restore(self, taken, name, others, now):
        """`others` are the further snapshots that its backup has."""
        saved = next(each for each in taken.models if each.name == name)
        known = [backup.lasting_of(each) for each in (self.back_up(now), *others)]
        (saved,) = backup.with_all_that_lasts([saved], backup.lasting_of(taken), known)
        self.commit(backup.begin(self.view, saved))
        for blob in saved.blobs:
            placed = Placed(saved.id_of(blob), blob.size, self.running_nodes())
            begun = backup.restoring(self.view, name, saved.id)
            self.commit(backup.add_blob(self.view, name, begun, placed, blob.kind))
        finishing = backup.Finishing(self.view, saved, now)
        for step in finishing.steps:
            self.commit(step(self.view))
        self.commit(finishing.end(self.view, now))

    def copy(self):
        return View.of(Snapshot(self.view.revision, list(self.view.raw.values())))

    def recover(self, chosen, others, now):
        """From a copy of a ledger or from a snapshot. `others` are the ledgers that the recovery can still read."""
        if isinstance(chosen, View):
            candidate = Candidate("copy:old", chosen)
        else:
            facts = starmap(Put, backup.lasting_of(chosen).facts())
            candidate = Candidate("snapshot:old", as_view(chosen.models, facts))
        notes = [Candidate(f"note:{number}", view) for number, view in enumerate(others)]
        survey = Survey([candidate, *notes], unreachable_nodes={"lost": "its disk is gone"})
        new = replace(self.view.cluster, id=secrets.token_hex(6))
        self.view, self.stretch = first_view(survey, candidate, new, now), secrets.token_hex(6)

    def hear(self, note, now):
        """As when a node that was away during a recovery returns."""
        for step in going_back.steps(self.view, [Lasting.of(note)], now):
            self.commit(step(self.view))

    def place_of(self, token, renewal, now):
        """The model at which the token works, or the code of its refusal."""
        claimed = takeover.holder(self.view, named_in(token), token)
        try:
            check_site_token(self.view, claimed, token)
        except ExactMergeError as error:
            return error.code
        end = expiry.end_of(self.view, self.view.models[claimed.model], claimed.site, renewal)
        return "expired" if end is not None and end <= now else claimed.model

    def renew(self, name, site, renewal, now):
        """The new renewal, if one is due. The site then shows it."""
        model = self.view.models[name]
        end = expiry.end_of(self.view, model, site, renewal)
        if end and (due := expiry.renewal_due(self.view, model, site, end, now)):
            self.commit(expiry.note_seen(self.view, {SiteName(name, site): due}))
            return due
        return None
