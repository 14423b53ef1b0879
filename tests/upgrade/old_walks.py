"""Run by 54fc1d94: random commands on its own rules. Prints each walk's ledger and snapshots, and what it restores."""

import json
import random
import sys
from contextlib import suppress
from types import SimpleNamespace

from exactmerge.client.admin.backup.restoring import _with_ended_tokens
from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.names import new_site_token, token_hash
from exactmerge.rounds import admin, backup, erasure, lineage, takeover, tokens
from exactmerge.rounds.facts import Enrolment, Round, Version
from exactmerge.rounds.ledger import Change, Put, Snapshot, Transaction
from exactmerge.rounds.view import View

MODELS, SITES = ("first", "second", "third"), ("a", "b")
ACTS = ["create", "add", "rotate", "revoke", "erase", "delete", *["take over", "back up", "restore"] * 2]


def commit(view, transaction):
    for write in lineage.following(lineage.NOWHERE, "old", transaction).writes if transaction else ():
        if isinstance(write, Put):
            view.apply([Change(write.key, write.value, view.revision + 1)])
        else:
            keys = [key for key in view.raw if key == write.key or (write.prefix and key.startswith(write.key))]
            view.apply([Change(key, None, view.revision + 1) for key in keys])


def create(view, name, now):
    first = Version("manifest", "blob", 0, 0, 0, 0, 0, None)
    facts = {"model/%s": Round(f"{name}{now}", "layout", 1, 1, True, 0), "policy/%s": Policy(), "version/%s/0": first}
    commit(view, Transaction((), tuple(Put(key % name, encode(value)) for key, value in facts.items())))


def delete(view, name, now):
    if name in view.models:
        commit(view, admin.delete_model(view, name, view.models[name].round.model_id, now))


def erase(view, name, site, now):
    if name in view.models and site in view.models[name].sites:
        commit(view, erasure.begin(view, name, site, now))
        while alias := erasure.alias_during(view.models[name], site):
            commit(view, erasure.next_write(view, name, site, alias))
    for model_id in [each for each in view.deletions if each.startswith(name)]:
        commit(view, Transaction((), tuple(tokens.erased_after_deletion(view, model_id, site))))


def restore(view, taken, saved, every, now):
    delete(view, saved.name, now)
    saved = _with_ended_tokens(saved, [SimpleNamespace(backup=each) for each in every]).with_outlived(taken)
    commit(view, backup.begin(view, saved))
    finishing = backup.Finishing(view, saved)
    for facts in finishing.batches:
        commit(view, finishing.add(view, facts))
    commit(view, finishing.end(view, now))
    commit(view, admin.confirm_sites(view, saved.name, now))


def homes(view):
    return {tokens.in_force(view, model, site): name for name, model in view.models.items() for site in model.sites}


def walk(seed):
    draw, view, snapshots, issued = random.Random(seed), View(), [], []
    for now, act in enumerate([*["create"] * 3, *["add"] * 3, *draw.choices(ACTS, k=40)], 1):
        name, site = MODELS[now - 1] if now <= len(MODELS) else draw.choice(MODELS), draw.choice(SITES)
        hashed = token_hash(token := new_site_token(name, site))
        with suppress(Refused):
            if act == "create" and name not in view.models:
                create(view, name, now)
            elif act == "add":
                commit(view, admin.add_sites(view, name, {site: Enrolment(hashed)}, now))
            elif act in ("rotate", "revoke"):
                commit(view, admin.set_token(view, name, site, hashed if act == "rotate" else None, now))
            elif act == "erase":
                erase(view, name, site, now)
            elif act == "delete":
                delete(view, name, now)
            elif act == "take over":
                commit(view, takeover.move(view, draw.choice(MODELS), name, SITES, now))
            elif act == "back up":
                snapshots.append(backup.snapshot(view, now))
            elif act == "restore" and snapshots and (taken := draw.choice(snapshots)).models:
                restore(view, taken, draw.choice(taken.models), [taken], now)
        issued += [token] if hashed in homes(view) else []
    restores = []
    for number, taken in enumerate(snapshots):
        for saved in taken.models:
            restore(twin := View.of(Snapshot(view.revision, list(view.raw.values()))), taken, saved, [taken], 100)
            restores.append((number, saved.name, homes(twin)))
    ledger = [(fact.key, fact.value.decode(), fact.revision) for fact in view.raw.values()]
    saved = [encode(each).decode() for each in snapshots]
    return {"ledger": ledger, "homes": homes(view), "tokens": issued, "snapshots": saved, "restores": restores}


if __name__ == "__main__":
    json.dump([walk(seed) for seed in range(int(sys.argv[1]))], sys.stdout)
