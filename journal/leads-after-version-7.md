# Leads after the fixes of cluster version 7

Models that wrote or tested the fixes noticed these. Unless a row says otherwise, it comes from reading the code, and has no reproduction or test.

| Area | Lead |
| --- | --- |
| Repeats | During the backfill after a partition, a follow-up selects among the holds that its region has seen. |
| Repeats | An added region may match a repeated follow-up or transaction to a later confirmed copy. No money moves twice. |
| Repeats | With all stores down, the earliest-copy marker overlooks an ended hold of the same time-ordered name that was sent without `match_any_region`. No test shows that images below version 7 omit the marker. |
| Holds | In a store outage, the retry of a capture that has closed an archived hold gets 503. Seen in the simulator. |
| Transactions | No test installs a snapshot with open loans. The fixture of `decider_test.go` sets `RecentAmount` to `Amount`, so it cannot tell the two bounds apart. |
| Restore | A restore can drop a committed write that no client has an answer for. Its retry is decided once. |
| Replay | No random history has cycles of closures, shards that lose different periods, a draining region or `restore --on-nodes`. |
| Independent check | It accepts any amount and successor in `unproven_forwardings`, and no run has produced that list. In `total-loss`, the mutations of `change_has_timestamp`, `not_final_across_partition`, `replay_applies_once` and `replay_infers_once` are not caught. |
| Overload | A write that waits for another region's rights counts toward its shard's window for up to 600 ms. Measured on a shared machine: deposits had a median of 87 ms for 2 s after a leader's pause. |
| Overload | A healthy replica counts as silent after 40 to 60 ms, and acknowledges a waiting read after 60 ms, so such reads are copied to the followers. The simulator's `byteCost` bounds a turn at 5 KB, against the driver's 48 KiB. |
| Witnesses | Adding and removing a node may bring back a zone's witness with an outdated record. |
| Clients | Go and TypeScript stay on a draining home while a failover region is available, although docs/clients.md says that they change. Java changes. Seen on real processes, and not compared with the release. |
| Clients | TypeScript encodes `startTime: {}` as 1970, and drops a misspelled getter of a class. |
| Clients | The repeat for the record can execute a `two_regions` write that a node had not started, at its limit or with one region left. The caller's outcome is unknown, which allows that. |
| Commands | A relayed membership is logged as "propose membership". On a dev cluster, an `add-region` that is killed before its decision blocks one under another name until it is repeated. |
| Tests | The slow-gateway limit of `TestRoutesAvoidSlowAndLostGatewaysAcrossAChangeOfLeader` lies within the spread between seeds, so a change of the schedule can fail it. |
| Tests | `TestInvalidRequestsAreNotExecuted` allows a leader probe for every case, and should do so only for those that depend on the region count. |
| Tests | `TestConfigurationChangesOnBothSidesOfAPartitionMerge` no longer keeps the membership from the other side, since the command relays it. |
