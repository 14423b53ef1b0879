"""One site's rounds on a real node. Each training has a process of its own, forked from one that has loaded torch."""

import contextlib
import importlib
import multiprocessing
import multiprocessing.connection
import os
import secrets
import shutil
import subprocess
import traceback
from pathlib import Path

from exactmerge import Admin, Refused, Site
from exactmerge.deploy.ports import take_ports
from exactmerge.verify.judging import judge_folder
from exactmerge.verify.pulls import pull_in
from tests.verify.training import loop, pulled


class Stopped(Exception):
    pass


def forked(*calls):
    """The last result. The first failure ends the other processes, as under torchrun."""

    def run(call, pipe):
        try:
            pipe.send((None, call()))
        except Exception as error:
            is_stop = type(error).__name__ == "WrongStart"
            pipe.send((Stopped(str(error)) if is_stop else RuntimeError(traceback.format_exc()), None))
        pipe.recv()  # Its peers would fail if it left.

    context, waiting, result = multiprocessing.get_context("fork"), [], None
    with contextlib.ExitStack() as stack:
        for call in calls:
            ours, theirs = context.Pipe()
            (child := context.Process(target=run, args=(call, theirs))).start()
            theirs.close()
            stack.callback(child.join)
            stack.callback(child.kill)
            waiting.append(ours)
        while waiting:
            waiting.remove(ready := multiprocessing.connection.wait(waiting)[0])
            with contextlib.suppress(EOFError):  # It has killed itself.
                error, result = ready.recv()
                if error:
                    raise error
    return result


class Trial:
    def __init__(self, url, admin_token, bases):
        self.url, self.admin_token, self.bases, self.model = url, admin_token, bases, f"m{secrets.token_hex(6)}"

    def admin(self, call, *arguments, **options):
        with Admin(self.url, self.admin_token) as admin:
            return getattr(admin, call)(self.model, *arguments, **options)

    def site(self):
        return Site(self.url, self.token, "work")

    def begin(self, rank=8, first=lambda: loop(pulled(), rate=1e-4), base="llama", alpha=None, **options):
        """Round 1, and the pull for round 2. The original base is left as `stale`."""
        self.admin(
            "create_model", self.bases / base, **{"max_update": 10, "min_sites": 1, "allow_unverified": False} | options
        )
        self.token = self.admin("add_site", "site")
        os.symlink(self.bases / base, "stale")
        self.pull(rank, alpha=alpha)
        if first:
            self.round(first)
            self.pull(rank, alpha=alpha)

    def pull(self, rank, **options):
        forked(lambda: self.site().pull(rank, **options))

    def new_workspace(self, rank):
        shutil.rmtree("work")
        self.pull(rank)

    def next_site(self, rank):
        """This site pushes, and leaves its folders to another, which has a workspace of its own."""
        forked(lambda: self.site().push("trained", 1))
        self.token = self.admin("add_site", "next")
        self.new_workspace(rank)

    def miss_round(self):
        def push():
            site = Site(self.url, self.admin("add_site", "prompt"), "prompt")
            site.pull(4)
            loop(pulled(adapter="prompt/adapter", path="prompt/base"), rate=1e-4, out="in time")
            site.push("in time", 1)

        forked(push)
        self.admin("close_round", wait=True)

    def unpack(self, version, *options):
        """Into `work`, as with curl and tar."""
        url = f"{self.url}/v1/models/{self.model}/versions/{version}/pull.tar?rank=4"
        archive = subprocess.check_output(["curl", "-fsS", "-H", f"Authorization: Bearer {self.token}", url])
        subprocess.run(["tar", "-x", "--one-top-level=work", *options], input=archive, check=True)

    def train(self, script, processes=1, verified=(0, 1)):
        """As under `exactmerge run`, in the processes that are `verified`."""
        port = take_ports(1)[0] if processes > 1 else None
        group = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(port), "GLOO_SOCKET_IFNAME": "lo"}

        def train(rank):
            if processes > 1:
                os.environ.update(group, WORLD_SIZE=str(processes), RANK=str(rank), LOCAL_RANK=str(rank))
            if rank in verified:
                os.environ["EXACTMERGE_WORK"] = "work"
                importlib.import_module("exactmerge.verify.auto")
            script()

        forked(*(lambda rank=rank: train(rank) for rank in range(processes)))

    def round(self, script):
        self.train(script)
        assert (outcome := self.push()) == "merged", outcome
        shutil.rmtree("old", ignore_errors=True)
        shutil.move("trained", "old")

    def push(self):
        """`merged`, or else the verdict. A refusal and a verdict must agree."""
        pull = pull_in(Path("work"))
        verdict = judge_folder(Path("trained"), pull.layout, pull.stamp, pull.work)
        try:
            with self.site() as site:
                site.push("trained", 1)
        except Refused as refusal:
            return f"{verdict.state}: {verdict.reason or refusal}"
        self.admin("close_round", wait=True)
        return "merged" if verdict.state == "verified" else f"taken although {verdict.state}: {verdict.reason}"
