"""The state of models and sites, as an admin sees it."""
