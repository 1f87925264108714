# The deterministic simulator

## Problem

At thousands of grants per second, a one-in-a-million bug in moving rights creates money daily. Real processes cannot
run enough fault combinations, and cannot replay a failure. The goal was 10,000 seeds with 100 million grants in ten
minutes on 24 cores: 10,000 grants and 1.44 CPU-seconds per seed.

## Design

- One goroutine runs every production `replica.Host` from one event heap. The phases of a run, the choice of faults and
  the checker's final verification are sequential code that blocks by running events. Requests pass through the
  server's own conversions.
- A trace hash covers every message and its time. A test compares two runs of one seed, one of them with logging.
- Half of the seeds use a random 40% of the 18 kinds of fault, so that common faults do not mask rare combinations.
- Minutes-late replay comes from a uniform sample of all earlier messages, after a suspension of the whole cluster for
  1 to 20 minutes, which costs no events. A partition that lasts minutes under load is not simulated.
- A region has at most one node with lost data. A corrupted node keeps that role until it has discarded its disk,
  because damage that nobody has read yet is still a lost copy. Discarding any other disk fails the run, and so does
  any error that no injected fault explains.
- After convergence, a leading node in each region hands over and restarts, twice, and the audit must not change.
  That shows most diverged replicas, but not one that never leads.

## Traffic and cost

All figures are from one run each, with all faults, on 12 cores of a shared 32-core EPYC machine.

| Busy accounts' transfers | Seeds | Grants per seed | Grants per confirmed payment | CPU-seconds per seed |
| --- | --- | --- | --- | --- |
| Random amounts on thin accounts, 2 to 8 s of load | 120 | 5,400 | 0.67 | 2.7 |
| Mostly the whole known balance; 1.5 to 5.5 s of load, longer ticks, cuts and batches | 240 | 4,600 | 1.03 | 1.8 |
| The same with more accounts, more payees per transfer and fewer unfunded debits | 240 | 9,600 | 1.23 | 2.4 |

Paying out a whole balance takes a grant from every region that holds a share. Seeds 241 to 1,240 averaged 8,850
grants and took 180 s on 11 cores, which extrapolates to 14 minutes for 10,000 seeds on 24 cores, and to about 11,500
seeds for 100 million grants. So the goal is missed. The profile is flat: 77% is inside the nodes' event loops, with
23% applying entries, 17% receiving messages and 7% reviewing waiting debits.

With a later core, seeds 10,001 to 10,600 all passed and averaged 16,500 grants and 2.7 CPU-seconds, which
extrapolates to 19 minutes for 10,000 seeds on 24 cores.

## Failures

The first version of the core passed seeds 1 to 1,240 with all faults. The two failures found were the simulator's:

- Seeds 55, 68 and 78 of the first traffic "converged" 5.3 to 6.3 s after the heal. That time included the verifier's
  own retries of up to 5,000 unknown outcomes, region by region, which are new writes. Convergence is now timed before
  those retries, with the same 5 s limit, and required again after them.
- Every rollback extended the load by a second, so a seed that drew only rollbacks never ended.

## Sensitivity

A core that passes at once says little until the simulator is shown to catch bugs. Each of these was planted with
`go build -overlay` and run on seeds 1 to 48.

| Planted bug | Failing seeds | First reported symptom |
| --- | --- | --- |
| Acknowledge an append before its sync | 31 | Raft finds its log truncated |
| Adopt a cut without the dependency check | 37 | ledger invariant: missing marker |
| Read without ReadIndex | 2 | false `insufficient_funds` |
| Confirm before the credit is committed | 36 | ledger invariant: negative share |
| Ignore the consistency token | 48 | read outside its bounds |
| Forget a refusal | 47 | no conflict for another body |
| Refuse without the barrier | 48 | false `insufficient_funds` |
| Close a timestamp before its credits are committed | 12 | ledger invariant: negative share |
| Confirm a forwarded write before the cut | 29 | read outside its bounds |
| Let every witness vouch for any disk | 5 | Raft finds its log truncated |

A deposed leader's stale read is the hardest to reach: it needs an isolated leader that a client still asks within
the half second before it steps down.

All 18 bugs of `internal/testtools/plantedbugs` were run again at `740c13e` and at `35565f2`. Every substitution still applied, and every bug was
caught: `read_from_deposed_leader` at seeds 13 and 20, and the others within 6. The runs took 85 and 74 s on six cores.

## Workload files

`escrowsim --workload NAME --accounts N --rate R --faults=` runs the default topology with production tuning. Simulated
nodes have no CPU limit, so these figures compare rights policies, not throughput. With borrowing only and no push,
seed 1, 10 s:

| Workload | Accounts | Payments/s | `on_time_share` | `local_p99_ms` | `p99_ms` |
| --- | --- | --- | --- | --- | --- |
| `retail` | 20,000 | 2,000 | 0.985 | 12.7 | 293 |
| `hot` | 20,000 | 2,000 | 0.992 | 12.6 | 14 |
| `circular` | 100 | 500 | 0.288 | 12.7 | 1,136 |

## Ten thousand seeds

At `ecc6e5c`, seeds 1 to 10,000 with all faults made 141 million grants. 9,999 passed. **Seed 9134 failed:** the regions
converge 5.06 s after the heal, against a limit of 5 s. It heals after two disk errors, three power losses and two kills
within 1.7 s. The next section has the cause.

Counters of the first 8,688 seeds include 39,060 snapshots installed, 1,506 stale disks detected, 3,695 disks discarded,
231,882 net changes applied, 45,611 discarded, 23,479 with an overlap, and 147,935 relayed batches.

## The tail of convergence

The first guess for seed 9134 was the restarts: 1 s to reopen a disk, and 1 s for silent witnesses. They took only 1.1 s.
A trace of every status, batch and cut showed that `sa` then adopted no remote cut for 3 s:

1. A sender that had just become leader, or whose link had just come up, built a new net change although the receiver had
   one staged. The receiver took it for a replacement and asked for a discard, which drops the staged net changes of every
   origin. Refetching those caused the next discard: three in all, 0.6 s apart. A sender now continues a staged net change
   with plain records if they fit in one window.
2. A net change can be adopted only with a later marker, and an idle origin made its next cut up to 1 s later. Finishing
   a net change now asks for a cut.

With both, the seed converged in 1.61 s, but any change gives a seed other faults. So the tail was sampled, with an eighth
of the load, 15 kinds of fault, and runs that end at convergence, which gave nine seeds per second on eight cores:

| Code | Seeds | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Before | 510 | 1.49 s | 2.73 s | 3.38 s |
| Both changes, which were not measured apart | 507, and 1,968 more | 1.45 s, 1.41 s | 2.64 s, 2.60 s | 3.12 s, 3.21 s |
| Also the sorted runs of [catch-up](catch-up.md) and the changes for [overload](overload.md) | 2,328 | 1.39 s | 2.52 s | 3.05 s |

Up to 2 s of these times is the simulator's wait for the last requests to time out. The slowest seeds that remain have a
sync that was stalled before the heal and lasts 2.5 s beyond it, or lose a net change when the receiver briefly subscribes
to a relay, which costs the 1 s until it is resent.

At `dfce891`, 9,999 of 10,000 seeds passed. **Seed 4375 took 8.1 s.** A leader elected at the heal had no net change ready, and
summed its backlog for 2.9 s. It then handed leadership back to the preferred replica, which started again. A leader now
keeps its place while it sends a net change, and replicas sum by elapsed time, so that late ticks do not leave them behind.
Either change gives the seed other faults, so its passing shows nothing by itself.

At `dbeaede`, **all 10,000 seeds passed**. The first 9,565 to finish made 138 million grants, installed 41,317 snapshots, detected
1,641 stale disks and applied 234,026 net changes. Seeds 3336 to 3480, 5076 to 5220 and 6816 to 6960 printed nothing on their
4 GiB machines, probably for lack of memory, and passed on a larger one.

At `21011ed`, **seed 4676 took 5.14 s**, the only failure in the 8,000 seeds that were run. The heal had not ended every fault: a disk
operation that began before it stayed stalled for another 1.7 s, and its region, which had also lost a disk, had no majority until then.
So the simulator was changed, not the system: a heal now completes such operations. With the same faults the seed converges in 2.9 s.

At `44fa3e9`, **all 10,000 seeds passed**. They made 145 million grants, installed 44,571 snapshots, detected 1,788 stale
disks, applied 245,107 net changes and discarded 7,175. All passed again at `bede2be`, after the
[changes for relays](catch-up.md#a-relay-that-restarts), with 144 million grants and 15,134 relayed net changes, and at `77f523b`, with 144 million grants.

## With clock, disk, link and restore faults

At `325b591`, five of about the first 1,700 seeds failed. At `27fb387`, with those fixed, nine of seeds 1 to 10,016 did. Of seeds 1 to 320
with `--membership`, 300 were run there, and passed.

| Seeds | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 159, 995, 1036, 1636 | Dates up to 12 minutes early | A pause expired every clock sample, and a follower then restarted its time from an old entry. | The last agreed time continues, bounded by the node's own clock. |
| 499 | Converged in 5.17 s | The tail of a second net change hid a gap in that of the staged one, which then advanced only by probes. | The gap is reported. |
| 2749, 5140, 6426, 6523, 6898, 7533 | Holds expired up to 4.5 minutes early | A restarted node took replayed messages for a majority's time. | A majority that differs from the node's clock counts only after 10 s. |
| 9677 | A replica stayed `recovering` | On a slow disk, consecutive regular checkpoints starved the one that ends a snapshot transfer. | The transfer goes first. |
| 6125 | History converged in 5.02 s | A paused backfill counted one acknowledgement three times, which shrank its window to 2 KiB. | It counts once: 3.98 s. |
| 5096 | History converged in 6.05 s, balances in 2.2 s | The rule was unsound. Timestamps were ahead, so holds went on expiring between the audits of two regions. | In that case only, the history's 5 s count from when the true time reaches the timestamps. |

The first guess for 6125 was that the window never doubles again after congestion. It now does above twice the congested size, which left
that seed's time unchanged. Delayed messages that keep a majority for over 10 s would still pass for the time; excluding them needs an echo of
the receiver's monotonic time in each envelope, which was not built.

Seeds 5383, 5552 and 8940 had not ended when the sweep did, in processes of 18 and 24 GB. In the last two, a suspension inside a long partition had
extended the load twice. They passed alone in over 3 minutes each. With one extension, all three pass in under 20 s.

All 32 planted bugs were caught at `27fb387` and at `1ce37a6`: `answer_after_failed_read` by seed 63, the others by seed 11, and the five of CI by seed 9.

A model that did not write them read the changes to the convergence rule and to long partitions. The rule is milder only for the history, and only
while timestamps are ahead. Balances keep their 5 s. The long partition has less load after a nested suspension.

At `997c5a4` and at `4e38cc5`, seeds 1 to 10,000 pass. With other timing, five of them fail: see [lean-leader.md](lean-leader.md#why-it-was-reverted).
