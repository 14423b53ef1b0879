"""Judges a script's patches and hooks by what they do to the model's answers. See journal/altered-code.md."""

import copy
import threading
from collections.abc import Callable
from typing import Any

import torch
import transformers
from torch.nn import Module

from exactmerge.checkpoints.bypassing import rewritten_tables
from exactmerge.checkpoints.skeleton import quietly
from exactmerge.verify.starts import Start
from exactmerge.verify.trainer import twin
from exactmerge.verify.trainer.alterations import (
    Counterparts,
    alterations,
    alters_the_adapter,
    as_published,
    edited_settings,
)
from exactmerge.verify.trainer.asking import Answers
from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.lending import Watched, kept_outside, obstacle
from exactmerge.verify.trainer.limits import are_alike, beyond_rounding
from exactmerge.verify.trainer.passes import Passes, unwrapped
from exactmerge.verify.trainer.unsharding import Unsharded

CAUSES = "through a hook, a patched function, or a module that was edited or replaced"
UNTRIED = "a hook that the verifier could not try on an input of its own"


class Probe:
    """A model that nobody has altered is never run."""

    def __init__(self, model: Callable[[], Any]) -> None:
        self._model = model
        self._built: dict[str, Module] = {}
        self._judged: tuple[set[object], str | None] | None = None
        self._watched: set[Watched] = set()  # They may have been removed since they had a part in a step.
        self._steps = 0
        self._settings: list[object] = []  # the values of the edited ones, when they were last tried
        self._due_in: int | None = None  # the thread that has stepped an altered model since it was last tried

    def begin_anew(self) -> None:
        """For a model that has been put at a start, so that its earlier steps no longer count."""
        self._judged, self._watched, self._steps, self._due_in = None, set(), 0, None

    def doubt(self) -> str | None:
        """Why the steps so far have no proof, though later ones may settle it."""
        if any(each.acts or (each.is_needed and each.acts is None) for each in self._watched):
            return f"{UNTRIED} was not seen to leave a pass as it is. Take a second step, without torch.compile"
        return None

    def objection(self, held: Held, start: Callable[[], Start | None], is_first: bool) -> str | None:
        """Before a step. What may gain its effect in training is tried again as the steps' count doubles."""
        if any(each.acts for each in self._watched):
            return f"the model's answers are changed by {UNTRIED}. No upload carries that, so leave it out"
        parts, self._due_in, self._steps = self._parts(), None, self._steps + 1
        found = alterations(parts)
        if is_first or not self._judged or found != self._judged[0]:
            is_altered = found or rewritten_tables(self._model())
            self._judged = found, self._measure(parts, held, start, is_repeat=False) if is_altered else None
        elif found and not self._judged[1] and self._steps.bit_count() == 1 and self._may_have_changed(parts):
            self._judged = found, self._measure(parts, held, start, is_repeat=True)
        self._due_in = threading.get_ident() if found else None
        return self._judged[1]

    def last_objection(self, held: Held) -> str | None:
        """To the state that the steps have led to. Another thread cannot borrow the model, nor can a sharder's save."""
        if self._due_in != threading.get_ident() or held.is_sharded:
            return None
        parts, self._due_in = self._parts(), None
        is_as_trained = not any(each.layer.disable_adapters or each.layer.merged for each in held.adapted.values())
        is_due = is_as_trained and self._may_have_changed(parts)
        if is_due and self._judged and alterations(parts) == self._judged[0]:
            return self._measure(parts, held, lambda: None, is_repeat=True)
        return None

    def _may_have_changed(self, parts: Counterparts) -> bool:
        """Any other state may belong to the script's batch, and then says nothing on the probe's input."""
        settings = _values_of_edited(parts)
        return list(map(id, settings)) != list(map(id, self._settings)) or bool(kept_outside(self._model())[1])

    def _parts(self) -> Counterparts:
        self._build()
        return {module: self._built.get(unwrapped(path)) for path, module in self._model().named_modules()}

    def _build(self) -> None:
        """A model with code of its own has no counterpart."""
        name = twin.library_class(model := self._model())
        if name and (kind := as_published(getattr(transformers, name))) is not type(self._built.get("")):
            with quietly(), torch.device("meta"):
                self._built = dict(kind(copy.deepcopy(model.config)).named_modules())

    def _measure(
        self, parts: Counterparts, held: Held, start: Callable[[], Start | None], is_repeat: bool
    ) -> str | None:
        """Code that has been tried before is judged only by what its learned tensors and the settings do."""
        model, whole, self._settings = self._model(), None, _values_of_edited(parts)

        def apart_in(asked: list[Module], here: Answers, published: Answers) -> float:
            apart = beyond_rounding(passes, asked, here, published)
            return 0.0 if apart and is_repeat and are_alike(asked, passes.shaken(asked), here) else apart

        if reason := obstacle(model):
            return None if is_repeat else reason
        if any(weight.is_shard for weight in held.weights.values()):
            if not (pulled := start()):
                return None if is_repeat else f"a sharded model was altered after its pull was replaced, {CAUSES}"
            whole = Unsharded(held, pulled)
        # A script's own `forward` may take or give other things than the class's, so the body is asked too.
        bodies = list(dict.fromkeys([model, getattr(model, "base_model", model)]))
        for is_drawn in (False, True) if alters_the_adapter(model) else (False,):
            passes = Passes(model, parts, whole, held if is_drawn else None)
            if not is_repeat and any(each.is_locked for each in passes.hooks):  # Watching sees less than a try.
                return "a hook cannot be tried, since a lock that it can reach is held at the step. Release it first"
            here, published = passes.altered(bodies), passes.published(bodies)
            if not is_repeat:
                untried = (each for each in passes.hooks if each.has_failed or not (each.was_reached and here))
                self._watched |= {each.watch() for each in untried}
                if reason := _failure(here, published, bodies[-1]):
                    return reason
            apart = apart_in(bodies, here, published)
            if not apart and (others := _other_parts(passes, bodies, parts)):
                apart = apart_in(others, passes.altered(others), passes.published(others))
            if not apart and (pooling := passes.turn_to_pooled_answers()):
                apart = apart_in(pooling, passes.altered(pooling), passes.published(pooling))
            if apart:
                return (
                    f"the model's answers are {min(apart, 9.99):.0%} from those of the published model with the same "
                    f"weights, {CAUSES}. No upload carries that, so leave it out"
                )
        return None


def _failure(here: Answers, published: Answers, body: Module) -> str | None:
    if published and not here:
        return f"the model fails on an input that the published model takes, {CAUSES}. Have it take any input"
    if body in here and body not in published:
        return f"the model cannot be run as it is published, {CAUSES}. Leave that out"
    return None


def _values_of_edited(parts: Counterparts) -> list[object]:
    return [vars(module).get(name) for module, name, _ in edited_settings(parts)]


def _other_parts(passes: Passes, bodies: list[Module], parts: Counterparts) -> list[Module]:
    """Those that are altered, and that the model's input does not reach, as an image tower."""
    layers = [each for each in parts if each not in passes.reached and each not in bodies and _has_weights(parts[each])]
    altered = [each for each in layers if alterations({it: parts[it] for it in each.modules()})]
    return passes.answering(altered) if altered else []


def _has_weights(module: Module | None) -> bool:
    return module is not None and next(module.parameters(), None) is not None
