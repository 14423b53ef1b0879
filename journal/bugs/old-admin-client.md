# The admin's client of 0.5.0 misjudges this release's cluster

**Found by:** a model-run test of the fixes to the admin's tools.

**How it showed:** Its `site import` got `revision_required` on a model that had been made anew. Its `audit` failed a sound
version with an odd scale and a very small update.

**Cause:** That import [sends no revision](late-import-reaches-later-model.md), and that audit [measures an update from the
head](drift-with-odd-scale.md).

**Fix:** The upgrade's steps replace the admin's client with the nodes, which its `backup` needs anyway. A new format for
manifests would have made the old audit refuse, and would have shut every old site out too.

**Test:** None. It is a step of the upgrade.
