"""What take-overs, erasures and damaged starts still do to repeats, resumes and later erasures."""

import pytest

from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.formats.pack import PREFIX, digest
from exactmerge.rounds import admin
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Enrolment
from tests.client.federation import Federation
from tests.ops.common.corners import cut_upload
from tests.ops.tools import fresh_factors, layout_of, packed_upload, request
from tests.rounds.common.erasure import finish
from tests.rounds.toy import Toy


def test_an_accepted_pack_still_gets_its_receipt_after_a_take_over(cluster, tmp_path):
    old, new = (Federation(cluster, tmp_path, width=16) for _ in range(2))
    token = old.admin.add_site(old.model, "a")
    path, pack = packed_upload(old, "a", fresh_factors(layout_of(old)))
    receipt = request(cluster.url, "PUT", path, token, pack).json
    old.admin.take_over_sites(new.model, old.model)
    for is_published in (False, True):
        assert request(cluster.url, "GET", path, token).json.get("receipt") == receipt
        assert request(cluster.url, "PUT", path, token, pack).json == receipt
        other = path.replace(receipt["upload"], "0" * 64).replace("/rounds/1/", f"/rounds/{1 + is_published}/")
        assert request(cluster.url, "GET", other, token).json["code"] == "moved"
        if not is_published:
            old.close()


def test_a_start_whose_count_of_parts_is_damaged_is_not_offered_again(start_cluster, tmp_path):
    def damage(start):
        magic, format, count = PREFIX.unpack_from(start)
        return PREFIX.pack(magic, format, count ^ 1 << 15) + start[PREFIX.size :]

    federation = Federation(cluster := start_cluster(nodes=1), tmp_path)
    path, rest = cut_upload(federation, damage)
    assert request(cluster.url, "PUT", path, federation.tokens["a"], rest).json["code"] == "resume"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the round of an erasure is not recorded")
def test_a_later_namesakes_first_upload_is_no_trace_of_the_erased_site():
    toy = Toy()
    toy.commit(erasure.begin(toy.view(), "m", "x", 0))
    finish(toy, "x")
    for number in range(2):
        toy.commit(toy.accepting("y", f"upload{number}"))
        toy.commit(toy.closing())
        toy.finish()
    toy.commit(admin.add_sites(toy.view(), "m", {"x": Enrolment("hash")}, 0))
    assert not erasure.may_be_erased(toy.view(), toy.model(), "x", toy.model().round.number)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the round's key lists each blob that was replaced")
def test_erasures_from_published_versions_do_not_lengthen_the_rounds_key():
    sites = [f"s{number}" for number in range(10)]
    toy, lengths = Toy(sites=sites), []
    toy.commit(toy.accepting(sites[0], "upload"))
    toy.commit(toy.closing())
    toy.finish()
    for site in sites:
        receipt, placed = Receipt("m", site, 1, "upload", 1), toy.placed(digest(site.encode()))
        old = toy.model().version_blob(1)
        toy.commit(erasure.leave_version(toy.view(), "m", receipt, Receipts(counted=(receipt,)), old, placed))
        lengths.append(len(toy.view().value(key_of.model("m"))))
    assert lengths[-1] == lengths[1], lengths
