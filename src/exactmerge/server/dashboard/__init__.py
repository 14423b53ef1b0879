"""What the dashboard shows, cut to a size that does not grow with the sites or the matrices. Nothing here does I/O."""
