"""Real haproxy and nginx, run from the shipped examples with only addresses and paths changed."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

from exactmerge.deploy.files import TLS_FILES
from exactmerge.deploy.ports import take_ports
from tests.ops.tools import ROOT, request, until

EXAMPLES = ROOT / "deploy-examples"


def example(name, changes):
    text = (EXAMPLES / name).read_text()
    for old, new in changes.items():
        assert old in text
        text = text.replace(old, str(new))
    return text


@contextlib.contextmanager
def running(program, arguments, port, cluster):
    url = f"https://127.0.0.1:{port}"
    process = subprocess.Popen([shutil.which(program, path=f"{os.environ['PATH']}:/usr/sbin"), *arguments])

    def answers():
        assert process.poll() is None
        with contextlib.suppress(OSError):
            return request(url, "GET", "/ready", ca=cluster.ca).status == 200

    try:
        until(answers, program)
        yield url
    finally:
        process.terminate()
        process.wait()


def haproxy(cluster, folder, urls=None):
    (port,), urls = take_ports(1), urls or [node.url for node in cluster.nodes]
    changes = {f"{name}.example.org:7420": url.removeprefix("https://") for name, url in zip("abc", urls, strict=True)}
    changes |= {"bind :443": f"bind 127.0.0.1:{port}", "/etc/exactmerge/ca.pem": cluster.ca}
    (folder / "haproxy.cfg").write_text(example("haproxy.cfg", changes))
    return running("haproxy", ["-db", "-f", folder / "haproxy.cfg"], port, cluster)


def nginx(cluster, upstream, folder, defaults="", connections=512, answer_bytes=512 << 20):
    """`defaults` are settings that hold wherever the example has none of its own."""
    (port,), tls = take_ports(1), Path(cluster.ca).parent
    changes = {
        "merge.example.org:443": upstream.removeprefix("https://"),
        "merge.example.org": "localhost",
        "listen 443": f"listen 127.0.0.1:{port}",
        str(512 << 20): answer_bytes,
        "/var/cache/nginx/exactmerge": folder / "cache",
        "/etc/exactmerge/ca.pem": cluster.ca,
        "/etc/exactmerge/region.pem": tls / TLS_FILES["certificate"],
        "/etc/exactmerge/region-key.pem": tls / TLS_FILES["key"],
    }
    return _run_nginx(cluster, folder, port, defaults + example("nginx-cache.conf", changes), connections)


def plain_nginx_cache(cluster, folder):
    """With nginx's defaults. It drops Range so as to keep the whole file, and then finds that it may not."""
    (port,), tls = take_ports(1), Path(cluster.ca).parent
    settings = f"""
        proxy_cache_path {folder}/cache keys_zone=plain:1m;
        server {{
            listen 127.0.0.1:{port} ssl;
            ssl_certificate {tls / TLS_FILES["certificate"]};
            ssl_certificate_key {tls / TLS_FILES["key"]};
            location / {{ proxy_cache plain; proxy_cache_valid 1d; proxy_pass {cluster.url}; }}
        }}"""
    return _run_nginx(cluster, folder, port, settings)


def _run_nginx(cluster, folder, port, settings, connections=512):
    scratch = "".join(
        f"{kind}_temp_path {folder / kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/nginx.pid; events {{ worker_connections {connections}; }}\n"
        f"http {{ access_log off; {scratch}\n{settings} }}"
    )
    return running("nginx", ["-e", "stderr", "-c", folder / "nginx.conf"], port, cluster)
