"""Runs a model, or parts of it, with and without what a script has done to it. See journal/altered-code.md."""

import contextlib
import functools
from collections.abc import Iterable, Iterator

import torch
from torch.nn import Module

from exactmerge.checkpoints.bypassing import rewritten_tables
from exactmerge.checkpoints.skeleton import quietly
from exactmerge.verify.trainer import twin
from exactmerge.verify.trainer.alterations import Counterparts, edited_settings, lift, lift_hooks
from exactmerge.verify.trainer.asking import Answers, Asker
from exactmerge.verify.trainer.branches import draw_factors
from exactmerge.verify.trainer.held import COPY, WRAPPER, Held
from exactmerge.verify.trainer.instances import instances_of
from exactmerge.verify.trainer.lending import hooks_to_try, kept_outside, on_loan
from exactmerge.verify.trainer.rounding import Routing, rounded_otherwise
from exactmerge.verify.trainer.shards import weights_of
from exactmerge.verify.trainer.traces import Contained
from exactmerge.verify.trainer.unsharding import Unsharded

POOLING = ("pooler", "post_layernorm", "head")  # A pass may call these parts for another output than its first.


class Passes:
    def __init__(self, model: Module, parts: Counterparts, whole: Unsharded | None, drawn: Held | None) -> None:
        """The factors of `drawn` get random values."""
        self._model, self._parts, self._whole, self._drawn = model, parts, whole, drawn
        modules = (each for each in instances_of(Module) if {"_modules", "training"} <= vars(each).keys())
        kept, self._learned = kept_outside(model)
        self._outside = {each for each in kept if "training" in vars(each)}  # TorchScript has its own place for that.
        self._outside.update(each for each in modules if each not in parts and model in each.modules())
        weights = [weight.values() for _, weight in weights_of(model)]
        self._asker, self.hooks = Asker(parts, weights), hooks_to_try(model)
        self._dtypes = {each.dtype for each in weights}  # and all others that were computed in
        self.reached: set[Module] = set()  # on the way to an answer of the published model
        self._called: set[Module] = set()

    def altered(self, asked: list[Module], routing: Routing | None = None) -> Answers:
        with self._lent(is_lifted=False), routing or contextlib.nullcontext():
            return self._answers(asked)

    def unhooked(self, asked: list[Module], routing: Routing) -> Answers:
        with self._lent(is_lifted=False), routing:
            lift_hooks(self._parts)
            return self._answers(asked)

    def shaken(self, asked: list[Module]) -> Answers:
        """With the script's code and its state, but other values in what it learns, and the published settings."""
        with self._lent(is_lifted=False):
            for module, name, value in edited_settings(self._parts):
                vars(module)[name] = value
            for each in self._learned:
                each.data.mul_(-2)
            return self._answers(asked)

    def published(self, asked: list[Module], routing: Routing | None = None, seed: int | None = None) -> Answers:
        """With a seed, each layer's output is rounded otherwise, in the fewest bits that any pass has used."""
        unit = torch.finfo(torch.bfloat16 if self.is_coarse else torch.float16).eps
        with self._lent(is_lifted=True), routing or contextlib.nullcontext():
            if seed is not None:
                for module in self._parts:
                    module.register_forward_hook(functools.partial(rounded_otherwise, unit, seed))
            return self._answers(asked)

    @property
    def is_coarse(self) -> bool:
        return any(each == torch.bfloat16 or each.itemsize == 1 for each in self._dtypes)

    def answering(self, parts: list[Module]) -> list[Module]:
        """The outermost of these that take an input of their own."""
        with self._lent(is_lifted=True):
            return list(self._answers(each for each in parts if each not in self.reached))

    def turn_to_pooled_answers(self) -> list[Module]:
        """The modules asked so far that give a `pooler_output` too. From now on, that is their answer."""
        self._asker.wants_pooled = True
        return [each for each in self._parts if each in self._asker.pooling]

    def _answers(self, asked: Iterable[Module]) -> Answers:
        found = {}
        for module in asked:
            self._called.clear()
            if (answer := self._asker.answer(module)) is not None:
                found[module] = answer
                pooling = (part for name, part in module.named_children() if name in POOLING)
                self.reached |= self._called.difference(*(part.modules() for part in pooling))
        return found

    @contextlib.contextmanager
    def _lent(self, is_lifted: bool) -> Iterator[None]:
        """As in inference, so that noise for training is no change."""
        with (
            quietly(),
            torch.compiler.set_stance("force_eager"),
            on_loan(self._model, self.hooks),
            contextlib.ExitStack() as undo,
        ):
            for each in self._outside:  # A script's noise may ask the PeftModel, or a module of its own.
                undo.callback(vars(each).update, training=each.training)
                vars(each)["training"] = False
            for each in self._parts:  # To evaluate, bitsandbytes would repack its weights, and RWKV would divide some.
                vars(each).update(training=False, support_avx512bf16_for_cpu=False, _rescale_layers=lambda: None)
            if self._whole:
                self._whole.install()
            if self._drawn:
                draw_factors(self._drawn)
            if is_lifted:
                self._reset_tables()
                lift(self._parts)
                for module in self._parts:
                    module.register_forward_hook(lambda module, *_: self._called.add(module))
            with (contained := Contained(undo)):
                yield
            self._dtypes.update(each for each in contained.dtypes if each.is_floating_point)

    def _reset_tables(self) -> None:
        if (built := self._parts[self._model]) is not None and (tables := rewritten_tables(self._model)):
            computed = twin.computed(built, ())
            for path, (module, leaf) in tables.items():
                if (values := computed.get(unwrapped(path))) is not None:
                    module._buffers[leaf] = values.to(module._buffers[leaf])


@functools.cache
def unwrapped(path: str) -> str:
    return COPY.sub("", WRAPPER.sub("", f"{path}."))[:-1]
