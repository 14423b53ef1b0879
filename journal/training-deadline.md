# Stopping in time for the deadline

**Problem.** A site that is a moment late never counts, and it is late again in the next round, since its work and its link are
the same. The admin cannot fix that with one number of steps: at 25/5 a rank-64 push takes half of a round, and at 1000/1000
a few seconds.

`python -m examples.deadline` is the measure: 20 real sites on paced mixed links, with time and links scaled together by 30. The
machine was busy throughout, at a load of 50 to 100 on 32 cores.

| | Work offered | Rounds counted after a site's first | Rank 64 at 25/5 |
| --- | --- | --- | --- |
| A fixed pass (`--ignore-deadline --work 0.6 --rounds 8`) | 0.6 of a round | 125 of 132 | 0 of 6 |
| Stopping in time (16 rounds) | 1.5 rounds | 291 of 291 | 14 of 14 |

The second row also trains more. The sites at 100/20 or better got through about 0.72 of a round's steps, where the fixed pass is
0.6 and already loses the slowest site. A fixed pass that kept that site would be 0.24.

**What is timed.** The whole push, from the end of training to the receipt, and not the link. That takes in copying the factors,
coding, the round trips and the nodes' queue, which a bandwidth figure would each need a model for. It is stored against the
upload's estimated size, so a new rank or tolerance moves the stop at once.

**The estimate** is the slowest of the last five pushes. One outage would then cost five rounds of training, so it is held to
twice their median. That cap would in turn take three lost rounds to believe a link that has really slowed, so a push that
came too late replaces the history.

**Other decisions.**

- The deadline is read against the cluster's clock, which comes with it. A clinic's clock can be minutes off.
- A site that arrives too late lets the round pass, or its doomed push would still hold the link in the next. It does so once only,
  and only until the deadline: a round below `min_sites` stays open, and if every site waited, none would ever close it.
- While it trains, a site keeps a long poll open. A round that ends early, by `close_at` or by the admin, stops the training when
  it is published.
- The weight is the site's examples times the share of its plan that it got through, where a plan is at most one pass. Counting
  the records seen instead would give a site with `--steps 10` its whole file when it finishes, and 72 records when it is one step short.

The margins, 1.2 times and 2% of a round, were set beforehand and not tuned. With no miss in 291 rounds they may be wider than needed.
