"""Admins who change things while the sites work. Each has subjects of its own, and writes down what it tries."""

import time
from collections.abc import Callable
from itertools import count
from typing import TYPE_CHECKING

from exactmerge import Unavailable
from exactmerge.formats.api import ModelStatus
from exactmerge.formats.pack import digest
from tests.faults.record import Call, Reading, Standing

if TYPE_CHECKING:
    from tests.faults.workload import Workload

OBSTACLES = {"too_few_sites", "exposed_update", "over_cap"}
# The checker holds each of a site's refusals against what the admins did.
FAIR_REFUSALS = {
    "push": {"invalid", "refused_before", "unauthorized", "unknown"},
    "pull": {"unauthorized"},
    "wait": {"unauthorized"},
    "close": OBSTACLES,
    "approve": {"conflict", "not_found", "unknown", *OBSTACLES},
    "exclude": {"conflict"},
}
STUCK_S = 3.0  # for which a round that an obstacle holds up is left alone


class Steward:
    def __init__(self, load: "Workload", name: str) -> None:
        self.load, self.name, self.model = load, name, load.shape.model
        self.admin, self.rng = load.admin(), load.rng_for(name)
        self._stuck_since: dict[int, float] = {}

    def turn(self) -> None:
        self.pause(4.0)
        if self.load.steering and not self.load.stopped.is_set():
            self.act()

    def act(self) -> None:
        raise NotImplementedError

    def pause(self, longest_s: float) -> None:
        self.load.stopped.wait(self.rng.uniform(0, longest_s))

    def change(self, subject: tuple, value: object, function: Callable, *args, **options) -> Call:
        return self.load.change(self.name, subject, value, function, self.model, *args, **options)[0]

    def insist(self, subject: tuple, value: object, function: Callable, *args, **options) -> None:
        while self.change(subject, value, function, *args, **options).outcome != "done":
            if self.load.stopped.is_set():
                return

    def status(self) -> ModelStatus | None:
        call, status = self.load.call(self.name, "status", self.admin.model_status, self.model)
        if status:
            codes = tuple(obstacle.code for obstacle in status.obstacles)
            self.load.record.standings.append(Standing(status.round, call.start, call.end, codes, status.open))
            for field in ("min_sites", "hold"):
                self.note((field,), getattr(status.policy, field), call)
        return status

    def note(self, subject: tuple, value: object, call: Call, holds: bool = True) -> None:
        self.load.record.readings.append(Reading(subject, value, call.start, call.end, holds))

    def read_sites(self) -> None:
        call, sites = self.load.call(self.name, "sites", self.admin.sites, self.model)
        for site in sites or ():
            self.note(("cap", site.name), site.max_examples, call)
            if site.name.startswith("guest"):
                self.note(("token", site.name), None, call, holds=site.revoked)

    def waiting_sites(self) -> list[str]:
        """Those that have had no answer about their last upload, guests aside."""
        record = self.load.record
        answered = {(push.site, push.examples) for push in record.pushes[-20:] if push.outcome != "unknown"}
        waiting = (upload.site for upload in record.uploads[-4:] if (upload.site, upload.examples) not in answered)
        return [site for site in waiting if site.startswith("site")]

    def cap(self, site: str, cap: int | None, insists: bool = False) -> None:
        (self.insist if insists else self.change)(("cap", site), cap, self.admin.cap_site, site, cap)

    def roll_back(self, round: int, version: int, discard: bool) -> Call:
        options = {"round": round, "discard_uploads": discard, "wait": False}
        return self.change(("restores", round), (version, discard), self.admin.rollback, version, **options)

    def clear_the_way(self, round: int) -> None:
        """Discard a round that no further upload can help. It must be an obstacle, so no other stall is covered up."""
        if time.monotonic() < self._stuck_since.setdefault(round, time.monotonic()) + STUCK_S:
            return
        status = self.status()
        is_held_up = status and status.round == round and status.obstacles
        if not is_held_up or (status.open and status.accepted < self.load.shape.sites):
            return
        # If no admin has interfered, only a bug can have closed it short, and discarding it would hide that.
        record = self.load.record
        may_be_short = record.drops or any(change.subject[0] != "restores" for change in record.changes)
        if may_be_short or all(obstacle.code != "too_few_sites" for obstacle in status.obstacles):
            self.roll_back(round, round - 1, discard=True)


class Capper(Steward):
    """Caps a site below, among or above its claims for a moment. It prefers one that is waiting for an answer."""

    def act(self) -> None:
        site = self.rng.choice(self.waiting_sites() or [f"site{n}" for n in range(self.load.shape.sites)])
        self.cap(site, self.rng.choice([1, 1, 50_000, 10**6]))
        self.pause(6.0)
        self.cap(site, None, insists=True)
        self.pause(2.0)
        self.read_sites()


class Legislator(Steward):
    def act(self) -> None:
        usual = self.load.record.min_sites
        self.change(("min_sites",), usual + 1, self.admin.set_policy, min_sites=usual + 1)
        self.pause(3.0)
        self.insist(("min_sites",), usual, self.admin.set_policy, min_sites=usual)
        self.pause(2.0)
        self.status()


class Registrar(Steward):
    """Enrols guests, revokes them and lets them back in, and tries every token that they have had."""

    def __init__(self, load: "Workload", name: str) -> None:
        super().__init__(load, name)
        self._issued: dict[str, list[str]] = {}

    def act(self) -> None:
        if not self._issued or (len(self._issued) < 3 and self.rng.random() < 0.2):
            self._enrol(f"guest{len(self._issued)}")
        elif self.rng.random() < 0.5:
            self._issue(self.rng.choice(list(self._issued)), self.admin.rotate_token)
        else:
            site = self.rng.choice(list(self._issued))
            self.change(("token", site), None, self.admin.revoke_token, site)
        self.pause(2.0)
        self.read_sites()
        for site, tokens in self._issued.items():
            for token in tokens[-2:]:
                try_token(self.load, self.name, self.rng.choice(self.load.target.urls), self.model, site, token)

    def _enrol(self, site: str) -> None:
        while not self._issue(site, self.admin.add_site):
            if self.load.stopped.is_set():
                return
        if len(self._issued) == 1:
            self.load.add_trainer(site)

    def _issue(self, site: str, function: Callable) -> bool:
        if token := issue_token(self.load, self.name, site, function, self.model, site):
            self._issued.setdefault(site, []).append(token)
            self.load.tokens[site] = token
        return bool(token)


class Token:
    """The value of a change that makes a token. Until the call returns, nobody knows it."""

    text = "unknown"

    def __eq__(self, other: object) -> bool:
        return other is self or (isinstance(other, str) and other == self.text)

    __hash__ = object.__hash__

    def __repr__(self) -> str:
        return repr(self.text)


def issue_token(load: "Workload", client: str, holder: str, function: Callable, *args) -> str | None:
    token = Token()

    def issue() -> str:
        token.text = function(*args)
        return token.text

    return load.change(client, ("token", holder), token, issue)[1]


def try_token(load: "Workload", client: str, url: str, model: str, holder: str, token: str) -> None:
    call, answer = load.call(client, "try", load.fetch, f"{url}/v1/models/{model}/latest", token)
    if answer and answer[0] in (200, 401):
        load.record.readings.append(Reading(("token", holder), token, call.start, call.end, answer[0] == 200))


class Undoer(Steward):
    """Rolls back, and sometimes thinks again within the same round."""

    def act(self) -> None:
        self.pause(4.0)
        round = self.load.newest + 1
        if round > self.load.exported + self.load.record.keep_versions:
            return  # One more version would expire one that is not yet in the record.
        for _ in range(self.rng.choice([1, 1, 2]) if self.load.steering else 0):
            self.roll_back(round, max(0, round - self.rng.randint(1, 3)), discard=self.rng.random() < 0.8)


class Excluder(Steward):
    """Strikes as soon as uploads are acknowledged, or a little later, when the round may be merging or held."""

    def act(self) -> None:
        load, round = self.load, self.load.newest + 1
        load.until(lambda: len(load.acknowledged(round)) >= 3 or load.newest >= round, 3.0)
        self.pause(self.rng.choice([0.01, 0.1, 1.0]))
        if load.steering and (uploaded := sorted(load.acknowledged(round))):
            sites = self.rng.sample(uploaded, min(len(uploaded), self.rng.choice([1, 1, 2])))
            self.change(("exclude", round), frozenset(sites), self.admin.exclude, sites, round)


class Reviewer(Steward):
    """Switches the hold on and off. It approves what is held, but first a site tries to get at it."""

    def __init__(self, load: "Workload", name: str) -> None:
        super().__init__(load, name)
        self._turns = count()

    def turn(self) -> None:
        if next(self._turns) % 8 == 0 and self.load.steering:
            hold = self.rng.random() < 0.8
            self.change(("hold",), hold, self.admin.set_policy, hold=hold)
        self.pause(1.0)
        if (status := self.status()) and not status.open:
            self._snoop(status.round, status.held and status.held.manifest)
            self.pause(0.5)
            manifest = status.held.manifest if status.held and self.rng.random() < 0.7 else None
            self.change(("approve", status.round), manifest, self.admin.approve, status.round, manifest)

    def _snoop(self, version: int, manifest: str | None) -> None:
        load, file = self.load, self.rng.choice(["manifest", "head", "patch", "pull.tar"])
        path = f"{self.rng.choice(load.target.urls)}/v1/models/{self.model}/versions/{version}/{file}"

        def look() -> bytes:
            status, body = load.fetch(path + (f"?id={manifest}" if manifest else ""), load.tokens["site1"])
            if status != 200:
                raise Unavailable(f"{file}: {status}")
            return body

        call, body = load.call(self.name, "snoop", look)
        if call.outcome == "done":  # It shows that this version exists, and not that it is the newest.
            load.saw(Call("snoop", file, 0.0, call.end, "done"), version, digest(body) if file == "manifest" else None)


ROLES = {role.__name__.lower(): role for role in (Capper, Legislator, Registrar, Undoer, Excluder, Reviewer)}
