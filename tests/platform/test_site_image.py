"""The recipe of the sites' image."""

import re
from pathlib import Path


def test_the_sites_image_can_quantize_as_check_advises():
    recipe = (Path(__file__).parents[2] / "deploy-examples/Containerfile.site").read_text()
    assert "quantize" in re.search(r"/source\[(.*?)\]", recipe)[1].split(",")
