"""Sums each matrix while a round is open, then records and publishes the results."""
