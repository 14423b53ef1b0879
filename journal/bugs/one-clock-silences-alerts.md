# One wrong clock silenced the alerts on rounds and backups

**Found by:** a model-run test of links and clocks.

**How it showed:** With one node an hour behind, a round that was 30 minutes overdue raised no alert. After one backup through a node a year ahead, a backup of three days had an age of -362.

**Cause:** Each node went by its own time of day, the rules take the least over the nodes, and the backup's time could only rise.

**Fix:** Both go by [the nodes' median clock](../dating-tokens.md), and an open round is at least as old as the steady clocks say. A stored time that is yet to come is replaced. Sites are told of a stall by the steady age alone.

**Test:** `test_one_wrong_clock_hides_no_late_round_and_no_old_backup` in `tests/ops/test_alerts.py`.

**Cost:** A scrape with a token asks the peers for the time, and waits up to 2 s if too few answer.
