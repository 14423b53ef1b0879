"""What test_dashboard.py shares with other tests."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright

from exactmerge.formats.documents import encode
from exactmerge.formats.review import METRICS_HEADER
from tests.client.federation import Federation
from tests.ops.tools import fresh_factors, layout_of, packed_upload, request

MARKUP, WIDE, ARABIC = "<img src=x onerror=alert(1)>", "W" * 64, 'عيادة "الأمل" \'); 7'


expect.set_options(timeout=60_000)


@pytest.fixture
def page():
    """Fails if a script does, or if the page asks any other host for anything."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page, asked, errors = browser.new_page(viewport={"width": 1400, "height": 1000}), [], []
        page.on("request", lambda request: asked.append(request.url))
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda line: errors.append(line.text) if "Content Security" in line.text else None)
        yield page
        assert page.locator("img").count() == 0
        assert errors == [] and all(url.startswith(asked[0]) and "em" not in url.partition("?")[2] for url in asked)
        browser.close()


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def with_sites(cluster, folder, names, **policy):
    federation = Federation(cluster, folder, width=32, max_rank=8, **policy)
    federation.tokens = federation.admin.add_sites(federation.model, list(names))
    return federation


def open_at(page, federation):
    page.goto(federation.cluster.url)
    sign_in(page, federation.cluster.admin_token)
    page.get_by_label("Model").select_option(federation.model)
    expect(page.locator("#round")).to_be_visible()


def picture(page, name, whole=True):
    if folder := os.environ.get("DASHBOARD_SCREENSHOTS"):
        page.screenshot(path=f"{folder}/{name}.png", full_page=whole)


def upload_all(federation, names, loss, odd):
    layout, seed = layout_of(federation), federation.admin.latest(federation.model).version

    def upload(number):
        random, name = np.random.default_rng([seed, number]), names[number]
        times, own_loss = odd.get(name, (random.lognormal(0, 0.15), loss * random.lognormal(0, 0.07)))
        records = fresh_factors(layout, [seed, number], rank=(8, 8, 4, 2)[number % 4])
        records = [type(record)(record.b, record.a, times, 0) for record in records]
        path, body = packed_upload(federation, name, records)
        metrics = {"loss": own_loss, "eval_loss": loss * 1.15 * random.lognormal(0, 0.05)}
        metrics |= {"constructor": 1, "__proto__": -1e30, "base_bits": 4} if name in odd else {}
        url, headers = federation.urls[number % len(federation.urls)], {METRICS_HEADER: encode(metrics)}
        assert request(url, "PUT", path, federation.tokens[name], body, headers).status == 200

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(upload, range(len(names))))


def upload_with(federation, name, **metrics):
    path, body = packed_upload(federation, name, fresh_factors(layout_of(federation), list(name.encode())))
    headers = {METRICS_HEADER: encode(metrics)}
    assert request(federation.cluster.url, "PUT", path, federation.tokens[name], body, headers).status == 200
