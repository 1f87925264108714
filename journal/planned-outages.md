# Rolling restarts and lost zones

## Goal and method

At the peak, a rolling restart, or the loss of one zone in every region, should leave 0.96 on time in every window of 5 s. The figures are from the simulator's CPU model, with seed 1:

```sh
go test ./internal/testtools/sim -v -timeout 0 -run TestMeasureOutages -outage.seed 1 -outage.downtime 3s
```

The restart stops the three nodes of one shard of `us` in turn, with the waits of `cluster restart`. The lost zone is the first, which has the most leaders. Its power is cut, and it returns later.
The tables name the other flags. The simulator's shards are small, so they load at once.

## All leaders were in one zone

With one replica per node, the placement made each group's first replica its preferred leader, and those were all in the first zone. Its loss stopped every payment for an election.

| Three regions, 36,000/s | The half second of the loss | Worst window |
| --- | --- | --- |
| Before | 0.629 | 0.952 |
| Preferred leaders spread over the zones | 0.800 | 0.970 |

Four shards still put two leaders into one zone. The members of a group are unchanged, since stored data relies on them. Writing the new order into `cluster.json` at `init` was the first plan,
but stored groups also mean that a cluster is not new. So the order follows from cluster version 6, and an upgrade moves the leaders once.

## A returning follower stalled its leader

Raft sends a returning follower up to 8 MiB at once. After a longer absence the follower gets a snapshot, and fetched the history from the leader in chunks of 1 MiB, one after the other.
Both are now paced at the leader, unless it needs that follower for a commit. Entries go at 32 KiB per tick plus twice the new proposals, so that the follower outruns any rate of writes.

| Three regions of two shards; the half seconds of the return, in `us` | Before | Paced |
| --- | --- | --- |
| A zone returns after 6 s, by entries | 0.920 | 0.994 |
| A zone returns after 20 s, by a snapshot | 0.827 and 0.741; worst window 0.946 | 0.989 and 0.991 |
| A rolling restart with 6 s of downtime, the worst return | 0.906 | 0.987 |

A smaller window of bytes in flight was not built: a follower with a slow disk would never catch up with a bulk load.

**A wrong figure.** The first runs of the restart had 0.87. The model charged a leader for making and applying an entry whenever it sent one, and the test stopped the next node before the last had caught up. Both were fixed before the table above.

## Cold replicas

A leader already handed over only to warm followers, but an election could choose a cold one, which then stayed. It now hands over once a warm follower on a healthy machine has been current for 300 ms.
`cluster restart` does not stop a shard's only warm replica. Waiting for every node instead would add two minutes per node to the upgrade from a release without [stored tables](region-restart.md#the-stored-payee-table).
The simulator does not charge for a cold table, so these two rules have tests but no figure.

## Waiting debits

Routers repeat their calls to a new leader at once. A debit lost its priority, so a younger one could take the funds. A call now carries its age, from which the new leader restores the priority.

A debit's barrier still starts again, and so does its request for rights, although a grant that is on its way serves it. In the second of a handover, the p99 of the payments that wait for another region rose from
680 to 830 or 870 ms, with no timeout. They are late anyway, so moving the barriers' state to the successor was not built.

## Results

| Five regions of 12 nodes | Without a fault | Restart: all; `us` | Lost zone: all; `us` |
| --- | --- | --- | --- |
| One client per region, 60,000/s | 0.988 | 0.987; 0.990 | 0.967; 0.969 |
| 12 gateways and 200 clients per region, 40,000/s | 0.96 to 0.975 | 0.969; **0.954** | **0.936**; **0.935** |
| The same in two regions, with three shards and 9 gateways each, 12,000/s | 0.992 | 0.991; 0.991 | 0.979; 0.980 |

**What stands in the way with gateways** is the share without a fault. A lost zone costs 0.02 to 0.03 of one window, mostly for the election of half of the leaders, so it needs 0.985 before.
At the peak's rate, three regions with 12 or 18 gateways had only 0.75 and 0.91 without a fault. In one such region, the model's leaders were 70 to 74% busy, near the 80% at which it freezes a machine.

Real processes, one run each, on five cores of a loaded machine:

| Case | Windows of 5 s |
| --- | --- |
| `cluster restart` of three nodes with 10 million accounts, 5,000/s in that region, before these changes | 0.974 to 0.994 |
| `MODE=rolling scripts/bench-restart.sh`, three nodes and three gateways, 4,000/s | 0.998 or more |
| `MODE=zone`, nine nodes and six gateways, 5,000/s | 0.93 to 0.97 by shard at the loss, and 0.90 to 0.96 at the return, when five processes started on the shared cores. A later window without a fault had 0.95 to 0.99. |
