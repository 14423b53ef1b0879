"""What lets a version be published before its residual is made: the spill, and the check of its starts."""
