"""Fields that a later release has added."""

import msgspec
import pytest

from exactmerge import Refused
from exactmerge.formats import api
from exactmerge.formats.documents import decode
from exactmerge.rounds.archive.backup import Backup


def test_a_later_releases_policy_is_passed_over_in_an_answer_and_refused_in_a_request():
    later = b'{"hold": true, "later": 1}'
    assert decode(later, api.Policy, "the answer").hold
    with pytest.raises(Refused, match="unknown field `later`"):
        decode(b'{"policy": %s}' % later, api.NewModel, "the request")
    schemas = msgspec.json.schema_components([api.ClusterStatus, api.Latest, api.Draft, Backup])[1]
    assert not [name for name, schema in schemas.items() if schema.get("additionalProperties") is False]
