"""A push that counted is not called refused where neither the token nor the folder tells of the site's move."""

import pytest

from exactmerge import Refused, Site


@pytest.mark.parametrize("then", ["pull and rotate", "rotate", "pull and undo"])
def test_a_push_that_counted_before_a_take_over_is_not_called_refused(federation, then):
    admin, start = federation.admin, (site := federation.site()).pull(rank=4)
    trained, unsent = federation.train(start), federation.train(start)
    receipt = site.push(trained, 1)
    federation.close()
    admin.create_model(heir := f"{federation.model}-2", base=start.base, max_rank=8)
    admin.take_over_sites(heir, federation.model)
    assert site.follow()
    if "pull" in then:
        site.pull(rank=4)
    if "rotate" in then:
        site = Site(
            federation.urls, admin.rotate_token(heir, site.name), site.workspace.folder, ca=federation.cluster.ca
        )
    else:
        admin.take_over_sites(federation.model, heir, accept_differences=True)
        assert site.follow()
    assert site.push(trained, 1) == receipt
    with pytest.raises(Refused):
        site.push(unsent, 1)
    assert site.push(federation.train(site.pull(rank=4)), 1).model == site.model
