"""Training at a site, with transformers and PEFT. Needs the extra exactmerge[train]."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from exactmerge.train.learner import Learner
    from exactmerge.train.model.frozen import hold_statistics
    from exactmerge.train.round import Round

__all__ = ["Learner", "Round", "hold_statistics"]


def __getattr__(name: str) -> object:
    # torch takes seconds to load, and a mistake in the training file should be reported before that.
    if name in __all__:
        from exactmerge.train import learner
        from exactmerge.train.model import frozen

        return getattr(frozen if name == "hold_statistics" else learner, name)
    raise AttributeError(f"module 'exactmerge.train' has no attribute {name!r}")
