# Answers that stay true when a frozen node wakes

## The problem

Two scripts against 0.3.0 showed the same kind of fault. In one, a node held a whole upload and was paused. The client tried
another node and was refused by a new cap. The cap was lifted, the first node woke, and the "refused" upload counted. In the
other, a node was frozen so that it never saw the caller hang up. It woke after the model had been deleted and made again, and
enrolled the old site in the new model. The mend in [late-changes.md](late-changes.md) covered only calls that had been
answered elsewhere, and only some routes.

## Refusals

| Option | Outcome |
|---|---|
| Call a refusal unknown after any attempt of unknown fate | Not built. It is true, but a site learns nothing, and curl cannot know of its own earlier attempts. |
| Refuse that upload's name for ever | Not built. "Ask the admin to raise the cap" must be followed by a push of the same bytes. |
| Guard the accept on the site's refusals as the node saw them when the request began | Not built. A request that waits unread in a frozen node's socket begins after the refusal. |
| Record the request's key with the refusal | Not built. A second process has another key, and its refusal would not end the first one's attempt. |
| **Number the refusals in the ledger; an attempt names the last that its sender knew** | Shipped. The client asks for the number and sends again by itself. A push that meets no refusal costs nothing more. |

The ledger keeps five for each site, and one watermark for those that have left the list, so finality does not depend on the
list's length. The same record gives a site its own refusals, which used to be in each node's memory.

Two mistakes were caught by existing tests. The first version checked for an earlier refusal before anything else, so a repeat
of a forbidden upload got 409 where it had got 403; the check now comes after those of the cover. And a message that quotes a
URL put a token into the ledger; the caller's token is now taken out.

## An admin's changes

The client reads the ledger's revision first, and every attempt names it. A change is refused if its model is newer than that,
or if any request about the same subject (the round, the policy, one site, one pin, one node) was decided since. That costs one
more request for each change, which the earlier entry had wanted to avoid.

Comparing the revisions of the keys to be written would not do. A deleted key has none, and a later request that changed nothing,
such as lifting a cap that had not landed yet, writes nothing. Every request already stores its outcome, so outcomes are now filed
under their subject and one range guard covers all three cases. A caller that is still there and loses such a race reads the
revision again and repeats, so parallel programs work as before.
