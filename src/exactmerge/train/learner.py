"""A site's loop: wait for a version, load it, let the user train, push, and again."""

import contextlib
import dataclasses
import functools
import logging
import shutil
import time
import weakref
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path
from typing import Any

import torch
from msgspec.structs import replace
from transformers import AutoProcessor, AutoTokenizer

from exactmerge.checkpoints.base import select
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.site.folding import Scaling
from exactmerge.client.site.site import Site
from exactmerge.client.site.timing import SPARE_S, upload_bytes
from exactmerge.client.site.unfolded import Unfolded, target_list
from exactmerge.client.units import time_text, whole_number
from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.layout import Layout
from exactmerge.train import frozen, incoming, steps
from exactmerge.train.deadline import Deadline, Uplink
from exactmerge.train.group import own_group
from exactmerge.train.live import LiveModel, Lora
from exactmerge.train.loading import Load, default_loader, without_code
from exactmerge.train.patience import patiently
from exactmerge.train.records import read_records
from exactmerge.train.round import Round, last_pushed
from exactmerge.train.saving import SavedBase, save_with_base
from exactmerge.train.weights import unthreaded
from exactmerge.verify.switch import switch_on
from exactmerge.verify.trainer.verifier import Verifier

log = logging.getLogger(__name__)

MODEL_FILES = ".learner"
HELD_OUT_LENGTH = 512
LOOK_AGAIN_S = 30.0


class Learner:
    """Keeps one model in memory and takes it through the rounds.

    `rank`, `alpha`, `rslora`, `targets`, `dropout` and `fresh` may be changed between rounds. With `fresh`, the whole
    merged model is frozen and each round trains a new adapter. `load` makes the model from a folder, if the default
    `from_pretrained` will not do. `held_out` is a file of records, or a function from the model to its loss. With
    `exact`, uploads are never rounded, whatever the model's `upload_tolerance`.
    """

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
    ) -> None:
        switch_on()
        self.site, self.group, self.uplink = site, own_group(), Uplink(site)
        self.rank, self.alpha, self.rslora, self.targets = rank, alpha, rslora, targets
        self.dropout, self.fresh, self.send_losses, self.exact = dropout, fresh, send_losses, exact
        self._files = site.workspace.folder / MODEL_FILES
        self.loaded: Unfolded | None = None  # in the first process
        self._saved_base: SavedBase | None = None
        self._loads, self._ready = 0, False
        self._round: weakref.ref[Round] | None = None  # A cycle would keep the model in memory.
        records = None
        if isinstance(held_out, str | Path):  # Several processes would each get a part of a pipe.
            records = self.group.lead("Learner", functools.partial(read_records, Path(held_out).expanduser()))
        self.layout, self._stamp = self.group.lead("Learner", lambda: patiently(self._write_files))
        self.live = self._load_model(load or default_loader(self.layout))
        self._setup = frozen.Setup(self.live.model, self._files)
        self.held_out = held_out if callable(held_out) else None
        if records:
            if self.layout.task_type != "CAUSAL_LM":
                raise Refused("a held-out file serves causal language models only; give a function of the model")
            pieces = steps.tokenize(records, self.tokenizer, steps.longest(self.live.model, HELD_OUT_LENGTH))
            self.held_out = functools.partial(steps.evaluate, pieces=pieces, batch_size=4, group=self.group)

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
    def newest_round(self) -> Round | None:
        return self._round() if self._round else None

    @functools.cached_property
    def tokenizer(self) -> Any:
        if not any(path.name.startswith(("tokenizer", "vocab", "spiece")) for path in self._files.iterdir()):
            raise Refused("the model was created from a folder with no tokenizer; create it from one that has it")
        tokenizer = without_code(AutoTokenizer, self._files)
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

    def check(self) -> None:
        """Refuse a model or tokenizer that has changed in a way that no upload carries. `push` calls this."""
        self.live.check()
        self._setup.check()

    def rounds(
        self,
        count: int | None = None,
        *,
        until: int | None = None,
        adjust: Callable[[dict[str, Any]], None] | None = None,
    ) -> Iterator[Round]:
        """Each open round that has no upload from this site yet: `count` of them, or those up to round `until`.

        `adjust` is given the admin's settings before each version is loaded, in time to change the adapter's shape.
        """
        done, left_out, passed_over, round = 0, 0, False, None
        while count is None or done < count:
            latest = self.group.lead("rounds", functools.partial(self._next_open, left_out, until))
            if latest is None:
                break
            if round:
                round.heed(latest)
            if adjust:
                adjust(dict(latest.settings))
            stamp = self.load_newest()
            latest, push_s = self.timing()
            if not latest.open or latest.version > stamp.version or last_pushed(latest) > stamp.version:
                continue  # A round ended during the download.
            if until is not None and stamp.version >= until:
                break
            deadline = Deadline(self.site, latest, time.monotonic(), push_s)
            # A push that cannot arrive would hold the link while the next version waits to be fetched.
            left_s = 0.0 if latest.deadline is None else latest.deadline - latest.now
            if 0 < left_s < push_s < (latest.round_s or 0) and not passed_over:
                passed_over = True
                self.group.lead("rounds", functools.partial(self._let_pass, latest))
                continue
            round = Round(self, stamp, deadline, latest.settings, self._upload_bytes(latest))
            self._round = weakref.ref(round)
            if not round.seconds_left and self.group.leads:
                log.warning(
                    "round %d leaves no time to train, since a push takes about %s. If that keeps happening, "
                    "lower the rank or ask the admin for longer rounds",
                    *(round.number, time_text(push_s)),
                )
            if self.held_out:
                with _evaluating(round.model):
                    round.metrics["eval_loss"] = float(self.held_out(round.model))
            try:
                yield round
            finally:
                deadline.end()
            round.end()
            done, left_out, passed_over = done + 1, 0 if round.counted else round.number, False
        if self._saved_base:
            self._saved_base.put_for_checkpoints()

    @unthreaded()
    def load_newest(self) -> Stamp:
        """Move the model to the newest version. What was trained and not pushed is dropped."""
        lora, shape = self._shape(self.layout, self._stamp, self.live.names)
        spoiled = {matrix for found in self.group.each("load_newest", self.live.spoiled) for matrix in found}
        # A fresh adapter must explore new directions each round, even though a Trainer reseeds torch each time.
        self._loads, self._ready = self._loads + 1, False
        drawn = self.group.each("load_newest", lambda: int(torch.randint(1 << 62, ())) if self.fresh else 0)[0]
        seed = drawn + (self._stamp.version + self._loads) * len(self.layout.matrices)
        self.live.attach(lora, shape)
        since, self.loaded = self.loaded, None  # An interrupted load is redone in full.
        self._stamp, self.loaded = incoming.load(self.site, self.live, self.group, shape, since, spoiled, seed)
        self.live.attach(lora, self._stamp)
        Verifier.of(self.live.model.get_base_model()).declare(self.live.start(self._stamp, self.site.workspace.folder))
        self._saved_base = SavedBase(self._stamp, self.loaded.write_base if self.loaded else None, self._files)
        save_with_base(self.live.model, self._saved_base)
        self._ready = True
        if round := self.newest_round:
            round.start_again()
        return self._stamp

    def _next_open(self, left_out: int, until: int | None) -> Latest | None:
        """`left_out` is a round that this site is done with, although it has no upload in it."""
        awaited = None
        while True:
            latest = patiently(self.site.latest)
            incoming.check_model(latest.model_id, self._stamp)
            if not latest.open or latest.version + 1 != left_out:
                left_out = 0  # If that round is ever open again, a restore has made it so.
            # The cluster knows what this site has pushed, so a restart needs no record of its own.
            last_round = max(left_out, last_pushed(latest), latest.version if latest.open else latest.version + 1)
            if until is not None and last_round >= until:
                return None
            if last_round <= latest.version:
                return latest
            if last_round != awaited:
                log.info("waiting for version %d", awaited := last_round)
            with contextlib.suppress(Unavailable):  # A restore may take the site's upload out of the round.
                self.site.wait(after=last_round - 1, timeout=LOOK_AGAIN_S)

    def timing(self) -> tuple[Latest, float]:
        """The state of the round, and how many seconds a push takes if there is a deadline."""
        return self.group.lead("rounds", lambda: patiently(self._timing))

    def _timing(self) -> tuple[Latest, float]:
        latest = self.site.latest()
        if latest.deadline is None:
            return latest, 0.0
        answered_at = time.monotonic()
        push_s = self.uplink.push_s(self._upload_bytes(latest))
        return replace(latest, now=latest.now + time.monotonic() - answered_at), push_s

    def _upload_bytes(self, latest: Latest) -> float:
        tolerance = 0.0 if self.exact else latest.upload_tolerance
        return upload_bytes(self.layout, self.rank, self._stamp.matrices, tolerance)

    def _let_pass(self, latest: Latest) -> None:
        log.info("round %d ends before a push could arrive; waiting for the next", latest.version + 1)
        with contextlib.suppress(Unavailable):  # The round may need this site after all, to reach its minimum.
            self.site.wait(after=latest.version, timeout=(latest.deadline or 0) - latest.now + SPARE_S)

    def _shape(self, layout: Layout, stamp: Stamp, present: Collection[int]) -> tuple[Lora, Stamp]:
        rank = whole_number(self.rank, "the rank", 1, layout.max_rank)
        Scaling(self.alpha, self.rslora).check(rank)
        matrices = tuple(matrix for matrix in select(layout, target_list(self.targets)) if matrix in present)
        if not matrices:
            raise Refused("the loaded model has none of the layers that the targets name")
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
            model = load(self._files)
            made.append(LiveModel(model, self.layout))
            frozen.check_loaded(model, self._files, self.layout, made[0].names)

        self.group.each("Learner", make)
        # The config and the tokenizer stay, since transformers and PEFT look for them later.
        for weights in self._files.glob("*.safetensors") if self.group.leads else ():
            weights.unlink()
        return made[0]


@contextlib.contextmanager
def _evaluating(model: Any) -> Iterator[None]:
    modes = [(module, module.training) for module in model.modules()]
    try:
        with torch.no_grad():
            model.eval()
            yield
    finally:
        for module, training in modes:
            module.training = training
