"""What test_roster.py shares with other tests."""

import csv


def tokens_in(path):
    with path.open(encoding="utf-8-sig", newline="") as file:
        return {row["site"]: row["token"] for row in csv.DictReader(file)}
