"""Open bugs of a training site's part in the rounds."""

import contextlib
from types import SimpleNamespace

import pytest
import torch

from exactmerge import Refused, Site, Unavailable
from exactmerge.cli.main import run
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.train import patience
from tests.ops.tools import until
from tests.train.common.command import command
from tests.train.common.overlap import held, push_for, step
from tests.train.common.scoring import NOTES
from tests.train.federation import TOKENS, Federation

__all__ = ["command"]
pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def federation(start_cluster, tmp_path, tiny_model):
    """With one node, no lag between nodes can hide a bug."""
    return Federation(start_cluster(nodes=1), tmp_path, tiny_model())


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="the check's download is noted as the folder's pull")
def test_a_pull_waits_for_no_later_version_than_the_one_that_a_check_has_seen(federation, tmp_path):
    site = Site(federation.url, federation.token("a"), tmp_path / "a")
    site.pull(rank=2)
    push_for(federation.learner("other", rank=2))
    federation.close()
    (notes := tmp_path / "notes.txt").write_text("\n".join(NOTES))
    run(["check", str(notes), "--dir", str(tmp_path / "a"), "--url", federation.url, "--token", federation.token("a")])
    assert site.pull(rank=2, wait=True, timeout=0.1).version == 1


@pytest.mark.usefixtures("always_short_of_time")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a push that is refused as paused drops the work")
def test_a_paused_site_drops_the_steps_that_it_took_ahead_of_its_version(federation):
    admin, model = federation.admin, federation.model
    learner, other = (federation.learner(name, rank=2) for name in ("site", "other"))
    with contextlib.closing(learner.rounds(overlap=True)) as rounds:
        step(round := next(rounds))
        round.push(5)
        step(round := next(rounds), seed=1)
        until(lambda: admin.model_status(model).accepted, "the upload")
        admin.pause_site(model, "site")
        federation.close()
        until(round.time_is_up, "the site to see its pause")
        round.push(5)
        push_for(other)
        federation.close()
        admin.resume_site(model, "site")
        next(rounds)
        other.load_newest()
        torch.testing.assert_close(held(learner), held(other))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Learner is done with a round that has refused it")
def test_a_learner_takes_its_round_again_once_the_precedent_that_refused_it_is_cleared(federation, monkeypatch):
    admin, model = federation.admin, federation.model
    admin.set_policy(model, refuse_outliers=True)
    learner, *others = (federation.learner(name, rank=2) for name in "abc")
    for each in (learner, *others):
        push_for(each)
    federation.close()
    push_for(others[0])
    with contextlib.closing(learner.rounds()) as rounds:
        (round := next(rounds)).model(input_ids=TOKENS, labels=TOKENS).loss.backward()
        torch.optim.AdamW(round.model.parameters(), 5e-2).step()
        round.push(5)
        if [each.code for each in admin.refusals(model)] != ["outlier"]:
            pytest.fail("the large step was not refused")
        admin.clear_precedent(model)
        monkeypatch.setattr(learner.site, "wait", lambda **_: federation.close())  # or it would wait for ever
        assert next(rounds).number == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`behind` passes for an outage, and is no site's trouble")
def test_the_admin_sees_a_site_whose_folder_is_ahead_of_a_restored_model(federation, command, monkeypatch):
    admin, errors = federation.admin, []
    federation.token("site")
    back_up(admin, federation.folder / "backup")
    for _ in range(2):
        command("--rounds", 1, "--steps", 1)
        federation.close()
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, federation.folder / "backup", accept_exposure=True)

    def look(_):
        errors.append(admin.sites(federation.model)[0].last_error)
        if len(errors) == 2:
            raise KeyboardInterrupt

    monkeypatch.setattr(patience, "time", SimpleNamespace(sleep=look))
    _, rounds, said = command("--rounds", 1, "--steps", 1, "--patience", "1s")
    assert rounds or any(errors) or admin.sites(federation.model)[0].last_error, said


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="claims are judged only by each other")
def test_it_shows_if_most_sites_claim_their_tokens_as_examples(federation):
    """Each site trains on 4 rows of 16 tokens."""
    with contextlib.suppress(Refused):
        for seed, examples in enumerate((4, 64, 64, 64)):
            step(round := next(federation.learner(f"site{seed}", rank=2).rounds()), seed)
            round.push(examples)
    rows = federation.admin.round_report(federation.model).sites
    assert [row.site for row in rows if row.examples > 4 and not row.flagged] == []


def negate(module, inputs, output):
    return -output


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="own code is named, and its effect is not tested")
def test_an_allowed_hook_that_changes_every_answer_is_refused(federation):
    round = next(federation.learner("site", rank=2, own_code="*").rounds())
    round.model.get_base_model().model.norm.register_forward_hook(negate)
    step(round)
    with pytest.raises(Refused):
        round.push(4)
