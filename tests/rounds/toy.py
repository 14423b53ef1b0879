"""A ledger in a dict, so that a scenario can hold an old view while others move on."""

import secrets

from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout, Matrix, Tensor
from exactmerge.formats.manifest import Manifest, Piece, Result
from exactmerge.formats.review import Measures
from exactmerge.formats.upload import Cover
from exactmerge.rounds import admin, rules
from exactmerge.rounds.archive import backup
from exactmerge.rounds.state import audit_log, lineage
from exactmerge.rounds.state.facts import BlobId, Cluster, Enrolment, Member, Placed, Presence, Recorded
from exactmerge.rounds.state.ledger import Change, Is, Put, Reached, Snapshot, Transaction
from exactmerge.rounds.state.view import View
from tests.rounds.declared import check_fact

LAYOUT = Layout(
    tuple(Tensor(key, "F32", (4, 4), "model.safetensors") for key in "pq"),
    (),
    tuple(Matrix(key, key, "linear", "F32", 4, 4) for key in "pq"),
)


class Toy:
    def __init__(self, nodes="abc", zones=None, sites="xyz", **policy):
        self.revision, self.keys, self.stretch = 0, {}, secrets.token_hex(6)
        self.put("cluster", Cluster("id", 3))
        for node, zone in zip(nodes, zones or nodes, strict=True):
            self.start(node, zone)
        self.create("m1", sites, **policy)

    def create(self, model_id, sites="xyz", **policy):
        layout = Placed(BlobId(model_id, 0, "layout"), 1, self.holders("ab"))
        policy = Policy(**{"min_sites": 1, "allow_unverified": True} | policy)
        assert self.commit(admin.create_model(self.view(), "m", LAYOUT, policy, layout, 0))
        self.finish()
        assert self.commit(admin.add_sites(self.view(), "m", {site: Enrolment("hash") for site in sites}, 0))

    def view(self):
        return View.of(Snapshot(self.revision, list(self.keys.values())))

    def model(self):
        return self.view().models["m"]

    def commit(self, transaction):
        for write in transaction.writes:
            if isinstance(write, Put):
                check_fact(write.key, write.value)
        return self._commit(transaction)

    def _commit(self, transaction):
        transaction = lineage.following(lineage.NOWHERE, self.stretch, transaction)
        for guard in transaction.guards:
            if isinstance(guard, Is):
                holds = (self.keys[guard.key].revision if guard.key in self.keys else 0) == guard.revision
            elif isinstance(guard, Reached):
                holds = guard.key in self.keys and self.keys[guard.key].revision >= guard.revision
            else:
                holds = all(c.revision <= guard.after for key, c in self.keys.items() if key.startswith(guard.prefix))
            if not holds:
                return False
        self.revision += 1
        for write in transaction.writes:
            if isinstance(write, Put):
                self.keys[write.key] = Change(write.key, write.value, self.revision)
            else:
                gone = (lambda key, w=write: key.startswith(w.key)) if write.prefix else write.key.__eq__
                self.keys = {key: change for key, change in self.keys.items() if not gone(key)}
        return True

    def act(self, transaction, actor="root"):
        """As a node commits what has lines for the log."""
        return self.commit(
            audit_log.chained(self.view(), transaction, audit_log.Actor(actor, "10.0.0.1"), secrets.token_hex)
        )

    def put(self, key, value):
        self._commit(Transaction((), (Put(key, encode(value)),)))

    def start(self, node, zone=None):
        """It begins a stretch, so a scenario that puts `keys` back must start a node."""
        self.stretch = secrets.token_hex(6)
        assert self.commit(admin.start_node(self.view(), node, Member(f"http://{node}", zone or node)))
        self.put(f"alive/{node}", Presence(self.revision))

    def stop(self, node):
        del self.keys[f"alive/{node}"]

    def holders(self, nodes):
        return {node: self.keys[f"node/{node}"].revision for node in nodes}

    def placed(self, name, nodes="ab"):
        return Placed(self.model().blob(name), 1, self.holders(nodes))

    def accepting(
        self,
        site,
        name,
        nodes="ab",
        factors=None,
        stamped=True,
        examples=1,
        again=0,
        training="",
        heeded=None,
        verified=False,
        **measures,
    ):
        model = self.model()
        cover = Cover(
            site,
            model.version,
            model.versions[model.version].manifest,
            examples,
            stamped,
            training=training,
            verified=verified,
            heeded=heeded,
            format=Cover.NEWEST,
        )
        offer = rules.Offer(
            "m", name, cover, factors or name, "hash", model.policy.max_update, again, Measures(**measures)
        )
        return rules.accept(self.view(), offer, self.placed(name, nodes), 0)

    def closing(self):
        return rules.close(self.view(), "m", self.model().round.number, 0)

    def recording(self, matrix, name, inputs=None, nodes="abc"):
        result = Result(name, *[Piece(0, "")] * 4, head_norm=0)
        recorded = Recorded(inputs or self.model().inputs, "a", result)
        return rules.record(self.view(), "m", matrix, recorded, self.placed(name, nodes))

    def publishing(self):
        view = self.view()
        model = view.models["m"]
        results = rules.complete_results(view, model, 2)
        matrices = tuple(recorded.result for recorded in results)
        manifest = Manifest("m", model.round.number, "", None, matrices, restores=model.round.restores)
        return rules.publish(view, results, manifest, f"digest{self.revision}", self.placed("manifest", "abc"), 0)

    def finish(self, nodes="abc"):
        for matrix in range(2):
            assert self.commit(self.recording(matrix, f"result{matrix}", nodes=nodes))
        assert self.commit(self.publishing())

    def round(self, nodes="abc"):
        assert self.commit(self.accepting("x", f"upload{self.revision}"))
        assert self.commit(self.closing())
        self.finish(nodes)

    def delete(self):
        assert self.commit(admin.delete_model(self.view(), "m", "m1", self.revision))

    def begin_restore(self, saved):
        """As far as the last blob."""
        assert self.commit(backup.begin(self.view(), saved))
        begun = backup.restoring(self.view(), "m", "m1")
        for blob in saved.blobs:
            placed = Placed(saved.id_of(blob), blob.size, self.holders("abc"))
            assert self.commit(backup.add_blob(self.view(), "m", begun, placed, blob.kind))
        return backup.Finishing(self.view(), saved, self.revision)

    def restore(self, saved, accepts_exposure=True):
        finishing = self.begin_restore(saved)
        self.take(finishing.steps)
        assert self.commit(finishing.end(self.view(), self.revision, accepts_exposure))

    def take(self, steps):
        for step in steps:
            assert (transaction := step(self.view())) is None or self.commit(transaction)
