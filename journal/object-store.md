# The object store

## Problem

[Archived segments](archive.md) need a store that is durable, encrypted, and readable in pages of 16 KiB.

## Choices

| Choice | Rejected without building it | Reason |
| --- | --- | --- |
| AES-256-GCM per page, 28 bytes each | One ciphertext per object | A lookup would fetch 1 MiB. |
| A key per object name, and random nonces | Nonces from page indexes | A name may be written again with other bytes. |
| The configuration has the key's hash | Each node trusts its key file | A follower with a wrong key would verify an upload that no other node can read. |
| One stamp covers the URLs of all regions | A URL in each region's membership | A restore could roll it back. |
| A node opens the store at its first request | At start-up | During a rolling restart, some replicas would have no archive. |
| The root directory must exist | fileblob creates it | An unmounted share would silently become a local directory. |
| The instance metadata service is opt-in | The SDK's default | A node without credentials would query it on any network. |

fileblob syncs nothing, so each upload syncs the file and its directories. gocloud reports a missing bucket as a missing object, which would
turn an outage into a damage alarm. Its `WriteAll` computes an MD5 hash, and `Upload` does not.

## Measurements

The libraries, with the code that uses them, grow the binary from 40.0 to 53.5 MB. Package initialization takes 6.4 to 6.9 ms instead of
4.8 to 5.2 ms, and allocates 0.5 MB more (`GODEBUG=inittrace=1`, three alternating runs).

One run of `retail` on a shared machine, before segments had parity: a dev cluster of two regions and one shard, `--local-history 8MiB`, a
directory as the store, 10,000 accounts, 15,000/s, time-ordered IDs. It had 1,499,362 payments and no violation.

| After | 20 s | 40 s | 60 s | 80 s | 100 s |
| --- | --- | --- | --- | --- | --- |
| A node's history logs, MiB | 7.1 | 7.1 | 7.7 | 7.6 | 7.4 |
| Its whole directory, mostly write-ahead log, MiB | 73 | 88 | 88 | 90 | 88 |
| A region's archive, MB | 33 | 65 | 96 | 129 | 161 |

That is 108 bytes of archive per payment and region. The cost of uploads on a one-core machine is not measured.
