"""Backpressure: what keeps a node answering when more sites call than it can serve."""
