"""Trains the federation, and then its baselines for as many steps."""

import contextlib
import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import torch

from exactmerge.errors import Refused
from exactmerge.rounds.recipe import Settings
from exactmerge.simulate.results import Method, Score
from exactmerge.simulate.stage import Stage
from exactmerge.train import metrics
from exactmerge.train.command import steps
from exactmerge.train.data.records import Record
from exactmerge.train.data.tokens import Piece

log = logging.getLogger(__name__)


class Player(NamedTuple):
    """A simulated site."""

    number: int
    name: str
    rank: int
    records: int
    pieces: list[Piece]
    held_out: dict[int, Record]  # by the number that its pieces have
    held_out_pieces: list[Piece]
    rounds: list[int]  # that it takes part in


def steps_of(site: Player, settings: Settings) -> int:
    return settings.steps or math.ceil(len(site.pieces) / settings.step_size)


class Comparison:
    """`tick` is told what each step was for."""

    def __init__(
        self,
        stage: Stage,
        sites: Sequence[Player],
        settings: Settings,
        chosen: Mapping[str, metrics.Metric],
        seed: int,
        tick: Callable[[str], object],
    ) -> None:
        self._stage, self._sites, self._settings = stage, sites, settings
        self._chosen, self._seed, self._tick = chosen, seed, tick
        self._rounds = range(1, max(round for site in sites for round in site.rounds) + 1)
        # One pass gives every site's loss, in full batches with little padding.
        self._held_out = sorted((it for site in sites for it in site.held_out_pieces), key=lambda it: len(it.tokens))
        self.scores: list[Score] = []
        self.seconds = defaultdict[str, float](float)

    def federated(self) -> None:
        self._score(self._start(self._sites[0].rank), "base", 0, self._sites)
        for round in self._rounds:
            for site in self._by_rank([site for site in self._sites if round in site.rounds]):
                self._train(self._start(site.rank), site.pieces, [site], round, f"round {round}")
                with self._timed("pushing"):
                    self._stage.push(site.number, site.records)
            with self._timed("merging"):
                self._stage.merge()
            self._score(self._start(self._stage.rank), "federated", round, self._if_last(round))

    def rewind(self) -> None:
        """To the base, where the baselines begin."""
        with self._timed("merging"):
            self._stage.rewind()

    def pooled(self) -> None:
        """One model of the largest rank takes the steps of all sites, on the records of all."""
        model = self._start(max(site.rank for site in self._sites))
        pieces = [piece for site in self._sites for piece in site.pieces]
        for round in self._rounds:
            self._train(model, pieces, [site for site in self._sites if round in site.rounds], round, "pooled")
            self._score(model, "pooled", round, self._if_last(round))

    def alone(self, sites: Sequence[Player]) -> None:
        """Each takes the very steps that it took in the federation, and nothing is merged."""
        for site in self._by_rank(sites):
            model = self._start(site.rank)
            for round in site.rounds:
                self._train(model, site.pieces, [site], round, "alone")
            self._score(model, "alone", self._rounds[-1], [site], site.name)

    def _if_last(self, round: int) -> Sequence[Player]:
        return self._sites if round == self._rounds[-1] else ()

    def _by_rank(self, sites: Sequence[Player]) -> list[Player]:
        return sorted(sites, key=lambda site: (site.rank != self._stage.rank, site.rank))

    def _start(self, rank: int) -> Any:
        with self._timed("switching"):
            return self._stage.start(rank)

    def _train(self, model: Any, pieces: Sequence[Piece], sites: Sequence[Player], round: int, purpose: str) -> None:
        """For as many steps as these sites take in a round."""

        def batches() -> Iterator[list[Piece]]:
            order = steps.shuffled_batches(pieces, self._settings.step_size, f"{self._seed}/{round}")
            for batch in order:
                self._tick(purpose)
                yield batch

        count = sum(steps_of(site, self._settings) for site in sites)
        torch.manual_seed(hash((self._seed, round, sites[0].number)))  # for the model's own dropout
        with self._timed("training"):
            steps.train_by(self._settings.in_round(round), model, batches(), count)

    def _score(
        self, model: Any, method: Method, round: int, sites: Sequence[Player], trained_at: str | None = None
    ) -> None:
        """On all the held-out records, and on those of each of these sites."""
        places = {None: self._sites} | {site.name: [site] for site in sites if site.held_out}
        pieces, sums, tokens = self._held_out, defaultdict[int, float](float), Counter[int]()
        with self._timed("scoring"):
            for piece, loss in zip(pieces, steps.summed_losses(model, pieces, self._settings.batch_size), strict=True):
                sums[piece.record] += loss
                tokens[piece.record] += piece.predicted
            for place, some in places.items():
                records = {number: record for site in some for number, record in site.held_out.items()}
                loss = sum(sums[number] for number in records) / sum(tokens[number] for number in records)
                others = metrics.score(model, self._stage.tokenizer, list(records.values()), self._chosen)
                if "loss" in others:
                    raise Refused("a simulation has a figure named loss already; give the metric's another name")
                figures = metrics.figures_of(loss, "loss") | others
                self.scores.append(Score(method, round, trained_at, place, figures))
                if place is None and method in ("base", "federated"):
                    log.info("version %d: %s", round, ", ".join(f"{name} {figures[name]:.4f}" for name in figures))

    @contextlib.contextmanager
    def _timed(self, activity: str) -> Iterator[None]:
        began_at = time.monotonic()
        yield
        self.seconds[activity] += time.monotonic() - began_at
