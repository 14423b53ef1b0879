from msgspec.structs import replace

from exactmerge.formats.api import Policy
from exactmerge.rounds.review import report
from exactmerge.server.gateway.routes import metrics
from tests.rounds.toy import Toy


def test_a_model_whose_figures_fail_says_so_and_does_not_fail_the_scrape(monkeypatch):
    view = Toy().view()
    assert metrics.gauges_of(view, view.models["m"], 0).items() >= {"figures_failed": 0, "version": 0}.items()
    monkeypatch.setattr(report, "under_way", lambda model: 1 / 0)
    assert metrics.gauges_of(view, view.models["m"], 0) == {"figures_failed": 1}


def test_a_round_is_overdue_from_its_deadline_or_its_close_whichever_is_first():
    view = Toy().view()
    model = view.models["m"]

    def overdue(now, closed_at=None, **policy):
        model.policy = Policy(**policy)
        model.round = replace(model.round, opened_at=100.0, open=closed_at is None, closed_at=closed_at or 0.0)
        return metrics.gauges_of(view, model, now)["round_overdue_seconds"]

    assert [overdue(now, round_every_s=60) for now in (150, 200)] == [0, 40]
    assert [overdue(200, closed_at, round_every_s=60) for closed_at in (130, 190)] == [70, 40]
    assert [overdue(200), overdue(200, 190)] == [0, 10]
    assert overdue(200, round_every_s=60, paused=True) == overdue(200, round_every_s=60, ended=True) == 0
