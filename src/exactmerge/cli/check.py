"""`exactmerge check`."""

import argparse
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from exactmerge.cli.common import EXIT_ERROR, Commands, add_command, connection, open_site, show, spare_blas_threads
from exactmerge.cli.site import BASE_HELP
from exactmerge.cli.training.train import add_holding, add_reading, add_settings, own_settings
from exactmerge.cli.training.with_torch import needing_torch
from exactmerge.errors import Refused
from exactmerge.formats.text import printable

if TYPE_CHECKING:
    from exactmerge.client.site.check import Finding


def register(commands: Commands) -> None:
    help = "test a site's link, token and disk, and its records and GPU or its adapter, and say what to mend"
    parser = add_command(commands, "check", help, _check, connects=True)
    add = parser.add_argument
    add("path", nargs="?", type=Path, help="a file of records for `train`, or a folder that PEFT saved")
    add("--from", "--dir", dest="folder", default="work", metavar="FOLDER", help="the site's folder (work)")
    add("--rank", type=int, help="by default that of the last pull, or the admin's")
    add = parser.add_argument_group("with records", "Give the options that `train` will get.").add_argument
    add("--held-out", type=Path, metavar="FILE", help="records on which each version will be scored")
    add("--base", metavar="FOLDER", help=BASE_HELP)
    for add_options in (add_reading, add_holding, add_settings):
        add_options(add)


def _check(args: argparse.Namespace) -> int:
    spare_blas_threads()
    findings = []
    for finding in _findings(args):
        findings.append(finding)
        if not args.json:  # A line at a time, since the last may wait for the whole model.
            print(f"{finding.state:7}  {finding.check:11}  {printable(finding.message)}", flush=True)
    passed = all(finding.state != "failed" for finding in findings)
    show(args, {"ok": passed, "findings": findings}, "")
    return 0 if passed else EXIT_ERROR


def _findings(args: argparse.Namespace) -> Iterator["Finding"]:
    from exactmerge.client.site.check import check

    path = args.path and args.path.expanduser()
    has_records = path and (not path.is_dir() if path.exists() else path.suffix)
    if args.held_out and not has_records:
        raise Refused("--held-out goes with a file of records to train on; name that too")
    can_pull = False
    for finding in check(*connection(args), args.folder, None if has_records else path, args.rank):
        can_pull |= finding.check == "disk" and finding.state != "failed"
        yield finding
    if has_records:
        yield from _of_training(args, can_pull)


def _of_training(args: argparse.Namespace, can_pull: bool) -> Iterator["Finding"]:
    from exactmerge.client.site.check import Finding
    from exactmerge.train.data.records import read_records

    files = []
    for path in filter(None, (args.path, args.held_out)):
        try:
            files.append(read_records(path.expanduser(), args.field, args.ignore, args.lines))
            yield Finding("records", "ok", f"{path} has {len(files[-1]):,}")
        except Refused as refusal:
            files.append([])
            yield Finding("records", "failed", str(refusal))
    try:
        with needing_torch():
            from exactmerge.train.command import preflight
            from exactmerge.train.model.loading import language_loader

            yield (gpu := preflight.gpu(args.device))
            if all(files) and can_pull and gpu.state != "failed":
                load = language_loader(args.device, args.dtype, args.quantize)
                with open_site(args, args.folder) as site:
                    site.base = args.base
                    yield from preflight.trial(site, files, own_settings(args), load, args.gradient_checkpointing)
    except Refused as refusal:
        yield Finding("training", "failed", str(refusal))
