# Filling a clinic's link

A site on 100 Mbit/s down and 20 up, with 50 ms round trips, should use 85% of its link each way and be ready to train
75 s after the publish. A server that paces its answers had suggested 91 to 95% (see [pull.md](pull.md)). That leaves
TCP out, and I wanted to see TCP.

`benchmarks/clinic_link.sh` puts each site in a network namespace, behind a delay and a drop-tail queue of one round
trip, with 1,500-byte packets. The node has TLS and etcd. TCP is CUBIC unless stated. Shares count payload, so the
ceiling is 95.6%. One `curl` of 130 MB got 91 to 92%. Other work kept the machine's load at 20 to 55 on 32 cores.

## What was wrong

The first pulls, of 28 matrices, used 44 to 65% of the link. I suspected the work on the last matrices. Sampling the
link showed that to be only part of it:

- The bytes began 0.25 s after the publish, and the pull ended 0.4 to 2.2 s after the last of them.
- In between, the link was about nine tenths full.
- For the last one or two seconds of the flow it carried only 10 to 40 Mbit/s.

`ss` showed why. The four lanes are not alike: one had a congestion window of about 450 packets and the others 30 to 70.
The strong lane gets through a 4 MB request in under half a second and then idles for a round trip, which the weak ones
cannot fill. At the end, the weak ones hold the last requests.

## Options

The full model's 520 to 526 MB, fetched and hashed but not applied. Options ran side by side, each on its own link.

| Lanes | Request size | Share of the link in each run, % | Median |
|---|---|---|---|
| 4 | 4 MB | 84.4, 84.6, 84.6, 87.4, 88.2, 89.8, 92.2 | 87.4 |
| **4** | **A 16th of what is left, from 16 down to 4 MB** | 89.5, 90.6, 91.7, 93.6, 93.7, 94.2, 94.5 | 93.6 |
| 4 | A 24th, from 16 down to 1 MB | 87.2, 88.7, 89.4, 93.7, 93.7 | 89.4 |
| 4 | A 32nd, from 16 down to 4 MB | 87.2 | |
| 4 | A 16th, from 32 down to 4 MB | 93.2 | |
| 2 | An 8th, from 16 down to 4 MB | 91.1 | |
| 8 | 4 MB | 91.2, 94.1 | |

I expected requests of 1 MB at the end to cure the slow finish. They did not: pieces are up to 1.7 MB and are not split.
Eight lanes did about as well as the choice, but double the connections that a rush brings to each node. Longer
requests mean fewer of them, and leave a download under 64 MB as it was. Their cost is that a pull which is killed loses
up to 16 MB a lane in place of 4.

Six later runs of the chosen way gave 86.6 to 92.8%, so the gain is less sure than the table's medians suggest. With BBR
at both ends three runs gave 93.0 to 93.3%.

## What is left

The slow finish and the last matrices cost 2 to 4 s whatever the size. So whole pulls of 56 matrices use only 67 to 83%
of the link. We estimated 88% for the full model, and then measured 85.5 to 87.1% with one site at a time. Two sites
that shared one disk got 77%: they ended 8 s after their last byte, not 2 s.
Handing a weak lane's last bytes to the strong lane sooner is the next thing to try.

Uploads needed no change, being one request. At rank 4 the command's 0.6 s of imports is what brings it down to 85%.

## A long upload that is cut

470 MB on 10 Mbit/s, with the link dead for 20 s halfway, took 421 and 423 s. The client gave its connection up, and
data flowed on a new one 0.7 and 5.3 s after the link came back. The link carried 472.2 and 472.8 MB in all.

My first comparison had a neighbour's first pull at 4.0 to 4.5 s during that upload and 2.4 to 2.8 s after it. But the
two sets were six minutes apart, and other uploads and a merge ran during the first. Back to back, five turns before the
upload's end took 4.1, 3.9, 3.7, 3.5 and 3.6 s, and five after it 3.9, 3.6, 3.2, 3.0 and 2.9 s. There is a drift, and no
step where the upload ends.
