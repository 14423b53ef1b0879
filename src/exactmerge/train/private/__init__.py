"""Differential privacy at a site."""
