"""What `exactmerge evaluate` does. Each version is loaded as it would be exported, and freed once it is scored."""

import gc
import logging
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import torch
from msgspec.structs import replace

from exactmerge.client import files
from exactmerge.client.http.versions import wait_for_version
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.site import Site
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.documents import Document, encode
from exactmerge.formats.pack import digest
from exactmerge.formats.scores import ScoreRequest
from exactmerge.train import metrics
from exactmerge.train.command import recoverable_refusals
from exactmerge.train.command.options import for_scoring
from exactmerge.train.data.source import Source
from exactmerge.train.metrics import Metric
from exactmerge.train.model.loading import Load, load_tokenizer, loader_for
from exactmerge.train.patience import patiently

log = logging.getLogger(__name__)


class Recipe(NamedTuple):
    metrics: Sequence[str]
    settings: Mapping[str, Any]  # those that the site gave itself
    sends: bool
    public_records: bool

    def chosen(self, latest: Latest | None) -> dict[str, Metric]:
        """Under the admin's settings and with the policy's metric, where there is a cluster to ask."""
        options = for_scoring(self.settings, latest.settings if latest else {})
        return metrics.with_policy(metrics.named(self.metrics, **options), latest.best_by if latest else "", **options)


class Answered(Document, frozen=True):
    requests: frozenset[ScoreRequest] = frozenset()
    first: int = 0  # the oldest version to score unasked
    model_id: str | None = None
    restored_at: float | None = None

    def as_of(self, latest: Latest) -> "Answered":
        """What still holds. Another model has none of the scores, and a restore may have lost any."""
        if self.model_id != latest.model_id:
            first = latest.version if self.model_id is None else 0
        elif self.restored_at != latest.restored_at:
            first = min(self.first, latest.version if latest.restored_to is None else latest.restored_to)
        else:
            return self
        return Answered(first=first, model_id=latest.model_id, restored_at=latest.restored_at)


def _unasked(version: int) -> ScoreRequest:
    """One that is no longer the newest. `Latest` does not have its manifest."""
    return ScoreRequest(version, "", 0.0)


def _wanted(latest: Latest, first: int) -> list[ScoreRequest]:
    """A held version comes first, since every site waits for the admin's decision."""
    newest = ScoreRequest(latest.version, latest.manifest, 0.0)
    passed = (_unasked(number) for number in latest.kept if first <= number < latest.version)
    return sorted((*latest.asked, newest, *passed), key=lambda each: each.version, reverse=True)


def _until_settled(action: Callable[[], Any]) -> Any:
    """A score is safe to repeat, so a refusal that follows a lost answer is asked for again, to get a plain one."""

    def attempt() -> Any:
        try:
            return action()
        except ExactMergeError as error:
            if error.code != "unknown":
                raise
            raise Unavailable(str(error), error.code) from error

    return patiently(attempt)


class Evaluator:
    def __init__(
        self, site: Site, source: Source, recipe: Recipe, load: Load, report: Callable[[dict[str, Any]], None]
    ) -> None:
        self._site, self.source, self._recipe, self._load, self._report = site, source, recipe, load, report
        metrics.named(recipe.metrics)  # A wrong name is refused before any download.
        name = digest(ascii((source.path.absolute(), recipe)).encode())[:16]
        self._answered = site.workspace.scoring.folder / f".answered-{name}.json"
        self._failed = set[ScoreRequest]()

    def once(self, version: int | str | None) -> None:
        latest = self._site.latest()
        self._score(latest.version if version is None else version, latest, lambda action: action())

    def follow(self) -> None:
        """A restart repeats nothing that the cluster is known to have."""
        recoverable_refusals.following(self._site, self._follow_one_model)

    def open_requests(self, latest: Latest) -> set[ScoreRequest]:
        return set(latest.asked) - self._failed - self._kept().as_of(latest).requests if latest.asked else set()

    def answer_requests(self) -> None:
        """For `train`, which scores the other versions itself, and must go on whatever becomes of a request."""
        while requests := self.open_requests(latest := patiently(self._site.latest)):
            request, answered = max(requests, key=lambda each: each.version), self._kept().as_of(latest)
            try:
                self._score(request.version, latest, _until_settled)
                self._keep(replace(answered, requests=answered.requests.intersection(latest.asked) | {request}))
            except (ExactMergeError, OSError, torch.OutOfMemoryError) as error:
                log.warning("version %d gets no score: %s", request.version, str(error))
                self._failed.add(request)

    def _kept(self) -> Answered:
        return files.read_document(self._answered, Answered) or Answered()

    def _follow_one_model(self) -> None:
        site, answered = self._site, self._kept()
        done = answered.requests
        refused = set[ScoreRequest]()  # A version whose request was withdrawn may yet be published.
        while True:
            latest = patiently(site.latest)
            if (holding := answered.as_of(latest)) != answered:
                answered, done, refused = holding, holding.requests, set()
                self._keep(answered)
            wanted = _wanted(latest, answered.first)
            # A held version that is published needs no second score.
            done |= {ScoreRequest(each.version, each.manifest, 0.0) for each in done}
            if ScoreRequest(latest.version, latest.manifest, 0.0) in done:
                done |= {_unasked(latest.version)}
            if request := next((each for each in wanted if each not in done | refused), None):
                if not self._answer(request, latest):
                    refused = {request, *refused.intersection(wanted)}
                    continue
                done = frozenset(
                    each
                    for each in (*wanted, _unasked(latest.version))
                    if each in done or each.version == request.version
                )
                self._keep(replace(answered, requests=done))
            elif latest.ended:
                return
            else:
                self._wait(latest)

    def _keep(self, answered: Answered) -> None:
        self._site.workspace.scoring.create()
        files.write_whole(self._answered, [encode(answered)], durable=False)

    def _answer(self, request: ScoreRequest, latest: Latest) -> bool:
        try:
            self._score(request.version, latest, _until_settled)
        except Refused as refusal:  # The version may have gone meanwhile, or diverged.
            if refusal.code not in ("not_found", "conflict", "not_finite"):
                raise
            log.warning("version %d gets no score: %s", request.version, refusal)
            return False
        return True

    def _wait(self, latest: Latest) -> None:
        def is_news(now: Latest) -> bool:
            was_restored = now.restored_at != latest.restored_at
            return now.ended or was_restored or _wanted(now, now.version) != _wanted(latest, latest.version)

        site = self._site
        log.info("waiting for version %d, or for a request", latest.version + 1)
        if latest.resend:  # The cluster holds no poll for as long as it misses the site's upload.
            recoverable_refusals.watch(site, lambda now: is_news(now) or not now.resend)
            return
        patiently(lambda: site.run(wait_for_version(site.transport, site.model, latest.version, is_news=is_news)))

    def _score(self, version: int | str, latest: Latest, call: Callable[[Callable[[], Any]], Any]) -> None:
        site, source, recipe = self._site, self.source, self._recipe
        if recipe.sends and not recipe.public_records:
            site.check_may_score(latest)
        source.take(source.changed())
        chosen = recipe.chosen(latest)
        with files.locked(site.workspace.folder / ".evaluate.lock"):  # Another's pull would replace the weights.
            start = call(lambda: site.pull(0, version=version))
            pulled = site.workspace.scoring.pieces, site.model, start.version, start.stamp.manifest
            load = loader_for(call(lambda: Unfolded.load(site, *pulled)).layout, self._load)
            found = metrics.score(load(start.base), load_tokenizer(start.base), source.records, chosen)
        source.note_training()
        gc.collect()
        torch.cuda.empty_cache()
        told = {
            "version": start.version,
            "metrics": found,
            "examples": len(source.records),
            "manifest": start.stamp.manifest,
        }
        if recipe.sends:
            call(lambda: site.report(**told, public_records=recipe.public_records))
        self._report({**told, "sent": recipe.sends})
