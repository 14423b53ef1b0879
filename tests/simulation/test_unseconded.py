"""No route confirms what only one node has saved."""

import pytest

from exactmerge import Admin, Site
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.formats.documents import decode
from exactmerge.rounds.archive.witness import Note
from exactmerge.server.store.witness import ledger_checkpoint
from tests.simulation.cluster import DATA
from tests.simulation.runner import simulate
from tests.simulation.test_witnesses import CHANGES, trained_site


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
    """Whether a recovery would find the change on some disk."""
    ledger_checkpoint.LOOK_S = 1000  # No note comes by itself in time.
    nodes = cluster.add_nodes(3)
    site, known = trained_site(cluster), len(cluster.ledger.history)
    CHANGES[change](cluster.admin(), site)
    made = next(each for each in cluster.ledger.history[known:] if each.key.startswith(("site/", "identity/")))
    for node in nodes:
        node.kill(loses_power=True)
    files = (data for node in nodes for name, data in node.disk.copy()[DATA].items() if name.startswith("note."))
    notes = (decode(line, Note, "a note") for data in files for line in data.split(b"\n")[:-1:2])
    return any(fact.revision == made.revision for note in notes for page in note.pages for fact in page)


@pytest.mark.parametrize("change", ["withdrawal", "revocation"])
def test_a_note_has_what_no_site_would_send_again(change):
    assert simulate(cut_the_power_after, change)
