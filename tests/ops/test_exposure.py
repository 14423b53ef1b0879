"""The admin and the sites hear of what a version gives away, on a real cluster."""

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Refused
from exactmerge.arithmetic.types import BFLOAT16
from tests.client.federation import WEIGHTS, Federation
from tests.client.roles import as_auditor
from tests.ops.common.backup import push
from tests.ops.tools import request


def test_a_restore_says_what_it_may_give_away(start_cluster, tmp_path, command):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path)
    admin, model = federation.admin, federation.model
    push(federation, "a")
    command(cluster, "backup", "--out", tmp_path / "backup", *as_auditor(admin))
    assert "give away" not in command(cluster, "restore", "--from", tmp_path / "backup")
    admin.delete_model(model, admin.model_status(model).id)
    said = command(cluster, "restore", "--from", tmp_path / "backup")
    assert f"round 1 of {model} is held" in said and "give away" in said and "--accept-exposure" in said


def test_a_rollback_says_what_it_may_give_away_and_a_discard_has_nothing_to_say(cluster, tmp_path, command):
    federation = Federation(cluster, tmp_path)
    federation.advance()
    assert "give away" not in command(cluster, "round", "discard", federation.model)
    said = command(cluster, "round", "rollback", federation.model, "--to", 0)
    assert "give away" in said and "repeats round 1" in said


def test_a_clinic_that_leaves_does_not_publish_the_round_and_a_misspelt_one_does_not_block_it(
    cluster, tmp_path, command
):
    federation = Federation(cluster, tmp_path, min_sites=None)
    admin, model = federation.admin, federation.model
    push(federation, "a", "b")
    federation.site("misspelt")
    assert "--min-sites" not in command(cluster, "site", "revoke", model, "misspelt")
    assert admin.model_status(model).min_sites == 2

    federation.site("leaver").pull(rank=4)
    way_out = f"`exactmerge model policy {model} --min-sites 2`"
    assert way_out in command(cluster, "site", "revoke", model, "leaver")
    assert way_out in command(cluster, "status", model)
    with pytest.raises(Refused, match="at least 3"):
        federation.close()
    command(cluster, *way_out.strip("`").split()[1:])
    assert federation.close().published


def test_the_only_site_of_high_rank_is_told_and_its_round_waits_for_the_admin(cluster, tmp_path, command, caplog):
    federation = Federation(cluster, tmp_path, min_sites=None)
    push(federation, "a", "b")
    site = federation.site("high")
    site.push(federation.train(site.pull(rank=16)), examples=1)
    assert "update of high: it alone has a rank over 4" in command(cluster, "round", "report", federation.model)
    assert federation.close().held and site.latest().stalled
    way_out = f"`exactmerge model policy {federation.model} --accept-exposure`"
    assert all(words in command(cluster, "status", federation.model) for words in (way_out, "update of 'high'"))
    assert (federation.export(held=True) / "README.md").exists()
    with pytest.raises(Refused, match="update of 'high'"):
        federation.admin.approve(federation.model)
    command(cluster, *way_out.strip("`").split()[1:])
    caplog.clear()
    federation.site("a").wait()
    assert "differential privacy" not in caplog.text
    site.wait()
    assert "from version 1, since it alone has a rank over 4; only differential privacy" in caplog.text
    assert [row.site for row in federation.admin.round_report(federation.model).sites if row.flagged] == ["high"]


@pytest.mark.parametrize(
    ("dtype", "tolerance", "decay", "is_a_frozen"),
    [
        (np.float32, 0, 2e-6, False),
        (np.float32, 0.1, 2e-5, False),
        (np.float32, 0.1, 2e-5, True),
        (BFLOAT16, 0, 2e-4, False),
    ],
)
def test_weight_decay_alone_is_no_cover_for_the_one_site_that_trains_a_matrix(
    cluster, tmp_path, dtype, tolerance, decay, is_a_frozen
):
    federation = Federation(cluster, tmp_path, upload_tolerance=tolerance)
    federation.advance()
    federation.admin.set_policy(federation.model, min_sites=3)
    for name in ("a", "b", "rare"):
        start = federation.site(name).pull(rank=4)
        factors = load_file((trained := federation.train(start, 1e-4)) / WEIGHTS)
        for key, values in load_file(start.adapter / WEIGHTS).items():
            if name != "rare" and "layers.0.self_attn.q_proj" in key:
                for _ in range(0 if is_a_frozen and "lora_A" in key else 100):
                    values = values * np.float32(1 - decay)
                factors[key] = values
        save_file({key: values.astype(dtype) for key, values in factors.items()}, trained / WEIGHTS)
        federation.site(name).push(trained, examples=1)
    found = federation.admin.model_status(federation.model).obstacles
    assert [(each.code, each.sites, len(each.matrices)) for each in found] == [("exposed_update", ("rare",), 1)]


def test_an_erasure_takes_no_flag_away_and_hides_no_repeated_round(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, width=16)
    admin, model = federation.admin, federation.model

    def play(*names):
        for site in map(federation.site, names):
            site.push(federation.train(site.pull(rank=8 if site.name == "top" else 4)), examples=1)
        return admin.round_report(model, federation.close().round).exposed

    def etag():
        answer = request(cluster.url, "GET", f"/v1/models/{model}/versions/1/receipts", cluster.admin_token)
        return answer.headers["ETag"]

    before, tagged = play("a", "b", "top", "leaver"), etag()
    alias = admin.erase_site(model, "leaver").alias
    assert list(before) == ["top"] and admin.round_report(model, 1).exposed == before
    admin.rollback(model, 0, wait=True)
    assert play("a", "b", "top", "newcomer").keys() == {"top", "newcomer", alias}
    assert federation.site("newcomer").latest().exposed and etag() != tagged
