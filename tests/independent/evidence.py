"""A record, sorted for the verdicts, with the exact weights of each version. No I/O.

A record is a list of events. Each has a `kind`, the times `began` and `ended` on one clock, and an `outcome`: done,
refused or unknown. No two uploads claim the same number of examples, so that number names an upload. One admin
makes all changes to a model, and repeats each until it has an answer.
"""

from collections import Counter, defaultdict

from tests.independent import oracle
from tests.independent.tensors import DTYPES

RECOVERY_S = 90
MIN_SITES = 3
COPIES = 3


class Evidence:
    def __init__(self, events):
        self.events = events
        model = self.done("model")[0]
        self.base, self.site_dtype = model["base"], DTYPES[model["site_dtype"]]
        self.uploads = {e["examples"]: e for e in self.done("trained")}
        self.pushes = self.calls("push")
        self.counted = {e["version"]: e["counted"] for e in self.done("receipts")}
        self.dropped = {e["version"]: e["dropped"] for e in self.done("receipts")}
        self.restores = {e["round"]: e["to"] for e in self.done("rollback")}
        self.excluded = {(e["site"], e["round"]) for e in self.done("exclude")}
        self.counts = Counter(r["examples"] for receipts in self.counted.values() for r in receipts)
        self.sightings = self.done("latest") + self.done("look") + self.done("pull")
        # A file that a site was served, and an approval, show as well as any answer that their version is out.
        self.proofs = self.done("early") + [{**e, "version": e["round"]} for e in self.done("approve")]
        self.starts = self.done("pull") + self.done("archive") + self.done("pull again")
        self.exports = {0: {key: weights for key, (weights, _) in oracle.first(self.base).items()}}
        self.exports |= {e["version"]: e["tensors"] for e in self.done("export")}
        self.decoded = {e["version"]: e["tensors"] for e in self.done("sent")}
        self.first_push = {}
        for push in sorted(self.pushes, key=lambda e: e["began"]):
            self.first_push.setdefault(push["examples"], push["began"])
        self.exact = [oracle.first(self.base)]
        while version := self._next_version(len(self.exact)):
            self.exact.append(version)

    def _next_version(self, number):
        if number in self.restores:
            return self.exact[self.restores[number]]
        receipts = self.counted.get(number)
        if not receipts or not all(r["examples"] in self.uploads for r in receipts):
            return None
        steps = {key: oracle.mean_update(self.sent(receipts), key) for key in self.exact[-1]}
        total = sum(r["examples"] for r in receipts)
        # Only the decoder knows how a site rounded. `rounding.as_sent` holds what it says against the site's own file.
        for examples in (r["examples"] for r in receipts if r["rounding_error"]):
            for key, factors in self.decoded.get(number, {}).get(examples, {}).items():
                steps[key] = steps[key] + examples / total * oracle.miss(self.uploads[examples], key, factors)
        return oracle.moved_by(self.exact[-1], steps)

    def step(self, number):
        """What the exports show that a round changed."""
        if number in self.exports and number - 1 in self.exports:
            return {key: self.exports[number][key] - self.exports[number - 1][key] for key in self.exports[0]}
        return None

    def sent(self, receipts):
        return [self.uploads[r["examples"]] for r in receipts]

    def merges(self):
        """The receipts of each version that is a mean of known uploads."""
        return {v: self.counted[v] for v in range(1, len(self.exact)) if v not in self.restores}

    def calls(self, kind, **facts):
        return [e for e in self.events if e["kind"] == kind and all(e.get(k) == value for k, value in facts.items())]

    def done(self, kind, **facts):
        return self.calls(kind, outcome="done", **facts)

    def newest_by(self, time):
        return max((e["version"] for e in self.sightings if e["ended"] < time), default=0)

    def was_set_aside(self, site, round):
        return (site, round) in self.excluded or round in self.restores

    def values(self, subject, began, ended, first=None):
        """The values that the admin's changes allow a subject, such as a policy's field, to have had in that time."""
        changes = [e for e in self.calls("change", subject=subject) if e["outcome"] != "refused"]
        settled = [e for e in changes if e["outcome"] == "done" and e["ended"] < began]
        since, value = (settled[-1]["ended"], settled[-1]["value"]) if settled else (-1, first)
        return [value, *(e["value"] for e in changes if since < e["began"] < ended)]


def disagreements(pairs):
    values = defaultdict(set)
    for key, value in pairs:
        values[key].add(value)
    return [f"{key} was given as {sorted(seen)}" for key, seen in values.items() if len(seen) > 1]


def short_of_copies(copies):
    """The blobs that too few nodes hold whole."""
    good = Counter(blob for blob, _ in {(each["blob"], each["node"]) for each in copies if each["state"] == "good"})
    return sorted({each["blob"] for each in copies if good[each["blob"]] < COPIES})


def unanswered(workers, events):
    """Those that have had no push done or refused."""
    return sorted(set(workers) - {e["who"] for e in events if e["kind"] == "push" and e["outcome"] != "unknown"})
