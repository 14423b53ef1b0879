"""An admin's side: models, sites, rounds, audits and backups."""
