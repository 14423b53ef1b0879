"""Sites, an admin and plain HTTP readers that keep one model busy and write down all that they see."""

import ast
import http.client
import random
import shutil
import ssl
import threading
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import accumulate, pairwise, product
from pathlib import Path

import numpy as np
from msgspec import json

from exactmerge import Admin, Refused, Site, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.manifest import KINDS, Manifest, Origin, Receipts
from exactmerge.formats.pack import digest
from tests.drivers.programs import wait_until
from tests.faults import model, stewards
from tests.faults.archivist import Archivist
from tests.faults.model import Adapter
from tests.faults.record import (
    NEWCOMER,
    Call,
    Change,
    Download,
    Healed,
    Newest,
    Push,
    Reading,
    Record,
    Standing,
    Start,
    Upload,
    Version,
)

DEADLINE_S = 90.0  # for a whole new round, once nothing is failing
PATIENCE_S = 3.0  # short, so that many calls end as unknown
LEAD = 2  # how many versions the sites may be ahead of the last export
MIN_SITES = 2
# Every scale is a power of two. The largest rank has no tail, so its base must be the shared base, byte for byte.
SETTINGS = [
    {"rank": 0},
    {"rank": 2, "alpha": 4},
    {"rank": 4, "alpha": 8, "rslora": True},
    {"rank": 8, "alpha": 4},
    {"rank": 8, "alpha": 16, "targets": ["q_proj", "down_proj"]},
    {"rank": model.MAX_RANK, "alpha": 2 * model.MAX_RANK},
]
# The refusals that a well-behaved client can earn. Any other would make a real site give up.
FAIR_REFUSALS = {
    "push": {"round_closed", "duplicate", "set_aside"},
    "close": {"too_few_sites", "exposed_update", "conflict"},
    "restores": {"conflict", "not_found", "unknown"},
}
ADMINS = (*stewards.ROLES, "archivist")
ROLL_CALL_S = 10.0  # for which a round is left open for the sites that have not got through since a healing
NEWS_S = 0.5  # the longest that a thread which has missed a wake-up sleeps on


@dataclass(frozen=True)
class Target:
    urls: list[str]
    token: str
    ca: str | None = None


@dataclass(frozen=True)
class Shape:
    seed: int = 0
    model: str = "notes"
    sites: int = 7
    layers: int = 2  # see `model.write_base`
    width: int = 48
    long_side: int = 64  # of the narrow matrix; at 40,000, uploads and results take several steps to write and copy
    think_s: float = 0.2  # the longest that a site trains
    resend: bool = False  # Sites that send lost uploads again would hide that any were lost.
    last_round: int | None = None
    policy: dict = field(default_factory=dict)
    admins: tuple[str, ...] = ()  # those of ADMINS that make changes meanwhile
    pause_s: float = 0.3  # the longest between a reader's requests
    has_twin: bool = True  # One site runs twice, and races with itself.
    readers: int | None = None  # by default one for each node
    tile_weights: int | None = None  # By default each matrix is a shard, so that the nodes have as many as there are.

    def in_shards(self) -> "Shape":
        """Each layer's narrow matrix is cut into three tiles, and some of the others share a shard."""
        long_side = max(self.long_side, self.width * (self.width + 8) // 2)
        return replace(self, layers=max(1, self.layers), long_side=long_side, tile_weights=4 * long_side)


class Workload:
    """The simulator replaces `event`, `thread` and `fetch`."""

    def __init__(self, target: Target, folder: Path, shape: Shape) -> None:
        self.target, self.folder, self.shape = target, folder, shape
        numbers = np.random.default_rng(shape.seed)
        base = model.write_base(folder / "base", numbers, shape.layers, shape.width, shape.long_side)
        self.record = Record(base, MIN_SITES, shape.policy.get("keep_versions", LEAD + 4))
        self.last_round = shape.last_round or float("inf")
        self.newest = 0
        self.closing = True  # whether the admin closes rounds
        self.training = True  # whether sites begin new uploads
        self.steering = True  # whether admins begin new changes
        self.stopped, self._news = self.event(), self.event()
        self.tokens: dict[str, str] = {}
        self.fair: dict[str, set[str]] = {}
        self.allow(FAIR_REFUSALS)
        self.allow(stewards.FAIR_REFUSALS if shape.admins else {})
        self._tls = ssl.create_default_context(cafile=target.ca) if target.ca else None
        self._threads: list[threading.Thread] = []

    def create(self) -> dict[str, str]:
        """Make the model and its sites. Returns their tokens."""
        shape, admin = self.shape, self.admin(DEADLINE_S)
        policy = {"min_sites": MIN_SITES, "keep_versions": self.record.keep_versions, "max_update": 1.0} | shape.policy
        policy.setdefault("accept_exposure", True)  # A few sites of mixed rank nearly always have one on top.
        sizes = {"tile_weights": shape.tile_weights, "group_weights": shape.tile_weights or 0}
        admin.create_model(shape.model, base=self.folder / "base", max_rank=model.MAX_RANK, **sizes, **policy)
        self.tokens = admin.add_sites(shape.model, [f"site{n}" for n in range(shape.sites)])
        return dict(self.tokens)

    def __enter__(self) -> "Workload":
        tokens = self.create()
        if not self.shape.policy.keys() & {"close_at", "round_every_s"}:
            self.record.closes = {}
        workers = [Trainer(self, site, token) for site, token in tokens.items()]
        if self.shape.has_twin:
            workers.append(Trainer(self, "site0", tokens["site0"], 1))
        self.spawn("exporter", self._export, self.admin())
        self.spawn("closer", self._close, stewards.Steward(self, "closer"))
        for worker in workers:
            self.spawn(worker.name, worker.turn)
        for number, url in enumerate(self.target.urls[: self.shape.readers]):
            self.spawn(f"reader{number}", self._read, f"reader{number}", url, self.rng_for(f"reader{number}"))
        for role in self.shape.admins:
            self.spawn(role, (Archivist(self) if role == "archivist" else stewards.ROLES[role](self, role)).turn)
        return self

    def __exit__(self, *_: object) -> None:
        self.stopped.set()
        self.tell()
        for thread in self._threads:
            thread.join(DEADLINE_S)

    def event(self) -> threading.Event:
        return threading.Event()

    def thread(self, name: str, work: Callable[[], object]) -> threading.Thread:
        thread = threading.Thread(target=work, name=name, daemon=True)
        thread.start()
        return thread

    def fetch(self, url: str, token: str) -> tuple[int, bytes]:
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        try:
            try:
                with urllib.request.urlopen(request, timeout=PATIENCE_S, context=self._tls) as response:
                    return response.status, response.read()
            except urllib.error.HTTPError as error:
                return error.code, error.read()
        except (OSError, http.client.HTTPException) as error:
            raise Unavailable(f"{url}: {error!r}") from None

    def allow(self, refusals: dict[str, set[str]]) -> None:
        for action, codes in refusals.items():
            self.fair[action] = self.fair.get(action, set()) | codes

    def add_trainer(self, site: str) -> None:
        self.spawn(site, Trainer(self, site, self.tokens[site]).turn)

    def tell(self) -> None:
        news, self._news = self._news, self.event()
        news.set()

    def until(self, condition: Callable[[], object], seconds: float) -> bool:
        """For conditions on versions, receipts and exports."""
        deadline = time.monotonic() + seconds
        while (news := self._news) and not condition():
            if self.stopped.is_set() or (left_s := deadline - time.monotonic()) <= 0:
                return False
            news.wait(min(left_s, NEWS_S))
        return True

    def admin(self, patience_s: float = PATIENCE_S, urls: list[str] | None = None) -> Admin:
        return Admin(urls or self.target.urls, self.target.token, ca=self.target.ca, patience_s=patience_s)

    def rng_for(self, name: str) -> random.Random:
        return random.Random(f"{self.shape.seed} {name}")

    @property
    def exported(self) -> int:
        return len(self.record.versions) - 1

    def acknowledged(self, round: int) -> set[str]:
        return {push.site for push in self.record.pushes[-200:] if push.receipt and push.receipt.round == round}

    def expect_round(self, deadline_s: float = DEADLINE_S, every_site: bool = False) -> bool:
        """Nothing is failing now. Wait for a round that begins from here on, and let the checker judge the wait."""
        now, wanted = time.monotonic(), self.newest + 2
        sites = frozenset(f"site{n}" for n in range(self.shape.sites) if every_site)
        self.record.healed.append(Healed(now, now + deadline_s, sites))
        steering, self.steering = self.steering, False  # A rollback would pass for a round.
        came = self.until(lambda: self.newest >= wanted and not self._awaited(), deadline_s)
        self.steering = steering
        return came

    def _awaited(self) -> frozenset[str]:
        healed = self.record.healed[-1] if self.record.healed else None
        return healed.sites - self.record.served(healed) if healed and healed.sites else frozenset()

    def finish(self, deadline_s: float = DEADLINE_S, rounds: int = 3) -> Record:
        """Have every site get through once more, let every upload's round publish, and read each version."""
        self.steering = False
        if self.last_round == float("inf"):
            least = self.newest + rounds
            self.expect_round(deadline_s, every_site=True)
            self.last_round = max(least, self.newest + 1)
        self.until(lambda: self.exported >= self.last_round, deadline_s)
        if self.record.changes:
            steward = stewards.Steward(self, "operator")
            steward.status()
            steward.read_sites()
        self.__exit__()
        return self.record

    def read_kept_versions(self) -> None:
        """Each file of each version that must still be kept. Most have not been asked for since the faults."""

        def read(version: int, kind: str) -> bool:
            return self._download("operator", random.choice(self.target.urls), version, kind)

        newest = self.exported
        for version, kind in product({0, *range(max(0, newest + 1 - self.record.keep_versions), newest + 1)}, KINDS):
            if not wait_until(partial(read, version, kind), DEADLINE_S, 0.25):
                self.record.complain("kept version", f"{kind} of {version}: {self.record.calls[-1].detail}")
                return

    def call(self, client: str, action: str, function: Callable, *args, **options):
        """The call as it was written down, and its result if it was done."""
        start, result, detail, unexpected = time.monotonic(), None, "", False
        try:
            result, outcome = function(*args, **options), "done"
        except Refused as error:
            outcome, detail = "refused", f"{error.code}: {error}"
            unexpected = error.code not in self.fair.get(action, ())
        except Unavailable as error:
            outcome, detail = "unknown", f"{error.code}: {error}"
        except Exception as error:
            outcome, detail = "unknown", traceback.format_exc(-4)
            if (code := getattr(error, "code", None)) in ("forgotten", *self.fair.get(action, ())):
                detail = f"{code}: {error}"  # The first is for a round that is too old for anyone to tell.
            else:
                unexpected = True
        call = Call(client, action, start, time.monotonic(), outcome, detail, unexpected)
        self.record.calls.append(call)
        if outcome != "done":
            self.stopped.wait(0.1)
        return call, result

    def change(self, client: str, subject: tuple, value: object, function: Callable, *args, **options):
        """Like `call`, for an admin's try at giving the subject that value."""
        changes, change = self.record.changes, Change(subject, value, time.monotonic())
        changes.append(change)
        call, result = self.call(client, subject[0], function, *args, **options)
        changes[changes.index(change)] = replace(change, end=call.end, outcome=call.outcome)
        return call, result

    def saw(self, call: Call, version: int, manifest: str | None, fold: str | None = "") -> None:
        self.record.newest.append(Newest(call.client, call.start, call.end, version, manifest, fold))
        if version > self.newest:
            self.newest = version
            self.tell()

    def get(self, url: str, path: str) -> bytes:
        """One try at one node, as curl would make it."""
        status, body = self.fetch(f"{url}/v1/models/{self.shape.model}/{path}", self.target.token)
        if status in (404, 503):  # A version may be gone by the time that a slow reader asks for it.
            raise Unavailable(f"{path}: {status}")
        if status != 200:
            raise RuntimeError(f"{path}: {status} {body!r}")
        return body

    def export_next(self, admin: Admin) -> bool:
        """One try at adding the next version to the record."""
        number, folder = self.exported + 1, self.folder / "export"

        def read() -> Version:
            url, receipts = random.choice(self.target.urls), Receipts(())
            admin.export(self.shape.model, folder, version=number, dtype="float64")
            manifest = self.get(url, f"versions/{number}/manifest")
            if number:
                receipts = json.decode(self.get(url, f"versions/{number}/receipts"), type=Receipts)
            weights = model.read_matrices(folder, self.record.base)
            decoded = json.decode(manifest, type=Manifest)
            kinds = {"base": 0, "grid": number, "spill": number}
            files = {kind: self.get(url, f"versions/{at}/{kind}") for kind, at in kinds.items()}
            shared = model.shared_hashes(json.decode(self.get(url, "origin"), type=Origin).layout, decoded, files)
            exact = self.get(url, f"versions/{number}/fold") if decoded.deferred else None
            folded = exact and (digest(exact), json.decode(exact, type=Manifest))
            if folded:
                self._pull_again(number)
            return Version(digest(manifest), decoded, receipts.counted, receipts.dropped, weights, shared, folded)

        if version := self.call("exporter", "export", read)[1]:
            self.record.versions.append(version)
            self.tell()
        return version is not None

    def _pull_again(self, number: int) -> None:
        """After the fold, and with nothing at hand, as the first site to pull it did. The export fails with it."""
        if first := next((start for start in self.record.starts if start.version == number), None):
            target, folder, settings = self.target, self.folder / NEWCOMER, ast.literal_eval(first.settings)
            shutil.rmtree(folder, ignore_errors=True)
            with Site(target.urls, self.tokens["site0"], folder, ca=target.ca, patience_s=PATIENCE_S) as site:
                call, start = self.call(NEWCOMER, "pull", site.pull, version=number, **settings)
                if not start:
                    raise Unavailable(f"the newcomer's pull: {call.detail}")
                self.note_start(NEWCOMER, start, settings)

    def note_start(self, client: str, start, settings: dict) -> Adapter:
        base = model.read_matrices(start.base, self.record.base)
        adapter = Adapter.read(start.adapter) if start.adapter else Adapter({}, {})
        weights = {module: (base[module] + adapter.product(module)).astype(np.float32) for module in base}
        whole = model.hash_of(*base.values(), *(factor for pair in adapter.factors.values() for factor in pair))
        untailed = base if settings["rank"] == model.MAX_RANK else {}
        shared = {module: model.hash_of(matrix) for module, matrix in untailed.items()}
        self.record.starts.append(Start(client, start.version, str(settings), whole, shared, weights, time.monotonic()))
        return adapter

    def spawn(self, name: str, turn: Callable, *args) -> None:
        def loop() -> None:
            while not self.stopped.is_set():
                turn(*args)

        self._threads.append(self.thread(name, lambda: self.call(name, "run", loop)))

    def close_round(self, client: str, admin: Admin, round: int):
        """Like `call`. The checker holds the cause of a failure against what the admins did."""
        call, closed = self.call(client, "close", admin.close_round, self.shape.model, round=round)
        if call.detail.startswith(tuple(f"conflict: round {round} was {how}" for how in ("discarded", "rolled back"))):
            self.record.standings.append(Standing(round, call.start, call.end, ("set_aside",)))
        elif call.outcome == "refused" or call.detail.startswith("conflict:"):
            self.record.standings.append(Standing(round, call.start, call.end, (call.detail.partition(":")[0],)))
        return call, closed

    def _close(self, steward: stewards.Steward) -> None:
        """Closes while other sites are still uploading."""
        round, enough = self.newest + 1, steward.rng.randint(MIN_SITES, self.shape.sites - 1)
        self.until(lambda: len(self.acknowledged(round)) >= enough or self.newest >= round, 1.0)
        self.until(lambda: not self._awaited() or self.newest >= round, ROLL_CALL_S)
        if not self.closing or round > self.last_round:
            self.stopped.wait(self.shape.pause_s / 6)
            return
        if self.record.closes is not None:
            self.record.closes.setdefault(round, time.monotonic())
        call, closed = self.close_round("closer", steward.admin, round)
        if closed and closed.published:
            # It shows that this version exists, and not that it is the newest.
            self.saw(Call("closer", "close", 0.0, call.end, "done"), round, None)
        elif call.outcome != "unknown" and not (closed and self.until(lambda: self.newest >= round, 1.0)):
            steward.clear_the_way(round)

    def _export(self, admin: Admin) -> None:
        if self.until(lambda: self.exported < self.newest, DEADLINE_S):
            self.export_next(admin)

    def _download(self, name: str, url: str, version: int, kind: str) -> bool:
        def download() -> Download:
            manifest = self.get(url, f"versions/{version}/manifest")
            if kind == "residual" and json.decode(manifest, type=Manifest).deferred:
                manifest = self.get(url, f"versions/{version}/fold")
            data = self.get(url, f"versions/{version}/{kind}")
            sizes = [result.piece(kind).size for result in json.decode(manifest, type=Manifest).shards]
            cuts = [*accumulate(sizes[:-1], initial=0), len(data)]
            return Download(name, version, digest(manifest), kind, tuple(digest(data[a:b]) for a, b in pairwise(cuts)))

        if found := self.call(name, "download", download)[1]:
            self.record.downloads.append(found)
        return found is not None

    def _read(self, name: str, url: str, rng: random.Random) -> None:
        """Asks one node only, and never tells it what it has seen, so no client logic covers for the node."""
        call, answer = self.call(name, "latest", self.get, url, "latest")
        if answer:
            latest = json.decode(answer, type=Latest)
            self.saw(call, latest.version, latest.manifest, latest.fold)
            version = max(0, latest.version - rng.choice([0, 0, 1, 2]))
            self._download(name, url, version, rng.choice(KINDS))
        self.stopped.wait(rng.uniform(0.05, self.shape.pause_s))


class Trainer:
    """One site's program. It changes rank, misses rounds, restarts, loses its folder and gives up on uploads."""

    def __init__(self, load: Workload, site: str, token: str, twin: int = 0) -> None:
        self.load, self.site, self.token, self.twin = load, site, token, twin
        self.name = f"{site}-twin" if twin else site
        self.folder = load.folder / self.name
        self.rng = load.rng_for(self.name)
        self.numbers = np.random.default_rng(self.rng.getrandbits(64))
        self.settings = self.draw_settings()
        self.examples = 0
        self.claimed = {0}
        self.client = self.connect()

    def draw_settings(self) -> dict:
        settings = self.rng.choice(SETTINGS)
        return settings | {"targets": ["q_proj"]} if "targets" in settings and not self.load.shape.layers else settings

    def connect(self, urls: list[str] | None = None) -> Site:
        target = self.load.target
        return Site(urls or target.urls, self.token, folder=self.folder / "work", ca=target.ca, patience_s=PATIENCE_S)

    def turn(self) -> None:
        load, rng = self.load, self.rng
        self.churn()
        if not self.pull():
            return
        start = self.start
        load.stopped.wait(rng.uniform(0, load.shape.think_s))
        if start.version >= load.last_round or start.version > load.exported + LEAD or not load.training:
            load.stopped.wait(load.shape.pause_s * (1 if start.version >= load.last_round else 1 / 3))
        elif rng.random() < 0.1:
            wanted = start.version + rng.randint(1, 8)  # It comes back to a chain of patches, or to none.
            load.until(lambda: load.newest >= wanted, 3.0)
        else:
            self.train()
            self.deliver()

    def churn(self) -> None:
        if self.rng.random() < 0.2:
            self.settings = self.draw_settings()
        if self.rng.random() < 0.15 or self.token != self.load.tokens[self.site]:
            self.token = self.load.tokens[self.site]
            self.client.close()
            if self.rng.random() < 0.2:
                shutil.rmtree(self.folder, ignore_errors=True)
            self.client = self.connect()

    def call(self, action: str, function: Callable, *args, **options):
        call, result = self.load.call(self.name, action, function, *args, **options)
        if call.detail.startswith("unauthorized:"):
            self.load.record.readings.append(Reading(("token", self.site), self.token, call.start, call.end, False))
            self.load.stopped.wait(1.0)
        return call, result

    def pull(self) -> bool:
        call, start = self.call("pull", self.client.pull, **self.settings)
        if not start:
            return False
        self.start = start
        self.load.saw(call, start.version, start.stamp.manifest)
        self.adapter = self.load.note_start(self.name, start, self.settings)
        return True

    def train(self) -> None:
        record, adapter = self.load.record, self.adapter
        if not adapter.factors:
            adapter = Adapter.fresh(record.base, self.rng.choice([1, 4]), self.numbers)
        while self.examples in self.claimed:
            self.examples = 2 * self.rng.randint(5_000, 50_000) + self.twin
        self.claimed.add(self.examples)
        trained = adapter.trained(self.numbers)
        trained.write(self.folder / "trained")
        round = self.start.version + 1
        record.uploads.append(Upload(self.site, self.examples, round, time.monotonic(), trained.minus(adapter)))

    def push(self) -> Call:
        call, receipt = self.call("push", self.client.push, self.folder / "trained", self.examples)
        code = call.detail.partition(":")[0]
        self.load.record.pushes.append(
            Push(self.site, self.examples, call.end, call.outcome, receipt, call.start, code)
        )
        self.load.tell()
        return call

    def deliver(self) -> None:
        load, round = self.load, self.start.version + 1
        while (outcome := self.push().outcome) == "unknown":
            if load.stopped.is_set() or self.rng.random() < 0.15:
                return
        if outcome == "refused":
            load.until(lambda: load.newest >= round, 1.0)
            return
        while load.newest < round and not load.stopped.is_set():
            if load.shape.resend:
                call, version = self.call("wait", self.client.wait, after=round - 1, timeout=1.0)
                if version:
                    load.saw(call, version, None)
            load.until(lambda: load.newest >= round, 0.02 if load.shape.resend else DEADLINE_S)
        if self.rng.random() < 0.2:
            self.push()  # After the close, the same upload is owed the same receipt, unless it was set aside.
