# Quick rounds showed no bytes

Each node kept the bytes of a model's last four rounds, and one node gathers them every 5 s. Of 14 rounds with no pause between them, the first ten had none in `status` or the dashboard.

A node now keeps a round until it has reported it, and at most as many as the history has. Keeping that many always would make each report fifty times as long.

`tests/simulation/test_traffic.py` holds the rounds' sum against the nodes' totals.
