"""`exactmerge withdraw`."""

import argparse

from exactmerge.cli.common import Commands, add_command, open_site, show
from exactmerge.cli.site import WORKSPACE_HELP


def register(commands: Commands) -> None:
    help = "say that records were withdrawn, so that no earlier work counts"
    parser = add_command(commands, "withdraw", help, _withdraw, connects=True)
    parser.add_argument("--from", dest="folder", default="work", metavar="FOLDER", help=WORKSPACE_HELP)


def _withdraw(args: argparse.Namespace) -> None:
    site = open_site(args, args.folder)
    done = site.withdraw()
    lines = [f"Withdrawn. This site trains again from version {done.version + 1} of {done.model}."]
    if done.receipt:
        fate = "is set aside" if done.set_aside else "stays, since that version is published or a site has fetched it"
        lines.append(f"Its upload to round {done.receipt.round} {fate}.")
    if (latest := site.latest()).stalled:
        lines.append(f"Round {latest.version + 1} waits for {latest.waiting_for}.")
    show(args, done, "\n".join(lines))
