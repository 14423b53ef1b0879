"""What test_expiry.py shares with other tests."""

import json
import os
import time

import pytest

from exactmerge import Admin
from exactmerge.cli.main import run
from exactmerge.client.admin.backup.taking import facts_of
from exactmerge.formats.names import token_hash
from exactmerge.formats.renewals import RENEWAL_HEADER, Renewal, split_renewal
from exactmerge.rounds.identity import expiry
from tests.client.federation import Federation
from tests.ops.tools import request, until

DAY = 86400
CLOCK = """
import os, time
real = time.time
def days():
    own = {days!r} + str(os.getpid())
    return os.stat(own if os.path.exists(own) else {days!r}).st_size
time.time = lambda: real() + 86400 * days()
"""


class Programme(Federation):
    def __init__(self, start_cluster, folder, nodes=1, **policy):
        self._nodes = nodes
        self.days, self._start_cluster, self.began = folder / "days", start_cluster, time.time()
        self.days.touch()
        (folder / "sitecustomize.py").write_text(CLOCK.format(days=str(self.days)))
        super().__init__(self.new_cluster(), folder, **policy)

    def new_cluster(self):
        with pytest.MonkeyPatch.context() as patched:
            patched.setenv("PYTHONPATH", str(self.days.parent), prepend=os.pathsep)
            return self._start_cluster(nodes=self._nodes)

    def go_to(self, day):
        os.truncate(self.days, day)

    def set_clock(self, node, day):
        """Of that node alone, from now on."""
        (new := self.days.with_name("new")).write_bytes(bytes(day))
        new.rename(f"{self.days}{self.cluster.nodes[node].pid}")

    def ends(self, model=None):
        """In days."""
        sites = self.admin.sites(model or self.model)
        return {site.name: site.expires_at and round((site.expires_at - self.began) / DAY) for site in sites}

    def me(self, token):
        return request(self.cluster.url, "GET", "/v1/me", token)

    def _key_in_backup(self):
        taken = facts_of(Admin(self.cluster.url, self.cluster.admin_token))
        return json.loads(taken.lasting[expiry.key(taken.models[0].id, expiry.TERMS)])["key"]

    def forged(self, token, day):
        key, now = self._key_in_backup(), int(self.began) + day * DAY
        return f"{token}{Renewal.signed(key, token_hash(token), now, now + DAY)}"

    def await_own_seal(self, due_token):
        def has_it():
            _, got = split_renewal(self.me(due_token).headers[RENEWAL_HEADER])
            return got != Renewal.signed(key, token_hash(due_token), *got[:2])

        key = self._key_in_backup()
        until(has_it, "the cluster's own key")

    def command(self, *words, token=None):
        return run([*map(str, words), "--url", self.cluster.url, "--token", token or self.cluster.admin_token])
