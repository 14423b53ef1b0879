"""Keeps Hugging Face's libraries from calling the Hub unasked. See journal/hub-kernels.md.

Left alone, they download kernels and run them beside a site's records, and fail or hang where the Hub is out of reach.
`HF_HUB_OFFLINE` would stop that too, but also the downloads that a program does ask for.
"""

import gc
import logging
import os
import sys

# Off by default. With 1, transformers and bitsandbytes fetch fused kernels from the Hub, which can speed up a step,
# by an amount that we have not measured. It is off since that runs downloaded code beside a site's records, and fails
# or hangs without the internet. Turn it on if the site reaches the Hub and trusts those kernels.
# See journal/hub-kernels.md.
KERNELS_VARIABLE = "USE_HUB_KERNELS"
# bitsandbytes has no switch. It fetches the first as it is imported, and uses its own code if one fails to load.
BITSANDBYTES_KERNELS = ("kernels-community/quantization-bitsandbytes", "kernels-community/bitsandbytes-mps")


def are_kernels_wanted() -> bool:
    return os.environ.get(KERNELS_VARIABLE, "").lower() in ("1", "true", "yes", "on", "y")


def stop_unasked_calls() -> None:
    """Sets the libraries' defaults, for this process and those that it starts. What the user has set stays."""
    os.environ.setdefault("HF_HUB_DISABLE_TELEMETRY", "1")
    if are_kernels_wanted():
        return
    if not _has_a_model_with_kernels():  # It would raise in `train()` once they are switched off.
        os.environ.setdefault(KERNELS_VARIABLE, "0")
    own = os.environ.get("LOCAL_KERNELS", "")
    absent = [f"{name}={os.devnull}" for name in BITSANDBYTES_KERNELS if f"{name}=" not in own]
    os.environ["LOCAL_KERNELS"] = ":".join(filter(None, [own, *absent]))
    logging.getLogger("bitsandbytes.backends.cpu.ops").addFilter(lambda note: os.devnull not in note.getMessage())


def _has_a_model_with_kernels() -> bool:
    """A notebook may load its model first, and import exactmerge later."""
    kind = getattr(sys.modules.get("transformers.modeling_utils"), "PreTrainedModel", None)
    models = (each for each in gc.get_objects() if issubclass(type(each), kind)) if kind else ()
    return any(getattr(model, "use_kernels", False) for model in models)
