# Open holds in memory

## Problem

Memory had only a hold's deadline and stream offset. To expire it, the leader and every replica read the hold from the history and looked up its last follow-up.
With an archive that could need the object store. Four fixes had made that safe: a cache of postings with a scan, a second search for due holds, waits of reads and debits
for delayed expiries, and four wire fields that made other regions wait too. Two known issues remained, and a mass expiry paid a file read per hold.

## Options

| Option | Result |
| --- | --- |
| Keep the archive's cache of hold postings for all holds | Not built. Two maps and whole records with their metadata take 200 bytes or more per hold, and the expiry would still carry them in its entry. |
| The leader puts the expiry's content into the entry | Not built. Followers would need no migration, but a replica must still notice a capture in flight, and any replica may lead. |
| Each element of the tree has what its expiry posts | Chosen. The account, the name and the next `Progress` are one string. Every follow-up already stores the whole state that it leaves, so the tree stays an idempotent function of the history. |

From cluster version 6, one command lists due holds by deadline and offset, and applying it reads only memory. It posts the same bytes as the old command, which stays for version 5 and for
old entries. The cache of postings stays too, since captures find their hold by name.

## Migration

Images below version 6 keep their format, because a node of the last release may receive one. A replica that loads such an image reads each hold once from the history, in the background. At version 6
it applies no entry until it has all of them, and then writes a new image. That needs the store only for a hold that the cache lacks: one that d572b19 deleted and no replica has read since, or that a replay reopened
before version 5. If the store is down then, the replica waits with an alarm. Answering meanwhile would have kept all the deleted waits alive for that one moment.

Between the upgrade of a node and `cluster upgrade`, such a hold stays open while the store is down, and nothing waits for it any more.

Replicas that migrate and replicas that replay must agree. `verifyHoldStates` compares the two sources in every simulator run, and the planted bug `expire_with_stale_hold_state` is caught. The same comparison
before every entry found no difference in the tests of the ledger, restore and replay, and in 60 seeds with restores.
