# A restored region starts closed

## Problem

A restored region took new writes at once, and clients repeated their lost ones among them. A new withdrawal could take the
money of a lost confirmed one, whose repeat was then refused. No order of repeats prevents that while other writes run.

## Where the state lives

| Option | Outcome |
| --- | --- |
| A Raft command on each shard | Rejected on reading the code: opening is then one commit per shard and can stop halfway, and a lender cannot see whether its peer is closed. |
| Part of the membership, committed by the coordinator | Rejected: an opening would conflict with a concurrent `cluster add`, for no gain. |
| `restore.state` in the configuration, merged by its maximum | Chosen. It spreads and persists as revocations do, and a node that misses it only stays closed longer. |

The state has three values instead of being a flag, so that a file or an edit without the field opens nothing. It belongs to
one restore: a later restore replaces the whole record. Nodes of `72d9fb2` reject unknown fields, so it is written only at
cluster version 4. A restored disk now refuses a configuration from before its restore, with which it would have started open.

## What else spends while closed

- Grants. A closed region pushes no rights, and lends only to a closed peer. Lending to nobody would block the replay after a
  restore of all regions, where the grant that funded a write is lost too. Another region's debit that needs those rights gets
  a retryable error.
- Expiries continue. A lost debit may have spent what a lost expiry released, and nothing but a replay can take that money.

## The check before opening

`open` reads each shard's count of unreplayed payments from its leader, and then changes the configuration. The two steps need
no transaction, since a count only falls.

## The order of a replay

The command sorts by timestamp, which respects causality, and sends one batch at a time per region. Writes of another restored
region, and answers that have only a consistency token, can still come too late for a write that depends on them. So it repeats
the unfunded and ambiguous ones while a pass decides any. An unanswered request is only reported: the record cannot tell whether
it ran, and a later line with the same ID usually has its answer.

A node first ran a batch's writes one at a time per account, payees included, so a busy payee took a commit per payment. Credits
now overlap. The fault test that replays 10,000 deposits to one account took 73 s before and 29 s after, in one run each on a busy
machine. That test also found that batches of 1,000 writes with metadata exceeded the SDK's request limit.

## Tokens of lost writes

The fence listed a period of lost timestamps, whose end came from the operator's clock, capped at 3 s after the survivors'
timestamps. Survivors that restart without a majority lag by their downtime. In the simulator, with one minute of it, the token of
a lost write was after the period, and its read succeeded.

| Option | Outcome |
| --- | --- |
| Trust the operator's clock | Rejected: the lost region's clocks may have been ahead of it. |
| A restore count as a new token field | Rejected: both released SDKs parse tokens, and reject another format. |
| The count in a component's high bits | Rejected: 6 bits do not fit above a timestamp, and rounding the timestamp makes reads wait for a later cut. |
| Shift the timestamps in tokens issued after the restore | Chosen. The order is preserved, so every SDK merges them correctly, and every earlier token above the surviving history lies in the gap. |

The shift is the period plus 2^56 ns (2.3 years), so that 63 restores fit in 64 bits. The property test found an error in the
first version: after a second restore from an older backup, tokens from between the restores landed outside both gaps. The gaps
now merge at the earlier point.

## A closed region's word

The independent check found that a closed region answered barriers from its state before the replay. A withdrawal elsewhere from an account whose
opening was lost had been retryable during the outage, and was refused with `account_not_found` 1 s after the restored nodes started.

Answering no barrier while closed was rejected on reading the code: every debit above its balance, in all regions, would time out until the opening.
Instead the asker treats a closed owner as unreachable: an unknown ID gets a retryable error, and `rights_unavailable` replaces `insufficient_funds`.
Replays and their lookups are exempt, since `unfunded` is not final.

The same review found that only the SDK's IDs were rejected after `--accept-unreplayed`. A retry with a UUIDv7 or ULID paid again, although the
archive already read their times. They are now rejected too, unless their time precedes 2016, as that of a zero-padded number does.

## A read that waits across a restore

A token was checked only at its arrival. The independent check found a read that waited for a lost write until the restored region's first cut, and
then succeeded without it. A second check at the router would miss a router that learns of the restore after the leader. So the leader returns its
count of restores, and the router answers with a retryable error if that exceeds the count under which it accepted the token.
