"""What test_fetching_ahead.py shares with other tests."""

import secrets

import numpy as np


class Trainer:
    """Keeps the shared base in memory, as a Learner does."""

    def __init__(self, site):
        self.site, self.version, self.weights, self.heads, self.were_sparse = site, None, {}, {}, []

    def take(self):
        self.were_sparse.clear()
        self.version = self.site.fetch(since=self.version, each=self._take)

    def _take(self, matrix, change, head):
        if entries := change.sparse():
            self.weights[matrix].reshape(-1)[entries[0]] = entries[1]
        elif change.changed:
            self.weights[matrix] = change.whole()
        self.heads[matrix] = head
        self.were_sparse.append(bool(entries))

    def check(self, model):
        with model.site(folder=secrets.token_hex(4)) as site:
            fresh = site.fetch()
            for matrix, spec in enumerate(fresh.layout.matrices):
                base, head, own = fresh.base(matrix), fresh.head(matrix), self.heads[matrix]
                assert self.weights[matrix].tobytes() == base.tobytes()
                assert (own.b.tobytes(), own.a.tobytes()) == (head.b.tobytes(), head.a.tobytes())
                exact = model.exact[fresh.version][spec.module]
                unit = np.linalg.norm(np.spacing(np.abs(exact).astype(base.dtype)).astype("f8"))
                assert np.linalg.norm(base.astype("f8") + head.b.astype("f8") @ head.a.astype("f8") - exact) <= unit
