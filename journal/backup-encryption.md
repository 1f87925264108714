# Encrypted, incremental backups

## Problem

A backup was one plain file per stream. Each run fetched only the new records, but then read and verified all of them.

## Choices

| Choice | Rejected without building it | Reason |
| --- | --- | --- |
| A backup stays a copy of the streams, which the region reads from its segments where it must | Copying the store's objects | One backup must restore every region, and a region's segments have only its own indexes. A cluster may also have no store. |
| Files of 4 MiB with the store's cipher, of which only the last is replaced | A stream cipher over the growing file | An interrupted run can rewrite an offset with other bytes, and damage would pass for a diverged copy. |
| The key of the store | A second key | It is one more secret to keep, for the same history. |
| No encryption below cluster version 4 | Always | The previous release must be able to restore the backup that a rollback needs. |
| `backup` creates a missing key, and `salvage` does not | Both | Each node would get a key of its own. |

A run verifies what it has added. So damage in an older file is found only by `--verify`, or by a restore that needs it. The manifest and
`cluster.json` stay readable: they show sizes, timestamps and the membership.

A restore of all regions wrote new credentials, with a new key. It would have made the store and the backups unreadable, and now keeps the key.
