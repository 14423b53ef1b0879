"""The steps that faults on a ledger are made of. Each fault is a method, which runs under load and ends healed."""

import json
import os
import random
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from exactmerge import ExactMergeError
from tests.drivers.folded import STEPS
from tests.independent.evidence import RECOVERY_S
from tests.independent.hosts import EXACTMERGE
from tests.independent.storm import at_phase

REPAIR_S = 150


class Stuck(Exception):
    pass


class Trial:
    faults = ()

    def __init__(self, load, cluster):
        self.load, self.cluster, self.rng = load, cluster, random.Random(load.seed)
        self.counts, self.fault = Counter(), "the start"

    def plan(self, names):
        return names or self.rng.sample(self.faults, len(self.faults))

    def run(self, names):
        self.load.start()
        try:
            for name in self.plan(names):
                self.settle()
                self.fault = name
                getattr(self, name)()
                self.rounds("healed")
                self.load.note("fault", name=name, outage=False, tolerated=False)
            self.load.watch_repair(REPAIR_S)
            self.settle()
        except Stuck as stuck:
            self.say(f"STUCK: {stuck}")
            self.load.stuck(f"{self.fault}: {stuck}")
        print(f"faults: {dict(self.counts)}", flush=True)
        return self.load.finish()

    def say(self, text):
        print(f"{time.strftime('%X')} {self.load.now():6.1f} s  {self.fault}: {text}", flush=True)

    def expect(self, condition, failure, seconds=RECOVERY_S, interval_s=0.2):
        deadline = self.load.now() + seconds
        while not condition():
            if self.load.now() > deadline:
                raise Stuck(failure)
            time.sleep(interval_s)

    def at(self, action, phase=None):
        """The moment that a client has had its answer."""
        phase = phase or self.rng.choice(self.load.phases)
        if not at_phase(self.load, phase, action):
            raise Stuck("the fault was never made")
        self.say(f"struck at '{phase}'")

    def node_at(self, step):
        """The settings file of the first node to reach that step, where it has stopped. See strict/sitecustomize.py."""
        (traps := Path(os.environ["CHECK_TRAPS"])).mkdir(exist_ok=True)
        (traps / step).touch()
        self.expect(lambda: not (traps / step).exists(), f"no node reached {step}", interval_s=0.005)
        (sprung,) = traps.iterdir()
        sprung.unlink()
        return Path(sprung.name.replace("%", "/"))

    def at_each_step(self, fault, prepare=lambda: None):
        """`fault` is given that file, and has healed once it returns. It needs a model that folds."""
        for step in STEPS:
            self.await_repair()
            prepare()
            config = self.node_at(step)
            self.say(f"{config} is at {step}")
            self.counts[self.fault] += 1
            fault(config)
            self.load.note("fault", name=f"{self.fault}: {step}", outage=False, tolerated=False)

    def rounds(self, state):
        began, goal = self.load.now(), self.load.newest + 2
        self.expect(lambda: self.load.newest >= goal or self.attend(), f"no whole round ({state})")
        self.say(f"{state}, two versions in {self.load.now() - began:.1f} s")

    def attend(self):
        """What an operator is asked to do while rounds are awaited."""

    def outage(self, seconds):
        """The judge allows no new upload or close meanwhile."""
        began = self.load.now()
        time.sleep(seconds)
        self.load.note("fault", name=self.fault, began=began, outage=True, tolerated=False)

    def settle(self):
        self.await_repair()
        self.rounds("repaired")

    def await_repair(self):
        """The promises are for one lost disk at a time, which means until the repair is done."""

        def is_whole():
            with suppress(ExactMergeError):
                status = self.load.admin.status()
                are_voting = all(member.state == "voting" for member in status.ledger_members)
                return are_voting and not (status.problem or status.blobs_short_of_copies)

        with self.load.leaving_room():
            self.expect(is_whole, "a member does not vote, or copies stay missing", REPAIR_S)

    def start_recovery(self, *options):
        command = [*EXACTMERGE, "recover", "--dir", self.cluster, "--json", *options]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def ask_recovery(self, *options):
        process = self.start_recovery(*options)
        output, errors = process.communicate()
        if process.returncode:
            if "--list" not in options:  # The disks go with the run, and with them the cause.
                self.say(f"the candidates: {self.start_recovery('--list').communicate()[0]}")
            raise Stuck(f"recover {' '.join(options)} exited with {process.returncode}: {output}{errors}")
        self.load.note("recover", options=options, answer=(answer := json.loads(output)))
        return answer

    def recover(self, *options):
        """As the manual says. Whatever it answers, the judge allows no loss."""
        answer = self.ask_recovery(*options, "--accept-exposure")
        self.say(f"recovered from {answer['founded_from']}; said to be lossless: {answer.get('is_lossless')}")
        self.counts["recovery"] += bool(answer["founded_from"])
        if not answer.get("is_lossless", True):
            self.load.insist("confirm", lambda _: self.load.admin.confirm_sites(self.load.model))
        return answer

    def furthest(self):
        names = [each["name"] for each in self.ask_recovery("--list")["candidates"] if each["is_furthest"]]
        if not names:
            raise Stuck("no candidate is the furthest")
        return self.rng.choice(names)

    def needless_recovery(self):
        if self.recover()["founded_from"]:
            raise Stuck("a working ledger was replaced unasked")

    def recovery_of_a_working_ledger(self):
        self.recover("--from", self.furthest())
        self.ask_recovery("--prune")
