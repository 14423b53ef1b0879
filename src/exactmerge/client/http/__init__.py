"""Requests to a cluster, as both a site and an admin make them."""
