from exactmerge.flow.constants import RETURN_S, REWORD_S
from exactmerge.flow.troubles import Troubles


def test_a_trouble_is_told_once_it_lasts_reworded_seldom_and_forgotten_with_its_round():
    troubles, told = Troubles(), []
    for now in (0, RETURN_S - 1, RETURN_S, RETURN_S + 1, RETURN_S + REWORD_S):
        troubles.note(now, "m/1", f"at {now:g}")
        told.append(troubles.told({"m/1"}).get("m/1"))
    assert told == [None, None, "at 10", "at 10", "at 40"]
    assert troubles.told({"m/2"}) == troubles.told({"m/1"}) == {}


def test_a_long_cause_is_cut():
    troubles = Troubles()
    for now in (0, RETURN_S):
        troubles.note(now, "m/1", "x" * 10**7)
    assert 0 < len(troubles.told({"m/1"})["m/1"]) < 1000
