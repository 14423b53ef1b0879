"""The dashboard says what the commands say, and keeps its reader's place. In a real browser."""

# ruff: noqa: F811

import pytest
from playwright.sync_api import expect

from exactmerge.cli.status import model_text
from tests.client.federation import Federation, make_base
from tests.ops.common.dashboard import open_at, page, sign_in, upload_all, upload_with, with_sites  # noqa: F401
from tests.ops.common.deployment import stop
from tests.ops.tools import until


def refresh(page):
    page.evaluate("document.getElementById('updated').textContent = ''")
    expect(page.locator("#updated")).to_contain_text("Updated")


def show_history(page, site):
    page.locator("#history-site").fill(site)
    page.get_by_role("button", name="Show its history").click()
    expect(page.locator("#history")).to_contain_text("counted in")


def test_an_erased_site_leaves_an_open_page(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, names := ["a", "b", "c", "Zurich"])
    upload_all(federation, names, 1, {})
    federation.close()
    federation.admin.revoke_token(federation.model, "Zurich")
    open_at(page, federation)
    page.get_by_label("Which round").select_option("1")
    expect(page.locator("#sites tr", has_text="Zurich")).to_contain_text("uploaded")
    show_history(page, "Zurich")
    federation.admin.erase_site(federation.model, "Zurich")
    expect(page.locator("#admin")).not_to_contain_text("Zurich")
    expect(page.locator("#sites .uploaded")).not_to_have_count(0)


def test_a_search_keeps_the_order_that_the_arrow_shows(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, losses := {"Ward 1": 1.0, "North Ward": 1.2, "Ward 2": 1.1})
    for name, loss in losses.items():
        upload_with(federation, name, loss=loss)
    open_at(page, federation)
    page.get_by_label("Find a site").fill("ward")
    expect(page.locator("#sites bdi")).to_have_text(["Ward 1", "Ward 2", "North Ward"])
    expect(page.locator("#sites thead")).not_to_contain_text("▴")
    page.get_by_role("button", name="loss", exact=True).click()
    expect(page.locator("#sites bdi")).to_have_text(["North Ward", "Ward 2", "Ward 1"])


def test_the_last_round_of_a_programme_is_shown_as_status_shows_it(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abc", hold=True)
    admin, model = federation.admin, federation.model
    upload_all(federation, "abc", 1, {})
    federation.close()
    admin.set_policy(model, ended=True, paused=True)
    open_at(page, federation)
    expect(page.locator("#admin")).to_contain_text("The programme ends with this round.")
    expect(page.locator("#admin")).to_contain_text("The model is paused.")


def test_nobody_is_missing_once_the_programme_has_ended(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abc")
    federation.admin.set_policy(federation.model, ended=True)
    open_at(page, federation)
    expect(page.locator("#site-count")).to_have_text("No round has run.")
    expect(page.locator("#sites .missing")).to_have_count(0)
    expect(page.locator("#figures")).not_to_contain_text("Missing")
    expect(page.get_by_role("button", name="Close the round")).to_have_count(0)


def test_the_troubles_of_nodes_and_of_the_ledger_are_shown(start_cluster, tmp_path, page):
    stop(cluster := start_cluster(nodes=4, ledger="etcd"), "node3")
    federation = with_sites(cluster, tmp_path, "a")
    federation.admin.drain("node2")
    open_at(page, federation)
    expect(page.locator("#admin")).to_contain_text("Node node2: its drain waits until 3 other nodes")
    stop(cluster, cluster.ledger[2].name)
    expect(page.locator("#members .unreachable")).to_have_count(1)


def test_a_banner_tells_names_apart_that_differ_in_their_spaces(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, ["St Mary", "St  Mary"])
    site = federation.site("St  Mary")
    site.push(federation.train(site.pull(rank=4)), 900)
    federation.admin.cap_site(federation.model, "St  Mary", 100)
    open_at(page, federation)
    assert "St  Mary" in page.locator("#obstacles").inner_text()


def test_the_end_of_sampling_makes_nobody_missing_from_an_earlier_round(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abcdef", sample=3, round_every="1h")
    upload_all(federation, "abc", 1, {})
    federation.close()
    federation.admin.set_policy(federation.model, sample=None)
    open_at(page, federation)
    page.get_by_label("Which round").select_option("1")
    expect(page.locator("#sites .absent")).to_have_count(3)


def test_a_site_is_told_that_it_is_not_its_turn(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abcdef", sample=3, round_every="1h")
    resting = next(name for name in "abcdef" if not federation.site(name).latest().drawn)
    page.goto(cluster.url)
    sign_in(page, federation.tokens[resting])
    expect(page.locator("#own-round")).to_contain_text("drew other sites, so you need not train")


def test_a_site_is_told_of_a_rollback_and_follows_a_takeover(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abc")
    upload_all(federation, "abc", 1, {})
    federation.close()
    page.goto(cluster.url)
    sign_in(page, federation.tokens["a"])
    expect(page.locator("#own-upload")).to_contain_text("counted in version 1.")
    federation.admin.rollback(federation.model, 0)
    expect(page.locator("#own-upload")).to_contain_text("was undone by a rollback")
    federation.admin.create_model("next", make_base(tmp_path / "next"))
    federation.admin.take_over_sites("next", federation.model)
    expect(page.locator("#own-title")).to_have_text("a in next")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_sites_that_come_or_go_during_a_hold_are_shown_as_such(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abc", hold=True)
    upload_all(federation, "abc", 1, {})
    federation.close()
    federation.admin.add_site(federation.model, "d")
    federation.admin.revoke_token(federation.model, "c")
    open_at(page, federation)
    expect(page.locator("#sites tr:has(.resting) bdi")).to_have_text(["d"])
    expect(page.locator("#sites tr", has_text=", revoked").locator("bdi")).to_have_text(["c"])


def test_next_skips_no_site_when_others_upload_and_keeps_the_focus(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, names := [f"site {number}" for number in range(650)])
    open_at(page, federation)
    first, forward = page.locator("#sites bdi").first, page.get_by_role("button", name="Next")
    expect(first).to_have_text("site 0")
    page.route("**/overview", lambda route: route.abort())  # The first page stays as it was read.
    expect(page.get_by_role("alert")).to_be_visible()
    upload_all(federation, names[:5], 1, {})
    forward.press("Enter")
    expect(first).to_have_text("site 200")
    page.keyboard.press("Enter")
    expect(first).to_have_text("site 400")
    page.get_by_role("button", name="Previous").click()
    expect(first).to_have_text("site 200")


def test_a_viewer_keeps_the_focus_and_a_selection(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abc")
    upload_all(federation, "abc", 1, {})
    page.goto(cluster.url)
    sign_in(page, federation.admin.add_admin("reader", "viewer"))
    page.get_by_label("Model").select_option(federation.model)
    (heading := page.get_by_role("button", name="Rank")).focus()
    page.locator("#sites bdi").first.evaluate("(name) => getSelection().selectAllChildren(name)")
    refresh(page)
    assert page.evaluate("String(getSelection())") == "a"
    expect(heading).to_be_focused()
    expect(page.locator("#waiting")).to_have_text("It waits for an approver or an owner to close it.")


def test_long_names_fit_a_phone(cluster, tmp_path, page):
    federation, name = with_sites(cluster, tmp_path, "a"), "w" * 55
    upload_with(federation, "a", **{"w" * 32: 1})
    federation.admin.create_model(name, make_base(tmp_path / "long"))
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(cluster.url)
    sign_in(page, federation.admin.add_admin(name, "viewer"))
    page.get_by_label("Model").select_option(federation.model)
    expect(page.locator("#means")).to_contain_text("www")
    assert page.evaluate("document.documentElement.scrollWidth") <= 390


def test_nothing_of_one_model_lingers_under_another(cluster, tmp_path, page):
    scored, other = (with_sites(cluster, tmp_path, "a") for _ in range(2))
    scored.site("a").report(0, {"f1": 0.5, "loss": 3}, 10)
    open_at(page, scored)
    page.get_by_label("Which score").select_option("f1")
    show_history(page, "a")
    page.get_by_label("Model").select_option(other.model)
    expect(page.locator("#round")).to_be_visible()
    history = page.locator("#history").inner_text()
    page.get_by_label("Model").select_option(scored.model)
    expect(page.locator("#scores-title")).to_be_visible()
    shown = page.locator("#scores-title").inner_text().split()[0]
    assert (history, page.get_by_label("Which score").input_value()) == ("", shown)


def test_a_dot_finds_its_site_whatever_the_filter(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "ab")
    upload_with(federation, "a", loss=1)
    open_at(page, federation)
    page.get_by_label("Which sites").select_option("missing")
    page.locator("#plot-sites circle").click()
    expect(page.locator("#sites bdi")).to_have_text(["a"])


def test_the_best_version_is_named_with_all_that_status_says_of_it(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "a", best="loss", plateau=3)
    open_at(page, federation)

    def agree_on(words):
        def said():
            return model_text(federation.admin.model_status(federation.model))

        until(lambda: words in said(), words)
        lines = [line.strip() for line in said().splitlines() if "the best" in line or "be better" in line]
        expect(page.locator("#round-notes p")).to_have_text(lines)

    agree_on("No version is the best yet")
    federation.site("a").report(0, {"loss": 3}, 10)
    agree_on("no better: 0 of 3")
    federation.advance(1)
    agree_on("version 1 may be better than version 0")
    federation.advance(1)
    federation.admin.set_policy(federation.model, ended=True)
    agree_on("2 versions up to version 2 may be better")


def test_an_erased_sites_scores_leave_a_page_that_shows_its_own_metric(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, ["a", "Zurich"], best="loss")
    federation.site("a").report(0, {"loss": 3}, 10)
    federation.site("Zurich").report(0, {"loss": 3, "f1": 0.5}, 10)
    open_at(page, federation)
    page.get_by_label("Which score").select_option("f1")
    expect(page.locator("#worse bdi")).to_have_text(["Zurich"])
    federation.admin.revoke_token(federation.model, "Zurich")
    federation.admin.erase_site(federation.model, "Zurich")
    expect(page.locator("#worse bdi")).to_have_text(["a"])


def test_scores_that_cannot_be_read_do_not_pass_for_none(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "a")
    federation.site("a").report(0, {"loss": 3}, 10)
    page.route("**/scores/report?*", lambda route: route.abort())
    open_at(page, federation)
    expect(notice := page.get_by_text("The scores cannot be read: the node does not answer")).to_be_visible()
    page.unroute("**/scores/report?*")
    expect(page.locator("#worse bdi")).to_have_text(["a"])
    expect(notice).to_be_hidden()


def test_a_site_that_got_worse_is_drawn_past_the_hundredth_version(start_cluster, tmp_path, page):
    federation = with_sites(start_cluster(nodes=1), tmp_path, "a", keep_versions=200)
    for number in range(1, 103):
        federation.admin.discard_round(federation.model, number)
    for version in (1, 101, 102):
        federation.site("a").report(version, {"loss": version}, 10)
    open_at(page, federation)
    expect(page.locator("#worse tbody td")).to_have_text(["● a", "102", "+100 since v1"])
    expect(page.locator("#plot-scores circle")).to_have_count(4)
    expect(page.locator("#problem")).to_be_hidden()


@pytest.mark.parametrize("broken", ["one card", "the whole page"])
def test_figures_that_cannot_be_drawn_are_hidden_and_stop_no_refresh(cluster, tmp_path, page, broken):
    first, second = (with_sites(cluster, tmp_path, "a") for _ in range(2))
    first.site("a").report(0, {"f1": 0.5}, 10), second.site("a").report(0, {"loss": 3}, 10)
    token = first.admin.add_admin(name := f"lead-{first.model}", "owner")
    page.goto(cluster.url)
    sign_in(page, token)
    page.get_by_label("Model").select_option(first.model)
    expect(page.locator("#scores-title")).to_contain_text("f1")

    def spoil(route):
        answer = route.fetch().json()
        if "model" in answer:
            answer["model"]["versions"] = None
        route.fulfill(json=answer | {"versions": None})

    spoilt = "**/scores/report?*" if broken == "one card" else "**/overview*"
    page.route(spoilt, spoil)
    page.get_by_label("Model").select_option(second.model)
    expect(problem := page.locator("#problem")).to_contain_text("could not draw")
    refresh(page)
    expect(page.locator("#plot-scores")).to_be_hidden(), expect(page.locator("#worse")).to_be_hidden()
    assert page.locator("#round").is_visible() == (broken == "one card")
    page.unroute_all(behavior="wait")
    expect(page.locator("#scores-title")).to_contain_text("loss"), expect(page.locator("#worse")).to_be_visible()
    expect(problem).to_be_hidden()

    page.route(spoilt, spoil)
    expect(problem).to_contain_text("could not draw")
    first.admin.revoke_admin(name)
    expect(problem).to_contain_text("has been revoked"), expect(page.locator("#admin")).to_be_hidden()


def test_the_presence_finds_an_exact_name_first_and_has_pages(cluster, tmp_path, page):
    names = [f"{wing}Ward {number}" for wing in ("North ", "") for number in (*range(700, 760), 7)]
    open_at(page, with_sites(cluster, tmp_path, names))
    seen = set()
    for step in ("the 50 that most need attention", "51 to 100 of 122", "101 to 122 of 122"):
        expect(page.locator("#fleet-count")).to_contain_text(step)
        seen.update(page.locator("#fleet bdi").all_inner_texts())
        if (further := page.get_by_role("button", name="Further")).is_enabled():
            further.click()
    assert seen == set(names)
    page.get_by_label("Search the presence").fill("Ward 7")
    expect(page.locator("#fleet-count")).to_contain_text("the 50 that match best")
    expect(page.locator("#fleet bdi").first).to_have_text("Ward 7")


def test_a_site_that_was_taken_over_is_shown_as_moved(cluster, tmp_path, page):
    old, new = with_sites(cluster, tmp_path, "abc"), Federation(cluster, tmp_path, width=16)
    upload_with(old, "a", loss=1)
    old.admin.revoke_token(old.model, "c")
    old.admin.take_over_sites(new.model, old.model)
    open_at(page, old)
    states = [f"flagged, unverified, moved to {new.model}", f"moved to {new.model}", "revoked"]
    expect(page.locator("#sites tbody td:nth-child(2)")).to_have_text(states)
    for state, sites in (("moved", "ab"), ("revoked", "c")):
        page.get_by_label("Which sites").select_option(state)
        expect(page.locator("#sites bdi")).to_have_text(list(sites))


def test_the_next_round_begins_on_the_first_page(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, names := [f"site {number}" for number in range(450)])
    upload_all(federation, names[:300], 1, {})
    open_at(page, federation)
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#site-count")).to_have_text("201 to 400 of 450 sites")
    federation.close()
    expect(page.get_by_label("Which round")).to_have_value("2")
    expect(page.locator("#site-count")).to_have_text("first 200 of 450 sites")


@pytest.mark.parametrize("rounds", [0, 1])
def test_an_ended_model_opens_on_its_last_round(cluster, tmp_path, page, rounds):
    federation = with_sites(cluster, tmp_path, "ab")
    if rounds:
        upload_all(federation, "ab", 1, {})
        federation.close()
    federation.admin.set_policy(federation.model, ended=True)
    open_at(page, federation)
    expect(page.locator("#site-count")).to_have_text("2 sites" if rounds else "No round has run.")
    expect(page.locator("#report-round option")).to_have_text(["Round 1"] * rounds)
    expect(page.locator("#sites .uploaded")).to_have_count(2 * rounds)


def test_a_phone_shows_names_beside_the_losses_that_it_sorts_by(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, losses := {"Ward 1": 1.5, "W" * 64: 2.5})
    for name, loss in losses.items():
        upload_with(federation, name, loss=loss)
    page.set_viewport_size({"width": 390, "height": 800})
    open_at(page, federation)
    page.get_by_role("button", name="loss", exact=True).click()
    expect(page.locator("#sites bdi")).to_have_text(list(losses)[::-1])
    for cell in (page.locator("#sites bdi").first, page.locator("#sites").get_by_role("button", name="loss ▾")):
        expect(cell).to_be_in_viewport(ratio=0.99)


@pytest.mark.parametrize("name", ["  ", ".."])
def test_the_history_asks_for_a_name_that_a_site_can_have(cluster, tmp_path, page, name):
    open_at(page, with_sites(cluster, tmp_path, "a"))
    page.locator("#history-site").fill(name)
    page.get_by_role("button", name="Show its history").click()
    refresh(page)
    expect(page.locator("#history")).to_have_text("Give a site's whole name.")


def test_both_doubts_about_the_best_reach_the_status_and_the_page(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "ab", best="loss", keep_versions=1, keep_uploads=0)
    admin, model, site = federation.admin, federation.model, federation.site("a")
    federation.site("b").report(0, {"loss": 9}, 10)
    for version in range(1, 7):
        admin.discard_round(model, version)
        site.report(version, {"loss": 7 - version}, 10)
        until(lambda version=version: admin.model_status(model).best == version, "its rank")
    until(lambda: 1 not in admin.latest(model).kept, "version 1 to expire")
    site.report(1, {"loss": 0.5}, 10)
    open_at(page, federation)
    for words in ("Version 1 now scores better than version 6", "Version 6 shares no site with the older version 0"):
        expect(page.locator("#round-notes")).to_contain_text(words)
        assert words in model_text(admin.model_status(model))
