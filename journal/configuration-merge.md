# Merging configurations

## Problem

`cluster.json` had one version, and the higher version replaced the lower. Three simulator tests, in
`internal/testtools/sim/configuration_test.go`, showed the result at 99caaee:

| Scenario | Result |
| --- | --- |
| Revoke a token in us, drain a node in eu, heal | us accepts the token again |
| Drain nodes on both sides, heal, empty a disk in us | Its shard still has two voters after 30 s. us rejects eu's higher version, but knows of it, and so changes no Raft membership. |
| Send two changes to two nodes of one region | They keep different configurations of one version |

`dev` showed none of this, because its nodes shared one file.

## Options

These were compared on paper. Only the last was built.

| Option | Verdict |
| --- | --- |
| One consensus group across regions | A cut-off region could neither revoke a token nor replace a node. |
| A version per region, ties broken by a hash | Converges, but discards a change that nodes have acted on. A node's ID is its index, so two concurrent additions get the same node ID and Raft IDs on different disks. |
| Merge a region field by field | The same IDs collide, and two valid drains can merge into fewer than three zones. |
| A version per region, committed by its coordinator | A region's history is linear, so the higher version always descends from the lower. It needs no other region. |

The coordinator commits the first proposal for each version, and its replicas then merge it into their configuration.
`ProposeMembership` takes no operator, so the coordinator's leader can later call it to replace a dead node. A restore
cannot ask the coordinator, so the restore count is compared before the version.

Everything else needs no agreement, and must work without a majority: a token is revoked on any node that runs.

## Files that people edit

The documented procedure is to edit the file and add 1 to `version`, also while the node is stopped. There is then no
previous file to compare with, so a merge would take a deleted token for an unknown one, and revert a new address.

- A list of revoked tokens would have to be edited too. The file lists every *issued* token instead, so deleting an entry
  still revokes it, and a token that the other side created meanwhile is not affected.
- Each editable value has a stamp with its version and digest. A digest that does not match means an edit.
- A file of format 1 records no revocation, so a node that was down during one would revive the token after the upgrade.
  Migrated tokens are marked, and the file with the higher migrated version decides which exist. Two files of format 1
  that diverged cannot be reconciled this way, so the upgrade starts by checking that all nodes run one version.

A merge must never be invalid, or no node could load its file. Two regions can add the same node name or address, so
those checks apply only to entries whose stamp shows an edit.

### Edits that the merge discarded

`CheckEdit` listed the settings that a merge could discard, and missed those that a file *omits*: a token deleted together with its
`issued_tokens` entry stayed valid, a deleted revoked certificate stayed revoked, and an outdated membership was ignored. It now requires
that the merge equals the file, which covers future fields too. Treating the omitted token as revoked was rejected: an outdated export
looks the same, and would revoke a token that someone has just created.

A stopped node has no previous file, so format 3 stores a digest of `issued_tokens`, which loading checks. At cluster version 3 the field
cannot be written, and such an edit of a stopped node's file is still undone by its peers.

### One name in two regions

A certificate names only the node, so two nodes of one name were both refused after the heal.

| Option, compared on paper | Verdict |
| --- | --- |
| Identify a node by region and name | Certificate files, `--name`, disk records, the operator's address table and dev directories are all keyed by name. |
| Let the lower region win | The loser may hold replicas, and its certificate still passes as the winner's. |
| Ask the other regions | A cut-off region could not replace a node. |
| Give each name to one region, by its longest prefix | Chosen. `init` and every example name nodes that way already. |

Only a request is checked, never a merge, since older releases have committed other names. Their duplicates are still refused.

## Restoring all regions

Nothing that survives knows what was revoked after the backup, so no old credential is safe. Keeping the certificates in
the operator's `credentials/` fails if that copy is as old as the backup. Reissuing under the old authority needs its key,
and API clients would still trust a leaked certificate. So the restore writes a new authority, and the configuration pins
its hash: a node with the old files does not start.

## What went wrong

- To skip repeated merges, a node remembered the digest on the envelope of the last configuration. But the digest is
  stamped when the envelope leaves, and can be newer than its content. The node then ignored the newer configuration for
  good. 4 of 100 seeds with `split_configuration` found it. It now compares the content.
- The first merge copied through JSON. `BenchmarkReceive`, with 1,000 nodes, one run each on a busy machine:

| ms per change | 99caaee | Through JSON | Direct copy |
| --- | --- | --- | --- |
| Parse | 11 | 19 | 15 |
| Check, or merge | 0.2 | 64 | 9 |
| Digest | | 12 | 1.8 |

A node merges twice per change, in its core and for its file, both on the event loop.

## The rules at b49466a

| Field | Changed by | Concurrent changes |
| --- | --- | --- |
| A region's `nodes` entries, `state`, `groups`, `membership_version` | `escrowdb cluster` only. `us-4@7` in `groups` is a replica placed by membership version 7. | The region's coordinator commits one, also while the region is cut off. The other command fails: repeat it. |
| `tokens`, `revoked_certificates` | You, or the commands. Deleting a token's entry revokes it. | All take effect. No revocation is ever undone. |
| A node's addresses, a token's name and scope, `rights_policy` | You | For each, the one with the higher `version` wins. |
| `restore` | `escrowdb restore` and `open` only | A restore replaces whatever the fenced region has changed in its own entry. An opening is never undone. |
| `id`, `shard_count`, the list of regions, a node's `name`, `zone` and `witness` | Nothing | |

Leave the stamps, `issued_tokens`, its digest and the `migrated` fields as they are: they let a node see what you have edited.
`apply` and a running node reject an edit that would not take effect as written, such as one that deletes a revoked certificate.

A node also checks its own file four times a second, and merges a valid one with a higher `version`. It rejects any
other edit with an alarm, and keeps running.
