# The last uploads of a national round

## The problem

Ten national layers closed at 103 to 141 s, though the slowest links need 84 and nearly all uploads were in by then. [Earlier work](evening-out.md) had left three suspects: second tries that go first, repeats, and late sums.
So each node logged every try of every upload, and every two seconds its threads' CPU and its jobs' progress. [The rounds' figures](where-the-time-goes.md#beside-090-on-the-same-machines) are in the other note.

## Second tries passed the long uploads

The last uploads were those whose links need 20 or 39 s, and they had begun at about 80 s. Meanwhile uploads that need under 2 s had ended at a median of 26 s, although they should come last.
A client ends a try after 50 s of silence, and about a quarter of the uploads had been sent on. All of those came back as second tries, and went first.

That rule was made because a second try that stood still for 50 s made its site give up. But a site does not give up on a node that says it is busy.

| Option | Outcome |
|---|---|
| Send `102` while an upload waits for its check | Not built. It would spare the probes too, but today's clients do not hear a notice after the `100`. |
| Let a client wait longer | Not built. A hung node would keep its sites for longer. |
| Let any upload go first once it has waited 35 s | Not built. Most small ones wait that long, so they would all pass the long ones together. |
| **Answer 503 after 40 s without a first check, and give a second try its usual place** | Kept. After two minutes of tries it goes first, so that it cannot starve. |

The node knows a second try by the header `Exactmerge-Sent`, which a site of an early release, a repeated push and one that has been to over 16 nodes do not send.
Those had got ahead by their stored header, and now gave up after 600 s in a line that never moved. So any upload goes first after four minutes.

On the same servers, 90% of the uploads were then in at 67, 68 and 70 s, where it had been 78. Two of those rounds closed at 91 s, against 103. The third closed at 113, for the next reason.

## A lock let one request go in each turn

In that round, all of the last uploads had come to one server, from which its host took half of the cores. Between leaving their last node and reaching this one's queue, they lost 40 to 50 s. Other nodes took 2 to 4.
Our first guesses were the line at the door and a stale view. But the line would have sent notices, and the view was level with the others'.

A second try first asks where to resume, which needs a current view. A node that has not written to the ledger for 3 s then asks the others what it has missed, under a lock.
One asking served all, but a lock wakes one waiter in each turn of the loop, and that node's turns were long. The waiters left at about one a second, while later requests passed them.
They now share one task. In the next round with a server as slow, nine tenths of such tries got there within 19 s, and the last in 27. We did not find where those seconds go.

## Two smaller rules

Neither was timed by itself.

- **An upload may move once it has waited as long as its link needs.** A slow node had kept one for 30 s while its peers had none, since its mean rate said that the line was short.
- **A node gave up its repeats when its own sums fell 8 s behind.** At 15 to 25 s few uploads are in, so every node seems idle. One such repeat ran for 80 s beside its node's own sums, which then ended at 115 s.
  Of nine such repeats in that round, two beat their owner, and the round waited for its other shards all the same. With the rule they ended at about 30 s.
  It was [taken out again](code/give_up_repeats.patch), since it had shown no gain and was the first suspect for [a slower long round](where-the-time-goes.md#with-the-last-uploads-mended).

## Weights

One of sixteen like servers was given a weight of 1.5. It needed only a tenth less CPU for a shard than the others, and its sums ended last but one. A weight above 1 now takes 1.75 times the median.

About half of the weights below 1 were wrong too, in a model's first timed round. They come from the few seconds of the warm-up, and a host that takes cores then may not do so later.
The others were right, and spared a server with half of its cores half of its sums. So we left them.

## What gained nothing

A node's cores are 15 to 20% idle even while its checks wait and its sums are 2,000 uploads behind. That is worth about 15 s. Each of these ran on a quarter of the servers of one round.

| Change | Idle, from 30 to 70 s |
|---|---|
| None | 13 to 21% |
| Sums at the usual priority | 15 to 21% |
| A switch interval of 0.3 ms | 15 to 22% |
| Twice as many threads for sums | 13 to 20% |
| Both that and the usual priority | 17 to 20% |
| glibc's thread cache | 10 to 18% |
| That and eight arenas | 7 to 20% |

Servers with much stolen time are left out. The last two rows gain at most 3 points on the same servers, and the memory plan needs both settings as they are.
Slower servers were less idle, so the cause seems to be a fixed delay, such as a VM's waking or its faults on fresh pages. We have not shown that.

We also [sent uploads on by a node's whole backlog](code/send_on_by_backlog.patch) once more, since second tries had spoilt the first trial. It made 4,036 such moves, against 2,694 on other servers without it.
The nodes' own sums still ended 55 s apart, against 73. Those were slower machines than the rest of this note's, and the two slices differed by a tenth. One round each cannot show a gain, so it is left out.

## Heads and their tiles

We read [the changes that keep a head with its first tile](evening-out.md#heads-that-were-summed-without-a-tile), and found one small fault. A job whose only tile had moved to its head's job went on reading until the next look.
A head can still be alone if it does not fit in memory with a tile, which only costs that matrix its spill.

## What to try next

- **An idle node should repeat any shard that nobody else repeats.** It takes only its wards at once, and another shard after 6 s and twice the cost of a repeat. On slow servers four nodes stood idle for 17 to 33 s while others were 40 s behind.
  The nodes already say what they are summing, so it could ask.
- **A node that steps aside should keep its sums.** One did so after the close with most of them made, and the round then waited 50 s for an heir to make them from the start.
- **Heirs should be chosen by how far they have got.** After a loss, most heirs ended by 118 s. The round waited until 128 s for one that was still making its own sums.
- **Sites open about eight connections each in a round,** by one server's count. At 5 ms each, their handshakes take 13 of its CPU seconds.
