"""Models whose matrices are cut into tiles, and whose small uploads come in crowds, which nodes take in batches."""

import contextlib
import json
import re
import time

from tests.independent.learners import Learners
from tests.independent.line import Line, NoAnswer
from tests.independent.load import PULLS, Load

TILE_WEIGHTS = 8000  # It cuts each o_proj in three, and groups q_proj with k_proj.
BATCHES = re.compile(r'^exactmerge_requests_total\{method="PUT".*/packs".*status="2\d\d"\} (\S+)', re.MULTILINE)
WAVE_S = 0.5


class Crowded(Load):
    name, sites, pulls = "crowded", 24, PULLS[:5]

    def create(self):
        super().create(tile_weights=TILE_WEIGHTS, group_weights=TILE_WEIGHTS)

    def jobs(self):
        return [*super().jobs(), *((self.count_batches, url) for url in self.urls)]

    def push(self, *arguments):
        time.sleep(-self.now() % WAVE_S)
        return super().push(*arguments)

    def examine(self, number):
        def shards(event):
            manifest = json.loads(next(self.lines).ask(f"{self.path}/versions/{number}/manifest"))
            event.update(shards=len(manifest["matrices"]), matrices=len(self.modules))

        super().examine(number)
        self.insist("shards", shards, version=number)

    def count_batches(self, url):
        line, before = Line(url, self.token, self.ca), 0
        while not self.stopped.wait(1):
            with contextlib.suppress(NoAnswer):
                count = int(sum(map(float, BATCHES.findall(line.ask("/metrics").decode()))))
                self.note("batches", count=count - before if count >= before else count)  # A restart resets it.
                before = count


class Overlapping(Crowded):
    """Beside the crowd, real Learners train a second model through their transfers."""

    name = "overlapping"

    def jobs(self):
        self.learners = Learners(self)
        return [*super().jobs(), *self.learners.jobs()]

    def save_record(self):
        self.learners.finish()
        return super().save_record()
