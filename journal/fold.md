# Publishing before the dense work

## The problem

A pilot's round of 56 matrices took 11 to 12 s, and about two thirds of the node's 33 CPU seconds went into work on every weight: the residual, its grid, the patch and their storage.
Each site then downloaded and decoded that patch. None of it changes much in one round, so sites need not wait for it.

## The design

A *deferred* shard is published with its head and a spill, and its start borrows the grid of its parent's residual. The version's *fold* makes the residual afterwards.
[How it works](../docs/architecture.md#a-fold) has the rules.
