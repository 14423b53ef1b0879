"""Folds whose patches are guided by the version's spill, while nodes fail."""

from exactmerge.client.http.versions import get_version
from tests.drivers.folded import DEFERRABLE
from tests.faults import patches
from tests.simulation.common.folds import FATES, fail_at, names
from tests.simulation.common.keeping_folds import folding, lose
from tests.simulation.runner import Run, simulate, simulate_each


def fail_with_guides(cluster, fate):
    patches.guide_small_patches()
    return fail_at(cluster, "before_folding", fate)


def test_another_node_guides_the_patch_if_the_first_fails():
    runs = (Run(fail_with_guides, (fate,), seed) for seed, fate in enumerate(FATES))
    assert list(simulate_each(runs, 2)) == [[]] * len(FATES)


def with_a_spill_lost(cluster):
    patches.guide_small_patches()
    model, free = folding(cluster)
    tile = next(result for result in model.manifest().shards if result.against and result.spill.size)
    lose(cluster, cluster.ledger.view().model(model.name).blob(tile.blob, 2))
    free.update(names(cluster))
    model.check_export()
    transport, fold = model.admin.transport, cluster.ledger.view().model(model.name).versions[2].exact_manifest
    exact = model.admin.run(get_version(transport, model.name, 2, fold))
    return sum(result.has_guide for result in exact.manifest.shards)


def test_a_fold_goes_on_without_a_spill_that_is_lost():
    assert simulate(with_a_spill_lost) == DEFERRABLE - 1
