# Payees of 400 million accounts

## Problem

[The payee table](payee-table.md) ended at 2^26 entries and a sixth of the memory, which is 42 million accounts on a machine of 4 GiB. 400 million take 7 GB. A leader asked the payee's leader for the rest.
A packet costs a one-core machine [110 µs](stalls.md), so that saturates the leaders: in the simulator, 0.26 of the payments were on time.

The misses are too sparse to batch by shard. At 90,000 payments/s on 32 shards, a round has about 14 payments, for 31 other shards.

**A cache does not remove them.** `peak` pays a uniformly drawn consumer in 15% of its payments, and one of 4 million merchants in 75%, by Zipf's law. After n purchases, a leader's own cache misses about
(ln(63 million / n) - 0.58) / 15.8 of those. So 42% of all payments miss after a minute, 31% after ten, and 15% in the end. These shares are computed.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Fingerprints only, and credits by ID | 1.6 GB for 32 bits | Not built. One in 2^32 transfers to a missing account would be confirmed, and an entry with the key needs over 10 bytes. |
| The whole table on disk | 7 GB on every node, and a read per miss on the leader's core | Not built. It needs no other machine, but the copying grows with accounts times nodes, and a restarted or new node needs all of it. |
| The client carries the key | None for a repeated payee | Not built. It changes every interface, and leaves the first payment to each payee, which is nearly every miss. |
| Lookups in the hub's pulse | No packet | Not built. A pulse takes 24 ms with 32 shards, and a lookup needs two. |
| The gateway asks a follower | 2 packets per miss on the gateway | Not built. Gateways are [at their limit](stalls.md) too, and SDK clients may have none. |
| The leader asks other nodes | | Measured below |
| **A follower asks for the leader, and every node has a slice of the accounts** | | Chosen |

Slices give the batching that shards cannot. With four, a leader finds a quarter of its payees, and its delegate another quarter. The rest take at most two queries per round, whatever their number.

## Measurements

All in the simulator, whose packets cost 150 to 210 µs, so its machines saturate earlier than real ones. The accounts and the memory are a thousandth of the target's. The cache then holds every merchant, so "cold" is `retail` with
the weights of purchases and peer transfers both set to 45, for 45% of misses. "Warm" is `retail`, and "uniform" pays only consumers.

```sh
escrowsim --workload cold.yaml --faults= --single-core --charge-cpu --accounts 400000 --duration 2500ms --warm-up 1500ms --skip-verification \
  --regions 1 --shards 32 --nodes 99 --rate 90000 --route-to-leaders --clients 4 --node-memory 4900000
```

One run each, of seed 1. The commit "Experiment: slices of the payee table, with each way to look up the rest" has the variants. Messages are those of the median node per second.

| Four slices, unless stated | Cold: on time | Local p50, ms | Leader's messages | Follower's | Uniform: on time |
| --- | --- | --- | --- | --- | --- |
| Memory for all accounts | 1.000 | 12.6 | 1,160 | 550 | 1.000 |
| The leader asks the payee's leader | 0.256 | 54 | 3,360 | 310 | 0.083 |
| The leader asks the holders | 0.598 | 24 | 1,730 | 860 | |
| A delegate asks the followers of the payee's shard | 0.962 | 16.8 | 1,400 | 2,020 | 0.807 |
| A delegate asks the holders, and gets the query at once | 0.931 | 16.8 | 1,420 | 1,430 | |
| **The same, with the next Raft message** | 0.983 | 16.5 | 1,410 | 1,250 | 0.957 |
| That, without a saturated delegate's wait of 12 ms | 0.986 | 16.4 | 1,390 | 1,580 | 0.822 |
| Eight slices, with and without that wait | 0.748; 0.425 | 20; 37 | 1,390; 1,680 | 2,190; 3,050 | |

The final code, with 48 shards on 147 nodes and `--node-memory 4300000`. Cells list seeds.

| Load | On time | With memory for all accounts |
| --- | --- | --- |
| Warm, 90,000/s | 0.989 | |
| Cold, 90,000/s | 0.974, 0.971, 0.976 | 0.997 |
| Cold, 180,000/s | 0.981 | 0.997 |
| Uniform, 90,000/s | 0.942, 0.944, 0.954 | |
| Cold, 32 shards, eight slices | 0.814 | 1.000 |
| Cold, 32 shards, 45,000/s, `--slow-share 0.25`, after 7 s | 0.921 | 0.966 |

### The memory

Eight slices overload the followers, so the table may now take half of the memory, and 70% together with the node's own accounts. On 4 GiB, 400 million accounts then need four slices with 48 shards, and eight with 32.

A program fed one table and one shard of 48 the accounts of such an import, with the node's settings of the garbage collector. The table halved its slice at 116 and 226 million accounts, and ended with 100 million entries in 1.76 GB.
The process had at most 2.8 GiB resident. Its 212 million inserts took 92 s on a loaded machine, which an import adds to every node.

On real processes, 24 nodes on four shared cores had 8 shards, 3 million accounts and memory for a quarter of them. Two runs of `peak` at 3,000/s delegated 36% and 30% of the payments, asked no payee's leader, and had no violation.

### The generator

`bench` recorded every opening, which is 19 GB for 400 million, and `--reuse-accounts` read every balance. The schedule of an open loop is known in advance, so each part now computes the accounts that it names, and
records only those and the million whose balances are compared. For 120 s at 90,000/s they are 14 million, and finding them took 17 s. A program that built and checked such a record, with the arrays of the verification, had at most 10.6 GiB resident.

`import --check` of 20 million rows fell from 1.13 to 0.57 GB, in the same time, once its fingerprints were in 4,096 lists.

## What failed

- **Wrong guess: the next node in the list is a good replacement for a late holder.** It got all that one's queries, and was overloaded in turn: 0.761 on time with uniform payees on 48 shards. A random one gave 0.920, and also leaving a holder
  that reports saturation 0.942. With 32 shards, that last step changed 0.953 to 0.944.
- **Repeating a late lookup at a follower of its shard, and then at its leader,** added unbatched packets to an overload. A lookup is now repeated once, at another holder, and the leader waits 100 ms.
- Leaving a delegate that stalls gained only 0.01 to 0.02 in the first second of `--slow-share 0.25`, which had 0.79 to 0.85 against 0.90 with all accounts.

## What stands in the way

- A miss costs a round, about 5 of the 30 ms, and exposes the payment to two more machines. With slow machines that costs 4.5 points.
- Each leader learns the merchants alone. Sharing them in the region would lower the misses after one minute from 42% to between 25% and 30%, by the formula above, and gains nothing in the end. It was not built.
- A holder that is still filling its slice, or halving it during an import, leaves its lookups to the followers of the payees' shards.
- A node without its stored table fetches 100 million entries, which takes 7 minutes at the [measured](payee-table.md#the-fill) 250,000 per second.

## At full size

Whether one region holds 400,000,000 accounts on time depends on the memory and the packets of real one-core machines. The smallest cluster that has the memory is 48 shards on 147 of them.

`611d1100` opened the accounts in 384 s, from three generators. They then ran `peak` at 90,000/s, the busiest region's share of 300,000, as one SDK client whose shards they divided. There was no other region, so no leader applied remote
postings and nothing was borrowed. There were no gateways, audits or archive. Neither run had a violation. The hosts took 13 to 14% of the median follower's core, and 45% at the 90th percentile.

| Run of 60 s | `on_time_share` | Its periods of 10 s | Local p50 / p99, ms | Read p50 / p99, ms | Payees that a leader delegated |
| --- | --- | --- | --- | --- | --- |
| The first | 0.923 | 0.914, 0.899, 0.890, 0.918, 0.940, 0.980 | 13.3 / 60 | 101 / 271 | 2,030,000 |
| The second, in which a generator lagged | 0.948 | 0.914, 0.915, 0.933, 0.975, 0.980, 0.969 | 11.9 / 50 | 90 / 405 | 1,800,000 |

A leader was 51% busy and a follower 39%, with 2,600 and 1,950 packets/s. The largest process had 2.9 GiB resident, and the fullest disk 850 MiB. The wait for a round, which includes a lookup, caused 50 and 32% of the late payments.
A holder timed out 40,000 and 23,000 times, so the slow followers, which no payment waited for before, are now on the path of a third of the transfers. The hot payer, whose payees all go through one delegate, had 0.46 and 0.85.

**Unexplained:** both runs were worst in their first half, although the second began with the first's caches. `bench` had read a million balances just before it. Not measured: a restart, a restore, and 50 clients.

## A node out of memory

An import of 400 million accounts into three regions of 42 shards ran on 381 machines with 3,983 MiB, no swap and no cgroup limit. One leader had 210 MB available before its change to two slices, and 20 MB before the one to four.
About 8 million of its 9.5 million accounts in, it thrashed for six minutes, and the kernel killed it at 3,670 MiB. The other nodes survived, with a `heap_sys` of 3.9 GB, of which 768 MiB are the collector's ballast.

**Wrong guess: the table's budget was too large.** A program that feeds one table and one shard the accounts of that import, with the node's collector settings and huge pages, had 2,606 and 2,851 MiB resident at the two changes, and 2,603 MiB at 8 million accounts.
Its `heap_sys` ended at 3,859 MiB, like the survivors'. The killed node had 0.8 to 1 GiB more at each point.

| Cause | Evidence | Change |
| --- | --- | --- |
| **The ballast can be resident.** The runtime clears a whole allocation that starts on a freed page, and a large configuration causes a collection before the ballast exists. | One of 465 starts, with 180 to 600 nodes in the configuration, had 792 MiB resident after a second, and the others at most 43. In a run on 400 machines, one node had 876 MiB more resident than its heap, and the others at most 143. The killed node's own start was not recorded. | The ballast is 192 allocations, so only those on freed pages are cleared. `TestBallastIsNotResidentAfterAFreedAllocation` failed 20 of 20 times before. |
| Without a cgroup the collector had no limit. Garbage and unreleased pages were up to 29% of the state. | The table below | The limit is 80% of the machine's memory. |
| A partition's growth phase followed its index, so all partitions of a slice grew at about the same time. | A quarter stayed at 1,400 MiB for a million accounts and then took 1,675, in new pages. | The phase is the index with its bits reversed. The same entries take 1,573 MiB. |
| The budget assumed 100 bytes per account, and no holds. | With five regions, an ID of 120 bytes makes it 200. That run had short IDs. | The estimate uses the region count, the mean ID length and the open holds. |

This is the program's peak resident size in MiB, from one run each on a loaded machine. The second column adds 300 MiB of other live heap. The collector took 0.4 to 0.6 s of about 100 in each run of the second column.

| | Three regions | Five regions, and 300 MiB |
| --- | --- | --- |
| Before, with a ballast that is not resident | 3,118 | 3,579 |
| With the limit | 3,140 | 3,198 |
| With the limit and even growth | 2,855 | 3,171 |

**Not built:** 60% instead of 70% for the table and the accounts would need eight slices with 42 or 48 shards, which [overload the followers](#measurements). A collector percentage that follows the heap could replace the ballast, but it
changes the pacing of the gateways' small heaps, and needs a run at full size. The rewrite of the stored table copies 256 KiB at a time, and a change of slices allocates nothing.

**What remains:** the budget does not see a heal's net changes or a snapshot. They have the tenth between the 70% and the collector's limit, and beyond that they use the last fifth.

### A live heap above the limit

A review found that a fixed limit makes the collector run continuously once the live heap is within 3% of it, ballast included, since the runtime keeps that margin. On a machine of 4 GiB that starts at about 75% of the memory, which the budget of 70% and 300 MiB of other heap exceed.
So the limit now rises to 105% of the memory that no collection can free, which leaves 2% for garbage. Below that point nothing changes. The cost is up to 2% more memory on a node that is nearly out of it.

Builds with a limit of 30 MiB ran `retail` with 200,000 accounts at 2,000 payments/s for 8 s, three times each, alternating. One shard's four processes and `bench` shared two cores of a loaded machine, with `GOMAXPROCS=1`. It was not run at full size.

| Limit | CPU per payment, µs | Median latency, ms | Largest resident size at the end, MiB |
| --- | --- | --- | --- |
| Not reached | 232, 189, 185 | 4.8, 5.3, 4.7 | 209 to 215 |
| Fixed | 716, 719, 730 | 20.9, 15.8, 16.1 | 105 to 106 |
| Rising with the live heap | 221, 250, 216 | 5.0, 4.9, 4.3 | 118 to 120 |

A first test counted the collections during a burst of allocations, and passed without the fix too. `TestHeapAboveTheMemoryLimitHasRoomForGarbage` reads the heap goal instead.

## The rules in full

A payee table that would exceed its memory keeps one **slice** of the account hashes: a half, a quarter, and so on down to a 32nd. Consecutive nodes keep different slices. A sixteenth of that
memory caches the payees that the node has looked up.

1. The leader sends the IDs that it lacks to its faster follower, its **delegate**, with the next Raft message.
2. The delegate asks one **holder** per slice, which is a node that leads no group. After 8 ms it asks another holder, and after a miss a follower of the payee's shard.
3. It answers in one message, or in two if a holder is late, and the transfer joins the next Raft round. A payee that is still missing, or unanswered for 100 ms, is looked up at its shard's leader. Only that can say that it does not exist.

So a miss costs a transfer one round, and a leader gets one more packet per round, whatever the number of shards and misses. Every answer raises the receiver's clock past the payee's opening.
