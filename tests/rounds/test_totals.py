"""The running totals against twins that walk every upload, and what one more upload or copy costs."""

import statistics
import sys
from random import Random

import pytest

from exactmerge.formats.charges import TIMES_MEDIAN
from exactmerge.rounds import rules
from exactmerge.rounds.cluster import disk_room
from exactmerge.rounds.reports import status
from exactmerge.rounds.review import exposure, obstacles
from exactmerge.rounds.state.facts import Copies, Enrolment
from tests.rounds.common.totals import Watched

MASKS = (None, b"\x00", b"\x80", b"\x40", b"\xc0", b"\xc1")
CHANGES = {"upload": 20, "blob": 4, "exclude": 2, "cap": 1, "policy": 2, "forget": 1, "next": 1, "discard": 0.2}


def naive_counted(model):
    return [receipt for receipt in model.accepted if not model.round.sets_aside(receipt.site, receipt.round)]


def naive_most_beside(claims):
    return max(sum(claims), TIMES_MEDIAN * statistics.median_low([*claims, sum(claims)]))


def naive_obstacles(model):
    uploads, least = naive_counted(model), obstacles.min_sites(model)
    if model.round.restores is not None:
        return
    masks = {receipt.site: model.entries[receipt.site].measures.changes for receipt in uploads}
    changers = [[site for site, mask in masks.items() if mask and mask[0] & (0x80 >> matrix)] for matrix in range(8)]
    unknown = sum(mask is None for mask in masks.values())
    if len(uploads) < least:
        yield "too_few_sites", (), ()
    elif thin := [matrix for matrix, sites in enumerate(changers) if sites and len(sites) + unknown < least]:
        yield "exposed_update", tuple(sorted({site for matrix in thin for site in changers[matrix]})), tuple(thin)
    caps = {site: obstacles.cap_of(model, site) for site in masks}
    if over := sorted(item.site for item in uploads if caps[item.site] and item.examples > caps[item.site]):
        yield "over_cap", tuple(over), ()
    for item in uploads:
        others = [other.examples for other in uploads if other is not item]
        if others and not caps[item.site] and item.examples > naive_most_beside(others):
            yield "dominant_site", (item.site,), ()


def naive_earlier_bytes(view, model):
    earlier = [entry for entry in model.entries.values() if entry.round < model.round.number]
    return sum(view.upload_copies(model.blob(entry.upload, entry.round)).size for entry in earlier)


def change_something(watched, random):
    model, site = watched.model, random.choice(watched.sites)
    uploads = [blob for blob, copies in watched.view.blobs.items() if copies.kind == "upload"][-10:]
    (kind,) = random.choices(list(CHANGES), CHANGES.values())
    if kind == "upload":
        examples = random.choice((1, 2, 3, 5, 8, 100, 10_000))
        watched.upload(site, examples, random.choice(MASKS), random.randrange(1000), rounds_ago=random.random() < 0.05)
    elif kind == "blob" and uploads:
        copies = random.choice((None, Copies("upload", random.randrange(1000), ("a",))))
        watched.put(random.choice(uploads).key("upload"), copies)
    elif kind == "exclude":
        watched.set_round(dropped=model.round.dropped | {site})
    elif kind == "cap":
        watched.put(f"site/m/{site}", Enrolment("hash", random.choice((None, 4, 20_000))))
    elif kind == "policy":
        watched.set_policy(min_sites=random.randint(1, 6), max_examples=random.choice((None, None, None, 50)))
    elif kind == "forget":
        watched.put(f"entry/m/{site}", None)
    elif kind == "next":
        watched.set_round(number=model.round.number + 1, dropped=frozenset(), restores=None)
    elif kind == "discard":
        watched.set_round(restores=0)


@pytest.mark.parametrize("asked_share", [1.0, 0.3, 0.02])
def test_the_totals_agree_with_walks_over_all_uploads(asked_share):
    codes = set()
    for seed in range(20):
        random = Random(seed)
        watched = Watched(random.choice((4, 12, 60)))
        view, model = watched.view, watched.model
        for _ in range(400):
            change_something(watched, random)
            if random.random() > asked_share:
                continue
            counted = naive_counted(model)
            assert (model.counted, model.excluded) == (
                counted,
                [item for item in model.accepted if item not in counted],
            )
            found = [(item.code, item.sites, item.matrices) for item in obstacles.of(model)]
            assert found == list(naive_obstacles(model))
            so_far = naive_most_beside([receipt.examples for receipt in counted])
            assert obstacles.most_uncapped(model, "x") == max(2 * TIMES_MEDIAN, 30, so_far)
            assert disk_room.reserve(view, "a", disk_room.Need.EXTRA).own_bytes == naive_earlier_bytes(view, model)
            codes.update(code for code, *_ in found)
    assert codes == {"too_few_sites", "exposed_update", "over_cap", "dominant_site"}


def lines_run(work):
    """Of Python, which measures work as no clock on a busy machine can."""
    lines, before = 0, sys.gettrace()

    def trace(*_):
        nonlocal lines
        lines += 1
        return trace

    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(before)
    return lines


def cost_of_one_more(sites, situation):
    watched = Watched(sites + 2)
    view, model = watched.view, watched.model
    for site in watched.sites[:sites]:
        watched.upload(site)
    situation(watched)

    def upload_and_ask(site):
        watched.upload(site)
        rules.is_due(model, 100)
        status.told_to_sites(model, 100)
        exposure.told_to(model, site)
        obstacles.most_uncapped(model, site)
        disk_room.reserve(view, "a", disk_room.Need.EXTRA)

    upload_and_ask(watched.sites[-2])
    return lines_run(lambda: upload_and_ask(watched.sites[-1]))


SITUATIONS = {
    "after a publish": lambda watched: watched.set_round(number=2),
    "after an exclusion": lambda watched: watched.set_round(dropped=frozenset({"site0"})),
    "past the deadline": lambda watched: watched.set_policy(round_every_s=1, min_sites=10_000),
    "held up by a claim": lambda watched: (watched.set_policy(round_every_s=1), watched.upload("site0", 10**9)),
}


@pytest.mark.parametrize("situation", SITUATIONS)
def test_one_more_upload_or_copy_costs_the_same_at_any_number_of_sites(situation):
    assert cost_of_one_more(1000, SITUATIONS[situation]) < 1.1 * cost_of_one_more(10, SITUATIONS[situation])
