"""How good a model is on a site's records. A metric is a plain function of the model, its tokenizer and the records."""

import contextlib
import functools
import importlib.util
import inspect
import logging
import math
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import torch

from exactmerge.client.site.notes import checked_metrics
from exactmerge.errors import Refused, quote
from exactmerge.train.command import steps
from exactmerge.train.data.frames import Frame, answer_in, frame_of
from exactmerge.train.data.labels import is_classifier
from exactmerge.train.data.records import Labelled, Record
from exactmerge.train.data.tokens import question_of
from exactmerge.train.group import Group

log = logging.getLogger(__name__)

Value = float | Mapping[str, float]  # One function may give several figures, by name.
Metric = Callable[[Any, Any, Sequence[Record]], Value]

SPARE_TOKENS = 16  # beyond twice the wanted answer's, after which the model's answer is cut off


class Prediction(NamedTuple):
    said: str
    wanted: str


class _Question(NamedTuple):
    tokens: list[int]
    answer: str
    where: str
    frame: Frame
    limit: int  # of the tokens that the model may write


def loss(
    model: Any,
    tokenizer: Any,
    records: Sequence[Record],
    *,
    length: int = 512,
    batch_size: int = 8,
    completions_only: bool = False,
    group: Group | None = None,
) -> float:
    """The mean loss of a token, or of a classifier's record."""
    pieces = steps.pieces_for(model, records, tokenizer, length, completions_only)
    with evaluating(model):
        return steps.evaluate(model, pieces, batch_size, group)


def exact_match(model: Any, tokenizer: Any, records: Sequence[Record], *, batch_size: int = 8) -> float:
    """The share of the records whose last answer the model gives word for word."""
    found = predictions(model, tokenizer, records, batch_size=batch_size)
    return sum(said == wanted for said, wanted in found) / len(found)


def classification(model: Any, tokenizer: Any, records: Sequence[Record], *, batch_size: int = 8) -> dict[str, float]:
    """A classifier's accuracy, and its macro F1 over the classes that the records have or the model names."""
    if not is_classifier(model.config):
        raise Refused("accuracy and f1 are for a classifier; for a language model's answers, give exact_match")
    pieces = sorted(steps.pieces_for(model, records, tokenizer, 512), key=lambda piece: len(piece.tokens))
    with evaluating(model):
        batches = steps.in_passes(pieces, batch_size)
        said = [each for batch in batches for each in steps.class_logits(model, batch).argmax(-1).tolist()]
    wanted = [piece.label for piece in pieces]
    right, both = Counter(a for a, b in zip(said, wanted, strict=True) if a == b), Counter([*said, *wanted])
    f1 = sum(2 * right[label] / count for label, count in both.items()) / len(both)
    return {"accuracy": right.total() / len(said), "f1": f1}


def predictions(model: Any, tokenizer: Any, records: Sequence[Record], *, batch_size: int = 8) -> list[Prediction]:
    """The model's greedy answer to each record, beside the record's own last answer. Both are stripped of spaces."""
    questions = [_question(record, tokenizer) for record in records]
    said = dict[int, str]()
    with evaluating(model):
        for batch in _batches(model, questions, batch_size):
            said.update(zip(batch, _answers(model, tokenizer, [questions[at] for at in batch]), strict=True))
    return [
        Prediction(*(answer_in(text, each.frame, tokenizer) for text in (said[at], each.frame.lead + each.answer)))
        for at, each in enumerate(questions)
    ]


def _question(record: Record, tokenizer: Any) -> _Question:
    tokens, answer, where = question_of(record, tokenizer)
    frame = frame_of(record, tokenizer)
    if any(frame.ending):
        tokens, _, _ = question_of(record, tokenizer, frame.ending)
    limit = 2 * len(tokenizer.tokenize(frame.lead + answer)) + SPARE_TOKENS
    return _Question(tokens, answer, where, frame, limit)


def _batches(model: Any, questions: Sequence[_Question], size: int) -> Iterator[list[int]]:
    """A question is never padded so far that its answer would have less room than alone."""
    batch, may_pad = list[int](), _passes_over_padding(model)
    for at in sorted(range(len(questions)), key=lambda at: len(questions[at].tokens)):
        needed = len(questions[at].tokens) + max((questions[other].limit for other in batch), default=0)
        fits = may_pad or all(len(questions[other].tokens) == len(questions[at].tokens) for other in batch)
        if batch and (len(batch) == size or not fits or steps.longest(model, needed) < needed):
            yield batch
            batch = []
        batch.append(at)
    if batch:
        yield batch


def _passes_over_padding(model: Any) -> bool:
    """A recurrent state may take the padding in, and a class that numbers its own positions may count it."""
    body = model.get_base_model() if hasattr(model, "get_base_model") else model
    return "position_ids" in inspect.signature(body.forward).parameters and not getattr(body, "_is_stateful", False)


def _answers(model: Any, tokenizer: Any, questions: Sequence[_Question]) -> Iterator[str]:
    """With the template's own words and tokens, up to the end of the turn."""
    width, own_stops = max(len(each.tokens) for each in questions), model.generation_config.eos_token_id
    ends = {tokenizer.eos_token_id, *(own_stops if isinstance(own_stops, list) else [own_stops])}
    stops = sorted(token for token in ends.union(each.frame.stop for each in questions) if token is not None)
    limits = [each.limit for each in questions]

    def padded(rows: Iterable[list[int]]) -> torch.Tensor:  # by hand, since a Learner's tokenizer must not change
        return torch.tensor([[0] * (width - len(row)) + row for row in rows], device=model.device)

    rows = model.generate(
        input_ids=padded(each.tokens for each in questions),
        attention_mask=padded([1] * len(each.tokens) for each in questions),
        max_new_tokens=_room(model, questions, width, max(limits)),
        do_sample=False,
        num_beams=1,
        repetition_penalty=1.0,
        eos_token_id=stops or None,
        pad_token_id=stops[0] if stops else 0,
        use_cache=True,
    )
    for row, limit in zip(rows[:, width:].tolist(), limits, strict=True):
        end = next((at for at, token in enumerate(row) if token in stops), limit)
        yield tokenizer.decode(row[: min(end, limit)], skip_special_tokens=False, clean_up_tokenization_spaces=False)


def _room(model: Any, questions: Sequence[_Question], width: int, wanted: int) -> int:
    if (room := steps.longest(model, width + wanted) - width) < 1:
        raise Refused(f"{questions[-1].where}: its {width} tokens leave the model no room to answer")
    return room


def named(
    specs: Iterable[str],
    *,
    length: int = 512,
    batch_size: int = 8,
    completions_only: bool = False,
    group: Group | None = None,
) -> dict[str, Metric]:
    """Each is `loss`, `exact_match`, `accuracy`, `f1` or `FILE.py:FUNCTION`, which goes by the function's name."""
    own: dict[str, Metric] = {
        "loss": functools.partial(
            loss, length=length, batch_size=batch_size, completions_only=completions_only, group=group
        ),
        "exact_match": functools.partial(exact_match, batch_size=batch_size),
        "accuracy": functools.partial(classification, batch_size=batch_size),
    }
    chosen: dict[str, Metric] = {}
    for spec in dict.fromkeys("accuracy" if each == "f1" else each for each in specs):  # One pass gives both.
        file, _, name = spec.rpartition(":")
        name = name if file else name.replace("-", "_")
        if not file and name not in own:
            raise Refused(f"there is no metric {quote(spec)}; give loss, exact_match, accuracy, f1 or FILE.py:FUNCTION")
        if name in chosen:
            raise Refused(f"two metrics have the name {quote(name)}; rename one of the functions")
        chosen[name] = _from_file(Path(file).expanduser().absolute(), name) if file else own[name]
    return chosen


def with_policy(chosen: Mapping[str, Metric], name: str, **options: Any) -> dict[str, Metric]:
    """Adds the metric by which the admin ranks versions, if it is one of ours. A classifier has its two anyway."""
    if name in chosen or name not in ("loss", "exact_match"):
        return dict(chosen)
    metric = named([name], **options)[name]

    def if_it_fits(model: Any, tokenizer: Any, records: Sequence[Record]) -> Value:
        try:
            return metric(model, tokenizer, records)
        except Refused as refusal:  # The admin's choice must not stop the site.
            log.warning("the admin ranks versions by %s, which this site cannot measure: %s", name, refusal)
            return {}

    return {**chosen, name: if_it_fits}


@functools.cache
def _module(path: Path) -> Any:
    """It can import its neighbours, as a script can."""
    spec = importlib.util.spec_from_file_location(f"exactmerge_metric_{path.stem}", path)
    if not (spec and spec.loader and path.is_file()):
        raise Refused(f"there is no Python file {quote(str(path))} to take a metric from")
    module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    sys.path.append(str(path.parent))
    try:
        spec.loader.exec_module(module)
    except Exception as error:
        raise Refused(f"{path.name} cannot be imported: {error!r}") from error
    return module


def _from_file(path: Path, name: str) -> Metric:
    function: Metric | None = getattr(_module(path), name, None)
    if not callable(function):
        raise Refused(f"{path.name} has no function {quote(name)}")
    try:
        inspect.signature(function).bind("model", "tokenizer", "records")
    except TypeError:
        raise Refused(f"a metric takes three arguments: write `def {name}(model, tokenizer, records)`") from None
    return function


def score(model: Any, tokenizer: Any, records: Sequence[Record], chosen: Mapping[str, Metric]) -> dict[str, float]:
    found = measure(model, tokenizer, records, chosen)
    if odd := [name for name, value in found.items() if not math.isfinite(value)]:
        raise Refused(f"the metric {quote(odd[0])} is {found[odd[0]]}, and a score must be finite", "not_finite")
    return checked_metrics(found)


def measure(model: Any, tokenizer: Any, records: Sequence[Record], chosen: Mapping[str, Metric]) -> dict[str, float]:
    found: dict[str, float] = {}
    for name, metric in chosen.items():
        with evaluating(model):
            figures = figures_of(metric(model, tokenizer, records), name)
        if twice := figures.keys() & found.keys():
            raise Refused(f"two metrics give a figure named {quote(min(twice))}")
        found |= figures
    if "accuracy" not in chosen and any(isinstance(it, Labelled) for it in records) and is_classifier(model.config):
        figures = classification(model, tokenizer, records)
        found |= {name: value for name, value in figures.items() if name not in found}  # The user's own come first.
    return found


def figures_of(value: Any, name: str) -> dict[str, float]:
    """What a metric has returned. A single number goes by the metric's name."""
    try:
        return {key: float(each) for key, each in (value.items() if isinstance(value, Mapping) else [(name, value)])}
    except (TypeError, ValueError):
        raise Refused(
            f"the function for {name} must return a number or a dict of numbers, not this {type(value).__name__}"
        ) from None


@contextlib.contextmanager
def evaluating(model: Any) -> Iterator[None]:
    """Without dropout or gradients. Each module's mode is put back afterwards."""
    modes = [(module, module.training) for module in model.modules()]
    try:
        with torch.no_grad():
            model.eval()
            yield
    finally:
        for module, training in modes:
            module.training = training
