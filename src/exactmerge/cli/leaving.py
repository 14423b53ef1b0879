"""`exactmerge site history` and `site erase`."""

import argparse

from exactmerge.cli.admin import add_model_command
from exactmerge.cli.backup import add_key_option
from exactmerge.cli.common import Commands, add_group, open_admin, show, table
from exactmerge.cli.status import moment


def register(commands: Commands) -> None:
    group = add_group(commands, "site", "")
    history = add_model_command(group, "history", "list each version that a site has counted in", _history)
    erase = add_model_command(group, "erase", "remove a site's uploads, name, metrics and scores for good", _erase)
    for parser in (history, erase):
        parser.add_argument("site", help="the site's name")
    erase.add_argument(
        "--backup", action="append", default=[], metavar="PLACE", help="say which of its snapshots have the site"
    )
    add_key_option(erase)


def _history(args: argparse.Namespace) -> None:
    found = open_admin(args).site_history(args.model, args.site)
    rows = [(each.version, moment(each.published_at), "undone by a rollback" * each.undone) for each in found.versions]
    lines = [table([("version", "published", ""), *rows]) if rows else "It has counted in no version on record."]
    if found.set_aside:
        lines.append(f"Its upload was set aside in round {', '.join(map(str, found.set_aside))}.")
    if found.incomplete_until:
        lines.append(
            f"Up to version {found.incomplete_until} the record has gaps: it is from before 0.7.0, or a file is lost."
        )
    show(args, found, "\n".join(lines))


def _erase(args: argparse.Namespace) -> None:
    done = open_admin(args).erase_site(args.model, args.site, args.backup, key_file=args.key_file)
    lines = [f"Erased {done.site} from {done.model}. The nodes delete its files within seconds."]
    if done.set_aside:
        lines.append(f"Its upload to round {done.set_aside} is set aside.")
    show(args, done, "\n".join([*lines, "What stays:", *(f"- {sentence}" for sentence in done.stays)]))
