# A request for scores split a site's processes, and a take-over ended it

Both were found by reading [how `train` answers a request](../answering-requests.md), and then shown by the tests in `tests/train/test_requests.py`.

**A wrong score under torchrun.** Only the first process answers, and it read the held-out file through the `Source` that the rounds use.
A `Source` tells of each change once. So if the file had changed, the rounds heard of no change afterwards, and the other processes kept the old records for good.
They summed their share of the old file, and the first process divided by the tokens of the new. With half the records removed, the site filed a loss of 9.08 for a version whose loss was 6.02, and went on so in every round.
The evaluator now reads into a copy of the `Source`, so the rounds still find the change and hand it to all processes.

**An exit at a take-over.** The answering lay outside the code that follows a take-over. One that came during the scoring ended `train` with status 3. The answering now runs inside it.

These held when they were tried: SIGTERM during the scoring, after which a restart answers; steps taken ahead of a request, which count once; and a held version that is excluded and asked for again.
