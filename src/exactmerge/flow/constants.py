"""Most numbers of the flow policy, with their reasons. None bears on a promise. See journal/flow.md."""

from exactmerge.limits import MIB

# Observing
TICK_S = 0.5  # over which a rate is taken; a new stream on a far link needs most of this to get up to speed
MEMORY_S = 3600.0  # for which a peak or a capacity is believed: a few rounds
SAMPLES = 64  # kept for a median; enough that one slow peer does not move it
FEWEST_SAMPLES = 8  # before a median is believed
LATELY_S = 2.0  # for which a sync's or a probe's delay counts as the present one
LOOK_S = 0.25  # between looks at whether a transfer or a closed round is late; short beside the least patience

# Capacity
WEIGHT_STEP = 0.25  # Weights are multiples of this, so that noise moves no matrix. It is also the least weight.
NEWS_SHARE = 0.125  # A capacity that changes by less is not worth a write to the ledger: it is half a step of weight.
HEAVIER_FROM = 1.75  # times the median. Like machines have shown 1.5, and the round ends with a node that has too much.
HEAVIEST = 2.0  # A node that is faster still would take too much with it when it fails.
PEERS_ASKED = 4  # for their load. The last to answer is not waited for, and the best of three is nearly the best.
LARGE_BYTES = 16 * MIB  # From here on, asking where a copy should go costs little beside sending it.

# Faults
ZONE_TRIES = 3  # nodes of one zone that fail to take a copy, after which any other zone's come first
PROBE_BYTES = 256 << 10  # timed from a few peers each tick while there is work; a smaller one would show only latency
SLOW_S = 0.2  # A node whose probes and syncs take less holds nothing up, however quick the others are.
SLOW_TIMES = 16  # (its delay over theirs) x (their rate over its own). Half the speed makes 4, and a tenth 30 or more.
LEAST_SLOWER = 2  # its delay over theirs, however little it moves
EXCUSING_SHARE = 0.5  # of its peers' use of their cores, from which a node's own work explains a late answer
MOST_STOLEN_TIMES = 2  # Hosts have taken up to half of a healthy node's CPU.
SLOW_CORES_TIMES = 16 / 3  # Busy machines' cores differ fourfold from moment to moment.
UNHEARD_POLLS = 2  # in a row in which most peers answered nothing, after which a node says that it is cut off
RETIME_S = 2.0  # between timings of a core by the wall's clock, which then take about 1% of that core
SLOW_TICKS = 3  # in a row; healthy nodes were once put out of service on single samples
LONG_SLOW_TICKS = 20  # the same where the others cannot hold every copy, as among three nodes
DEGRADED_S = 60.0  # A node cannot tell whether it has recovered while it has no work, so it tries again after this.
MOST_DEGRADED = 1 / 16  # of the nodes, or one. Each loads the rest with its sums, which could start a cascade.

# Admission
LEAST_WINDOW_BYTES = 25 * MIB  # twelve uploads' buffers. With six, a busy node waited for its loop and took in half.
FIRST_WINDOW_BYTES = 84 * MIB  # forty: a node's share of the clinics. A rush of 200 at once collapses a node.
CONGESTED_S = 0.05  # added to a probe's best time: queues have formed. A whole tick of it shrinks the window.
LEAST_SLOT_BYTES = MIB  # However small an upload is, it takes two connections and a file.
FAST_PER_S = 8  # times that a stream fills its buffer, or 16 MB/s. Only such senders are worth queueing.
SLOW_STREAM_BYTES_PER_S = 3 * MIB  # over a clinic's 20 Mbit/s, and under a share of any rush that a busy loop limits
GROWTH, CONGESTED_GROWTH = 2.0, 1.5  # of the window in one try
LEAST_TRY = 0.25  # of the window. A try that added less, for want of memory, shows no gain.
LEAST_GAIN = 0.3  # of the intake that doubling the window should add; a saturated node gains nothing
BACK_OFF = 0.75  # The window shrinks to this after a try that gained nothing. Intake below this of its best has room.
RETRY_TICKS = 4  # between tries at a saturated node, in case it only seemed so
REDIRECTS_PER_S = 10  # at most, from a saturated node's queue to other nodes, since each costs a handshake
LATE_TIMES = 1.25  # as long as its peers need for their uploads, from which a node sends some of its own on
LATE_S = 0.9  # for which it must be so, each tick against other peers. What they say is up to two ticks old.
PACE_S = 1.5  # of being busy, over which a node's pace is taken
SLACK_SHARE = 0.05  # of the time that uploads have taken so far, and HEDGE_S, is too little gain for a move
WARY_S = 30.0  # after it was late, for which a node takes only the uploads that no peer would end sooner
STAYING_SHARE = 0.25  # of its age, for which an upload that has moved stays. So its moves grow ever rarer.
SENT_ON_A_TICK = 16  # at most. Each costs a handshake at two nodes, and a step of its bytes.
UNANSWERED_S = 40.0  # of its site's silence, after which an upload is told that the node is busy. A try lapses at 50 s.
BUFFERED_BYTES = 8 * MIB  # of a body may have left its site and not been read yet. Linux gives a socket up to 6 MiB.
SUPERSEDED_S = 2.0  # without a byte, after which a try gives way to a later one of the same upload
PASSED_OVER_S = 120.0  # after which an upload that was sent on goes first, so that longer ones cannot starve it
MOST_QUEUED = 256  # uploads. Each probes the node while it waits, and thousands would leave it time for nothing else.

# Crowds. See journal/overload.md.
SITES_A_TURN = 32  # requests that begin, or polls that wake, in one turn of the loop. They take about 15 ms.
NEWS_PER_S = 800  # at most, to polls. A node serves fewer of their fetches, and would hear of that only once they came.
LONGEST_TURN_WAIT_S = 1.0  # after which further requests are turned away. At 2.5 s their sites would begin to probe.
RETURNS_PER_S = 100  # at least, of sites that were turned away. Refusing them all takes a few hundredths of the loop.
RETURNS_TIMES = 2  # of the rate at which the node can serve them, if that is more. Some go to other nodes instead.
NODES_TRIED = 3  # by a site that is turned away, before it pauses
REFUSAL_SHARE = 1 / 25  # of a small upload's time goes into a refusal. In a rush that is all that shows a node's speed.
ANSWERS_PER_S = 500  # to sites that have no place to wait, or that a fault has sent away: about a quarter of the loop
FETCH_TIMES = 1.1  # as long as an answer takes a site that then fetches the version. See journal/overload.md.
LONGEST_RETURN_S = 120  # that a site is asked to stay away
EARLY_RETURN_S = 2  # by which a client cuts its pause short at random. One that comes earlier still keeps its place.
POLLS_PER_S = 100  # of sites that wait for a version. If they would make more, the node holds their polls,
HELD_POLL_S = 120.0  # for so long. The answer's words on what the round waits for grow no older.
SHORTEST_HELD_S = 5.0  # A poll that asks for less is not held, since its caller must be in a hurry.

# The line at the load shedder. See journal/upload-line.md.
NOTICES_PER_S = 100  # to those who wait, as far as these bounds on the time between two allow:
SHORTEST_NOTICE_S, LONGEST_NOTICE_S = 2, 18  # The manual asks a proxy to allow 20 s of silence.
EARLY_SHARE = 0.75  # of the time that the line should still take, for which those who find no place stay away
MOVED_A_TICK = 128  # from the end of the line, while a peer has no queue. They fill one.

# Batches. See journal/upload-batches.md.
SMALL_UPLOAD_BYTES = MIB  # A stream would be read whole too before any of it was stored, so batching loses no start.
CROWD_PER_S = 4  # of such uploads at one node, from which they go in batches. Fewer would only wait in vain.
BATCH_WAIT_S = 0.05  # for which the first of a batch waits for others
# Each batch's write to the ledger wakes every node. So it waits once more for each so many nodes, up to so often.
NODES_A_WAIT, MOST_WAITS = 4, 10
BATCH_BYTES = 4 * MIB  # from which a batch is full, since its holder takes it in whole
BATCH_UPLOADS = 24  # Their accepts fit in one transaction, and the least admission window lets them all in.
BATCH_STEPS = 4  # A batch is gathered, checked, stored and accepted.

# Hedging
STEP_BYTES = 4 * MIB  # Transfers are timed in such steps. Small slices share a request up to this size too.
HEDGE_S = 1.0  # The least wait, for a step or in a queue, before trying elsewhere. It covers a lost packet or two.
HEDGE_TIMES = 4  # of the usual step with other nodes. Under load all are slow, and none is late.
HEDGE_SHARE = 0.02  # of a twin is earned by each transfer that ends by itself. So hedging cannot feed an overload.
HEDGE_BURST = 3  # twins can be saved up; one that is won shows the node to avoid, so few are needed
SILENCE_S = 15.0  # after which a transfer is given up, well before its connection is closed as idle
LONGEST_SYNCS_S = 130.0  # for a copy and its name. A disk that takes longer counts as failed.
LAPSED_SILENCE_S = 2.0  # in place of either, once the peer's lease has ended
MOST_AVOIDED = 1 / 8  # of the peers, or one. If a node finds more at fault, the fault is more likely its own.
RETURN_S = 10.0  # for a failed node to come back, while it is avoided and its copies wait; by then its lease has told
REWORD_S = 30.0  # before a node tells the ledger another cause of its merge's failures

# Repeating shards. See journal/repeating.md.
BEHIND_S = 8.0  # by which a peer's sums trail this node's before it makes them too. At 4, a fifth were made twice.
BEHIND_AFTER_CLOSE_S = 1.5  # Nobody gathers then, and the node that repeats has nothing else to do.
REDO_TIMES = 2  # of one of a node's own shards is what a repeat costs, since it shares its decoding with no other
NEXT_IN_LINE_S = 6.0  # after which one more node repeats a shard that still has no result; twice a lease
LEVEL_S = 3.0  # A sum that trails by less is keeping up: gathering and a slow read take that.
QUIET_S = 30.0  # with no new upload and no close, after which sums that still lag are looked at ever less often

# Requests to peers. See journal/retry-storm.md.
READS_EACH, READS = 8, 128  # under way, with one peer and in all. That fills a link, and keeps the loop's turns short.
QUESTIONS_EACH, QUESTIONS = 4, 128  # the same for each route whose answers are small, so `status` waits for no other
QUESTION_S = 6.0  # for which a question that its caller has given up on may keep its connection
BRIEF_BYTES = 8 * MIB  # A read up to this size is left to end when it is no longer wanted. Any batch of slices is.
RETRY_BURST = 256  # tries with other nodes, straight after failures: twice what can be under way when nodes die
RETRY_SHARE = 0.1  # of such a try is earned by each transfer that ends well
RETRIES_PER_S = 50  # are earned by time, which is a few hundredths of a loop
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 1.0  # at most, before work that no node could do is tried again. It doubles.

# Background
SPARE_SHARE = 0.25  # Below this share of its peak rate, a node is as good as idle.
IDLE_BYTES_PER_S = 8 * MIB  # So is it below this, since a peak says little until the node has been busy.
TRIFLE_BYTES = MIB // 2  # Work that is yet to come holds nothing back if it is less, or small rounds could for good.
DOWNLOADS_FIRST_S = 2.0  # after a publish, for sites to connect. Until then an idle link is no sign of room.
AHEAD_STEPS_PER_S = 64  # for each core, to sites that fetch ahead while a round waits. They take a twentieth of it.
TRICKLE_BYTES, TRICKLE_S = 16 << 10, 1.5  # to each of the others. At 2.5 s its site would begin to probe.
DEADLINE_S = 120.0  # the longest that a copy beyond a quorum waits for idle nodes

# Repair
COPIES_AT_ONCE = 4  # on one node
BUSY_COPIES = 1  # the same while it works for sites
PLANNING_SHARE = 0.02  # of the loop's time may go into looking for blobs that lack a copy
PLANNED_BLOBS_PER_S, LONGEST_REST_S = 2000, 5.0  # A large table is looked through less often, so copies gather too.
LOST_S = 120.0  # A zone that serves no copy for this long is not just rebooting, so third copies stop waiting for it.
BLIP_S = 2.0  # After a stall many nodes lose their leases, and are back within this.
FEW_DUE = 8  # copies for each node. While more are due, one is late because its node is busy, and gets no stand-in.
PLAN_S = 2.0  # for which a list of copies to make is followed before it is drawn up again
COPY_RETRY_S = 1.0  # after a copy has failed
YIELD_S = 2.0  # without background copies, after a source has said that it is busy

# Disks
DISK_TRY_S = 2.0  # between a node's trial writes
FAILED_TRIES = 3  # in a row, after which it says that its disk has failed
HUNG_S = 10.0  # for which one has not returned, after which it steps aside. A site's call waits three times as long.
HUNG_FOR_GOOD_S = 60.0  # the same, after which its disk counts as failed
HANG_LOOK_S = 1.0  # between looks at the reads under way. One hangs after HUNG_S, and the time for all their bytes:
SLOWEST_BYTES_PER_S = 1 * MIB  # at which a sound disk reads, for all its readers together
LONGEST_READ_BYTES = 2 * MIB  # in one call of the system, so that a large read shows its progress
MOST_HUNG_READS = 64  # after which a node reads no blob, since each keeps a thread and an open file
STUCK_S = 60.0  # for which one read of a blob has not returned, after which it steps aside. That can be of a gigabyte.
UNREADABLE_S = 5.0  # for which a copy that gives errors still counts. Network storage has hiccups of a few seconds.
RECHECK_S = 1.0  # at least, between two reads of a copy that is in doubt
RECHECK_SHARE = 0.02  # of the time may go into reading one such copy

# Work in flight
LANES = 16  # results at once, or two for each core. It hides the syncs, and leaves time for heartbeats.
WAVES = 5  # of slices that are read ahead, so that one slow holder does not idle the cores
GATHER_S = 2.0  # for more uploads to join a wave while the round is open, since a request costs more than a slice
GATHER_BYTES = 16 * MIB  # A wave of this size goes at once, so the close never finds more than a moment's work waiting.
WAVE_LOOK_S = 0.0625  # between looks for uploads that could start a further wave
