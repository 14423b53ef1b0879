"""A receipt, a withdrawal or a revocation is confirmed only once two disks, and its node's own view, have it."""

import time
from functools import partial
from itertools import product

import pytest

from exactmerge import Admin
from exactmerge.errors import Unavailable
from exactmerge.formats.documents import decode
from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.state import key_of, lineage
from tests.faults.workload import Shape, Trainer
from tests.simulation.cluster import DATA
from tests.simulation.runner import simulate
from tests.simulation.seeds import SimulatedWorkload

CHANGES = {
    "receipt": lambda _, site: site.client.push(site.folder / "trained", examples=1),
    "withdrawal": lambda _, site: site.client.withdraw(),
    "revocation": lambda admin, site: admin.revoke_token("notes", site.site),
}


def trained_site(cluster):
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy={"min_sites": 1}))
    site = Trainer(load, *load.create().popitem())
    site.pull()
    site.train()
    time.sleep(10)
    return site


def saved_revision(server):
    witness = decode(server.disk.copy()[DATA]["witness.json"].partition(b"\n")[0], Witness, "the witness")
    return max(witness.position.revision, witness.written.revision)


def cut_the_power_at_the_answer(change, count, lag_s, cluster):
    """How many disks and views had the change."""
    nodes = cluster.add_nodes(count)
    site, known = trained_site(cluster), len(cluster.ledger.history)
    cluster.ledger.lag_s = dict.fromkeys((node.machine for node in nodes), lag_s)
    CHANGES[change](cluster.admin(), site)
    made = [each for each in cluster.ledger.history[known:] if lineage.is_fact(each.key)]
    revision = next(each.revision for each in made if each.key.startswith(("entry/", "site/", "identity/")))
    views = sum(node.node.store.mirror.view.revision >= revision for node in nodes)
    for node in nodes:
        node.kill(loses_power=True)
    return sum(saved_revision(node) >= revision for node in nodes), views


@pytest.mark.parametrize(("change", "count", "lag_s"), [*product(CHANGES, (2, 3, 5), (0.0, 0.3))])
def test_two_disks_and_two_views_have_what_is_confirmed(change, count, lag_s):
    disks, views = simulate(partial(cut_the_power_at_the_answer, change, count, lag_s))
    assert disks >= 2 and views >= 2


def revoke_at_a_last_node(cluster):
    last, *others = cluster.add_nodes(3)
    site, admin = trained_site(cluster), Admin(last.url, cluster.token, progress=False, patience_s=15)
    for node in others:
        node.kill()
    with pytest.raises(Unavailable):
        CHANGES["revocation"](admin, site)
    admin.add_site("notes", "another")
    others[1].start()
    CHANGES["revocation"](admin, site)
    return saved_revision(others[1]) >= cluster.ledger.view().revision_of(key_of.site("notes", site.site))


def test_a_last_node_confirms_no_revocation_but_can_still_be_managed():
    assert simulate(revoke_at_a_last_node)


def confirm_beside_a_frozen_node(cluster):
    nodes = cluster.add_nodes(3)
    site = trained_site(cluster)
    site.client, admin = site.connect([nodes[0].url]), Admin(nodes[0].url, cluster.token, progress=False)
    nodes[1].pause()
    began = time.monotonic()
    CHANGES["withdrawal"](admin, site)
    CHANGES["revocation"](admin, site)
    return time.monotonic() - began


def test_no_confirmation_waits_for_one_frozen_node():
    assert simulate(confirm_beside_a_frozen_node) < 0.5
