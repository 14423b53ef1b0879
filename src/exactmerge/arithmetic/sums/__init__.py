"""The weighted sum of a round's updates."""
