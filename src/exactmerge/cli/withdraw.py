"""`exactmerge withdraw`."""

import argparse

from exactmerge.cli.common import Commands, add_command, open_site, show
from exactmerge.cli.site import WORKSPACE_HELP

STAYS = "stays, since that version is published, or a site has fetched it and the admin must decide"


def register(commands: Commands) -> None:
    help = "say that records were withdrawn, so that no earlier work counts"
    parser = add_command(commands, "withdraw", help, _withdraw, connects=True)
    parser.add_argument("--from", dest="folder", default="work", metavar="FOLDER", help=WORKSPACE_HELP)


def _withdraw(args: argparse.Namespace) -> None:
    site = open_site(args, args.folder)
    done = site.withdraw()
    lines = [f"Withdrawn. Only work on a later pull of {done.model} counts, so pull again before you train."]
    if done.receipt:
        fate = "is set aside" if done.set_aside else STAYS
        lines.append(f"Its upload to round {done.receipt.round} {fate}.")
    show(args, done, "\n".join(lines))
