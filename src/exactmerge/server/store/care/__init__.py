"""Background care of the blobs: copying, scrubbing, compacting and deleting."""
