"""Each way in which transformers renames, ties or fuses a checkpoint's tensors as it loads them."""

import pytest
import torch
import transformers
from peft import LoraConfig, get_peft_model
from safetensors.torch import load_file, save_file

from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.peft.starting import target_modules
from exactmerge.formats.proof import Verdict
from exactmerge.verify.judging import judge_folder
from exactmerge.verify.pulls import leave
from exactmerge.verify.trainer.verifier import WrongStart
from tests.train.architectures import outputs, tiny
from tests.train.common.architectures import CASES


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(("saved", "config", "loaded", "keys", "targets"), CASES)
def test_the_pulled_base_is_verified_and_one_changed_entry_is_not(tmp_path, saved, config, loaded, keys, targets):
    def step(change):
        base = getattr(transformers, loaded).from_pretrained(tmp_path / "base")
        model = get_peft_model(base, LoraConfig(r=2, target_modules=target_modules(layout, layout.matrices)))
        [each for name, each in model.named_parameters() if "base_layer.weight" in name][-1].data[-1, -1] += change
        outputs.__wrapped__(model).square().mean().backward()
        torch.optim.SGD(model.parameters(), 0.1).step()
        return model

    tiny(saved, **config).save_pretrained(tmp_path / "base")
    if keys:
        file = tmp_path / "base/model.safetensors"
        save_file({keys(key): values for key, values in load_file(file).items()}, file)
    layout, stamp = Checkpoint(tmp_path / "base").layout(targets), Stamp(saved, 1, loaded, 0, (0,))
    leave(tmp_path, tmp_path, layout, stamp)
    with pytest.raises(WrongStart):
        step(1e-5)
    step(0).save_pretrained(tmp_path / "trained")
    assert judge_folder(tmp_path / "trained", layout, stamp) == Verdict("verified")
