"""What test_scores.py shares with other tests."""

from exactmerge.rounds.cluster import retention
from exactmerge.rounds.scores import ranking
from exactmerge.rounds.scores.sheets import Sheet, Value
from tests.rounds.toy import Toy


def sheet(version, metric="loss", **values):
    column = {site: Value(0, value, 1) for site, value in values.items()}
    return Sheet(version, f"manifest{version}", "published", {metric: column})


class Programme:
    def __init__(self, **policy):
        self.toy, self.sheets = Toy(**{"best": "loss", "keep_versions": 2, "keep_uploads": 0} | policy), {}

    def score(self, version, **values):
        self.sheets[version] = sheet(version, **values)
        return self.settle()

    def settle(self):
        for rule in (self.ranking, self.collecting):
            if transaction := rule():
                assert self.toy.commit(transaction)
        return self.toy.model()

    def ranking(self):
        return ranking.rank(self.toy.view(), "m", self.toy.model().version, list(self.sheets.values()), 0)

    def collecting(self):
        return retention.collect(self.toy.view(), "m")

    def go(self, *losses):
        for loss in losses:
            self.toy.round()
            model = self.score(self.toy.model().version, x=loss, y=loss + 1, z=loss + 10)
        return model
