# Roles, the log, erasure, expiry and takeover, tried together

Each feature had passed its own tests. We combined them with each other, and with restores, recoveries and lost disks. Every fault was in such a combination.

## What broke

| Combination | What happened | Mend |
|---|---|---|
| All copies of a volume of the log are lost | `log` failed for good. So would `restore`, which reads the log first, and is the manual's cure for that loss | Those lines read as `lost` |
| A recovery from an older copy | It named a volume that had since been written anew and deleted, so 200 lines from before the copy were gone. After an erasure the newest version was unreadable too | The new ledger names the successors |
| A restore or recovery from before an erasure | The erased upload counted again, and a restore did not say that the site had been erased | The set of ended tokens gets digests of the name and the upload |
| An erasure after a takeover | The old model's log kept the name, unmentioned, and for good once that model was deleted | `erase` names such models, and works on a deleted one |
| An erasure with an encrypted backup | It took no key | It does |
| A takeover of a private site | Outside its budget's folder, it could send scores without noise until its first push | The check reads what it paid at the old model |
| A takeover by a model that had a site before it had a lifetime | That site's grace revived every expired token | A token gets only the graces that come after it |
| A takeover from a model with sealed uploads | Sites went on unattended, and their uploads could be read | It is refused until the new model is sealed |
| A takeover during `train --hours`' rest, or `evaluate --follow` | Both exited | They follow |
| A repeated `site import` | The log showed a backup that nobody took | It is logged as `read_facts` |

## Choices

A lost volume could have been replaced as soon as no node held it. But a node that starts with its disk unmounted would then destroy the log.
So reads make up the stand-ins, and only a restore writes them, after it has added the backup's lines. Skipping lost lines silently would have hidden the gap from a collector.

A recovery could have used old volumes if nodes kept them for a while, but no time is long enough, and an erasure must delete them. A volume's rows keep their places,
so the first rows of its successor are the old volume. That needs a candidate that knows the successor. Without one the lines are lost, and say so.

A restore could repeat the erasure by itself. But if the site's upload had counted in the published version, a version made anew without it would
[give that update away](exposure.md). So only an upload that the erasure itself set aside stays so, and the admin is told to do the rest.

## What held

- Twelve erasures, two at a time, beside rounds and backups, with a node killed at a random moment after each pair began, on both ledgers. No blob, fact or answer had a name afterwards.
  Only the ledger's own files did and, after a refusal, a node's log, as `erase` says.
- An erasure of a site of 0.6.0 after an upgrade, and then a restore of 0.6.0's backup.
- 24 takeovers in a row under each of `train`, `train` under torchrun, `train --hours` at work, and a paused model.
- The loss of two of three ledger members, and a recovery, in the middle of pass 1 and of pass 2 of a rotation.
