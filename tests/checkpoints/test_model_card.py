"""The name of a base, as PEFT's own writer puts it into a card."""

import pytest
from huggingface_hub import ModelCardData

from exactmerge.checkpoints.model_card import named_base

LONG = "/mnt/c/Users/Meridian Care Network/Clinic of the Northern Valley/Documents/notes model/" * 3


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize(
    "start", ["", "/St Mary's", "/a: b/Mary's #2", "/Zürich 病院", "/two  spaces", '/a\t"b"\\ 病é']
)
def test_a_path_is_read_as_yaml_wrote_it(tmp_path, start, line_end):
    (tmp_path / "adapter_config.json").write_text('{"peft_type": "LORA"}')
    for name in (f"{start}/work/base", f"{start}{LONG}work/base"):
        card = f"---\n{ModelCardData(base_model=name, library_name='peft').to_yaml()}\n---\n"
        (tmp_path / "README.md").write_text(card, newline=line_end)
        assert named_base(tmp_path, tmp_path / "base").name == name
