"""An open bug of the precedent that uploads are judged by."""

import pytest

from exactmerge.errors import Refused
from exactmerge.rounds import admin
from tests.rounds.common.exposure import upload
from tests.rounds.common.obstacles import publish
from tests.rounds.toy import Toy


@pytest.mark.xfail(strict=True, raises=Refused, reason="the precedent outlasts the settings that it was made under")
def test_larger_updates_are_accepted_once_the_admin_has_raised_the_learning_rate():
    toy = Toy(refuse_outliers=True, settings={"learning_rate": 1e-4})
    upload(toy, "xyz", update_norm=1.0)
    publish(toy)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"settings": {"learning_rate": 1e-3}}, 0))
    upload(toy, "xyz", update_norm=10.0)
