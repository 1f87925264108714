# Replication while a shard has no quorum

## Problem

A shard without a quorum stops its region's own component of the cuts. The healthy shards kept streaming their postings, which no region could apply. So the others staged them without a bound, and
afterwards [applied them one by one](bugs/staged-backlog-applied-in-one-turn.md). Beside another shard's net change, which no cut can divide, they applied all of them in one turn.

## Options

| Option | Outcome |
| --- | --- |
| The receiver replaces its staged records with their sums | Not built. It keeps the copy in a second region, but the disk still grows, and a net change would have to start inside a stream, which changes the stored state. |
| The receiver unsubscribes | Not built. It cannot tell when the origin's waiting credits have all been delivered. |
| The origin suspends while its cuts are over 3 s old | Not built. An overloaded region whose credits always lag would never replicate. |
| The origin suspends once its component has not risen for 2 s | Chosen. It changes no format, and the sums and the catch-up are those of a partition. |

The suspension lasts until the component reaches the clock of its first rise. The shard that was down gets minutes of credits at its return, and those must be in its net change too.

Three cases were missing at first:

- **The returning shard has a new leader, which has seen no stall.** So every term starts suspended, with an allowance of 512 KiB, and resumes after two cuts.
- **A burst passed the allowance in one call**, by up to the window of 4 MiB. The allowance now limits the window.
- **A new leader of a healthy shard sent a net change that no cut covered.** The receivers would have counted as catching up for the whole outage.

## Results

Two regions of six nodes and two shards, on three cores of a loaded machine. One shard of `us` is paused for 60 s, while the other takes 30,000 transfers/s. `eu` takes 2,000/s around the return.

| | Before, one run | After, two runs |
| --- | --- | --- |
| The stream of `us` on a disk of `eu` at the end of the outage | 134 MB | 3 MB, 3 MB |
| Seconds from the return until every node's lag is under 10 s | 4.3 | 4.2, 0.9 |
| `on_time_share` in `eu` of the shard with the backlog, for 12 s | 0.82 | 0.86, 0.98 |

The last two rows are noisy, since the runs shared their cores with other work, and the 4.2 s are not explained. The second run's logs have the net change applied after 0.8 s.
In the simulator's `TestShardOutageLeavesOtherRegionsABoundedBacklog`, `eu` stages 37 kB of 384 kB, and one cut applies at most 1,098 of 16,000 postings.

## Cost

The region's writes have no copy in another region during the outage, as in a partition. Writes with `two_regions` durability waited for the cuts before too.
The credits for the shard without a quorum still queue in their own region.
