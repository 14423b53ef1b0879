# A refused enrolment left sites enrolled

**Found by.** A model-run test of the admin's tools.

**How it showed.** `add_sites` raised `Refused` with 10,000 sites enrolled, under tokens that nobody was given. A race
with another admin did the same with 2,000.

**Cause.** Both the client and the node enrol in batches, and let a later batch's refusal through.

**Fix.** `errors.unless_landed` turns a refusal into an `error` that says which part took effect, and both loops run
inside it. The node also counts sites that another attempt enrolled with the same tokens. `Admin` keeps each site's
token until a call has returned it, so a repeat without the taken name gets them all. A list of several requests is
first compared with the enrolled sites, so the plain mistake is still a true refusal.

**Test.** `tests/ops/test_repeats.py`: `test_an_enrolment_in_parts_is_refused_only_before_its_first` and
`test_a_node_does_not_refuse_an_enrolment_of_which_a_part_has_landed`.

**Cost.** Nothing.
