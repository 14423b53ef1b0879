# Two sound members gave their ledger up for a rolled-back founder's

**Found by:** a model-run test of the ledger and the operator's tools.

**How it showed:** A ledger was grown from one member to three. The founder's whole disk went back to before that, and all
restarted. Version 1 was served after version 3, and the good logs were in `set-aside/`.

**Cause:** The founder asked only the seats in its own old settings, so it ran alone. The others took any committed write for the
quorum's, and obeyed its list of members.

**Fix:** A quorum of one voter counts only if no other log denies it, or an operator has just recovered it. Supervisors name
themselves in every call, so the founder hears of the others and stops. Within one boot its note in memory has their addresses,
and it does not start at all.

After a reboot it still ran until the next greeting, even beside members that were well. Such a member now listens for 5 s first, and
greetings have a loop of their own, so that no slow call delays them. The wait proves nothing, and only holds back a start that was made at once before.

**Test:** `test_a_founder_whose_settings_are_rolled_back_too_gets_nobody_to_give_up_a_log` and the one after it, in `tests/ledger/test_growth.py`.

**Cost:** Each member greets the others every second, and a ledger of one member starts 5 s later after a reboot. One part cannot be mended: if no
member reaches it, such a founder is, bit for bit, a sound cluster of one host. So is its node, whose notes went back with it. A host that was switched off on Monday, and one
that grew on Tuesday and was put back to Monday, have the same disk, no memory, and hear the same silence. Neither has an address to ask. Making the second wait would stop
every such cluster at each reboot. What it accepts in that time is set aside. `tests/deploy/test_member_rules.py` has that as an expected failure.
