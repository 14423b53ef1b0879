"""What `exactmerge train` does in each round."""

import contextlib
import logging
import math
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

from exactmerge.client import files
from exactmerge.client.site.site import Site
from exactmerge.errors import Refused, Unavailable
from exactmerge.train import steps
from exactmerge.train.learner import Learner
from exactmerge.train.loading import language_loader
from exactmerge.train.options import Options, Settings, follow
from exactmerge.train.patience import patiently
from exactmerge.train.records import Record
from exactmerge.train.round import Round
from exactmerge.train.tokens import Piece

if TYPE_CHECKING:
    from exactmerge.train.privacy import Budget

log = logging.getLogger(__name__)

BUDGET_FILE = "privacy.json"
PRIVATE_ROUNDS = "private_rounds"  # the metric by which the cluster remembers, for a site whose budget file is lost


class Job:
    def __init__(self, site: Site, options: Options, records: Sequence[Record], held_out: Sequence[Record]) -> None:
        self._options, self._records, self._held_out = options, records, held_out
        self._budget_path = options.budget or site.workspace.folder / BUDGET_FILE
        self._budget: Budget | None = None
        self._cut_for: tuple[int, bool] | None = None
        self._pieces: list[Piece] = []
        latest = patiently(site.latest)
        self._rounds_charged = 0 if options.new_records else int(latest.metrics.get(PRIVATE_ROUNDS, 0))
        self._check_budget_file(pushed_before=latest.receipt is not None and not options.new_records)
        self._learner = Learner(
            site,
            options.settings.get("rank", 1),  # The admin's settings come later, once the layout can judge them.
            targets=options.settings.get("targets"),
            load=language_loader(options.device, options.dtype, options.quantize),
            send_losses=options.epsilon is None,
            exact=options.exact,
        )
        self._group = self._learner.group
        if not self._group.leads:
            logging.getLogger("exactmerge.train").setLevel(logging.ERROR)
        if options.gradient_checkpointing:
            with warnings.catch_warnings(action="ignore", category=FutureWarning):  # Its new name is not in 5.0.
                self._learner.live.model.gradient_checkpointing_enable({"use_reentrant": False})
        self._adjust(latest.settings)

    def run(self, report: Callable[[dict[str, Any]], None]) -> None:
        options, rounds = self._options, []
        with self._budget_held():
            count = self._budget.rounds_left if self._budget else options.rounds
            for round in self._learner.rounds(count, until=options.until, adjust=self._adjust):
                result = self._train_and_push(round)
                rounds.append(round)
                if self._group.leads:
                    report(result)
        if rounds and not any(round.counted for round in rounds[:-1]):
            with contextlib.suppress(Unavailable):
                rounds[-1].heed(self._group.lead("latest", self._learner.site.latest))
        if rounds and not any(round.counted for round in rounds):
            raise Refused(f"this site's work counted in none of its {len(rounds)} rounds", "round_closed")

    def _adjust(self, admins: Mapping[str, Any]) -> None:
        self._follow(follow(self._options.settings, admins, self._learner.layout))

    def _follow(self, settings: Settings) -> None:
        learner, self._settings = self._learner, settings
        learner.rank, learner.targets = settings.rank, settings.targets
        cut = steps.longest(learner.live.model, settings.length), settings.completions_only
        if cut != self._cut_for:
            self._pieces, self._cut_for = steps.tokenize(self._records, learner.tokenizer, *cut), cut
            if self._held_out:
                pieces = steps.tokenize(self._held_out, learner.tokenizer, *cut)
                learner.held_out = lambda model: steps.evaluate(model, pieces, self._settings.batch_size, self._group)

    def _train_and_push(self, round: Round) -> dict[str, Any]:
        settings, budget, taken = self._settings, self._budget, 0

        def counting(batches: Iterator[list[Piece]]) -> Iterator[list[Piece]]:
            nonlocal taken
            for batch in steps.until(batches, round.time_is_up):
                taken += 1
                yield batch

        if budget:
            from exactmerge.train import privacy

            records, planned, one_pass = budget.records, budget.plan.steps, math.ceil(1 / budget.plan.rate)
            log.info("round %d: training privately for %d steps", round.number, planned)
            batches = counting(privacy.poisson_batches(self._pieces, budget.plan.rate, self._group))
            loss = privacy.train(round.model, batches, budget, settings.learning_rate, self._group)
            self._budget = self._group.lead("charge", lambda: privacy.charge(self._budget_path, budget))
            metrics = {"epsilon": self._budget.spent(), PRIVATE_ROUNDS: len(self._budget.rounds)}
        else:
            records = len({piece.record for piece in self._pieces})
            one_pass = math.ceil(len(self._pieces) / settings.batch_size)
            planned = settings.steps or one_pass
            log.info("round %d: training for %d steps", round.number, planned)
            order = steps.shuffled_batches(self._pieces, settings.batch_size, f"{self._options.seed}/{round.number}")
            loss = steps.train(round.model, counting(order), planned, settings.learning_rate, self._group)
            metrics = {"loss": loss}
        if taken < planned:
            log.info("round %d: stopped after %d steps, since the round ends", round.number, taken)
        examples = max(1, records * taken // min(planned, one_pass) if taken < min(planned, one_pass) else records)
        accepted = round.push(examples, metrics) is not None
        result = {"round": round.number, "loss": loss if math.isfinite(loss) else None, "examples": examples}
        return result | {"steps": taken, "accepted": accepted} | round.metrics | metrics

    def _check_budget_file(self, pushed_before: bool) -> None:
        path, options = self._budget_path, self._options
        if options.epsilon is None and path.exists():
            raise Refused(f"{path} shows that this site trains privately; give --epsilon, --delta and --rounds")
        unless = "If none of these records was ever trained on, give --new-records"
        if options.epsilon is None and self._rounds_charged:
            raise Refused(
                f"this site's last upload was trained privately; give --epsilon, --delta and --rounds. {unless}"
            )
        if options.epsilon is not None and pushed_before and not path.exists():
            raise Refused(
                f"this site has pushed before, and there is no {path}; name its budget with --budget. {unless}"
            )

    @contextlib.contextmanager
    def _budget_held(self) -> Iterator[None]:
        options, path = self._options, self._budget_path
        if options.epsilon is None or options.delta is None or options.rounds is None:
            yield
            return
        from exactmerge.train import privacy

        # The admin's settings are left out: a plan that they could change between rounds would not be one plan.
        own = follow(options.settings, {}, self._learner.layout)
        goal = privacy.Goal(options.epsilon, options.delta, options.rounds, own.batch_size, own.steps)
        with contextlib.ExitStack() as stack:

            def take() -> "Budget":
                with files.disk_errors(path.parent, "the privacy budget"):
                    try:
                        stack.enter_context(files.locked(path.with_name(path.name + ".lock"), wait=False))
                    except BlockingIOError:
                        raise Refused(f"another `train` is spending the budget in {path}") from None
                    return privacy.open_budget(path, goal, len(self._records), self._rounds_charged)

            self._budget = self._group.lead("budget", take)
            log.info("rounds left: %d, with noise of %.3g", self._budget.rounds_left, self._budget.plan.noise)
            yield
        if not self._budget.rounds_left:
            log.info("the privacy budget is used up, at an epsilon of %.4g", self._budget.spent())
