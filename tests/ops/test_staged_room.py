"""Bodies in pieces, on a disk with little room."""

from exactmerge.limits import MIB
from tests.client.federation import Federation
from tests.ops.test_proxies import balancer
from tests.ops.tools import request, until

PIECE = bytes(16 << 10)


def stage(federation, token, name, offset=0):
    return request(federation.cluster.url, "PUT", f"/v1/staged/{name}?offset={offset}", token, PIECE).status == 204


def test_half_sent_bodies_do_not_keep_the_first_of_them_or_a_direct_upload_out(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1, settings={"disk_bytes": 8 * MIB}), tmp_path, width=384)
    trained = {name: federation.train(federation.site(name).pull(rank=16)) for name in "ab"}
    tokens = federation.admin.add_sites(federation.model, [f"site {number}" for number in range(100)]).values()

    def fill():
        """Each piece in turn. Their name comes after any upload's."""
        offset = 0
        while sum(stage(federation, token, "f" * 64, offset) for token in tokens) == len(tokens):
            offset += len(PIECE)

    fill()
    with balancer(federation.cluster, lambda request: len(request.body) > len(PIECE) and 413) as url:
        assert federation.site("a", url, patience_s=10).push(trained["a"], examples=5).round == 1
    fill()
    assert federation.site("b", patience_s=10).push(trained["b"], examples=5).round == 1
    federation.close()
    assert federation.admin.latest(federation.model).version == 1


def test_a_sites_pieces_go_once_their_round_is_published(federation):
    federation.site("a")
    tokens, name = (federation.tokens["a"], federation.cluster.admin_token), "ab" * 16
    assert all(stage(federation, token, name) for token in tokens)

    def holders():
        return [bool(request(federation.cluster.url, "GET", f"/v1/staged/{name}", token).json) for token in tokens]

    assert holders() == [True, True]
    federation.advance()
    until(lambda: holders() == [False, True], "the site's pieces to go")
