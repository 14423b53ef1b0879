# A new policy, and older clients

Superseded by [the formats of 0.8.0](formats-of-0.8.0.md#code-for-old-programs).

One structure served for a policy in requests and in answers, and it refused unknown fields. So once a node answered with `allow_unverified`,
every client up to 0.6.0 failed on anything that reads a status. A new client could not create a model on an older cluster either.

| Option | Verdict |
|---|---|
| Leave the field out while it has its default | It fails just when it matters, since the policy is set while older sites take part |
| Answer with new fields beside `policy` | Each later policy would need a second place, and the answer to `PATCH /policy` has no such place |
| Show new fields only to a client that asks | curl would not see what it has just set |
| Hide them from clients with aiohttp's default `User-Agent`, which earlier releases left | Chosen. It is one function at the gateway. A program of one's own that uses aiohttp sees 0.6.0's policy until it names itself, and a proxy that replaces the header defeats it |

Clients now name themselves and pass over unknown fields, so later policies need nothing. A request has its own strict structure, which sends no defaults.
A cluster says in `/v1/me` whether it asks for proof, and `create_model` leaves the policy out if it does not.
An older `backup` is still refused, by its format, since it would drop facts.

## The upgrade, as the changelog gives it

Three hosts with TLS and etcd were made by 0.6.0's `cluster init` and upgraded one by one, while 0.6.0's client ran 70 rounds and checked each mean. No call failed.
Rounds paused for 9 s, which included the trial's own waits. The first two hosts named the older nodes in `/ready`. 0.6.0's `status`, `audit`, `log`, `round report`, `export` and `model create`
then worked. So did its `check`, `train` and `Learner`, on a new cluster with the policy set.

`tests/upgrade/test_rolling.py` does the same on both ledgers. Its rounds take under a second, so no admin could set the policy before the open round was published.
Its sites now wait to begin their next round, from just before the last host's upgrade until the policy is set. The round under way still spans that upgrade.
