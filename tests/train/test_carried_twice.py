"""At rank 0, carried factors can equal the trained ones, and so have a proof on each version."""

import pytest
from peft import LoraConfig, get_peft_model

from exactmerge.verify import proofs
from tests.train.common.experts import fit, load, site_of
from tests.train.common.overlap import push_for
from tests.train.federation import Federation

pytestmark = pytest.mark.filterwarnings("ignore")
TARGETS = ["q_proj", "lm_head"]


@pytest.mark.parametrize("newest_first", [False, True])
def test_a_folder_is_judged_by_its_own_start(cluster, tmp_path, tiny_model, monkeypatch, newest_first):
    def logged(work, real=proofs.logged):
        return sorted(real(work), key=lambda proof: proof.since is not None, reverse=newest_first)

    monkeypatch.setattr(proofs, "logged", logged)
    federation = Federation(cluster, tmp_path, tiny_model(), TARGETS)
    site, other = site_of(federation, "site"), federation.learner("other", rank=4)
    model = get_peft_model(load(site.pull(0).base), LoraConfig(r=4, target_modules=TARGETS))
    fit(model).save_pretrained(tmp_path / "trained")
    for _ in range(2):
        push_for(other)
        federation.close()
        assert site.pull(0, carry=tmp_path / "trained").carried.reason == "round 1 closed without it"
