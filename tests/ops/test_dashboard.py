"""The dashboard in a real browser."""

import os
import secrets
import signal
import socket
import time
from contextlib import closing, contextmanager, suppress

import pytest
from playwright.sync_api import expect

from exactmerge import Refused
from exactmerge.client.admin.backup import back_up, restore
from tests.client.common.proof import proven
from tests.client.federation import Federation
from tests.client.link import Link
from tests.ops.common.dashboard import (
    ARABIC,
    MARKUP,
    WIDE,
    open_at,
    picture,
    sign_in,
    upload_all,
    upload_with,
    with_sites,
)
from tests.ops.common.dashboard import page as page
from tests.ops.tools import request, until

ODD = {MARKUP: (1, 4.35), WIDE: (9, 0.45), ARABIC: (5, 2.1)}  # times the usual update, and the loss
ROUNDS = 6
SLOW_FIGURES = """
const usual = fetch, later = (answer) => new Promise((give) => setTimeout(give, 500, answer));
fetch = (url, options) => usual(url, options).then((answer) => (/overview/.test(url) ? later(answer) : answer));
"""


def decide(page, label, verb):
    page.get_by_role("button", name=label, exact=True).first.click()
    page.get_by_role("dialog").get_by_role("button", name=verb, exact=True).click()


def ask_for(page, label, title):
    page.get_by_role("button", name=label, exact=True).first.click()
    expect(page.locator("#confirm-title")).to_have_text(title)


def is_refused(page, cause):
    page.locator("#confirm-yes").click()
    expect(page.locator("#confirm-problem")).to_contain_text(cause, timeout=20_000)
    expect(page.locator("#confirm-problem")).to_contain_text("Nothing was changed")
    expect(page.locator("#confirm-yes")).to_be_disabled()
    picture(page, "refused")
    page.get_by_role("button", name="Cancel").click()


@contextmanager
def frozen(node):
    os.kill(node.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node.pid, signal.SIGCONT)


def test_a_lead_finds_the_bad_sites_among_2000_and_keeps_them_out(start_cluster, tmp_path, page):
    cluster = start_cluster(nodes=4)
    federation = Federation(cluster, tmp_path, width=32, max_rank=8, round_every="20m")
    admin, model = federation.admin, federation.model
    names = [*(f"clinic-{number}" for number in range(1996)), *ODD]
    federation.tokens = admin.add_sites(model, {**dict.fromkeys(names), "Zürich": 1000})
    for round in range(ROUNDS):
        upload_all(federation, names[:12], 0.42 + 1.9 * 0.05 ** (round / (ROUNDS - 1) * 1.5), {})
        federation.close()
        federation.site("clinic-0").pull(rank=4)
    admin.set_policy(model, hold=True)
    upload_all(federation, names, 0.42, ODD)
    late = federation.site("Zürich")
    with pytest.raises(Refused):
        late.push(federation.train(late.pull(rank=4)), examples=5000)

    number = ROUNDS + 1
    assert "default-src 'none'" in page.goto(cluster.url).headers["content-security-policy"]
    sign_in(page, cluster.admin_token)
    expect(page.locator("#round")).to_have_text(f"Round {number} is open")
    expect(page.locator("#figures dd")).to_contain_text(["1,999", "1", "0", str(ROUNDS), " min"])
    expect(page.locator("#flagged bdi")).to_have_text(sorted(ODD))
    expect(page.locator("#plot-loss circle")).to_have_count(2 * number)
    expect(page.locator("#plot-sites circle")).to_have_count(1999)
    expect(page.locator("#refusals td")).to_contain_text(["Zürich", "claims 5000 examples"])
    expect(page.locator("#nodes .up")).to_have_count(4)
    expect(page.locator("#matrices .collecting")).to_have_count(4)
    expect(page.locator("#plot-download circle")).to_have_count(ROUNDS)
    expect(page.locator("#site-count")).to_have_text("first 200 of 2,000 sites")
    page.get_by_label("Which metric").select_option("__proto__")
    expect(page.locator("#means dd")).to_have_text("-1.0e+30")
    page.get_by_label("Which metric").select_option("all losses")
    page.get_by_role("button", name="Update norm").click()
    expect(page.locator("#sites bdi").first).to_have_text(WIDE)
    page.get_by_role("button", name="State").click()
    page.get_by_label("Which sites").select_option("missing")
    expect(page.locator("#sites bdi")).to_have_text(["Zürich"])
    page.get_by_label("Which sites").select_option("")

    page.get_by_role("button", name="Close the round").click()
    page.get_by_role("button", name="Cancel").click()
    assert admin.latest(model).open
    decide(page, "Close the round", "Close")
    expect(page.locator("#round")).to_contain_text("held for your approval")
    picture(page, "held")
    for width in (390, 800, 1400):
        page.set_viewport_size({"width": width, "height": 1000})
        page.wait_for_function("() => document.documentElement.scrollWidth <= innerWidth")
        picture(page, f"width-{width}")

    # Another admin acts while the question is on the screen.
    page.get_by_role("button", name=f"Approve version {number}").click()
    expect(page.get_by_role("dialog")).to_contain_text("3 flagged sites")
    admin.exclude(model, [WIDE])
    page.get_by_role("dialog").get_by_role("button", name="Approve").click()
    expect(page.get_by_role("dialog")).to_contain_text("Nothing was changed")
    picture(page, "overtaken")
    page.get_by_role("button", name="Cancel").click()
    decide(page, "Exclude all 2", "Exclude")
    expect(page.locator("#figures dd").nth(2)).to_have_text("3")
    decide(page, f"Approve version {number}", "Approve")
    expect(page.locator("#round")).to_have_text(f"Round {number + 1} is open")
    assert {row.site for row in admin.round_report(model, number).sites if row.excluded} == set(ODD)
    assert admin.model_status(model).versions[-1].sites == 1996

    decide(page, f"Roll back to version {ROUNDS}", "Roll back")
    expect(page.locator("#versions")).to_contain_text(f"{number + 1}, restores {ROUNDS}")
    page.get_by_label("Which round").select_option(str(number))
    expect(page.locator("#flagged li > span")).to_have_text(["excluded"] * 3)
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    assert [text for text in (model, "Zürich", "node3") if text in page.content()] == []


def test_a_blocked_round_offers_its_way_out_and_a_site_sees_only_itself(cluster, tmp_path, page):
    federation = Federation(cluster, tmp_path, settings={"note": MARKUP}, upload_tolerance=0.1)
    federation.advance()
    for name, examples in (("neighbour", 10), (MARKUP, 900)):
        site = federation.site(name)
        site.push(federation.train(site.pull(rank=4)), examples)
    with pytest.raises(Refused):
        site.push(federation.train(site.pull(rank=4)), 7)
    federation.admin.cap_site(federation.model, MARKUP, 100)

    page.goto(cluster.url)
    sign_in(page, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("That token is wrong")
    assert federation.model not in page.content()
    sign_in(page, cluster.admin_token)
    page.get_by_label("Model").select_option(federation.model)
    expect(page.get_by_role("button", name="Close the round")).to_be_disabled()
    expect(page.locator("#versions tbody tr").first).to_contain_text("%")
    expect(page.locator("#plot-rounding circle")).to_have_count(1)
    picture(page, "blocked")
    decide(page, "Exclude it", "Exclude")
    expect(page.get_by_role("button", name="Close the round")).to_be_enabled()
    decide(page, "Discard the round", "Discard")
    expect(page.locator("#round")).to_have_text("Round 3 is open")
    page.get_by_role("button", name="Sign out").click()

    sign_in(page, federation.tokens[MARKUP])
    expect(page.locator("#own-upload")).to_contain_text("round 2, of 900 examples, was set aside")
    expect(page.locator("#own-refusals")).to_contain_text("already has a different upload")
    expect(page.locator("#own-settings td")).to_have_text(["note", MARKUP])
    assert "neighbour" not in page.content()
    picture(page, "site")


def test_a_page_without_its_node_says_so_and_shows_no_model_under_anothers_name(start_cluster, tmp_path, page):
    cluster = start_cluster(nodes=1)
    busy, idle = (with_sites(cluster, tmp_path, "abcd") for _ in range(2))
    upload_all(busy, "abcd", 1, {})
    open_at(page, busy)
    ask_for(page, "Discard the round", f"Discard round 1 of {busy.model}?")

    with frozen(cluster.nodes[0]):
        expect(page.get_by_role("dialog")).to_contain_text("the node does not answer")
        expect(page.locator("#confirm-yes")).to_be_disabled()
        picture(page, "lost-in-dialog", whole=False)
        page.get_by_role("button", name="Cancel").click()
        page.get_by_label("Find a site").fill("a")  # Drawing the table again must not bring its buttons back.
        page.locator("#nodes").scroll_into_view_if_needed()
        expect(page.locator("h1")).not_to_be_in_viewport()
        expect(page.get_by_role("alert")).to_be_in_viewport(ratio=1, timeout=5000)
        assert page.locator("[data-action]").count() == page.locator("[data-action]:disabled").count() == 6
        expect(page.locator("#sites")).to_have_attribute("aria-busy", "true")
        picture(page, "lost", whole=False)

        page.get_by_label("Model").select_option(idle.model)
        page.set_viewport_size({"width": 1300, "height": 1000})
        assert page.locator(".of-model:visible, [data-action]:visible").count() == 0
        expect(page.get_by_label("Model")).to_have_value(idle.model)
        picture(page, "lost-and-switched")

    expect(page.get_by_role("alert")).to_be_hidden()
    expect(page.locator("#figures dd")).to_contain_text(["0", "4"])
    page.get_by_label("Model").select_option(busy.model)
    expect(page.get_by_role("button", name="Discard the round")).to_be_enabled()

    page.route("**/overview*", lambda route: route.abort())  # A refresh that fails at once, as with a stopped node
    page.get_by_label("Model").select_option(idle.model)
    expect(page.get_by_role("alert")).to_contain_text("No fresh figures")
    assert page.locator(".of-model:visible, [data-action]:visible").count() == 0
    expect(page.locator("#no-figures")).to_contain_text(idle.model)
    assert busy.admin.model_status(busy.model).excluded == ()


def test_a_dialog_does_what_it_showed_or_nothing(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abcdefg")
    admin, model, uploaded = federation.admin, federation.model, page.locator("#figures dd").first
    federation.advance(2)
    admin.set_policy(model, hold=True)
    upload_all(federation, "a", 1, {})
    page.add_init_script(SLOW_FIGURES)  # Each question follows at once on the last one's refusal.
    open_at(page, federation)

    ask_for(page, "Roll back to version 1", f"Roll {model} back to version 1?")
    expect(page.get_by_role("dialog")).to_contain_text("1 upload will be set aside")
    upload_all(federation, "bc", 1, {})
    is_refused(page, "now has 3 uploads, not 1")

    ask_for(page, "Discard the round", f"Discard round 3 of {model}?")
    upload_all(federation, "d", 1, {})
    is_refused(page, "now has 4 uploads, not 3")

    ask_for(page, "Exclude a", f"Exclude 1 site from round 3 of {model}?")
    admin.set_policy(model, min_sites=4)
    is_refused(page, "left with 3 uploads, and a version needs 4")

    ask_for(page, "Close the round", f"Close round 3 of {model}?")
    expect(page.get_by_role("dialog")).to_contain_text("held for your approval")
    admin.set_policy(model, hold=False)
    is_refused(page, "published without approval")
    status = admin.model_status(model)
    assert (status.round, status.open, status.excluded) == (3, True, ())

    admin.set_policy(model, hold=True)
    upload_all(federation, "e", 1, {})
    expect(uploaded).to_have_text("5")
    ask_for(page, "Close the round", f"Close round 3 of {model}?")
    upload_all(federation, "fg", 1, {})
    page.locator("#confirm-yes").click()
    ask_for(page, "Approve version 3", f"Publish version 3 of {model}?")
    expect(page.get_by_role("dialog")).to_contain_text("merge of 7 uploads")


def test_a_close_is_refused_once_another_admin_has_set_the_round_aside(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abc")
    open_at(page, federation)
    for number, words in ((1, "was discarded"), (2, "was rolled back to version 0")):
        upload_all(federation, "abc", 1, {})
        page.reload()
        ask_for(page, "Close the round", f"Close round {number} of {federation.model}?")
        federation.admin.rollback(federation.model, 0, round=number, discard_uploads=True)
        is_refused(page, words)


def test_the_flagged_card_is_about_the_round_that_the_buttons_act_on(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abcde")
    upload_all(federation, "abcde", 1, {})
    federation.close()
    federation.admin.set_policy(federation.model, hold=True)
    open_at(page, federation)
    page.get_by_label("Which round").select_option("1")
    expect(page.locator("#flagged-title")).to_have_text("No flagged site in round 1")

    upload_all(federation, "abcde", 1, {"e": (9, 5)})
    federation.close()
    expect(page.get_by_role("button", name="Approve version 2")).to_be_enabled()
    assert page.locator("#flagged-title").inner_text() == "1 flagged site in round 2"
    expect(page.get_by_label("Which round")).to_have_value("1")

    page.get_by_label("Which round").select_option("2")  # The round under way, whichever that is
    decide(page, "Approve version 2", "Approve")
    expect(page.get_by_label("Which round")).to_have_value("3")

    page.route("**/sheet", lambda route: route.abort())
    page.get_by_label("Which round").select_option("1")
    expect(page.locator("#site-count")).to_contain_text("Round 1 cannot be read")
    assert page.locator("#sites tr").count() == 0


def test_the_table_has_the_sites_of_its_round_and_finds_a_name_as_it_is_typed(cluster, tmp_path, page):
    odd = ["Hôpital Sainte-Thérèse", "Łódź Straße", "ward", *(f"a ward {number}" for number in range(250))]
    federation = with_sites(cluster, tmp_path, ["a", "b"])
    upload_all(federation, "a", 1, {})
    federation.close()
    federation.admin.add_sites(federation.model, odd)
    open_at(page, federation)
    names = page.locator("#sites bdi")
    expect(page.locator("#waiting")).to_contain_text("1 more upload")
    expect(page.locator("#sites .missing")).to_have_count(200)
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#sites .missing")).to_have_count(55)
    expect(page.locator("#site-count")).to_have_text("201 to 255 of 255 sites")
    expect(names.first).to_have_text("a ward 199")

    for typed, first in {" hopital sainte-therese\u200e ": odd[0], "LODZ\xa0STRASSE": odd[1], "Ward": odd[2]}.items():
        page.get_by_label("Find a site").fill(typed)
        expect(names.first).to_have_text(first)
    page.get_by_label("Find a site").fill("Sainte\u2013Thérèse")
    expect(names).to_have_text(odd[:1])
    page.get_by_label("Find a site").fill("")
    page.get_by_label("Which round").select_option("1")
    expect(names).to_have_text(["a", "b"])
    expect(page.locator("#sites tr:has(.absent) bdi")).to_have_text(["b"])

    upload_all(federation, "a", 1, {})
    expect(page.locator("#waiting")).to_have_text("It waits for you to close it.")


def test_means_say_what_they_score_who_sent_them_and_where_a_rollback_lies(cluster, tmp_path, page, command):
    federation = with_sites(cluster, tmp_path, "abcde", keep_versions=3)
    admin, model = federation.admin, federation.model

    def run_round(loss):
        upload_all(federation, "abcde", loss, {"e": (1, loss)})
        federation.close()

    for loss in (3, 2, 4):
        run_round(loss)
    admin.rollback(model, 1)
    assert "Version 4 rolled back to version 1" in command(cluster, "status", model)
    assert "restores version 1" in command(cluster, "round", "report", model)
    open_at(page, federation)
    expect(page.locator("#means small")).to_have_text(["before the rollback"] * 2)
    run_round(2)
    expect(page.locator("#means small")).to_have_text(["after the rollback"] * 2)
    for loss in (1.8, 1.6, 1.5, 1.4):
        run_round(loss)
    until(lambda: 4 not in admin.latest(model).kept, "the rollback's version to expire")

    expect(page.locator("#means dt")).to_have_text(["● loss, round 9", "● eval_loss of version 8"])
    expect(page.locator("#plot-loss .mark")).to_have_text("back to 1")
    expect(page.locator("#plot-loss .series-0 polyline")).to_have_count(2)
    page.get_by_label("Which round").select_option("9")
    expect(page.get_by_role("button", name="eval_loss of version 8")).to_be_visible()
    picture(page, "rollback")
    page.get_by_label("Which metric").select_option("base_bits")
    expect(page.locator("#means dt")).to_contain_text("round 9, from 1 of 5 sites")

    by_round = command(cluster, "model", "metrics", model)
    for text in (command(cluster, "status", model), command(cluster, "round", "report", model), by_round):
        assert "4 (1 of 5 sites)" in text and "(of version 8)" in text
    assert "rolled back to version 1" in by_round.splitlines()[4]
    assert [item.round for item in admin.metrics(model)] == [1, 2, 3, 5, 6, 7, 8, 9]


def test_all_that_a_leaver_causes_is_shown_where_the_lead_decides(cluster, tmp_path, page, command):
    federation = with_sites(cluster, tmp_path, "abcd", min_sites=3)
    admin, model = federation.admin, federation.model
    upload_all(federation, "abcd", 1, {})
    federation.close()
    admin.rollback(model, 0)
    admin.set_policy(model, close_at=4, hold=True)
    upload_all(federation, "abc", 1, {})
    assert "lower --close-at (4)" in command(cluster, "site", "revoke", model, "d")
    scraped = request(cluster.url, "GET", "/metrics", cluster.admin_token).body.decode()
    assert f'exactmerge_model_round_stalled{{model="{model}"}} 1' in scraped
    open_at(page, federation)
    expect(page.locator("#obstacles")).to_contain_text("No other site can upload to it")
    expect(page.locator("#flagged-title")).to_have_text("1 flagged site in round 3")

    admin.set_policy(model, close_at=None)
    admin.revoke_token(model, "c")
    assert "3 of 3 sites have uploaded" in command(cluster, "status", model)
    expect(page.locator("#waiting")).to_have_text("It waits for you to close it.")
    expect(page.locator("#obstacles")).to_contain_text("2 sites can still take part")
    decide(page, "Close the round", "Close")
    ask_for(page, "Approve version 3", f"Publish version 3 of {model}?")
    expect(page.get_by_role("dialog")).to_contain_text("gives away the earlier update of d")
    expect(page.locator("#obstacles")).to_contain_text("2 sites can still take part")
    assert "first 12 characters" in command(cluster, "round", "approve", model, "--manifest", "0d3090c", code=3)


def test_a_dialog_takes_no_double_tap_and_offers_no_way_back_once_it_has_sent(cluster, tmp_path, page):
    federation, held = with_sites(cluster, tmp_path, "abc"), []
    upload_all(federation, "abc", 1, {})
    open_at(page, federation)
    expect(page.get_by_role("button", name="Exclude a", exact=True)).to_be_enabled()
    tap = """() => {
        document.querySelector('[aria-label="Exclude a"]').click();
        return document.getElementById("confirm-yes").disabled;
    }"""
    assert page.evaluate(tap)

    page.route("**/exclude?*", lambda route: held.append(route))
    page.locator("#confirm-yes").click()
    expect(page.locator("#confirm-no")).to_be_disabled(timeout=10_000)
    for _ in range(3):
        page.keyboard.press("Escape")
    expect(page.get_by_role("dialog")).to_contain_text("can no longer be called back")
    until(lambda: page.wait_for_timeout(10) or held, "the request")
    held[0].abort()
    expect(page.get_by_role("dialog")).to_contain_text("may or may not take effect")
    expect(page.locator("#confirm-no")).to_have_text("Dismiss")


def test_a_refused_retry_does_not_deny_what_the_first_try_did(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abc")
    upload_all(federation, "abc", 1, {})
    open_at(page, federation)
    page.route("**/exclude?*", lambda route: route.fetch() and route.abort(), times=1)
    decide(page, "Exclude a", "Exclude")
    expect(page.locator("#confirm-problem")).to_contain_text("may or may not take effect")
    assert federation.site("a").latest().set_aside

    ended = {"authorization": "Bearer ema.replaced"}
    page.route("**/exclude?*", lambda route: route.continue_(headers=route.request.headers | ended))
    page.locator("#confirm-yes").click()
    expect(page.locator("#confirm-problem")).to_contain_text("token")
    assert "Nothing was changed" not in page.locator("#confirm-problem").inner_text()
    expect(page.locator("#confirm-no")).to_have_text("Dismiss")


def test_dialogs_keep_up_with_the_uploads(cluster, tmp_path, page):
    names = [f"site {number}" for number in range(30)]
    federation = with_sites(cluster, tmp_path, [*names, "odd"])
    upload_all(federation, names[:20], 1, {})
    open_at(page, federation)
    ask_for(page, "Close the round", f"Close round 1 of {federation.model}?")
    upload_with(federation, "odd", loss=50)
    expect(page.get_by_role("dialog")).to_contain_text("1 flagged site: odd", timeout=20_000)
    page.get_by_role("button", name="Cancel").click()

    ask_for(page, "Exclude odd", f"Exclude 1 site from round 1 of {federation.model}?")
    assert "the round waits for you" in page.get_by_role("dialog").inner_text()
    page.get_by_role("button", name="Cancel").click()

    ask_for(page, "Discard the round", f"Discard round 1 of {federation.model}?")
    assert "and all that still come" in page.get_by_role("dialog").inner_text()
    upload_with(federation, names[-1])
    page.locator("#confirm-yes").click()
    expect(page.locator("#round")).to_have_text("Round 2 is open")


def test_a_held_version_is_on_the_card_of_rounding(cluster, tmp_path, page):
    federation = Federation(cluster, tmp_path, upload_tolerance=0.1, hold=True)
    federation.advance()
    open_at(page, federation)
    expect(page.locator("#plot-rounding circle.pending")).to_have_count(1, timeout=20_000)


def test_a_round_that_has_come_back_names_who_is_missing_before_it_is_published(start_cluster, tmp_path, page):
    federation = with_sites(start_cluster(nodes=1), tmp_path, ["stayer", "leaver"])
    admin, model = federation.admin, federation.model
    back_up(admin, tmp_path / "backup")
    admin.delete_model(model, admin.model_status(model).id)
    restore(admin, tmp_path / "backup")
    upload_with(federation, "stayer")
    open_at(page, federation)
    expect(page.locator("#waiting")).to_contain_text("It lacks 'leaver'", use_inner_text=True)
    decide(page, "Close the round", "Close")
    ask_for(page, "Approve version 1", f"Publish version 1 of {model}?")
    expect(page.locator("#confirm-text")).to_contain_text("It lacks leaver")
    page.get_by_role("button", name="Accept the exposure").click()
    expect(page.locator("#round")).to_have_text("Round 2 is open")


def test_odd_names_and_figures_are_shown_and_found(cluster, tmp_path, page):
    names = ["clinic 1", "clinic  1", "Ísafjörður", "Hawai\u02bbi"]
    federation = with_sites(cluster, tmp_path, names)
    for name, metrics in zip(names, ({"loss": -1}, {"loss": -2}, {"loss": 0}, {}), strict=True):
        upload_with(federation, name, **metrics)
    federation.admin.revoke_token(federation.model, names[2])
    open_at(page, federation)
    shown = page.locator("#sites bdi")
    expect(shown).to_have_count(4)
    assert sorted(shown.all_inner_texts()) == sorted(names)
    expect(page.locator("#plot-sites circle")).to_have_count(3)
    expect(page.locator("#unplotted")).to_contain_text("1 site")
    for typed, found in {"isafjordur": names[2:3], "hawaii": names[3:], "!!": [], "CLINIC 1": names[:2]}.items():
        page.get_by_label("Find a site").fill(typed)
        expect(page.locator("#sites")).to_have_attribute("aria-busy", "false")
        assert shown.all_inner_texts() == found
    page.get_by_label("Find a site").fill("")
    page.get_by_label("Which sites").select_option("revoked")
    expect(page.locator("#sites")).to_have_attribute("aria-busy", "false")
    assert shown.all_inner_texts() == names[2:3]

    federation.admin.exclude(federation.model, names)
    expect(page.locator("#figures dd").nth(2)).to_have_text("4")
    decide(page, "Discard the round", "Discard")
    expect(page.locator("#round")).to_have_text("Round 2 is open")


def test_an_upload_without_proof_is_marked_for_the_admin_and_its_site(cluster, tmp_path, page, real_default):
    federation = with_sites(cluster, tmp_path, "ab")
    sure, unsure = map(federation.site, "ab")
    sure.push(proven(federation.train(sure.pull(rank=4)), sure.workspace.folder), 1)
    unsure.push(federation.train(unsure.pull(rank=4)), 1, assume_start=True)
    open_at(page, federation)
    expect(page.locator("#sites tr", has_text="unverified").locator("bdi")).to_have_text(["b"])
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, federation.tokens["b"])
    expect(page.locator("#own-upload")).to_contain_text("Your unverified upload")


def test_the_page_says_what_it_leaves_out(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, map(str, range(41)))
    for token in [*federation.tokens.values()] * 5:
        assert request(cluster.url, "POST", f"/v1/models/{federation.model}/adapters", token, b"").status == 400
    open_at(page, federation)
    expect(page.locator("#refusal-count")).to_have_text("the newest 200 of 205", timeout=20_000)
    draw = """async () => {
        const points = [1, 2, 5, 6].map((round) => ({ round, value: 1 }));
        (await import("./static/plot.js")).lines("plot-error", [{ label: "error", points }], String);
        return document.querySelectorAll("#plot-error polyline").length;
    }"""
    assert page.evaluate(draw) == 2


def test_each_model_is_shown_as_itself_or_not_at_all(start_cluster, tmp_path, page):
    cluster = start_cluster(nodes=1)
    plain, rich = (with_sites(cluster, tmp_path, "a") for _ in range(2))
    upload_with(plain, "a", loss=1)
    upload_with(rich, "a", loss=1, eval_loss=2)
    page.route("**/overview", lambda route: route.fulfill(status=503, json={"message": "its layout is out of reach"}))
    page.goto(cluster.url)
    sign_in(page, cluster.admin_token)
    expect(page.locator("#nodes .up")).to_have_count(1, timeout=20_000)
    expect(page.get_by_role("alert")).to_contain_text("its layout is out of reach")
    page.unroute("**/overview")

    page.get_by_label("Model").select_option(plain.model)
    expect(page.locator("#means dt")).to_have_count(1)
    page.get_by_label("Model").select_option(rich.model)
    expect(page.locator("#means dt")).to_have_count(2, timeout=20_000)

    def as_before_the_first_view(route):
        status = route.fetch().json()["cluster"] | {"problem": "it has not read the ledger"}
        route.fulfill(json={"models": [], "cluster": status})

    page.route("**/nodes", as_before_the_first_view)
    expect(page.locator("#no-figures")).to_have_text(f"No figures of {rich.model} have come yet.", timeout=20_000)
    expect(page.locator("#no-figures")).to_be_visible()
    expect(page.locator("#no-model")).to_be_hidden()
    page.unroute_all(behavior="wait")

    rich.admin.delete_model(rich.model, rich.admin.model_status(rich.model).id)
    expect(page.locator("#no-figures")).to_have_text(f"Model {rich.model} has been deleted.")
    assert page.locator(".of-model:visible").count() == 0


def test_a_site_is_told_what_its_round_really_waits_for(start_cluster, tmp_path, page):
    cluster = start_cluster(nodes=3)
    federation = with_sites(cluster, tmp_path, "abc", min_sites=3)
    page.goto(cluster.nodes[0].url)
    sign_in(page, federation.tokens["a"])
    expect(page.locator("#own-round")).to_contain_text("more uploads, since it needs at least 3", timeout=20_000)
    with frozen(cluster.nodes[1]), frozen(cluster.nodes[2]):
        expect(page.locator("#own-round .bad")).to_contain_text("fewer than 2 are up")


def test_only_a_site_that_was_drawn_is_called_missing(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, "abcdefghijkl", sample=5, round_every="1h", tile_weights=256)
    upload_all(federation, "abc", 1, {})
    federation.close()
    upload_all(federation, [site.name for site in federation.admin.sites(federation.model) if site.drawn][:3], 1, {})
    open_at(page, federation)
    expect(page.locator("#figures dd")).to_contain_text(["3", "2", "0", "1", "5 of 12"])
    expect(page.locator("#sites .resting")).to_have_count(7)
    expect(page.locator("#means-title")).to_contain_text("Loss by round")
    page.get_by_label("Which round").select_option("1")
    expect(page.locator("#sites .absent")).to_have_count(9)
    page.get_by_label("Find a site").fill("b")
    expect(page.locator("#sites bdi")).to_have_text(["b"])


class Trickle(Link):
    """While it is slow, it passes an answer on at 400 bytes a second."""

    is_slow = False

    def _relay(self, direction, source, sink):
        if direction == "up":
            return super()._relay(direction, source, sink)
        with suppress(OSError):
            while data := source.recv(80):
                sink.sendall(data)
                time.sleep(0.2 * self.is_slow)
            sink.shutdown(socket.SHUT_RDWR)


def test_a_slow_link_is_not_taken_for_a_silent_node(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, [secrets.token_hex(20) for _ in range(200)])  # over 10 s of answer
    with closing(Trickle(cluster.url)) as link:
        page.goto(link.url)
        sign_in(page, cluster.admin_token)
        page.get_by_label("Model").select_option(federation.model)
        expect(page.locator("#site-count")).to_have_text("200 sites")
        with page.expect_response("**/overview") as answer:
            page.route("**/overview", lambda route: setattr(link, "is_slow", True) or route.continue_(), times=1)
        assert answer.value.headers["content-encoding"]
        expect(page.locator("#slow")).to_be_visible()
        assert page.get_by_role("alert").count() == 0
        link.is_slow = False
        expect(page.locator("#slow")).to_be_hidden()


def test_each_role_sees_who_it_is_and_only_its_own_buttons(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, ["a", MARKUP])
    upload_all(federation, ["a"], 1.0, {})
    page.goto(cluster.url)
    for role in ("viewer", "approver"):
        sign_in(page, federation.admin.add_admin(f"the-{role}", role))
        page.get_by_label("Model").select_option(federation.model)
        expect(page.locator("#who")).to_have_text(f"the-{role} ({role})")
        expect(page.locator("#sites")).to_contain_text(MARKUP)
        if role == "viewer":
            assert page.locator("[data-action]").count() == 0
            with page.expect_navigation():
                page.get_by_role("button", name="Sign out").click()
    decide(page, "Discard the round", "Discard")
    page.locator("#people summary").click()
    expect(page.locator("#admins")).to_contain_text("the-viewer")
    expect(page.locator("#log tr", has_text="discard").first).to_contain_text("the-approver")
    expect(page.locator("#log")).to_contain_text(MARKUP)
    page.locator("#history-site").fill("a")
    page.get_by_role("button", name="Show its history").click()
    expect(page.locator("#history")).to_contain_text("set aside in round 1")
    picture(page, "people")


def test_the_scores_show_which_sites_got_worse(cluster, tmp_path, page):
    federation = with_sites(cluster, tmp_path, ["a", "b", MARKUP], best="f1:max")
    open_at(page, federation)
    expect(page.locator("#worse")).to_be_hidden()
    for version in range(3):
        federation.advance(min(version, 1))
        for site, gain in {"a": 0.2, "b": 0.1, MARKUP: -0.1}.items():
            federation.site(site, folder="w").report(version, {"f1": 0.5 + version * gain, "loss": 3 - version}, 10)
    expect(page.locator("#worse tbody tr").first).to_contain_text(f"{MARKUP}0.3-0.2 since v0")
    expect(page.locator("#worse-title")).to_have_text("1 of 3 sites got worse")
    expect(page.locator("#scores-title")).to_contain_text("version 2 is the best")
    expect(page.locator("#plot-scores circle")).to_have_count(6)
    picture(page, "scores")
    page.get_by_label("Which score").select_option("loss")
    expect(page.locator("#worse-title")).to_have_text("0 of 3 sites got worse")
