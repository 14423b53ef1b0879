"""The scores that a node keeps in memory are those that it would read afresh."""

import asyncio
import random
from types import SimpleNamespace

import msgspec
import pytest

from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.scores import ranking
from exactmerge.rounds.scores.filing import first_key
from exactmerge.rounds.scores.sheets import Batch, Line, Subject, sheets_of
from exactmerge.rounds.state import books
from exactmerge.rounds.state.facts import Enrolment, Volume
from exactmerge.server.gateway.scores import standings
from exactmerge.server.gateway.scores.columns import ColumnCache
from exactmerge.server.store.care import log_compaction
from tests.rounds.toy import Toy


def rows_of(batches):
    return [(first_key(each.subject.version) + "row", msgspec.Raw(encode(each))) for each in batches]


class Book:
    """Batches in volumes and in the ledger, and a node's sources over them. It notes each volume that is read."""

    def __init__(self, monkeypatch, view):
        self.bound, self.loose, self.reads, self.model = [], [], [], view.model("m")
        self.store, self.reporter = SimpleNamespace(mirror=SimpleNamespace(view=view, transact=self.transact)), self
        monkeypatch.setattr(books, "volumes", lambda *_: list(map(self.volume, self.bound)))
        monkeypatch.setattr(books, "loose", lambda *_: rows_of(self.loose))
        monkeypatch.setattr(log_compaction, "read_volume", self.read_volume)

    def volume(self, batches):
        keys = [key for key, _ in rows_of(batches)]
        return Volume(0, digest(encode(batches)), 1, len(keys), min(keys), max(keys))

    async def read_volume(self, store, title, index, volume):
        self.reads.append(index)
        return rows_of(self.bound[index])

    async def transact(self, *_):
        pass

    async def compute(self, work):
        return work()

    async def read_alone(self, model, work):
        return work(self.model)


@pytest.mark.parametrize("seed", range(20))
def test_it_follows_new_scores_rewritten_volumes_erasures_and_restores(monkeypatch, seed):
    draw, book = random.Random(seed), Book(monkeypatch, Toy().view())
    cache = ColumnCache(book)

    def batch():
        metrics = draw.choice([("loss",), ("f1", "loss"), ("f1",), ()])
        subject = Subject(draw.randrange(4), draw.choice("ab"), draw.random() < 0.3, metrics)
        sites = draw.sample(range(5), draw.randrange(4) if metrics else 0)
        values = tuple(draw.random() for _ in metrics)
        return Batch(subject, [Line(site, draw.random(), 1, values, draw.randrange(3)) for site in sites])

    for step in range(80):
        book.loose.append(batch())
        if (event := draw.random()) < 0.2:
            book.bound, book.loose = [*book.bound, book.loose], []
        elif event < 0.3 and book.bound:
            book.bound, book.loose = [*book.bound[:-1], book.bound[-1] + book.loose], []
        elif event < 0.33:
            book.bound, book.loose = book.bound[:-1], []
        if step % 20 == 0:
            sites = {f"s{number}": Enrolment("hash", number=number) for number in draw.sample(range(5), 4)}
            book.model = SimpleNamespace(name="m", sites=sites, held=None)
            metric = draw.choice(["loss", "f1"])
        versions = draw.sample(range(4), 3)
        batches = [each for part in (*book.bound, book.loose) for each in part if each.subject.version in versions]
        assert asyncio.run(cache.sheets(book.model, versions, metric)) == sheets_of(book.model, batches, None, metric)


def test_one_new_score_makes_a_status_read_no_volume_and_compare_only_its_version(monkeypatch):
    """That is what took seconds with 600,000 values."""
    toy = Toy(best="loss", keep_versions=10)
    for _ in range(5):
        toy.round()
    book, compared, beats = Book(monkeypatch, toy.view()), [], ranking._beats

    def scored(version, loss, turn):
        lines = [Line(book.model.sites["x"].number, 0, 1, (loss,), turn)]
        return Batch(Subject(version, "manifest", True, ("loss",)), lines)

    async def ask_twice():
        asked, book.bound = standings.Standings(book), [[scored(version, 9 - version, 1)] for version in range(6)]
        assert (await asked.of(book.model)).best == 5 and len(book.reads) == 6
        book.reads.clear(), compared.clear(), book.loose.append(scored(5, 20, 2))
        return (await asked.of(book.model)).best

    monkeypatch.setattr(ranking, "_beats", lambda *columns: compared.append(columns) or beats(*columns))
    monkeypatch.setattr(ranking, "basis", lambda *_: len(book.loose))
    assert (asyncio.run(ask_twice()), book.reads, len(compared)) == (4, [], 1)
