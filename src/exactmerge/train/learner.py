"""A site's life: wait for a version, load it, let the user train, push, and again."""

import functools
import logging
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

from transformers import AutoModel, AutoModelForCausalLM, AutoModelForSeq2SeqLM, AutoTokenizer

from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.site.folding import Scaling
from exactmerge.client.site.site import Site
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.units import whole_number
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import digest
from exactmerge.formats.upload import record_buffers
from exactmerge.train import frozen
from exactmerge.train.live import LiveModel, Lora

log = logging.getLogger(__name__)

T = TypeVar("T")
RETRY_PAUSE_S = 1.0
MODEL_FILES = ".learner"
LOADERS: dict[str | None, Any] = {"CAUSAL_LM": AutoModelForCausalLM, "SEQ_2_SEQ_LM": AutoModelForSeq2SeqLM}
# Why an upload did not count, where the right thing to do is to go on with the next round.
MISSED = {
    "round_closed": "it closed while this site was training",
    "forgotten": "it is long over",
    "dropped": "an admin dropped this site's upload",
    "duplicate": "an earlier upload of this site already counts in it",
}


def patiently(action: Callable[[], T]) -> T:
    """Repeat for as long as the cluster is away. Unavailable means that repeating is safe."""
    while True:
        try:
            return action()
        except Unavailable as error:
            log.warning("%s; trying again", error)
            time.sleep(RETRY_PAUSE_S)


class Round:
    """One round at one site. Train `model`, then call `push`."""

    def __init__(self, learner: "Learner", stamp: Stamp) -> None:
        self.number = stamp.version + 1
        self.model = learner.live.model
        self.receipt: Receipt | None = None
        self.counted = False  # whether the round has an upload from this site
        self._learner, self._site, self._live, self._stamp = learner, learner.site, learner.live, stamp
        self._untrained = _digest(self._live.records(stamp))
        self._sent: str | None = None
        self._over = False

    def push(self, examples: int) -> Receipt | None:
        """Upload the adapter with this weight. Returns None if the round went on without it."""
        if self._over:
            raise Refused(f"the model has moved on from round {self.number}; push inside the loop", "wrong_start")
        records = self._live.records(self._stamp)
        if (trained := _digest(records)) == self._sent:
            return self.receipt
        if trained == self._untrained:
            raise Refused(
                "the adapter has not changed in this round, so pushing it would only dilute the others. "
                "Train round.model, with an optimizer made from its parameters"
            )
        self._learner.check()
        try:
            self.receipt = patiently(lambda: self._site.push_factors(records, examples, self._stamp))
        except ExactMergeError as error:
            if error.code not in MISSED or self._sent:
                raise
            log.warning("this work is not part of round %d: %s", self.number, MISSED[error.code])
            self.counted = error.code == "duplicate"
        else:
            self.counted = True
        self._sent = trained
        return self.receipt


class Learner:
    """Keeps one model in memory and takes it through the rounds.

    `rank`, `alpha`, `rslora`, `targets`, `dropout` and `fresh` may be changed between rounds. With `fresh`, the whole
    merged model is frozen and each round trains a new adapter. `load` makes the model from a folder, if the default
    `from_pretrained` will not do.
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
        fresh: bool = False,
        load: Callable[[Path], Any] | None = None,
    ) -> None:
        self.site = site
        self.rank, self.alpha, self.rslora, self.targets = rank, alpha, rslora, targets
        self.dropout, self.fresh = dropout, fresh
        self._files = site.workspace.folder / MODEL_FILES
        version = patiently(site.fetch)
        self._shape(version)  # Wrong settings are refused before the slow part.
        self.live = patiently(lambda: self._load_model(version, load))
        self._model_id = version.origin.model_id
        self._loaded: Unfolded | None = None

    @property
    def model(self) -> Any:
        """The model at the version that was loaded last, with whatever has been trained since."""
        if self._loaded is None:
            self.load_newest()
        return self.live.model

    @functools.cached_property
    def tokenizer(self) -> Any:
        if not any(path.name.startswith(("tokenizer", "vocab", "spiece")) for path in self._files.iterdir()):
            raise Refused("the model was created from a folder with no tokenizer; create it from one that has it")
        tokenizer = AutoTokenizer.from_pretrained(self._files)
        self._vocabulary = frozen.vocabulary(tokenizer)
        return tokenizer

    def check(self) -> None:
        """Refuse a model or tokenizer that has changed in a way that no upload carries. `push` calls this."""
        self.live.check()
        if "tokenizer" in vars(self):
            now = frozen.vocabulary(self.tokenizer)
            frozen.refuse({part: frozen.CHANGED for part in now if now[part] != self._vocabulary[part]})

    def rounds(self, count: int | None = None, *, until: int | None = None) -> Iterator[Round]:
        """Each open round that has no upload from this site yet: `count` of them, or those up to round `until`."""
        done, last_round = 0, 0
        while count is None or done < count:
            latest = patiently(self.site.latest)
            # The cluster knows what this site has pushed, so a restart needs no record of its own.
            last_round = max(last_round, latest.receipt.round if latest.receipt else 0)
            last_round = max(last_round, latest.version if latest.open else latest.version + 1)
            if until is not None and last_round >= until:
                return
            if last_round > latest.version:
                log.info("waiting for version %d", last_round)
                patiently(functools.partial(self.site.wait, after=last_round - 1))
                continue
            stamp = self.load_newest()
            if stamp.version > latest.version:  # A round ended during the download, so ask again about the next.
                continue
            round = Round(self, stamp)
            yield round
            round._over = True
            done, last_round = done + 1, round.number

    def load_newest(self) -> Stamp:
        """Move the model to the newest version. What was trained and not pushed is dropped."""
        return patiently(self._load_newest)

    def _load_newest(self) -> Stamp:
        version = self.site.fetch()
        if version.origin.model_id != self._model_id:
            raise Refused("the cluster's model was replaced by another of the same name; start again", "wrong_start")
        lora, stamp = self._shape(version)
        changed = {*version.changed_since(self._loaded), *self.live.spoiled()}
        self._loaded = None  # An interrupted load is redone in full.
        for matrix in sorted(changed):
            self.live.set_base(matrix, version.base(matrix))
        self.live.attach(lora, stamp)
        for matrix in range(len(version.layout.matrices)):
            self.live.set_head(matrix, version.head(matrix), stamp)
        self._loaded = version
        return stamp

    def _shape(self, version: Unfolded) -> tuple[Lora, Stamp]:
        rank = whole_number(self.rank, "the rank", 1, version.layout.max_rank)
        Scaling(self.alpha, self.rslora).check(rank)
        stamp = version.stamp(0 if self.fresh else rank, self.targets)
        return Lora(rank, stamp.matrices, self.alpha, self.rslora, self.dropout), stamp

    def _load_model(self, version: Unfolded, load: Callable[[Path], Any] | None) -> LiveModel:
        shutil.rmtree(self._files, ignore_errors=True)
        version.write_base(self._files)
        model = (load or LOADERS.get(version.layout.task_type, AutoModel).from_pretrained)(self._files)
        live = LiveModel(model, version.layout)
        frozen.refuse(frozen.differences(model, self._files, live.weights))
        # The config and the tokenizer stay, since transformers and PEFT look for them later.
        for weights in self._files.glob("*.safetensors"):
            weights.unlink()
        return live


def _digest(records: Sequence[Factors | None]) -> str:
    return digest(*(buffer for factors in records for buffer in record_buffers(factors)))
