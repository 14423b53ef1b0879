"""A model whose uploads are many MB, lossless or rounded, so that faults land inside transfers and merges."""

import threading

from tests.independent import bystanders, sent, tensors
from tests.independent.load import Load

PULLS = [
    {"rank": 64},
    {"rank": 64, "alpha": 48},
    {"rank": 32},
    {"rank": 64},
    {"rank": 16, "targets": ["q_proj", "v_proj"]},
]
SENDING_AFTER_S = 1.0


class Large(Load):
    name, sites, modules, max_rank, pulls = "large", 5, tensors.LARGE, 64, PULLS
    files = ("manifest", "receipts", "patch")
    tolerances = (0, 0.1, 0, 0.02)

    def create(self, **options):
        super().create(keep_versions=3, group_weights=0, **options)

    def jobs(self):
        names = [f"site-{i}" for i in range(self.sites)]
        tokens = self.admin.add_sites(self.model, [*names, "bystander"])
        jobs = [(self.site, i, name, tokens[name]) for i, name in enumerate(names)]
        jobs += [(bystanders.wait_for_versions, self, url, tokens["bystander"]) for url in self.urls]
        return [*jobs, (self.closer,), *((self.reader, url) for url in self.urls)]

    def push(self, *arguments):
        sending = threading.Timer(SENDING_AFTER_S, lambda: self.on_phase("sending"))
        sending.start()
        try:
            return super().push(*arguments)
        finally:
            sending.cancel()

    def decide(self, number):
        super().decide(number)
        value = self.tolerances[number % len(self.tolerances)]
        change = {"subject": "upload_tolerance", "value": value}
        self.insist("change", lambda _: self.admin.set_policy(self.model, upload_tolerance=value), **change)

    def examine(self, number):
        super().examine(number)
        self.insist("sizes", lambda event: sent.read_sizes(self, event), version=number)


class Tiled(Large):
    name = "tiled"

    def create(self):
        super().create(tile_weights=1 << 20)
