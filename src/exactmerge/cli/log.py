"""`exactmerge log`."""

import argparse
import sys
from collections.abc import Iterator
from typing import TYPE_CHECKING

from exactmerge.cli.common import Commands, add_command, open_admin, show, table
from exactmerge.cli.status import moment
from exactmerge.errors import Refused

if TYPE_CHECKING:
    from exactmerge.formats.api import Action


def register(commands: Commands) -> None:
    parser = add_command(commands, "log", "show who has read or changed what, or verify that log", _log, connects=True)
    parser.add_argument("--after", type=int, default=0, metavar="N", help="only the lines after this one")
    parser.add_argument("--jsonl", action="store_true", help="print each line as one line of JSON")
    parser.add_argument("--follow", action="store_true", help="like --jsonl, and keep printing new lines")
    parser.add_argument("--verify", action="store_true", help="check the hash chain, and print its head")
    parser.add_argument("--head", metavar="HASH", help="verify, and demand the head that an earlier check printed")
    parser.add_argument("--file", metavar="FILE", help="verify what --jsonl has printed; needs no cluster")


def _in_file(path: str) -> Iterator["Action"]:
    from exactmerge.formats.api import Action
    from exactmerge.formats.documents import decode

    with open(path, encoding="utf-8-sig", errors="replace") as file:
        for number, text in enumerate(file, 1):
            if text.strip():
                yield decode(text.encode(), Action, f"line {number} of {path}")


def _verify(args: argparse.Namespace) -> None:
    from exactmerge.formats import chain

    if args.after or args.follow or args.jsonl:
        raise Refused("a check reads the whole log and prints no lines; leave out --after, --follow and --jsonl")
    found = chain.verify(_in_file(args.file), args.head) if args.file else open_admin(args).verify_log(args.head)
    verdict = f"All {found.lines:,} lines hold."
    if late := found.late:
        verdict += (
            f" The hashes do not vouch for the order of {len(late):,} lines, from line {late[0]} to {late[-1]}, which "
            "belong earlier. The log says that a restore brought them back. If none did, the order is forged."
        )
    show(args, found, f"{verdict} Keep this elsewhere for the next check: --head {found.head}")


def _log(args: argparse.Namespace) -> None:
    from exactmerge.formats.documents import encode

    if args.verify or args.head is not None or args.file:
        return _verify(args)
    lines = open_admin(args).log_lines(args.after, args.follow)
    if args.jsonl or args.follow:
        for line in lines:
            sys.stdout.buffer.write(encode(line) + b"\n")
            if args.follow:
                sys.stdout.buffer.flush()
        return None
    found, rows = list(lines), []
    for line in found:
        address = f"{line.address} for {line.forwarded_for}" if line.forwarded_for else line.address
        rows.append((line.number, moment(line.time), line.actor, address or "-", line.action, line.detail))
    return show(args, found, "" if args.json else table(rows))
