"""Whether a round's uploads may make a version, and what the admin is shown of them."""
