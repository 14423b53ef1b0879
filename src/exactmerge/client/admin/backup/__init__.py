"""Backups: snapshots of a cluster that share their blobs. See journal/backup-snapshots.md."""

from exactmerge.client.admin.backup.pruning import Pruned, prune
from exactmerge.client.admin.backup.restoring import restore
from exactmerge.client.admin.backup.summary import Summary
from exactmerge.client.admin.backup.taking import back_up
from exactmerge.client.admin.backup.verifying import snapshots, verify

__all__ = ["Pruned", "Summary", "back_up", "prune", "restore", "snapshots", "verify"]
