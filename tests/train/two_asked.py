"""The `exactmerge` command under torchrun. The held-out file loses half its lines as the first request is answered."""

import sys
from pathlib import Path

from exactmerge.cli.main import run
from exactmerge.train.evaluator import Evaluator


def answer_requests(evaluator, real=Evaluator.answer_requests):
    Path("half.txt").replace("held.txt")
    real(evaluator)


Evaluator.answer_requests = answer_requests
sys.exit(run(sys.argv[1:]))
