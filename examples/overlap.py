"""Does training on through the transfers pay? The sites and the exact merge run in one process, by a clock of steps.

    python -m examples.overlap small/ --out runs.jsonl --rates 2e-3 4e-3 --away 4 8 12 --seeds 1 2 3 --jobs 4

A round lasts as long as `--steps` steps, and `--away` of those pass between a site's push and its next version.
Under `wait` the site idles meanwhile. Under `carry` it trains on, and carries that work onto the next version.
With `--late N`, half of the sites are so slow that a push comes N rounds late. Under `wait` that work is lost.
Under `carry` the site carries it onto the newest version, and pushes at once.
Each run adds a line to `--out`, with the held-out loss by round. Runs that are there already are not made again.
"""

import argparse
import itertools
import json
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np
import torch
import transformers
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic.carry import Trail, carry
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head
from exactmerge.codec.upload import code_record
from exactmerge.formats.upload import Cover, record_buffers
from exactmerge.train.command import steps
from exactmerge.train.data.tokens import Piece
from exactmerge.train.model import moments
from examples.small_model import holders

TOP, SCALE, BATCH = 64, 2.0, 4
RULES = {"wait": None, "carry": carry}


@dataclass(frozen=True)
class Run:
    model: str
    rule: str
    rate: float
    away: int
    late: int
    seed: int
    sites: int
    rounds: int
    steps: int


class Adapted(torch.nn.Module):
    """A linear layer with its merged weights, their head, and the adapter of the site whose turn it is."""

    def __init__(self, linear: torch.nn.Linear) -> None:
        super().__init__()
        self.merged = linear.weight.detach().clone()
        self.set_head(torch.zeros(linear.out_features, TOP), torch.linalg.qr(torch.randn(linear.in_features, TOP)).Q.T)
        self.uploads: list[tuple[float, Factors]] = []

    def set_head(self, b: torch.Tensor, a: torch.Tensor) -> None:
        self.head_b, self.head_a = (factor.bfloat16().float().contiguous() for factor in (b, a))

    def upload_bytes(self, tolerance: float) -> float:
        """A site's mean in this round, as the product codes them."""
        head = Head(self.head_b.numpy().astype(BFLOAT16), self.head_a.numpy().astype(BFLOAT16))
        cover = Cover("site", 0, "", 1, True)
        records = (code_record(sent, head, tolerance, cover, "")[0] for _, sent in self.uploads)
        return sum(len(part) for record in records for part in record_buffers(record)) / len(self.uploads)

    def pulled(self, rank: int) -> Factors:
        return Factors((self.head_b[:, :rank] / SCALE).numpy(), self.head_a[:rank].numpy(), SCALE, rank)

    def load(self, start: Factors) -> None:
        self.frozen = torch.addmm(self.merged, self.head_b[:, : start.rank], self.head_a[: start.rank], alpha=-1)
        self.b, self.a = (torch.nn.Parameter(torch.tensor(factor)) for factor in (start.b, start.a))

    def held(self) -> Factors:
        return Factors(self.b.detach().numpy().copy(), self.a.detach().numpy().copy(), SCALE, len(self.a))

    def merge(self) -> None:
        total = sum(weight for weight, _ in self.uploads)
        terms = [*self.uploads, *((-weight, self.pulled(sent.rank)) for weight, sent in self.uploads)]
        left = torch.tensor(np.hstack([SCALE * weight / total * term.b for weight, term in terms]))
        mean = left @ torch.tensor(np.vstack([term.a for _, term in terms]))
        self.merged, self.uploads = self.merged + mean, []
        left, values, right = torch.svd_lowrank(self.head_b @ self.head_a + mean, TOP + 32)
        signs = torch.randn(len(values)).sign()  # Each version has its own.
        left, right = left * signs, right * signs
        self.set_head(left[:, :TOP] * values[:TOP], right.T[:TOP])

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return x @ self.frozen.T + (SCALE * (x @ self.a.T)) @ self.b.T


class Federation:
    def __init__(self, base: str, run: Run) -> None:
        torch.manual_seed(run.seed)
        self.run, self.rule, self.layers = run, RULES[run.rule], []
        self.model = transformers.AutoModelForCausalLM.from_pretrained(base, dtype=torch.float32).requires_grad_(False)
        for name, module in list(self.model.model.layers.named_modules(prefix="model.layers")):
            if isinstance(module, torch.nn.Linear):
                self.layers.append(Adapted(module))
                self.model.set_submodule(name, self.layers[-1])
        self.sites = holders(run.sites) if self.model.config.vocab_size == 256 else tokenized(base, run.sites)
        self.batches = {site: steps.shuffled_batches(site.training, BATCH, f"{run.seed}") for site in self.sites}
        self.trails, self.optimizers = {}, {}

    def load(self, starts: list[Factors]) -> None:
        for layer, start in zip(self.layers, starts, strict=True):
            layer.load(start)

    def train(self, site, count: int, optimizer: torch.optim.Optimizer) -> list[Factors]:
        for batch in itertools.islice(self.batches[site], count):
            tokens = torch.tensor([piece.tokens for piece in batch])
            self.model(tokens, labels=tokens, use_cache=False).loss.backward()
            torch.nn.utils.clip_grad_norm_(optimizer.param_groups[0]["params"], 1.0)
            optimizer.step()
            optimizer.zero_grad()
        return [layer.held() for layer in self.layers]

    def new_optimizer(self) -> torch.optim.Optimizer:
        return steps.new_optimizer(self.model, self.run.rate)

    def switch(self, site, starts: list[Factors]) -> torch.optim.Optimizer:
        """The site goes on with the optimizer that it began after its last push, as under `exactmerge train`."""
        self.load(starts)
        if not (optimizer := self.optimizers.pop(site, None)):
            return self.new_optimizer()
        parameters = optimizer.param_groups[0]["params"]
        pairs = list(zip(parameters[::2], parameters[1::2], strict=True))
        with torch.no_grad(), moments.turning([(b, a, 1) for b, a in pairs]):
            for layer, (b, a) in zip(self.layers, pairs, strict=True):
                layer.b, layer.a = b.copy_(layer.b), a.copy_(layer.a)
        return optimizer

    def carried(self, site, pulled: list[Factors]) -> list[Factors]:
        if site not in self.trails:
            return pulled
        return [self.rule(trail, onto) for trail, onto in zip(self.trails.pop(site), pulled, strict=True)]

    def prompt_turn(self, site, pulled: list[Factors], is_last: bool) -> list[Factors]:
        optimizer = self.switch(site, self.carried(site, pulled))
        pushed = self.train(site, self.run.steps - self.run.away, optimizer)
        if self.rule and self.run.away and not is_last:
            self.optimizers[site] = self.new_optimizer()
            self.trails[site] = list(map(Trail, pulled, pushed, self.train(site, self.run.away, self.optimizers[site])))
        return pushed

    def slow_turn(self, site, pulled: list[Factors], phase: int) -> list[Factors] | None:
        if self.rule and phase == 0:
            self.load(pulled)
            now = self.train(site, self.run.steps - self.run.away, self.new_optimizer())
            self.trails[site] = list(map(Trail, pulled, itertools.repeat(None), now))
        return self.carried(site, pulled) if phase == self.run.late and site in self.trails else None

    def round(self, number: int) -> None:
        is_last = number == self.run.rounds - 1
        for place, site in enumerate(self.sites):
            pulled = [layer.pulled(site.rank) for layer in self.layers]
            if self.run.late and 2 * place >= len(self.sites):
                sent = self.slow_turn(site, pulled, (number + place) % (self.run.late + 1))
            else:
                sent = self.prompt_turn(site, pulled, is_last)
            for layer, factors in zip(self.layers, sent or (), strict=False):
                layer.uploads.append((site.records, factors))
        if is_last:
            self.sizes = {limit: round(sum(each.upload_bytes(limit) for each in self.layers)) for limit in (0, 0.1)}
        for layer in self.layers:
            layer.merge()

    def loss(self) -> float:
        for layer in self.layers:
            layer.load(layer.pulled(1))
        return round(steps.evaluate(self.model, [piece for site in self.sites for piece in site.held_out]), 4)


def tokenized(base: str, count: int) -> list:
    """The same sites for a model with a tokenizer, in fewer and shorter pieces."""
    tokenizer = transformers.AutoTokenizer.from_pretrained(base)

    def cut(text: bytes) -> list[Piece]:
        tokens = tokenizer(text[:400_000].decode(errors="ignore"), verbose=False).input_ids
        return [Piece(tokens[at : at + 32], tokens[at : at + 32], at) for at in range(0, len(tokens) - 32, 32)]

    return holders(count, cut, held_out=96)


def measure(base: str, run: Run, every: int, out: Path) -> None:
    torch.set_num_threads(1)
    threadpool_limits(1)
    moments.follow_optimizers()
    transformers.logging.disable_progress_bar()
    federation, losses = Federation(base, run), {}
    for number in range(1, run.rounds + 1):
        federation.round(number - 1)
        if number % every == 0 or number == run.rounds:
            losses[number] = federation.loss()
    with out.open("a") as file:
        file.write(json.dumps({"run": asdict(run), "losses": losses, "upload_bytes": federation.sizes}) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("base")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--rules", nargs="+", choices=RULES, default=["wait", "carry"])
    parser.add_argument("--rates", nargs="+", type=float, default=[2e-3])
    for name, default in {"away": 8, "late": 0, "seeds": 1}.items():
        parser.add_argument(f"--{name}", nargs="+", type=int, default=[default])
    for name, default in {"sites": 8, "rounds": 24, "steps": 16, "every": 4, "jobs": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    args.out.touch()
    done = {Run(**json.loads(line)["run"]) for line in args.out.read_text().splitlines()}
    grid = itertools.product(args.seeds, args.late, args.away, args.rates, args.rules)
    runs = [
        Run(Path(args.base).name, rule, rate, away, late, seed, args.sites, args.rounds, args.steps)
        for seed, late, away, rate, rule in grid
    ]
    with ProcessPoolExecutor(args.jobs) as pool:
        for job in [pool.submit(measure, args.base, run, args.every, args.out) for run in runs if run not in done]:
            job.result()


if __name__ == "__main__":
    main()
