"""`exactmerge site import`."""

import argparse
from pathlib import Path

from exactmerge.cli.common import Commands, add_command, add_group, open_admin, show


def register(commands: Commands) -> None:
    sites = add_group(commands, "site", "enrol sites and manage their tokens")
    parser = add_command(sites, "import", "enrol the sites of a CSV file", _import, connects=True)
    parser.add_argument("model", help="the model's name")
    parser.add_argument("file", type=Path, help="with a column `site` or `name`, and optionally `max_examples`")
    parser.add_argument("--out", required=True, metavar="FILE", help="the CSV file to add the new tokens to")
    parser.add_argument("--column", metavar="HEADING", help="the column of names, if it has another heading")
    parser.add_argument(
        "--cap-column", metavar="HEADING", help="the column of caps, if it has another heading, or `none`"
    )
    parser.add_argument("--encoding", help="such as cp1252, if the file is neither UTF-8 nor UTF-16")


def _import(args: argparse.Namespace) -> None:
    from exactmerge.client.roster import DEAD, enrol, read_roster
    from exactmerge.rounds.review.obstacles import listed

    sites = read_roster(args.file, args.column, args.encoding, args.cap_column)
    done = enrol(open_admin(args), args.model, sites, args.out)
    text = f"Enrolled {done.enrolled:,} sites."
    if done.enrolled:
        text += f" {done.capped:,} of them have a cap. Their tokens are in {done.tokens}."
    if done.already:
        text += f" {done.already:,} were enrolled already, and keep their tokens and caps."
    if done.dead:
        text += (
            f" The file's tokens of {listed(done.dead, 100)} are not in force, and were moved to {done.tokens}{DEAD};"
            " `site rotate` gives a site a new one."
        )
    show(args, done, text)
