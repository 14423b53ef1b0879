"""PEFT adapters on disk."""
