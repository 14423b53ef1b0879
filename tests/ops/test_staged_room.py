"""Bodies in pieces, on a disk with little room."""

import itertools
import os
from pathlib import Path

import pytest

from exactmerge.formats.api import Problem
from exactmerge.limits import MIB
from tests.client.federation import Federation, make_base
from tests.ops.common.proxies import balancer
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


def test_a_sites_pieces_go_once_it_is_erased(start_cluster, tmp_path):
    federation = Federation(start_cluster(dir=tmp_path / "cluster", nodes=1), tmp_path)
    assert stage(federation, federation.admin.add_site(federation.model, "a"), "ab" * 16)
    (pieces,) = tmp_path.glob("cluster/node*/data/forms/*/pieces")
    federation.admin.erase_site(federation.model, "a")
    until(lambda: not pieces.exists(), "the site's pieces to go")


def test_a_body_that_was_short_of_room_for_a_while_has_its_place_again(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1, settings={"disk_bytes": 8 * MIB}), tmp_path, width=384)
    large, small = (federation.admin.add_site(federation.model, name) for name in ("large", "small"))

    def sent(token, name, most=10_000):
        return next((at for at in range(most) if not stage(federation, token, name, at * len(PIECE))), most)

    federation.admin.create_model("filler", base=make_base(tmp_path / "filler", width=256))
    less = sent(small, "f" * 64)
    federation.admin.delete_model("filler", filler := federation.admin.latest("filler").model_id)
    folder = Path(federation.cluster.nodes[0].dir)
    until(lambda: not any(filler in at + name for at, _, names in os.walk(folder) for name in names), "its files to go")
    until(lambda: stage(federation, small, "f" * 64, less * len(PIECE)), "the room to be back")
    sent(large, "0" * 64)
    assert sent(small, "f" * 64, less + 1) == less + 1
    sent(large, "0" * 64)
    assert request(federation.cluster.url, "GET", f"/v1/staged/{'f' * 64}", small).json == [
        [0, (less + 1) * len(PIECE)]
    ]


def test_a_body_that_could_never_fit_loses_its_place(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1, settings={"disk_bytes": 8 * MIB}), tmp_path, width=384)
    large, small = (federation.admin.add_site(federation.model, name) for name in ("large", "small"))

    def sent(token, name, most=10_000):
        return next((at for at in range(most) if not stage(federation, token, name, at * len(PIECE))), most)

    fitting = sent(large, "0" * 64)
    assert sent(small, "f" * 64, most := fitting * 3 // 4) == most
    sent(large, "0" * 64)
    assert request(federation.cluster.url, "GET", f"/v1/staged/{'f' * 64}", small).json == [[0, most * len(PIECE)]]


@pytest.mark.parametrize("requests_before", range(3))
def test_a_balancer_that_goes_round_does_not_give_every_try_to_a_full_node(cluster, tmp_path, requests_before):
    """A repeat that lacks only one piece, or only its last request, is as many requests as there are nodes."""
    federation, turns = Federation(cluster, tmp_path, width=256), itertools.count(requests_before)
    trained = federation.train(federation.site("a").pull(rank=64))

    def objection(asked):
        is_full = next(turns) % 3 == 0
        if len(asked.body) > 40_000:
            return 413
        return is_full and asked.command == "PUT" and Problem("unavailable", "disk_full", "no room")

    with balancer(cluster, objection) as url:
        assert federation.site("a", url, patience_s=5).push(trained, examples=5).round == 1


@pytest.mark.parametrize(("is_staged", "code"), [(False, "disk_full"), (True, "disk_full"), (False, "not_ready")])
@pytest.mark.parametrize("requests_before", range(4))
def test_nor_to_one_of_two_full_nodes_among_four(cluster, tmp_path, is_staged, code, requests_before):
    """A repeat is two requests, or four if it is staged. Half of all tries get through, and there is time for 40."""
    federation, turns = Federation(cluster, tmp_path, width=256), itertools.count(requests_before)
    trained, full = federation.train(federation.site("a").pull(rank=64)), (2, 3) if is_staged else (1, 3)

    def objection(asked):
        is_full = next(turns) % 4 in full
        if is_staged and len(asked.body) > 40_000:
            return 413
        return is_full and asked.command == "PUT" and Problem("unavailable", code, "not here")

    with balancer(cluster, objection) as url:
        assert federation.site("a", url, patience_s=60).push(trained, examples=5).round == 1


def test_a_staged_push_gets_past_two_neighbours_that_are_cut_off(cluster, tmp_path):
    """Only the repeats take turns here, so that the pieces' lanes leave nothing to chance."""
    federation, turns, limited = Federation(cluster, tmp_path, width=256), itertools.count(2), []
    trained = federation.train(federation.site("a").pull(rank=64))

    def objection(asked):
        if len(asked.body) > 40_000:
            limited.append(asked)
            return 413
        if not limited or (asked.command == "PUT" and asked.path.startswith("/v1/staged/")):
            return None
        return next(turns) % 4 >= 2 and asked.path != "/live" and Problem("unavailable", "not_ready", "cut off")

    with balancer(cluster, objection) as url:
        assert federation.site("a", url, patience_s=5).push(trained, examples=5).round == 1
