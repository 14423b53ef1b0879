"""The walks of walks.py, with sites that work: they pull, push, pay and withdraw, each from several folders.

    python -m tests.rounds.work_walks 10000      # on all cores

No work from before a withdrawal counts, and no later work is lost to an old one. No pause or payment is forgotten, and
no training counts twice. The naive model goes by the order of the steps, and knows nothing of ids or digests.
"""

import copy
import sys
from dataclasses import dataclass, field

import pytest

from exactmerge.errors import ExactMergeError, Refused
from tests.rounds import site_rules, walks
from tests.rounds.fleet_rules import Fleet
from tests.rounds.site_rules import Folder, Pull

OF_SITES = {"train": 8, "push": 4, "train_and_push": 12, "withdraw": 6, "call": 2, "publish": 6, "pay": 3}
BUDGETS = ("a" * 32, "b" * 32)


@dataclass
class Lasting:
    """What the cluster must know of one site."""

    withdrawals: set = field(default_factory=set)  # their times
    news_at: float = 0.0  # when it may last have heard of one
    paused: bool = False
    paid: dict = field(default_factory=dict)
    is_private: bool = False  # it has paid since its last upload


@dataclass
class Work:
    site: int  # its place in `sites`
    model_id: str
    start: Pull
    began: float
    is_proven: bool


class Working(walks.Alone):
    ODDS = walks.ODDS | OF_SITES | {"create": 4, "add": 4, "revoke": 1, "erase": 1, "delete": 1, "back_up": 3}
    ODDS |= {"set_lifetime": 0, "renew": 0, "pause": 1, "disaster": 1, "confirm": 0}
    STEPS = 120

    def __init__(self, seed):
        super().__init__(seed)
        self.first_lifetimes, self.lasting, self.works, self.erased_at = [None], {}, {}, {}
        self.folders = {name: [(Folder(name), {}) for _ in range(2)] for name in walks.NAMES}
        self.counted_in = {}  # by manifest, the uploads of that version and of those before it

    def index(self, site):
        return next(index for index, each in enumerate(self.sites) if each is site)

    def known_of(self, site):
        return self.lasting.setdefault(self.index(site), Lasting())

    def inherit(self, new, last, namesakes):
        known = self.known_of(new)
        known.withdrawals = set().union(*(self.known_of(each).withdrawals for each in namesakes))
        known.news_at = self.now
        if last:
            was = self.known_of(last)
            known.paused, known.paid, known.is_private = was.paused, dict(was.paid), was.is_private

    def step(self, act, name, site):
        if act not in (*OF_SITES, "pause", "disaster"):
            super().step(act, name, site)
            for each in [each for each in self.ids if self.ids[each] in self.fleet.view.locked]:
                self.confirm(each, site)
            return
        places = [(self.place(each), each) for each in self.sites if each.name == site and each.token]
        if working := [(name, each) for name, each in places if name]:
            getattr(self, act)(*self.pick(working))

    def call(self, name, site, folder=None):
        """A folder has each withdrawal that was made in it or that it has heard of, with the sites that it is of."""
        folder, has = folder or self.pick(self.folders[site.name])
        known = self.known_of(site)
        if has.keys() - known.withdrawals:  # It may also tell of a namesake's, with which the site has shared a model.
            known.news_at = self.now
        news = {at for at, sites in has.items() if self.index(site) in sites} - known.withdrawals
        for there in map(self.known_of, self.sharing_with(site)):
            there.withdrawals |= news
            there.news_at = self.now if known.news_at == self.now else there.news_at
        for at in known.withdrawals:
            has.setdefault(at, set()).add(self.index(site))
        folder.call(self.fleet, name, self.now)

    def sharing_with(self, site):
        """The site, its namesakes that have been at one of its models, and so on."""
        found, namesakes = [site], [each for each in self.sites if each.name == site.name]
        for known in found:
            there = [each for each in namesakes if {*each.been_at} & {*known.been_at} and {*each.been_at} - each.erased]
            found += [each for each in there if all(each is not other for other in found)]
        return found

    def withdraw(self, name, site):
        folder, has = self.pick(self.folders[site.name])
        folder.note_withdrawal(name, f"{int(self.now):016x}")
        has[self.now] = {self.index(site)}
        # A folder that has never seen the model cannot tell it from a later one of its name.
        is_cluster_away = self.pick([False, True]) and folder.seen.get(name) == site.home
        if not is_cluster_away:
            self.call(name, site, (folder, has))

    def train(self, name, site):
        self.call(name, site)
        start = site_rules.pull(self.fleet, name, site.name)
        work = Work(self.index(site), site.home, start, self.now, self.pick([True, True, False]))
        self.works[upload := f"{len(self.works):064x}"] = work
        return upload

    def train_and_push(self, name, site):
        self.push(name, site, self.train(name, site))

    def push(self, name, site, upload=None):
        """As curl does, with no word from a folder."""
        own = [each for each, work in self.works.items() if (work.site, work.model_id) == (self.index(site), site.home)]
        if not own:
            return
        work, model = self.works[upload := upload or self.pick(own[-4:])], self.fleet.view.models[name]
        known, had = self.known_of(site), model.receipt(site.name)
        is_taken = model.has_upload_of(site.name) and not self.is_void(model.entries[site.name].upload, site)
        is_taken |= self.was_erased_in_round(model, site)
        try:
            metrics = {"epsilon": 1.0} if site.cap else {}
            site_rules.push(self.fleet, name, site.name, work.start, upload, work.is_proven, metrics, self.now)
        except ExactMergeError as refusal:
            is_fresh = work.began == self.now and work.is_proven
            assert not is_fresh or is_taken or known.paused, f"new work is refused: {refusal}"
        else:
            if had != model.receipt(site.name):
                assert not known.paused, "a paused site's upload is accepted"
                known.is_private = False

    def erase(self, name, site):
        super().erase(name, site)
        self.erased_at[name, site] = self.now

    def was_erased_in_round(self, model, site):
        """A restore brings an erased site back, with its upload set aside."""
        entry = model.entries.get(site.name)
        is_earlier = entry and entry.accepted_at < self.erased_at.get((model.name, site.name), 0)
        return bool(is_earlier and model.has_upload_of(site.name) and model.is_set_aside(site.name))

    def is_void(self, upload, site):
        work = self.works[upload]
        return self.sites[work.site] is site and any(at > work.began for at in self.known_of(site).withdrawals)

    def publish(self, name, _):
        model = self.fleet.view.models[name]
        before = self.counted_in.get(model.versions[model.version].manifest, [])
        uploads = [*before, *(each.upload for each in model.counted)]
        assert len(uploads) == len(set(uploads)), "a training counts twice"
        site_rules.publish(self.fleet, name, self.now)
        self.counted_in[model.versions[model.version].manifest] = uploads

    def pause(self, name, site):
        known = self.known_of(site)
        known.paused = not known.paused
        site_rules.pause(self.fleet, name, site.name, known.paused, self.now)

    def pay(self, name, site):
        known, budget = self.known_of(site), self.pick(BUDGETS)
        if rounds := known.paid.get(budget, 0):
            with pytest.raises(Refused, match="another copy"):
                site_rules.pay(self.fleet, name, site.name, budget, rounds, "c" * 32)
        known.paid[budget], known.is_private = rounds + 1, True
        site_rules.pay(self.fleet, name, site.name, budget, rounds + 1, f"{int(self.now):032x}")

    def disaster(self, name, site):
        """The sites go on after the last snapshot, and the cluster is lost. Only their folders know of that time."""
        self.back_up()
        lasting, count = copy.deepcopy(self.lasting), len(self.snapshots)
        for act in self.random.choices(list(OF_SITES), list(OF_SITES.values()), k=6):
            self.now += 1
            self.told.append(f"  {act} {site.name}")
            getattr(self, act)(name, site)
        self.fleet, self.ids, self.rosters, self.locked = Fleet(), {}, {}, set()
        self.unconfirmed, self.copies, self.known, self.lasting = set(self.lifetimes), [], count, lasting
        self.restore(name, site.name, [each[0] for each in self.snapshots])
        self.confirm(name, site.name)

    def check(self):
        super().check()
        for name, roster in self.rosters.items():
            model = self.fleet.view.models[name]
            for site in map(self.sites.__getitem__, roster.values()):
                known, entry = self.known_of(site), model.entries.get(site.name)
                if site.token and self.place(site) == name:
                    assert model.sites[site.name].paused == known.paused, "a pause has begun or ended by itself"
                    is_private = site_rules.is_private(self.fleet, name, site.name)
                    assert is_private or not known.is_private, "a site's private rounds are forgotten"
                if not model.has_upload_of(site.name):
                    continue
                work = self.works[entry.upload]
                if not model.is_set_aside(site.name):
                    assert not self.is_void(entry.upload, self.sites[work.site]), "work from before a withdrawal counts"
                elif not self.was_erased_in_round(model, site):
                    kin = (each for each in self.sites if each.name == site.name and model.id in each.been_at)
                    news_at = max(self.known_of(each).news_at for each in kin)
                    assert work.began < news_at, "later work is lost to an old withdrawal"


def walk(seed):
    Working(seed).run()


if __name__ == "__main__":
    walks.main(walk, int(sys.argv[1]))
