# A score changes another only with a turn

A curl score without `turn` replaced the site's earlier one. A proxy that delivered a repeat late thus undid a correction: the requests 1, 2, 1 look the same whether the third is a repeat or a second thought.

[Earlier fixes](bugs/scores-with-one-turn.md) guessed a request's age from whether its caller had hung up, and from the node's turn when it arrived. A proxy hides both.
We had kept them so that the manual's plain curl command could also correct a score. But a correction is rare, and a wrong score can choose the best version.

Now a score without `turn` may add a metric or repeat a value, and is refused as `stale` if it would change one. The check for a hang-up is gone. The client always sent a turn, so only curl's corrections change.
The cost is that each score without a turn reads its version's scores first.

Three tests corrected scores without a turn, and now quote one. Two expected 503 for the late score, which is now refused with 409.
The rule also breaks the set-up of two scripts that corrected scores with plain curl. The late score at a paused node is in `tests/ops/test_scores.py`, with a turn and without one.
The other script, on idle models, only used corrections to fill a book, and its bug keeps its own test.
