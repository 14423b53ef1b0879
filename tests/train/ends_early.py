"""A site whose loop ends in the way that its second argument names. Its first is a folder."""

import code
import os
import signal
import sys

import torch

from exactmerge import Site
from exactmerge.train import Learner
from exactmerge.train import round as rounds


def fork():
    """A child that ends as a program does must not speak for its parent."""
    if not (child := os.fork()):
        signal.alarm(60)
        for threads in (learner.carrier._writer, learner.scorer._sender):  # as if the upload's thread was in `submit`
            threads._lock.acquire(blocking=False)
        sys.exit()
    # Once Python has shut down in a child, libuv may crash as it joins the parent's threads.
    if os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) not in (0, -signal.SIGSEGV):
        os._exit(9)


rounds.gains_by_training_on = lambda *_: True  # That is a matter of timing.
folder, way = sys.argv[1:]
learner = Learner(Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], folder), rank=2)
notes, tokens = open(f"{folder}/notes.txt", "w"), torch.arange(2, 40)[None]  # noqa: SIM115
held = learner.rounds(overlap=True) if way == "holds" else None
for round in held or learner.rounds(overlap=True):
    if way == "crashes":
        raise KeyError("a setting")
    if way == "is killed":
        signal.raise_signal(signal.SIGTERM)
    round.model(input_ids=tokens, labels=tokens).loss.backward()
    torch.optim.AdamW(round.model.parameters(), 1e-3).step()
    assert round.push(5) is None
    if way == "forks":
        fork()
    break
if way == "forks":
    fork()
if way == "mistypes in a notebook":
    sys.ps1 = ">>> "
    code.InteractiveInterpreter().runsource("lerner")
notes.write("still in the buffer")
if way == "has a code of its own":
    sys.exit(7)
