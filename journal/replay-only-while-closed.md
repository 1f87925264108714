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

## Tests

`TestOpeningNeedsTheReplayOfEveryClosedRegion`, `TestOpenRegionListsALostWriteWithoutWaitingForAPeer`, `TestReplayCompletesARestrictedRegionWithoutChangingABalance` and, on real processes,
`TestRestoreReplayAndOpen` and `TestRegionLostDuringBackfillIsRestored`. Every simulated restore replays a write after its opening, which catches the planted bug `replay_after_opening`.
The eleven tests of the late replay are removed.

Of the 35 reproducers of earlier bugs that restore a region, none needs a late replay, and all pass. Ten now need `open --accept-data-loss`, since they open without a complete replay:
`backup-of-other-region-misses-fork`, `fenced-disk-rejoins-after-older-backup`, `fenced-disk-without-wal-accepted`, `frozen-opening-restored-unfrozen`, `k01-accept-unreplayed-pays-twice`,
`lost-token-accepted-after-older-backup`, `old-backup-wins-second-restore`, `replay-expires-extended-hold`, `restore-revives-invalidated-token` and `summarized-payment-refund-refused`.
