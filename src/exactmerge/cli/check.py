"""`exactmerge check`."""

import argparse

from exactmerge.cli.common import EXIT_ERROR, Commands, add_command, connection, show, spare_blas_threads, table


def register(commands: Commands) -> None:
    help = "test a site's link, certificate, token, disk and adapter, and say what to mend"
    parser = add_command(commands, "check", help, _check, connects=True)
    parser.add_argument("adapter", nargs="?", help="a folder that PEFT saved")
    parser.add_argument("--from", dest="folder", default="work", metavar="FOLDER", help="the site's folder (work)")
    parser.add_argument("--rank", type=int, help="for the time that a round leaves (default: that of the last pull)")


def _check(args: argparse.Namespace) -> int:
    spare_blas_threads()
    from exactmerge.client.site.check import check

    findings = list(check(*connection(args), args.folder, args.adapter, args.rank))
    passed = all(finding.state != "failed" for finding in findings)
    rows = [(finding.state, finding.check, finding.message) for finding in findings]
    show(args, {"ok": passed, "findings": findings}, table(rows))
    return 0 if passed else EXIT_ERROR
