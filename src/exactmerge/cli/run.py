"""`run`: a training command, with the verifier switched on in every Python that it starts."""

import argparse
import contextlib
import os
import signal
import threading
from pathlib import Path

from exactmerge.cli.common import Commands, open_site
from exactmerge.errors import Refused, quote
from exactmerge.verify import switch

HELP = "run a training command, and verify that it starts from the pull"
USAGE = "%(prog)s [--from FOLDER] [--own-code PATTERN] -- COMMAND ..."


def register(commands: Commands) -> None:
    run = commands.add_parser("run", help=HELP, description=HELP, usage=USAGE)
    run.set_defaults(run=_run, json=False, usage_error=run.error)
    run.set_defaults(url=None, token=None, ca=None, patience=30.0)  # for fetching ahead, with the saved login
    run.add_argument("--from", dest="folder", default="work", metavar="FOLDER", help="the site's folder (default work)")
    add_own_code(run)
    run.add_argument("words", nargs=argparse.REMAINDER, metavar="COMMAND", help="such as python train.py")


def add_own_code(parser: argparse.ArgumentParser) -> None:
    help = "allow hooks and patches of your own, by the names that the verifier prints; * stands for any letters"
    parser.add_argument("--own-code", action="append", default=[], metavar="PATTERN", help=help)


def _run(args: argparse.Namespace) -> None:
    """The command takes this process's place, and so has its signals, streams and exit code."""
    if not (words := args.words[1:] if args.words[:1] == ["--"] else args.words) or not words[0]:
        args.usage_error("give the command, as in `exactmerge run -- python train.py`")
    paths = [str(Path(switch.__file__).with_name("boot")), *filter(None, [os.environ.get("PYTHONPATH")])]
    added = {"PYTHONPATH": os.pathsep.join(paths), switch.WORK_VARIABLE: str(Path(args.folder).expanduser().absolute())}
    if args.own_code:
        from exactmerge.formats.own_code import patterns_of

        added[switch.OWN_CODE_VARIABLE] = ",".join(patterns_of(args.own_code))
    _fetch_beside(args)
    ignored = {number: signal.signal(number, signal.SIG_DFL) for number in (signal.SIGPIPE, signal.SIGXFSZ)}
    try:
        os.execvpe(words[0], words, os.environ | added)
    except OSError as error:
        raise Refused(f"cannot run {quote(words[0])}: {error.strerror}") from error
    finally:
        for number, handler in ignored.items():  # Python ignores these, which the command would inherit.
            signal.signal(number, handler)


def _fetch_beside(args: argparse.Namespace) -> None:
    """A silent process fetches ahead until that is done or the command ends. It is no child of the command."""
    command = os.getpid()
    if child := os.fork():
        with contextlib.suppress(ChildProcessError):  # SIGCHLD may be ignored.
            os.waitpid(child, 0)
        return
    try:
        if not os.fork():
            nowhere = os.open(os.devnull, os.O_RDWR)
            for stream in range(3):
                os.dup2(nowhere, stream)
            os.closerange(3, os.sysconf("SC_OPEN_MAX"))  # Whoever reads one of the command's pipes must see it end.
            threading.Thread(target=_end_with, args=[command], daemon=True).start()
            open_site(args, args.folder).fetch_ahead()
    finally:
        os._exit(0)  # After any error, the push and the pull fetch what is missing.


def _end_with(process: int) -> None:
    import psutil

    try:
        psutil.Process(process).wait()
    finally:
        os._exit(0)
