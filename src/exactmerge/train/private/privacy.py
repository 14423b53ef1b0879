"""Differential privacy for each record of a site: DP-SGD with Opacus, and a budget that is kept on disk."""

import itertools
import math
import random
import secrets
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Annotated, Any

import dp_accounting
import numpy as np
import torch
from msgspec import Meta, Struct
from msgspec.structs import replace
from numpy.typing import NDArray
from opacus.optimizers import DPOptimizer

from exactmerge.client.files import disk_errors, locked, write_whole
from exactmerge.client.http.renewals import state_folder
from exactmerge.client.site.privacy_markers import SPARE_JOB
from exactmerge.durable import exists
from exactmerge.errors import Refused
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.pack import digest
from exactmerge.train.command import steps
from exactmerge.train.data.tokens import Piece
from exactmerge.train.group import Group

CLIP_NORM = 1.0
COUNT_SHARE = 0.1  # of epsilon, were the count all that is released. Composed with training it costs about 1%.
TRIAL_RECORDS = 4
BY_CHANCE = (
    ". If it is the newest, another budget from before 0.6.0 on this machine has the same noisy count of records; "
    'set this file\'s "id" to 32 hex digits of your own'
)
# The accountant rounds privacy losses up to a grid of so many points in the budget. See journal/training-privacy.md.
GRID_POINTS, FINEST_GRID = 30_000, 1e-5
LEAST_NOISE, MOST_NOISE = 0.3, 1e5
WORDS_A_DRAW = 1 << 20  # OpenSSL gives less than 2 GiB in one call.


class Goal(Struct, frozen=True):
    """What the user asked for."""

    epsilon: float
    delta: float
    rounds: int
    batch_size: int
    steps: int | None = None  # in a round; by default one pass


class Release(Struct, frozen=True):
    """Steps of the Gaussian mechanism, each on a Poisson sample of the records."""

    noise: float  # its deviation, over the most that one record can change
    rate: float
    steps: int


class Budget(Document, frozen=True):
    goal: Goal
    records: int  # the count with its noise. The true one is never used, since it depends on each record.
    count: Release
    plan: Release  # for each round that is left
    rounds: tuple[Release, ...] = ()  # every one that was pushed, whether or not it counted
    id: Annotated[str, Meta(pattern=r"^[0-9a-f]{0,32}\Z")] = ""  # the same in every copy; none before 0.6.0

    @property
    def rounds_left(self) -> int:
        return max(0, self.goal.rounds - len(self.rounds))

    def spent(self) -> float:
        return epsilon_of([self.count, *self.rounds], self.goal)

    def after_round(self) -> "Budget":
        return replace(self, rounds=(*self.rounds, self.plan))


def epsilon_of(releases: Sequence[Release], goal: Goal) -> float:
    """An upper bound."""
    merged: dict[tuple[float, float], int] = {}
    for release in releases:
        merged[release.noise, release.rate] = merged.get((release.noise, release.rate), 0) + release.steps
    grid = max(FINEST_GRID, goal.epsilon / GRID_POINTS)
    accountant = dp_accounting.pld.PLDAccountant(value_discretization_interval=grid)
    for (noise, rate), count in merged.items():
        accountant.compose(dp_accounting.PoissonSampledDpEvent(rate, dp_accounting.GaussianDpEvent(noise)), count)
    if math.isinf(epsilon := float(accountant.get_epsilon(goal.delta))):
        raise Refused(f"a delta of {goal.delta:g} is too small for the accountant; choose a larger one")
    return epsilon


def open_budget(path: Path, goal: Goal, records: int, charged: int = 0, most_steps: float = math.inf) -> Budget:
    """The one in the file, planned anew if the goal has changed. What was spent stays spent.

    `charged` is how many rounds the site is known to have paid for, which shows up an old copy of the file.
    `most_steps` fit into a round. Only a first plan heeds that, since the admin sets the rounds' length, and a plan
    must not depend on what anyone has seen of the uploads.
    """
    if goal.delta * records >= 1:
        raise Refused(f"a delta of {goal.delta:g} would allow a whole record to be revealed; choose one far smaller")
    if exists(path):
        if path.stat().st_nlink > 1:
            raise Refused(
                f"{path} has a hard link, whose copy would not show what is spent; use a symbolic link or --budget"
            )
        old = decode(path.read_bytes(), Budget, f"the privacy budget in {path}")
        old = replace(old, id=old.id or _derived_id(old))
        check_newest(path, old, charged)
        if old.goal == goal:
            return _keep(path, old)
        known, count, rounds, name = old.records, old.count, old.rounds, old.id
    else:
        count = Release(math.sqrt(2 * math.log(1.25 / goal.delta)) / (COUNT_SHARE * goal.epsilon), 1.0, 1)
        known, rounds = max(1, round(random.SystemRandom().normalvariate(records, count.noise))), ()
        name = secrets.token_hex(16)
    wanted = goal.steps or math.ceil(known / goal.batch_size)
    plan = Release(MOST_NOISE, min(1.0, goal.batch_size / known), wanted if rounds else int(min(wanted, most_steps)))
    if (left := goal.rounds - len(rounds)) > 0:
        plan = _least_noise(plan, lambda each: epsilon_of([count, *rounds, *[each] * left], goal), goal.epsilon)
    return _keep(path, Budget(goal=goal, records=known, count=count, plan=plan, rounds=rounds, id=name))


def check_newest(path: Path, budget: Budget, charged: int) -> None:
    """Refuses a budget that lists fewer rounds than `charged`, or than this machine has seen in any copy of it."""
    may_be_chance = len(budget.rounds) >= charged and budget.id == _derived_id(budget)
    with disk_errors(_spare(budget).parent, SPARE_JOB):
        if budget.id and exists(copy := _spare(budget)):
            charged = max(charged, decode(copy.read_bytes(), int, f"the count of rounds in {copy}"))
    if len(budget.rounds) < charged:
        raise Refused(
            f"this site has paid for {charged} rounds, and {path} lists {len(budget.rounds)}, so it is an old copy or "
            "another budget; name the newest with --budget" + (BY_CHANCE if may_be_chance else ""),
            "budget",
        )


def charge(path: Path, budget: Budget) -> Budget:
    """A whole round, even if it had fewer steps. Nothing may be pushed before this has returned."""
    if not budget.rounds_left:
        raise Refused("the privacy budget is used up", "budget")
    return _keep(path, budget.after_round(), budget)


def _derived_id(budget: Budget) -> str:
    """For a file from before 0.6.0, from what all its copies share. Two that agree in it by chance count as one."""
    return digest(encode((budget.records, budget.count)))[:32]


def _spare(budget: Budget) -> Path:
    """Where its rounds are counted again, so that neither a folder that is put back nor a cluster can undo one."""
    return state_folder() / "budgets" / budget.id


def _keep(path: Path, budget: Budget, uncharged: Budget | None = None) -> Budget:
    """Unless another copy has paid meanwhile. `uncharged` is the budget before the round that this one adds.

    The file first: a count that a crash left ahead of it would make it pass for an old copy.
    """
    spare = _spare(budget)
    with disk_errors(spare.parent, SPARE_JOB):
        spare.parent.mkdir(parents=True, exist_ok=True)
        with locked(spare.with_suffix(".lock")):
            check_newest(path, uncharged or budget, 0)
            with disk_errors(path.parent, "the privacy budget"):
                write_whole(path.resolve(), [encode(budget)], mode=0o600)
            write_whole(spare, [encode(len(budget.rounds))], mode=0o600)
    return budget


def _least_noise(plan: Release, cost: Callable[[Release], float], epsilon: float) -> Release:
    """From above, since the accountant is slow where there is far too little noise."""
    if cost(plan) > epsilon:
        raise Refused(f"the rounds so far have used up an epsilon of {epsilon:g}", "budget")
    for factor in (16, 4, 2, *(2 ** (0.5**halvings) for halvings in range(1, 8))):
        while plan.noise / factor >= LEAST_NOISE and (factor < 4 or plan.noise > 2 * factor):
            if cost(lower := replace(plan, noise=plan.noise / factor)) > epsilon:
                break
            plan = lower
            if factor < 2:
                break
    return plan


def _random_words(count: int) -> NDArray[np.uint64]:
    words = np.empty(count, np.uint64)
    for start in range(0, count, WORDS_A_DRAW):
        part = words[start : start + WORDS_A_DRAW]
        part[:] = np.frombuffer(ssl.RAND_bytes(part.nbytes), np.uint64)
    return words


class _Optimizer(DPOptimizer):  # type: ignore[misc]
    def add_noise(self) -> None:
        """From OpenSSL's generator. Torch's has a 32-bit seed, and whoever finds that can subtract the noise."""
        for parameter in self.params:
            drawn = _random_words(parameter.numel()).view(np.int64)
            uniform = ((torch.from_numpy(drawn).to(parameter.device) & (1 << 52) - 1).double() + 0.5) / (1 << 52)
            noise = torch.special.ndtri(uniform).view_as(parameter) * (self.noise_multiplier * self.max_grad_norm)
            parameter.grad = (parameter.summed_grad + noise).to(parameter.dtype)


def poisson_batches(pieces: Sequence[Piece], rate: float, group: Group) -> Iterator[list[Piece]]:
    """All the pieces of each record that is drawn, from this process's part of the records."""
    own = [piece for piece in pieces if piece.record % group.size == group.position]
    numbers = np.array([piece.record for piece in own], np.int64)
    while True:
        drawn = _random_words(pieces[-1].record + 1) / 2.0**64 < rate
        yield [own[position] for position in np.flatnonzero(drawn[numbers])]


def step_s(model: Any, batch_size: int, length: int, group: Group) -> float:
    """How long a step takes, if each record has that length.

    It is timed on made-up records. The number of steps shows in an update's norm, so no real record may bear on it.
    """
    end = getattr(model.config.get_text_config(), "eos_token_id", None)  # BART's head reads a text at that token.
    tokens, plan = [0] * (length - 1) + [end if isinstance(end, int) else 0], Release(1.0, 1.0, 1)
    trial = Budget(goal=Goal(1.0, 0.0, 1, 1), records=1, count=plan, plan=plan)

    def timed(records: int) -> float:
        began_at = time.monotonic()
        batch = [Piece(tokens, tokens, number, label=0) for number in range(records)]  # for either kind of model
        train(model, iter([batch]), trial, 0.0, group)
        if model.device.type == "cuda":
            torch.cuda.synchronize(model.device)
        return time.monotonic() - began_at

    timed(1)  # The first pass is slow.
    empty_s, full_s = timed(0), timed(TRIAL_RECORDS)
    own_s = empty_s + max(0.0, full_s - empty_s) / TRIAL_RECORDS * math.ceil(batch_size / group.size)
    return max(group.each("step_s", lambda: own_s))


def train(
    model: Any,
    batches: Iterator[list[Piece]],
    budget: Budget,
    learning_rate: float,
    group: Group,
    warmup_steps: int = 0,
    weight_decay: float = 0.0,
) -> float:
    """Returns the mean loss, which the guarantee does not cover.

    Each record has a pass of its own. So its gradient is its alone in any model, also one that is quantized, recomputes
    its activations or routes to experts, and a record of many pieces is clipped once.
    """
    optimizer = _Optimizer(
        steps.new_optimizer(model, learning_rate, warmup_steps, weight_decay),
        noise_multiplier=budget.plan.noise / math.sqrt(group.size),  # The processes' noises add up.
        max_grad_norm=CLIP_NORM,
        expected_batch_size=budget.plan.rate * budget.records,
    )
    parameters, losses, size = optimizer.params, [], budget.goal.batch_size
    optimizer.attach_step_hook(lambda _: group.add_up(steps.gradients(parameters)))
    model.train()
    for batch in itertools.islice(batches, budget.plan.steps):
        for _, grouped in itertools.groupby(batch, lambda piece: piece.record):
            record, loss = list(grouped), 0.0
            for part in steps.in_passes(record, size):
                share = steps.mean_loss(model, part) * (len(part) / len(record))
                share.backward()
                loss += share.item()
            losses.append(loss)
            for parameter, gradient in zip(parameters, steps.gradients(parameters), strict=True):
                # A failure would tell of the record. In float32, torch finds a large tensor's norm up to 1% too small.
                parameter.grad_sample = gradient.nan_to_num(0.0, 0.0, 0.0).double()[None]
            optimizer.signal_skip_step()
            optimizer.step()
            optimizer.zero_grad(set_to_none=True)
        for parameter in parameters:  # The step is taken even if no record was drawn.
            parameter.grad_sample = torch.zeros_like(parameter)[None]
        optimizer.step()
        optimizer.zero_grad(set_to_none=True)
    return sum(losses) / len(losses) if losses else math.nan
