"""A restore undoes an erasure that was a mistake, and the site sends the same upload again."""

import pytest

from exactmerge import Admin
from exactmerge.client.admin.backup import back_up, restore


@pytest.mark.parametrize("is_erased_again", [False, True])
@pytest.mark.parametrize("way", ["copy", "restore"])
def test_going_back_keeps_that_upload_unless_it_was_erased_again(one_machine, tmp_path, way, is_erased_again):
    scene = one_machine()
    admin, model, site = scene.admin, scene.model, scene.site("a")

    def go_back(name):
        admin.delete_model(model, admin.model_status(model).id)
        restore(admin, tmp_path / name)

    back_up(admin, tmp_path / "first")
    trained = scene.train(site.pull(rank=4))
    first = site.push(trained, examples=1)
    admin.erase_site(model, "a")
    go_back("first")
    scene.tokens["a"] = admin.rotate_token(model, "a")
    assert scene.site("a").push(trained, examples=1).upload == first.upload
    with Admin(scene.urls, admin.add_admin("auditor", "auditor")) as auditor:
        back_up(auditor, tmp_path / "second")
    copy = scene.copy_ledger()
    if is_erased_again:
        admin.erase_site(model, "a")
    if way == "copy":
        scene.choose_copy(copy)
    else:
        go_back("second")
    assert [(row.site, row.excluded) for row in admin.round_report(model, 1).sites] == [("a", is_erased_again)]
