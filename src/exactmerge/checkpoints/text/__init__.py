"""A model's tokenizer, chat template and special tokens."""
