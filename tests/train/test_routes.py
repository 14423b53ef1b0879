"""An adapter is one upload by every pair of routes, on every kind of layout, whatever the admin does in between."""

import json
import secrets
import shutil
from itertools import product

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Admin, ExactMergeError, Site
from exactmerge.client.site.push.judging import read_saved
from tests.client.federation import CONFIG, WEIGHTS
from tests.ops.tools import request
from tests.train.architectures import tiny

SMALL = {"intermediate_size": 32}
LAYOUTS = {
    "plain": ("LlamaForCausalLM", SMALL, {"targets": ["q_proj"], "group_weights": 1}),
    "groups": ("LlamaForCausalLM", SMALL, {"targets": ["q_proj", "v_proj"], "group_weights": 1 << 20}),
    "extras": ("LlamaForCausalLM", SMALL, {"targets": ["q_proj"], "extras": ["norm"], "group_weights": 1}),
    "experts": ("GptOssForCausalLM", SMALL, {"targets": ["q_proj", "experts"], "group_weights": 1 << 20}),
}
ROUTES = ("folder", "form", "memory")
PAIRS = list(product(ROUTES, repeat=2))


class Scene:
    """Each pair of routes has a site, with one adapter that names no start. Each push comes from a new folder."""

    def __init__(self, cluster, folder, kind):
        self.cluster, self.folder, self.model = cluster, folder, f"m{secrets.token_hex(4)}"
        name, changes, self.options = LAYOUTS[kind]
        tiny(name, **changes).save_pretrained(folder / "base")
        self.admin = Admin(cluster.url, cluster.admin_token)
        self.admin.create_model(self.model, folder / "base", max_rank=8, min_sites=1, **self.options)
        self.tokens = dict(
            zip(PAIRS, self.admin.add_sites(self.model, list(map("-".join, PAIRS))).values(), strict=True)
        )
        pulled = (site := self.site(PAIRS[0])).pull(rank=4).adapter
        layout = site.fetch().layout
        assert (len(layout.parts) < len(layout.matrices)) == (self.options["group_weights"] > 1)
        self.adapters = {pair: self._trained(pulled, seed) for seed, pair in enumerate(PAIRS)}

    def _trained(self, pulled, seed):
        out, random = shutil.copytree(pulled, self.folder / f"trained-{seed}"), np.random.default_rng(seed)
        moved = {key: each + random.normal(0, 1e-3, each.shape) for key, each in load_file(out / WEIGHTS).items()}
        save_file({key: each.astype("f4") for key, each in moved.items()}, out / WEIGHTS)
        (out / CONFIG).write_text(json.dumps(json.loads((out / CONFIG).read_text()) | {"revision": None}))
        return out

    def site(self, pair):
        return Site(self.cluster.url, self.tokens[pair], self.folder / secrets.token_hex(4))

    def push(self, pair, route, query="&assume_start=true&rank=0&version={}"):
        """The model, round and name of the upload whose receipt it gets, or else the error's code."""
        adapter = self.adapters[pair]
        if route == "form":
            lead = b'--x\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n'
            fields = ((b"config", CONFIG), (b"weights", WEIGHTS))
            form = b"".join(lead % (field, (adapter / name).read_bytes()) for field, name in fields) + b"--x--\r\n"
            path = f"/v1/models/{self.model}/adapters?examples=1" + query.format(self.admin.latest(self.model).version)
            kind = {"Content-Type": "multipart/form-data; boundary=x"}
            answer = request(self.cluster.url, "POST", path, self.tokens[pair], form, kind).json
            return answer.get("code") or (answer["model"], answer["round"], answer["upload"])
        with self.site(pair) as site:
            start = site.pull(rank=0)
            try:
                if route == "folder":
                    receipt = site.push(adapter, 1, assume_start=True)
                else:
                    records = read_saved(adapter, site.workspace, site.fetch(), start.stamp, True).records
                    receipt = site.push_factors(records, 1, start.stamp, assume_start=True)
            except ExactMergeError as error:
                return error.code
        return receipt.model, receipt.round, receipt.upload

    def push_all(self, turn):
        return {pair: self.push(pair, pair[turn]) for pair in PAIRS}

    @property
    def accepted(self):
        return self.admin.model_status(self.model).accepted

    def close(self):
        self.admin.close_round(self.model, wait=True, timeout=120)

    def take_over(self):
        old, self.model = self.model, f"{self.model}-heir"
        self.admin.create_model(self.model, self.folder / "base", self.options["targets"], like=old)
        self.admin.take_over_sites(self.model, old)
        return old


@pytest.mark.parametrize("kind", LAYOUTS)
def test_a_repeat_gets_the_first_receipt_and_never_counts_again(cluster, tmp_path, kind):
    scene = Scene(cluster, tmp_path, kind)
    receipts = scene.push_all(0)
    assert scene.accepted == len(PAIRS), receipts
    scene.admin.set_policy(scene.model, upload_tolerance=0.1)
    assert scene.push_all(1) == receipts
    # From memory, an extra is given as its change from the start. On a later start nothing shows that it is the same.
    known = [pair for pair in PAIRS if kind != "extras" or "memory" not in pair]
    # A push from memory names its start, so with a later one it is a push to another round, and that is refused.
    later = {pair: "wrong_start" if pair[1] == "memory" else receipts[pair] for pair in known}
    for change in (scene.close, scene.take_over):
        old = change()
        assert {pair: scene.push(pair, pair[1]) for pair in known} == later
        assert scene.accepted == 0
    scene.admin.delete_model(old, scene.admin.model_status(old).id)
    gaps = {"folder": "unknown", "form": "forgotten", "memory": "wrong_start"}
    assert [scene.push(pair, pair[1]) for pair in known] == [gaps[pair[1]] for pair in known]
    assert scene.accepted == 0


@pytest.mark.parametrize("kind", ["groups", "extras"])
def test_nothing_vouches_for_a_withdrawn_adapter(cluster, tmp_path, kind):
    scene = Scene(cluster, tmp_path, kind)
    scene.push_all(0)
    for pair in PAIRS:
        scene.site(pair).withdraw()
    scene.admin.discard_round(scene.model)
    assert set(scene.push_all(1).values()) <= {"withdrawn", "set_aside"}
    assert scene.accepted == 0


@pytest.mark.parametrize("kind", ["groups", "extras"])
def test_a_refusal_by_any_route_ends_a_form_that_is_still_on_its_way(cluster, tmp_path, kind):
    scene = Scene(cluster, tmp_path, kind)
    pairs = [pair for pair in PAIRS if pair[1] == "form"]
    for pair in pairs:
        scene.admin.pause_site(scene.model, "-".join(pair))
        assert scene.push(pair, pair[0]) == "paused"
        scene.admin.resume_site(scene.model, "-".join(pair))
        assert scene.push(pair, "form") == "refused_before"
    assert scene.accepted == 0


@pytest.mark.parametrize("kind", LAYOUTS)
def test_a_form_that_is_refused_for_its_start_ends_a_pack_on_its_way(cluster, tmp_path, monkeypatch, kind):
    scene, pair, held = Scene(cluster, tmp_path, kind), PAIRS[0], []

    def hold(_client, _model, round, name, buffers, *_):
        held.append((f"/v1/models/{scene.model}/rounds/{round}/uploads/{name}", b"".join(buffers)))
        raise ExactMergeError("a proxy holds it up", "unknown")

    monkeypatch.setattr("exactmerge.client.site.push.sending.send_pack", hold)
    assert scene.push(pair, "folder") == "unknown"
    assert scene.push(pair, "form", "&rank=99&version={}") == "invalid"
    ((path, pack),) = held
    assert request(cluster.url, "PUT", path, scene.tokens[pair], pack).json.get("code") == "refused_before"

    scene.admin.change_settings(scene.model, {"epsilon": 3})
    assert request(cluster.url, "PUT", f"{path}?again=9", scene.tokens[pair], pack).json.get("code") == "not_private"
    lost = request(cluster.url, "PUT", f"{path}?again=9&had_receipt=true", scene.tokens[pair], pack)
    assert lost.json.get("round") == 1


def test_a_folder_without_a_pull_gets_the_receipt_and_is_not_made(cluster, tmp_path):
    scene = Scene(cluster, tmp_path, "plain")
    sent, unsent = PAIRS[:2]
    upload, site = scene.push(sent, "form")[2], scene.site(sent)
    assert site.push(scene.adapters[sent], 1).upload == upload
    with pytest.raises(ExactMergeError, match="nothing has been pulled") as refusal:
        site.push(scene.adapters[unsent], 1)
    assert refusal.value.code == "wrong_start" and not site.workspace.folder.exists()


def test_a_form_gets_its_receipt_at_the_model_that_it_left_with_a_later_token(cluster, tmp_path):
    scene, pair = Scene(cluster, tmp_path, "plain"), PAIRS[0]
    receipt, old = scene.push(pair, "form"), scene.take_over()
    scene.tokens[pair], scene.model = scene.admin.rotate_token(scene.model, "-".join(pair)), old
    assert scene.push(pair, "form") == receipt
