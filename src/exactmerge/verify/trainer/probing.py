"""Judges a script's patches and hooks by what they do to the model's answers. See journal/altered-code.md."""

import contextlib
import copy
import functools
import inspect
from collections.abc import Callable, Iterator
from typing import Any

import torch
import transformers
from torch import Tensor
from torch.nn import Module

from exactmerge.checkpoints.bypassing import rewritten_tables
from exactmerge.checkpoints.skeleton import quietly
from exactmerge.verify.starts import Start
from exactmerge.verify.trainer import twin
from exactmerge.verify.trainer.alterations import Counterparts, alterations, alters_the_adapter, as_published, lift
from exactmerge.verify.trainer.branches import draw_factors
from exactmerge.verify.trainer.held import COPY, WRAPPER, Held
from exactmerge.verify.trainer.instances import instances_of
from exactmerge.verify.trainer.lending import Watched, on_loan, scripts_hooks
from exactmerge.verify.trainer.shards import weights_of
from exactmerge.verify.trainer.traces import Contained
from exactmerge.verify.trainer.unsharding import Unsharded

LENGTH = 16
CAUSES = "through a hook, a patched function, or a module that was edited or replaced"
UNTRIED = "a hook that the verifier could not try on an input of its own"
# Of an answer's norm. Another kernel rounds otherwise, and may work in fewer bits than the weights have.
APART, APART_IN_FEW_BITS = 0.02, 0.1
ROUNDINGS = 2  # Between those two, the limit is this many times what another rounding does to this very model.


class Probe:
    """A model that nobody has altered is never run."""

    def __init__(self, model: Callable[[], Any]) -> None:
        self._model = model
        self._built: dict[str, Module] = {}
        self._judged: tuple[set[object], str | None] | None = None
        self._watched: set[Watched] = set()  # They may have been removed since they had a part in a step.

    def begin_anew(self) -> None:
        """For a model that has been put at a start, so that its earlier steps no longer count."""
        self._judged, self._watched = None, set()

    def doubt(self) -> str | None:
        """Why the steps so far have no proof, though later ones may settle it."""
        if any(each.acts or (each.is_needed and each.acts is None) for each in self._watched):
            return f"{UNTRIED} was not seen to leave a pass as it is. Take a second step, without torch.compile"
        return None

    def objection(self, held: Held, start: Callable[[], Start], is_first: bool) -> str | None:
        if any(each.acts for each in self._watched):
            return f"the model's answers are changed by {UNTRIED}. No upload carries that, so leave it out"
        self._build()
        model = self._model()
        parts = {module: self._built.get(_unwrapped(path)) for path, module in model.named_modules()}
        found = alterations(parts)
        if is_first or not self._judged or found != self._judged[0]:
            start = functools.cache(start)
            reason = self._measure(parts, held, start, is_drawn=False) if found or rewritten_tables(model) else None
            if found and not reason and alters_the_adapter(model):
                reason = self._measure(parts, held, start, is_drawn=True)
            self._judged = found, reason
        return self._judged[1]

    def _build(self) -> None:
        """A model with code of its own has no counterpart."""
        name = twin.library_class(model := self._model())
        if name and (kind := as_published(getattr(transformers, name))) is not type(self._built.get("")):
            with quietly(), torch.device("meta"):
                self._built = dict(kind(copy.deepcopy(model.config)).named_modules())

    def _measure(self, parts: Counterparts, held: Held, start: Callable[[], Start], is_drawn: bool) -> str | None:
        """A script's own `forward` may take or give other things than the class's, so the body is asked too."""
        model = self._model()
        bodies = list(dict.fromkeys([model, getattr(model, "base_model", model)]))
        modules = (each for each in instances_of(Module) if {"_modules", "training"} <= vars(each).keys())
        owners = [each for each in modules if each not in parts and model in each.modules()]
        hooks, weights = scripts_hooks(model), [weight.values() for _, weight in weights_of(model)]
        whole = Unsharded(held, start()) if any(weight.is_shard for weight in held.weights.values()) else None
        dtypes = {each.dtype for each in weights}

        def answers(is_lifted: bool, is_rounded_otherwise: bool = False) -> list[Tensor | None]:
            with (
                quietly(),
                torch.compiler.set_stance("force_eager"),
                on_loan(model, hooks),
                _evaluating(owners),
                contextlib.ExitStack() as undo,
            ):
                if whole:
                    whole.install()
                if is_drawn:
                    draw_factors(held)
                if is_lifted:
                    self._reset_tables()
                    lift(parts)
                for module in parts if is_rounded_otherwise else ():
                    module.register_forward_hook(_rounded_otherwise)
                with (contained := Contained(undo)):
                    found = [_answer(body, weights) for body in bodies]
                dtypes.update(each for each in contained.dtypes if each.is_floating_point)
                return found

        here, published = answers(is_lifted=False), answers(is_lifted=True)
        is_answered = any(each is not None for each in here)
        self._watched |= {each.watch() for each in hooks if each.has_failed or not (each.was_reached and is_answered)}
        if not is_answered and any(each is not None for each in published):
            return f"the model fails on an input that the published model takes, {CAUSES}. Have it take any input"
        if here[-1] is not None and published[-1] is None:
            return f"the model cannot be run as it is published, {CAUSES}. Leave that out"
        if (apart := max(map(_apart, here, published))) <= APART:
            return None
        if apart <= APART_IN_FEW_BITS and any(each == torch.bfloat16 or each.itemsize == 1 for each in dtypes):
            # A head may give too few numbers for one pass to show how far rounding moves them.
            rounding = _apart(answers(is_lifted=True, is_rounded_otherwise=True)[-1], published[-1])
            if _apart(here[-1], published[-1]) <= max(APART, ROUNDINGS * rounding):
                return None
        return (
            f"the model's answers are {apart:.0%} from those of the published model with the same weights, {CAUSES}. "
            "No upload carries that, so leave it out"
        )

    def _reset_tables(self) -> None:
        if self._built and (tables := rewritten_tables(self._model())):
            computed = twin.computed(self._built[""], ())
            for path, (module, leaf) in tables.items():
                if (values := computed.get(_unwrapped(path))) is not None:
                    module._buffers[leaf] = values.to(module._buffers[leaf])


@functools.cache
def _unwrapped(path: str) -> str:
    return COPY.sub("", WRAPPER.sub("", f"{path}."))[:-1]


@contextlib.contextmanager
def _evaluating(owners: list[Module]) -> Iterator[None]:
    """A script's noise may ask the PeftModel, or a module of its own around that."""
    with contextlib.ExitStack() as undo:
        for each in owners:
            undo.callback(vars(each).update, training=each.training)
            vars(each)["training"] = False
        yield


def _rounded_otherwise(module: Module, _: Any, output: Any) -> Any:
    """Each entry moves by up to two units of bfloat16."""
    if module._modules or not (isinstance(output, Tensor) and output.is_floating_point()):
        return output
    draw = torch.rand(output.shape, generator=torch.Generator().manual_seed(0), device="cpu")
    return (output * (1 + (2 * draw.to(output.device) - 1) * torch.finfo(torch.bfloat16).eps)).to(output.dtype)


def _answer(model: Any, weights: list[Tensor]) -> Tensor | None:
    """As in inference, so that noise for training is no change. None if the model does not take this input."""
    for module in model.modules():
        # To evaluate, bitsandbytes would repack its weights, and RWKV would divide some.
        vars(module).update(training=False, support_avx512bf16_for_cpu=False, _rescale_layers=lambda: None)
    device = weights[0].device
    half = next((each.dtype for each in weights if each.dtype in (torch.bfloat16, torch.float16)), None)
    with (
        contextlib.suppress(Exception),
        torch.random.fork_rng({each.device for each in weights if each.is_cuda}),
        torch.autocast(device.type, half, cache_enabled=False) if half else contextlib.nullcontext(),
    ):
        answer: Tensor = model(**{name: each.to(device) for name, each in _inputs(model).items()})[0]
        return None if answer.isnan().all() else answer.float().cpu()
    return None


def _inputs(model: Any) -> dict[str, Tensor]:
    config, name, draw = model.config, model.main_input_name, torch.Generator().manual_seed(0)

    def tokens() -> Tensor:
        """Special ones are at either end."""
        words = config.get_text_config().vocab_size
        length = min(LENGTH, getattr(config, "max_position_embeddings", None) or LENGTH)
        return torch.randint(
            words // 4, words // 2, (1, length if length > 0 else LENGTH), generator=draw, device="cpu"
        )

    def noise(*shape: int) -> Tensor:
        return torch.randn((1, *shape), generator=draw, device="cpu")

    def image() -> Tensor:
        own = getattr(config, "vision_config", config)
        size = getattr(own, "image_size", 224)
        return noise(getattr(own, "num_channels", 3), *((size, size) if isinstance(size, int) else size))

    makers: dict[str, Callable[[], Tensor]] = {
        "input_ids": tokens,
        "pixel_values": image,
        "input_values": lambda: noise(16_000),
        "input_features": lambda: noise(config.num_mel_bins, 2 * config.max_source_positions),
    }
    inputs = {name: makers[name]()}
    if name == "input_ids" and "attention_mask" in inspect.signature(type(model).forward).parameters:
        inputs["attention_mask"] = torch.ones_like(inputs[name])
    return inputs | ({"decoder_input_ids": tokens()} if config.is_encoder_decoder else {})


def _apart(here: Tensor | None, published: Tensor | None) -> float:
    """At the median position, since a rounding can send one token to other experts."""
    if here is None or published is None or here.shape != published.shape:
        return 0.0
    return float(((here - published).norm(dim=-1) / published.norm(dim=-1)).nan_to_num(0).median())
