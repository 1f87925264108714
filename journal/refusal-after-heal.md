# Refusals right after a heal

## Problem

A peer was unreachable from 1.5 s of silence until its next status, and a debit that needed it was refused at once. The transport takes up to
0.85 s to reconnect, so a debit that was sent after the heal could get a final `rights_unavailable` although every link worked. The guarantees
listed that as a limit, and the simulator and the independent check allowed 1 s for it. `TestDebitRightAfterAHealIsNotRefused` sends ten covered
debits within 0.9 s of a heal: nine were refused.

## Options

| Option | Outcome |
| --- | --- |
| Reconnect faster | Not built. It shortens the window, which stays at least a round trip. |
| Answer with a retryable error in a partition | Not built. A debit would get no decision until the heal. |
| Count only the silence after the debit's arrival | Chosen. The statuses, every 100 ms, are the probes. A stalled peer already had this rule, so one condition covers both. |

A refusal in a partition now takes 1.5 s instead of one barrier among the reachable regions, and occupies a request slot meanwhile. It reserves no rights.
`local_only` still refuses at once, and a request for an unknown account of a silent owner still fails at once, since it can be retried.

With a timeout below 1.5 s, no attempt would wait long enough. The shard already kept the priority of a debit that timed out, for 5 s, and now also keeps its arrival time.

Both allowances of 1 s are gone. The independent check keeps its own only for a region whose nodes restart.
