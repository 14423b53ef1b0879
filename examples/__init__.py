"""Runnable examples. This file makes them a package, or the `examples` that Opacus installs would hide them."""
