def create_synced(files: tuple[tuple[bytes, bytes], ...], /) -> None:
    """Each is a new path and its contents. After an OSError, any of them may exist."""
