# The host's work in a Learner's step

**The problem.** A GPU waits whenever the host is slower at launching work than the device is at doing it, and at each value that the host reads. A model of 62 layers has over 5,000 modules and 868 factors.
The aim was under 20 ms of our own work in a step, and reads in batches. **The first was missed.**
