"""No route confirms what only one node has saved."""

import pytest

from exactmerge import Admin, Site
from exactmerge.errors import ExactMergeError, Unavailable
from tests.simulation.runner import simulate
from tests.simulation.test_witnesses import trained_site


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the end of a caller's own token waits for no second node"
)
@pytest.mark.parametrize("method", ["rotate_admin", "revoke_admin"])
def test_a_last_node_does_not_confirm_the_end_of_an_admins_own_token(method):
    assert not simulate(end_own_token_at_a_last_node, method)


def repeat_from_a_new_folder(cluster):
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
    return is_confirmed(lambda: anew.push(adapter, examples=1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search for a receipt waits for no witness")
def test_a_repeat_from_a_new_folder_gets_no_receipt_that_only_one_node_has_saved():
    assert not simulate(repeat_from_a_new_folder)
