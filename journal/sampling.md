# Having sites take turns

## The problem

A network too large for one round had only `--close-at`, which is a race. With `--close-at 3`, two slow sites of five
counted in none of 8 rounds, and nothing said so. Every site also pulled and trained in every round, for a chance to count.

## The draw

| Option | Fairness | Cost at 50,000 sites | Outcome |
|---|---|---|---|
| Each site compares a hash of its name and the round with N/S | The size varies, and can fall under `min_sites`. At a tenth, 35% of the sites have had no turn after 10 rounds (0.9^10) | None | Rejected on paper |
| The N lowest such hashes | The size is exact, and the 35% stay | 81 ms a round, hashing and sorting in Python | Timed, and rejected |
| The N that have waited longest | Even, but the same sites train together for good, and it needs a write for each drawn site | | Rejected on paper |
| Laps, each in a new seeded order | No site is ever two turns ahead of another, and its company changes | 1.4 ms for a sample of 100, 3.7 ms for 2,000, 13 ms for 10,000 | Built |

Times are CPU times, medians of 30 draws on a busy machine. A site's name is hashed once, as its enrolment is applied, which adds 63 ms
to reading a ledger of 50,000. A lap's order is a vectorised mix of those hashes with the lap's seed, and only the node that publishes computes it.

A draw that spans two laps can meet a site twice. Passing over the second turn would let the counts drift apart, most with few sites.
So the site is *owed* that turn, and goes first in the next round. The tests hold seven sizes of fleet to a spread of one turn after each of 200 rounds.

The round records the drawn sites themselves, at 18 bytes each. A range of the lap's order would be smaller, but a site that enrolled
later could fall into it. The list shares one value of the ledger with up to 50,000 exclusions, hence the limit of 10,000.

A model's first round opens before it has sites. Drawing as soon as it has N + 1 would choose among the first few to be enrolled.
So it draws in the write that records the first use of a token.

## A draw asks, and does not forbid

Refusing the other sites would throw away work that is already paid for, and would need exceptions for late work, for restarts and
for earlier clients. Each exception would need evidence in the ledger. Instead the round takes any upload, and the rule that accepts
is unchanged. Only drawn sites count toward `close_at`, so nobody can take a drawn site's place. The price is that a sample does
not bound a round's size against sites that ignore it.

A drawn site that came late therefore just carries its work into the next round. It cannot wait for its next turn, since work is
carried over four versions at most. For the same reason a site does not train ahead in a sampled round.

## No round waits for good

Drawn sites may be away, and only time can show that. A default patience would be wrong for rounds of seconds or of days, so a
sample is refused without `round_every`. At the deadline a round with enough uploads closes as always. One with too few could ask
everybody, but 50,000 sites would then pull to supply three uploads. Adding N at each deadline takes up to 99 of them for 10 of
1,000 sites, and doubling takes 7. The round records its age at each doubling. Counting deadlines from the opening instead would
make a long outage end in all the doublings at once.

The first version had a hole. A site that pulled out of turn was told to run `pull --wait`, which waited for the *next* version.
Had the round then drawn that site, each would have waited for the other. The folder now records that its pull was out of turn.

Five `train` processes ran 14 rounds at a sample of 2, with a node killed after the third. One was frozen during its turn in round 7.
The round drew two more at its deadline and closed on the first of those. The frozen site and the slower of the two both carried their
work into round 8. Four sites counted in 6 rounds, and the frozen one in 5.

## Privacy

Amplification by sampling needs a secret draw. The servers see who uploads and the seed is the model's id, so none is claimed.
After a rollback, the repeated start is usually trained by another set of sites. If that differs by one or two, exposure.py flags them as before.

## Sites that keep missing the close

The age of a site's last upload cannot tell a slow site from one that is switched off or was not drawn. Its five kept refusals can
be pushed out by others. So the write that makes a late refusal final also records the round's number, and the model keeps the set of
sites with three such rounds since their last accepted upload. A site that gives up without pushing, as private training does, leaves
no such record and is not named. Nor is one whose carried work gets in every second or third round.

## Trying to break it

| Fault | Mended by |
|---|---|
| A model older than one round doubled its first draw at once, since the time ran from its creation | Recording the round's age with that draw |
| A round that had come to ask every site passed for one without a sample. Resting sites pulled its start even after its close, and trainers went on ahead without a turn | Telling sites whether the model takes turns, in this round or the next |
| After `--sample none`, a site that had pulled out of turn got the closed round's start again | Offering that version again only while its round is open |

No round stalled in 40 simulated seeds of combined faults, with seven sites that waited for their turns at a sample of 3 (292 versions).
Turns also went on through `recover` on SQLite and after the loss of every etcd member, a restore that locked the sites, and an upgrade from 0.6.0 with a site of that release.
On etcd, a private `train`, one under torchrun and a plain one each had 4 of 12 rounds.
