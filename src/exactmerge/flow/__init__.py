"""The flow policy: who does how much, and when. Functions of what was observed, with no I/O."""
