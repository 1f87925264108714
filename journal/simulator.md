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

## The faults at b49466a

| Faults of | Kinds |
| --- | --- |
| Network | `loss`, `duplication`, `reordering`, `replay`, `partition`, `flapping`, `slow_link`, `link_delay` (up to 6 s, in one direction or both), `local_delay` (within a region, so that requests overtake credits) |
| Catch-up | `catch_up`: isolates a region, heals it, and crashes nodes or partitions again while a net change is transferred, staged or folded, or during backfill. The counters `sim_crashes_during_*`, `sim_partitions_during_*`, `nets_*` and `backfill_bytes_proposed` show what a range of seeds reached. |
| Configuration | `split_configuration`: revokes credentials on both sides of a partition, and sends each side two concurrent changes of its placement. `--membership` also adds, drains and removes nodes in two regions. |
| Long partition | `long_partition`: splits the regions for 2 to 6 simulated minutes, with a light load and other faults meanwhile. It takes several seconds of CPU, so a run has at most one; `sim_long_partitions` counts them. |
| Process | `kill`, `power_loss`, `graceful_stop`, `pause`, `suspend`, `node_loss` (a zone outage, or in every fifth seed a destroyed machine), `slow_cpu` (see `speed_handovers`) |
| Clock | `clock_step`; `clock_partition`, which isolates a region, may restart it after minutes, and steps its clocks by up to 1,000 h. No date may be ahead and no expiry early by over 1 s. Nor may a date lag by more in a region with right clocks that has had agreed time. |
| Protocol events | `triggered`: stalls a disk, cuts the power or drops messages in the turn in which a node campaigns, wins an election, starts a sync, installs a snapshot, stages a net change and so on. `sim_triggered_by_*` counts each event. |
| Region loss | `restore`: the run ends with a restore, from partly salvaged shards or net changes, and replays every write with the code of `escrowdb replay`. IDs are plain and time-ordered, and some debits spend exactly what was credited, borrowed or released |
| Archive | `archive`: odd seeds archive tiny segments. The stores fail, hang, lose writes, damage reads, and lose objects that must be repaired. |
| Disk | `slow_disk`, `slow_syncs` (overlapping, on all nodes of a region), `full_disk`, `disk_error`, `empty_disk`, `corrupt_disk`, `bit_flips` (on several nodes at once), `lost_files` (deleted, truncated or replaced), `rollback` |

Every fourth seed uses the rights policy `even`, under which the checker can judge `local_only` refusals.
Every third starts at the oldest cluster version, and one node raises it in the middle of the load.

### What caught each planted bug

| Bug | What it does | Caught by |
| --- | --- | --- |
| `confirm_before_sync` | Acknowledges an append before it is synced | Raft's assertion that its log is not truncated |
| `emptied_replica_votes` | Formats an empty disk as a voter of a new cluster | The same |
| `rolled_back_replica_votes` | Takes every witness's answer as vouching | The same |
| `vote_before_sync` | Requests votes before the candidate's term is synced | A term that is won twice |
| `merge_revives_token` | Lets a higher version undo a revocation | A revoked token is valid after the heal |
| `commit_membership_twice` | Commits two proposals for one membership version | Two nodes run different memberships of one version |
| `apply_grant_twice` | Adds a grant to its receivers twice | Checker: `conservation` |
| `lose_grant` | Delivers one cent less than a grant takes | Writes that never get a final answer, or `conservation` |
| `spend_staged_grant` | Counts grants that no cut covers toward the local share | Ledger invariant: no negative share |
| `skip_dependency_check` | Adopts a remote cut before the cuts that it depends on | Ledger invariant: a covered marker has arrived |
| `cut_splits_transfer` | Closes a timestamp before its credits are committed | Ledger invariant: no negative share |
| `payee_table_wrong_key` | Gives all accounts of a page the key of its first | A feed that differs from the balances |
| `rights_change_by_arrival` | Lets the last rights change to arrive hold | A region that differs from the feed |
| `retry_names_its_own_token` | Answers a retry with its own token's name | Two answers that differ |
| `forget_refusal` | Executes a refused ID again | Checker: `conflict` |
| `replay_pays_twice` | Replays all of a transfer that a restore has reconstructed in part | The replay after a restore |
| `replay_of_summary_pays_twice` | Applies a write from a summarized period | The same |
| `replay_reopens_expired_hold`, `replay_keeps_overdue_hold` | Leave a replayed hold open that had expired | An unfunded replay, or a confirmed capture |
| `replay_leaves_hold_released` | Does not reopen a hold that the restore released | A refused capture |
| `excess_after_void`, `confirm_hold_after_void`, `adjust_ignores_captures` | Break the rules of `allow_excess`, `allow_missing` and adjustments | Checker: `follow_up`, `final_balance` |
| `replay_ignores_extension`, `restore_attaches_split_capture` | Keep the deadline of an extended hold; take a fee's payee for the hold's | A hold's totals after the replay; a conflict |
| `replay_without_advance` | Lets a reconstructed debit keep the money of an earlier lost one | An unfunded replay |
| `restore_point_hides_tail` | Repairs no transfer of which a restore point has one half | An audit after the restore |
| `refuse_without_barrier` | Refuses without waiting for the other regions | Checker: `false_not_found` |
| `read_from_deposed_leader` | Serves reads without confirming leadership | Checker: `read_bounds` |
| `read_without_credit_round`, `snapshot_without_credit_round` | Skip the credit barrier | Checker: `read_order`, `false_refusal` and others |
| `read_changed_account`, `use_copy_without_credit`, `confirm_before_watched_credit`, `refuse_without_watch`, `refuse_local_only_without_watch` | Break its rules 1, 2 and 4 | The same |
| `ignore_consistency_token` | Serves a read without waiting for its token | Checker: `read_bounds` |
| `backfill_changes_shares` | Applies a backfilled posting to the shares again | Ledger invariant: no negative share |
| `cut_splits_net_change` | Applies a net change at a cut that covers only part of it | The same |
| `keep_net_overlap` | Does not subtract what the receiver of a net change already has | The same |
| `read_before_fold` | Reads an account without its pending net changes | Checker: `negative_amount` |
| `audit_is_final_early`, `time_mark_lags` | Break an audit at a cut-off, or a feed from a time | Checker: `books` |
| `ignore_round_trip` | Takes the time of delayed messages | A date that lags by over 1 s |
| `delete_before_verification` | Takes an upload as verified, so replicas delete what the store has lost | Requests that never get an answer |
| `propose_without_evidence`, `ignore_peer_postings` | Decide a write without the archived postings, or without those from another region | A feed that differs from the balances, or `false_refusal` |
| `image_before_fold` | Writes an account image with half a net change | A node discards an undamaged disk |

## Seeds at cluster version 6

The target of 10,000 was **not reached**: a seed takes about 16 s of CPU time, and the one machine was shared. Seeds 10,001 to 11,000 passed at `a190e8d1`, and 11,001 to 11,500 at `b6e542f2`. They draw a split, an added region and a retired one in about a tenth each.
