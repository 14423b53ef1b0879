"""Random walks of an admin's commands, on the real rules and on a naive model of who may use which token.

    python -m tests.rounds.walks 10000      # on all cores

`Alone` has one line of clusters, each of which learns all that the last one knew. So the naive model, in which nothing
about a site is ever rolled back, says exactly where each token works, until when, and with which limits.
`Rivals` has two clusters that go on side by side, and recoveries that lose writes. It keeps only what each has heard.
"""

import copy
import math
import os
import random
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial, reduce
from operator import or_

import pytest

from exactmerge.errors import Refused
from exactmerge.formats.names import named_in, new_site_token, token_hash
from exactmerge.rounds.archive.safeguards import Limits
from exactmerge.rounds.identity.tokens import has_ended
from tests.rounds.fleet_rules import Fleet

DAY, STEPS = 86400, 70
MODELS, NAMES, LIFETIMES = ("first", "second", "third"), ("a", "b"), (None, 9.5 * DAY, 30.5 * DAY)
ODDS = {
    **{"create": 2, "add": 2, "rotate": 3, "revoke": 2, "erase": 2, "cap": 1, "take_over": 8, "delete": 2},
    **{"set_lifetime": 2, "renew": 1, "back_up": 4, "restore": 5, "rebuild": 1, "recover": 1, "confirm": 6},
}
OPENING = (*(("create", name, "") for name in MODELS), *(("add", "first", site) for site in NAMES))


@dataclass
class Site:
    name: str
    token: str | None
    home: str  # the id of a model, which begins with its name
    end: float
    cap: int | None = None  # and its epsilon
    been_at: list = field(default_factory=list)
    barred: set = field(default_factory=set)
    erased: set = field(default_factory=set)
    let_in_at: dict = field(default_factory=dict)  # by model


class Walk:
    ODDS, STEPS = ODDS, STEPS

    def __init__(self, seed):
        self.random, self.now, self.told = random.Random(seed), 1e9, []
        self.fleet, self.renewals, self.snapshots = Fleet(), {}, []
        self.first_lifetimes = self.random.choice([LIFETIMES, LIFETIMES[:1], LIFETIMES[1:]])

    def run(self):
        drawn = self.random.choices(list(self.ODDS), list(self.ODDS.values()), k=self.STEPS)
        steps = [(act, self.random.choice(MODELS), self.random.choice(NAMES)) for act in drawn]
        for act, name, site in (*OPENING, *steps):
            self.now += self.random.choice([1, 1, 1, 4]) * DAY
            self.told.append(f"{act} {name} {site}")
            try:
                self.step(act, name, site)
                self.check()
            except (AssertionError, pytest.fail.Exception) as error:
                raise AssertionError("\n".join([str(error), *self.told])) from error

    def new_token(self, name, site):
        self.renewals[token := new_site_token(name, site)] = None
        return token

    def places(self):
        return {token: self.fleet.place_of(token, renewal, self.now) for token, renewal in self.renewals.items()}

    def some(self, items):
        return [each for each in items if self.random.random() < 0.5]

    def pick(self, items):
        self.told[-1] += f", choice {(index := self.random.randrange(len(items)))}"
        return items[index]


class Alone(Walk):
    def __init__(self, seed):
        super().__init__(seed)
        self.sites, self.lifetimes, self.locked = [], {}, set()  # None of these goes back.
        self.unconfirmed = set()  # The models in `locked` may be locked, and these must be.
        self.ids, self.rosters = {}, {}  # by a living model's name: its id, and its sites' places in `sites`
        self.copies, self.known = [], 0  # of the snapshots, those from `known` on are this ledger's own

    def step(self, act, name, site):
        needs_model = act not in ("create", "erase", "back_up", "restore", "rebuild", "recover")
        if needs_model and name not in self.ids:
            return
        if act in ("rotate", "revoke", "cap") and site not in self.rosters[name]:
            return
        getattr(self, act)(name, site)

    def name_of(self, model_id):
        return model_id.rstrip("0123456789")

    def place(self, site):
        """The living model that has the site."""
        name = self.name_of(site.home)
        index = self.rosters[name].get(site.name) if self.ids.get(name) == site.home else None
        return name if index is not None and self.sites[index] is site and site.home not in site.barred else None

    def is_elsewhere(self, site, model_id):
        return bool(site.token and site.home != model_id and self.place(site))

    def full_life(self, model_id):
        return self.now + (self.lifetimes[model_id] or math.inf)

    def move(self, site, model_id):
        if self.lifetimes[site.home] != self.lifetimes[model_id] and site.end > self.now:
            site.end = self.full_life(model_id)
        elif self.lifetimes[site.home] and not self.lifetimes[model_id]:
            site.token = None
        site.home = model_id
        site.been_at.append(model_id)
        site.let_in_at[model_id] = self.now

    def shut_out(self, name, is_meant):
        for site in (each for each in self.sites if each.name == name):
            for model_id in sorted(filter(is_meant, set(site.been_at) - site.barred)):
                site.token = site.token if self.is_elsewhere(site, model_id) else None
                site.barred.add(model_id)

    def issue(self, name, site, own):
        model_id, token = self.ids[name], self.new_token(name, site)
        here = [each for each in self.sites if (each.name, each.home) == (site, model_id)]
        if own is None or (own.token and model_id in own.barred):
            left = [each for each in here if model_id not in each.barred]
            cap = own and self.fleet.view.models[name].sites[site].max_examples
            newest = max(left, key=lambda each: each.let_in_at[model_id], default=None)
            own = newest or self.successor(site, model_id, own)
            own.cap = cap or own.cap
        for each in here:
            each.token = None
        own.token, own.home, own.end = token, model_id, self.full_life(model_id)
        own.been_at.append(model_id), own.barred.discard(model_id), own.erased.discard(model_id)
        own.let_in_at[model_id] = self.now
        self.rosters[name][site] = next(index for index, each in enumerate(self.sites) if each is own)
        return token

    def successor(self, name, model_id, last):
        """A new site, which has the limits of the last of its name unless that was erased."""
        namesakes = [each for each in self.sites if each.name == name and model_id in each.been_at]
        newest = max(namesakes, key=lambda each: each.let_in_at[model_id], default=None)
        last = last or (newest if newest and model_id not in newest.erased else None)
        self.sites.append(new := Site(name, None, model_id, 0, last and last.cap))
        self.inherit(new, last, namesakes)
        return new

    def inherit(self, new, last, namesakes):
        pass

    def refuses_a_moved_site(self, name, site, command):
        own = self.sites[self.rosters[name][site]]
        if self.ids[name] in own.barred or not self.is_elsewhere(own, self.ids[name]):
            return False
        with pytest.raises(Refused, match=f"{self.place(own)} has taken (over|'{site}' over)"):
            command()
        return True

    def create(self, name, _):
        if name not in self.ids:
            self.ids[name], self.rosters[name] = f"{name}{len(self.told)}", {}
            self.lifetimes[self.ids[name]] = self.pick(self.first_lifetimes)
            self.fleet.create(name, self.ids[name], self.lifetimes[self.ids[name]])

    def add(self, name, site):
        if site not in self.rosters[name]:
            self.fleet.add(name, site, self.issue(name, site, None), self.now)

    def rotate(self, name, site):
        if not self.refuses_a_moved_site(name, site, lambda: self.fleet.set_token(name, site, "unused", self.now)):
            self.fleet.set_token(name, site, self.issue(name, site, self.sites[self.rosters[name][site]]), self.now)

    def revoke(self, name, site):
        if not self.refuses_a_moved_site(name, site, lambda: self.fleet.set_token(name, site, None, self.now)):
            self.shut_out(site, self.ids[name].__eq__)
            self.fleet.set_token(name, site, None, self.now)

    def erase(self, name, site):
        is_listed = site in self.rosters.get(name, ())
        if not (is_listed and self.refuses_a_moved_site(name, site, lambda: self.fleet.erase(name, site, self.now))):
            self.shut_out(site, lambda model_id: self.name_of(model_id) == name)
            for each in (each for each in self.sites if each.name == site):
                each.erased |= {model_id for model_id in each.been_at if self.name_of(model_id) == name}
            self.rosters.get(name, {}).pop(site, None)
            self.fleet.erase(name, site, self.now)

    def cap(self, name, site):
        own, cap = self.sites[self.rosters[name][site]], self.pick([None, 10, 1000])
        if self.refuses_a_moved_site(name, site, lambda: self.fleet.set_epsilon(name, site, cap, self.now)):
            return
        if not (own.token and self.ids[name] in own.barred):
            own.cap = cap
        self.fleet.cap(name, site, cap, self.now)
        self.fleet.set_epsilon(name, site, cap, self.now)

    def set_lifetime(self, name, _):
        model_id, lifetime = self.ids[name], self.pick(LIFETIMES)
        before, self.lifetimes[model_id] = self.lifetimes[model_id], lifetime
        for site in (each for each in self.sites if each.home == model_id and before != lifetime):
            site.end = self.full_life(model_id) if site.end > self.now or not lifetime else site.end
        self.fleet.set_lifetime(name, lifetime, self.now)

    def renew(self, name, _):
        for site in (each for each in self.sites if each.token and self.place(each) == name and each.end > self.now):
            if due := self.fleet.renew(name, site.name, self.renewals[site.token], self.now):
                self.renewals[site.token], site.end = due, due.expires_at

    def take_over(self, name, _):
        source = self.pick([each for each in MODELS if each != name])
        if source not in self.ids:
            return
        old, new = self.ids[source], self.ids[name]
        if {old, new} & self.fleet.view.locked or (self.lifetimes[old] and not self.lifetimes[new]):
            with pytest.raises(Refused):
                self.fleet.take_over(name, source, self.now)
            return
        for site, index in self.rosters[source].items():
            own, there = self.sites[index], self.sites[self.rosters[name].get(site, index)]
            is_free = site not in self.rosters[name] or (there.home != new and new not in there.barred)
            if own.token and self.place(own) == source and is_free and new not in own.barred:
                self.move(own, new)
                self.rosters[name][site] = index
        self.fleet.take_over(name, source, self.now)

    def delete(self, name, _):
        del self.ids[name], self.rosters[name]
        self.fleet.delete(name, self.now)

    def confirm(self, name, _):
        self.locked.discard(self.ids[name]), self.unconfirmed.discard(self.ids[name])
        self.fleet.confirm(name, self.now)

    def back_up(self, *_):
        state = copy.deepcopy((self.ids, self.rosters, self.sites))
        self.snapshots.append((self.fleet.back_up(self.now), state, set(self.locked)))
        self.copies.append((self.fleet.copy(), state))

    def restore(self, name, _, others=None):
        if not (offered := [number for number, each in enumerate(self.snapshots) if name in each[1][0]]):
            return
        taken, (ids, rosters, sites), locked = self.snapshots[number := self.pick(offered)]
        if name in self.ids:
            self.delete(name, _)
        model_id = ids[name]
        self.locked |= {model_id} if number < self.known or model_id in locked else set()
        for index in rosters[name].values():
            own, was = self.sites[index], sites[index]
            had_left = was.home != model_id and model_id not in was.barred
            if not (had_left or own.home == model_id or model_id in own.barred or self.place(own)):
                self.locked |= {model_id} if own.home in self.locked else set()
                self.move(own, model_id)
        self.ids[name], self.rosters[name] = model_id, dict(rosters[name])
        self.fleet.restore(taken, name, others or self.some([each[0] for each in self.snapshots]), self.now)

    def rebuild(self, name, site):
        """On empty disks, from a backup that has seen everything."""
        if name in self.ids:
            self.back_up()
            self.fleet, self.ids, self.rosters, self.locked = Fleet(), {}, {}, set()
            self.unconfirmed = set(self.lifetimes)
            self.copies, self.known = [], len(self.snapshots)
            self.restore(name, site, [each[0] for each in self.snapshots])

    def recover(self, *_):
        if not self.copies:
            return
        chosen, (ids, rosters, sites) = self.pick(self.copies)
        if not self.pick([0, 1, 1]):
            chosen, ids, rosters = self.pick(self.snapshots)[0], {}, {}
        self.ids, self.rosters = copy.deepcopy((ids, rosters))
        for index, (own, was) in enumerate(zip(self.sites, sites, strict=False)):
            listing = {ids[name] for name in ids if index in rosters[name].values()}
            homes = (listing & {was.home, *was.barred}) - own.barred  # Where the copy does not list it as moved.
            if was.token and was.home in homes:
                homes = {was.home}
            if homes and own.home not in homes:
                self.move(own, next(each for each in own.been_at if each in homes))
        self.locked, self.unconfirmed, self.known = set(self.lifetimes), set(self.ids.values()), len(self.snapshots)
        self.fleet.recover(chosen, [self.fleet.view], self.now)

    def check(self):
        holders = {site.token: site for site in self.sites if site.token}
        for token, found in self.places().items():
            site = holders.get(token)
            if site is None:
                assert found not in MODELS, "a token that has ended works again"
                assert has_ended(self.fleet.view, token_hash(token)), "a token that has ended can be enrolled again"
            elif not (name := self.place(site)):
                assert found not in MODELS, "a token works at a model that should not have it"
            elif found == "locked":
                assert site.home in self.locked, "a token is locked for no reason"
            elif site.end <= self.now:
                assert found not in MODELS, "a token that has expired works again"
            else:
                assert found == name, f"a site's newest token is shut out of {name}: {found}"
                assert site.home not in self.unconfirmed, "a token works that the admin has yet to confirm"
                limits = Limits.of(self.fleet.view.models[name].sites[site.name])
                assert limits == Limits(site.cap, site.cap), "its limits have changed"


@dataclass
class Heard:
    """By one history."""

    ended: frozenset = frozenset()  # tokens
    changes: frozenset = frozenset()  # each with its time, and the name of the site whose token it concerns

    def __or__(self, other):
        return Heard(self.ended | other.ended, self.changes | other.changes)


class Rivals(Walk):
    def __init__(self, seed):
        super().__init__(seed)
        self.fleets, self.heard, self.copies = [self.fleet, Fleet()], [Heard(), Heard()], [[], []]
        self.own = 0

    def step(self, act, name, site):
        self.own = self.pick([0, 1]) if self.random.random() < 0.3 else self.own
        self.fleet = self.fleets[self.own]
        before, heard = self.places(), self.heard[self.own]
        with suppress(Refused):
            self.act(act, name, site)
        news = {name for _, name in self.heard[self.own].changes - heard.changes}
        if act in ("restore", "rebuild"):
            for token, found in self.places().items():
                is_spared = before[token] in set(MODELS) - {name} and self.names[token] not in news
                assert not is_spared or found in (before[token], "expired"), "going back has shut a token out"

    @property
    def names(self):
        return {token: named_in(token).site for token in self.renewals}

    def act(self, act, name, site):
        fleet, own, now = self.fleet, self.own, self.now
        model = fleet.view.models.get(name)
        if act == "create" and not model:
            fleet.create(name, f"{name}{len(self.told)}", self.pick(self.first_lifetimes))
        elif act == "back_up":
            self.snapshots.append((fleet.back_up(now), self.heard[own]))
            self.copies[own].append((fleet.copy(), self.heard[own]))
        elif act == "restore" and (offered := [each for each in self.snapshots if name in names_in(each[0])]):
            (taken, heard), others = self.pick(offered), self.some(self.snapshots)
            if model:
                fleet.delete(name, now)
            fleet.restore(taken, name, [each for each, _ in others], now)
            self.heard[own] = reduce(or_, [heard, *(each for _, each in others)], self.heard[own])
        elif act == "recover" and self.copies[own]:
            (chosen, heard), others = self.pick(self.copies[own]), self.some(self.copies[own])
            self.copies[own].append((fleet.copy(), self.heard[own]))
            fleet.recover(chosen, [each for each, _ in others], now)
            self.heard[own] = reduce(or_, [each for _, each in others], heard)
        elif act == "rebuild" and self.copies[own]:
            note, heard = self.pick(self.copies[own])
            fleet.hear(note, now)
            self.heard[own] |= heard
        elif model:
            self.change(act, model, site)

    def change(self, act, model, site):
        fleet, name, now = self.fleet, model.name, self.now
        hashed = model.sites[site].token_hash if site in model.sites else None
        if act == "add" and site not in model.sites:
            fleet.add(name, site, self.new_token(name, site), now)
        elif act in ("rotate", "revoke"):
            fleet.set_token(name, site, self.new_token(name, site) if act == "rotate" else None, now)
        elif act == "erase":
            fleet.erase(name, site, now)
        elif act == "take_over":
            fleet.take_over(name, self.pick(sorted(fleet.view.models)), now)
        elif act == "cap":
            fleet.cap(name, site, self.pick([None, 10]), now)
        elif act == "set_lifetime":
            fleet.set_lifetime(name, self.pick(LIFETIMES), now)
        elif act in ("delete", "confirm"):
            getattr(fleet, act)(name, now)
        if act in ("add", "rotate", "revoke", "erase"):
            ended = frozenset(token for token in self.renewals if act != "add" and token_hash(token) == hashed)
            self.heard[self.own] |= Heard(ended, frozenset([(now, site)]))

    def check(self):
        places = self.places()
        assert not [token for token in self.heard[self.own].ended if places[token] in MODELS], "an ended token works"


def names_in(taken):
    return [model.name for model in taken.models]


def walk(seed):
    (Rivals if seed % 3 == 2 else Alone)(seed).run()


def failure_of(walk, seed):
    try:
        walk(seed)
    except AssertionError as error:
        return f"walk {seed}: {error}"
    return None


def main(walk, count):
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        failures = list(filter(None, pool.map(partial(failure_of, walk), range(count), chunksize=20)))
    causes = Counter(each.splitlines()[0].partition(": ")[2][:60] for each in failures)
    print(*failures[:1], *(f"{times:,}: {cause}" for cause, times in causes.most_common()), sep="\n")
    print(f"{len(failures):,} of {count:,} walks failed")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main(walk, int(sys.argv[1]))
