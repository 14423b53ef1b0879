"""Which of a site's scores counts."""

import asyncio
import itertools
from types import SimpleNamespace

import msgspec
import pytest

from exactmerge.formats.documents import encode
from exactmerge.rounds.scores import filing
from exactmerge.rounds.scores.sheets import Batch, Line, Sheet, Subject
from exactmerge.server.gateway.scores import reading
from tests.rounds.toy import Toy


@pytest.mark.parametrize(
    "sent",
    [[(10, 1), (20, 0)], [(10, 0), (20, 1)], [(10, 0), (10, 1)], [(99, 1), (10, 2), (15, 0), (20, 0)]],
    ids=["old node last", "new node last", "tie", "clock set back"],
)
def test_the_last_score_counts_though_a_node_of_an_earlier_release_gives_no_turn(sent):
    lines = [Line(0, measured_at, 1, (-place,), turn) for place, (measured_at, turn) in enumerate(sent)]
    for order in itertools.permutations(lines):
        sheet = Sheet(0, "manifest", "published")
        sheet.add(Batch(Subject(0, "manifest", True, ("loss",)), [*order, order[0]]), {0: "a"})
        assert sheet.columns["loss"]["a"].value == lines[-1].values[0]


def test_a_sites_own_scores_are_found_without_decoding_the_crowds():
    rows = [b"[[17,not JSON"]
    for turn, sites in enumerate([(7, 70), (17, 7), (77,)], 1):
        lines = [Line(site, 0.0, 1, (site + turn,), turn) for site in sites]
        rows.append(encode(Batch(Subject(7, "manifest", True, ("loss",)), lines)))
    (sheet,) = reading.own_sheets(rows, "a", 7)
    assert [(each.site, each.metrics) for each in sheet.scores()] == [("a", {"loss": 9})]


def test_an_expired_versions_manifest_is_found_without_decoding_a_score():
    subjects = [Subject(7, "withdrawn", False, ()), Subject(7, "first", True, ()), Subject(7, "restored", True, ())]
    rows = [encode([subject, "no lines"]) for subject in subjects]
    found = [reading.published_manifest(rows, named) for named in (None, "restored", "withdrawn", "unknown")]
    assert found == ["first", "restored", None, None]


async def test_a_crowd_shares_one_read_of_the_rows_unless_another_has_been_filed_since(monkeypatch):
    toy, shared, reads, go_on = Toy(), reading.SharedRows(), [], asyncio.Event()

    async def rows(*_):
        reads.append(count := len(toy.view().rows))
        await go_on.wait()
        yield msgspec.Raw(encode(count))

    async def crowd():
        store = SimpleNamespace(mirror=SimpleNamespace(view=toy.view()))
        asking = [asyncio.create_task(shared.of(store, toy.model(), 0)) for _ in range(100)]
        for _ in range(2):
            await asyncio.sleep(0)
        return asking

    monkeypatch.setattr(reading.log_compaction, "rows", rows)
    before, view, line = await crowd(), toy.view(), Line(1, 0, 1, (0.5,), 1)
    assert toy.commit(filing.file(view, "m", view.generation(toy.model()), Subject(0, "one", True, ("f1",)), [line]))
    after = await crowd()
    before.pop(0).cancel()
    go_on.set()
    assert len(reads) == 2
    for asking, count in zip((before, after), reads, strict=True):
        assert await asyncio.gather(*asking) == [[encode(count)]] * len(asking)
