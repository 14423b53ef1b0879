"""`exactmerge records`: make a file of records from a clinic's table."""

import argparse
import json
import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from exactmerge.cli.common import Commands, add_command, names, show, table
from exactmerge.cli.training.train import above
from exactmerge.cli.training.with_torch import needing_extra, needing_torch
from exactmerge.errors import Refused
from exactmerge.formats.text import printable

if TYPE_CHECKING:
    from exactmerge.train.data.mapping import Form

# The options that make each kind of record.
KINDS = ({"prompt", "answer"}, {"text"}, {"text", "label"}, {"role", "content", "chat"}, {"role", "content", "turns"})
LABELS_SHOWN = 30


def register(commands: Commands) -> None:
    parser = add_command(commands, "records", "make records to train on from CSV, Excel or nested JSON", run)
    add = parser.add_argument
    add("file", type=Path, help="only the columns that you name leave it")
    add("--out", type=Path, metavar="FILE", help="the JSON Lines file to write")
    add("--show", type=above(0, int), nargs="?", const=3, metavar="N", help="print the first records (default: 3)")
    add("--base", metavar="MODEL", help="show them as this model will see them: a folder, or a name on the Hub")
    add("--skip-bad", action="store_true", help="list the bad rows and write the rest, where otherwise none is written")
    add("--sheet", help="of a workbook, if several hold tables or it is hidden")
    add("--header-line", type=above(0, int), metavar="N", help="the header's line or row, if the file leaves it open")
    add("--delimiter", type=_delimiter, help="between the cells, if the file leaves it open; \\t is a tab")
    add("--encoding", help="such as cp1252, if the file is neither UTF-8 nor UTF-16")
    about = "Each takes a column's name, or text with names in braces, such as 'Age {Age}: {code.text}'."
    add = parser.add_argument_group("a record", about).add_argument
    add("--prompt", help="what the model is asked")
    add("--answer", help="what it should say")
    add("--text", help="plain text, or with --label a classifier's input")
    add("--label", help="the text's class")
    add("--system", help="a system message before each prompt or chat, which need name no column")
    add = parser.add_argument_group("a chat", "Give --role and --content, with --chat or --turns.").add_argument
    add("--role", metavar="COLUMN", help="who speaks in a turn")
    add("--content", help="what they say")
    add("--chat", metavar="COLUMN", help="rows that are alike here are one conversation, in the file's order")
    add("--turns", metavar="FIELD", help="the JSON field that lists a conversation's turns")
    add("--roles", type=names, action="extend", default=[], help="such as patient=user,nurse=assistant")
    add = parser.add_argument_group("held-out records").add_argument
    add("--held-out", type=Path, metavar="FILE", help="write some patients' records here instead")
    add("--by", metavar="COLUMN", help="the patient's id, which is not written")
    add("--share", type=above(0, float), default=0.1, help="of the patients (default: 0.1)")


def run(args: argparse.Namespace) -> None:
    with needing_extra("records"):
        from exactmerge.train.data.mapping import is_held_out
        from exactmerge.train.data.rows import Choices, read_table

    form, source = _form(args), args.file.expanduser()
    _check_files(args)
    rows, reading = read_table(source, form.names, Choices(args.encoding, args.sheet, args.delimiter, args.header_line))
    if reading:
        print(f"Read {reading}.", file=sys.stderr)
    made, faults = form.records(rows)
    sys.stderr.writelines(f"{source.name}, {where}: {cause}\n" for where, cause in faults)
    if not made:
        raise Refused(f"no row of {source.name} makes a record")
    shown = list(_previews([each.record for each in made[: args.show or 3]], args.base)) if _shows(args) else []
    if not args.json:
        sys.stdout.writelines(f"--- record {number}\n{text}\n" for number, text in enumerate(shown, 1))
    if faults and not args.skip_bad:
        raise Refused(f"nothing is written, since {len(faults):,} of the rows are bad; mend them, or add --skip-bad")
    training, held = list[dict[str, Any]](), list[dict[str, Any]]()
    for record, patient in made:
        (held if args.held_out and is_held_out(patient, args.share) else training).append(record)
    if args.held_out and not (training and held):
        count = f"{'all' if held else 'none'} of the {len({each.patient for each in made}):,} patients"
        raise Refused(f"a share of {args.share:g} holds out {count}; change --share, or check --by")
    lines = [f"{len(made):,} records; give --out to write them."] if args.out is None else []
    for path, records in ((args.held_out, held), (args.out, training)):
        if path:
            _write(path.expanduser(), records, source)
            lines.insert(0, f"Wrote {len(records):,} records to {path}.")
    lines += [f"Left out {len(faults):,} bad rows."] if faults else []
    labels = Counter(each.record["label"] for each in made if args.label)
    if labels:
        lines += [f"There are {len(labels):,} labels:", table(labels.most_common(LABELS_SHOWN), "  ")]
    bad = [fault._asdict() for fault in faults]
    result = {"records": len(training), "held_out": len(held), "labels": dict(labels), "bad": bad, "shown": shown}
    show(args, result, "\n".join(lines))


def _delimiter(text: str) -> str:
    if len(letter := text.replace("\\t", "\t")) != 1 or letter in '" \r\n':
        raise argparse.ArgumentTypeError("give one character, such as ';', or \\t for a tab")
    return letter


def _shows(args: argparse.Namespace) -> bool:
    return bool(args.show or args.base or not args.out)


def _form(args: argparse.Namespace) -> "Form":
    from exactmerge.train.data.mapping import Form, Template, role_map

    given = {name for kind in KINDS for name in kind if getattr(args, name) is not None}
    if given not in KINDS:
        raise Refused(
            "say what a record is: give --prompt and --answer; or --text, with --label for a classifier; or --role "
            "and --content, with --chat or --turns"
        )
    if (args.system and "text" in given) or (args.roles and "role" not in given):
        raise Refused("--system is for prompts and chats, and --roles for chats")
    texts = {"prompt": args.prompt, "completion": args.answer, "text": args.text, "label": args.label}
    texts |= {"role": args.role, "content": args.content}
    return Form(
        fields={field: Template(text) for field, text in texts.items() if text is not None},
        system=Template(args.system, may_be_fixed=True) if args.system else None,
        by=None if args.by is None else Template(args.by),
        chat=None if args.chat is None else Template(args.chat),
        turns=args.turns and args.turns.strip("{}"),
        roles=role_map(args.roles),
    )


def _check_files(args: argparse.Namespace) -> None:
    if (args.held_out is None) != (args.by is None) or (args.held_out and not args.out):
        raise Refused("to hold records out, give --out FILE, --held-out FILE, and --by with the patient's column")
    outputs = [path.expanduser() for path in (args.out, args.held_out) if path]
    if len({path.resolve() for path in (args.file.expanduser(), *outputs)}) <= len(outputs):
        raise Refused("the table, --out and --held-out must be different files")
    for path in outputs:
        if path.suffix.lower() not in (".jsonl", ".ndjson") or not path.parent.is_dir():
            raise Refused(f"{path} must be named .jsonl, in a folder that exists")


def _write(path: Path, records: Sequence[dict[str, Any]], source: Path) -> None:
    """A running `train` sees the old file or the new one. Its permissions are no wider than the table's."""
    from exactmerge.client.files import disk_errors, write_whole

    encode = json.JSONEncoder(ensure_ascii=False).encode
    lines = (f"{encode(record)}\n".encode(errors="backslashreplace") for record in records)
    with disk_errors(path.parent, "the records"):
        write_whole(path.resolve(), lines, mode=source.stat().st_mode & 0o666 | 0o600)


def _previews(values: Sequence[dict[str, Any]], base: str | None) -> Iterator[str]:
    texts = _as_the_model_sees(values, base) if base else map(_as_fields, values)
    return ("\n".join(map(printable, text.split("\n"))) for text in texts)


def _as_fields(value: dict[str, Any]) -> str:
    parts = [(name, text) for name, text in value.items() if name != "messages"]
    parts += [(turn["role"], turn["content"]) for turn in value.get("messages", ())]
    return "\n".join(f"{name}: {text}" for name, text in parts)


def _as_the_model_sees(values: Sequence[dict[str, Any]], base: str) -> Iterator[str]:
    """The tokens that `train` makes, as text."""
    with needing_torch():
        from exactmerge.client.admin.creating import base_folder
        from exactmerge.train.data.records import record_of
        from exactmerge.train.data.tokens import tokenize
        from exactmerge.train.model.loading import load_tokenizer

    tokenizer = load_tokenizer(base_folder(base))
    for number, value in enumerate(values, 1):
        if "label" in value:
            yield f"{tokenizer.decode(tokenizer(value['text']).input_ids)}\nlabel: {value['label']}"
        else:
            (piece,) = tokenize([record_of(value, None, (), f"record {number}")], tokenizer, sys.maxsize)
            yield tokenizer.decode(piece.tokens)
