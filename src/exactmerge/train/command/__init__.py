"""What `exactmerge train` adds to a Learner."""
