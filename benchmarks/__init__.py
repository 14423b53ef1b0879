"""A package, so that the one of this name that Opacus installs does not hide it."""
