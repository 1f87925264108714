# Adding a region

## Problem

The list of regions was fixed when a cluster was created. A new region needs every account, but the time until it serves must not depend on the history, and the other regions must not slow
down. No refusal or final statement may ignore a region that can already have postings.

## Design

[The last section](#the-rules-in-full) has the protocol. Every condition of the command is a fact about committed state, so it keeps no state of its own.

| Question | Options | Choice |
| --- | --- | --- |
| How the region gets the accounts | Replay the streams | Rejected. The time is that of the history. |
| | A net change from offset 0 | Rejected. Its sender scans the history, and it carries openings verbatim. |
| | Clone a peer's Raft snapshot | Rejected. It refers to the peer's own stream, object store and keys, and crosses the WAN three times. |
| | Pages of the source's account table, rewound to one position | Rejected. The source would undo more postings the longer the copy takes, and a new leader would start again. |
| | Pages, each at its own position | Chosen. The source keeps no state but a queue, and a posting is skipped for an account whose page includes it. |
| How a row gets another share | Widen the rows of a running replica | Rejected. Rows, vectors and tables by region are sized in many places, and all would need a second path. |
| | A rolling restart by the operator | Rejected. It needs a way to restart hosts. |
| | Each node reopens its replicas in its process | Chosen. It uses the start's path. The replicas of a group take turns by zone, without a coordinator. |
| When the others start to count it | At the first step | Rejected. Refusals and final statements would wait for the whole copy. |
| | At the commit, and it opens once their markers depend on it | Chosen. It needs no new message. |
| An aborted region | Keeps its index for ever | Rejected. Each rehearsal would use one of 16. |
| | The next addition replaces it | Chosen. The others take nothing from an uncommitted region, and a restore version fences its disks. |

A seed is no history, so the region cannot rebuild another one until its backfill ends. It reports no coverage until then, which keeps `two_regions` writes from counting it. The commit also
waits until every member has the streams up to the seed's header, since a restore could not bridge that gap.

The region's first cut covers the whole earlier history, which would not fit in the memory of a restore. So a rebuild approaches it in steps, through the other regions' cuts.

## Measurements

`TestTimeOfAnAdditionDoesNotDependOnTheHistory` with `-addition-history 300s`, 200 accounts and 2,000 operations per second, in simulated time:

| History | From the first step to the opening | Seed | Backfill |
| --- | --- | --- | --- |
| 1 s | 3.76 s | 4,061 bytes | 155 kB |
| 10 s | 4.78 s | 4,336 bytes | 1.4 MB |
| 300 s | 3.70 s | 4,656 bytes | 42 MB |

At this size the time is that of timers and round trips. Another test opens the region while the network drops all backfill.

[The figures under load](../docs/performance.md#adding-a-region) are from one seed each of this command, and of the same with `--regions 3` and no addition:

```sh
escrowsim --workload peak --accounts 1000000 --rate 10000 --shards 1 --single-core --charge-cpu --route-to-leaders --clients 1 \
  --faults= --warm-up 3s --duration 15s --skip-verification --regions 4 --add-region
```

The load continues until the history has arrived, 31 s in all. The p99.9 latency is 554 ms, against 350 ms. The model charges nothing for the reopening, which on a real node loads the account image.

## Testing

The simulator's operator uses the command's planner, but also aborts, gives each change to one node, skips the wait for the reopening, and withholds the backfill until the end.

It found an audit at a time that undid no posting. The backfill had arrived before the first cut that covered it, so the index from time to arrivals was wrong. The seed's header now raises the shard's clock.

After that fix, 386 seeds with `--add-region` and all faults passed, on four successive commits. In 186 of them the region opened before the last fault had ended. The target of 10,000 seeds is open.

After a retirement, an added region rejected writes until its backfill had ended, as a restored one does that lacks a retired region's postings. It now needs only the accounts, since it cannot yet be a successor.

## Left open

- It has not run on real machines. A node that reopens a large shard is away for as long as in a rolling restart.
- The seed always comes from the first member, even if another is nearer.
- No seed draws an addition together with a split or a retirement. Scripted runs and the fault suite have them in sequence.

## The rules in full

A region's **lifecycle** is part of the configuration, and each shard commits it to its log.

1. **Preparing.** An account's row has a share per region, so every node reopens its replicas with wider rows.
2. **Joining.** Each new shard requests a **seed** from the same shard of the first region: a header with a position in every stream, and then pages of accounts, each with the position at which it was
   copied. The streams continue from the header, and a posting changes an account only if its page lacks it. The earlier history arrives as backfill. The others take nothing from its stream.
3. **Member.** It counts for barriers, clocks, witnesses, mirrors and final statements, but has no shares and decides no write.
4. **Open**, once it has applied a marker of every other region that depends on its own stream. So every refusal or final statement that ignored it precedes its first posting.
