# Leads about a Learner's reference model, warm-up and pause

All runs were model-run, with TRL 1.21 on a tiny Llama and the CPU. The site had rank 4 and another had rank 16.
We read the reward or the divergence before each round's first step, which is 0 if the reference is the round's version.

| Lead | Outcome |
|---|---|
| A kept DPO trainer with extras, or with an adapter on the embedding | 0 in three rounds. |
| A kept DPO or KTO trainer that joins in round 2, and so begins with a frozen adapter | 0 in three rounds. |
| A kept GRPO or RLOO trainer with a `beta` | 0 in three rounds. |
| `fresh=True` and a new trainer in each round, with extras or a precomputed reference | 0 in three rounds. |
| An adapter on the output layer | TRL refuses it. |
| A kept trainer, and a rank that changes | [A bug](bugs/kept-trainer-after-a-change-of-rank.md). |
| A kept trainer with a precomputed reference | It keeps the version of the round in which it was made. That is a whole version, and what the option asks for. The manual says so now. |
| A precomputed reference in a round that is ahead | [A bug](bugs/precomputed-reference-outlasts-a-switch.md). |
| A switch during the warm-up | [A bug](bugs/switch-in-warm-up.md). |
| A last push that has counted, with no steps on top, might pass for a change in a round that waits for its version | It does not. |
| `save_strategy="best"` in a round that is ahead | [A bug](bugs/best-checkpoint-before-the-version.md). |
| A pause that begins before a round's first `time_is_up()` | It was heard after 0.1 s in a round with a deadline, and after 8.1 s in one without. By our reading, the first poll is then held to its end. Both pushes counted, so we left it. |
