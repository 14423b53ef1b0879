"""What the sites say of each version, and what follows from it. See journal/scores.md."""
