import http.client
import json
import os
import re
import subprocess
import sys
from contextlib import closing

from exactmerge import Admin
from exactmerge.server.gateway.app import ROUTES
from tests.ops.common.manual import real_training
from tests.ops.tools import ROOT, request
from tests.train.architectures import tiny


def test_the_examples_of_the_manual_run(start_cluster, tmp_path, real_default):
    cluster = start_cluster(nodes=1, tls=True)
    admin = Admin(cluster.url, cluster.admin_token, ca=cluster.ca)
    tiny("LlamaForCausalLM").save_pretrained(tmp_path / "checkpoint")
    admin.create_model("notes", tmp_path / "checkpoint")
    script = "\n".join(re.findall(r"```sh\n(.*?)```", (ROOT / "docs/http.md").read_text(), re.DOTALL))
    (tmp_path / "train.py").write_text(real_training().replace("work/", ""))
    train = f"{sys.executable} -m exactmerge run --from . -- {sys.executable} train.py"
    script = script.replace('site "$MODEL/adapters', f'{train}\nsite "$MODEL/adapters')
    settings = {"URL": cluster.url, "ADMIN_TOKEN": cluster.admin_token, "CURL_CA_BUNDLE": cluster.ca}
    command = ["bash", "-euo", "pipefail", "-c", script]
    done = subprocess.run(command, cwd=tmp_path, env=os.environ | settings, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stdout + done.stderr
    assert '{"site":"clinic-7","examples":5000}' in done.stdout
    assert (tmp_path / "base/model.safetensors").exists()
    status = json.loads((tmp_path / "last-status.json").read_text())
    assert (status["version"], status["policy"]["min_sites"], status["sites"]) == (1, 3, 0)
    assert admin.status().models == []


def test_openapi_describes_every_public_route(cluster):
    answer = request(cluster.url, "GET", "/v1/openapi.json")
    paths, schemas = answer.json["paths"], answer.json["components"]["schemas"]
    operations = [(path, operation) for path, methods in paths.items() for operation in methods.values()]
    public = [route for route in ROUTES if not route.path.startswith("/peer/")]
    assert len({operation["operationId"] for _, operation in operations}) == len(public)
    for path, operation in operations:
        assert operation["summary"]
        assert [item["name"] for item in operation["parameters"] if item["in"] == "path"] == re.findall("{(.*?)}", path)
    references = set(re.findall(r'"\$ref": "(.*?)"', json.dumps(answer.json)))
    assert references == {f"#/components/schemas/{name}" for name in schemas}
    push = paths["/v1/models/{model}/adapters"]["post"]
    assert [item["name"] for item in push["parameters"] if item["required"]] == ["model", "examples"]
    assert push["responses"]["200"]["content"]["application/json"]["schema"]["$ref"].endswith("/Receipt")
    delete = paths["/v1/models/{model}"]["delete"]
    assert [item["name"] for item in delete["parameters"] if item["required"]] == ["model", "id"]
    assert paths["/ready"]["get"]["security"] == []


def test_nodes_follow_rfc_9110(federation):
    url, token, model = federation.urls[0], federation.cluster.admin_token, f"/v1/models/{federation.model}"
    file = f"{model}/versions/0/base"
    with closing(http.client.HTTPConnection(url.removeprefix("http://"))) as node:  # A stray body would spoil the next.
        for path in ("/ready", file, f"{model}/versions/0/manifest", f"{model}/versions/0/pull.tar?rank=2"):
            found = {}
            for method in ("HEAD", "GET"):
                node.request(method, path, headers={"Authorization": f"Bearer {token}"})
                answer = node.getresponse()
                found[method] = (answer.status, answer.getheader("Content-Type"), answer.getheader("Content-Length"))
                body = answer.read()
            assert found["HEAD"] == found["GET"] == (200, found["GET"][1], str(len(body)))

    def ask(**headers):
        return request(url, "GET", file, token, headers={k.replace("_", "-"): v for k, v in headers.items()})

    whole, wrong = ask(), request(url, "POST", "/ready")
    etag = whole.headers["ETag"]
    assert (wrong.status, wrong.headers["Allow"], request(url, "GET", "/nowhere").status) == (405, "GET, HEAD", 404)
    assert request(url, "GET", file).headers["WWW-Authenticate"].startswith("Bearer")
    assert ask(Range="bytes=99999999-").headers["Content-Range"] == f"bytes */{len(whole.body)}"
    assert [ask(If_None_Match=tag).status for tag in ("*", f'"x", W/{etag}', '"x"')] == [304, 304, 200]
    assert [ask(If_Match=tag).status for tag in ("*", f'"x", {etag}', f"W/{etag}")] == [200, 200, 412]
    assert request(url, "PATCH", f"{model}/policy", token, iter([b'{"keep_', b'versions": 5}'])).status == 200
    assert federation.admin.model_status(federation.model).policy.keep_versions == 5
    assert request(url, "PUT", "/live", body=iter([b"."])).status == 411
