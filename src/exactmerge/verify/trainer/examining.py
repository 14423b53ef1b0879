"""Compares a model in memory with the start that it should have."""

import functools
import math
from collections.abc import Collection, Iterator

import torch
from msgspec.structs import replace
from torch import Tensor

from exactmerge.arithmetic.types import FLOATS, Factors
from exactmerge.checkpoints import passed_over
from exactmerge.checkpoints.experts.factors import by_expert, pack
from exactmerge.checkpoints.peft.saved_config import check_held_config
from exactmerge.errors import Refused
from exactmerge.formats.pack import digest
from exactmerge.formats.proof import Casts, Extra, Proof, Trained, Verdict, worst
from exactmerge.verify import judging, proofs
from exactmerge.verify.starts import Start
from exactmerge.verify.trainer import embedders, products, twin
from exactmerge.verify.trainer.chain import Look, look_at
from exactmerge.verify.trainer.comparing import (
    DTYPES,
    SAVED_AS,
    as_tensor,
    cast,
    casts_between,
    from_bytes,
    is_computed_as,
    is_loaded_from,
    quantized_bits,
    steps,
)
from exactmerge.verify.trainer.experts import is_transposed, stored_stack
from exactmerge.verify.trainer.held import WRAPPER, Held, Pair
from exactmerge.verify.trainer.shards import Buffer, Weight

# Of each weight that was found right: what for, and how it looked then.
Compared = dict[str, tuple[object, Look]]

MARKED_ENTRIES = 64  # of each matrix that factors were taken out of
ONLY_IN_TRAINING = "masked_spec_embed"  # what SpecAugment masks with. A site that switches that on draws it.
RELOAD = "Load the pulled base anew after each pull"
FROM_A_CHECKPOINT = "a checkpoint of an earlier round or of a run without the verifier"


def _pulled_pair(start: Start, matrix: int) -> Pair | None:
    """None where the start adds nothing to the base."""
    factors = start.factors(matrix)
    pair = Pair(as_tensor(factors.b), as_tensor(factors.a), factors.scale) if factors else None
    return None if products.is_zero(pair) else pair


class Examination:
    """`stepped` has the ids of the optimizer's parameters. `is_converted` says that the base was in a lossy format."""

    def __init__(
        self, held: Held, start: Start, compared: Compared, stepped: Collection[int], is_converted: bool
    ) -> None:
        self._held, self._start, self._compared, self._stepped = held, start, compared, stepped
        self._is_converted, self._stored = is_converted, functools.partial(_stored, start)
        self._borrowers: set[int] = set()  # matrices with a product that only a change of the base can make up for

    def origin(self, reached: Proof | None = None) -> Proof:
        """The proof of the state that the model is in, but for its marks. `reached` is the adapter's, if known."""
        held = self._held
        casts = {} if reached else {matrix: self._casts_of(matrix) for matrix in held.extras}
        strange = [matrix for matrix, found in casts.items() if found is None]
        objections = [] if reached else list(self._of_factors())
        if (objections or strange or self._borrowers) and (reached := self._known(bool(strange))):
            objections, strange, self._borrowers = [], [], set()
            reached = self._as_loaded(reached, casts)
        elif not (reached or objections or strange or self._borrowers) and (carried := self._carried()):
            reached = self._as_loaded(carried, casts)
        if not reached and (reached := self._of_pulled_adapter(casts)):
            objections, strange, self._borrowers = [], [], set()
        origin = reached or Proof(stamp=self._start.stamp.text(), marks=(), state="verified")
        if not origin.extras:
            extras = (Extra(at, held.extra_marks(at), found or (), found is None) for at, found in casts.items())
            origin = replace(origin, extras=tuple(extras))
        objections += [Verdict(origin.state, origin.reason), *self._of_training(), *self._of_vocabulary()]
        if all(each.state != "wrong" for each in objections):
            objections += [*self._of_architecture(), *self._of_base(origin, strange), *self._of_casts()]
        if len(held.active) > 1 or any(layer.merged or layer.disable_adapters for layer, _, _ in held.adapted.values()):
            objections = [Verdict("unverified", "the model does not have exactly one adapter, active and unmerged")]
        verdict = worst(objections)
        if self._borrowers and verdict.state == "verified":
            return replace(origin, borrowed=held.factor_marks(), base=self._base_mark())
        return replace(origin, state=verdict.state, reason=verdict.reason)

    def _casts_of(self, matrix: int) -> Casts | None:
        weight, stored = self._held.extras[matrix], self._stored(self._held.layout.matrices[matrix].key)
        return () if stored is None or weight.is_idle else casts_between(weight.cut(stored), weight.values())

    def _known(self, with_extras: bool) -> Proof | None:
        """The proof of an earlier run that reached this state, as when a checkpoint is resumed."""
        held, start = self._held, self._start
        known = proofs.known(start.stamp, start.work)
        found = judging.resumed(held.trained(), start.stamp, known)
        if not (found or with_extras):
            found = judging.resumed(held.factors(), start.stamp, known)
        return found or judging.resumed(held.factors(), start.stamp, list(judging.unproven(start.layout, start.stamp)))

    def _carried(self) -> Proof | None:
        """A pull that carries work has that in its own adapter, so a run on it looks like one on a plain pull."""
        known = [proof for proof in proofs.known(self._start.stamp, self._start.work) if proof.since is not None]
        return judging.resumed(self._held.trained(), self._start.stamp, known) if known else None

    def _of_pulled_adapter(self, casts: dict[int, Casts | None]) -> Proof | None:
        """The proof of the work that the pull carries, if the model begins at it. No mark fits a shard of it."""
        held, start = self._held, self._start
        if not (start.base and proofs.beside(adapter := start.base.with_name("adapter"))):
            return None
        known = [each for each in proofs.known(start.stamp, start.work) if each.since is not None and not each.parent]
        saved = judging.read_trained(adapter, start.layout)
        if not (proof := judging.resumed(saved, start.stamp, known)) or not self._has_factors_of(saved):
            return None
        moved, extras = {extra.matrix for extra in proof.extras if extra.moved}, []
        for at, weight in held.extras.items():
            found = casts[at]
            if at in moved and not isinstance(values := saved[at], Factors):
                found = casts_between(weight.cut(as_tensor(values)), weight.values())
            if found is None:
                return None
            extras.append(Extra(at, held.extra_marks(at), found, at in moved))
        return replace(proof, marks=held.factor_marks(), extras=tuple(extras))

    def _has_factors_of(self, saved: Trained) -> bool:
        held, pairs = self._held, {}
        factors = {at: each for at, each in saved.items() if isinstance(each, Factors)}
        for stack in set(map(held.layout.stack, factors)):
            b, a = pack([(factors[at].b, factors[at].a) for at in stack])
            if not products.is_zero(pair := Pair(as_tensor(b), as_tensor(a), factors[stack.start].scale)):
                pairs[stack.start] = pair
        return pairs.keys() <= held.adapted.keys() and all(
            (now := held.pair(at)) and self._is_pulled(at, now, pairs.get(at)) for at in held.adapted
        )

    def _as_loaded(self, resumed: Proof, casts: dict[int, Casts | None]) -> Proof:
        """A checkpoint's extras may have been rounded on their way here. `casts` has those that are at the start."""
        extras = []
        for extra in (each for each in resumed.extras if each.matrix in self._held.extras):
            marks, spec = self._held.extra_marks(extra.matrix), self._held.layout.matrices[extra.matrix]
            # Carried work that loading has rounded away leaves the pulled values, and still counts.
            if (found := casts[extra.matrix]) is not None and not (resumed.carried and extra.moved):
                extras.append(Extra(extra.matrix, marks, found, False))
                continue
            rounding = SAVED_AS[extra.marks.index(marks[0])]
            extras.append(replace(extra, marks=marks, casts=tuple(dict.fromkeys(extra.casts + rounding))))
            if not rounding or self._held.extras[extra.matrix].values().dtype == DTYPES[rounding[0]]:
                continue
            began = None if (stored := self._stored(spec.key)) is None else cast(stored, extra.casts).float()
            if resumed.state == "verified" and began is not None and not began.equal(cast(began, rounding).float()):
                reason = (
                    f"the checkpoint's {spec.module} was rounded to {FLOATS[rounding[0]]} and widened again, and that "
                    'rounding would count as training. Load the base as the checkpoint\'s run did, or with dtype="auto"'
                )
                resumed = replace(resumed, state="wrong", reason=reason)
        return replace(resumed, extras=tuple(extras))

    def _of_factors(self) -> Iterator[Verdict]:
        held, start = self._held, self._start
        for matrix, name in held.matrices.items():
            now, pulled, module = held.pair(matrix), _pulled_pair(start, matrix), name.removesuffix(".weight")
            if pulled and not now:
                yield Verdict(
                    "wrong",
                    f"{module} has no factors, so it lacks what earlier rounds taught it. Train the pulled adapter, "
                    "or pull with --targets for the layers that you train",
                )
                return
            if not now or self._is_pulled(matrix, now, pulled):
                continue
            if not pulled:
                self._borrowers.add(matrix)
                continue
            yield self._unless_resharded(
                f"the factors of {module} are not the pulled ones at the pulled scale. They were drawn anew, loaded "
                f"only in part, or taken from {FROM_A_CHECKPOINT}. Load the pulled adapter as it is, with "
                "PeftModel.from_pretrained, and give each round its own output_dir"
            )
            return

    def _is_pulled(self, matrix: int, now: Pair, pulled: Pair | None) -> bool:
        _, b, a = self._held.adapted[matrix]
        is_shard = b.is_shard or a.is_shard
        if pulled:
            if (b.shape, a.shape) == (pulled.b.shape, pulled.a.shape) and products.is_cast_of(
                now, Pair(b.cut(pulled.b), a.cut(pulled.a), pulled.scale)
            ):
                return True
        elif not now.b.any() or (not now.a.any() and (not is_shard or self._kind(matrix) == "embedding")):
            return True
        if is_shard:
            return False
        experts = len(self._held.layout.stack(matrix))
        starts = pulled.of_each(experts) if pulled else [None] * experts
        return all(map(products.has_product_of, now.of_each(experts), starts))

    def _unless_resharded(self, reason: str) -> Verdict:
        """A shard of this round's checkpoint is known only if the same shard was saved."""
        start = self._start
        if self._held.is_sharded and any(
            proofs.is_of(each, start.stamp) for each in proofs.known(start.stamp, start.work)
        ):
            return Verdict("unverified", f"unless a checkpoint of this round was sharded in another way, {reason}")
        return Verdict("wrong", reason)

    def _of_training(self) -> Iterator[Verdict]:
        yield from embedders.objections(self._held.model(), self._start)
        for name, weight in self._held.base.items():
            # ZeRO has taken the gradients away by now, and marks the parameters that it trains.
            is_zeros = any(hasattr(weight.parameter, mark) for mark in ("_hp_mapping", "_z3_optimizer"))
            if id(each := weight.parameter) in self._stepped and (
                each.grad is not None or (is_zeros and each.requires_grad)
            ):
                yield Verdict(
                    "wrong",
                    f"{name} is set to train, and no upload carries that. Freeze it, or have the admin create the "
                    "model with --extras for it",
                )
        for matrix in self._held.adapted:
            weight = self._held.base[name := self._held.matrices[matrix]]
            own = self._twin if self._kind(matrix) == "embedding" else None
            if own and (reason := own.why_no_target(name.removesuffix(".weight"))):
                yield Verdict("wrong", reason)
            is_conv1d = type(weight.owner()).__name__ == "Conv1D"
            is_linear = isinstance(weight.owner(), torch.nn.Linear) and not quantized_bits(weight)
            if is_linear if self._kind(matrix) == "conv1d" else is_conv1d:
                yield Verdict(
                    "wrong",
                    f"the cluster holds {name} transposed, and would merge its change so. The admin must create the "
                    f'model with "fan_in_fan_out": {str(is_conv1d).lower()} in its config.json',
                )

    def _of_vocabulary(self) -> Iterator[Verdict]:
        """No push could follow, since PEFT saves a resized embedding with the adapter."""
        for name, key in self._held.keys.items():
            weight, pulled = self._held.weights[name], self._held.layout.by_key[key].shape
            is_table = isinstance(weight.owner(), torch.nn.Embedding) and weight.shape[1:] == pulled[1:]
            if is_table and weight.shape != pulled:
                yield Verdict(
                    "wrong",
                    f"{name} has {weight.shape[0]:,} rows here and {pulled[0]:,} in the model, and no upload carries "
                    "that. Leave out resize_token_embeddings: rows beyond the tokenizer's do no harm. If all sites "
                    "need new tokens, the admin must create the model with them",
                )

    def _of_base(self, origin: Proof, strange: list[int]) -> Iterator[Verdict]:
        """What no round changes goes first. If that differs too, the base is a lossy copy, of unknown age."""
        held, numbers = self._held, {name: matrix for matrix, name in self._held.matrices.items()}
        if self._is_converted:
            yield Verdict("unverified", "the base was loaded from a quantized format other than bitsandbytes'")
            return
        fixed = [name for name in held.base if name not in numbers and not self._is_known(name, True)]
        unstored = []
        for name in fixed if self._start.base else ():
            if not self._key(name) and not (self._twin and self._twin.is_rearranged(name)):
                unstored.append(name)
            elif objection := self._of_weight(name, None):
                yield objection
                return
        yield from self._of_unstored(unstored)
        for matrix in strange:
            module = held.layout.matrices[matrix].module
            yield self._unless_resharded(
                f"{module} is not the pulled one. It was drawn anew, or taken from an earlier base or from "
                f"{FROM_A_CHECKPOINT}. {RELOAD}"
            )
            return
        if origin.borrowed:
            if origin.base != self._base_mark():
                yield Verdict("unverified", "the factors were taken out of a base that was not held as this one is")
            return
        for name, matrix in numbers.items():
            if objection := self._of_weight(name, matrix):
                yield objection
                return

    @functools.cached_property
    def _twin(self) -> twin.Twin | None:
        """None for a model with code of its own, whose tensors are stored under their own names."""
        held = self._held
        base, name = self._start.base, twin.library_class(held.model()) if held.layout.model_class else None
        return twin.Twin(name, held.config, base, held.layout, self._stored) if base and name else None

    def _key(self, name: str) -> str | None:
        return self._held.keys.get(name) or (self._twin.keys.get(name) if self._twin else None)

    def _of_unstored(self, names: list[str]) -> Iterator[Verdict]:
        """What the checkpoint lacks must be what every site's loading computes, as it does RoPE's frequencies."""
        computed = self._twin.computed(names) if names and self._twin else {}
        for name in names:
            weight = self._held.base[name]
            if name in computed and not weight.values().is_meta and is_computed_as(weight, computed[name]):
                self._note(name, True)
            elif name.endswith(ONLY_IN_TRAINING):
                continue
            elif not isinstance(weight, Buffer):
                yield Verdict(
                    "wrong" if name in computed else "unverified",
                    f"{name} is not in the pulled base, and no upload carries it, so each site would train against "
                    "its own. Load the class that config.json names, or have the admin create the model with --task",
                )
            elif self._twin and (weight.is_saved or name in computed):
                yield Verdict("unverified", f"{name} is not what loading the pulled base gives. {RELOAD}")

    def _of_casts(self) -> Iterator[Verdict]:
        """A router's bias in 16 bits sends most tokens to other experts. Other such tensors suffer little."""
        held = self._held
        rounded = {}
        for name, key in held.keys.items():
            weight = held.weights[name]
            if not held.layout.by_key[key].not_in or (stored := self._stored(key)) is None:
                continue
            if not (quantized_bits(weight) or _obstacle(weight, stored)):
                rounded[name] = set(casts_between(weight.cut(stored), weight.values()) or ())
        # The layout also marks what is only stored in float32, and which a plain load rounds.
        kept = twin.float32_names(held.model()) if any(rounded.values()) else {}
        for name, casts in reversed(rounded.items()):  # Buffers first.
            if not casts.isdisjoint(kept.get(name, ())):
                yield Verdict(
                    "unverified",
                    f"{held.keys[name]} must stay in float32, and a cast of the model has rounded it. Give the "
                    "dtype to from_pretrained, and do not cast the model afterwards",
                )

    def _of_architecture(self) -> Iterator[Verdict]:
        """The right weights may be in another model: one with other settings, or with fewer layers."""
        held, start = self._held, self._start
        try:
            start.check_files()
            if start.base and held.config:
                yield from passed_over.objections(start.base)
                check_held_config(held.config, start.base)
        except Refused as refusal:
            yield Verdict("unverified", str(refusal))
        specs = dict(enumerate(held.layout.matrices))
        needed = {at: spec for at, spec in specs.items() if spec.alias} or specs  # A text model may be loaded alone.
        for matrix, spec in needed.items():
            is_absent = matrix not in held.matrices and matrix == held.layout.stack(matrix).start
            if is_absent and not spec.whole and _pulled_pair(start, matrix):
                yield Verdict(
                    "unverified",
                    f"the model lacks {spec.module}, which earlier rounds trained, or names it otherwise. Load the "
                    "base's own class, or pull with --targets for the layers that you train",
                )
                return
        for place, token in held.tokens().items():
            if self._twin and (published := self._twin.tokens.get(place, token)) != token:
                yield Verdict(
                    "unverified",
                    f"{place} is token {token} here and {published} in the published model, which computes with it. "
                    "Load the model with the special tokens of its config",
                )
        if not (self._twin and start.base):
            return
        if reason := twin.other_family(held.model(), start.base):
            yield Verdict("unverified", reason)
        modules = {WRAPPER.sub("", f"{path}.")[:-1] for path, _ in held.model().named_modules()}
        if name := twin.lacking(self._twin.model, held.weights, modules):
            yield Verdict("unverified", f"the model lacks {name}, which the merged model has. {RELOAD}")

    def _expected(self, name: str, matrix: int | None) -> Tensor | None:
        """None for a weight that needs no comparison."""
        held = self._held
        if matrix is not None and self._is_known(name, False):
            return None
        if matrix is not None and held.layout.matrices[matrix].parameter:
            return stored_stack(held.layout, matrix, self._stored, held.base[name])
        if matrix is None and self._twin and self._twin.is_rearranged(name):
            return self._twin.rearranged(name)
        return self._stored(self._key(name) or name)

    def _of_weight(self, name: str, matrix: int | None) -> Verdict | None:
        weight, stored = self._held.base[name], self._expected(name, matrix)
        if stored is not None and (obstacle := _obstacle(weight, stored)):
            return Verdict("unverified", f"{name} {obstacle}")
        now = self._held.pair(matrix) if matrix is not None and matrix in self._borrowers else None
        if stored is None or is_loaded_from(weight, stored):
            if stored is not None:
                self._note(name, is_fixed=matrix is None)
            if not now:
                return None
            return self._unless_resharded(
                f"the factors of {name.removesuffix('.weight')} do not begin at zero. They are LoftQ's, or random as "
                f"with init_lora_weights=False, or from {FROM_A_CHECKPOINT}. Use PEFT's default initialisation, and "
                "give each round its own output_dir"
            )
        if matrix is None:
            if isinstance(weight, Buffer) and hasattr(weight.owner(), "track_running_stats"):
                return Verdict(
                    "wrong",
                    f"{name} has moved, as batch norm's statistics do in training mode, and no upload carries them. "
                    "Load the base anew, and call exactmerge.train.hold_statistics(model) before its first pass",
                )
            if not quantized_bits(weight) and _is_unrelated(weight.cut(stored), weight.values()):
                return Verdict("wrong", f"{name} is another model's, or was drawn anew. {RELOAD}")
            return Verdict("unverified", f"{name} is not the pulled one, as in a quantized copy or a related model")
        if not now:
            if self._was_unmerged(weight, stored, matrix):
                return None
            return Verdict(
                "wrong",
                f"{name} is not the pulled one. The model is the original, or an earlier version's, or a copy of one, "
                f"or has had an adapter merged into it. {RELOAD}",
            )
        if not (quantized_bits(weight) or weight.is_shard or self._held.is_sharded or stored.ndim > 2):
            sides = (stored, weight.values())
            if products.was_taken_from(*(sides if self._kind(matrix) == "linear" else (sides[0].T, sides[1].T)), now):
                return None
        return Verdict("unverified", f"{name} is not the pulled one, and its factors are not shown to make up for it")

    def _was_unmerged(self, weight: Weight, stored: Tensor, matrix: int) -> bool:
        """Whether it differs only by the rounding that `merge_adapter` and `unmerge_adapter` leave."""
        pair = _pulled_pair(self._start, matrix) if self._held.is_sharded else self._held.pair(matrix)
        if not pair or products.is_zero(pair) or quantized_bits(weight):
            return False
        b, a = by_expert(pair.b.cpu().float(), pair.a.cpu().float(), len(self._held.layout.stack(matrix)))
        product = (pair.scale * b @ a).squeeze(0)
        if is_transposed(weight) if product.ndim > 2 else self._kind(matrix) != "linear":
            product = product.mT
        return products.is_rounded_beside(weight.cut(stored), weight.values(), weight.cut(product))

    def _look(self, name: str, is_fixed: bool) -> tuple[object, Look]:
        return self._start.stamp.model_id if is_fixed else self._start.stamp, look_at(self._held.base[name])

    def _is_known(self, name: str, is_fixed: bool) -> bool:
        return name in self._compared and self._compared[name] == self._look(name, is_fixed)

    def _note(self, name: str, is_fixed: bool) -> None:
        self._compared[name] = self._look(name, is_fixed)

    def _kind(self, matrix: int) -> str:
        return self._held.layout.matrices[matrix].kind

    def _base_mark(self) -> str:
        return digest(*(_sample(self._held.base[name].values()) for name in self._held.matrices.values()))[:32]


def _stored(start: Start, key: str) -> Tensor | None:
    if (values := start.stored(key)) is None:
        return None
    tensor = start.layout.by_key[key]
    return as_tensor(values) if tensor.dtype in FLOATS else from_bytes(values, tensor.dtype, tensor.shape)


def _sample(values: Tensor) -> bytes:
    entries = values.numel()
    sample = values.as_strided((min(entries, MARKED_ENTRIES),), (max(1, (entries - 1) // MARKED_ENTRIES),))
    return torch.empty(sample.shape, dtype=sample.dtype, device="cpu").copy_(sample).view(torch.uint8).numpy().tobytes()


def _obstacle(weight: Weight, stored: Tensor) -> str | None:
    if (values := weight.values()).is_meta:
        return "is offloaded"
    if quantized_bits(weight):
        return None
    if type(values) is not Tensor or (
        stored.is_floating_point() and values.dtype not in (*DTYPES.values(), torch.float64)
    ):
        return "is quantized by another library than bitsandbytes"
    return None if weight.shape == stored.shape else "has another shape than the pulled one"


def _is_unrelated(stored: Tensor, held: Tensor) -> bool:
    """No rounding takes a tensor further away than zero is."""
    norms = [((one.float() - other.float()).norm(), one.float().norm()) for one, other in steps(stored, held)]
    return math.hypot(*(gap for gap, _ in norms)) > math.hypot(*(size for _, size in norms))
