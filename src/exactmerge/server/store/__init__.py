"""Immutable blobs, kept on several nodes' disks."""
