"""What test_privacy.py shares with other tests."""

from exactmerge.train.private.privacy import Goal

GOAL = Goal(epsilon=2, delta=1e-5, rounds=2, batch_size=8, steps=5)
