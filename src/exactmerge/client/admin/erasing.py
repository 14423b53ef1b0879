"""The part of `Admin` that erases a site, and looks for it in backups."""

from collections.abc import Sequence
from pathlib import Path

from exactmerge.client.admin import leaving
from exactmerge.client.admin.changing import change
from exactmerge.client.admin.oversight import Oversight, site_route
from exactmerge.client.http.transport import route
from exactmerge.errors import Refused
from exactmerge.formats.api import ClusterStatus
from exactmerge.formats.names import check_site_name
from exactmerge.formats.people import Erased

ERASE_S = 3600.0  # for which a node may be silent while it goes through the log and the scores


class Erasing(Oversight):
    def erase_site(
        self, model: str, site: str, backups: Sequence[str | Path] = (), *, key_file: str | Path | None = None
    ) -> Erased:
        """Remove a site's uploads, name, metrics and scores for good. Its upload to the round under way is set aside.

        The answer names the snapshots that still have it: those in `backups`, or else those that the log knows of.
        For a deleted model, this takes the name out of the log.
        """
        from exactmerge.client.admin.backup.finding import snapshots_naming  # It loads numpy.

        site, cluster = check_site_name(site), self.run(self.transport.get(route("status"), ClusterStatus))
        present = {each.name for each in cluster.models}
        before = None
        try:
            before = self.site_history(model, site)
        except Refused as refusal:  # It may be erased already, or be of a deleted model. The erasure itself tells.
            if refusal.code not in ("not_found", "conflict"):
                raise
        logged = leaving.snapshots_in_log(self.log_lines(), model, site)
        ids = [each for source in backups for each in snapshots_naming(source, model, site, key_file, logged)]
        ids = ids if backups else logged
        self.run(change(self.transport, "DELETE", site_route(model, site), object, hold_s=ERASE_S))
        stays = list(leaving.in_other_models(self.log_lines(), site, present))
        stays += leaving.elsewhere(ids, bool(backups), cluster)
        if before is None:
            return Erased(model, site, "", [], None, ids, [leaving.WITHOUT_HISTORY, *stays])
        after = self.site_history(model, before.alias)
        stays[:0] = leaving.in_the_model(after)
        set_aside = max({*after.set_aside} - {*before.set_aside}, default=None)
        return Erased(model, site, after.alias, [each.version for each in after.versions], set_aside, ids, stays)
