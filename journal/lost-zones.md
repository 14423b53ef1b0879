# Third copies after a zone is lost

## The problem

With one of three zones lost, every blob still had two copies 215 s later, though four nodes had room. `placement.takers` lets two copies share a zone only if the zones are fewer than the copies,
and it counted the zones of dead members. That lasted until an operator forgot those nodes, and meanwhile two more disks would have lost data.

## Options

| Option | Verdict |
|---|---|
| Count only live zones, at once | A reboot of a zone's only host would copy a third of all data, and then delete it again |
| Record in the ledger that a zone is lost | It needs a writer, a rule for the return and a fate in a restore. Nothing that is promised depends on this choice, so no node has to agree with another |
| **Each node's repair counts for itself how long a member has taken no copies** | Chosen. After 120 s the member no longer makes its zone count. A node that restarts counts from zero, and the next in line stands in for it |

Only the repair uses this. A writer needs just a quorum, and retention does not wait for a copy that must share a zone. Such a copy keeps clear of [the room for the next version](disk-room.md), like any third one.

The way back needed no code. A blob in two zones is not spread once a third is fit, so it gets a fourth copy there. The later of the two that share a zone goes only after the other three have been read.

A copy that is late gets one more stand-in every 10 s, and these copies had been due for two minutes by the time that they had a taker. So every node would have made them at once. That count now begins again when a node is first taken for lost.

## Under load

2,000 sites uploaded over 30 s to six hosts in three zones, with TLS. One zone fell silent at 15 s, with a member of the ledger. We counted the files on the disks, in one run on a busy machine.
All 2,028 blobs had three copies 129 s after the loss. The zone then returned, with one of its two disks empty, and 18 s later each blob had just one copy in each zone.

The blobs were of 0.16 MB. Large ones add the time to copy a third of all that is stored, so the ten minutes that we aimed for hold only while that takes under eight.

## Again in 0.10.1

The same scene ran twice at `dfba56af`, while other work kept the machine's 32 cores busy. Both merges were exact, and no gap between receipts reached 2 s. A healthy round was published after 38.9 s at a load average of 99.

| Load average | Published, s | Three copies of all 2,028 blobs, s after the loss | One copy in each zone, s after the return with one empty disk |
|---|---|---|---|
| 137, falling to 88 | 53.7 | 126 | 15 |
| 94, falling to 78 | 41.9 | 129 | 25 |

The goal of three copies within ten minutes, with no operator, is met.
