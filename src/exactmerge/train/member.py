"""A site's model in memory, and how it moves from one version to the next."""

import dataclasses
import functools
import re
import shutil
import time
import weakref
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

import torch
from msgspec.structs import replace
from transformers import AutoProcessor

from exactmerge.checkpoints import passed_over
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.skeleton import check_release
from exactmerge.checkpoints.targets import select_for_site
from exactmerge.client.site.fates import Fate
from exactmerge.client.site.pull.folding import Scaling
from exactmerge.client.site.pull.unfolded import Unfolded, target_list
from exactmerge.client.site.site import Site
from exactmerge.client.site.timing import upload_bytes
from exactmerge.client.units import whole_number
from exactmerge.errors import Refused
from exactmerge.formats.api import Latest
from exactmerge.formats.layout import Layout
from exactmerge.formats.own_code import patterns_of
from exactmerge.formats.presence import Trouble
from exactmerge.formats.proof import Verdict
from exactmerge.train.background_transfer import Trip
from exactmerge.train.carrier import Carrier
from exactmerge.train.data.held_out import HeldOutFile
from exactmerge.train.data.records import Record, read_records
from exactmerge.train.deadline import Deadline, Uplink
from exactmerge.train.group import own_group
from exactmerge.train.idle import IdleClock
from exactmerge.train.metrics import evaluating
from exactmerge.train.model import frozen, hooks, incoming, probing
from exactmerge.train.model.incoming import Arrived, Prepared
from exactmerge.train.model.live import LiveModel, Lora
from exactmerge.train.model.loading import SEES_ITS_ANSWERS, Load, load_tokenizer, loader_for, without_code
from exactmerge.train.model.saving import SavedBase, save_with_base
from exactmerge.train.model.weights import unthreaded
from exactmerge.train.model.wrappers import taken_off
from exactmerge.train.patience import patiently
from exactmerge.train.scorer import Evaluate, Measured, Scorer
from exactmerge.verify.switch import switch_on
from exactmerge.verify.trainer import passes
from exactmerge.verify.trainer.verifier import Verifier

MODEL_FILES = ".learner"


class Arrival(NamedTuple):
    """A version that is ready to be switched in."""

    prepared: Prepared
    fate: Fate
    deadline: Deadline
    upload_bytes: float


class Restartable(Protocol):
    def start_again(self) -> None: ...


R = TypeVar("R", bound=Restartable)  # a round


class Member(Generic[R]):
    """All of a `Learner` but its loop."""

    def __init__(
        self,
        site: Site,
        rank: int = 16,
        alpha: float | None = None,
        rslora: bool = False,
        targets: Sequence[str] | None = None,
        *,
        dropout: float = 0.0,
        # Turn it on for code that must start its own adapter. Off, since it learnt no better than going on from
        # the head. See journal/training-comparison.md.
        fresh: bool = False,
        load: Load | None = None,
        held_out: str | Path | Callable[[Any], float] | None = None,
        send_losses: bool = True,
        exact: bool = False,
        evaluate: Evaluate | None = None,
        ignore: Collection[str] = (),
        own_code: str | Iterable[str] = (),
    ) -> None:
        if not (evaluate is None or callable(evaluate)):
            raise Refused("`evaluate` takes a function from the model to its metrics; a file goes in `held_out`")
        check_release("training")
        own_code = patterns_of(own_code)
        switch_on()
        self.site, self.group, self.uplink = site, own_group(), Uplink(site)
        self.rank, self.alpha, self.rslora, self.targets = rank, alpha, rslora, targets
        self.dropout, self.fresh, self.send_losses, self.exact = dropout, fresh, send_losses, exact
        self._files = site.workspace.folder / MODEL_FILES
        self.loaded: Unfolded | None = None  # in the first process
        self._saved_base: SavedBase | None = None
        self.trouble: Trouble | None = None  # that the admin is to hear of while the rounds go on
        self._loads, self._ready, self.clock = 0, False, IdleClock()
        self.trip: Trip[Arrival | None] | None = None  # from a push until its version is switched in
        self._round: weakref.ref[R] | None = None  # A cycle would keep the model in memory.
        records = None
        if isinstance(held_out, str | Path):  # Several processes would each get a part of a pipe.
            records = self.group.lead("Learner", functools.partial(_read_held_out, Path(held_out), ignore))
        self.layout, self._stamp = self.group.lead("Learner", lambda: patiently(self._write_files))
        for objection in passed_over.objections(self._files):
            raise Refused(objection.reason, "wrong_start")
        self.live = self._load_model(loader_for(self.layout, load))
        self.verifier = Verifier.of(self.live.model)  # It has no adapter yet, so this is the base model.
        self.own_code = own_code
        self.carrier = Carrier(site, self.live, self.group, self.verifier)
        self._setup = frozen.Setup(self.live.model, self._files)
        self.held_out = held_out if callable(held_out) else None
        self.scorer = Scorer(site, evaluate)
        self.has_ended = False  # whether the last loop of rounds stopped because the programme has ended
        if records:
            self.scorer.examples = len(records)
            if self.layout.task_type != "CAUSAL_LM":
                raise Refused("a held-out file serves causal language models only; give a function of the model")
            if load is None and probing.sees_later_tokens(self.live.model):
                raise Refused(f"the model {SEES_ITS_ANSWERS}; give `held_out` a function of the model")
            self.held_out = HeldOutFile(self.live.model, records, self.tokenizer, self.group)

    @property
    def model(self) -> Any:
        """The model at the version that was loaded last, with whatever has been trained since."""
        if not self._ready:
            self.load_newest()
        return self.live.model

    @property
    def start(self) -> Stamp:
        """What the model in memory began from."""
        if not self._ready:
            raise Refused("the last load did not finish; call load_newest, and train again", "wrong_start")
        return self._stamp

    @property
    def held(self) -> Arrived:
        return Arrived(self._stamp, self.loaded)

    @property
    def own_code(self) -> tuple[str, ...]:
        """The patterns that allow the script's own hooks and patches on the model."""
        return self.verifier.learners_patterns

    @own_code.setter
    def own_code(self, patterns: str | Iterable[str]) -> None:
        self.verifier.learners_patterns = patterns_of(patterns)

    @property
    def newest_round(self) -> R | None:
        return self._round() if self._round else None

    @functools.cached_property
    def tokenizer(self) -> Any:
        tokenizer = load_tokenizer(self._files)
        self._setup.watch(tokenizer)
        return tokenizer

    @functools.cached_property
    def processor(self) -> Any:
        """For a model that hears or sees."""
        processor = without_code(AutoProcessor, self._files)
        self._setup.watch(processor)
        return processor

    def check_setup(self, tokenizer: Any) -> None:
        """Before a Trainer begins with this tokenizer or processor."""
        self._setup.check()
        self._setup.check_other(tokenizer)

    def check(self, by_sample: bool = False) -> bool:
        """Refuse a model or tokenizer that has changed in a way that no upload carries. `push` calls this.

        True if a cast has rounded a matrix. `by_sample` reads only a few entries of each frozen tensor.
        """
        is_rounded = self.live.check(by_sample)
        self._setup.check(by_sample)
        return is_rounded

    def load_newest(self) -> Stamp:
        """Move the model to the newest version. What was trained and not pushed is dropped."""
        self.settle()
        return self.load()

    @unthreaded()
    def load(self) -> Stamp:
        lora, shape = self._shape(self.layout, self._stamp, self.live.names)
        spoiled = {matrix for found in self.group.each("load_newest", self.live.spoiled) for matrix in found}
        since, seed = self.loaded, self._begin_load(shape)
        self.live.attach(lora, shape)
        arrived = incoming.load(self.site, self.live, self.group, shape, since, spoiled, seed)
        self.live.attach(lora, arrived.stamp)
        self._end_load(*arrived)
        self.declare_start()
        if round := self.newest_round:
            round.start_again()
        return self._stamp

    @unthreaded()
    def switch(self, prepared: Prepared) -> None:
        """To a version that is ready. The parameters stay the same objects, so a trainer can go on with them."""
        hooks.put_back(self.live.model)
        prepared.switch(self._begin_load(prepared.stamp))
        self.live.name_start(prepared.stamp)
        self.live.renew_reference()
        self._end_load(prepared.stamp, prepared.version)

    def go_on(self) -> bool:
        """Make the model ready for another trainer, if it has the shape that is wanted now."""
        lora, shape = self._shape(self.layout, self._stamp, self.live.names)
        if not all(self.group.each("rounds", lambda: shape == self._stamp and self.live.has(lora))):
            return False
        self.live.attach(lora, shape)
        return True

    def _begin_load(self, shape: Stamp) -> int:
        """The seed for a fresh adapter."""
        self._loads, self._ready, self.loaded = self._loads + 1, False, None  # An interrupted load is redone in full.
        self.live.model.zero_grad()
        # A fresh adapter must explore new directions each round, even though a Trainer reseeds torch each time.
        drawn = self.group.each("load_newest", lambda: 0 if shape.rank else int(torch.randint(1 << 62, ())))[0]
        return drawn + (self._stamp.version + self._loads) * len(self.layout.matrices)

    def _end_load(self, stamp: Stamp, version: Unfolded | None) -> None:
        self.live.note_stacks()
        self._stamp, self.loaded = stamp, version
        self._saved_base = SavedBase(self._stamp, self.loaded.write_base if self.loaded else None, self._files)
        save_with_base(self.live.model, self._saved_base)
        self._ready = True

    def declare_start(self, own_code: Iterable[str] | None = None) -> None:
        """`own_code` is that of the work which has been carried into the model, if any has."""
        start = self.live.start(self._stamp, self.site.workspace.folder, self.site.name)
        self.verifier.declare(start, None if own_code is None else Verdict("verified", own_code=tuple(own_code)))

    @property
    def scores_versions(self) -> bool:
        return bool(self.held_out or self.scorer.evaluate)

    def measure(self, settings: Mapping[str, Any]) -> tuple[Measured | None, float | None]:
        """The score and the held-out loss of the version that has just been loaded, under the admin's settings."""
        if not self.scores_versions:
            return None, None
        with_hooks = passes.checking(functools.partial(hooks.require, self.live.model))
        with self.clock.counting(idle=False), self.live.keeping_dtypes(), evaluating(self.live.model), with_hooks:
            held_out = self.held_out
            if isinstance(held_out, HeldOutFile) and not held_out.follow(self.live.model, settings):
                held_out = None
            loss = float(held_out(self.live.model)) if held_out else None
            return self.scorer.measure(self.live.model, self._stamp, loss), loss

    def note_round(self, round: R) -> R:
        if not self._round:
            self.clock.start()  # The time before the first round is part of none.
        self._round = weakref.ref(round)
        return round

    def settle(self) -> None:
        """Wait for an upload that is on its way, and stop what else runs beside the training."""
        trip, self.trip = self.trip, None
        if trip:
            trip.end()

    def call_off(self) -> None:
        """Wait for nothing. The upload may still count, and a restart finds that out."""
        if self.trip:
            self.trip.call_off()

    def timing(self) -> tuple[Latest, float]:
        """The state of the round, and how many seconds a push takes if there is a deadline."""
        return self.group.lead("rounds", self.own_timing)

    def own_timing(self) -> tuple[Latest, float]:
        return patiently(self._timing)

    def _timing(self) -> tuple[Latest, float]:
        latest = self.site.latest()
        if latest.deadline is None:
            return latest, 0.0
        answered_at = time.monotonic()
        push_s = self.uplink.push_s(self.upload_bytes(latest))
        return replace(latest, now=latest.now + time.monotonic() - answered_at), push_s

    def upload_bytes(self, latest: Latest) -> float:
        tolerance = 0.0 if self.exact else latest.upload_tolerance
        return upload_bytes(self.layout, self.rank, self._stamp.matrices, tolerance)

    def _shape(self, layout: Layout, stamp: Stamp, present: Collection[int]) -> tuple[Lora, Stamp]:
        rank = whole_number(self.rank, "the rank", 1, layout.max_rank)
        Scaling(self.alpha, self.rslora).check(rank)
        chosen = select_for_site(layout, target_list(self.targets))
        matrices = tuple(matrix for matrix in chosen if matrix in present)
        if not matrices:
            raise Refused("the loaded model has none of the layers that the targets name")
        if self.dropout and any(layout.matrices[matrix].parameter for matrix in matrices):
            raise Refused(
                "PEFT has no dropout for packed experts or routers; set dropout to 0, or leave them out of targets"
            )
        shape = dataclasses.replace(stamp, rank=0 if self.fresh else rank, matrices=matrices)
        return Lora(rank, matrices, self.alpha, self.rslora, self.dropout), shape

    def _write_files(self) -> tuple[Layout, Stamp]:
        version = self.site.fetch()
        layout, stamp = version.layout, version.stamp(0)
        self._shape(layout, stamp, range(len(layout.matrices)))  # Wrong settings are refused before the slow part.
        shutil.rmtree(self._files, ignore_errors=True)
        version.write_base(self._files)
        return layout, stamp

    def _load_model(self, load: Load) -> LiveModel:
        made = []

        def make() -> None:
            if not any(self._files.glob("*.safetensors")):
                raise Refused(f"every process must see the same {self._files.parent}; put it on a shared disk")
            with taken_off(model := load(self._files)):
                made.append(LiveModel(model, self.layout))
                frozen.check_loaded(model, self._files, self.layout, made[0].names)

        self.group.each("Learner", make)
        # The config and the tokenizer stay, since transformers and PEFT look for them later.
        for weights in self._files.glob("*.safetensors") if self.group.leads else ():
            weights.unlink()
        return made[0]


def _read_held_out(path: Path, ignore: Collection[str]) -> list[Record]:
    try:
        return read_records(path.expanduser(), ignore=ignore)
    except Refused as refusal:
        advice = re.sub(r"--ignore ((['\"]).+?\2)", r"ignore=[\1]", str(refusal))
        raise Refused(advice.replace("--ignore null", "ignore=['null']"), refusal.code) from None
