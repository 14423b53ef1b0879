# What a save of unsent work costs

**Problem.** A save is spaced so that it takes a fixed share of the time. Each one ran the push's check, which hashes every frozen weight, so that a restart
[never resumes work that a push would refuse](carrying-as-a-user.md). At 0.26 s a GB and a share of 0.1%, a base of 5 GB on one core was saved less than once in a round of 20 minutes.

| Option | Verdict |
| --- | --- |
| Hash the base on the thread that writes | Not built. It takes the same cores or device from the training, and would race with a switch. |
| Trust torch's version counters | Not built. A write through `.data` does not move them, while a harmless copy of the same values does, and every later save would then hash. |
| Check nothing, and drop the file when a push is refused | A kill can come first, and the config and the tokenizer are cheap to check. |
| **Hash once, and sample from then on** | Chosen. |

A program's first save hashes everything, since a base is changed in the set-up if at all. Later saves make every other check, compare about 256 entries of each frozen tensor,
and hash only a tensor whose sample differs. Each switch and push still hashes all, and its refusal now deletes the saved work.

One case gets through. A program changes a few entries of the base after its first save, and is killed before its next push or switch. The restart resumes those steps on the true base.
They are then stale, as all carried steps are. `exactmerge train` runs no code that could do this. It is a known issue, with a test that is expected to fail.

With 0.21 G weights in the matrices, on two busy cores (`python -m benchmarks.switch --layers 8 --narrow 4`), the whole check takes 0.3 to 0.4 s, and a save now takes 0.02 s.
That alone brings the saves from every 300 to 400 s down to the shortest interval, 30 s.

The share rose from 0.1% to 0.2%, since the copy of a 27B model's adapter at rank 16 is 450 MB. That copy has not been timed on a GPU.
