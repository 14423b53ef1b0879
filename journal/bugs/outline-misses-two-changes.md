# The verifier's outline missed two changes

**How it was found.** After each of about fifty kinds of change to a model, the names from the [cached look](../host-work.md) were compared with those from a fresh one. Reading the outline gave two more kinds, and both passed unnamed:

- A script replaces torch's table of hooks for all modules, and puts a hook in the new one. The outline still watched the old table.
- A module's last attribute gets another name, as in `mlp.forward = vars(mlp).pop("spare")`. The outline held values alone, and their order had not changed.

**The fix.** It also holds the globals of torch's file, and the name of each module's last attribute. A renamed value always goes to the end, so the last name is enough. All the names would double the cost of each look.

**The tests** are in `tests/verify/test_naming.py`.
