"""Follows one model from its start to each state that leaves it."""

import contextlib
import functools
import logging
import os
import weakref
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import torch
from msgspec.structs import replace

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats import own_code
from exactmerge.formats.proof import Extra, Proof, Verdict, new_training, proof_of, verdict_of
from exactmerge.verify import judging, proofs, switch
from exactmerge.verify.pulls import pull_file
from exactmerge.verify.starts import Start
from exactmerge.verify.trainer import bypasses, masters, peers
from exactmerge.verify.trainer.chain import Chain
from exactmerge.verify.trainer.claims import Candidate, candidates
from exactmerge.verify.trainer.examining import Compared, Examination
from exactmerge.verify.trainer.gradients import Gradients
from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.naming import Namer

DISTURBED = "something other than a step of a torch optimizer has changed the adapter, or the base under it"
REASON_LETTERS = 1000
SOUND = Verdict("verified")

verifiers: weakref.WeakSet["Verifier"] = weakref.WeakSet()
dequantized: weakref.WeakSet[Any] = weakref.WeakSet()  # models, which transformers leaves no sign on


class WrongStart(Refused):
    """Raised by an optimizer's first step, before it has changed anything, unless only that step can show the start."""

    code = "wrong_start"


@dataclass
class Run:
    stamp: Stamp
    work: Path | None
    held: Held
    origin: Proof  # of the state that the chain begins at
    chain: Chain | None  # None if the run is unverified, since no step changes that
    gradients: Gradients
    watch: Chain | None = None  # in place of `chain`, for a Learner, which must know of writes between its steps
    has_stepped: bool = False
    has_heard_peers: bool = False
    has_moved: bool = False  # by steps before the model was last looked at whole
    was_set: bool = False  # to other values than its steps led to, at any time
    steppers: weakref.WeakSet[Any] = field(default_factory=weakref.WeakSet)
    proven: Proof | None = None  # of the last state that has left the model


class Verifier:
    """The model holds this as a hook of `state_dict`, which every way of saving it calls."""

    def __init__(self, model: Any) -> None:
        self.run: Run | None = None
        self._model = weakref.ref(model)
        self._compared: Compared = {}
        self._declared: tuple[Start, Any] | None = None  # with one of the layers that it was declared for
        self._stepped_from: Stamp | None = None
        self._pulls: object = None
        self._config: object = None  # when the model was last looked at whole
        self._said = ""
        self._stopped_for = ""
        self._objection = ""  # the first that the declared start has had, at a pass or a step
        self._among_peers = self._peers_objection = ""
        self._copies: weakref.WeakKeyDictionary[Any, masters.Copies] = weakref.WeakKeyDictionary()  # by optimizer
        self._namer, self._has_closure = Namer(self._model), False
        self.own_code = self._advised = frozenset[str]()  # since the start of the training, and when it last spoke
        self._in_passes, self._is_pass_named = frozenset[str](), False  # the code that no step has taken up yet
        self._allowed_code: tuple[str, ...] = ()  # the patterns that its steps were taken under
        self.has_had_a_pass = False  # with gradients
        self.learners_patterns: tuple[str, ...] = ()
        model.register_state_dict_pre_hook(self)
        verifiers.add(self)

    @classmethod
    def of(cls, model: Any) -> "Verifier":
        return next((hook for hook in model._state_dict_pre_hooks.values() if isinstance(hook, cls)), None) or cls(
            model
        )

    @property
    def has_spoken(self) -> bool:
        return bool(self.run or self._said)

    @property
    def allowed_code(self) -> tuple[str, ...]:
        given = own_code.patterns_of(os.environ.get(switch.OWN_CODE_VARIABLE, ""))
        return tuple(dict.fromkeys((*self._allowed_code, *self.learners_patterns, *given)))

    def __call__(self, *_: Any) -> None:
        self.prove()

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy of the model is a state that leaves it. It gets a hook that does nothing, and loads anywhere."""
        self.prove()
        return functools.partial, (slice,)

    def declare(self, start: Start, verdict: Verdict | None = None) -> None:
        """For this package's own code: the state that it has just put the model in has this verdict, whatever it is.

        Work that was carried brings its own. `start` serves only if something else sets the adapter afterwards.
        """
        is_pulled, verdict = verdict is None, verdict or SOUND
        self._said = self._stopped_for = self._objection = ""
        self._begin_anew()  # A Learner asks its other processes itself.
        self.note_code(verdict.own_code, verdict.allowed_code)
        with self._harmless():
            self._namer.forget_removed_hooks()
            self._in_passes = frozenset()
            held = Held(self._model(), start.layout)  # type: ignore[arg-type]
            extras = tuple(Extra(matrix, held.extra_marks(matrix), (), False) for matrix in held.extras)
            origin = replace(proof_of(verdict, start.stamp.text()), extras=extras)
            self.run, self._stepped_from = _run_from(start, held, origin, is_pulled, is_declared=True), None
            self.run.watch = None if self.run.chain else Chain(held)
            self._declared, self._pulls = (start, next(iter(held.adapted.values())).layer), self._pulls_now()

    def note_forward(self, in_graph: Collection[str] = ()) -> None:
        self.has_had_a_pass = True
        with self._harmless():
            self._ask_for_objection()
            if self.run or self._pulls != self._pulls_now():  # Otherwise the next step will not look either.
                self._in_passes = self._in_passes.union(self._namer.names_in_a_pass(), in_graph)
                self._is_pass_named = True

    def _ask_for_objection(self) -> str:
        if not self._declared:
            return ""
        self._objection = self._objection or self._declared[0].objection()
        return self._objection

    def during_backward(self) -> None:
        """The other processes cannot step before this has returned, so they hear of code that this one alone has."""
        if not self._is_pass_named:
            self.note_forward()
        self._is_pass_named = False
        with self._harmless():
            if news := self._in_passes - self.own_code:
                for name in (self._among_peers, peers.name_before_a_step(self._model())):
                    peers.tell_code(name, news)

    def before_step(self, stepper: Any, stepped: Collection[int], is_first: bool, has_closure: bool) -> None:
        """`stepped` has the ids of the optimizer's parameters, and `is_first` is about that optimizer.

        With a closure, the pass is yet to come.
        """
        self._has_closure = has_closure
        with self._harmless():
            chain = self.run.chain if self.run else None
            # Nothing of ours may become a part of the user's graph. See journal/measured-starts.md.
            if torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing():  # type: ignore[no-untyped-call]
                raise ExactMergeError("the optimizer's step is replayed from a CUDA graph")
            is_disturbed = chain and not (chain.looks_undisturbed() and self._config == self._config_now())
            if is_first or self._pulls != self._pulls_now() or is_disturbed:
                self._begin(stepped)
                self._config = self._config_now()
            elif self.run and chain:
                chain.before_step()
                if not self.run.has_heard_peers:  # They have judged the first step, or this one had no gradients.
                    self.run.has_heard_peers = self.run.has_stepped
                    self._hear_peers(self.run)
            elif self.run and (watch := self.run.watch):
                if watch.looks_undisturbed():
                    watch.before_step()
                else:
                    self.run.was_set, self.run.watch = _was_set(self.run, self.run.held), Chain(self.run.held)
            if self.run:
                self._stepped_from = self.run.stamp
                self._meet(stepper, self.run)
                if reason := self._ask_for_objection():
                    self._stop(self.run, reason)
                if not has_closure:
                    self._note_pass(stepper, self.run)
                self.run.gradients.before_step(stepper, has_closure)

    def after_step(self, stepper: Any) -> None:
        with self._harmless():
            if self.run and self._has_closure:
                if reason := self._ask_for_objection():
                    self._stop(self.run, reason)
                self._note_pass(stepper, self.run)
            if self.run:
                self.run.gradients.after_step()
            if self.run and (copies := self._copies.pop(stepper, None)):
                if copies.began_elsewhere():
                    self._stop(self.run, masters.STALE)
                if copies.are_in_doubt:
                    self._copies[stepper] = copies
            if self.run and self.run.watch:
                self.run.watch.after_step()
            if not (run := self.run) or not run.chain:
                return
            run.chain.after_step()
            if run.has_stepped:
                return
            run.has_stepped = True
            bypassed = [matrix for matrix, each in run.held.adapted.items() if bypasses.is_left_out(each)]
            if bypassed and run.origin.state == "verified":
                reason = (
                    f"the model takes {run.held.matrices[bypassed[0]]} without calling its layer, as for a fused "
                    "kernel, and so trains without what earlier rounds taught that layer. Switch the kernel off, or "
                    "pull with --targets that leave the layer out"
                )
                run.origin = replace(run.origin, state="unverified", reason=reason)
                run.watch, run.chain = run.chain if self._declared else None, None
                self._tell(run)

    def verdict(self) -> Verdict:
        """On the adapter as it is now. Unlike a proof, this hashes no factors while the chain holds."""
        with self._harmless():
            if run := self.run:
                if run.chain and run.chain.looks_undisturbed():
                    run.chain.watch_base()
                proof = _reached(run, run.held)
                proof = proof or judging.resumed(run.held.trained(), run.stamp, proofs.known(run.stamp, run.work))
                return verdict_of(replace(self._with_its_steps(proof or _disturbed(run.origin), run), extras=()))
        if self._stopped_for:
            return Verdict("wrong", self._stopped_for)
        return Verdict("unverified", self._said or judging.UNSEEN)

    def was_set(self) -> bool:
        """Whether more than steps has changed the adapter since `declare`, as when a checkpoint was loaded."""
        return bool(self.run and _was_set(self.run, self.run.held))

    def prove(self) -> None:
        """Record what is known of the adapter as it is now."""
        with self._harmless():
            if not (run := self.run) or run.held.is_deleted():
                return
            if not (state := _reached(run, run.held)):
                if self._stepped_from != run.stamp:
                    return  # The first step will judge it.
                state = _moved_on(_disturbed(run.origin), run.held)
            last, marks = run.proven or run.origin, run.held.factor_marks()
            parent = last.marks[0] if last.marks and marks[0] not in last.marks else last.parent
            if (proof := replace(self._with_its_steps(state, run), marks=marks, parent=parent)) != run.proven:
                run.proven = proof
                proofs.add(proof, run.stamp, run.work)
                if run.held.is_sharded:
                    peers.tell(proof)

    def warn(self, reason: str) -> None:
        if reason != self._said:
            switch.warn_unverified(reason)
        self._said = reason

    def _begin(self, stepped: Collection[int]) -> None:
        """Look at the whole model, which takes a wait for its devices."""
        last, self.run, self._stopped_for = self.run, None, ""
        found = []
        for candidate in self._candidates():
            if (held := Held(self._model(), candidate.start.layout)).fits():  # type: ignore[arg-type]
                if last and last.stamp != candidate.start.stamp and last.chain and last.chain.is_as_left(held):
                    self.run = last  # It has not taken the new pull, and its proofs go on naming the old one.
                    return
                found.append((self._examine(candidate.start, held, last, stepped), held, candidate))
                if found[-1][0].state == "verified":
                    break
        if not found:
            self._pulls = self._pulls_now()
            if last and last.chain and last.chain.is_as_left(last.held):
                self.run = last  # Its pull's files are gone, and it no longer needs them.
            elif switch.was_asked:
                folders = ", ".join(map(str, switch.workspaces))
                self.warn(
                    f"{folders} has no pull that this model can be compared with. Pull first, name the folder with "
                    "--from, and load the base unquantized or with bitsandbytes"
                )
            return
        origin, held, (start, _, is_claimed) = max(found, key=lambda it: (it[0].state == "verified", it[2].is_named))
        if origin.state == "wrong" and is_claimed and self._stepped_from != start.stamp:
            self._pulls, self._stopped_for = None, origin.reason
            raise WrongStart(
                f"this run does not start from version {start.stamp.version} as it was pulled into {start.work}: "
                f"{origin.reason}. To train without this check, set {switch.SWITCH_VARIABLE}=0"
            )
        if last and (last.stamp, last.origin.state, origin.state) == (start.stamp, "wrong", "unverified"):
            origin = replace(origin, state="wrong", reason=last.origin.reason)  # Or --assume-start would send it.
        is_pulled = not (origin.marks or (last and last.stamp == start.stamp and last.chain and _reached(last, held)))
        self.run = _run_from(start, held, origin, is_pulled, bool(self._declared))
        self.run.watch = Chain(held) if self._declared and not self.run.chain else None
        if last and last.stamp == start.stamp:
            self.run.was_set = _was_set(last, held)
            self.run.has_moved = last.has_moved or last.has_stepped
            self.run.proven = last.proven if last.proven and last.chain and _reached(last, held) else None
        else:
            self._begin_anew(peers.name_of_copies(held, origin))
        self.note_code(origin.own_code, origin.allowed_code)
        if self._among_peers:
            self.note_code(peers.code_of_all(peers.name_before_a_step(self._model())))
        self._pulls = self._pulls_now()
        if not last or (last.stamp, last.origin.state) != (start.stamp, self.run.origin.state):
            self._tell(self.run)

    def _begin_anew(self, among_peers: str = "") -> None:
        self._among_peers, self._peers_objection = among_peers, ""
        self.own_code, self._allowed_code, self._advised = frozenset(), (), frozenset()

    def note_code(self, names: Iterable[str], allowed: Iterable[str] = ()) -> None:
        """Add to the own code that the adapter's steps were taken with, and to the patterns that allow it."""
        self.own_code = self.own_code.union(names)
        self._allowed_code = tuple(dict.fromkeys([*self._allowed_code, *allowed]))

    def _note_pass(self, stepper: Any, run: Run) -> None:
        """Each process tells the others of its code, so that whichever saves the adapter knows of all."""
        run.gradients.note(stepper)
        self.note_code(self._in_passes | self._namer.names(), self.allowed_code)
        self._in_passes = frozenset()
        told = peers.code_of_all(name := self._name_among_peers(run))
        peers.tell_code(name, self.own_code.difference(told))
        self.note_code(told)
        if not self.own_code <= self._advised and (advice := own_code.advice(self.own_code, self._allowed_code)):
            switch.log.warning("exactmerge will not push what this run trains as it stands: %s", advice)
        self._advised = self.own_code

    def _with_its_steps(self, proof: Proof, run: Run) -> Proof:
        """Add what this run has seen in its steps, and what other processes have."""
        self._hear_peers(run)
        if self._peers_objection and proof.state == "verified":
            proof = replace(proof, state="unverified", reason=self._peers_objection)
        names = own_code.shortened(self.own_code.union(proof.own_code), own_code.PROOF_NAME_BYTES)
        allowed = tuple(dict.fromkeys(proof.allowed_code + self.allowed_code))
        return replace(proof, own_code=names, allowed_code=allowed)

    def _hear_peers(self, run: Run) -> None:
        """What they said is kept, since a script may end the process group before it saves."""
        self._peers_objection = self._peers_objection or peers.objection_of_copies(self._among_peers) or ""
        self.note_code(peers.code_of_all(self._name_among_peers(run)))

    def _name_among_peers(self, run: Run) -> str:
        return self._among_peers or peers.name_of_shards(run.held, run.origin)

    def _meet(self, stepper: Any, run: Run) -> None:
        if stepper in run.steppers or run.origin.state == "wrong":
            return
        run.steppers.add(stepper)
        if isinstance(stepper, torch.nn.Module) and masters.has_stale_copies(stepper, run.held):
            self._stop(run, masters.STALE)
        if masters.may_keep_copies(stepper):
            is_at_the_start = not (run.has_stepped or run.has_moved or run.origin.marks)
            self._copies[stepper] = masters.Copies(stepper, run.held, is_at_the_start)

    def _stop(self, run: Run, reason: str) -> None:
        """A program that goes on all the same gets proofs of a wrong start."""
        run.origin = replace(run.origin, state="wrong", reason=reason)
        run.chain = Chain(run.held)
        if run.held.is_sharded:
            peers.tell(run.origin)
        raise WrongStart(f"this run does not start from version {run.stamp.version}: {reason}")

    def _candidates(self) -> Iterator[Candidate]:
        model: Any = self._model()
        if self._declared and self._declared[1] in model.modules():
            return iter([Candidate(self._declared[0], True, True)])
        self._declared = None
        return candidates(model)

    def _examine(self, start: Start, held: Held, last: Run | None, stepped: Collection[int]) -> Proof:
        model = self._model()
        quantizer = getattr(model, "hf_quantizer", None)
        is_converted = model in dequantized or (quantizer is not None and "Bnb" not in type(quantizer).__name__)
        reached = _reached(last, held) if last and last.chain and last.stamp == start.stamp else None
        try:
            origin = Examination(held, start, self._compared, stepped, is_converted and not self._declared).origin(
                reached
            )
        except Exception as error:  # Its checkpoints still get proofs, so that they can be resumed.
            return Proof(stamp=start.stamp.text(), marks=(), state="unverified", reason=_cause(error))
        if origin.state == "wrong" and self._stepped_from == start.stamp and not (reached and reached.state == "wrong"):
            reason = last.origin.reason if last and not last.chain else DISTURBED
            return replace(origin, state="unverified", reason=reason)  # The change may be a part of the training.
        return origin

    def _tell(self, run: Run) -> None:
        peers.tell_copies(self._among_peers, run.origin.reason)
        if run.held.is_sharded:
            peers.tell(run.origin)
        if run.origin.state == "unverified":
            self.warn(run.origin.reason)
        elif run.origin.state == "wrong":
            switch.log.warning("exactmerge will refuse what this run trains: %s", run.origin.reason)
        else:
            level = logging.WARNING if switch.was_asked else logging.INFO
            switch.log.log(level, "exactmerge has verified that this run starts from version %d", run.stamp.version)

    def _config_now(self) -> object:
        return self.run.held.config.to_dict() if self.run and self.run.held.config and not self._declared else None

    def _pulls_now(self) -> object:
        """Changes with a pull, by this process or by another."""
        path = pull_file(self.run.work) if self.run and self.run.work else None
        return switch.pulls, path and path.stat().st_ctime_ns  # tar sets the other time from its archive.

    @contextlib.contextmanager
    def _harmless(self) -> Iterator[None]:
        """Nothing but the proof of a wrong start may stop a run."""
        try:
            with torch.no_grad(), torch._C._DisableAutocast():
                yield
        except WrongStart:
            raise
        except Exception as error:
            self.run = None
            self._pulls = self._pulls_now()
            self.warn(_cause(error))


def _run_from(start: Start, held: Held, origin: Proof, is_pulled: bool, is_declared: bool) -> Run:
    """`is_pulled` says that no step has led to this state."""
    if not origin.training:
        origin = replace(origin, training=new_training(), site=start.site)
    chain = None if origin.state == "unverified" else Chain(held)
    gradients = Gradients(held, None if is_pulled else origin.unreached, is_declared)
    return Run(start.stamp, start.work, held, origin, chain, gradients)


def _was_set(run: Run, held: Held) -> bool:
    chain = run.chain or run.watch
    return run.was_set or (chain is not None and chain.casts_into(held) is None)


def _disturbed(origin: Proof) -> Proof:
    return origin if origin.state == "wrong" else replace(origin, state="unverified", reason=DISTURBED)


def _reached(run: Run, held: Held) -> Proof | None:
    """The proof of the adapter as it is now, but for its marks. None if the run's steps have not led to it."""
    if not run.chain:
        return _moved_on(run.origin, held)
    if (casts := run.chain.casts_into(held)) is None:
        return None
    extras = (
        replace(each, casts=tuple(dict.fromkeys(each.casts + casts.get(each.matrix, ())))) for each in run.origin.extras
    )
    return _moved_on(replace(run.origin, extras=tuple(extras), unreached=run.gradients.mask()), held)


def _moved_on(origin: Proof, held: Held) -> Proof:
    first, extras = {extra.matrix: extra for extra in origin.extras}, []
    for matrix, weight in held.extras.items():
        marks = held.extra_marks(matrix)
        was = first.get(matrix, Extra(matrix, marks, (), False))
        extras.append(Extra(matrix, marks, was.casts, was.moved or not (weight.is_idle or marks[0] in was.marks)))
    return replace(origin, extras=tuple(extras))


def _cause(error: Exception) -> str:
    cause = str(error) if isinstance(error, ExactMergeError) else f"the comparison failed with {error!r}"
    return cause[:REASON_LETTERS]
