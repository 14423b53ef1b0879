"""Exclusion and approval, racing with uploads, closes, merges, crashes and each other."""

import random
from collections import Counter

import pytest

from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.manifest import Manifest
from exactmerge.rounds import admin, rules
from exactmerge.rounds.state.facts import Presence
from tests.rounds.toy import Toy

SITES = "stuvw"


@pytest.fixture
def toy():
    toy = Toy(nodes="abcde", hold=True)
    for site in "xyz":
        assert toy.commit(toy.accepting(site, site))
    assert toy.commit(toy.closing())
    toy.finish()
    return toy


def approving(toy, manifest=None):
    return admin.approve(toy.view(), "m", 1, manifest, 0)


def excluding(toy, site):
    return admin.exclude(toy.view(), "m", 1, [site], 0)


def test_a_held_version_is_not_published_until_it_is_approved(toy):
    model = toy.model()
    assert (model.version, list(model.versions)) == (0, [0])
    assert rules.results_to_publish(toy.view(), model, 2) is None
    assert toy.commit(approving(toy, model.held.manifest))
    assert (toy.model().versions[1].manifest, toy.model().held) == (model.held.manifest, None)
    assert approving(toy, model.held.manifest) is None


def test_an_approval_waits_for_a_storage_quorum(toy):
    with pytest.raises(Unavailable, match="no storage quorum"):
        admin.approve(toy.view(), "m", 1, None, 0, answering="a")
    approval = approving(toy)
    for node in "bcde":
        toy.stop(node)
    assert not toy.commit(approval)
    with pytest.raises(Unavailable, match="no storage quorum"):
        approving(toy)
    toy.start("e")
    assert toy.commit(approving(toy))


def test_an_exclusion_that_comes_first_stops_the_approval_of_the_old_merge(toy):
    old, approval = toy.model().held.manifest, approving(toy)
    assert toy.commit(excluding(toy, "z"))
    assert not toy.commit(approval)
    with pytest.raises(Unavailable):
        approving(toy, old)
    toy.finish()
    with pytest.raises(Refused, match="another merge"):
        approving(toy, old)
    assert toy.commit(approving(toy))
    assert excluding(toy, "z") is None


def test_an_approval_that_comes_first_makes_the_exclusion_fail_aloud(toy):
    exclusion = excluding(toy, "z")
    assert toy.commit(approving(toy))
    assert not toy.commit(exclusion)
    with pytest.raises(Refused, match="too late"):
        excluding(toy, "z")


def test_a_hold_that_is_set_just_before_the_publish_holds():
    toy = Toy()
    assert toy.commit(toy.accepting("x", "one")) and toy.commit(toy.closing())
    for matrix in range(2):
        assert toy.commit(toy.recording(matrix, f"result{matrix}"))
    publish = toy.publishing()
    assert toy.commit(admin.set_policy(toy.view(), "m", {"hold": True}, 0))
    assert not toy.commit(publish)


class Race:
    """Decides writes on the current view and commits them later, in any order. A result is named by its sites."""

    def __init__(self, seed):
        self.random, self.toy = random.Random(seed), Toy(nodes="abcde", sites=SITES, hold=True, min_sites=2)
        self.decided, self.landed = [], Counter()
        self.accepted, self.excluded, self.manifests = set(), set(), {}

    def holders(self):
        return self.random.sample(sorted(self.toy.view().live), 2)

    def decide(self, kind):
        toy, view, site = self.toy, self.toy.view(), self.random.choice(SITES)
        model = view.models["m"]
        number, sites = model.round.number, "".join(sorted(receipt.site for receipt in model.counted))
        if kind == "accept":
            return toy.accepting(site, f"{site}{number}", self.holders()), site
        if kind == "close":
            return toy.closing(), None
        if kind == "exclude":
            return admin.exclude(view, "m", number, [site], 0), site
        if kind == "approve":
            seen = self.random.choice([None, *list(self.manifests)[-2:]])
            return admin.approve(view, "m", number, seen, 0), seen
        if kind == "discard":
            stuck = not model.round.open and len(sites) < 2
            return admin.rollback(view, "m", number, number - 1, True, 0) if stuck else None, sites
        if kind == "record":
            return toy.recording(self.random.randrange(2), f"{sites}0{toy.revision}", nodes=self.holders()), None
        results = rules.results_to_publish(view, model, 2)
        if results is None:
            return None, None
        name = f"manifest{toy.revision}"
        self.manifests[name] = [recorded.blob for recorded in results]
        manifest = Manifest("m", number, "", None, tuple(r.result for r in results), restores=model.round.restores)
        return rules.publish(view, results, manifest, name, toy.placed(name, self.holders()), 0), None

    def commit(self, kind, transaction, subject):
        before = self.toy.model()
        if not self.toy.commit(transaction):
            return
        self.landed[kind] += 1
        if kind in ("accept", "exclude", "discard"):
            (self.accepted if kind == "accept" else self.excluded).update(subject)
        view = self.toy.view()
        model = view.models["m"]
        shown = model.versions[model.version] if model.version > before.version else model.held
        if shown:
            results = self.manifests[shown.manifest]
            assert {name.partition("0")[0] for name in results} == {"".join(sorted(self.accepted - self.excluded))}
            assert all(before.blob(name) in view.blobs for name in (*results, shown.blob))
        if model.version > before.version:
            if shown.restores is None:
                assert kind == "approve" and subject in (None, shown.manifest)
                assert len(self.accepted - self.excluded) >= 2
            assert {site for site in self.accepted if model.is_set_aside(site)} == self.excluded
            self.accepted, self.excluded = set(), set()

    def step(self):
        weights = {"accept": 6, "close": 1, "record": 6, "publish": 3, "exclude": 1, "approve": 2, "discard": 1}
        (kind,) = self.random.choices([*weights, "crash"], [*weights.values(), 1])
        if kind == "crash":
            node, live = self.random.choice("abcde"), self.toy.view().live
            self.toy.stop(node) if node in live and len(live) > 2 else self.toy.start(node)
            return
        try:
            transaction, subject = self.decide(kind)
        except ExactMergeError:
            transaction = None
        if transaction:
            self.decided.append((kind, transaction, subject))
        while self.decided and self.random.random() < 0.3:
            self.commit(*self.decided.pop(self.random.randrange(len(self.decided))))


@pytest.mark.parametrize("seed", range(4))
def test_every_version_is_approved_and_made_of_exactly_the_uploads_that_were_not_excluded(seed):
    race = Race(seed)
    for _ in range(1500):
        race.step()
    assert race.landed["approve"] >= 3 and race.landed["exclude"] >= 3, race.landed


def test_a_draining_node_is_no_part_of_an_approvals_quorum(toy):
    for node in "cde":
        toy.stop(node)
    toy.put("drain/b", "")
    with pytest.raises(Unavailable, match="no storage quorum"):
        approving(toy)


def test_nor_is_a_node_whose_disk_has_failed(toy):
    for node in "cde":
        toy.stop(node)
    toy.put("alive/b", Presence(toy.view().incarnation("b"), failed=True))
    with pytest.raises(Unavailable, match="no storage quorum"):
        approving(toy)


def test_an_approval_does_not_land_after_a_drain_that_it_did_not_see(toy):
    for node in "cde":
        toy.stop(node)
    approval = approving(toy)
    toy.put("drain/b", "")
    assert not toy.commit(approval)
