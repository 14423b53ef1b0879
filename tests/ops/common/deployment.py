"""What test_deployment.py shares with other tests."""

from pathlib import Path

from exactmerge.deploy import processes


def stop(cluster, *names):
    processes.stop([Path(cluster.dir, "run", f"{name}.pid") for name in names])
