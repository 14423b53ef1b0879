"""An upload's way from its first byte to its receipt."""
