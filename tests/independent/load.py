"""Runs rounds against a cluster through its public interfaces, and records every call."""

import contextlib
import hashlib
import itertools
import json
import secrets
import shutil
import threading
import time
import traceback
from functools import partial

import numpy as np

from exactmerge import Admin, ExactMergeError, Refused, Site
from tests.independent import bystanders, sent, tensors
from tests.independent.evidence import MIN_SITES, RECOVERY_S, unanswered
from tests.independent.line import Denied, Line, NoAnswer
from tests.independent.spilling import Spill

PATIENCE_S = 8
RECEIPT = ("model", "site", "round", "upload", "examples", "rounding_error", "unverified")
ROW = ("site", "examples", "share", "update_norm", "metrics", "excluded")
PULLS = [
    {"rank": 0},
    {"rank": 2},
    {"rank": 4, "alpha": 7},
    {"rank": 8, "targets": ["q_proj", "v_proj"]},
    {"rank": 16, "alpha": 16, "rslora": True},
    {"rank": 32},
]
FLAWS = ["nan", "huge", "unstamped", "stale", "revoked", "unmoved", "afresh"]
SHORT = ("too_few_sites", "exposed_update")
VERSION_FILES = ("manifest", "head", "base", "residual", "receipts", "patch", "grid", "head_patch", "spill")


class Load:
    """A bfloat16 model with lossless uploads, whose admin only closes rounds."""

    name, sites, modules, max_rank, pulls, files = "plain", 12, tensors.SMALL, 32, PULLS, VERSION_FILES
    phases = ("uploading", "half uploaded", "merging", "published")  # from which a ledger's faults draw theirs
    lags = (2, 3, 5, 11)  # the rounds from one pull of the lagging site to its next

    def __init__(self, folder, urls, token, ca, sites=None, seed=0, given=None):
        """The sites and the admin get the `given` URLs, by default all. The observers ask each of `urls` by itself."""
        self.given = given or urls
        self.folder, self.urls, self.token, self.ca, self.seed = folder, urls, token, ca, seed
        self.sites = sites or self.sites
        self.model = f"{self.name}-{secrets.token_hex(4)}"
        self.path = f"/v1/models/{self.model}"
        self.admin = Admin(self.given, token, ca=ca, patience_s=PATIENCE_S, progress=False)
        self.auditor_token = self.admin.add_admin(f"auditor-{self.model}", "auditor")
        self.events, self.threads, self.held = [], [], {}
        self.spill = Spill(folder / "arrays")
        self.newest = self.closed = self.examined = 0
        self.candidate = None  # the number and manifest of a held version
        self.acknowledged, self.origin = {}, time.monotonic()
        self.lines = itertools.cycle([Line(url, token, ca) for url in urls])
        self.serial = itertools.count(1)
        self.stopping, self.stopped = threading.Event(), threading.Event()
        self.on_phase = lambda phase: None
        self.awaited = lambda: None  # the phase at which the next fault is aimed

    def now(self):
        return time.monotonic() - self.origin

    def note(self, kind, **facts):
        event = {"kind": kind, "outcome": "done", "began": self.now(), "ended": self.now(), **facts}
        self.events.append(self.spill.keep(event))

    @contextlib.contextmanager
    def call(self, kind, who, **facts):
        event = {"kind": kind, "who": who, "began": self.now(), "outcome": "done", **facts}
        try:
            yield event
        except Exception as error:
            crashed = not isinstance(error, ExactMergeError | NoAnswer | Denied)
            event["outcome"] = "refused" if isinstance(error, Refused | Denied) else "unknown"
            event.update(code=getattr(error, "code", None), crashed=crashed)
            event["error"] = traceback.format_exc() if crashed else str(error)
        event.setdefault("ended", self.now())
        self.events.append(self.spill.keep(event))
        if event["outcome"] == "unknown":
            time.sleep(0.1)

    def until(self, condition, seconds=float("inf")):
        deadline = self.now() + seconds
        while not condition() and self.now() < deadline and not self.stopped.wait(0.02):
            pass
        return condition()

    def leaving_room(self):
        """For third copies, which wait until the sites' transfers do. A small model always leaves it."""
        return contextlib.nullcontext()

    def watch_repair(self, seconds):
        """Only a load that rests to leave room has to, since all other repairs run beside its rounds."""

    def create(self, dtype="BF16", **options):
        folder, rng = self.folder / "base", np.random.default_rng(self.seed)
        base = tensors.make_base(folder, rng, tensors.DTYPES[dtype], "extras" in options, self.modules)
        options |= {"targets": list(tensors.SHAPES), "max_rank": self.max_rank, "min_sites": MIN_SITES}
        self.admin.create_model(self.model, base=folder, accept_exposure=True, **options)
        self.note("model", base=base, site_dtype="BF16" if options.get("site_dtype") else dtype, unix_time=time.time())

    def jobs(self):
        names = [f"site-{i}" for i in range(self.sites)]
        tokens = self.admin.add_sites(self.model, [*names, "careless", "lagging", "bystander"])
        # The first two sites each run twice at once, with different uploads.
        jobs = [(self.site, i, name, tokens[name]) for i, name in enumerate(names + names[:2])]
        jobs += [(self.careless_site, tokens["careless"]), (self.closer,), *((self.reader, url) for url in self.urls)]
        for job in (bystanders.wait_for_versions, bystanders.ask_too_early):
            jobs += [(job, self, url, tokens["bystander"]) for url in self.urls]
        return [*jobs, (self.lagging_site, "lagging", tokens["lagging"])]

    def start(self):
        self.create()
        self.threads = [threading.Thread(target=self.work, args=job, daemon=True) for job in self.jobs()]
        for thread in self.threads:
            thread.start()

    def work(self, job, *arguments):
        with self.call("thread", job.__name__):
            job(*arguments)

    def finish(self):
        """Let each site push and two more rounds pass, count what is open, wait for repairs, and save the record."""
        goal = self.newest + 2

        def patience(seconds):  # A run that is stuck has failed, and waiting would only delay the verdict.
            return 0 if any(e["kind"] == "stuck" for e in self.events) else seconds

        workers = [f"worker-{number}" for number in range(self.sites)]
        self.note("roll call", workers=workers)
        since = len(self.events)
        self.until(lambda: not unanswered(workers, self.events[since:]), patience(RECOVERY_S))
        if not self.until(lambda: self.examined >= goal, patience(RECOVERY_S)):
            self.stuck("the last rounds were not published")
        self.stopping.set()
        if not self.until(self.stopped.is_set, patience(RECOVERY_S)):
            self.stuck("the open round was not published")
        self.stopped.set()
        for thread in self.threads:
            thread.join(patience(PATIENCE_S))
        with self.call("copies", "admin") as event:
            deadline = self.now() + patience(150)
            while (short := self.admin.status().blobs_short_of_copies) and self.now() < deadline:
                time.sleep(0.5)
            line = Line(self.admin_url(), self.token, self.ca, timeout=30)
            event.update(short=short, copies=json.loads(line.ask(f"{self.path}/versions/{self.newest}/check", "POST")))
        return self.save_record()

    def save_record(self):
        events = list(self.events)
        self.spill.dump(events, self.folder / "record.pickle")
        arrays = ("base", "adapter", "start", "tensors")
        plain = (json.dumps({key: value for key, value in e.items() if key not in arrays}) for e in events)
        (self.folder / "record.jsonl").write_text("\n".join(plain))
        return events

    def admin_url(self):
        return next(e["who"] for e in reversed(self.events) if e["kind"] == "latest" and e["outcome"] == "done")

    def stuck(self, why):
        with contextlib.suppress(ExactMergeError):
            why += f"; waiting for {self.admin.model_status(self.model).waiting_for}"
        self.note("stuck", why=why)

    def connect(self, who, token, urls=None):
        urls = urls or self.given
        return Site(urls, token, folder=self.folder / who, ca=self.ca, patience_s=PATIENCE_S, progress=False)

    def pull(self, who, site, settings):
        with self.call("pull", who, settings=str(settings)) as event:
            start = site.pull(**settings)
            event.update(ended=self.now(), version=start.version, manifest=start.stamp.manifest)
            event.update(self.read_start(start.base, start.adapter))
        return (start, event["adapter"]) if event["outcome"] == "done" else (None, None)

    def read_start(self, base, adapter):
        files = [base / "model.safetensors", *([adapter / "adapter_model.safetensors"] if adapter else [])]
        digest = hashlib.sha256(b"".join(file.read_bytes() for file in files)).hexdigest()
        weights = self.held.setdefault(digest, tensors.read(files[0]))
        return {"digest": digest, "base": weights, "adapter": adapter and tensors.read_adapter(adapter)}

    def save(self, who, name, start, pulled, adapter, rng, flaw=None):
        examples = int(rng.integers(1, 9)) * 1_000_000 + next(self.serial)
        tensors.write_adapter(self.folder / f"{who}-trained", adapter)
        facts = {"site": name, "round": start.version + 1, "start": pulled, "adapter": adapter, "flaw": flaw}
        self.note("trained", examples=examples, **facts)
        return examples

    def push(self, who, site, start, examples, **options):
        with self.call("push", who, examples=examples, **options) as event:
            receipt = site.push(self.folder / f"{who}-trained", examples=examples, start=start, **options)
            event["receipt"] = {key: getattr(receipt, key) for key in RECEIPT}
        return event["outcome"]

    def site(self, number, name, token):
        who, rng = f"worker-{number}", np.random.default_rng([self.seed, number])
        site, settings = self.connect(who, token), self.pulls[number % len(self.pulls)]
        while not self.stopping.is_set():
            if rng.random() < 0.1:
                site.close()
                if rng.random() < 0.5:
                    shutil.rmtree(self.folder / who, ignore_errors=True)
                site, settings = self.connect(who, token), self.pulls[rng.integers(len(self.pulls))]
            start, pulled = self.pull(who, site, settings)
            if start:
                self.take_part(who, name, site, start, pulled, rng)

    def lagging_site(self, name, token):
        """Misses ever more rounds, until the patches that it would need have expired."""
        rng, site = np.random.default_rng([self.seed, 99]), self.connect(name, token)
        for lag in itertools.cycle(self.lags):
            start, pulled = self.pull(name, site, {"rank": 8})
            if start:
                self.take_part(name, name, site, start, pulled, rng)
                self.until(lambda goal=start.version + lag: self.newest >= goal or self.stopping.is_set())
            if self.stopping.is_set():
                return

    def take_part(self, who, name, site, start, pulled, rng):
        trained = tensors.train(pulled, rng, tensors.BF16 if rng.random() < 0.2 else np.float32)
        examples = self.save(who, name, start, pulled, trained, rng)
        self.on_phase("trained")
        time.sleep(rng.uniform(0, 1))
        if rng.random() < 0.08:
            self.until(lambda: self.closed > start.version, 3)
        if len(self.acknowledged.get(start.version + 1, ())) >= self.sites // 2:
            self.on_phase("rest to upload")
        outcome = "unknown"
        while outcome == "unknown" and not self.stopping.is_set():
            outcome = self.push(who, site, start, examples)
            if rng.random() < 0.1:
                break
        if outcome == "done":
            self.acknowledged.setdefault(start.version + 1, set()).add(name)
            self.on_phase("uploading")
            if len(self.acknowledged[start.version + 1]) >= self.sites // 2:
                self.on_phase("half uploaded")
            # The client is left alone until the version is out: it would send a lost upload again, and hide the loss.
            self.until(lambda: self.newest > start.version)
            self.after_the_publish(who, site)
            if rng.random() < 0.3 and not self.stopping.is_set():
                self.push(who, site, start, examples)
        elif outcome == "refused":
            self.until(lambda: self.newest > start.version, 5)

    def after_the_publish(self, who, site):
        with self.call("standing", who) as event:
            latest = site.latest()
            event.update(version=latest.version, set_aside=latest.set_aside, settings=latest.settings)
            event["examples"] = latest.receipt and latest.receipt.examples

    def careless_site(self, token):
        who, rng, older = "careless", np.random.default_rng(self.seed), None
        for flaw in itertools.cycle(FLAWS):
            if self.stopping.wait(0.5):
                return
            with self.connect(who, token) as site:
                start, pulled = self.pull(who, site, {"rank": 4})
                if not start:
                    continue
                adapter = tensors.train(pulled, rng)
                older = older or (start.version, tensors.train(pulled, rng))
                b, _ = next(iter(adapter["factors"].values()))
                if flaw in ("nan", "huge"):
                    b[0, 0] = np.nan if flaw == "nan" else 1e3
                elif flaw == "unstamped":
                    adapter["config"] = {**adapter["config"], "revision": None}
                elif flaw == "stale":
                    if older[0] == start.version:
                        continue
                    adapter = older[1]
                elif flaw == "unmoved":
                    adapter = pulled
                elif flaw == "afresh":
                    fresh = tensors.train(None, rng)["factors"]
                    adapter["factors"] = {module: (b[:, :4], a[:4]) for module, (b, a) in fresh.items()}
                else:
                    self.insist("revoke", lambda event: self.admin.revoke_token(self.model, who))
                self.push(who, site, start, self.save(who, who, start, pulled, adapter, rng, flaw))
            if flaw == "revoked":
                answer = {}
                self.insist("rotate", lambda _, to=answer: to.update(token=self.admin.rotate_token(self.model, who)))
                token = answer.get("token", token)

    def insist(self, kind, action, may=(), **facts):
        """Repeats the call until it is done, or is refused with one of the codes that it `may` get."""
        while True:
            with self.call(kind, "admin", may=may, **facts) as event:
                action(event)
            if event["outcome"] == "done" or event["code"] in may or self.stopped.wait(0.2):
                return event

    def close(self, number, wait, may=SHORT):
        def close(event):
            closed = self.admin.close_round(self.model, round=number, wait=wait)
            event.update(sites=closed.sites, held=closed.held)

        return self.insist("close", close, may, round=number, wait=wait)

    def decide(self, number):
        while self.close(number, wait=False)["outcome"] != "done" and not self.stopped.wait(0.2):
            pass
        self.closed = number
        self.on_phase("merging")
        self.close(number, wait=True, may=())

    def export(self, event, **which):
        out = self.folder / "export"
        event["manifest"] = self.admin.export(self.model, out, dtype="float64", **which).manifest
        event["tensors"] = tensors.read(out / "model.safetensors")

    def examine(self, number):
        def receipts(event):
            event.update(json.loads(next(self.lines).ask(f"{self.path}/versions/{event['version']}/receipts")))

        def report(event):
            found = self.admin.round_report(self.model, round=number)
            event.update(means=found.means, rows=[{key: getattr(row, key) for key in ROW} for row in found.sites])
            versions = self.admin.model_status(self.model).versions
            event["rounding_error"] = next(v.rounding_error for v in versions if v.version == number)

        counted = self.insist("receipts", receipts, version=number).get("counted", [])
        if rounded := [receipt for receipt in counted if receipt["rounding_error"]]:
            self.insist("sent", partial(sent.read_uploads, self, rounded), version=number)
        self.insist("export", partial(self.export, version=number), version=number)
        self.insist("report", report, version=number)

    def closer(self):
        while not self.stopped.is_set():
            number = self.examined + 1
            self.until(lambda n=number: len(self.acknowledged.get(n, ())) >= MIN_SITES or self.stopping.is_set())
            self.until(lambda n=number: len(self.acknowledged.get(n, ())) >= self.sites * 0.7, 1.5)
            self.on_phase("about to close")
            last = self.stopping.is_set()
            if last:
                # The last round needs its minimum, so that what it has acknowledged is counted.
                self.fill_round()
            self.decide(number)
            self.on_phase("published")
            self.examine(number)
            self.examined = number
            if last:
                self.until(lambda: self.newest >= self.examined, 10)
                self.stopped.set()

    def fill_round(self):
        for name, token in self.admin.add_sites(self.model, [f"last-{i}" for i in range(MIN_SITES)]).items():
            self.visit(name, token)

    def visit(self, name, token):
        """A new site pulls and pushes once."""
        rng = np.random.default_rng([self.seed, next(self.serial)])
        with self.connect(name, token) as site:
            start, pulled = self.pull(name, site, {"rank": 4})
            if start:
                self.push(name, site, start, self.save(name, name, start, pulled, tensors.train(pulled, rng), rng))

    def reader(self, url):
        line, fetched = Line(url, self.token, self.ca), -1
        while not self.stopped.wait(0.1):
            with self.call("latest", url) as event:
                latest = json.loads(line.ask(f"{self.path}/latest"))
                event.update(version=latest["version"], manifest=latest["manifest"], fold=latest["fold"])
            if event["outcome"] != "done" or event["version"] == fetched:
                continue
            fetched = event["version"]
            self.newest = max(self.newest, fetched)
            for file in self.files if fetched else VERSION_FILES[:3]:
                with self.call("file", url, version=fetched, file=file) as event:
                    body = line.ask(f"{self.path}/versions/{fetched}/{file}")
                    event["digest"] = hashlib.sha256(body).hexdigest()
                    if file == "manifest":
                        self.note("manifest", version=fetched, parent=json.loads(body)["parent"])
                if event["outcome"] != "done":
                    break
