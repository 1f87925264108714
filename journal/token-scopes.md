# Token scopes and names

## Problem

Any write token could lift a sanctions freeze or deposit 9 x 10^18, and nothing recorded who did.

## Scopes

A scope is a set of bits, and `write` is the union of the three new ones, so old tokens and files keep their meaning and their order. A withdrawal
is in `funding`: a `payments` token then cannot change the ledger's total, which is easier to audit than a list of routes. A narrow or expiring token needs cluster version 4,
since an older node cannot parse it. Expiry uses the node's own clock; agreed time belongs to the core, and may be absent in a partition.

## Names in postings

| Option | Verdict |
| --- | --- |
| In the annotation, under the empty key | No: the annotation is the body that retries compare, and an annotated opening makes every read of its account a lookup |
| An index into the token list | No: tokens are revoked, and the list is merged |
| **The name, behind the last free flag of a posting** | Chosen: the name plus 2 bytes, and nothing for transfers |

For the same reason an account does not show who opened it; its first entry does. The next optional field of a posting needs a new kind or a second flag byte.

A replay is an admin's write with a client's record. Storing only the admin's name would lose the author, and storing only the record's would let an admin forge one. So it stores both.

## Names in the configuration

The history is part of the configuration, so it spreads, merges and is backed up with it. Nodes write it from a comparison, and ignore that of a request or an edited file.

- The CLI sends a change to every node, along with earlier changes that a node lacks. So a record's ID is a hash of what changed, and the earliest record of an ID wins.
- A membership change may commit after its call has timed out. It is recorded before, as a proposal.
- At first a file without the newest history was an outdated edit, so distributing one file to all nodes raised an alarm. Files are now compared without it.

It holds 1,000 changes. An admin can push older ones out, so an auditor should copy it regularly.
