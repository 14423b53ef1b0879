"""What test_manual.py shares with other tests."""

import re
import textwrap

from tests.ops.tools import ROOT


def block(page, start):
    """The indented block of this page whose first line holds `start`."""
    blocks = re.findall(r"(?m)(?<=\n\n)(?:    .*\n(?:\n(?=    ))?)+", (ROOT / page).read_text())
    (found,) = [textwrap.dedent(text) for text in blocks if start in text.partition("\n")[0]]
    return found


def real_training():
    """The script of docs/sites.md, with one step in its gap."""
    shown = re.search(r"```python\n(.*?)```", (ROOT / "docs/sites.md").read_text(), re.DOTALL)[1]
    step = "model(input_ids=(ids := torch.arange(2, 26)[None]), labels=ids).loss.backward()\n"
    step += "torch.optim.AdamW(model.parameters()).step()"
    imports = "import torch\nfrom peft import PeftModel\nfrom transformers import AutoModelForCausalLM\n"
    return imports + shown.replace("...  # train", step)
