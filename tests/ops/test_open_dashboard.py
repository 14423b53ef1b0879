"""Open bugs of the dashboard, in a real browser.

Each test first waits until the page has drawn. That wait raises no AssertionError, so only the bug is expected.
"""

# ruff: noqa: F811

import pytest

from exactmerge.client.admin.backup import back_up, restore
from tests.ops.common.dashboard import page, sign_in, upload_all, upload_with, with_sites  # noqa: F401
from tests.ops.common.expiry import Programme


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def shown_to_admin(page, federation):
    page.goto(federation.cluster.url)
    page.evaluate("(model) => (sessionStorage.model = model)", federation.model)
    sign_in(page, federation.cluster.admin_token)
    page.locator("#round").wait_for()
    return page.locator("#admin").inner_text()


def shown_to_site(page, federation, name):
    page.goto(federation.cluster.url)
    sign_in(page, federation.tokens[name])
    page.locator("#own-round:visible, #problem:visible").first.wait_for()
    return page.locator("body").inner_text()


def dialog(page, button):
    page.get_by_role("button", name=button, exact=True).first.click()
    (shown := page.get_by_role("dialog")).wait_for()
    return shown.inner_text()


def come_back(cluster, folder, **policy):
    """Its open round lacks the site `leaver`."""
    federation = with_sites(cluster, folder, ["stayer", "leaver"])
    admin, model = federation.admin, federation.model
    upload_with(federation, "stayer")
    admin.set_policy(model, **policy)
    back_up(admin, folder / "backup")
    admin.delete_model(model, admin.model_status(model).id)
    restore(admin, folder / "backup")
    if not admin.model_status(model).returned:
        pytest.fail("the round has not come back")
    return federation


@pytest.mark.parametrize(
    "scores",
    [
        pytest.param({1: 1.6, 2: 1.7}, marks=open_bug("a row without a score among those shown cannot be drawn")),
        pytest.param({0: 1.2, 1: 1.6, 2: 1.7}, marks=open_bug("the last score is the last of those shown")),
    ],
    ids=["cards vanish", "first score"],
)
def test_a_site_that_stopped_scoring_a_hundred_versions_ago_has_its_last_score(start_cluster, tmp_path, page, scores):
    federation = with_sites(start_cluster(nodes=1), tmp_path, "ab", keep_versions=200)
    for number in range(1, 103):
        federation.admin.discard_round(federation.model, number)
    for name, losses in {"a": dict.fromkeys(range(103), 1.0), "b": scores}.items():
        site = federation.site(name)
        for version, loss in losses.items():
            site.report(version, {"loss": loss}, 10)
    shown_to_admin(page, federation)
    page.locator("#worse td:visible, #problem:has-text('could not draw')").first.wait_for()
    assert page.locator("#problem").inner_text() == ""
    assert "1.7" in page.locator("#worse tr:has(bdi:text-is('b')) td").all_inner_texts()


@open_bug("no script reads a version's `unfolded`")
def test_a_fold_under_way_is_shown(cluster, tmp_path, page):
    """The node's answer is changed on its way, since a real fold would soon end."""

    def with_fold(route):
        overview = route.fetch().json()
        overview["model"]["versions"][-1]["unfolded"] = 3
        route.fulfill(json=overview)

    federation = with_sites(cluster, tmp_path, "a")
    upload_with(federation, "a")
    federation.close()
    page.route("**/overview*", with_fold)
    shown = shown_to_admin(page, federation)
    page.unroute_all(behavior="ignoreErrors")
    assert "fold" in shown


@open_bug("the page knows no renewals, and drops the node's message")
def test_a_site_whose_token_was_renewed_signs_in_or_is_told_that_it_has_expired(start_cluster, tmp_path, page):
    programme = Programme(start_cluster, tmp_path, width=16, token_lifetime="30d")
    site = programme.site("a")
    for day in (0, 20, 40):
        programme.go_to(day)
        site.latest()
    shown = shown_to_site(page, programme, "a")
    assert "The newest version is 0" in shown or "expired" in shown


@open_bug("the page blames the admin for every upload that is set aside")
def test_a_site_that_has_withdrawn_is_told_so(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "ab")
    upload_with(federation, "a")
    federation.site("a").withdraw()
    shown = shown_to_site(page, federation, "a")
    assert "by the admin" not in shown and "drew other sites" not in shown and "withdr" in shown


@open_bug("a paused site is shown as resting")
def test_a_paused_site_is_shown_as_such(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "ab")
    federation.admin.pause_site(federation.model, "b")
    shown_to_admin(page, federation)
    assert "paused" in page.locator("#sites tr:has(bdi:text-is('b'))").inner_text()


@open_bug("only `waiting_for` says so, and the pause takes its place")
def test_a_round_that_has_come_back_is_shown_as_such_in_a_paused_model(start_cluster, tmp_path, page):
    federation = come_back(start_cluster(nodes=1), tmp_path, paused=True)
    assert "come back" in shown_to_admin(page, federation)


@open_bug("only the dialog to approve knows of a round that has come back")
@pytest.mark.parametrize("button", ["Discard the round", "Close the round"])
def test_a_dialog_says_that_its_round_has_come_back(start_cluster, tmp_path, page, button):
    shown_to_admin(page, come_back(start_cluster(nodes=1), tmp_path))
    assert "come back" in dialog(page, button)


@open_bug("the table is wider than its card")
def test_the_buttons_to_roll_back_are_in_sight_on_a_laptop(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "a")
    upload_with(federation, "a")
    federation.close()
    federation.admin.rollback(federation.model, 0)
    page.set_viewport_size({"width": 1280, "height": 800})
    shown_to_admin(page, federation)
    button = page.get_by_role("button", name="Roll back to version 1").bounding_box()
    card = page.locator(".card:has(#versions)").bounding_box()
    assert button["x"] + button["width"] <= card["x"] + card["width"]


@open_bug("the dialog to exclude cannot accept an exposure")
def test_the_dialog_to_exclude_tells_of_the_exposure_once_the_held_version_was_fetched(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abc", hold=True)
    upload_all(federation, "abc", 1, {})
    federation.close()
    federation.admin.request_scores(federation.model, "held", ["a"])
    federation.site("a").pull(0, version="held")
    shown_to_admin(page, federation)
    assert "exposure" in dialog(page, "Exclude c")
