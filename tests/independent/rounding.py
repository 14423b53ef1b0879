"""Verdicts on each round's own step, on rounded uploads and on what is reported of them. No I/O."""

import re

import numpy as np

from tests.independent import oracle
from tests.independent.oracle import TOLERANCE, norm
from tests.independent.tensors import EXTRAS

CHANCE = 0.1  # Sites' errors are independent, so their sum's norm is the stated one only to about this share.
STATED = 1e-3  # A site measures its own error to this share.


def step_faults(uploads, receipts, step, tolerance):
    """A step may differ from the exact mean only by what the rounding sites were allowed, and an extra not at all.

    Nor may it differ by more than their receipts admit. Neither bound needs the decoder.
    """
    faults, total = [], sum(upload["examples"] for upload in uploads)
    rounded = [
        (upload, receipt, {key: upload["examples"] / total * norm([oracle.update(upload, key)]) for key in step})
        for upload, receipt in zip(uploads, receipts, strict=True)
        if receipt["rounding_error"]
    ]
    errors, means = [], []
    for key, moved in step.items():
        mean = oracle.mean_update(uploads, key)
        errors.append(norm([moved - mean]))
        means.append(norm([mean]))
        allowed = sum(tolerance(upload) * parts[key] for upload, _, parts in rounded)
        if not errors[-1] <= allowed * (key not in EXTRAS) + TOLERANCE * means[-1]:
            faults.append(f"{key} is off by {errors[-1]:.3g}, on a mean of {means[-1]:.3g}")
    admitted = sum(receipt["rounding_error"] * norm(parts.values()) for _, receipt, parts in rounded)
    if not norm(errors) <= (1 + STATED) * admitted + TOLERANCE * norm(means):
        faults.append(f"it is off by {norm(errors):.3g} in all, and the receipts admit {admitted:.3g}")
    return faults


def tolerance_of(seen):
    """The most that an upload was allowed to be rounded."""

    def tolerance(upload):
        pushes = seen.calls("push", examples=upload["examples"])
        if not pushes or pushes[0].get("exact"):
            return 0
        ended = min((e["ended"] for e in pushes if e["outcome"] == "done"), default=np.inf)
        return max(seen.values("upload_tolerance", pushes[0]["began"], ended, 0))

    return tolerance


def _rounded_rounds(seen):
    """Each with its receipts, its exact mean, and its step's error."""
    for version, receipts in seen.merges().items():
        if any(r["rounding_error"] for r in receipts) and (step := seen.step(version)):
            mean = {key: oracle.mean_update(seen.sent(receipts), key) for key in step}
            yield version, receipts, mean, {key: step[key] - mean[key] for key in step}


def steps(seen):
    """4 Each round moves the weights by its exact mean, but for the rounding that the policy and the site allowed"""
    faults, tolerance = [], tolerance_of(seen)
    merges = {v: receipts for v, receipts in seen.merges().items() if seen.step(v)}
    for version, receipts in merges.items():
        uploads = seen.sent(receipts)
        faults += [f"round {version}: {f}" for f in step_faults(uploads, receipts, seen.step(version), tolerance)]
        over = [r for r, upload in zip(receipts, uploads, strict=True) if r["rounding_error"] > tolerance(upload)]
        faults += [f"rounded beyond its tolerance: {r}" for r in over]
    return faults, len(merges), "rounds"


def sole_rounder(seen):
    """4 Where one site rounds, its receipt has the true error, and the merge is exact for an update of its rank"""
    faults, cases = [], 0
    for version, receipts, mean, error in _rounded_rounds(seen):
        receipt, *others = [r for r in receipts if r["rounding_error"]]
        if others:
            continue
        cases += 1
        upload, share = seen.uploads[receipt["examples"]], receipt["examples"] / sum(r["examples"] for r in receipts)
        true = norm(error.values()) / share / norm(oracle.update(upload, key) for key in mean)
        if not abs(true / receipt["rounding_error"] - 1) <= STATED:
            faults.append(f"round {version}: the receipt says {receipt['rounding_error']}, and the error is {true}")
        for module, (_, a) in upload["adapter"]["factors"].items():
            # What the site sent has its rank, so whatever lies beyond that rank is the merge's own error.
            key = f"{module}.weight"
            sent = share * oracle.product(upload["adapter"], key) + error[key]
            beyond = norm(np.linalg.svd(sent, compute_uv=False)[len(a) :])
            if not beyond <= TOLERANCE * norm([mean[key] + error[key]]):
                faults.append(f"round {version}: {key} is off by {beyond:.3g} from any upload of that rank")
    return faults, cases, "rounds"


def as_sent(seen):
    """4 Each rounded upload has its site's rank, tolerance and stated error, and their mean is merged exactly"""
    faults, tolerance, rounds = [], tolerance_of(seen), {e["version"]: e for e in seen.done("sent")}
    for version, receipts, mean, error in _rounded_rounds(seen):
        if version not in rounds:
            faults.append(f"round {version}'s uploads could not be read")
            continue
        total, explained = sum(r["examples"] for r in receipts), dict.fromkeys(mean, 0.0)
        for receipt in (r for r in receipts if r["rounding_error"]):
            upload, misses = seen.uploads[receipt["examples"]], []
            for key, (b, a) in rounds[version]["tensors"][receipt["examples"]].items():
                misses.append(oracle.miss(upload, key, (b, a)))
                # With more components, a decoder could explain any small error of the merge as a rounding.
                own = upload["adapter"]["factors"].get(key.removesuffix(".weight"), ())
                if [b.shape, a.shape] != [factor.shape for factor in own]:
                    faults.append(f"round {version}: {key} of {upload['site']} is decoded to another rank")
                explained[key] += receipt["examples"] / total * misses[-1]
                if not norm(misses[-1:]) <= (tolerance(upload) + TOLERANCE) * norm([oracle.update(upload, key)]):
                    faults.append(f"round {version}: {key} of {upload['site']} is rounded beyond its tolerance")
            true = norm(misses) / norm(oracle.update(upload, key) for key in mean)
            if not abs(true / receipt["rounding_error"] - 1) <= STATED:
                faults.append(f"round {version}: a receipt says {receipt['rounding_error']}, and the error is {true}")
        for key in mean:
            if not norm([error[key] - explained[key]]) <= TOLERANCE * norm([mean[key] + explained[key]]):
                faults.append(f"round {version}: {key} is not the mean of what was sent")
    uploads, int8 = sum(len(e["tensors"]) for e in rounds.values()), sum(e["int8"] for e in rounds.values())
    return faults, uploads, f"rounded uploads, with {int8} records in int8"


def stated(seen):
    """A version states its rounding error"""
    claims = {e["version"]: e["rounding_error"] for e in seen.done("report")}
    true = {
        v: norm(error.values()) / norm(mean[k] + error[k] for k in mean) for v, _, mean, error in _rounded_rounds(seen)
    }
    wrong = [v for v in seen.merges() if v in claims and not abs(claims[v] - true.get(v, 0)) <= CHANCE * claims[v]]
    faults = [f"version {v} states {claims[v]}, and has {true.get(v, 0)}" for v in wrong]
    return faults, len(true), f"rounded versions, largest error {max(true.values(), default=0):.2g}"


def unbiased(seen):
    """Rounding neither shrinks nor stretches the mean"""
    cosines = [
        np.vdot(error[key], mean[key]) / norm([error[key]]) / norm([mean[key]])
        for _, _, mean, error in _rounded_rounds(seen)
        for key in mean
        if norm([error[key]]) > 100 * TOLERANCE * norm([mean[key]])
    ]
    if not cosines:
        return [], 0, "matrices"
    lean, chance = np.mean(cosines), max(np.std(cosines), 0.02) / len(cosines) ** 0.5
    faults = [] if abs(lean) <= 6 * chance else [f"the errors lean {lean / chance:.1f} deviations along the mean"]
    return faults, len(cosines), f"matrices, mean cosine {lean:.4f}"


def reported(seen):
    """A report has each site's true share, norm and metrics, and their weighted means"""
    faults, rows, merges, tolerance = [], 0, seen.merges(), tolerance_of(seen)
    metrics = {e["examples"]: e.get("metrics") or {} for e in seen.pushes}
    for report in (e for e in seen.done("report") if e["version"] in merges):
        version = report["version"]
        weights = {r["examples"] for r in merges[version]}
        if {row["examples"] for row in report["rows"] if not row["excluded"]} != weights:
            faults.append(f"round {version}'s report has other sites than its receipts")
        for row in report["rows"]:
            rows += 1
            key, upload = row["examples"], seen.uploads[row["examples"]]
            size = norm(oracle.update(upload, name) for name in seen.exports[0])
            sound = abs(row["update_norm"] - size) <= (tolerance(upload) + 1e-3) * size
            if not (sound and np.isclose(row["share"], key * (key in weights) / sum(weights), 1e-9, 0)):
                faults.append(f"round {version} reports {row}, whose norm is {size}")
            if row["metrics"] != metrics.get(key):
                faults.append(f"round {version} reports {row}, which sent {metrics.get(key)}")
        senders = [key for key in weights if metrics.get(key)]
        mean = senders and np.average([metrics[key]["loss"] for key in senders], weights=senders)
        if not np.isclose(report["means"].get("loss", 0), mean or 0, 1e-9, 0):
            faults.append(f"round {version} reports the means {report['means']}, and the loss is {mean}")
    return faults, rows, "rows"


def _has_met_an_emptied_folder(seen, audit):
    """Whether all that it reports are copies on a host whose folder was emptied meanwhile, which is the truth."""
    faults = (e for e in seen.done("fault") if e["began"] < audit["ended"] and audit["began"] < e["ended"])
    hosts = [found[1] for e in faults if (found := re.match(r"emptied folder of (\w+)", e["name"]))]
    named = [re.match(r"the copy of blob \w+ on (\w+)\S* was damaged", text) for text in audit["problems"]]
    return bool(named) and all(found and found[1] in hosts for found in named)


def audited(seen):
    """The audit agrees with a sound version"""
    audits = [e for e in seen.done("audit") if e["verdict"]]
    wrong = [e for e in audits if e["verdict"] != "passed" and not _has_met_an_emptied_folder(seen, e)]
    return [f"version {e['version']}: {e['output']}" for e in wrong], len(audits), "audits"


PROMISES = [steps, sole_rounder, as_sent, stated, unbiased, reported, audited]
