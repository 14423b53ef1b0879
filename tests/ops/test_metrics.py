from exactmerge.rounds import report
from exactmerge.server.gateway import metrics
from tests.rounds.toy import Toy


def test_a_model_whose_figures_fail_says_so_and_does_not_fail_the_scrape(monkeypatch):
    view = Toy().view()
    assert metrics.gauges_of(view, view.models["m"], 0).items() >= {"figures_failed": 0, "version": 0}.items()
    monkeypatch.setattr(report, "under_way", lambda model: 1 / 0)
    assert metrics.gauges_of(view, view.models["m"], 0) == {"figures_failed": 1}
