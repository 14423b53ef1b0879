"""What a round still lacks. Mergers ask several times a second, so the answers are kept until something is lost."""

from collections.abc import Set

from exactmerge.formats.layout import Layout
from exactmerge.formats.shards import Shard
from exactmerge.rounds import rules
from exactmerge.rounds.state.view import Model, View


def missing(view: View, model: Model, shards: Set[int]) -> set[int]:
    """Those of the shards that have no result that counts."""
    if model.spoilt is None or model.spoilt[0] != view.losses:
        model.spoilt = view.losses, {shard for shard in model.results if not rules.has_result(view, model, shard)}
    spoilt = (shard for shard in model.spoilt[1] & shards if not rules.has_result(view, model, shard))
    return set(shards).difference(model.results).union(spoilt)


def lacks_its_head(view: View, model: Model, layout: Layout, shard: Shard) -> bool:
    """Whether it is a tile that cannot be finished yet."""
    return not shard.heads and not rules.has_result(view, model, layout.head_shard(shard.matrices.start).number)
