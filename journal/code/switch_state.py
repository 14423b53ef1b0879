"""What should become of AdamW's state when a version is switched in? On the model of `examples.small_model`.

    PYTHONPATH=. python journal/code/switch_state.py small/ STATE AHEAD SEED [RATE]

An upload has 16 steps, with a new optimizer. AHEAD of them come before the switch, at which the state is
  keep    left as it is
  reset   forgotten
  turn    turned from the old components to the new ones
  level   left with no first moment, and with the second averaged over the components
It prints the held-out loss after the last of 24 rounds, the mean of the last four, and the curve.
"""

import sys

import torch
import transformers

from exactmerge.arithmetic.carry import Trail, add_work, work_between
from exactmerge.arithmetic.types import Factors
from exactmerge.train.command import steps
from examples.small_model import holders

base, treatment, ahead, seed = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
rate = float(sys.argv[5]) if len(sys.argv) > 5 else 2e-3
STEPS, ROUNDS, TOP, SCALE = 16, 24, 64, 2.0
torch.set_num_threads(1), torch.manual_seed(seed), transformers.logging.disable_progress_bar()


class Adapted(torch.nn.Module):
    def __init__(self, linear):
        super().__init__()
        self.merged = linear.weight.detach().clone()
        self.head_b = torch.zeros(len(self.merged), TOP)
        self.head_a = torch.linalg.qr(torch.randn(self.merged.shape[1], TOP))[0].T

    def start(self, rank, work=None):
        b, a = self.head_b[:, :rank], self.head_a[:rank]
        self.frozen = self.merged - b @ a
        onto = Factors((b / SCALE).numpy(), a.contiguous().numpy(), SCALE, rank)
        start = add_work(onto, *work_between(work.settled, work.now, 0.5)) if work else onto
        self.b, self.a = (torch.nn.Parameter(torch.tensor(each)) for each in (start.b, start.a))

    def factors(self):
        return Factors(self.b.detach().numpy().copy(), self.a.detach().numpy().copy(), SCALE, len(self.a))

    def change(self):
        return (self.frozen + SCALE * self.b @ self.a - self.merged).detach()

    def merge(self, mean):
        self.merged += mean
        u, values, vh = torch.linalg.svd(self.head_b @ self.head_a + mean, full_matrices=False)
        self.head_b, self.head_a = u[:, :TOP] * values[:TOP], vh[:TOP]

    def forward(self, x):
        return x @ self.frozen.T + SCALE * (x @ self.a.T) @ self.b.T


def nearest_turn(new, old):
    left, _, right = torch.linalg.svd(new @ old.T)
    return left @ right


def treated(state, turn, side):
    first, second = state["exp_avg"], state["exp_avg_sq"]
    if treatment == "turn":
        first, second = (turn @ first, turn**2 @ second) if side == 0 else (first @ turn.T, second @ turn.T**2)
    elif treatment == "level":
        first, second = 0 * first, second.mean(side, keepdim=True).expand_as(second).clone()
    return {"step": state["step"], "exp_avg": first, "exp_avg_sq": second}


def new_optimizer():
    return torch.optim.AdamW([each for layer in layers for each in (layer.a, layer.b)], rate, weight_decay=0)


def train(site, optimizer, count):
    for _ in range(count):
        tokens = torch.tensor([piece.tokens for piece in next(batches[site])])
        model(tokens, labels=tokens).loss.backward()
        torch.nn.utils.clip_grad_norm_(optimizer.param_groups[0]["params"], 1.0)
        optimizer.step(), optimizer.zero_grad()


model = transformers.AutoModelForCausalLM.from_pretrained(base, dtype=torch.float32).requires_grad_(False)
layers, sites, left, losses = [], holders(8), {}, []
for name, module in list(model.model.layers.named_modules(prefix="model.layers")):
    if isinstance(module, torch.nn.Linear):
        layers.append(Adapted(module))
        model.set_submodule(name, layers[-1])
held_out, total = [piece for site in sites for piece in site.held_out], sum(site.records for site in sites)
batches = {site: steps.shuffled_batches(site.training, 4, f"{seed}") for site in sites}

for number in range(ROUNDS):
    means = [0.0] * len(layers)
    for site in sites:
        for at, layer in enumerate(layers):
            layer.start(site.rank, left[site][at][0] if site in left else None)
        optimizer = new_optimizer()
        for layer, (_, old_a, *states) in zip(layers, left.get(site, ()) if treatment != "reset" else (), strict=False):
            turn = nearest_turn(layer.a.detach(), old_a)
            for side, parameter in enumerate((layer.a, layer.b)):
                optimizer.state[parameter] = treated(states[side], turn, side)
        train(site, optimizer, STEPS - ahead if number else STEPS)
        pushed = [layer.factors() for layer in layers]
        means = [mean + layer.change() * site.records / total for mean, layer in zip(means, layers, strict=True)]
        if ahead:
            train(site, optimizer := new_optimizer(), ahead)
            left[site] = [
                (Trail(sent, sent, layer.factors()), layer.a.detach(), *map(optimizer.state.get, (layer.a, layer.b)))
                for layer, sent in zip(layers, pushed, strict=True)
            ]
    for layer, mean in zip(layers, means, strict=True):
        layer.merge(mean), layer.start(TOP)
    if number >= ROUNDS - 4 or not ahead:
        losses.append(steps.evaluate(model, held_out))
print(*sys.argv[2:], f"{losses[-1]:.4f} {sum(losses[-4:]) / 4:.4f}", [round(loss, 3) for loss in losses])
