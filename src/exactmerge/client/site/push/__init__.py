"""How a site's work gets to the cluster, and what the site remembers of it."""
