import pytest

from examples.plain_peft import three_rounds


@pytest.mark.parametrize(("kind", "dtype", "matrices"), [("llama", "bfloat16", 14), ("gpt2", "float32", 8)])
def test_plain_peft_and_the_commands_keep_promises_4_and_6(kind, dtype, matrices, tiny_model, cluster, tmp_path):
    admin = ["--url", cluster.url, "--token", cluster.admin_token]
    report = three_rounds(tiny_model(kind, dtype), tmp_path, admin, kind)
    assert [row["matrices"] for row in report] == [matrices] * 3
    assert max(row["error"] for row in report) <= 1e-6
    assert max(row["ulps"] for row in report) <= 1
