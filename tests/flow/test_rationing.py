"""A flood of refused calls adds a line a minute, and each call is counted."""

from exactmerge.flow.rationing import BURST, Rations
from exactmerge.formats.api import Action


def test_an_hours_flood_is_all_counted_in_few_lines_and_hides_no_admin():
    rations, admitted, counts = Rations(), 0, []
    for second in range(3660):
        for n in range(20 * (second < 3600)):
            admitted += rations.admit(Action(0, "refused", "", "(unknown)", f"10.0.{n}.{second % 250}"), second)
        counts += rations.counts(second, 0)
        if second % 600 == 0:
            assert rations.admit(Action(0, "refused", "", "ann"), second)
    assert admitted == BURST and len(counts) == 60 and max(len(line.detail) for line in counts) < 200
    assert admitted + sum(int(line.detail.split()[0].replace(",", "")) for line in counts) == 72_000
