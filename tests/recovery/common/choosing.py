"""What test_choosing.py shares with other tests."""

from exactmerge.recovery.survey import Candidate, Survey
from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.state.facts import Cluster

NEW = Cluster("new", 3)


def survey_of(*views, **others):
    """Each is the note of a node that has stopped there."""
    survey = Survey(witnesses={f"n{n}": Witness.of(view) for n, view in enumerate(views)}, **others)
    for number, view in enumerate(views):
        survey.add(Candidate(f"note:n{number}", view))
    return survey
