"""How a version gets from the cluster into a workspace."""
