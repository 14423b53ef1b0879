"""One process of a cluster: its settings and its start-up."""
