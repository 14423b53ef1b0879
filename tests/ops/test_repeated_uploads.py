"""An upload that is sent again, by any route and at any time, is never given a false answer."""

import io
import json
from pathlib import Path
from types import SimpleNamespace

import pytest

from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.manifest import Receipts
from exactmerge.rounds import admin
from exactmerge.rounds.refusals import Named
from exactmerge.server.gateway.upload.accepting import Incoming
from tests.client.federation import CONFIG, WEIGHTS, Federation
from tests.ops.common.repeated_uploads import FORM, form_of, push_form
from tests.ops.tools import connect, head, request, until
from tests.rounds.toy import Toy


@pytest.mark.parametrize("code", ["untrained", "unverified", "wrong_start"])
def test_a_form_that_vouches_gets_past_a_refusal_only_if_it_quotes_it(cluster, tmp_path, real_default, code):
    """Without the number, it may be an earlier attempt that a paused node has held."""
    federation, vouching = Federation(cluster, tmp_path), "&assume_start=true&version=0&rank=4"
    start = federation.site("a").pull(rank=4)
    folder = start.adapter if code == "untrained" else federation.train(start)
    if code == "wrong_start":
        folder, vouching = federation.train(start, fresh_rank=2), "&assume_start=true&version=0&rank=0"
    refused = push_form(federation, folder).json
    assert push_form(federation, folder, query=vouching).json.get("code") == "refused_before"
    assert refused["code"] == code and "again=1" in refused["message"]
    receipt = push_form(federation, folder, query=vouching + "&again=2").json
    assert receipt["round"] == 1 and push_form(federation, folder).json == receipt


def test_a_form_whose_start_has_expired_is_refused_only_if_it_cannot_have_counted(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, keep_uploads=0, keep_versions=1)
    federation.advance()
    counted, late = (federation.train(federation.site(name).pull(rank=4)) for name in "ab")
    receipt = push_form(federation, counted).json
    federation.advance()
    until(lambda: 1 not in federation.site().latest().kept, "the start to expire")
    assert push_form(federation, counted).json == receipt and receipt["round"] == 2
    assert federation.admin.refusals(federation.model, "a") == []
    assert push_form(federation, late, "b").json["code"] == "round_closed"


def test_the_repeat_of_a_push_that_was_set_aside_says_so_after_a_later_pull_too(cluster, tmp_path):
    federation = Federation(cluster, tmp_path)
    site = federation.site()
    trained = federation.train(site.pull(rank=2))
    site.push(trained, examples=1)
    federation.admin.discard_round(federation.model)
    assert site.pull(rank=2, wait=True, timeout=120).version == 1
    with pytest.raises(Refused) as refusal:
        site.push(trained, examples=1)
    assert refusal.value.code == "set_aside"


def test_a_form_is_not_judged_by_a_held_version(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, hold=True)
    trained = federation.train(federation.site("a").pull(rank=4))
    federation.advance()
    (trained / CONFIG).write_text((trained / CONFIG).read_text().replace(".v0.", ".v1."))
    assert push_form(federation, trained).json["code"] == "not_found"


@pytest.mark.parametrize("fault", ["removed", "changed"])
def test_a_form_that_the_nodes_disk_spoils_is_not_blamed_on_its_site(start_cluster, tmp_path, fault):
    cluster = start_cluster(nodes=1)
    federation = Federation(cluster, tmp_path, width=512)
    body = form_of(federation.train(federation.site("a").pull(rank=64)))
    path, lines = f"/v1/models/{federation.model}/adapters?examples=10", [f"Content-Length: {len(body)}"]
    with connect(cluster.url) as link:
        link.sendall(head("POST", path, federation.tokens["a"], f"Content-Type: {FORM}", *lines) + body[:-1000])
        rest = io.BytesIO(body[-1000:])

        def spooled():
            link.sendall(rest.read(1))  # The form's reader is always one read ahead.
            return list(Path(cluster.dir).glob(f"*/data/forms/*/{WEIGHTS}"))

        (weights,) = until(spooled, "the spooling")
        config = weights.with_name(CONFIG)
        if fault == "removed":
            config.unlink()
        else:
            config.write_text(json.dumps(json.loads(config.read_text()) | {"lora_alpha": 1}))
        link.sendall(rest.read())
        assert link.recv(12) == b"HTTP/1.1 503"
    assert federation.admin.refusals(federation.model) == []


def test_another_coding_gets_no_receipt_while_the_upload_is_lost(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    federation = Federation(cluster, tmp_path)
    site = federation.site("a")
    trained = federation.train(site.pull(rank=4))
    receipt = site.push(trained, examples=10)
    assert push_form(federation, trained).json["upload"] == receipt.upload
    (copy,) = Path(cluster.dir).glob(f"*/data/blobs/*.{receipt.upload}")
    copy.unlink()
    path = f"/v1/models/{federation.model}/latest"
    until(lambda: request(cluster.url, "GET", path, federation.tokens["a"]).json.get("resend"), "the loss to show")
    answer = push_form(federation, trained)
    assert (answer.status, answer.json.get("code")) == (503, "lost")


def repeat_at(node, name, receipts=None):
    """At a node that has the view `node.view`, and learns the toy ledger's only by a sync."""

    async def sync():
        node.view = node.toy.view()

    async def check(test):
        test(node.view)

    async def read_receipts(*_):
        return receipts

    class Call:
        moved_to = None
        services, model = node, property(lambda _: node.view.models["m"])

    node.mirror, node.catalog = SimpleNamespace(sync=sync, check=check), SimpleNamespace(receipts=read_receipts)
    node.store = SimpleNamespace(mirror=SimpleNamespace(view=node.view))  # whose book of receipts is empty
    return Incoming(Call(), "x", Named(1, name), 0, {}).receipt()


async def test_a_node_with_an_old_view_gives_no_receipt_for_an_upload_that_is_set_aside():
    toy = Toy()
    assert toy.commit(toy.accepting("x", "one"))
    node = SimpleNamespace(toy=toy, view=toy.view())
    assert toy.commit(admin.exclude(toy.view(), "m", 1, ["x"], 0))
    with pytest.raises(Refused, match="set aside"):
        await repeat_at(node, "one")


async def test_a_receipt_without_its_factors_denies_no_repeat():
    """As releases before 0.4.0 left them. The same adapter has other bytes today."""
    toy = Toy()
    assert toy.commit(toy.accepting("x", "old"))
    receipts = Receipts(counted=(toy.model().receipt("x"),), dropped=())
    assert toy.commit(toy.closing())
    toy.finish()
    assert toy.commit(toy.accepting("x", "next"))
    with pytest.raises(ExactMergeError) as answer:
        await repeat_at(SimpleNamespace(toy=toy, view=toy.view()), "new", receipts)
    assert answer.value.code == "forgotten"
