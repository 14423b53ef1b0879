"""What the dashboard is sent of a large model."""

import zlib
from random import Random

import pytest

from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout, Matrix, Tensor
from exactmerge.formats.review import Measures
from exactmerge.rounds.state.facts import Copies, Entry
from exactmerge.server.dashboard import merging, scatter, sheet
from exactmerge.server.dashboard.rows import TableQuery
from exactmerge.server.gateway.routes.dashboard import overview_of
from tests.rounds.common.totals import Watched

ODD = {"site4321": 50.0, "site77": 0.01}  # losses, of which only the high one is flagged


@pytest.fixture(scope="module")
def watched():
    watched, random = Watched(5000), Random(0)
    for site in watched.sites[:4900]:
        metrics = {"loss": ODD.get(site, random.lognormvariate(0, 0.1))}
        measures = Measures(rank=4, update_norm=random.lognormvariate(0, 0.1), metrics=metrics)
        name = random.randbytes(32).hex()
        watched.put(f"entry/m/{site}", Entry(1, name, random.randrange(1, 99), 0.0, (name,), measures))
        watched.put(watched.model.blob(name).key("upload"), Copies("upload", 1, ("a", "b")))
    return watched


def table(watched, **query):
    return sheet.under_way(watched.model, [], TableQuery(**query)).table


def test_an_overview_of_5000_sites_and_18000_matrices_is_small(watched):
    keys = [f"layers.{number // 300}.experts.{number % 300}" for number in range(18_000)]
    tensors = tuple(Tensor(key, "F32", (4, 4), "model.safetensors") for key in keys)
    layout = Layout(tensors, (), tuple(Matrix(key, key, "linear", "F32", 4, 4) for key in keys))
    overview = overview_of(watched.view, watched.model, layout, TableQuery(), 0)
    assert len(zlib.compress(encode(overview))) < 50_000
    assert len(overview.matrices) <= merging.MOST_BOXES and sum(box.matrices for box in overview.matrices) == 18_000
    assert (overview.current.summary.counted, overview.current.summary.missing) == (4900, 103)


@pytest.mark.parametrize("descending", [False, True])
def test_the_pages_have_every_site_once_in_order_and_those_without_the_figure_last(watched, descending):
    pages = [table(watched, sort="metric.loss", descending=descending)]
    for _ in range(26):
        pages.append(table(watched, sort="metric.loss", descending=descending, after=pages[-1].last))
    assert pages[25].last == pages[26].last
    rows = [row for page in pages[:26] for row in page.rows]
    assert sorted(row.site for row in rows) == sorted(watched.model.sites)
    losses = [row.upload.metrics["loss"] for row in rows[:4900]]
    assert losses == sorted(losses, reverse=descending)


def test_a_search_and_a_filter_cover_all_sites(watched):
    assert table(watched, search="SITE 499").rows[0].site == "site499"
    assert [row.site for row in table(watched, search="SITE 499", sort="site", descending=True).rows] == [
        *(f"site{number}" for number in range(4999, 4989, -1)),
        "site499",
    ]
    assert table(watched, search="499", state="missing").found == 10


def test_a_thinned_scatter_keeps_the_dots_that_stand_apart(watched):
    plot = sheet.under_way(watched.model, [], TableQuery()).summary.scatter
    assert 1000 < len(plot.dots) <= scatter.MOST_DOTS and len(plot.dots) + plot.covered == 4900
    assert {dot.site: dot.y for dot in plot.dots}.items() >= ODD.items()


def test_a_loss_of_copies_shows_although_the_round_has_not_changed(watched):
    assert table(watched, state="lost").found == 0
    found = sheet.under_way(watched.model, ["site9"], TableQuery(state="lost"))
    assert [row.site for row in found.table.rows] == ["site9"]
    assert [dot.site for dot in found.summary.scatter.dots if dot.state == "lost"] == ["site9"]
