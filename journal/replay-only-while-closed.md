# A lost write is replayed only while its region is closed

## Problem

`replay` also worked after `open`. Such a late replay competes with new writes and with the rights that have moved since, and each fix of it caused the next bug: eight entries in
[bugs/](bugs/) start with `late-replay-`, one created money, and three were still open. Its rules sat in the leader's ordinary write path and in `checkWrite`, where every new kind of posting had to
consider them. Nothing stopped an operator from opening first, since the configuration did not say whether a region had been replayed.

## Decision

- The leader applies a lost write only while its region is closed. Afterwards it answers from the history, or with the outcome `lost`.
- `replay` takes all closed regions, and marks them `replayed` if it lists no write that had an answer.
- `open` is refused while any closed region is not marked, or any region is fenced, unless the operator passes `--accept-data-loss`. A replay marks all closed regions at once, so all of them
  being marked proves that the last one had them together.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where to record the replay | The state `repaying`, which needs no new cluster version: regions collect debts in it, which can take the rights that a repeated replay needs. A posting on each shard: marking can stop halfway. | A new `restore.state`, so a restore raises the cluster to version 6. |
| Where to refuse a late write | In the ledger, which needs a new apply rule. | In the leader. The ledger keeps its rule for an open region, for stored entries and for a replay that is in flight at the opening. |
| A replay while another region is fenced | Refusing it, which would remove `returning_amount` and 240 lines. But `--fence` exists to serve without that region, and the restored one would then lose its own writes too. A replay after an incomplete one needs those lines as well. | It is allowed. `open` still needs the acceptance. |
| Completing a restricted region | Closing it again, which is an outage, and lets advances rely on money that new writes have taken. | It stays open, and takes only what changes no balance: summarized writes, refusals, and the states of holds. |

These were decided by reading the code, and not built.

In a restricted region, a hold whose capture or adjustment is `lost` is reserved again, so that the client can repeat it. One whose void is `lost` stays released.

At first the mark only advanced. After a clean replay of one client's file, `open` then succeeded without `--accept-data-loss`, although a replay of all files had listed `unfunded` writes or was interrupted. Its exit
code is no guard, since it is also 1 for `unanswered` writes alone. `restore.replay_round` now counts the withdrawals, and a merge keeps `replayed` only from the highest round. A further state after `replayed` would need no counter,
but no corrected record could leave it.

## The ordinary write path

`shard/write.go`, and `write.go`, `hold.go` and `amount_limit.go` of the ledger, had 24 lines that asked whether a write is a replay. They have 8, all in the leader: they route it, reject other writes while closed,
and look it up in the history. The ledger's shared functions take parameters instead, such as the time at which an adjustment was confirmed. No apply rule has changed.

## Cost

- A script that opens without a replay needs a flag, and a record that turns up after the opening can no longer be applied. Its writes can be retried, and are then decided anew.
- A write that an unanswered one has funded used to be replayed after the opening and that one's retry. The operator now adds a line that confirms the funding.
- A `conflict` that no record can resolve also needs `--accept-data-loss`.
- Each replay withdraws the mark before it reads its files, so an interrupted one must be repeated, even after a complete one.

## Size

Backup, restore and replay had 11,640 lines without tests, or 8,795 without comments, imports and blank lines. Removing the late replay saved about 100, and the new state and its checks took as many. The fixes of the digests, tokens,
uncommitted tails and lost freezes added about 130, and removing repeated logic saved about as many. That leaves about 11,630, or 8,790. Outside those files, the write path lost about 25 more. The guess that the late replay was a large part was wrong: most of
the code serves holds, summaries and repeated restores, and the ledger must keep every rule that a stored entry can use.

### At the end of the release's work

**The goal of fewer lines than `74d0812` is missed**, with or without the new features. This count is wider than the one above. It takes every line of the Go files that are no tests, test tools or generated code:

- in `internal/operator/backup`, `internal/operator/replay`, `internal/core/rebuild`, `internal/core/restorepoint` and `internal/core/ledger/replaystate`;
- elsewhere, those whose name has `restore`, `replay`, `salvage`, `advance`, `backup`, `lost_period`, `name_digest` or `late_restriction`, and `cmd/escrowdb/open.go`. The repairs of a running node's disk, `wal_restore.go` and `log_restore.go`, do not count.

Each commit's net change in those files is assigned to its subject.

| | Lines |
| --- | --- |
| `74d0812` | 12,084 |
| Removing the late replay, the code for earlier releases and repeated logic | -131 |
| Fixing losses: digests, overwritten attempts, the mark of the last replay | +145 |
| Explicit layouts | +8 |
| **Without the new features** | **12,106** |
| Closures | +603 |
| Transactions | +283 |
| Adding and retiring regions | +187 |
| Splits | +182 |
| Repeated messages, the partitioned feed and others | +137 |
| **Now** | **13,498** |

Without comments, imports and blank lines, 9,101 have become 10,193. A search by name found no function, type or field there without a use, and one for repeated lines only the loading of a node's identity, which is merged.
The 13 branches on version 5 are the ledger's, and apply stored entries.

## The other goals

| Goal | Result |
| --- | --- |
| A proxy's 404 | Fixed: `TestResponseOfAProxyIsAnOutage` |
| Readiness | Fixed: `TestNodeServesWhileAnyGroupHasALeader` |
| `truncated-wal-quarantined-on-full-disk` | Fixed: `TestTruncatedWALSurvivesAFullDisk` |
| `reopened-hold-retry-token-is-stale` | Fixed: `TestRetryOfAReopenedHoldHasATokenThatCoversTheReopening` |
| `merged-postponement-allows-late-capture` | Fixed: `TestHoldBetweenTwoPostponementsExpiresOnTime` |
| `sdk-foreign-token-fails-client` | Fixed: `TestForeignTokenFailsNoWriteAndOneRead` |
| `delayed-hint-replaces-newer` | Fixed, except for a hint without `Hint-Fence` that is delayed before a proxy: `TestHintOverHTTP1IsPostedOnlyIfItsClientIsStillThere` and its twin for HTTP/2 |
| `unreplayed-void-reopens-hold` | Fixed on a new cluster: `TestVoidAndRefusalInASummaryOfASummaryNeedTheirLines`. Its expected failure needs a cluster at version 4. |
| `summarized-repayment-charged-twice` | Fixed on a new cluster: `TestRepaymentInASummaryOfASummaryIsNotRepeated`. Its expected failure deletes the digest, as version 4 did, and the command then needs `--accept-failed-checks`. |
| `late-replay-of-one-region-starves-other` | Fixed: `TestOpeningNeedsTheReplayOfEveryClosedRegion`. `replay-of-one-region-starves-another` needs an opening while a region is fenced, and so `--accept-data-loss`. |
| Data and backups of four releases | `TestReleasedDataDirectory` and `TestReleasedBackup` pass for each. |
| An upgrade from `74d0812` under load | `TestUpgradeFromPreviousRelease` passed with three regions instead of its five. |

These tests were run on the present code only. That they failed before rests on each bug's file.
The upgrade test needs more than the two cores that it had. With five regions, one run failed at its last restart, after the upgrade, and another was stopped. The dev cluster's process had used up its 20,000 file
descriptors in the first, and had reached 15,000 in the second. That one showed saturated cores and handshakes that timed out, as in an [overload of its proxies](bugs/relay-probes-prolong-proxy-overload.md).

## Tests

`TestOpeningNeedsTheReplayOfEveryClosedRegion`, `TestOpenRegionListsALostWriteWithoutWaitingForAPeer`, `TestReplayCompletesARestrictedRegionWithoutChangingABalance` and, on real processes,
`TestRestoreReplayAndOpen` and `TestRegionLostDuringBackfillIsRestored`. Every simulated restore replays a write after its opening, which catches the planted bug `replay_after_opening`.
The eleven tests of the late replay are removed.

Of the 35 reproducers of earlier bugs that restore a region, none needs a late replay, and all pass. Ten now need `open --accept-data-loss`, since they open without a complete replay:
`backup-of-other-region-misses-fork`, `fenced-disk-rejoins-after-older-backup`, `fenced-disk-without-wal-accepted`, `frozen-opening-restored-unfrozen`, `k01-accept-unreplayed-pays-twice`,
`lost-token-accepted-after-older-backup`, `old-backup-wins-second-restore`, `replay-expires-extended-hold`, `restore-revives-invalidated-token` and `summarized-payment-refund-refused`.
