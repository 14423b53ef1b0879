"""Judging needs no torch and no cluster."""

import dataclasses

import numpy as np

from exactmerge.arithmetic.types import BFLOAT16, Factors
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.formats.proof import Extra, Proof, Verdict, mark, match
from exactmerge.verify import proofs
from exactmerge.verify.judging import declare, judge_factors

STAMP = Stamp("model", 3, "abc", 4, (0, 1))


def drawn(seed):
    random = np.random.default_rng(seed)
    return Factors(*(random.standard_normal(shape).astype(np.float32) for shape in ((64, 4), (4, 64))), 2.0, 0)


def states(trained, *known):
    return [verdict.state for _, verdict in match(trained, known)]


def proof_of(trained, **more):
    return Proof(stamp=STAMP.text(), marks=(mark(trained),), state="verified", **more)


def test_a_mark_covers_every_entry_the_scale_and_the_matrix():
    edited = drawn(0)
    edited.a[3, 17] = np.nextafter(edited.a[3, 17], np.float32(9))
    others = [{0: edited}, {1: drawn(0)}, {0: dataclasses.replace(drawn(0), scale=4.0)}]
    assert states({0: drawn(0)}, proof := proof_of({0: drawn(0)})) == ["verified"]
    assert not any(states(other, proof) for other in others)


def test_a_borrowed_start_must_be_taken_off_again():
    end, start = drawn(1), drawn(2)
    proof = proof_of({0: end}, borrowed=(mark({0: start}),))
    assert states({0: end}, proof) == ["wrong"]
    for first, expected in ((start, ["verified"]), (drawn(3), [])):
        converted = Factors(np.hstack([end.b, -first.b]), np.vstack([end.a, first.a]), 2.0, 0)
        assert states({0: converted}, proof) == expected


def test_an_extra_that_moved_must_be_saved_and_its_start_is_cast_as_measured():
    values = np.linspace(1, 2, 50, dtype=np.float32)
    proof = proof_of({0: drawn(4)}, extras=(Extra(1, (mark({1: values}),), ("BF16",), True),))
    assert not states({0: drawn(4)}, proof) and not states({0: drawn(4), 1: values + 1}, proof)
    ((_, verdict),) = match({0: drawn(4), 1: values}, [proof])
    assert np.array_equal(verdict.start_of(1, values), values.astype(BFLOAT16))


def test_a_proof_holds_for_its_own_pull_alone():
    records = [drawn(5), None]
    assert judge_factors(records, STAMP).state == "unverified"
    declare(records, STAMP, Verdict("verified"))
    assert judge_factors(records, STAMP).state == "verified"
    assert judge_factors(records, dataclasses.replace(STAMP, rank=8)).state == "unverified"
    assert judge_factors(records, dataclasses.replace(STAMP, version=4, manifest="def")).state == "wrong"


def test_the_log_outlasts_the_process_and_a_line_that_was_cut(tmp_path):
    declare([drawn(6)], STAMP, Verdict("verified"), tmp_path)
    (log,) = (tmp_path / proofs.LOGS).iterdir()
    log.write_bytes(log.read_bytes()[:-9])
    declare([drawn(7)], STAMP, Verdict("verified"), tmp_path)
    proofs.recent.clear()
    assert [judge_factors([drawn(seed)], STAMP, tmp_path).state for seed in (6, 7)] == ["unverified", "verified"]
