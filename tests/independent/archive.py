"""Backs up and audits a cluster while it is being broken, and afterwards restores those backups on another."""

import json
import os
import shutil
import subprocess

from exactmerge import Admin, Refused
from tests.drivers.programs import run, wait_until
from tests.independent import tensors
from tests.independent.hosts import EXACTMERGE
from tests.independent.line import Line

BACKUP_EVERY_S = 6
MOST_RESTORES = 8


def state_of(admin, model):
    """By the subjects of the admin's changes."""
    policy = admin.model_status(model).policy
    state = {field: getattr(policy, field) for field in ("hold", "settings", "upload_tolerance")}
    for site in admin.sites(model):
        state |= {f"cap of {site.name}": site.max_examples, f"revocation of {site.name}": site.revoked}
    return state


def _command(load, event, *words):
    options = [
        "--json",
        "--url",
        ",".join(load.urls),
        "--token",
        load.auditor_token,
        *["--ca", load.ca] * bool(load.ca),
    ]
    result = subprocess.run([*EXACTMERGE, *words, *options], capture_output=True, text=True)
    event.update(status=result.returncode, output=result.stdout[:600] + result.stderr[-600:])
    return json.loads(result.stdout)


def keep_backups(load):
    """One folder gets snapshot after snapshot, and is pruned. Each of its states is kept."""
    while not load.stopped.is_set():
        with load.call("backup", "admin") as event:
            saved = _command(load, event, "backup", "--out", load.folder / "backup")
            if event["status"] == 0:
                event.update(version=saved["versions"][load.model], copy=f"backups/{next(load.serial)}")
                shutil.copytree(load.folder / "backup", load.folder / event["copy"], copy_function=os.link)
                run(*EXACTMERGE, "snapshot", "prune", "--from", load.folder / "backup", "--keep", 2)
        with load.call("audit", "admin") as event:
            audit = _command(load, event, "audit", load.model)
            # Status 5 says that the uploads have expired meanwhile.
            event.update(version=audit.get("version"), verdict=event["status"] != 5 and audit.get("verdict"))
            event.update(problems=audit.get("problems", []))
        load.stopping.wait(BACKUP_EVERY_S)
        if load.stopping.is_set():
            return


def restore_backups(load):
    backups = [e for e in load.events if e["kind"] == "backup" and "copy" in e]
    folder = load.folder / "elsewhere"
    cluster = json.loads(run(*EXACTMERGE, "up", "--dir", folder, "--nodes", 1, "--json"))
    url, token = cluster["nodes"][0]["url"], cluster["admin_token"]
    elsewhere = ("env", f"XDG_STATE_HOME={folder}", *EXACTMERGE)  # a machine that knows of no later snapshot
    try:
        with Admin(url, token, progress=False) as admin:
            for backup in backups[:: max(1, -(-len(backups) // MOST_RESTORES))]:
                source = ["--from", load.folder / backup["copy"], "--model", load.model]
                facts = {"version": backup["version"], "saved": (backup["began"], backup["ended"])}
                with load.call("restore", "admin", **facts) as event:
                    run(*elsewhere, "restore", *source, "--accept-exposure", "--url", url, "--token", token)
                    _go_on(load, admin, Line(url, token, None), event)
                    admin.delete_model(load.model, admin.model_status(load.model).id)
    finally:
        run(*EXACTMERGE, "down", "--dir", folder)
    shutil.rmtree(load.folder / "backups", ignore_errors=True)


def _go_on(load, admin, line, event):
    """Records the restored version, and the one that its round under way gives with no more uploads."""
    model, version, out = load.model, event["version"], load.folder / "restored"
    event.update(state=state_of(admin, model), counted=[], dropped=[])
    event["manifest"] = admin.export(model, out, version=version, dtype="float64").manifest
    event["base"] = tensors.read(out / "model.safetensors")
    admin.set_policy(model, min_sites=1, hold=False)
    for site in admin.sites(model):
        if site.max_examples:
            admin.cap_site(model, site.name, None)
    status = admin.model_status(model)
    if status.version > version or status.accepted or not status.open:
        try:
            admin.close_round(model, round=version + 1, wait=True, timeout=60)
        except Refused as refusal:  # The snapshot may lie between a rollback and its publish. The verdict checks that.
            if refusal.code != "conflict" or not wait_until(lambda: admin.latest(model).version > version, 60):
                raise
            event["rolled_back"] = True
        receipts = json.loads(line.ask(f"{load.path}/versions/{version + 1}/receipts"))
        admin.export(model, out, version=version + 1, dtype="float64")
        event.update(counted=receipts["counted"], dropped=receipts["dropped"])
        event["tensors"] = tensors.read(out / "model.safetensors")
