# Detecting the rollback of a whole region

## Problem

A review of the witness check against the starting design ("a starting node checks its disk against every witness that it can
reach") found two gaps that together defeated the remote witnesses:

1. A starting node waited only for the witnesses of its own region. If all of them had been rolled back too, as a
   restore from volume snapshots does, they vouched for each other within milliseconds.
2. A late answer was meant to stop the node anyway. But the running node announced its new start to every witness. The
   new start number was higher than the remote witness's record, so it replaced the record before the query was
   answered, and the answer then vouched for the stale disk.

`TestRolledBackRegionDoesNotServe` reproduced it on real processes with all links up. The region elected leaders 0.2 s
after its start, no disk was quarantined in 60 s, and the only sign was the alarm of the forked streams after 3 s. The
region could then spend rights that it had already spent. The simulator had missed it, because it damages at most one
node per region.

## Options

| Option | Verdict |
| --- | --- |
| Answer the query before recording the position in the same envelope | Not enough: an envelope without a query can arrive first. |
| Wait for the remote witnesses, up to the existing 1 s | Prevents serving when they are reachable. A slower or cut-off witness would still have its record overwritten. |
| Announce no position to a witness that has not answered | Keeps the evidence however late the answer is, but lets the node serve meanwhile. |
| Wait for a remote witness without a limit | Rejected without trying: a cut-off region could not restart a node. |

The second and third are both in. With them the test's three nodes quarantine their disks and no group has a leader.

## Cost

A start takes a connection and a round trip to the slower of two other regions, or 1 s if a witness is silent. It
delays only the starting node, unless the region has no majority without it. A witness that hears a node but cannot
answer it no longer follows that node's position until the link heals.

## A cut-off region that is rolled back as a whole

It still serves its old state after the 1 s. Its disks and messages equal those of a region that lost power in a partition, which must
take deposits once it has a majority. No rule can tell the two apart. Waiting for a remote witness whenever all local ones have restarted
would stop the second case for the whole partition. It would not close the first either: no remote witness knows of what followed a snapshot that was
taken during the partition, and a cluster of one region has none. All three copies of the synced writes are gone in that case, so it is the loss
of a region. The guarantees state it as an assumption, and name `salvage` and `restore` for volume snapshots.

## The rules in full

| A node's witnesses | Their confirmation |
| --- | --- |
| Its Raft peers. A spare counts as a peer of one group. | Both together suffice for their group. While a replica moves, all but one of the enlarged group do. A peer's Raft messages are ignored until it has answered. |
| Three more nodes of its region, and its **counterpart**, one assigned node, in each of two other regions | One that is outside a group suffices for that group. |
| The counterparts of its peers | It never counts, since their count may be old. They only report a rollback. |

If the disk is empty, beyond repair or rolled back, the node quarantines its files. It waits until its groups have leaders, rejoins under new Raft IDs, and votes once it has caught up.

All disks of a region may have been rolled back together, as from volume snapshots, and would then vouch for each other. So one rollback makes the others suspect:

1. The rolled-back node sends its region a notice, with the counts of the remote witness that detected it. An `exposed-by-*` file keeps that state across the quarantine.
2. Every node that no other region has answered since its start leaves Raft. If two replicas of one group were rolled back, every node does.
3. Such a node returns once another region has answered it. Unless it has the same remote witness, it also waits until a group that does has had a leader. If no remote witness was involved, it waits for the rolled-back node's groups instead.
4. All return when the rolled-back node rejoins, which needs a running node that another region has answered.
