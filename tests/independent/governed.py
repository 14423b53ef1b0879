"""A model whose admin holds, excludes, caps, revokes, rolls back and changes the policy, while sites round."""

import io
import itertools
import json
import random
import secrets
import tarfile
from functools import partial

from tests.independent import archive, bystanders
from tests.independent.line import Line
from tests.independent.load import SHORT, Load

# The checkpoint's dtype, and that of what sites pull.
DTYPES = [("F16", "bfloat16"), ("F32", "bfloat16"), ("F16", None), ("F32", None)]
OBSTACLES = (*SHORT, "over_cap")
# The tolerance, and the sites that make use of it.
ROUNDING = [(0.1, "site-2"), (0, "site"), (0.3, "site"), (0.1, "site-4"), (0.1, "site"), (0, "site")]


class Governed(Load):
    name = "governed"

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.rng, self.rounders, self.names, self.choices = random.Random(self.seed), "site", {}, {}
        self.aimed_at = self.urls[0]
        plays = [self.exclude_when_held, self.cap_and_exclude, self.discard, self.guest, self.exclude_while_merging]
        plays += [self.finish_round, self.cap_when_held, self.roll_back, self.exclude_while_open, self.hold]
        plays.insert(1, self.close_as_shown)
        self.plays = itertools.cycle(plays)

    def create(self):
        dtype, site_dtype = DTYPES[(self.seed - 1) % len(DTYPES)]
        super().create(dtype, site_dtype=site_dtype, extras=["classifier"])
        self.onlooker = self.admin.add_sites(self.model, ["onlooker", "dormant"])["onlooker"]

    def jobs(self):
        leaver = bystanders.close_without_the_leaver, self, bystanders.enrol_a_leaver(self)
        return [*super().jobs(), (archive.keep_backups, self), leaver]

    def save_record(self):
        def log(event):
            lines = [(line.action, line.detail) for line in self.admin.log()]
            event["lines"] = [line for line in lines if line[1].startswith(self.model)]

        self.insist("log", log)
        self.insist("state", self.read_state)
        archive.restore_backups(self)
        return super().save_record()

    def save(self, who, name, *more):
        examples = super().save(who, name, *more)
        self.choices[examples] = {"exact": not name.startswith(self.rounders)}
        if examples % 4:
            self.choices[examples]["metrics"] = {"loss": 1 + examples % 97 / 500}
        return examples

    def push(self, who, site, start, examples):
        outcome = super().push(who, site, start, examples, **self.choices[examples])
        if outcome == "done":  # A repeat is the same upload, whether or not it would be rounded.
            self.choices[examples]["exact"] = self.rng.random() < 0.5
        return outcome

    def read_state(self, event):
        event["state"] = archive.state_of(self.admin, self.model)

    def examine(self, number):
        self.candidate = None
        super().examine(number)
        self.insist("state", self.read_state)
        self.pull_an_archive(number)

    def pull_an_archive(self, number):
        """As a site with only curl would. It must get the bytes that the client makes for itself."""
        folder, line = self.folder / "onlooker", Line(self.rng.choice(self.urls), self.onlooker, self.ca)
        with self.call("archive", "onlooker", version=number, settings=str({"rank": 32})) as event:
            with tarfile.open(fileobj=io.BytesIO(line.ask(f"{self.path}/versions/{number}/pull.tar?rank=32"))) as tar:
                tar.extractall(folder, filter="data")
            event.update(self.read_start(folder / "base", folder / "adapter"))

    def decide(self, number):
        tolerance, self.rounders = ROUNDING[number // 2 % len(ROUNDING)]
        self.abandon_changes(number)
        self.set_policy("upload_tolerance", tolerance)
        self.set_policy("hold", False)
        self.act_on_what_is_not_so(number)
        if self.stopping.is_set():
            self.finish_round(number)
        elif self.awaited() in ("held", "excluded"):
            self.exclude_when_held(number)
        elif self.awaited() == "about to approve":
            self.hold(number)
        else:
            next(self.plays)(number)
        self.closed = number

    def set_policy(self, field, value):
        self.insist("change", lambda _: self.admin.set_policy(self.model, **{field: value}), subject=field, value=value)

    def cap(self, site, cap):
        self.insist("change", lambda _: self.admin.cap_site(self.model, site, cap), subject=f"cap of {site}", value=cap)

    def revoke(self, site, value):
        action = self.admin.revoke_token if value else self.admin.rotate_token
        return self.insist(
            "change", lambda e: e.update(token=action(self.model, site)), subject=f"revocation of {site}", value=value
        )

    def abandon_changes(self, number):
        """Sends two changes to one node, which may just have been frozen. Gives up on them, and makes other ones."""
        self.aimed_at = self.urls[number % len(self.urls)]
        lines = [Line(self.aimed_at, self.token, self.ca, timeout=0.2) for _ in range(2)]
        with self.call("revision", "admin") as asked:
            revision = [json.loads(line.ask("/v1/me"))["revision"] for line in lines][-1]
        if asked["outcome"] == "done":
            self.on_phase("about to change")
            old = {"steps": 1_000_000 + number}  # A node would refuse a bad value, and the check would prove nothing.
            changes = [
                ("settings", old, "PATCH", "policy", json.dumps({"settings": old})),
                ("revocation of dormant", True, "DELETE", "sites/dormant/token", None),
            ]
            for line, (subject, value, method, path, body) in zip(lines, changes, strict=True):
                with self.call("change", "admin", subject=subject, value=value, abandoned=True, may=("http",)):
                    line.ask(
                        f"{self.path}/{path}?revision={revision}",
                        method,
                        body,
                        {"Idempotency-Key": secrets.token_hex()},
                    )
        self.set_policy("settings", {"steps": number})
        self.revoke("dormant", False)
        self.on_phase("changed")

    def act_if(self, number, action, condition, body=None, **facts):
        with self.call("conditional", "admin", round=number, condition=condition, may=("http",), **facts) as event:
            line = Line(self.rng.choice(self.urls), self.token, self.ca)
            line.ask(f"{self.path}/rounds/{number}/{action}?{condition}", "POST", body and json.dumps(body))
        return event["outcome"]

    def act_on_what_is_not_so(self, number):
        self.act_if(number, "close", "if_hold=true", false=True)
        self.act_if(number, "exclude", "if_uploads=999", {"sites": [self.victim(number)]}, false=True)
        self.act_if(number, "rollback", "if_uploads=999", {"version": number - 1, "discard_uploads": True}, false=True)

    def close_as_shown(self, number):
        """A race with the uploads that are still arriving."""
        for _ in range(5):
            status = self.insist("shown", lambda e: e.update(uploads=self.admin.model_status(self.model).accepted))
            shown = status.get("uploads")
            self.stopped.wait(0.1)
            if self.act_if(number, "close", f"if_uploads={shown}", false=False, uploads=shown) != "refused":
                break
        self.finish_round(number)

    def victim(self, number):
        return self.rng.choice(sorted(self.acknowledged.get(number, ["site-0"])))

    def exclude(self, number, site, may=()):
        action = partial(self.admin.exclude, self.model, [site], round=number)
        return self.insist("exclude", lambda _: action(), may, round=number, site=site)

    def close_or_discard(self, number, wait):
        """The close's event, or None if the round stayed short of sites."""
        for _ in range(8):
            if (event := self.close(number, wait, OBSTACLES))["outcome"] == "done":
                self.closed = number
                return event
            self.stopped.wait(0.2)
        return self.discard(number)

    def finish_round(self, number):
        if self.close_or_discard(number, wait=False):
            self.on_phase("merging")
            self.close_or_discard(number, wait=True)

    def discard(self, number):
        action = partial(self.admin.discard_round, self.model, round=number)
        self.insist("rollback", lambda _: action(), round=number, to=number - 1)

    def roll_back(self, number):
        to = max(0, number - self.rng.randint(2, 5))
        action = partial(self.admin.rollback, self.model, to, round=number, discard_uploads=True)
        self.insist("rollback", lambda _: action(), round=number, to=to)

    def exclude_while_open(self, number):
        self.exclude(number, self.victim(number))
        self.finish_round(number)

    def exclude_while_merging(self, number):
        """A race with the publish, which either may win."""
        if self.close_or_discard(number, wait=False):
            self.exclude(number, self.victim(number), may=("conflict", "round_closed"))
            self.close_or_discard(number, wait=True)

    def cap_and_exclude(self, number):
        site = self.victim(number)
        self.cap(site, 10)
        if self.close(number, False, OBSTACLES)["outcome"] == "refused":
            self.exclude(number, site)
        self.finish_round(number)
        self.cap(site, None)

    def guest(self, number):
        """A site that is enrolled, pushes and is revoked, all in one round. Its upload still counts."""
        name = f"guest-{number}"
        # After an answer that was lost, the site may exist already. A new token then serves as well.
        self.insist("enrol", lambda _: self.admin.add_site(self.model, name), ("conflict", "duplicate"))
        self.visit(name, self.revoke(name, False)["token"])
        self.revoke(name, True)
        self.finish_round(number)

    def await_hold(self, number):
        """The held manifest, after a site has tried to fetch that version and the admin has exported it."""
        self.set_policy("hold", True)
        if not (closed := self.close_or_discard(number, wait=True)):
            return None
        self.candidate = number, closed["held"]
        self.on_phase("held")
        file = self.rng.choice(("manifest", "head", "patch", "grid", "pull.tar"))
        with self.call("peek", "onlooker", round=number, file=file, may=("http",)):
            line = Line(self.rng.choice(self.urls), self.onlooker, self.ca)
            line.ask(f"{self.path}/versions/{number}/{file}" + self.rng.choice(("", f"?id={closed['held']}")))
        self.insist("candidate", partial(self.export, held=True))
        return closed["held"]

    def approve(self, number, manifest, current=True, may=()):
        action = partial(self.admin.approve, self.model, round=number, manifest=manifest)
        return self.insist("approve", lambda _: action(), may, round=number, manifest=manifest, current=current)

    def hold(self, number):
        if manifest := self.await_hold(number):
            self.on_phase("about to approve")
            self.approve(number, manifest)

    def exclude_when_held(self, number):
        if first := self.await_hold(number):
            self.exclude(number, self.victim(number))
            self.on_phase("excluded")
            if second := self.await_hold(number):
                self.approve(number, first, current=False, may=("conflict", "changed"))
                self.approve(number, second)

    def cap_when_held(self, number):
        if manifest := self.await_hold(number):
            site = self.victim(number)
            self.cap(site, 10)
            self.approve(number, manifest, current=False, may=("over_cap",))
            self.cap(site, None)
            self.approve(number, manifest)
