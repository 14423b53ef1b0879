# Judging copies, and giving them up

Up to 0.5.0 a check had two results and deleted what was not good. Now only three things remove a blob's file: the ledger
has let the blob go, a good copy is renamed over it, or every copy that stays has just been read and found good.

| Finding | What the holder does |
|---|---|
| good | Nothing. A copy that was set aside counts again. |
| damaged | Sets the file aside, and strikes the copy, which starts the repair. |
| absent | Strikes the copy, if the ledger lists it. |
| unknown | Reads it again each second. After 5 s it sets it aside. A shortage of descriptors or memory never leads to that. |

Setting aside is only a note in memory. After a restart the file is a copy that the ledger does not list, and the repair
reads such a copy before it names it. So nothing new is stored, and no rename is needed on a disk that is giving errors.

## Options that were set aside

These were weighed, and not built.

- **Strike an unreadable copy at once.** A two-second hiccup would leave blobs with no holder, so that an audit would call
  them lost and an admin could drop an upload.
- **Never strike one.** A bad sector would count as a copy for ever, and a site would never be asked to send it again.
- **Let a draining node refuse uploads.** A site that knows only that node's URL can push today, so it passes them on.
- **Count draining holders when too few others are up.** The operator may wipe a disk as soon as it is called drained, so
  the word must never have to be taken back.
- **Let a node with a failed disk give up its lease.** That is less code, since everything knows what to do about a node
  that is down. But a read-only disk still has good copies, and if every holder is such a disk they are the only ones.
- **A new state for such a node.** Clients of 0.5.0 would fail to read the status just when it matters. It shows as down,
  and `problem` has the cause.
- **Rank a peer that failed lately behind the node's own zone.** One lost race would then put both first copies in one zone.
  Three failures in a zone within one transfer do that instead.

## What is left

A blob whose copies are all damaged, each in another part, is [put together](bugs/damaged-copies-are-not-joined.md) from the files that are kept. One part that is damaged in all of them is lost.
