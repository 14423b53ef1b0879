"""A classifier's records as tokens. See journal/classifier-commands.md."""

import logging
from collections.abc import Mapping, Sequence
from typing import Any

from exactmerge.errors import Refused, quote
from exactmerge.train.data.records import Labelled, Record
from exactmerge.train.data.tokens import Piece

log = logging.getLogger(__name__)

AT_ONCE = 1024  # texts that are tokenized in one call


def is_classifier(config: Any) -> bool:
    return any(name.endswith("ForSequenceClassification") for name in config.architectures or ())


def labelled(records: Sequence[Record]) -> list[Labelled]:
    for number, record in enumerate(records, 1):
        if not (isinstance(record, Labelled) and record.label):
            where = getattr(record, "where", f"record {number}")
            raise Refused(f'{where}: a classifier needs records such as {{"text": ..., "label": ...}}, with a label')
    return [record for record in records if isinstance(record, Labelled)]


def labelled_pieces(records: Sequence[Record], tokenizer: Any, config: Any, length: int, most: int) -> list[Piece]:
    """A label is of the whole text, so each record is one piece, and only what the model cannot take is cut off."""
    texts, most = labelled(records), min(most, tokenizer.model_max_length)
    classes = _classes(texts, config.id2label)
    pieces, cut = list[Piece](), 0
    for first in range(0, len(texts), AT_ONCE):
        some = [text.encode(errors="replace").decode() for text in texts[first : first + AT_ONCE]]
        encoded = tokenizer(some, verbose=False, return_attention_mask=False).input_ids
        for number, (text, tokens) in enumerate(zip(some, encoded, strict=True), first):
            if not tokens:
                raise Refused(f"{texts[number].where}: the tokenizer makes no token of its text")
            if len(tokens) > most:
                tokens, cut = tokenizer(text, truncation=True, max_length=most).input_ids, cut + 1
            pieces.append(Piece(tokens, [], number, len(tokens) > length, classes[number]))
    if cut:
        log.warning("%d of %d texts are cut to the %d tokens that the model takes", cut, len(texts), most)
    return pieces


def classes_of(records: Sequence[Labelled], names: Mapping[int, str]) -> list[int]:
    """A label is a class's name, in any case. A number stands for a class only if the classes have no names.

    An unknown label gets -1.
    """
    known = {name.casefold(): number for number, name in names.items()}
    known |= {str(number): number for number, name in names.items() if name == f"LABEL_{number}"}
    known |= {name: number for number, name in names.items()}
    return [known.get(record.label, known.get(record.label.casefold(), -1)) for record in records]


def _classes(records: Sequence[Labelled], names: Mapping[int, str]) -> list[int]:
    if -1 in (found := classes_of(records, names)):
        record = records[found.index(-1)]
        raise Refused(
            f"{record.where}: the label {quote(record.label, 40)} is none of the model's, which are "
            f"{quote(list(names.values()))}. Records with an unknown label: {found.count(-1):,}"
        )
    return found
