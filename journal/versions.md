# Versions and upgrades

## The problem

The first release could not tell a different release from a broken disk.

- One comparison covered a block's checksum and its format version. An intact file of another version was corruption, and every
  node that a new binary started would have quarantined its disk.
- In the write-ahead log it was worse: a last frame of another version counted as torn, and recovery erased it without an error.
- The node record's version was checked only after that recovery, which also deletes unlisted `wal.*` files.
- Every error without a class was a disk error. An unknown command or a broken invariant logged `storage failed` every second, forever.
- A turn that failed in its last pass still synced and sent, and nothing kept a replica from applying the entries after a failed one.

## Which failures stop a node

Listing the fatal errors would have missed those without a sentinel, such as a checkpoint that does not decode. So the default is to exit.
Only operating system errors reopen the disk, and only damage repairs or quarantines it. The exit status is 3, on which the systemd unit does
not restart; otherwise the reopen loop would only have moved to systemd.

The checksum is verified before the version, and covers it. A flipped bit in the version field is therefore still corruption.

## One number

Wire, disk, backup and cluster versions are one sequence. The first three were all 2 already, and separate ranges would have needed
a table of valid combinations. These were design choices; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How nodes agree on a wire version | One ALPN identifier per version. The first release rejects them in the handshake. | A hello frame: one more round trip after a heal |
| Where the cluster version lives | `cluster.json`, merged as a maximum | A Raft command: no group spans regions, and streams do |
| How a node learns it in time | Every envelope also carries it, for 3 bytes. The node record precedes the envelope's entries in the log. | The configuration alone: a follower could store a new command on a disk that still claims the old format |
| A peer with an unsupported version | Its messages are dropped, with an alarm | Exiting: one edited file would stop every older node |
| An unknown posting kind in a peer's stream | It is not proposed, and an alarm names it. It used to be reported as a fork, whose remedy is a restore. | Exiting: the resend would stop each next leader |
| When a disk migrates | When the cluster version rises | At a new binary's first start: no way back during a rolling upgrade |
| What a migration writes | One node record. Readers keep the old formats, and checkpoints change when next stored. | Converting files: streams must keep their bytes in all regions |

The block version stays 1. The first release would quarantine anything else, but exits on a node record of version 3.

An unknown command is found when it is applied, not by a scan at start-up, which would need a second parser of every command. The format
version makes that case a defect rather than a downgrade. The node has stored its start and applied the earlier entries by then.

## Trials

Three regions of three nodes and a witness on loopback, each process with its own `cluster.json`. The first release's `bench` ran `card` at
500 payments/s on 2,000 accounts for 35 s, while one region after the other was restarted with the new binary. The machine was busy.

| New binary | From SIGTERM to a ready region | Violations | Unknown outcomes | False refusals | Digests |
| --- | --- | --- | --- | --- | --- |
| `1c155b3` | 3.5, 3.7, 2.7 s | 0 | 0 | 108 | equal |
| `1215d5b` | 2.5, 3.3, 2.8 s | 0 | 0 | 73 | equal |

Both times the old binary then exited on a migrated disk with `it has format version 3`, and every file kept its SHA-256.

## The gate

The first gate compared only a command's type and a write's kind. A write with a new `RepairRole` passed it at cluster version 3, and
so would a new flag, name encoding or refusal reason, and any coordinator entry. An old replica exits on the former, and silently drops
an unknown protobuf field of the latter.

| Option | Verdict |
| --- | --- |
| A version on each new field, declared by its author | Whoever forgets the gate also forgets that. |
| Decode what is proposed, and compare it with the released limits | Chosen. Anything unlisted needs `version.Latest`, at which nothing is decoded. |

The gate cannot see a new layout inside `Detail` or `Derived`: that needs a new kind or flag. A membership's JSON is decoded into a frozen
copy of the released fields, since old nodes reject unknown ones.

Every third simulator seed starts at version 3. With the released command types lowered on purpose, seed 3 fails after 254 ms and seed 1 passes.

`TestRollingUpgrade` used to build a later release by raising `version.Latest`, but that build would have gated version 4's commands as
version 5's. It now lowers the number. `TestUpgradeFromPreviousRelease` runs the real `72d9fb2`: 20 processes, 40 paying clients, 55 s.
It showed that a new field in `cluster.json` makes the old binary report `unknown field` instead of an unsupported version, so the file's
`format_version` rises with cluster version 4.

## Audit of the gate on version 5

A model that did not write the code read the changes since `d572b19` to the ledger, the router, the host, the shards' queries and archiving, the write-ahead log and the peer
messages. It looked for an entry that applies differently below version 5, and for a message or file that `d572b19` cannot read, and found none. These runs mixed real binaries of both releases
within each Raft group at version 4, so the replicas compared their fingerprints. None raised an alarm of a difference.

| Run with an archive | Result |
| --- | --- |
| `remote_record.py` during kills, wiped disks and partitions, each restart with the other release, then `cluster upgrade` | 62,539 calls, no violation |
| The same with a restore and replay by `d572b19`, without a summarized period | No violation |
| The same with summarized periods | The checks of the feed, entries and statements fail, as on `d572b19` alone, since they do not model summaries. Nine retries of reopened holds had the timestamp of the reopening. By reading, `d572b19` answers so too; no run of it alone released those holds. |
| `cards.py` of `d572b19`, with a random release at each start | 4,829 writes, no violation |
| `record.py maintenance` of `d572b19`, likewise: rolled-back and damaged disks, moves and restores | 59,263 calls, no violation |
| A hold with 1,000 captures, whose retained postings the new release had pruned, after a return to `d572b19` | Further captures, reads and the expiry were right |
| `remote_record.py` during two outages of a store, with a kill in each | 60,933 calls, no wrong answer. 11 were late, all at one node that paused for 3 s between opening its ports and serving them. The cause is unknown; the machine was busy. |
