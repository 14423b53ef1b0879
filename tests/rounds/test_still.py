"""A still copy of a view, and what is worked out on one."""

from exactmerge.rounds import rules
from exactmerge.rounds.reports import fleet, status
from exactmerge.rounds.review import report
from exactmerge.rounds.state import frozen_view
from exactmerge.rounds.state.facts import Copies, Enrolment
from tests.rounds.common.totals import Watched
from tests.rounds.toy import LAYOUT


def told(view):
    model = view.model("m")
    cluster = status.cluster_status(view, "a", None, {}, [status.model_status(view, model, LAYOUT, 0)])
    return cluster, report.under_way(model), fleet.site_statuses(model, [], {}, 0)


def begun():
    watched = Watched(6)
    for site in watched.sites[:3]:
        watched.upload(site)
    return watched


def go_on(watched):
    watched.upload("site3", examples=1000)
    told(watched.view)
    watched.put("site/m/site4", Enrolment(None))
    watched.put("alive/a", None)
    watched.set_policy(min_sites=5)
    return watched


def test_a_copy_stays_at_its_revision_while_the_view_moves_on():
    watched = begun()
    copy = frozen_view.of(watched.view)
    go_on(watched)
    assert told(copy) == told(begun().view) != told(watched.view)
    assert told(watched.view) == told(go_on(begun()).view)


def test_a_models_blobs_are_listed_apart_and_stay_with_a_copy():
    watched = begun()
    copy, before = frozen_view.of(watched.view), dict(watched.view.blobs)
    watched.upload("site3")
    gone = next(iter(before))
    watched.put(gone.key(before[gone].kind), None)
    assert copy.blobs_of(copy.model("m")) == before != watched.view.blobs
    assert watched.view.blobs_of(watched.view.model("m")) == watched.view.blobs


def test_rows_are_worked_out_once_for_each_state_whichever_copy_asks():
    watched = begun()

    def rows():
        return report.under_way(frozen_view.of(watched.view).model("m")).sites

    assert rows() is rows()
    watched.upload("site3")
    assert len(rows()) == 4


def test_copies_are_counted_and_the_lost_uploads_are_those_that_are_wanted_again():
    watched = begun()
    view, model = watched.view, watched.model
    before = status.cluster_status(view, "a", None, {}, [])
    for receipt in model.accepted[1:]:
        watched.put(model.blob(receipt.upload).key("upload"), Copies("upload", 1, ("gone",)))
    wanted = [site for site in watched.sites if rules.wanted_again(view, model, site)]
    assert status.lost_uploads(view, model) == wanted == ["site1", "site2"]
    after = status.cluster_status(view, "a", None, {}, [])
    assert (after.blobs_unreachable, after.nodes[0].blobs) == (2, before.nodes[0].blobs - 2)
