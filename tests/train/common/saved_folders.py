"""What test_saved_folders.py shares with other tests."""

from peft import PeftModel

from tests.train.architectures import nudge


def save_trained(base, start, out):
    nudge(PeftModel.from_pretrained(base, start.adapter, is_trainable=True), 1e-3).save_pretrained(out)
    return out
