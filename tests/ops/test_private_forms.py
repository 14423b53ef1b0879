"""A form has no client to keep an update without noise out of a model whose settings ask for privacy."""

from tests.ops.common.private_forms import push


def test_a_form_needs_the_metric_while_the_settings_name_an_epsilon_unless_it_has_counted(federation):
    early, late = (federation.train(federation.site(name).pull(rank=4)) for name in "ab")
    receipt = push(federation, "a", early)
    federation.admin.set_policy(federation.model, settings={"Epsilon": 3})
    assert push(federation, "b", late, loss=1).get("code") == "not_private"
    assert federation.admin.model_status(federation.model).accepted == 1
    assert push(federation, "a", early) == receipt
    assert "again=2" in push(federation, "b", late, epsilon=2.5)["message"]
    assert push(federation, "b", late, "&again=2", epsilon=2.5)["round"] == 1
