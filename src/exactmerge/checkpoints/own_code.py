"""The code that a model brings along, where a library may run it without asking."""

from exactmerge.checkpoints.companions import MODULES, code_among
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout


def refuse_unasked_code(layout: Layout, consent: str) -> None:
    """Transformers wants `trust_remote_code`. Older releases of sentence-transformers trust any local folder."""
    names = [file.name for file in layout.files]
    if MODULES in names and (code := code_among(names)):
        raise Refused(
            f"this embedder comes with Python code from its admin: {', '.join(map(quote, code))}. Older releases of "
            f"sentence-transformers run it unasked as they load the model. To take it, {consent}, and read it first"
        )
