"""A backup's snapshots as candidates. A ledger that is founded for one has no models until they are restored."""

from itertools import starmap
from pathlib import Path

from exactmerge.client.admin.backup import snapshots
from exactmerge.formats.documents import encode
from exactmerge.recovery.survey import Candidate, Survey
from exactmerge.rounds.archive.backup import lasting_of
from exactmerge.rounds.archive.saved_view import as_view
from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.state.ledger import Put


def add_snapshots(survey: Survey, place: str | Path, key_file: str | Path | None) -> None:
    for snapshot in snapshots(place, key_file=key_file):
        log = [Put(f"log/{number}", encode(line)) for number, line in enumerate(snapshot.backup.log)]
        view = as_view(snapshot.backup.models, [*log, *starmap(Put, lasting_of(snapshot.backup).facts())])
        survey.add(
            Candidate(f"snapshot:{snapshot.id}", view, gaps=snapshot.backup.gaps, taken_in=snapshot.backup.lineage)
        )
        survey.newest_backup = Witness(position=snapshot.backup.lineage.position)
