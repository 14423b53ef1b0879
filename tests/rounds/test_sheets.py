"""Which of a site's scores counts."""

import asyncio
import itertools
from types import SimpleNamespace

import msgspec
import pytest

from exactmerge.formats.documents import encode
from exactmerge.rounds.scores.sheets import Batch, Line, Sheet, Subject
from exactmerge.server.gateway.scores import reading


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


def test_a_sites_own_scores_are_found_without_decoding_the_crowds(monkeypatch):
    async def rows(*_, skips_lost):
        yield msgspec.Raw(b"[[17,not JSON")
        for turn, sites in enumerate([(7, 70), (17, 7), (77,)], 1):
            lines = [Line(site, 0.0, 1, (site + turn,), turn) for site in sites]
            yield msgspec.Raw(encode(Batch(Subject(7, "manifest", True, ("loss",)), lines)))

    monkeypatch.setattr(reading.log_compaction, "rows", rows)
    (sheet,) = asyncio.run(reading.read_own_sheets(None, SimpleNamespace(name="m"), 7, "a", 7))
    assert [(each.site, each.metrics) for each in sheet.scores()] == [("a", {"loss": 9})]
