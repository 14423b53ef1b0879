"""A receipt, a withdrawal or a revocation is confirmed only once two disks, and its node's own view, have it."""

import time
from functools import partial
from itertools import product

import pytest

from exactmerge import Admin, Site
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.formats.documents import decode
from exactmerge.rounds.archive.witness import Note, Witness
from exactmerge.rounds.state import key_of, lineage
from exactmerge.server.store.witness import ledger_checkpoint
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


def is_confirmed(call):
    try:
        call()
    except ExactMergeError:
        return False
    return True


def end_own_token_at_a_last_node(cluster, method):
    last, *others = cluster.add_nodes(3)
    trained_site(cluster)
    own = Admin(last.url, cluster.admin().add_admin("ann", "owner"), progress=False, patience_s=15)
    for node in others:
        node.kill()
    return is_confirmed(lambda: getattr(own, method)("ann"))


@pytest.mark.parametrize("method", ["rotate_admin", "revoke_admin"])
def test_a_last_node_does_not_confirm_the_end_of_an_admins_own_token(method):
    assert not simulate(end_own_token_at_a_last_node, method)


def ask_from_a_new_folder(cluster, ask):
    first, *others = cluster.add_nodes(3)
    site = trained_site(cluster)
    token, adapter = site.client.transport.token, site.folder / "trained"
    own = Site(first.url, token, site.client.workspace.folder, progress=False, patience_s=15)
    commit = first.node.store.mirror.ledger.commit

    async def kill_the_others_first(transaction):
        if any(write.key.startswith("entry/") for write in transaction.writes):
            for node in others:
                node.kill()
        return await commit(transaction)

    first.node.store.mirror.ledger.commit = kill_the_others_first
    with pytest.raises(Unavailable):
        own.push(adapter, examples=1)
    anew = Site(first.url, token, site.folder / "new", progress=False, patience_s=15)
    return is_confirmed(lambda: anew.push(adapter, examples=1) if ask == "push" else anew.latest())


@pytest.mark.parametrize("ask", ["push", "latest"])
def test_a_new_folder_gets_no_receipt_that_only_one_node_has_saved(ask):
    assert not simulate(ask_from_a_new_folder, ask)


def cut_the_power_after(cluster, change):
    """On how many disks a recovery would find the change."""
    ledger_checkpoint.LOOK_S = 1000  # No note comes by itself in time.
    nodes = cluster.add_nodes(3)
    site, known = trained_site(cluster), len(cluster.ledger.history)
    CHANGES[change](cluster.admin(), site)
    made = next(each for each in cluster.ledger.history[known:] if each.key.startswith(("site/", "identity/")))
    for node in nodes:
        node.kill(loses_power=True)

    def has_it(node):
        files = (data for name, data in node.disk.copy()[DATA].items() if name.startswith("note."))
        notes = (decode(line, Note, "a note") for data in files for line in data.split(b"\n")[:-1:2])
        return any(fact.revision == made.revision for note in notes for page in note.pages for fact in page)

    return sum(map(has_it, nodes))


@pytest.mark.parametrize("change", ["withdrawal", "revocation"])
def test_a_note_has_what_no_site_would_send_again(change):
    assert simulate(cut_the_power_after, change)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second node saves only its witness in time")
def test_so_has_a_second_one():
    assert simulate(cut_the_power_after, "withdrawal") >= 2


def ask_a_last_node_for_an_old_receipt(cluster):
    last, *others = cluster.add_nodes(3)
    site, admin = trained_site(cluster), cluster.admin()
    token = site.client.transport.token
    elsewhere = Site(others[0].url, token, site.client.workspace.folder, progress=False)
    receipt = elsewhere.push(site.folder / "trained", examples=1)
    admin.close_round("notes", 1, wait=True, timeout=60)
    for node in others:
        node.kill()
    anew = Site(last.url, token, site.folder / "new", progress=False, patience_s=15)
    return anew.push(site.folder / "trained", examples=1) == receipt


def test_a_last_node_still_gives_the_receipts_of_published_rounds():
    assert simulate(ask_a_last_node_for_an_old_receipt)
