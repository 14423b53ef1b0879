# Training on through a round's transfers

**Problem.** A site idled from its push until the next version, and lost all its work if it missed the close.
